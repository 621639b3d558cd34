package order

import (
	"sync"
	"time"

	"github.com/cometbft/cometbft/config"
	cstypes "github.com/cometbft/cometbft/consensus/types"
)

// idleInterval is the time between empty blocks.
const idleInterval = time.Second

// leastTimeout is what a proposal is allowed in the smallest network. A larger
// one allows more, and its proposers may spend that much in gathering entries.
const leastTimeout = 100 * time.Millisecond

// longestGathering is well over what most of a large network takes to respond to a block at its peak.
const longestGathering = 700 * time.Millisecond

const usualGatherEach = 2 * time.Millisecond

// longestAggregation bounds the wait for an aggregator. Those that fail raise the time for votes by two such waits, which would feed itself.
const longestAggregation = 400 * time.Millisecond

// A moment is where consensus stands.
type moment struct {
	position
	step                     cstypes.RoundStepType
	lock                     lock
	heightSince, roundSince  time.Time
	roundLimit, proposeLimit time.Duration // how long this round, and a proposal, may take
	answerLimit              time.Duration // that of the round, without the time for making and spreading a block
	voting                   time.Duration // what a block's votes have lately taken
	stallLimit               time.Duration // that of a block's next chunk, before one peer that has it is asked
	aggregatorLimit          time.Duration // that of one step's votes, before they are flooded
}

// begun reports whether the round has stopped waiting for entries.
func (m moment) begun() bool { return m.step >= cstypes.RoundStepPropose }

// halted reports whether the log has stood still for longer than dead
// proposers explain. Rounds that come and go show a supermajority at work, but
// not for ever: faulty validators can lend their votes to empty rounds alone.
func (m moment) halted() bool {
	return time.Since(m.roundSince) > time.Second+m.roundLimit || time.Since(m.heightSince) > 20*time.Second
}

// progress follows consensus for other goroutines, and sets its timeouts.
//
// Timeouts cannot affect safety. A dead proposer costs one, so they are kept
// as short as this network allows: a proposal crosses it once and a round's
// votes twice, and the time that recent votes took shows the size, the
// distances and the load all at once.
type progress struct {
	config     *config.ConsensusConfig // read and written on consensus's goroutine only
	pace       time.Duration
	gatherEach time.Duration // see [Config.GatherEach]
	gathering  time.Duration // how long a proposer may wait for entries
	floor      time.Duration
	voting     time.Duration // a moving average, from our prevote to a supermajority of precommits
	voted      time.Time
	awaited    time.Time     // when this round began to wait for its block
	slack      time.Duration // follows the slowest recent block, from awaited to whole
	misjudged  int64         // the last height at which a silent proposer proposed

	mu  sync.Mutex
	now moment
}

func newProgress(at position, r *roster, pace, gatherEach time.Duration) *progress {
	p := &progress{
		config: &config.ConsensusConfig{TimeoutCommit: pace, CreateEmptyBlocksInterval: idleInterval},
		pace:   pace, gatherEach: gatherEach,
		now: moment{position: at, heightSince: time.Now(), roundSince: time.Now()},
	}
	p.fit(r)
	p.voting = p.floor
	return p
}

// fit takes up an epoch's size.
func (p *progress) fit(r *roster) {
	p.gathering = min(time.Duration(r.size())*p.gatherEach, longestGathering)
	p.floor = leastTimeout + p.gathering
}

func (p *progress) get() moment {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.now
}

// advance records a step, and sets the timeouts that follow it. The proposer
// of a turn that silent reports is hardly waited for, unless one has just proved alive: the fault may then be in this node's links.
func (p *progress) advance(rs *cstypes.RoundState, silent func(height, turn int64) bool) {
	at, step := position{rs.Height, rs.Round}, rs.Step
	switch {
	case step == cstypes.RoundStepNewHeight:
		p.voted = time.Time{}
		p.slack -= p.slack / 8
	case step == cstypes.RoundStepPrevote && !rs.TriggeredTimeoutPrecommit:
		p.voted = time.Now()
		if rs.Proposal != nil && p.now.step == cstypes.RoundStepPropose {
			// The cap bounds what proposers gain by dawdling.
			p.slack = max(p.slack, min(3*time.Since(p.awaited)/2-p.gathering, 3*(leastTimeout+2*p.voting)))
		}
	case step == cstypes.RoundStepPropose:
		p.awaited = time.Now()
	case !p.voted.IsZero() && step == cstypes.RoundStepCommit:
		// A round that fails lasts as long as the timeouts do, so to learn from those would let faulty proposers raise them without end.
		// The cap keeps one pause or partition from slowing the blocks after it.
		p.voting += (min(time.Since(p.voted), 4*p.voting+p.floor, 3*time.Second) - p.voting) / 8
		p.config.TimeoutCommit = max(0, p.pace-time.Since(p.voted))
		p.voted = time.Time{}
	}
	unit, c := p.floor+2*p.voting+p.slack, p.config
	c.TimeoutPropose, c.TimeoutProposeDelta = unit, unit/4
	c.TimeoutPrevote, c.TimeoutPrevoteDelta = unit/2, unit/8
	c.TimeoutPrecommit, c.TimeoutPrecommitDelta = unit/8, unit/16
	if block, polka := rs.Votes.Prevotes(at.round).TwoThirdsMajority(); polka && block.IsZero() {
		c.TimeoutPrecommit, c.TimeoutPrecommitDelta = 0, 0 // No precommit that is yet to come can be for a block.
	}
	next := at.turn()
	if step >= cstypes.RoundStepPropose {
		next++
	}
	if rs.Proposal != nil && silent(at.height, at.turn()) {
		p.misjudged = at.height
	}
	if p.misjudged != at.height && silent(at.height, next) {
		c.TimeoutPropose, c.TimeoutProposeDelta = time.Millisecond, unit/16
	}

	p.mu.Lock()
	defer p.mu.Unlock()
	if at.height != p.now.height {
		p.now.heightSince = time.Now()
	}
	if at != p.now.position {
		p.now.roundSince = time.Now()
	}
	p.now.position, p.now.step, p.now.lock = at, step, lockOf(rs)
	p.now.proposeLimit, p.now.roundLimit = unit, unit+time.Duration(at.round)*unit/2
	p.now.voting, p.now.stallLimit = p.voting, min(unit/(2*pauses), (unit-p.gathering)/6)
	p.now.aggregatorLimit = min(leastTimeout+p.voting*3/4, longestAggregation)
	p.now.answerLimit = p.now.roundLimit - p.gathering - p.slack
}
