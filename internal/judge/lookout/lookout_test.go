package lookout

import (
	"testing"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

const hearing = 7

var matter = &kernel.Matter{Hearing: hearing}

// called returns the lookout of one of validators 0 to 7, which have those seats. Five of five will do, or seven of eight.
func called(self record.Validator) *Lookout {
	l := New(self)
	l.Follow(nil, []kernel.Duty{{Kind: kernel.Sit, To: self, Matter: matter}}, []kernel.Closing{{
		Hearing: hearing,
		Rungs:   ballot.Ladder{{Seats: 5, Bar: 5}, {Seats: 8, Bar: 7}}, Passages: 1, Texts: 2,
		Seats: []record.Validator{0, 1, 2, 3, 4, 5, 6, 7}, Stages: make([]kernel.Stage, 8),
	}})
	return l
}

func commitOf(v record.Validator) record.Commit {
	return record.CommitTo(matter.Voter(v), record.Vote("53"), record.Salt{})
}

func batch(from record.Validator, records record.Records) []record.Verified {
	return []record.Verified{{Batch: &record.Batch{From: from, Records: records}}}
}

func commits(from ...record.Validator) (block []record.Verified) {
	for _, v := range from {
		block = append(block, batch(v, record.Records{Commits: []record.Commit{commitOf(v)}})...)
	}
	return block
}

// closed returns what the judge is told when the hall closes a validator's commitment.
func closed(l *Lookout, commit record.Commit) kernel.DutyKind {
	return l.Follow(nil, []kernel.Duty{{Kind: kernel.Reveal, Matter: matter, Hidden: commit.Hidden}}, nil)[0].Kind
}

func TestASeatRevealsOnlyOnceARungIsCovered(t *testing.T) {
	tooLong := batch(4, record.Records{Commits: []record.Commit{{Hearing: hearing, Hidden: make([]byte, record.MaxHidden+1)}}})
	elsewhere := batch(4, record.Records{Commits: []record.Commit{{Hearing: hearing + 1<<12}}})
	for name, c := range map[string]struct {
		block   []record.Verified
		reveals int
	}{
		"five of five":                 {commits(0, 1, 2, 3, 4), 1},
		"seven of eight":               {commits(0, 1, 2, 3, 5, 6, 7), 1},
		"six of eight":                 {commits(0, 1, 2, 3, 5, 6), 0},
		"one seat twice":               {commits(0, 1, 2, 3, 3), 0},
		"validators with no seat":      {commits(0, 1, 2, 3, 8, 9, 10), 0},
		"all but its own":              {commits(1, 2, 3, 4, 5, 6, 7), 0},
		"one that the kernel refuses":  {append(commits(0, 1, 2, 3), tooLong...), 0},
		"one that is for another case": {append(commits(0, 1, 2, 3), elsewhere...), 0},
	} {
		if got := called(0).See(c.block); len(got) != c.reveals {
			t.Errorf("%s: %d reveals, and there should be %d", name, len(got), c.reveals)
		}
	}
}

func TestCommitmentsAddUpOverBlocksAndASeatRevealsOnce(t *testing.T) {
	l := called(6)
	l.Follow(commits(0, 1), nil, nil) // The lookout read this block before it knew of the seat.
	if got := l.See(commits(2, 3, 4)); got != nil {
		t.Fatalf("it revealed before it had committed: %+v", got)
	}
	if got := l.See(commits(6)); len(got) != 1 || got[0].Commitment != commitOf(6).Commitment() || got[0].Explain {
		t.Fatalf("a late seat was told %+v", got)
	}
	if got := l.See(commits(5, 6, 7)); got != nil {
		t.Errorf("it revealed again: %+v", got)
	}
}

func TestASeatCountsThoseThatWereCalledAfterIt(t *testing.T) {
	l := called(0)
	l.See(commits(0, 1, 2, 5, 6, 7)) // The hall has yet to apply this when it calls three more.
	l.Follow(nil, nil, []kernel.Closing{{
		Hearing: hearing, Rungs: ballot.Ladder{{Seats: 11, Bar: 9}}, Seats: []record.Validator{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10}, Stages: make([]kernel.Stage, 11),
	}})
	if eight, nine := l.See(commits(8, 9)), l.See(commits(10)); len(eight) != 0 || len(nine) != 1 {
		t.Errorf("it revealed %d times on eight commitments of eleven, and %d on nine", len(eight), len(nine))
	}
}

func TestSeatsThatAHintCalledWaitForTheSureBarOnceTheFirstAreClosed(t *testing.T) {
	l := called(5)
	forecast := l.seats[hearing].closing
	forecast.Later = ballot.Ladder{{Seats: 8, Bar: 8}}
	l.Follow(nil, nil, []kernel.Closing{forecast})
	l.See(commits(0, 1, 2, 3, 4))
	if seven, eight := l.See(commits(5, 6)), l.See(commits(7)); len(seven) != 0 || len(eight) != 1 {
		t.Errorf("it revealed %d times on seven commitments, and %d on eight", len(seven), len(eight))
	}
}

func TestTheFirstSeatsToBeClosedExplain(t *testing.T) {
	for self, want := range map[record.Validator][2]bool{1: {true, false}, 2: {true, true}, 3: {false, false}} {
		if got := called(self).See(commits(1, 2, 3, 4, 5, 6, 7))[0]; got.Explain != want[0] || got.TextOnly != want[1] {
			t.Errorf("seat %d: Explain is %v, and TextOnly %v", self, got.Explain, got.TextOnly)
		}
	}
}

func TestTheHallsDutyIsDoneUnlessTheRevealIsOnItsWay(t *testing.T) {
	revealed := func() *Lookout {
		l := called(0)
		l.See(commits(0, 1, 2, 3, 4))
		return l
	}
	if kind := closed(revealed(), commitOf(0)); kind != kernel.Release {
		t.Errorf("a reveal that is on its way was followed by duty %d", kind)
	}
	for name, mishap := range map[string]func(*Lookout){
		"it came before the closing": func(l *Lookout) {
			l.Follow(batch(0, record.Records{Reveals: []record.Reveal{{Hearing: hearing}}}), nil, nil)
		},
		"the hearing was parked": func(l *Lookout) { l.Follow(nil, []kernel.Duty{{Kind: kernel.Release, Matter: matter}}, nil) },
		"the node fell behind":   (*Lookout).Forget,
	} {
		l := revealed()
		if mishap(l); closed(l, commitOf(0)) != kernel.Reveal {
			t.Errorf("%s, and the seat did not reveal again", name)
		}
	}
	if closed(revealed(), commitOf(1)) != kernel.Reveal {
		t.Error("the hall has another commitment, and the seat did not reveal that")
	}
	if closed(called(0), commitOf(0)) != kernel.Reveal {
		t.Error("the hall closed sooner than was foretold, and the seat did not reveal")
	}
}
