package order

import (
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"os"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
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
			h, err := l.survey(false)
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
	time.Sleep(2 * time.Millisecond) // A plan is dated a millisecond after its surveys, and virtual time stands still while we work.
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
	return c.closed(node, func(l closed) error { _, err := l.recover(r, holdings, endorsements, c.all()); return err })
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
		unsure := slices.DeleteFunc(slices.Clone(c.nodes), func(node *Comet) bool { return node.Barred() == nil && !node.Unconfirmed() })
		if 3*len(unsure) < len(c.nodes) {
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
	virtual.Parallel(t, testOldDisksDoNotReviveTheLogByThemselves)
}

func testOldDisksDoNotReviveTheLogByThemselves(t *testing.T) {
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

// Under a third have their sign states rolled back too, and so cannot tell.
func TestAFewOldSignStatesDoNotReviveAnOldLog(t *testing.T) {
	virtual.Parallel(t, testAFewOldSignStatesDoNotReviveAnOldLog)
}

func testAFewOldSignStatesDoNotReviveAnOldLog(t *testing.T) {
	c := newCluster(t, 7).run()
	var backups []vfs.FS
	for _, i := range c.all() {
		backups = append(backups, c.image(i))
	}
	signStates := []string{c.copySignState(0), c.copySignState(1)}
	c.order(c.all()...)
	history := c.agree(6, 5, 4, 3, 2)
	c.stop(c.all()...)
	for _, i := range c.all()[:6] {
		c.restore(i, backups[i])
	}
	c.configs[0].SignStateFile, c.configs[1].SignStateFile = signStates[0], signStates[1]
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
	virtual.Parallel(t, testARecoveryWorksWhenAllButOneDiskAreGone)
}

func testARecoveryWorksWhenAllButOneDiskAreGone(t *testing.T) {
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

// A recovery voids the locks by which a block that was not saved would be decided again.
func TestARecoveryKeepsAllThatWasReadAtADiskThatIsLeft(t *testing.T) {
	virtual.Parallel(t, testARecoveryKeepsAllThatWasReadAtADiskThatIsLeft)
}

func testARecoveryKeepsAllThatWasReadAtADiskThatIsLeft(t *testing.T) {
	c := newCluster(t, 4).run()
	for range 3 {
		c.order(c.all()...)
		read := c.block(3, c.nodes[3].Head())
		c.cutPower(c.all()...)
		for i := range 3 {
			c.wipe(i)
		}
		c.recover(c.all()...)
		c.keeps(3, []Block{read})
		c.awaitVoting(c.all()...)
	}
}

// That is why nothing is told of a block until another follows it. Here the two disks with the newest blocks are lost.
func TestARecoveryKeepsEveryBlockThatAnotherHasFollowed(t *testing.T) {
	virtual.Parallel(t, testARecoveryKeepsEveryBlockThatAnotherHasFollowed)
}

func testARecoveryKeepsEveryBlockThatAnotherHasFollowed(t *testing.T) {
	c := newCluster(t, 4).run()
	c.order(c.all()...)
	c.stop(3)
	c.order(0, 1, 2)
	c.cutPower(2)
	followed := c.block(0, c.nodes[0].Head()-1)
	c.wipe(0)
	c.wipe(1)
	if _, r := c.survey(c.all()...); uint64(r.Height) < followed.Height {
		t.Errorf("block %d was followed by another, and the plan goes on from %d", followed.Height, r.Height)
	}
}

// The one disk that is left lacks a block that was read, and nothing shows that. Its readers can tell the one that takes its place.
func TestABlockThatOnlyLostDisksHadIsReplacedUnderAnotherHistory(t *testing.T) {
	virtual.Parallel(t, testABlockThatOnlyLostDisksHadIsReplacedUnderAnotherHistory)
}

func testABlockThatOnlyLostDisksHadIsReplacedUnderAnotherHistory(t *testing.T) {
	c := newCluster(t, 4).run()
	c.order(c.all()...)
	left, _ := c.survey(3)
	c.order(0, 1, 2)
	read := c.block(0, uint64(left[0].Height)+1)
	kept := c.agree(0)[:left[0].Height]
	for i := range 3 {
		c.wipe(i)
	}
	c.recover(c.all()...)
	c.keeps(0, kept)
	if next := c.block(0, read.Height); next.History == read.History {
		t.Errorf("two blocks of height %d name one history", read.Height)
	}
	c.agree(c.all()...)
}

func TestARecoveryNeedsOverTwoThirdsAndTheHighestBlock(t *testing.T) {
	virtual.Parallel(t, testARecoveryNeedsOverTwoThirdsAndTheHighestBlock)
}

func testARecoveryNeedsOverTwoThirdsAndTheHighestBlock(t *testing.T) {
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
		if l.signState.Last.Height <= r.Height {
			return errors.New("its sign state was reset")
		}
		return nil
	}))
	if err != nil {
		t.Errorf("the same recovery again: %v", err)
	}
}

// Every disk is old, so the operators give up some blocks. A liar has kept those.
func TestWhatARecoveryGaveUpCannotComeBack(t *testing.T) {
	virtual.Parallel(t, testWhatARecoveryGaveUpCannotComeBack)
}

func testWhatARecoveryGaveUpCannotComeBack(t *testing.T) {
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
	if !c.nodes[1].chain.recoveries().void(vote.Height, vote.Timestamp) {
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
	shuffled := known.Random(c.t).Perm(size)
	count := third + known.Below(c.t, size-third)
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

// The operators give up some blocks in a recovery. Later one of them loses its machine, and comes back as the
// guide says: with its keys, and no sign state. A liar has kept the blocks that were given up.
func TestANodeRestoredAfterARecoveryIsNotFedWhatThatGaveUp(t *testing.T) {
	virtual.Test(t, testANodeRestoredAfterARecoveryIsNotFedWhatThatGaveUp)
}

func testANodeRestoredAfterARecoveryIsNotFedWhatThatGaveUp(t *testing.T) {
	c := newCluster(t, 4).run()
	var backups []vfs.FS
	for _, i := range c.all() {
		backups = append(backups, c.image(i))
	}
	for range 3 {
		c.order(c.all()...)
	}
	const victim, liar = 0, 1
	var kept [][]byte
	for height := range c.nodes[liar].Head() {
		block, _ := c.nodes[liar].Anchor(height + 1)
		kept = append(kept, block)
	}
	for _, i := range c.all() {
		c.restore(i, backups[i])
	}
	r := c.recover(c.all()...)
	c.order(c.all()...)
	for c.nodes[2].Head() < uint64(len(kept)) {
		c.order(2)
	}

	c.wipe(victim)
	c.stop(liar)
	c.start(victim)
	l := dialAsTurncoat(c, liar, victim)
	for i, block := range kept {
		_ = l.links[victim].Write(newFrame(kindDecided, position{height: int64(i + 1)}, block))
	}
	time.Sleep(3 * time.Second)
	for height := uint64(r.Height + 1); height <= min(c.nodes[victim].Head(), uint64(len(kept))); height++ {
		if got, want := c.block(victim, height), c.block(2, height); !got.Time.Equal(want.Time) || fmt.Sprint(got.Entries) != fmt.Sprint(want.Entries) {
			t.Fatalf("the recovery went on from block %d. The restored node has another block %d than its peers, and is at %d where they are at %d",
				r.Height, height, c.nodes[victim].Head(), c.nodes[2].Head())
		}
	}
}

// loseBlocks puts every disk back to before some blocks. It returns the disk that one node had by then.
func (c *cluster) loseBlocks(keeper int) (kept vfs.FS) {
	var backups []vfs.FS
	for _, i := range c.all() {
		backups = append(backups, c.image(i))
	}
	for range 2 {
		c.order(c.all()...)
	}
	kept = c.disks[keeper]
	for _, i := range c.all() {
		c.restore(i, backups[i])
	}
	return kept
}

func TestANodeThatMissedARecoveryFollowsIt(t *testing.T) {
	virtual.Parallel(t, testANodeThatMissedARecoveryFollowsIt)
}

func testANodeThatMissedARecoveryFollowsIt(t *testing.T) {
	c := newCluster(t, 4).run()
	c.loseBlocks(3)
	c.restore(3, vfs.NewCrashableMem())
	holdings, r := c.survey(0, 1, 2)
	endorsements, err := c.endorse(r, holdings, 0, 1, 2)
	for i := range 3 {
		err = errors.Join(err, c.install(i, r, holdings, endorsements))
	}
	if err != nil {
		t.Fatal(err)
	}
	c.votes.Clear()
	c.start(c.all()...) // so that it hears the others vote for the first block
	c.awaitVoting(c.all()...)
	c.stop(0) // It is needed now, at heights where it has signed before.
	c.order(1, 2, 3)
	if log := c.agree(3, 1, 2); log[r.Height].History == "" || r.Height > 0 && log[r.Height-1].History != "" {
		t.Errorf("the recovery went on from block %d, and the blocks are %+v", r.Height, log)
	}
}

func TestANodeWhoseBlocksWereGivenUpStopsAndSaysSo(t *testing.T) {
	virtual.Parallel(t, testANodeWhoseBlocksWereGivenUpStopsAndSaysSo)
}

func testANodeWhoseBlocksWereGivenUpStopsAndSaysSo(t *testing.T) {
	c := newCluster(t, 4).run()
	c.disks[3] = c.loseBlocks(3)
	c.recover(0, 1, 2)
	c.order(0, 1, 2)
	c.start(3)
	c.await("it to stop", func() bool { return errors.Is(c.nodes[3].Err(), ErrGivenUp) })
	c.stop(3)
	if _, err := open(c.configs[3], c.disks[3]); !errors.Is(err, ErrGivenUp) {
		t.Fatalf("started again: %v", err)
	}
	c.restore(3, vfs.NewCrashableMem())
	c.start(3)
	c.awaitVoting(3)
	c.agree(3, 0)
}

func TestALaterRecoveryMayGiveUpAnEarlier(t *testing.T) {
	at := func(height, second int64) Recovery { return Recovery{Height: height, Time: time.Unix(second, 0)} }
	all := recoveries{at(10, 1), at(50, 2)}.then(at(30, 3)).orLater(recoveries{at(10, 1)}).then(at(70, 4))
	if !all.equal(recoveries{at(10, 1), at(30, 3), at(70, 4)}) {
		t.Fatalf("these stand: %v", all)
	}
	for _, digest := range [][]byte{nil, make([]byte, sha256.Size)} {
		for height := range int64(80) {
			if got := listedIn(&types.Header{AppHash: append(digest, all.below(height).list()...)}); !got.equal(all.below(height)) {
				t.Errorf("a header at height %d lists %v", height, got)
			}
		}
	}
}

// A liar puts an old holding of the one current disk's in place of its present one.
func TestARecoveryWaitsForEveryoneWhoTakesPart(t *testing.T) {
	virtual.Parallel(t, testARecoveryWaitsForEveryoneWhoTakesPart)
}

func testARecoveryWaitsForEveryoneWhoTakesPart(t *testing.T) {
	c := newCluster(t, 4).run()
	c.disks[3] = c.loseBlocks(3)
	holdings, r := c.survey(0, 1, 2)
	endorsements, err := c.endorse(r, holdings, 0, 1, 2)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := c.endorse(r, holdings, 3); err == nil {
		t.Fatal("the one current disk endorsed it")
	}
	var missing []int
	err = c.closed(0, func(l closed) (err error) { missing, err = l.recover(r, holdings, endorsements, nil); return err })
	if !errors.Is(err, ErrTooFew) || !slices.Equal(missing, []int{3}) {
		t.Errorf("it waits for %v: %v", missing, err)
	}
}

// A change removes the victim, and is then given up. Later the victim loses its machine. A liar
// has kept the handover and a later header, and answers before the honest are up.
func TestANodeRestoredAfterARecoveryIsNotFedAChangeThatItGaveUp(t *testing.T) {
	virtual.Parallel(t, testANodeRestoredAfterARecoveryIsNotFedAChangeThatItGaveUp)
}

func testANodeRestoredAfterARecoveryIsNotFedAChangeThatItGaveUp(t *testing.T) {
	const victim, liar = 0, 1
	c := newCluster(t, 5).run()
	var backups []vfs.FS
	for _, i := range c.all() {
		backups = append(backups, c.image(i))
	}
	c.cross(liar, c.decree(1, 1, 2, 3, 4))
	c.awaitRemoval(victim)
	c.stop(c.all()...)
	kept, keptSignState := c.disks[liar], c.copySignState(liar)
	for _, i := range c.all() {
		c.restore(i, backups[i])
	}
	c.recover(c.all()...)
	c.order(c.all()...)

	c.stop(c.all()...)
	c.wipe(victim)
	c.disks[liar], c.configs[liar].SignStateFile = kept, keptSignState
	c.votes.Clear()
	c.start(liar, victim)
	time.Sleep(4 * inquiryInterval)
	c.stop(liar)
	c.start(2, 3, 4)
	c.await("the victim to catch up, or to end", func() bool { return c.nodes[victim].Head() >= c.nodes[2].Head() || c.nodes[victim].Err() != nil })
	if err := c.nodes[victim].Err(); err != nil {
		t.Fatal(err)
	}
	c.agreeOnEpochs(0, 2, victim)
}

// The victim is off throughout, with its disk and its sign state. A liar has kept the blocks that were given up.
func TestANodeThatWasOffForARecoveryIsNotFedWhatThatGaveUp(t *testing.T) {
	virtual.Parallel(t, testANodeThatWasOffForARecoveryIsNotFedWhatThatGaveUp)
}

func testANodeThatWasOffForARecoveryIsNotFedWhatThatGaveUp(t *testing.T) {
	const victim, liar = 3, 1
	c := newCluster(t, 4).run()
	c.stop(victim)
	present := []int{0, 1, 2}
	c.order(present...)
	var backups []vfs.FS
	for _, i := range present {
		backups = append(backups, c.image(i))
	}
	c.order(present...)
	c.order(present...)
	c.stop(present...)
	kept, keptSignState := c.disks[liar], c.copySignState(liar)
	for _, i := range present {
		c.restore(i, backups[i])
	}
	c.recover(present...)
	c.order(present...)

	c.stop(present...)
	c.age(victim)
	c.disks[liar], c.configs[liar].SignStateFile = kept, keptSignState
	c.votes.Clear()
	c.start(liar, victim)
	time.Sleep(4 * inquiryInterval)
	c.stop(liar)
	c.start(0, 2)
	c.await("the victim to catch up, or to end", func() bool { return c.nodes[victim].Head() >= c.nodes[2].Head() || c.nodes[victim].Err() != nil })
	if err := c.nodes[victim].Err(); err != nil {
		t.Fatal(err)
	}
	c.agree(2, victim)
}

// age makes stopped nodes seem to have been off for an hour.
func (c *cluster) age(nodes ...int) {
	for _, i := range nodes {
		old, err := readSignState(c.configs[i])
		old.Time = old.Time.Add(-time.Hour)
		if err = errors.Join(err, old.begin(c.configs[i].SignStateFile)); err != nil {
			c.t.Fatal(err)
		}
	}
}

func TestAFounderThatStartsLateSyncsItsRecoveriesToo(t *testing.T) {
	virtual.Parallel(t, testAFounderThatStartsLateSyncsItsRecoveriesToo)
}

func testAFounderThatStartsLateSyncsItsRecoveriesToo(t *testing.T) {
	c := newCluster(t, 4)
	for i := range c.configs {
		c.configs[i].Genesis = c.configs[i].Genesis.Add(-time.Hour)
	}
	if c.start(0); c.nodes[0].recoverySync.over() {
		t.Error("it would believe the first blocks that it is shown")
	}
	c.start(1, 2)
	c.order(0, 1, 2)
}

func TestNodesThatWereAllOffForLongSyncRecoveriesWithEachOther(t *testing.T) {
	virtual.Parallel(t, testNodesThatWereAllOffForLongSyncRecoveriesWithEachOther)
}

func testNodesThatWereAllOffForLongSyncRecoveriesWithEachOther(t *testing.T) {
	c := newCluster(t, 4).run()
	c.order(c.all()...)
	c.stop(c.all()...)
	c.age(0, 1, 2)
	c.start(0, 1, 2)
	c.order(0, 1, 2)

	// So they do after a recovery, which none of them can prove until there is a block.
	holdings, r := c.survey(0, 1, 2)
	endorsements, err := c.endorse(r, holdings, 0, 1, 2)
	for i := range 3 {
		err = errors.Join(err, c.install(i, r, holdings, endorsements))
	}
	if err != nil {
		t.Fatal(err)
	}
	c.votes.Clear()
	c.age(0, 1, 2)
	c.start(0, 1, 2)
	c.order(0, 1, 2)
}

// Two of seven are off for a recovery, and two who take part have kept what it gives up.
// Those four then meet, before the others are up.
func TestTwoNodesThatMissedARecoveryDoNotSyncRecoveriesWithEachOther(t *testing.T) {
	for name, wiped := range map[string]bool{"the victim was off": false, "it has lost its sign state too": true} {
		virtual.RunParallel(t, name, func(t *testing.T) {
			const victim, absent = 6, 5
			liars, honest, present := []int{0, 1}, []int{2, 3, 4}, []int{0, 1, 2, 3, 4}
			c := newCluster(t, 7).run()
			c.stop(victim, absent)
			c.order(present...)
			var backups []vfs.FS
			for _, i := range present {
				backups = append(backups, c.image(i))
			}
			c.order(present...)
			c.stop(present...)
			kept, keptSignStates := slices.Clone(c.disks), []string{c.copySignState(0), c.copySignState(1)}
			for _, i := range present {
				c.restore(i, backups[i])
			}
			c.recover(present...)
			c.order(present...)

			c.stop(present...)
			if c.age(victim, absent); wiped {
				c.wipe(victim)
			}
			for _, i := range liars {
				c.disks[i], c.configs[i].SignStateFile = kept[i], keptSignStates[i]
			}
			c.votes.Clear()
			c.start(0, 1, absent, victim)
			time.Sleep(4 * inquiryInterval)
			c.stop(liars...)
			c.start(honest...)
			c.await("the victim to catch up, or to end", func() bool { return c.nodes[victim].Head() >= c.nodes[2].Head() || c.nodes[victim].Err() != nil })
			if err := c.nodes[victim].Err(); err != nil {
				t.Fatal(err)
			}
			c.agree(2, victim)
		})
	}
}

// Only with the newcomers are there enough, and those have never run.
func TestNewcomersAndNodesThatWereOffSyncRecoveriesWithEachOther(t *testing.T) {
	virtual.Parallel(t, testNewcomersAndNodesThatWereOffSyncRecoveriesWithEachOther)
}

func testNewcomersAndNodesThatWereOffSyncRecoveriesWithEachOther(t *testing.T) {
	c := newCluster(t, 7).run()
	newcomers := []int{c.recruit(7), c.recruit(8)}
	c.cross(0, c.decree(1, 0, 1, 2, 3, 4, newcomers[0], newcomers[1]))
	c.awaitRemoval(5, 6)
	c.order(0, 1, 2)
	c.stop(c.all()...)
	c.age(0, 1, 2)
	c.start(0, 1, 2, newcomers[0], newcomers[1])
	c.order(0, 1, 2)
}

// A recovery gives up some blocks. Then the others lose everything, and recover again from the disk
// that has those blocks, and knows nothing of the first. A liar has kept a header from between the two.
func TestAForgottenRecoveryCannotHaltALaterHistory(t *testing.T) {
	virtual.Parallel(t, testAForgottenRecoveryCannotHaltALaterHistory)
}

func testAForgottenRecoveryCannotHaltALaterHistory(t *testing.T) {
	c := newCluster(t, 4).run()
	c.disks[3] = c.loseBlocks(3)
	first := c.recover(0, 1, 2)
	c.order(0, 1, 2)
	data, _ := c.nodes[0].Anchor(uint64(first.Height + 1))
	kept, _ := decodeDecided(data)
	for i := range 3 {
		c.wipe(i)
	}
	c.recover(c.all()...)
	c.order(c.all()...)

	answer := newFrame(kindNewest, position{}, encode((&types.SignedHeader{Header: &kept.block.Header, Commit: kept.commit}).ToProto()))
	if newInquiries(c.nodes[0]).hear(answer, 1) == nil {
		t.Error("the header was taken")
	}
	if err := c.nodes[0].Err(); err != nil {
		t.Fatal(err)
	}
	c.order(c.all()...)
}

// One operator finishes a recovery that the others drop. They go on without it, until they need another.
func TestANodeThatRecoveredAloneFollowsTheNextRecovery(t *testing.T) {
	virtual.Parallel(t, testANodeThatRecoveredAloneFollowsTheNextRecovery)
}

func testANodeThatRecoveredAloneFollowsTheNextRecovery(t *testing.T) {
	c := newCluster(t, 4).run()
	holdings, r := c.survey(c.all()...)
	endorsements, err := c.endorse(r, holdings, c.all()...)
	if err = errors.Join(err, c.install(3, r, holdings, endorsements)); err != nil {
		t.Fatal(err)
	}
	c.start(0, 1, 2)
	c.order(0, 1, 2)
	c.recover(0, 1, 2)
	c.start(3)
	c.order(c.all()...)
	c.agree(3, 0)
}

// Everyone goes back to the same backups a second time, and the folder holds the first recovery's files.
// The new history would bear the name of the last, so all that was signed in that would count again.
func TestAnOldRecoveryCannotBeDoneAgain(t *testing.T) {
	virtual.Parallel(t, testAnOldRecoveryCannotBeDoneAgain)
}

func testAnOldRecoveryCannotBeDoneAgain(t *testing.T) {
	c := newCluster(t, 4).run()
	c.stop(c.all()...)
	backup := c.image(0)
	holdings, r := c.survey(c.all()...)
	endorsements, err := c.endorse(r, holdings, c.all()...)
	for _, i := range c.all() {
		err = errors.Join(err, c.install(i, r, holdings, endorsements))
	}
	if err != nil {
		t.Fatal(err)
	}
	c.votes.Clear()
	c.run().order(c.all()...)
	for _, i := range c.all() {
		c.wipe(i)
	}
	c.restore(0, backup)

	c.survey(c.all()...)
	if _, err := c.endorse(r, holdings, 0); err == nil {
		t.Error("it was endorsed again")
	}
	if c.install(0, r, holdings, endorsements) == nil {
		t.Error("it was done again")
	}
}

// The same, but the backups are images of whole disks, so no sign state is lost.
func TestAnOldRecoveryCannotBeDoneAgainFromImages(t *testing.T) {
	virtual.Parallel(t, testAnOldRecoveryCannotBeDoneAgainFromImages)
}

func testAnOldRecoveryCannotBeDoneAgainFromImages(t *testing.T) {
	c := newCluster(t, 4).run()
	c.stop(c.all()...)
	image, signState := c.image(0), c.copySignState(0)
	holdings, r := c.survey(c.all()...)
	endorsements, err := c.endorse(r, holdings, c.all()...)
	for _, i := range c.all() {
		err = errors.Join(err, c.install(i, r, holdings, endorsements))
	}
	c.survey(0) // An operator may repeat the command.
	if _, again := c.endorse(r, holdings, 0); errors.Join(err, again) != nil {
		t.Fatal(err, again)
	}
	c.votes.Clear()
	c.run().order(c.all()...)
	c.restore(0, image)
	c.configs[0].SignStateFile = signState

	c.survey(0)
	if _, err := c.endorse(r, holdings, 0); err == nil {
		t.Error("it was endorsed again")
	}
	if c.install(0, r, holdings, endorsements) == nil {
		t.Error("it was done again")
	}
}

// The same, but the image is from after the command's first run, so its sign state has come to that very recovery.
func TestAnOldRecoveryCannotBeDoneAgainFromAnImageThatWasMadeDuringIt(t *testing.T) {
	for name, rebooted := range map[string]bool{"on a rebooted machine": true, "on the same machine": false} {
		virtual.RunParallel(t, name, func(t *testing.T) {
			c := newCluster(t, 4).run()
			holdings, r := c.survey(c.all()...)
			image, signState := c.image(0), c.copySignState(0)
			c.survey(c.all()...) // The command's second run still takes the plan.
			endorsements, err := c.endorse(r, holdings, c.all()...)
			for _, i := range c.all() {
				err = errors.Join(err, c.install(i, r, holdings, endorsements))
			}
			if err != nil {
				t.Fatal(err)
			}
			c.votes.Clear()
			c.run().order(c.all()...)
			c.restore(0, image)
			if err := os.Rename(signState, c.configs[0].SignStateFile); err != nil {
				t.Fatal(err)
			}
			if rebooted {
				c.reboot(0)
			}

			c.survey(0)
			if _, err := c.endorse(r, holdings, 0); err == nil {
				t.Error("it was endorsed again")
			}
			if c.install(0, r, holdings, endorsements) == nil {
				t.Error("it was done again")
			}
		})
	}
}

// The operators find that they need no recovery. One validator stays away, so the others need their rollback guards.
func TestARecoveryThatIsDroppedLeavesTheSignStatesConfirmed(t *testing.T) {
	virtual.Parallel(t, testARecoveryThatIsDroppedLeavesTheSignStatesConfirmed)
}

func testARecoveryThatIsDroppedLeavesTheSignStatesConfirmed(t *testing.T) {
	c := newCluster(t, 4).run()
	c.survey(c.all()...)
	c.start(0, 1, 2)
	c.order(0, 1, 2)
}

func TestASurveyByAWrongClockBarsNoRecovery(t *testing.T) {
	virtual.Parallel(t, testASurveyByAWrongClockBarsNoRecovery)
}

func testASurveyByAWrongClockBarsNoRecovery(t *testing.T) {
	c := newCluster(t, 4)
	c.configs[1].Clock = func() time.Time { return time.Now().Add(time.Hour) }
	c.survey(1)
	c.configs[1].Clock = time.Now
	c.recover(c.all()...)
}

// Until its date, such a plan would pass for new, and would outrank a later recovery that had forgotten it.
func TestAPlanThatIsDatedAheadIsEndorsedOnlyOnceItIsDue(t *testing.T) {
	virtual.Parallel(t, testAPlanThatIsDatedAheadIsEndorsedOnlyOnceItIsDue)
}

func testAPlanThatIsDatedAheadIsEndorsedOnlyOnceItIsDue(t *testing.T) {
	c := newCluster(t, 4)
	holdings, r := c.survey(c.all()...)
	r.Time = r.Time.Add(clockSlack - time.Second)
	if _, err := c.endorse(r, holdings, 0); !errors.Is(err, ErrNotDue) {
		t.Errorf("before its date: %v", err)
	}
	c.configs[0].Clock = func() time.Time { return r.Time }
	if _, err := c.endorse(r, holdings, 0); err != nil {
		t.Errorf("at its date: %v", err)
	}
}

// The clocks were ahead during the recovery, and are then put right.
func TestARecoveryThatIsDatedAheadLeavesTheLogsTimeRight(t *testing.T) {
	virtual.Parallel(t, testARecoveryThatIsDatedAheadLeavesTheLogsTimeRight)
}

func testARecoveryThatIsDatedAheadLeavesTheLogsTimeRight(t *testing.T) {
	c := newCluster(t, 4).run()
	holdings, r := c.survey(c.all()...)
	r.Time = r.Time.Add(clockSlack - time.Second)
	for i := range c.configs {
		c.configs[i].Clock = func() time.Time { return r.Time }
	}
	endorsements, err := c.endorse(r, holdings, c.all()...)
	for _, i := range c.all() {
		c.configs[i].Clock = time.Now
		err = errors.Join(err, c.install(i, r, holdings, endorsements))
	}
	if err != nil {
		t.Fatal(err)
	}
	c.votes.Clear()
	c.run().order(c.all()...)
	if ahead := time.Until(c.find(0, c.append(0)).Time); ahead > maxSkew {
		t.Errorf("the log is ahead by %v", ahead)
	}
}

// A recovery gives up a change. In the next, the first holding that a wiped node sees is a liar's, which has that change.
func TestAHoldingThatComesFirstDoesNotSpoilASecondRecovery(t *testing.T) {
	virtual.Parallel(t, testAHoldingThatComesFirstDoesNotSpoilASecondRecovery)
}

func testAHoldingThatComesFirstDoesNotSpoilASecondRecovery(t *testing.T) {
	const victim, liar = 0, 1
	c := newCluster(t, 5).run()
	var backups []vfs.FS
	for _, i := range c.all() {
		backups = append(backups, c.image(i))
	}
	c.cross(liar, c.decree(1, 0, 1, 2, 3))
	c.awaitRemoval(4)
	kept, _ := c.survey(liar)
	for _, i := range c.all() {
		c.restore(i, backups[i])
	}
	c.recover(c.all()...)
	c.order(c.all()...)

	c.wipe(victim)
	holdings, want := c.survey(2, 3, 4)
	var got Recovery
	for _, posted := range [][]Holding{kept, slices.Concat(kept, holdings)} {
		if err := c.closed(victim, func(l closed) (err error) { got, err = l.plan(posted); return err }); err != nil {
			t.Fatal(err)
		}
	}
	if got.Height != want.Height || !slices.Equal(got.Block, want.Block) {
		t.Errorf("it would go on from block %d, %x, and the log ended with %d, %x", got.Height, got.Block, want.Height, want.Block)
	}
}

// The one current disk has votes that are dated a day ahead.
func TestAClockThatWasAheadBarsNoRecovery(t *testing.T) {
	virtual.Parallel(t, testAClockThatWasAheadBarsNoRecovery)
}

func testAClockThatWasAheadBarsNoRecovery(t *testing.T) {
	c := newCluster(t, 4)
	ahead := c.skew(0)
	c.run().order(c.all()...)
	history := c.agree(0)
	ahead.Store(int64(24 * time.Hour))
	c.order(1, 2, 3)
	c.stop(1, 2, 3)
	c.await("the halt", func() bool { return c.nodes[0].progress.get().halted() })
	open := c.nodes[0].progress.get().height
	c.stop(0)
	was, _ := readSignState(c.configs[0])
	if was.Last.Height < open || time.Until(was.Time) < time.Hour { // The halt came between two of its votes.
		vote := &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: open, Round: was.Last.Round + 1, Timestamp: c.configs[0].Clock()}
		was = was.after(slot{open, vote.Round, vote.Type}, vote)
	}
	err := was.begin(c.configs[0].SignStateFile)
	for _, cfg := range c.configs[1:] {
		err = errors.Join(err, os.Remove(cfg.SignStateFile))
	}
	ahead.Store(0)

	holdings, r := c.survey(c.all()...)
	endorsements, refusal := c.endorse(r, holdings, c.all()...)
	for _, i := range c.all() {
		err = errors.Join(err, c.install(i, r, holdings, endorsements))
	}
	if err := errors.Join(refusal, err); err != nil {
		t.Fatal(err)
	}
	c.votes.Clear()
	c.start(0, 1, 2) // The log needs its votes.
	c.order(0, 1, 2)
	c.start(3)
	c.order(c.all()...)
	c.keeps(1, history)
}

// One validator is left out, so the log needs the one whose last vote is above the recovery, and dated a day ahead.
func TestAVoteThatIsDatedAheadHaltsNoRecoveredLog(t *testing.T) {
	for name, last := range map[string]slot{
		"after blocks that were given up": {Height: 5, Step: cmtproto.PrevoteType},
		"in a later round":                {Height: 1, Round: 3, Step: cmtproto.PrevoteType},
		"for a block":                     {Height: 1, Step: cmtproto.PrecommitType},
	} {
		virtual.RunParallel(t, name, func(t *testing.T) {
			c := newCluster(t, 4).run()
			c.order(c.all()...)
			c.stop(c.all()...)
			_, r := c.survey(0, 1, 2)
			last.Height += r.Height
			vote := &cmtproto.Vote{Type: last.Step, Height: last.Height, Round: last.Round, Timestamp: time.Now().Add(24 * time.Hour)}
			if last.Step == cmtproto.PrecommitType {
				vote.BlockID = cmtproto.BlockID{Hash: r.Block, PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: r.Block}}
			}
			vote.ValidatorAddress, vote.Signature = make([]byte, 20), make([]byte, 64)
			was, _ := readSignState(c.configs[0])
			if err := was.after(last, vote).begin(c.configs[0].SignStateFile); err != nil {
				t.Fatal(err)
			}
			c.recover(0, 1, 2)
			c.order(0, 1, 2)
		})
	}
}
