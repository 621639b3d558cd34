package order

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
)

// All these tests also fail if any key signs twice between recoveries. See watchVotes.

var restores = flag.Int("restores", 8, "how many times TestRestoresAtRandomInstants restores a third or more")

// closed does something with a stopped node's files.
func (c *cluster) closed(node int, use func(closed) error) error {
	return withClosed(c.configs[node], c.disks[node], use)
}

// survey stops nodes, and returns what they hold with a plan made from that.
func (c *cluster) survey(nodes ...int) (holdings []Holding, r Recovery) {
	c.t.Helper()
	c.stop(nodes...)
	var err error
	for _, i := range nodes {
		err = errors.Join(err, c.closed(i, func(l closed) error {
			h, err := l.survey()
			holdings = append(holdings, h)
			return err
		}))
	}
	err = errors.Join(err, c.closed(nodes[0], func(l closed) (err error) { r, err = l.plan(holdings); return err }))
	if err != nil {
		c.t.Fatal(err)
	}
	return holdings, r
}

func (c *cluster) endorse(r Recovery, holdings []Holding, nodes ...int) (endorsements []Endorsement, err error) {
	for _, i := range nodes {
		err = errors.Join(err, c.closed(i, func(l closed) error {
			e, err := l.endorse(r, holdings)
			endorsements = append(endorsements, e)
			return err
		}))
	}
	return endorsements, err
}

func (c *cluster) install(node int, r Recovery, holdings []Holding, endorsements []Endorsement) error {
	return c.closed(node, func(l closed) error { _, err := l.recover(r, holdings, endorsements); return err })
}

// recover does what the nodes' operators would, and starts them again.
func (c *cluster) recover(nodes ...int) Recovery {
	c.t.Helper()
	holdings, r := c.survey(nodes...)
	endorsements, err := c.endorse(r, holdings, nodes...)
	for _, i := range nodes {
		err = errors.Join(err, c.install(i, r, holdings, endorsements))
	}
	if err != nil {
		c.t.Fatal(err)
	}
	c.votes.Clear()
	c.start(nodes...)
	return r
}

// barred counts the running nodes that say that they may not revive the log.
func (c *cluster) barred() (count int) {
	for _, node := range c.nodes {
		if node != nil && node.Barred() != nil {
			count++
		}
	}
	return count
}

// keeps checks that a node's log begins with some blocks.
func (c *cluster) keeps(node int, history []Block) {
	c.t.Helper()
	for _, b := range history {
		if got := c.block(node, b.Height); !reflect.DeepEqual(got, b) {
			c.t.Fatalf("node %d has %+v in place of %+v", node, got, b)
		}
	}
}

// resume waits until the log runs, with a recovery if a third say that they need one.
func (c *cluster) resume() (recovered bool) {
	c.t.Helper()
	entry, since := c.append(0), time.Now()
	c.await("the log to run or to say why not", func() bool {
		if 3*c.barred() < len(c.nodes) {
			since = time.Now()
		}
		recovered = time.Since(since) > 2*time.Second
		return recovered || !slices.ContainsFunc(c.nodes, func(node *Comet) bool { return !node.Voting() })
	})
	if recovered {
		c.recover(c.all()...)
		entry = c.append(0)
	}
	c.find(0, entry)
	c.awaitVoting(c.all()...)
	return recovered
}

// Five of seven come back on old disks, well before the two that have the rest.
func TestOldDisksDoNotReviveTheLogByThemselves(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7).run()
	old := c.all()[:5]
	var backups []vfs.FS
	for _, i := range old {
		backups = append(backups, c.image(i))
	}
	c.order(c.all()...)
	history := c.agree(5, 6)
	c.stop(c.all()...)
	for _, i := range old {
		c.restore(i, backups[i])
	}
	c.start(old...)
	c.append(0)
	c.await("their refusal", func() bool { return c.barred() == len(old) })
	time.Sleep(3 * time.Second)
	for _, i := range old {
		if log := c.agree(i); len(log) >= len(history) || len(log) > 0 && !reflect.DeepEqual(log, history[:len(log)]) {
			t.Fatalf("node %d has made a history of its own", i)
		}
	}
	c.start(5, 6)
	c.resume()
	c.keeps(0, history)
	c.agree(c.all()...)
}

// Under a third have their marks rolled back too, and so cannot tell.
func TestAFewOldMarksDoNotReviveAnOldLog(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7).run()
	var backups []vfs.FS
	for _, i := range c.all() {
		backups = append(backups, c.image(i))
	}
	marks := []string{c.copyMark(0), c.copyMark(1)}
	c.order(c.all()...)
	history := c.agree(6, 5, 4, 3, 2)
	c.stop(c.all()...)
	for _, i := range c.all()[:6] {
		c.restore(i, backups[i])
	}
	c.configs[0].Mark, c.configs[1].Mark = marks[0], marks[1]
	c.votes.Clear() // Those two may well sign twice.
	c.start(c.all()[:6]...)
	c.await("the refusal of the rest", func() bool { return c.barred() >= 4 })
	time.Sleep(3 * time.Second)
	c.start(6)
	c.votes.Clear()
	c.resume()
	c.keeps(0, history)
	c.agree(c.all()...)
}

func TestARecoveryWorksWhenAllButOneDiskAreGone(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5).run()
	c.cross(0, c.decree(1, 0, 1, 2, 3))
	c.awaitRemoval(4)
	c.order(0, 1, 2, 3)
	history := c.agree(3)
	c.stop(c.all()...)
	for i := range 3 {
		c.wipe(i)
	}
	c.recover(0, 1, 2, 3)
	c.order(0, 1, 2, 3)
	c.keeps(0, history)
	c.agreeOnEpochs(1, 0, 1, 2, 3)
}

func TestARecoveryNeedsOverTwoThirdsAndTheHighestBlock(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4).run()
	c.order(0)
	c.stop(0)
	c.order(1, 2, 3)
	all, r := c.survey(c.all()...)

	_, low := c.survey(0)
	if _, err := c.endorse(low, all[:1], 1); err == nil {
		t.Error("a member endorsed giving up blocks that it holds")
	}
	if _, err := c.endorse(low, all, 0); err == nil {
		t.Error("a member endorsed giving up blocks that another has shown")
	}
	invented := r
	invented.Height++
	if _, err := c.endorse(invented, append(all, Holding{Height: invented.Height, Anchor: all[1].Anchor}), 0); err == nil {
		t.Error("a member endorsed a block that nobody has")
	}

	two, _ := c.endorse(r, all, 0, 1)
	for name, third := range map[string]Endorsement{"a repeat": two[0], "a forgery": {2, two[0].Signature}, "a stranger's": {-1, two[0].Signature}} {
		if err := c.install(0, r, all, append(two[:2:2], third)); !errors.Is(err, ErrTooFew) {
			t.Errorf("two endorsements and %s: %v", name, err)
		}
	}

	three, _ := c.endorse(r, all, 0, 1, 2)
	for _, i := range []int{0, 1, 2} {
		if err := c.install(i, r, all, three); err != nil {
			t.Fatal(err)
		}
	}
	c.votes.Clear()
	c.start(c.all()...) // The fourth has taken no part, but may be the only one with the last block.
	c.order(0, 1, 2)
	c.stop(0)
	err := errors.Join(c.install(0, r, all, three), c.closed(0, func(l closed) error {
		if l.mark.Last.Height <= r.Height {
			return errors.New("its mark was reset")
		}
		return nil
	}))
	if err != nil {
		t.Errorf("the same recovery again: %v", err)
	}
}

// Every disk is old, so the operators give up some blocks. A liar has kept those.
func TestWhatARecoveryGaveUpCannotComeBack(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4).run()
	var backups []vfs.FS
	for _, i := range c.all() {
		backups = append(backups, c.image(i))
	}
	c.order(c.all()...)
	height := c.nodes[0].Head()
	kept, _ := c.nodes[0].Anchor(height)
	for _, i := range c.all() {
		c.restore(i, backups[i])
	}
	c.recover(c.all()...)
	c.order(c.all()...)
	if c.nodes[1].CheckAnchor(height, kept) == nil {
		t.Error("a block that was given up passes for an anchor")
	}
	d, _ := decodeDecided(kept)
	vote := d.commit.GetVote(int32(slices.IndexFunc(d.commit.ToProto().Signatures, func(s cmtproto.CommitSig) bool { return len(s.Signature) > 0 })))
	if !c.nodes[1].chain.recoveries.void(vote.Height, vote.Timestamp) {
		t.Error("a vote for it would still count")
	}
}

// Each time, a third or more of the disks go back to backups of random ages, at a
// random instant under load. The log must go on, with all that an intact node had.
func TestRestoresAtRandomInstants(t *testing.T) {
	t.Parallel()
	const each = 4
	for network := range (*restores + each - 1) / each {
		t.Run(fmt.Sprint(network), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 4+3*(network%2))
			for i := range c.configs {
				c.configs[i].Pace = time.Duration(1+network%3*10) * time.Millisecond // so that most instants are amid the votes
			}
			c.run()
			for range each {
				c.restoreSome()
			}
		})
	}
}

func (c *cluster) restoreSome() {
	size := len(c.nodes)
	third := (size + 2) / 3
	shuffled := rand.Perm(size)
	count := third + rand.N(size-third)
	lost, intact, backups := shuffled[:count], shuffled[count:], map[int]vfs.FS{}
	for _, i := range lost {
		c.busy(c.all()...)
		backups[i] = c.image(i)
	}
	c.busy(c.all()...)
	history := c.agree(intact[0])
	c.cutPower(lost...)
	for _, i := range lost {
		c.restore(i, backups[i])
	}
	c.start(lost...)
	c.t.Logf("restored %d of %d; needed a recovery: %v", count, size, c.resume())
	c.keeps(lost[0], history)
	c.agree(c.all()...)
}
