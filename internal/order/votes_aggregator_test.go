package order

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cometbft/cometbft/libs/events"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
	"github.com/tallyhall/tallyhall/internal/order/mesh"
)

// aggregatorScript has a victim among ten, of whom seven are a majority. No timeout moves it on, and it keeps votes back for so long.
func aggregatorScript(t *testing.T, limit time.Duration) (script, types.BlockID) {
	s := script{newLiarAmong(t, 10, func(cfg *Config) { cfg.Pace = time.Hour })}
	s.victim.progress.mu.Lock()
	defer s.victim.progress.mu.Unlock()
	s.victim.progress.now.aggregatorLimit = limit
	_, block := s.makeBlock("entry")
	return s, block
}

// majorityFor returns the prevotes of the last seven proposers.
func (s script) majorityFor(round int32, block types.BlockID) (votes []*types.Vote) {
	for turn := range int64(7) {
		votes = append(votes, s.signed((turn+4)%10, round, prevote, block))
	}
	return votes
}

func (s script) tally(signer int64, votes ...*types.Vote) error {
	f := tallyFrame(s.victim.chain.latest(), position{height: 1}, s.member(signer).Self, s.member(signer).Key, packed(votes...).body())
	return s.tell(f.kind(), f.at(), f.body())
}

// passedOn counts what a new peer would be sent.
func (s script) passedOn(round int32) (tallies, votes int) {
	frames, _ := s.victim.gossip.outgoing(&peer{at: position{1, round}})
	for _, f := range frames {
		if k := frame(f).kind(); k == kindTally {
			tallies++
		} else if k == kindVote || k == kindVotes {
			rows, _ := votesIn(f, nil)
			votes += len(rows)
		}
	}
	return tallies, votes
}

func TestATallyIsCountedAndPassedOnInPlaceOfItsVotes(t *testing.T) {
	virtual.Parallel(t, testATallyIsCountedAndPassedOnInPlaceOfItsVotes)
}

func testATallyIsCountedAndPassedOnInPlaceOfItsVotes(t *testing.T) {
	s, block := aggregatorScript(t, time.Hour)
	majority := s.majorityFor(0, block)
	if err := s.tally(turnB, majority...); !errors.Is(err, errJunk) {
		t.Errorf("a tally that is no aggregator's got %v", err)
	}
	s.must(s.tally(turnL, majority...))
	s.must(s.tally(turnL, majority[1:]...))
	s.await("the votes", func() bool { return s.counted(majority[6]) })
	if tallies, votes := s.passedOn(0); tallies != 1 || votes > 0 {
		t.Errorf("it passes on %d tallies and %d votes", tallies, votes)
	}
}

func TestAForgeryInATallyIsNotCountedAndBlamesNoPeer(t *testing.T) {
	virtual.Parallel(t, testAForgeryInATallyIsNotCountedAndBlamesNoPeer)
}

func testAForgeryInATallyIsNotCountedAndBlamesNoPeer(t *testing.T) {
	s, block := aggregatorScript(t, time.Hour)
	majority := s.majorityFor(0, block)
	forged := majority[0].Copy()
	forged.Signature = majority[1].Signature
	s.must(s.tally(turnL, append([]*types.Vote{forged}, majority[1:]...)...))
	s.must(s.tell(kindVotes, position{height: 1}, packed(majority...).body()))
	s.await("the true votes", func() bool { return s.counted(majority[0]) && s.counted(majority[6]) })
}

// The aggregator may have shown this node votes that it has kept from the rest.
func TestVotesAreFloodedIfTheirStepDoesNotEnd(t *testing.T) {
	virtual.Parallel(t, testVotesAreFloodedIfTheirStepDoesNotEnd)
}

func testVotesAreFloodedIfTheirStepDoesNotEnd(t *testing.T) {
	s, block := aggregatorScript(t, time.Millisecond)
	s.must(s.tally(turnL, s.majorityFor(0, block)[:3]...))
	s.victim.cast([]*cmtproto.Vote{s.vote(3, prevote, block).ToProto()})
	s.await("the tally's votes, and its own", func() bool {
		_, votes := s.passedOn(0)
		return votes == 4
	})
}

func TestAnAggregatorFloodsOneTallyOnceItHasAMajority(t *testing.T) {
	t.Parallel()
	s := script{newLiarAmong(t, 10, func(cfg *Config) { cfg.Pace = time.Hour })}
	_, block := s.makeBlock("entry")
	g, at := s.victim.gossip, position{1, 3} // which is its turn
	g.mu.Lock()
	g.at, g.open.keptFor = at, slot{1, 3, prevote} // so that no timer is set
	g.mu.Unlock()
	tell := func(votes ...*types.Vote) {
		for _, v := range votes {
			_, err := g.admitAsAggregator(&mesh.Link{}, newFrame(kindVote, at, encode(v.ToProto())))
			s.must(err)
		}
	}
	majority := s.majorityFor(at.round, block)
	tell(slices.Concat(majority[:6], s.majorityFor(at.round, block)[:6])...) // The same voters, at other times.
	s.await("a sign of the double votes", g.voteVerifier.wary.Load)
	if tallies, votes := s.passedOn(at.round); tallies+votes > 0 {
		t.Errorf("with six voters, it passes on %d tallies and %d votes", tallies, votes)
	}
	tell(majority[6])
	s.await("the tally", func() bool {
		tallies, votes := s.passedOn(at.round)
		return tallies == 1 && votes == 0
	})
}

// Each node can reach only its neighbours, so no aggregator hears from a majority.
func TestBlocksAreDecidedWhenNoAggregatorCanBeReached(t *testing.T) {
	virtual.Parallel(t, testBlocksAreDecidedWhenNoAggregatorCanBeReached)
}

func testBlocksAreDecidedWhenNoAggregatorCanBeReached(t *testing.T) {
	c := newCluster(t, 13)
	c.wire()
	c.run()
	r := newRoster(c.configs[0])
	c.partition(func(a, b int) bool {
		calls, callers := r.neighbours(a, usualPeers)
		return !slices.Contains(append(calls, callers...), b)
	})
	c.order(0, 5, 12)
	c.agree(c.all()...)
}

// Each holder is kept until the height ends, and searched under the gossip's mutex.
func TestRepeatsToAnAggregatorLeaveNothingBehind(t *testing.T) {
	virtual.Parallel(t, testRepeatsToAnAggregatorLeaveNothingBehind)
}

func testRepeatsToAnAggregatorLeaveNothingBehind(t *testing.T) {
	s, block := aggregatorScript(t, time.Hour)
	g, at, link := s.victim.gossip, position{1, 3}, &mesh.Link{} // which is its turn
	g.mu.Lock()
	g.at = at
	g.mu.Unlock()
	v := s.signed(turnL, at.round, prevote, block)
	for range 100 {
		_, err := g.admitAsAggregator(link, newFrame(kindVote, at, encode(v.ToProto())))
		s.must(err)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if holders := len(g.open.seen[g.idOfVote(packVote(v))].holders); holders != 1 {
		t.Errorf("a vote from one link has %d holders", holders)
	}
}

// Four of the seven travel as a convoy, and consensus takes only one of those from its queue.
func TestSeamAConvoyIsCountedAndNotedLikeAnyVotes(t *testing.T) {
	virtual.Parallel(t, testSeamAConvoyIsCountedAndNotedLikeAnyVotes)
}

func testSeamAConvoyIsCountedAndNotedLikeAnyVotes(t *testing.T) {
	s, _ := aggregatorScript(t, time.Hour)
	s.victim.signer.clearAbove(0)
	block := s.propose(0, "entry")
	s.ownVote()
	var heard atomic.Int32
	source := private(s.victim.consensus, "evsw").Interface().(events.EventSwitch)
	s.must(source.AddListenerForEvent("test", types.EventVote, func(data events.EventData) {
		if v := data.(*types.Vote); v.Type == prevote && !s.victim.isOwn(v) {
			heard.Add(1)
		}
	}))
	majority := s.majorityFor(0, block)
	s.must(s.tally(turnL, majority...))
	s.await("its precommit", func() bool { return s.precommitted(0, block) != nil })
	if n := heard.Load(); n > 4 {
		t.Errorf("consensus took %d of the 7 votes from its queue", n)
	}

	s.cutPower(s.victim.cfg.Self)
	s.restart()
	if rs := s.victim.consensus.GetRoundState(); !rs.LockedBlock.HashesTo(block.Hash) || !s.counted(majority[0]) {
		t.Errorf("after a loss of power it is locked on %v, by %v", rs.LockedBlock.Hash(), rs.Votes.Prevotes(0))
	}
}

func TestAConvoyLeavesTheVoteThatMakesAMajorityToConsensus(t *testing.T) {
	virtual.Parallel(t, testAConvoyLeavesTheVoteThatMakesAMajorityToConsensus)
}

func testAConvoyLeavesTheVoteThatMakesAMajorityToConsensus(t *testing.T) {
	s, block := aggregatorScript(t, time.Hour)
	g, own := s.victim.gossip, s.signed(3, 0, prevote, block)
	convoy, rest := g.cacheFirsts(keptBack, append([]*types.Vote{own}, s.majorityFor(0, block)...))
	if !g.isOwn(own) || slices.Contains(convoy, own) || len(convoy) != 4 || len(rest) != 4 {
		t.Errorf("of 8 votes with its own first, %d are in the convoy: %v", len(convoy), convoy)
	}
	if convoy, _ = g.cacheFirsts(keptBack, s.majorityFor(1, block)); len(convoy) != 5 {
		t.Errorf("of 7 votes without its own, %d are in the convoy; 5 leave room for its own, short of a majority", len(convoy))
	}
}

// Turn 0 has the aggregators of turns 0, 9, 8 and so on.
func TestLyingAggregatorsCannotKeepANodeFromAnHonestTally(t *testing.T) {
	virtual.Parallel(t, testLyingAggregatorsCannotKeepANodeFromAnHonestTally)
}

func testLyingAggregatorsCannotKeepANodeFromAnHonestTally(t *testing.T) {
	s, block := aggregatorScript(t, time.Hour)
	majority := s.majorityFor(0, block)
	forged := majority[0].Copy()
	forged.Signature = majority[1].Signature
	s.must(s.tally(turnL, append([]*types.Vote{forged}, majority[1:]...)...))
	s.must(s.tally(turnL, majority...)) // An aggregator is heard once.
	s.must(s.tally(9, slices.Repeat(majority[:1], 7)...))
	s.must(s.tally(8, majority[:6]...))
	if s.counted(majority[6]) {
		t.Fatal("it took a second tally from one aggregator")
	}
	s.must(s.tally(7, majority...))
	s.await("the majority", func() bool { return s.counted(majority[6]) })
	s.must(s.tally(6, s.majorityFor(0, block)...))
	if tallies, votes := s.passedOn(0); tallies != 4 || votes > 0 {
		t.Errorf("it passes on %d tallies and %d votes; want the three false ones and the first true one", tallies, votes)
	}
}

// With the proposer for its only aggregator, each of the idle one's rounds would wait for the flood, twice.
func TestOneIdleAggregatorDelaysNoVotes(t *testing.T) {
	virtual.Parallel(t, testOneIdleAggregatorDelaysNoVotes)
}

func testOneIdleAggregatorDelaysNoVotes(t *testing.T) {
	const size, idle, reader = 9, 0, 1
	c, watch := newCluster(t, size), new(failedRounds)
	c.configs[reader].Watch = watch
	c.start(idle)
	c.nodes[idle].gossip.aggregatorVerifier = newVoteVerifier(keptBack) // which nobody runs
	c.start(c.all()[1:]...)
	c.awaitVoting(c.all()...)
	c.block(reader, c.nodes[reader].Head()+size)
	watch.late.Store(0)
	c.block(reader, c.nodes[reader].Head()+2*size)
	if late := watch.late.Load(); late > 0 {
		t.Errorf("it flooded its votes %d times", late)
	}
}

func TestRelayingFirstWaitsForThePeersWritersButNotForLong(t *testing.T) {
	virtual.Parallel(t, func(t *testing.T) {
		c := newCluster(t, 4).run()
		g, began := c.nodes[0].gossip, time.Now()
		if g.relayFirst(); time.Since(began) > 0 {
			t.Errorf("with every writer free, it waited for %v", time.Since(began))
		}
		g.mu.Lock()
		g.peers = append(g.peers, &peer{link: &mesh.Link{}}) // whose writer is stuck
		g.mu.Unlock()
		if g.relayFirst(); time.Since(began) != relayPatience {
			t.Errorf("with one writer stuck, it waited for %v", time.Since(began))
		}
	})
}

func TestTheNextProposerIsAnAggregatorOfPrecommitsAlone(t *testing.T) {
	t.Parallel()
	r := newRoster(newCluster(t, 12).configs[0])
	next := r.proposer(position{height: 6}.turn())
	if r.aggregators(slot{5, 0, precommit})[0] != next || r.isAggregator(slot{5, 0, prevote}, next) {
		t.Errorf("member %d proposes next; the aggregators are %v and %v", next, r.aggregators(slot{5, 0, prevote}), r.aggregators(slot{5, 0, precommit}))
	}
}
