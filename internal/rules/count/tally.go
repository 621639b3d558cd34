package count

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/ballot"
)

// A State is what a hearing's votes come to so far.
type State uint8

const (
	Open     State = iota // seats that are missing could decide it
	Passed                // a bar of seats agree with the leader's answer
	Upheld                // a bar of seats agree with the answer under appeal
	BorneOut              // no answer has a bar, and more seats agree with the sure one under appeal than liars and slips could
	Split                 // honest validators are on both sides
	Hopeless              // everyone has been called, and the missing could not complete any bar
	Unheard               // the seats lack a site that could change what is paid
	Dating                // an answer has its bar, and the missing could narrow its beginning, or settle its award under some terms
	Naming                // an answer has its bar, and the missing could show which articles it rests on
)

func (s State) String() string {
	return [...]string{"open", "passed", "upheld", "borne out", "split", "hopeless", "unheard", "dating", "naming"}[s]
}

// Passes reports whether an answer has its bar, and waits for nothing.
func (s State) Passes() bool { return s == Passed || s == Upheld }

// Decided reports whether more votes are of no use, because an answer passes or the seats are split.
func (s State) Decided() bool { return s.Passes() || s == Split }

// Lapsed reports whether no answer has a bar, and no new one can get it.
func (s State) Lapsed() bool { return s == Hopeless || s == BorneOut }

// A Tally is a count's state, and what led to it.
type Tally struct {
	State   State
	ifEnded State // see [Tally.Ended]

	Rung      ballot.Rung // on which it passed or split
	Sure      bool        // it passed a bar that liars reach only with the contract's risk
	Confirmed bool        // it is a split that a second reading has borne out
	Leader    int         // the seat whose answer or text passed, or the first that agrees with the old one
	Agreed    ballot.Set  // the seats that agree with the answer that passed, or else with the best supported
	Began     Span        // of the answer that passed

	// The rest is for choosing how many seats to call, and decides nothing.
	Leading    ballot.Set    // the seats that are nearest to settling what it waits for
	Needs      ballot.Ladder // the rungs on which they would
	NeedsSure  bool
	Ladders    *ballot.Ladders
	Premature  bool // see [Tally.AwaitNews]
	Revealed   int
	SameRuling int // of those, the seats that have the ruling of those who agree
}

// Ended returns what the count comes to if the missing never come.
func (t Tally) Ended() Tally {
	if t.ifEnded != Open {
		t.State = t.ifEnded
	}
	return t
}

// Await holds open a count that passes, for the sake of some seats that are not yet enough. That only delays it.
func (t *Tally) Await(what State, leading ballot.Set) {
	t.State, t.ifEnded, t.Leading = what, t.State, leading
}

// AwaitNews holds open a count in which nothing passes, since so many more votes could still show something. That only delays it.
func (t *Tally) AwaitNews(leading ballot.Set, votes int) {
	t.Premature = true
	if t.State != Open {
		t.Await(Open, leading)
		t.waitFor(votes)
	}
}

// Lacks returns how many more seats an undecided count needs. One whose bar is reached lacks a seat of another operator or family.
func (t *Tally) Lacks() int { return max(t.Needs.Top().Bar-t.Leading.Len(), 1) }

// waitFor says that so many more votes could change the count, even if they would reach no bar.
func (t *Tally) waitFor(votes int) {
	t.Needs = slices.Clone(t.Needs)
	top := &t.Needs[len(t.Needs)-1]
	top.Bar = min(top.Bar, t.Leading.Len()+votes)
}
