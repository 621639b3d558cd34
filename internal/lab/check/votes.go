package check

import (
	"fmt"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/lab/world"
)

// An examination reads one ended question's record.
type examination struct {
	*Checker
	Grounds
	q       *certificate.Question
	asked   *contract.Case
	verdict Verdict
	finding
}

// A finding is what the checks across questions need from a record's answers.
type finding struct {
	began    world.Span
	captured bool
	falls    Falls
	ruled    Ruled
}

func (x *examination) fail(rule Rule, format string, args ...any) {
	x.verdict.add(rule, "question "+x.q.ID.String(), fmt.Sprintf(format, args...))
}

func (c *Checker) examine(q *certificate.Question, grounds Grounds, seals Seals) *examination {
	x := &examination{Checker: c, Grounds: grounds, q: q}
	if !q.Status.Ended() {
		return x
	}
	if len(q.Rounds) > c.setup.MaxRounds {
		x.fail(BoundedRounds, "it had %d rounds, and the bound is %d", len(q.Rounds), c.setup.MaxRounds)
	}
	if !x.wellFormed() {
		x.fail(Verifies, "its rounds name hearings, epochs or appeals that do not exist")
		return x
	}
	x.verify(seals)
	x.falls = fallsOf(q)
	for i := range q.Rounds {
		if r := &q.Rounds[i]; r.Count.Verdict == certificate.Passed {
			x.checkBar(i+1, r)
		}
	}
	x.checkRuling()
	x.checkWindows()
	x.checkLateness()
	if q.Status == certificate.Final {
		x.checkFinal()
	} else {
		x.checkCause()
	}
	return x
}

// wellFormed reports whether the rest of the examination can follow the record's references.
func (x *examination) wellFormed() bool {
	for _, r := range x.q.Rounds {
		if r.Hearing == nil || x.Roster(r.Hearing.Draw.Epoch) == nil || r.Appeal < 0 || r.Appeal > len(x.q.Appeals) {
			return false
		}
	}
	return x.q.Standing >= 0 && x.q.Standing <= len(x.q.Rounds)
}

func (x *examination) verify(seals Seals) {
	asked, err := x.Case(x.q)
	if err == nil {
		x.asked = asked
		err = certificate.Verify(x.q, certificate.Context{Case: asked, Roster: x.Roster, Seal: seals})
	}
	if err != nil {
		x.fail(Verifies, "%v", err)
	}
}

// A tally counts the first seats of a hearing.
type tally struct{ seats, agree, liars, honestAgree int }

func (t tally) String() string {
	return fmt.Sprintf("%d of %d seats agreeing, among them %d of the %d honest ones", t.agree, t.seats, t.honestAgree, t.seats-t.liars)
}

// carriedByLiars reports whether a pass with this tally breaks promise 4.
func (t tally) carriedByLiars() bool {
	share := 40
	if t.seats == 5 || t.seats == 11 {
		share = 50
	}
	return 3*t.liars < t.seats && 100*t.honestAgree < share*(t.seats-t.liars)
}

func (x *examination) tally(r *certificate.Round) tally {
	t := tally{seats: r.Count.Seats}
	for i, seat := range r.Hearing.Seats[:max(0, min(t.seats, len(r.Hearing.Seats)))] {
		lies, agrees := x.setup.lies(seat.Validator), seat.Vote > 0 && r.Count.Agreed.Has(i)
		t.liars, t.agree, t.honestAgree = t.liars+oneIf(lies), t.agree+oneIf(agrees), t.honestAgree+oneIf(agrees && !lies)
	}
	return t
}

func oneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}

// checkBar holds a count that passed to floors and odds that are worked out here, whatever bar its record claims.
func (x *examination) checkBar(number int, r *certificate.Round) {
	t, roster := x.tally(r), x.Roster(r.Hearing.Draw.Epoch)
	x.captured = x.captured || r.Appeal == 0 && t.honestAgree == 0
	switch bar := max(r.Count.Bar, (3*t.seats+4)/5); {
	case t.seats < min(roster.Committee, roster.Size()):
		x.fail(HadItsBar, "round %d passed at %d seats, where nothing can pass", number, t.seats)
	case t.agree < bar:
		x.fail(HadItsBar, "round %d passed with %v, and needed %d", number, t, bar)
	case t.carriedByLiars():
		x.fail(HadItsBar, "round %d passed with %v", number, t)
	case r.Count.Sure && x.asked != nil && t.seats < roster.Size():
		template := x.asked.Template()
		if odds := x.falsePass(roster, r.Hearing, roster.Ladders(r.Hearing, template, x.q, r.Appeal), t); odds > template.Risk {
			x.fail(Audited, "round %d is called sure with %v, and a third of liars pass by then with probability %.2g", number, t, odds)
		}
	}
}

func (x *examination) checkFinal() {
	q, outcome := x.q, x.q.Outcome()
	if outcome == nil || outcome.Count.Verdict != certificate.Passed && !q.IsAdjusted() || q.Position == 0 {
		x.fail(HadItsBar, "it is final, but no count ever passed its answer")
		return
	}
	award := outcome.Ruling.Award
	if award > 0 && !outcome.Count.Sure && !q.IsAdjusted() {
		x.fail(Audited, "it is final with an award of %d, and its count was not sure", award)
	}
	x.checkLastAppeals()
	policy, known := x.setup.policy(q.Contract)
	if !known {
		return
	}
	x.began = x.setup.checkAward(&x.verdict, q.ID.String(), policy, FinalOf(q), time.UnixMilli(q.Asked.Unix), q.IsAdjusted())
}

// checkWindows is promise 9. Each side that has an appeal left must have had a
// whole window since the answer last changed, and since its own last appeal was decided.
func (x *examination) checkWindows() {
	q := x.q
	if x.setup.Limits != nil && q.Limits != x.setup.limitsOf(q) {
		x.fail(WholeWindow, "it was given the limits %+v, and the network's are %+v", q.Limits, x.setup.limitsOf(q))
	}
	changed := q.Accepted.Clock
	var filed [len(certificate.Sides)]int
	var decided [len(certificate.Sides)]time.Duration
	for i, a := range q.Appeals {
		side := certificate.Claimant
		if a.App == q.Owner || a.IsReview() {
			side = certificate.Payer
		}
		if !a.IsReview() {
			filed[side]++
			decided[side] = a.Decided.Clock
		}
		if a.Side != side || filed[side] > q.Limits.Appeals {
			x.fail(WholeWindow, "appeal %d, by %s, was counted against the %v, and is that side's number %d", i+1, a.App, a.Side, filed[side])
		}
		if q.Status == certificate.Final && (a.Result == certificate.Undecided || a.Decided.Height <= a.Filed.Height) {
			x.fail(AppealsHeard, "it is final, though appeal %d, filed at height %d, was not heard after that", i+1, a.Filed.Height)
		}
		if a.Result == certificate.Won {
			changed = a.Decided.Clock
		}
	}
	for _, side := range certificate.Sides {
		opened := changed
		if filed[side] < q.Limits.Appeals {
			opened = max(opened, decided[side])
		}
		if open := q.Ended.Clock - opened; q.Status == certificate.Final && open < q.Limits.Window {
			x.fail(WholeWindow, "it was final %v after the %v's window opened, and a window is %v", open, side, q.Limits.Window)
		}
	}
}
