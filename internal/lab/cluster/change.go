package cluster

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhall/tallyhall/internal/founding"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A Change describes the next epoch of a cluster, which always has new shares.
type Change struct {
	Add     []Newcomer
	Replace map[int]Newcomer // new keys, in a new directory, by validator
	Remove  []int
	Move    map[int]string    // new addresses for peers
	Set     map[string]string // see [founding.Settings]

	// Absent validators take no step. Give one its share with [founding.Step].
	Absent []int
	// Settings completes a newcomer's settings, as [Plan.Settings] does.
	Settings func(validator int, s *home.Settings)
	// Shared is where the operators meet, if some are on other machines. Each machine
	// then makes the same change at once, and nobody may be absent.
	Shared SharedFolder
}

// A Newcomer is a validator that has no keys yet.
type Newcomer struct {
	hall.Member
	Place
	Elsewhere bool // another machine makes its keys, and runs it
}

// Change holds the ceremony of a change, and plays every local operator. Its folder's
// Document is then ready to be handed to a node. It returns the nodes that have
// new keys, and neither starts them nor adds them to the cluster: see [Cluster.Admit].
func (c *Cluster) Change(ctx context.Context, change Change) (*founding.Folder, []*Node, error) {
	present := slices.DeleteFunc(slices.Clone(c.Nodes), func(n *Node) bool { return slices.Contains(change.Absent, n.Index) })
	if len(present) == 0 {
		return nil, nil, errors.New("a change needs a validator to propose it")
	}
	chain, _, err := present[0].Home.Epochs()
	if err != nil {
		return nil, nil, err
	}
	root, err := os.MkdirTemp(c.Dir, fmt.Sprintf("change%d-", len(chain)))
	if err != nil {
		return nil, nil, err
	}
	before, charter := chain.Last(), founding.Change{Reshare: true, Set: change.Set, Move: map[string]string{}}
	newcomers := map[int]Newcomer{}
	maps.Copy(newcomers, change.Replace)
	for i, newcomer := range change.Add {
		newcomers[len(before.Validators)+i] = newcomer
	}
	var dirs []string
	for _, v := range slices.Sorted(maps.Keys(newcomers)) {
		name, cards := fmt.Sprintf("node%04d", v), &charter.Add
		if v < len(before.Validators) {
			name, cards = founding.NameOf(before, record.Validator(v)), &charter.Replace
		}
		card, err := change.introduce(ctx, newcomers[v], v, name, nodeDir(root, v))
		if err != nil {
			return nil, nil, err
		}
		*cards = append(*cards, card)
		if !newcomers[v].Elsewhere {
			dirs = append(dirs, nodeDir(root, v))
		}
	}
	for _, v := range change.Remove {
		charter.Remove = append(charter.Remove, founding.NameOf(before, record.Validator(v)))
	}
	for v, addr := range change.Move {
		charter.Move[founding.NameOf(before, record.Validator(v))] = addr
	}

	folder, err := founding.Propose(present[0].Home.Dir, root, charter)
	if err != nil {
		return nil, nil, err
	}
	operators := slices.Clone(dirs)
	for _, n := range present {
		operators = append(operators, n.Home.Dir)
	}
	if err := change.hold(ctx, folder, operators); err != nil {
		return nil, nil, err
	}
	nodes := make([]*Node, len(dirs))
	for i, dir := range dirs {
		if nodes[i], err = c.newNode(dir, present[0]); err != nil {
			return nil, nil, err
		}
	}
	return folder, nodes, nil
}

// introduce returns a newcomer's card, and first makes its keys if it is to run here.
func (c Change) introduce(ctx context.Context, n Newcomer, v int, name, dir string) (founding.Card, error) {
	if n.Elsewhere {
		file, err := c.Shared.Await(ctx, name+".card")
		if err != nil {
			return founding.Card{}, err
		}
		return founding.ParseCard(file)
	}
	f, err := founding.NewFounder(name, n.Member, n.Peer)
	if err != nil {
		return founding.Card{}, err
	}
	settings := home.Settings{API: n.API, Metrics: n.Metrics, Slots: defaultSlots}
	if c.Settings != nil {
		c.Settings(v, &settings)
	}
	path, err := founding.Init(dir, f, settings)
	if err != nil {
		return founding.Card{}, err
	}
	return f.Card, c.share(ctx, path)
}

func (c Change) share(ctx context.Context, path string) error {
	file, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return c.Shared.Put(ctx, filepath.Base(path), file)
}

// hold takes every step of a ceremony, for the validators in these directories.
func (c Change) hold(ctx context.Context, folder *founding.Folder, dirs []string) error {
	for {
		var work errgroup.Group
		work.SetLimit(runtime.GOMAXPROCS(0))
		for _, dir := range dirs {
			work.Go(func() error {
				stepped, err := founding.Step(dir, folder)
				if err != nil || !stepped.Spoke {
					return err
				}
				return c.share(ctx, folder.MessageFile(stepped.Name))
			})
		}
		if err := work.Wait(); err != nil || folder.Round() == founding.Done {
			return err
		}
		if err := c.awaitOthers(ctx, folder); err != nil {
			return err
		}
		minutes, _ := folder.Gather()
		if err := folder.Close(minutes); err != nil {
			return err
		}
	}
}

// awaitOthers fetches every message that the open round lacks, so that all machines write the same minutes.
func (c Change) awaitOthers(ctx context.Context, folder *founding.Folder) error {
	if c.Shared == "" {
		return nil
	}
	_, missing := folder.Gather()
	for name := range missing {
		message, err := c.Shared.Await(ctx, filepath.Base(folder.MessageFile(name)))
		if err != nil {
			return err
		}
		if err := folder.Post(name, message); err != nil {
			return err
		}
	}
	return nil
}

// newNode gives a newcomer the program that another runs.
func (c *Cluster) newNode(dir string, like *Node) (*Node, error) {
	h, err := home.Load(dir)
	if err != nil {
		return nil, err
	}
	n := &Node{Index: int(h.Settings.Self), Home: h, URL: "http://" + h.Settings.API, Command: []string{like.Command[0], "node", "--dir", dir}, Env: like.Env}
	return n, nil
}

// Admit makes the cluster's nodes those of a change's epoch, and returns those
// that have left. It starts and stops nothing, and [Open] does not learn of it.
func (c *Cluster) Admit(change *founding.Folder, newcomers []*Node) (left []*Node) {
	next, nodes := change.Conclusion().Epoch, slices.Clone(newcomers)
	for _, n := range c.Nodes {
		if v := n.Home.Settings.Self; next.Holds(v, n.Home.First.Validators[v].Key) {
			nodes = append(nodes, n)
		} else {
			left = append(left, n)
		}
	}
	c.Nodes = slices.SortedFunc(slices.Values(nodes), func(a, b *Node) int { return a.Index - b.Index })
	return left
}
