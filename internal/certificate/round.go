package certificate

import (
	"strings"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/rules/count"
)

// A Round is one hearing, as it stood when it was counted for this question.
// Other questions may share the hearing, and count it otherwise.
//
// Appeals and settlement read only what it found, and never its votes.
type Round struct {
	_       struct{} `cbor:",toarray"`
	Appeal  int      // which appeal it heard, from 1; 0 if it sought the first answer
	Hearing *Hearing
	Count   Count
	// Wordings follow a count that passed, if only a model can compare some of the answer.
	Wordings []Wording
	Decided  Moment
	Articles []Article // that its seats named, the most named first
	Carried  bool      // it was counted under earlier rules, so its hearing may lack its votes
	// Without is the worst link that an appeal's agreeing seats could not read, if that could change the payment.
	Without contract.Link

	// What it found, if it passed.
	Answer   []byte // canonical JSON
	Ranges   []byte // the least and most of each number among those who agreed
	Began    contract.Span
	Reported bool // sites reported it, of this question's incident, and it tells whether anything is owed
	Gone     bool // it bore out the answer under appeal, which too few sites still report
	Ruling   contract.Ruling
	// Rulings are set if it could be a later part of an incident that began under earlier terms: one for each of
	// those, oldest first, and then its own. Which of them is its Ruling depends on the answers ahead of it.
	Rulings []contract.Ruling
	Each    []contract.Ruling // see [contract.Ruled.Each]. With these it has Rulings too, and its Ruling may be one of these
}

// NewRound returns one whose hearing is over. It has found nothing yet.
func NewRound(appeal int, h *Hearing, t count.Tally) Round {
	r := Round{Appeal: appeal, Hearing: h, Count: CountOf(t)}
	if r.Count.Verdict == Passed {
		r.Began = spanOf(t)
	}
	return r
}

func spanOf(t count.Tally) contract.Span {
	return contract.Span{First: t.Began.First, Last: t.Began.Last}
}

// Ruled returns what a round has found.
func (r *Round) Ruled(t *contract.Template) contract.Ruled {
	answer, _ := t.ParseResult(r.Answer) // It was written from an answer.
	return r.RuledAs(answer)
}

// RuledAs is [Round.Ruled] for one who has the answer that its JSON was written from.
func (r *Round) RuledAs(answer contract.Answer) contract.Ruled {
	ruled := contract.Ruled{Answer: answer, Shown: answer, Ruling: r.Ruling, Began: r.Began}
	if own := len(r.Rulings) - 1; own >= 0 {
		ruled.Earlier, ruled.Ruling, ruled.Each = append(ruled.Earlier, r.Rulings[:own]...), r.Rulings[own], r.Each
	}
	return ruled
}

// SureReport returns the answer that stands, if it is a report that a sure count has seen, and otherwise nil. An appeal's
// votes are ruled against it, since feeds roll over and pages vanish. Liars may have made up any other report.
// In a hold, a kept count that overturns that answer takes its place, or silence would undo a correction that has been read.
func (q *Question) SureReport(t *contract.Template) *contract.Ruled {
	outcome, sure := q.Outcome(), q.Sure
	if held := q.Held(); held != nil && held.Kept.Count.Verdict == Passed && !held.Kept.Count.Upholds {
		outcome, sure = held.Kept, held.Kept.Count.Sure
	}
	if outcome != nil && sure && outcome.Reported {
		report := outcome.Ruled(t)
		report.Refuted = q.isRefuted()
		return &report
	}
	return nil
}

// Seen returns when a sure count first awarded anything for a beginning in the span that stands, or else when that was found. Its incident had begun by then.
func (q *Question) Seen() Moment {
	stands := q.Outcome().Began
	for i := range q.Rounds[:q.Standing] {
		if r := &q.Rounds[i]; r.Count.Sure && r.Ruling.Award > 0 && r.Began.First <= stands.Last && stands.First <= r.Began.Last {
			return r.Decided
		}
	}
	return q.Outcome().Decided
}

// Notes returns those of the answer that stands, joined by commas. Its latest appeal may add that its sources have gone.
func (q *Question) Notes() string {
	ruling, gone := q.Outcome().Ruling, false
	if q.IsAdjusted() {
		return strings.TrimSuffix(record.NoteAdjusted+","+ruling.Note, ",")
	}
	for _, r := range q.Rounds[q.Standing-1:] {
		if r.Answer != nil {
			gone = r.Gone
		}
	}
	if gone && !ruling.Notes(contract.SourcesGone) {
		return strings.TrimPrefix(ruling.Note+","+contract.SourcesGone, ",")
	}
	return ruling.Note
}

// Before returns as much of a question as shows which answer stood before one of its rounds, by index.
func (q *Question) Before(round int) *Question {
	before := &Question{Appeals: make([]Appeal, len(q.Appeals))}
	for i := range q.Appeals {
		before.Appeals[i].App = q.Appeals[i].App
	}
	for _, r := range q.Rounds[:round] {
		before.Conclude(r)
	}
	return before
}

// A Verdict is how a hearing ended for one question.
type Verdict uint8

const (
	Open     Verdict = iota
	Passed           // a bar of seats agree
	Split            // honest validators are on both sides
	Short            // no bar was reached, and it was given up
	Repeated         // no bar was reached, and it was read again
	Adjusted         // no seat was called, since an adjuster gave the answer
)

// A Count is what a record keeps of a tally.
type Count struct {
	_       struct{} `cbor:",toarray"`
	Verdict Verdict
	Seats   int        // on the rung that decided it,
	Bar     int        // and that rung's bar
	Sure    bool       // it passed a bar that liars reach only with the contract's risk
	Upholds bool       // the answer under appeal stands: it passed, or nothing did and enough seats bore it out
	Leader  int        // the seat whose answer is taken
	Agreed  ballot.Set // the seats, by their places in the draw, that agree with it
}

// CountOf returns what a tally comes to, if its hearing ends as it stands.
func CountOf(t count.Tally) Count {
	t = t.Ended()
	c := Count{Agreed: t.Agreed, Upholds: t.State == count.Upheld || t.State == count.BorneOut}
	switch {
	case t.State.Passes():
		c.Verdict, c.Seats, c.Bar, c.Sure, c.Leader = Passed, t.Rung.Seats, t.Rung.Bar, t.Sure, t.Leader
	case t.State == count.Split, t.State == count.BorneOut && t.Rung != ballot.Rung{}:
		c.Verdict, c.Seats, c.Bar = Split, t.Rung.Seats, t.Rung.Bar
	}
	return c
}
