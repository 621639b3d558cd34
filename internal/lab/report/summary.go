// Package report turns what became of each question into the numbers that
// scenarios/README.md defines, and shows them as JSON, a table or a page.
//
// It works from one small [Summary] a question, so the summaries of many
// machines can simply be put together.
package report

import (
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/check"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/lab/traffic"
)

// A Summary is what became of one scheduled question. Times count from the
// start of the run, and say when its client saw the step; 0 means never.
type Summary struct {
	Index int // in the scenario's traffic

	Acked, Accepted, Ended time.Duration

	Refused bool
	Final   bool          // as the network reported it, even if the answer is inconclusive
	Grade   traffic.Grade // if it is final

	Position    uint64 // on its policy, if its record is final
	Award, Paid int64  // by its record, even if its client never saw the end

	AppealHeard               time.Duration // its last, whoever filed it
	AppealsFiled, AppealsLate int           // by its client

	Votes Votes // zero if it has no record
}

// Votes is what a question's certificate adds to its summary.
type Votes struct {
	Rounds []Round
	Phases [len(phaseNames)]time.Duration
	Digest [12]byte // of its result and votes
}

// A Round names a hearing, which other questions may share, and the seats that it had when it was counted.
type Round struct {
	Hearing uint64
	Seats   int
}

// The phases divide the time from a question's reaching the log to its end.
const (
	retrying = iota
	voting
	window
	hearing
	queueing
)

var phaseNames = [...]string{
	retrying: "hearings that were read again",
	voting:   "the hearing that answered",
	window:   "appeal windows",
	hearing:  "appeals",
	queueing: "after that, mostly behind others",
}

// A Run is all that a report is made from.
type Run struct {
	Scenario *scenario.Scenario // after the command line's overrides
	Traffic  *traffic.Traffic
	Mode     string // bench or sim

	Summaries []Summary // in any order; a question without one counts as never sent
	Verdict   check.Verdict
	Watches   []Watches // of each payer

	ModelCalls, PagesRead, Fetches uint64 // counted where they were served
	Tokens                         uint64 // the same; a simulation has no prompts, and counts none

	LiarActs      map[scenario.Behaviour]int
	HonestBenched *float64 // see [BenchWatch]

	Cost     *Cost     // nil in a simulation
	Readings []Reading // the same
	Notes    []string  // what a reader must know to trust the numbers
}

// Cost is what the validators' processes used. Zero means that it could not be measured.
type Cost struct {
	LogBytes          uint64
	CoresPerValidator float64
	MaxRSS            uint64 // bytes

	Cores, PeakMB []float64 // of each validator
}
