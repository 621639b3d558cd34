package order

import (
	"crypto/ed25519"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

func TestAnEntryThatIsOfferedDuringAHaltIsNotDatedBeforeIt(t *testing.T) {
	virtual.Parallel(t, testAnEntryThatIsOfferedDuringAHaltIsNotDatedBeforeIt)
}

func testAnEntryThatIsOfferedDuringAHaltIsNotDatedBeforeIt(t *testing.T) {
	c := newCluster(t, 4)
	c.wire()
	c.run().partition(func(a, b int) bool { return a/2 != b/2 })
	time.Sleep(peerPatience + time.Second)
	offered := time.Now().Truncate(time.Millisecond)
	entries := []string{c.append(0), c.append(1), c.append(2), c.append(3)} // so that the next proposer has one
	c.partition(nil)
	for _, entry := range entries {
		if b := c.find(0, entry); b.Time.Before(offered) {
			t.Errorf("block %d is dated %v before its entry was offered", b.Height, offered.Sub(b.Time))
		}
	}
}

func TestABlockIsVotedForOnlyIfItsStampIsNear(t *testing.T) {
	virtual.Parallel(t, testABlockIsVotedForOnlyIfItsStampIsNear)
}

func testABlockIsVotedForOnlyIfItsStampIsNear(t *testing.T) {
	now := time.Now().Add(time.Hour)
	for name, test := range map[string]struct {
		first []byte
		voted bool
	}{
		"on time":        {stampTx(now), true},
		"a little ahead": {stampTx(now.Add(time.Second)), true},
		"a little late":  {stampTx(now.Add(-time.Second)), true},
		"ahead":          {stampTx(now.Add(3 * time.Second)), false},
		"dated back":     {stampTx(now.Add(-3 * time.Second)), false},
		"not stamped":    {entryTx([]byte("entry")), false},
	} {
		l := newLiar(t, func(cfg *Config) { cfg.Pace, cfg.Clock = time.Hour, func() time.Time { return now } })
		l.victim.signer.clearAbove(0)
		block, _ := l.state.MakeBlock(1, types.Txs{test.first}, &types.Commit{}, nil, l.victim.chain.latest().keys[l.self].Address())
		raw, _ := block.ToProto()
		if err := l.show(position{height: 1}, -1, block.Hash(), encode(raw)); err != nil {
			t.Fatal(err)
		}
		if vote := l.ownVote(); vote.BlockID.IsZero() == test.voted {
			t.Errorf("%s: the vote is %v", name, vote)
		}
	}
}

// Two clocks of four, which need no liar to be the median of a commit, are a year ahead for a while.
func TestClocksThatJumpTogetherMoveNoTime(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	ahead := c.skew(0, 1)
	c.run()
	for range 5 { // Some jumps fall between a prevote and its precommit.
		c.busy(c.all()...)
		ahead.Store(int64(365 * 24 * time.Hour))
		c.busy(c.all()...)
		ahead.Store(0)
	}
	c.order(c.all()...)
	for _, b := range c.agree(c.all()...) {
		if time.Until(b.Time) > 0 || time.Until(b.Time.Add(-b.Lag)) > maxVoteDelay {
			t.Fatalf("block %d has the time %v, and its header %v", b.Height, b.Time, b.Time.Add(-b.Lag))
		}
	}
}

// One validator of four is down, and another's clock is an hour ahead. The two clocks that agree could as well be a wrong one and a liar's.
func TestOneValidatorDownAndOneWrongClockCostTimeAndNoDate(t *testing.T) {
	virtual.Parallel(t, testOneValidatorDownAndOneWrongClockCostTimeAndNoDate)
}

func testOneValidatorDownAndOneWrongClockCostTimeAndNoDate(t *testing.T) {
	c := newCluster(t, 4)
	ahead := c.skew(0)
	c.run().order(c.all()...)
	ahead.Store(int64(time.Hour))
	c.stop(3)
	c.await("the halt", func() bool { return c.nodes[1].progress.get().round >= int32(len(c.nodes)) })
	entry := c.append(1)
	ahead.Store(0)
	c.find(0, entry)
	for _, b := range c.agree(0, 1, 2) {
		if time.Until(b.Time) > 0 {
			t.Fatalf("block %d has the time %v", b.Height, b.Time)
		}
	}
}

// Two clocks of four were a year ahead as they voted for the first block, so the median of its commit is as late as it may be.
// They are right again. No block is dated by that median when it comes near.
func TestAMedianOfClocksThatHadJumpedDatesNoBlock(t *testing.T) {
	virtual.Parallel(t, testAMedianOfClocksThatHadJumpedDatesNoBlock)
}

func testAMedianOfClocksThatHadJumpedDatesNoBlock(t *testing.T) {
	now := time.Now().Truncate(time.Second)
	newApp := func(stamped, header time.Time) *app {
		a := &app{Comet: &Comet{cfg: Config{Clock: func() time.Time { return now }}, blocks: &blockStore{stamped: stamped}}}
		a.blocks.newest.Store(&types.SignedHeader{Header: &types.Header{Time: header}})
		return a
	}
	past, soon := now.Add(time.Second-maxVoteDelay), now.Add(time.Second)
	if stamp := newApp(past, past).newStamp(soon); !stamp.Equal(now) {
		t.Errorf("the next block is dated %v ahead", stamp.Sub(now))
	}
	if stamp := newApp(now.Add(-time.Second), soon).newStamp(soon.Add(creep)); !stamp.Equal(now) {
		t.Errorf("a later block is dated %v ahead", stamp.Sub(now))
	}
}

// The step of one millisecond has readers keep time by counting blocks, which liars could make race.
func TestOnlyDatesThatAreFarAheadMayCreep(t *testing.T) {
	virtual.Parallel(t, testOnlyDatesThatAreFarAheadMayCreep)
}

func testOnlyDatesThatAreFarAheadMayCreep(t *testing.T) {
	now := time.Now().Truncate(time.Second)
	for name, test := range map[string]struct {
		ahead, step time.Duration // of the last date, and from there to the next
		voted       bool
	}{
		"creeping, after a true date":     {-time.Second, time.Millisecond, false},
		"creeping, after a liar's date":   {maxSkew, time.Millisecond, false},
		"a step, after a liar's date":     {maxSkew, 2 * time.Millisecond, true},
		"creeping, far ahead":             {time.Hour, time.Millisecond, true},
		"a step, far ahead":               {time.Hour, 2 * time.Millisecond, true},
		"more than a step, and far ahead": {time.Hour, 3 * time.Millisecond, false},
	} {
		l := newLiar(t, func(cfg *Config) {
			cfg.Pace, cfg.Genesis, cfg.Clock = time.Hour, now.Add(test.ahead), func() time.Time { return now }
		})
		if timely := (&app{Comet: l.victim}).timely(now.Add(test.ahead + test.step)); timely != test.voted {
			t.Errorf("%s: timely is %v", name, timely)
		}
	}
}

// Readers count each such block as a fixed time, however busy the log is.
func TestADateCreepsNoOftenerThanItsTimeHasPassed(t *testing.T) {
	virtual.Parallel(t, testADateCreepsNoOftenerThanItsTimeHasPassed)
}

func testADateCreepsNoOftenerThanItsTimeHasPassed(t *testing.T) {
	c := newCluster(t, 4)
	ahead := c.skew(c.all()...)
	ahead.Store(int64(time.Hour))
	c.run().order(c.all()...)
	from, began := len(c.agree(0)), time.Now()
	ahead.Store(0)
	c.flow(0, 30)
	c.await("a block that creeps", func() bool { return creeps(c.agree(0)[from-1:]) > 0 })
	if n, took := creeps(c.agree(0)[from-1:]), time.Since(began); time.Duration(n-1)*CreepTime > took {
		t.Errorf("%d blocks crept in %v", n, took)
	}
}

func creeps(log []Block) (n int) {
	for i, b := range log[1:] {
		if b.Time.Sub(log[i].Time) == creep {
			n++
		}
	}
	return n
}

func TestAProposerCannotHaveADateCreepEarly(t *testing.T) {
	virtual.Parallel(t, testAProposerCannotHaveADateCreepEarly)
}

func testAProposerCannotHaveADateCreepEarly(t *testing.T) {
	now := time.Now().Truncate(time.Second)
	a := &app{Comet: &Comet{cfg: Config{Clock: time.Now}, blocks: &blockStore{stamped: now.Add(time.Hour), counted: time.Now().Add(time.Minute)}}}
	if a.timely(a.afterLast(creep)) {
		t.Error("it would vote for the block")
	}
}

// skew returns by how much the nodes' clocks are ahead.
func (c *cluster) skew(nodes ...int) *atomic.Int64 {
	ahead := new(atomic.Int64)
	for _, i := range nodes {
		c.configs[i].Clock = func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }
	}
	return ahead
}

// No clock is far off, and nobody lies.
func TestClocksThatDifferALittleMakeNoDateCreep(t *testing.T) {
	virtual.Parallel(t, testClocksThatDifferALittleMakeNoDateCreep)
}

func testClocksThatDifferALittleMakeNoDateCreep(t *testing.T) {
	c := newCluster(t, 4)
	for i := range 2 {
		c.configs[i].Clock = func() time.Time { return time.Now().Add(3 * maxSkew / 4) }
	}
	c.run().flow(0, 12)
	log := c.agree(c.all()...)
	for i, b := range log[1:] {
		if step := b.Time.Sub(log[i].Time); step <= time.Millisecond {
			t.Errorf("block %d is dated %v after the last, and its median %v", b.Height, step, step-b.Lag+log[i].Lag)
		}
	}
}

// A reader dates an entry by the block after its own. Here the first is dated a second before its entry was sent, as
// that of an honest proposer whose clock is slow might be, and the next proposer is faulty too.
func TestAFaultyProposerCannotDateAnEntryBeforeItWasSent(t *testing.T) {
	virtual.Parallel(t, testAFaultyProposerCannotDateAnEntryBeforeItWasSent)
}

func testAFaultyProposerCannotDateAnEntryBeforeItWasSent(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		votes [3]time.Duration // the times in the first block's commit, from when the entry was sent
		jump  time.Duration    // of the voter's own clock, while that block is decided
		stamp time.Duration    // of the next block
		voted bool
	}{
		"dated back":                            {stamp: -ms},
		"dated back, by a liar's early vote":    {votes: [3]time.Duration{-900 * ms}, stamp: -900 * ms},
		"on time":                               {voted: true},
		"by most clocks, which are a bit slow":  {votes: [3]time.Duration{-500 * ms, -500 * ms}, stamp: -500 * ms, voted: true},
		"on time, though most votes are ahead":  {votes: [3]time.Duration{9000 * ms, 9000 * ms}, voted: true},
		"on time, and its own clock was ahead":  {votes: [3]time.Duration{9000 * ms, 9000 * ms}, jump: time.Minute, voted: true},
		"dated back, when most votes are ahead": {votes: [3]time.Duration{9000 * ms, 9000 * ms}, stamp: -ms},
	} {
		sent := time.Now().Add(time.Hour).Truncate(ms).UTC()
		var ahead atomic.Int64
		l := newLiar(t, func(cfg *Config) {
			cfg.Pace, cfg.Clock = time.Hour, func() time.Time { return sent.Add(time.Duration(ahead.Load())) }
		})
		s, r := script{l}, l.victim.chain.latest()
		l.victim.signer.clearAbove(0)
		l.stamp = stampTx(sent.Add(-time.Second))
		parts, id := l.makeBlock("a cancellation")
		votes := types.NewVoteSet(l.state.ChainID, 1, 0, precommit, l.state.Validators)
		for turn, after := range test.votes {
			v := l.vote(int64(turn), precommit, id)
			v.Timestamp = sent.Add(after)
			v.Signature = ed25519.Sign(s.member(int64(turn)).Key, types.VoteSignBytes(l.state.ChainID, v.ToProto()))
			_, err := votes.AddVote(v)
			s.must(err)
		}
		commit := votes.MakeExtendedCommit(types.ABCIParams{}).ToCommit()
		ahead.Store(int64(test.jump))
		s.must(l.tell(kindDecided, position{height: 1}, encodeDecided(parts, commit)))

		at, state := position{height: 2}, l.victim.consensus.GetState()
		ahead.Store(0)
		block, err := state.MakeBlock(2, types.Txs{stampTx(sent.Add(test.stamp))}, commit, nil, r.keys[r.proposer(at.turn())].Address())
		s.must(err)
		block.Time, err = sm.MedianTimeLegacy(commit, state.LastValidators) // CometBFT allows it.
		s.must(err)
		raw, _ := block.ToProto()
		s.must(l.show(at, -1, block.Hash(), encode(raw)))
		if vote := l.ownVote(); vote.Height != 2 || vote.BlockID.IsZero() == test.voted {
			t.Errorf("%s: the vote is %v", name, vote)
		}
	}
}

func TestOneStaleProposalBlamesNoClock(t *testing.T) {
	virtual.Test(t, testOneStaleProposalBlamesNoClock)
}

func testOneStaleProposalBlamesNoClock(t *testing.T) {
	var said strings.Builder
	a := &app{Comet: &Comet{cfg: Config{Clock: time.Now, Logger: slog.New(slog.NewTextHandler(&said, nil))}}}
	for i, refused := range []bool{true, false, true, true, false, true, true, true} {
		if said.Len() > 0 {
			t.Fatalf("after %d blocks: %s", i, &said)
		}
		hash := []byte{byte(i)}
		if refused {
			a.untimely = hash
		}
		a.doubtClock(hash, time.Now())
	}
	if !strings.Contains(said.String(), "check its clock") {
		t.Error("three refusals in a row raised no doubt")
	}
}

func TestAClockThatIsBehindSkipsNoRecoverySync(t *testing.T) {
	virtual.Parallel(t, testAClockThatIsBehindSkipsNoRecoverySync)
}

func testAClockThatIsBehindSkipsNoRecoverySync(t *testing.T) {
	node := newCluster(t, 4).run().nodes[0]
	for behind, skips := range map[time.Duration]bool{0: true, time.Hour: false} {
		if b := newRecoverySync(node, signState{Last: slot{Height: 1}, Time: time.Now().Add(behind)}); b.over() != skips {
			t.Errorf("with a clock %v behind its last vote, it skips the recovery sync: %v", behind, !skips)
		}
	}
}
