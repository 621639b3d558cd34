package order

import (
	"sync"
	"time"

	"github.com/cometbft/cometbft/config"
	cstypes "github.com/cometbft/cometbft/consensus/types"
)

// leastTimeout is what a proposal is allowed in the smallest network. A larger
// one allows more, and its proposers may spend that much in gathering entries.
const leastTimeout = 100 * time.Millisecond

// A moment is where consensus stands.
type moment struct {
	position
	step                               cstypes.RoundStepType
	heightSince, roundSince, stepSince time.Time
	roundLimit, proposeLimit           time.Duration // how long this round, and a proposal, may take
}

// halted reports whether the log has stood still for longer than dead
// proposers explain. Rounds that come and go show a supermajority at work, but
// not for ever: faulty validators can lend their votes to empty rounds alone.
func (m moment) halted() bool {
	return time.Since(m.roundSince) > idleInterval+m.roundLimit || time.Since(m.heightSince) > 20*time.Second
}

// progress follows consensus for other goroutines, and sets its timeouts.
//
// Timeouts cannot affect safety. A dead proposer costs one, so they are kept
// as short as this network allows: a proposal crosses it once and a round's
// votes twice, and the time that recent votes took shows the size, the
// distances and the load all at once.
type progress struct {
	mu     sync.Mutex
	now    moment
	floor  time.Duration
	voting time.Duration // a moving average, from our prevote to a supermajority of precommits
	voted  time.Time
	slack  time.Duration // follows the slowest recent block, from when its round began to wait for it
	idle   bool          // this round's proposer may wait for entries
}

func newProgress(at position, r *roster) *progress {
	start := time.Now()
	p := &progress{now: moment{position: at, heightSince: start, roundSince: start, stepSince: start}, floor: floorOf(r), voting: floorOf(r)}
	p.now.proposeLimit, p.now.roundLimit = p.unit(), p.unit()
	return p
}

func floorOf(r *roster) time.Duration {
	return leastTimeout + time.Duration(r.size())*time.Millisecond/4
}

func (p *progress) unit() time.Duration { return p.floor + 2*p.voting + p.slack }

// fit takes up an epoch's size.
func (p *progress) fit(r *roster) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.floor = floorOf(r)
}

func (p *progress) get() moment {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.now
}

// onProposal notes how long the round has waited for its block.
func (p *progress) onProposal() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.now.step == cstypes.RoundStepPropose && !p.idle {
		// The cap bounds what proposers gain by dawdling.
		p.slack = max(p.slack, min(3*time.Since(p.now.stepSince)/2, 3*(p.floor+2*p.voting)))
	}
}

// advance records a step. Consensus repeats that of precommitting when it has
// a supermajority of them, but none for one block.
func (p *progress) advance(at position, step cstypes.RoundStepType) {
	p.mu.Lock()
	defer p.mu.Unlock()
	repeated := at == p.now.position && step == p.now.step
	switch {
	case step == cstypes.RoundStepNewHeight:
		p.voted = time.Time{}
		p.slack -= p.slack / 8
	case step == cstypes.RoundStepPrevote && !repeated:
		p.voted = time.Now()
	case !p.voted.IsZero() && (step == cstypes.RoundStepCommit || repeated):
		// The cap keeps one pause or partition from slowing the blocks after it.
		p.voting += (min(time.Since(p.voted), 4*p.voting+p.floor, 3*time.Second) - p.voting) / 8
		p.voted = time.Time{}
	}
	if at.height != p.now.height {
		p.now.heightSince = time.Now()
	}
	if at != p.now.position {
		p.now.roundSince = time.Now()
	}
	p.now.position, p.now.step, p.now.stepSince = at, step, time.Now()
	p.now.proposeLimit, p.now.roundLimit = p.unit(), p.unit()+time.Duration(at.round)*p.unit()/2
}

// setTimeouts must be called on consensus's goroutine, which alone reads them.
// The next proposer is allowed some idle time, or is hardly waited for if it is silent.
func (p *progress) setTimeouts(c *config.ConsensusConfig, idle time.Duration, silent bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	unit := p.unit()
	p.idle = idle > 0
	c.TimeoutPropose, c.TimeoutProposeDelta = unit+idle, unit/4
	c.TimeoutPrevote, c.TimeoutPrevoteDelta = unit/2, unit/8
	c.TimeoutPrecommit, c.TimeoutPrecommitDelta = unit/8, unit/16
	if silent {
		c.TimeoutPropose, c.TimeoutProposeDelta = time.Millisecond, unit/16
	}
}
