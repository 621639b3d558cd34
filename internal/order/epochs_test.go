package order

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A decree stands in for an epoch's document, and one key for its signers.
type decree struct {
	Epoch   int
	Members []Member
}

var (
	authority   = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	errUnsigned = errors.New("the decree is not signed")
	errNotNext  = errors.New("the decree is not the next")
)

func (d decree) sign() []byte {
	body, _ := json.Marshal(d)
	return append(ed25519.Sign(authority, body), body...)
}

func followDecree(earlier [][]byte, document []byte) ([]Member, error) {
	const n = ed25519.SignatureSize
	var d decree
	if len(document) < n || !ed25519.Verify(authority.Public().(ed25519.PublicKey), document[n:], document[:n]) {
		return nil, errUnsigned
	} else if err := json.Unmarshal(document[n:], &d); err != nil || d.Epoch != len(earlier)+1 {
		return nil, errNotNext
	}
	return d.Members, nil
}

// recruit makes a node with a new key and address for a member's number. It
// starts nothing, and is the next node of the cluster.
func (c *cluster) recruit(member int) (node int) {
	cfg := c.configs[0]
	_, cfg.Key, _ = ed25519.GenerateKey(nil)
	cfg.Self, cfg.Dir, cfg.SignStateFile, cfg.Listen = member, c.t.TempDir(), newSignStateFile(c.t), freeAddr(c.t)
	if err := Found(cfg.SignStateFile, cfg.Key.Public().(ed25519.PublicKey)); err != nil {
		c.t.Fatal(err)
	}
	c.configs, c.disks, c.nodes = append(c.configs, cfg), append(c.disks, vfs.NewCrashableMem()), append(c.nodes, nil)
	return len(c.nodes) - 1
}

// decree returns the document of an epoch whose members are these nodes.
func (c *cluster) decree(epoch int, nodes ...int) []byte {
	numbers := len(c.configs[0].Members)
	for _, i := range nodes {
		numbers = max(numbers, c.configs[i].Self+1)
	}
	members := make([]Member, numbers)
	for _, i := range nodes {
		cfg := c.configs[i]
		if err := cfg.complete(); err != nil {
			c.t.Fatal(err)
		}
		members[cfg.Self] = Member{Key: cfg.Key.Public().(ed25519.PublicKey), Addr: cfg.Listen}
	}
	return decree{epoch, members}.sign()
}

// change hands a node a document, and waits until that node knows it decided.
func (c *cluster) change(node int, document []byte) Epoch {
	c.t.Helper()
	if err := c.nodes[node].Change(document); err != nil {
		c.t.Fatal(err)
	}
	var epochs []Epoch
	c.await("the change", func() bool {
		epochs = c.nodes[node].Epochs()
		return bytes.Equal(epochs[len(epochs)-1].Document, document)
	})
	return epochs[len(epochs)-1]
}

// cross is change, and then waits for the node to read the new epoch's first block.
func (c *cluster) cross(node int, document []byte) Epoch {
	c.t.Helper()
	epoch := c.change(node, document)
	c.block(node, epoch.First)
	return epoch
}

// awaitRemoval waits for nodes to stop by themselves, and closes them.
func (c *cluster) awaitRemoval(nodes ...int) {
	c.t.Helper()
	for _, i := range nodes {
		c.await(fmt.Sprint("the end of node ", i), func() bool { return c.nodes[i].Err() != nil })
		if err := c.nodes[i].Err(); !errors.Is(err, ErrRemoved) {
			c.t.Fatalf("node %d says %v", i, err)
		}
		c.stop(i)
	}
}

// agreeOnEpochs is agree, and checks that blocks mark the boundaries, and only those.
func (c *cluster) agreeOnEpochs(want int, nodes ...int) {
	c.t.Helper()
	epochs := c.nodes[nodes[0]].Epochs()
	if len(epochs) != want+1 {
		c.t.Fatalf("there are %d epochs after the genesis, want %d", len(epochs)-1, want)
	}
	c.block(nodes[0], epochs[want].First)
	var now Epoch
	for _, b := range c.agree(nodes...) {
		var document []byte
		if i := slices.IndexFunc(epochs, func(e Epoch) bool { return e.First == b.Height }); i >= 0 {
			now, document = epochs[i], epochs[i].Document
		}
		if !bytes.Equal(b.Epoch, document) || now.Members[b.Proposer].Key == nil {
			c.t.Fatalf("in the epoch from height %d: %+v", now.First, b)
		}
	}
}

// prune leaves the nodes nothing below the first one's head, which it returns.
func (c *cluster) prune(nodes ...int) uint64 {
	c.t.Helper()
	height := c.nodes[nodes[0]].Head()
	for _, i := range nodes {
		c.block(i, height)
		if err := c.nodes[i].Prune(height, 0); err != nil {
			c.t.Fatal(err)
		}
	}
	return height
}
