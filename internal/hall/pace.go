package hall

import (
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/record"
)

// plainPatience is every deadline under the plain rules.
const plainPatience = 8 * time.Second

// hiccup is how long trouble that strikes many at once is given to pass by itself.
const hiccup = 4 * time.Second

// firstReading is assumed of a template until its questions show otherwise.
var firstReading = gauge{Typical: 3 * time.Second}

// pace is how fast the network has lately been. Deadlines follow it, so they
// suit a laptop and a world-wide network alike, and stretch under load.
type pace struct {
	Tick Clock // between blocks
	Beat Clock // the same, but hardly moved by one long gap
	Step gauge // from a duty to its record on the log, when there is no work to do
	// How the first seats of committees fail. Lateness can come from load, so it
	// stretches deadlines, and only the others call wider ballots.
	Dissents, Withheld, Late rate

	Clocks [128]Clock // at the latest heights, by their remainders
	Latest int64      // the latest block time seen, in Unix milliseconds

	sampled []*gauge
}

func firstPace() pace {
	return pace{Tick: 500 * time.Millisecond, Beat: 500 * time.Millisecond, Step: gauge{Typical: time.Second}}
}

// A gauge follows the median of a delay. A third of liars cannot move a
// median far, however slow they choose to be.
type gauge struct {
	Typical Clock
	samples []Clock // from the block being applied
}

func (p *pace) observe(g *gauge, delay Clock) {
	if len(g.samples) == 0 {
		p.sampled = append(p.sampled, g)
	}
	g.samples = append(g.samples, max(delay, 0))
}

// endBlock moves each gauge toward the block's median, further if it had more samples.
func (p *pace) endBlock(limit Clock) {
	for _, g := range p.sampled {
		slices.Sort(g.samples)
		median := min(g.samples[len(g.samples)/2], 4*g.Typical+time.Second, limit)
		g.Typical += (median - g.Typical) * Clock(min(len(g.samples), 8)) / 64
		g.samples = g.samples[:0]
	}
	p.sampled = p.sampled[:0]
	p.Dissents.fade()
	p.Withheld.fade()
	p.Late.fade()
}

// A rate is how often something has lately happened: over the last few blocks
// in a busy network, and over the last few hundred chances in a quiet one.
type rate struct{ Happened, Chances int }

const rateMemory = 256

func (r rate) chance() int { return ballot.Certain * r.Happened / max(r.Chances, rateMemory*rateUnit) }

// rateUnit is what one chance counts for, so that fading loses little to rounding.
const rateUnit = 64

func (r *rate) note(happened bool) {
	r.Chances += rateUnit
	if happened {
		r.Happened += rateUnit
	}
}

func (r *rate) fade() {
	if r.Chances > rateMemory*rateUnit {
		r.Happened, r.Chances = r.Happened*7/8, r.Chances*7/8
	}
}

// typical reports whether a seat is one to learn from: one of those that every
// committee has, since later ones are called when there is trouble, and
// of a validator who would still be drawn.
func (h *Hall) typical(b *Ballot, seat int) bool {
	v := b.Seats[seat].Validator
	return b.Kind == CommitteeBallot && seat < h.cfg.Committee && !h.writtenOff(v) && !h.Members[v].Benched
}

func (p *pace) noteReveal(vote record.Vote) {
	p.Dissents.note(vote.Dissents())
	p.Withheld.note(false)
	p.Late.note(false)
}

// strained reports whether so many seats are late that replacing them all
// would be a load of its own.
func (p *pace) strained() bool { return p.Late.chance() > ballot.Certain/16 }

// congested reports whether far more seats are late than liars could fill.
func (p *pace) congested() bool { return 2*p.Late.chance() > ballot.Certain }

// tick advances the hall's clock by the time since the last block, but by no
// more than a few usual blocks. So when a halted log resumes, no deadline or
// window has run out unseen, and a jump in block time does no harm either.
func (h *Hall) tick(block Block) (elapsed Clock) {
	unix := block.Time.UnixMilli()
	if !h.At.IsZero() {
		// An idle log slows to about a block a second, and that is no halt.
		most := min(max(2*h.Pace.Tick, 1250*time.Millisecond), 5*time.Second)
		elapsed = time.Duration(min(unix-h.Pace.Latest, most.Milliseconds())) * time.Millisecond
		if elapsed == time.Millisecond {
			// Block time never goes back. When clocks that ran ahead are put right,
			// it creeps by a millisecond until they catch up, and blocks keep time instead.
			elapsed = h.Pace.Beat
		}
		h.Pace.Beat += (min(elapsed, 2*h.Pace.Beat) - h.Pace.Beat) / 8
	}
	// The clock always moves, so no two blocks share a reading and none reads 0.
	elapsed = max(elapsed, time.Millisecond)
	h.Pace.Latest = unix
	h.Pace.Tick += (elapsed - h.Pace.Tick) / 8
	elapsed = max(min(elapsed, h.headroom()), time.Millisecond)
	h.At = Moment{Height: block.Height, Clock: h.At.Clock + elapsed, Unix: unix}
	h.Pace.Clocks[block.Height%uint64(len(h.Pace.Clocks))] = h.At.Clock
	return elapsed
}

func (q *Question) quiet() Clock { return q.asCase.Template().Quiet }

// timeToRead is how long it usually takes to read and get a record on the log.
// While many seats are late it is stretched, up to double, since calling more
// seats for a model that is merely busy would make it busier.
func (h *Hall) timeToRead(q *Question) Clock {
	stretch := ballot.Certain + min(5*max(h.Pace.Late.chance()-ballot.UsualMiss, 0), ballot.Certain)
	return max(q.contract.template.Reading.Typical, time.Second) * Clock(stretch) / ballot.Certain
}

// timeToLead grows with each leader that misses it, so that models slower
// than the hall has seen cannot use up a question's rounds.
func (h *Hall) timeToLead(q *Question) Clock {
	if !h.cfg.Rules.Climb {
		return plainPatience + q.quiet()
	}
	return h.timeToRead(q)*Clock(2+q.roundsEnded(LeaderSilent)) + q.quiet()
}

// commitDue allows a seat to read from when it was called, and to look again
// once it has the proposal.
func (h *Hall) commitDue(b *Ballot, seat *Seat) Clock {
	q := b.question
	if !h.cfg.Rules.Climb {
		return h.At.Clock + plainPatience + q.quiet()
	}
	read := seat.Since + h.timeToRead(q)*5/2
	if b.Kind == CommitteeBallot {
		read += q.quiet()
	}
	return max(read, h.At.Clock+h.timeToRead(q)*3/2)
}

func (h *Hall) timeToReveal() Clock {
	if !h.cfg.Rules.Climb {
		return plainPatience
	}
	return max(2*h.Pace.Step.Typical, time.Second)
}

// timeToMiss is how long a validator may go unheard before it counts as absent.
func (h *Hall) timeToMiss() Clock { return max(h.Pace.Step.Typical*3/2, 750*time.Millisecond) }

// timeToCatchUp is the second chance that slow seats get.
func (h *Hall) timeToCatchUp(q *Question) Clock {
	return max(h.timeToRead(q), record.UnableEvery+h.Pace.Step.Typical)
}

// timeToRecover leaves room for a judge in trouble to say so again.
func (h *Hall) timeToRecover(q *Question) Clock {
	return max(2*h.timeToRead(q), record.UnableEvery+h.timeToReveal()+time.Second)
}

// noteReading learns how long a leader took. A reading that may have queued,
// or that waited out an outage, stretches deadlines, but says nothing of how
// fast the models are.
func (h *Hall) noteReading(b *Ballot) {
	q, r := b.question, b.round
	if r.Reading < r.Began.Clock && h.At.Clock-r.Began.Clock <= h.timeToReveal() {
		return // it had its answer ready when it took over, so this is the deadline's own echo
	}
	took := h.At.Clock - r.Reading - q.quiet()
	h.Pace.observe(&q.contract.template.Reading, took)
	for i := range b.Seats {
		if b.Seats[i].Trouble != 0 {
			return
		}
	}
	if len(q.Rounds) == 1 && b.Stalled == 0 && h.Swamped < q.Asked.Clock {
		h.Pace.observe(&q.contract.template.Unhurried, took)
	}
}
