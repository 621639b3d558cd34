package check

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/record"
)

// What promise 7 says, and what it assumes.
const (
	capturedShare = 0.02
	clearOneIn    = 40 // a claim is clear if only one honest validator in so many differs
)

// What PROTOCOL.md adds to a question's patience.
const (
	longestQueue = 10 * time.Minute
	lastTry      = 3 * time.Minute
)

// honestSeats is how the honest seats of a hearing stood when it was counted.
type honestSeats struct{ answered, alike, missing int }

func (h honestSeats) clear() bool {
	return h.alike > 0 && clearOneIn*(h.answered-h.alike) <= h.answered
}

// honestIn counts a hearing again, without its liars.
func (x *examination) honestIn(h *certificate.Hearing) (honest honestSeats) {
	h = h.Clone()
	for i, seat := range h.Seats {
		switch {
		case x.setup.lies(seat.Validator):
			h.Seats[i].Vote = 0
		case seat.Vote == 0:
			honest.missing++
		}
	}
	afresh := &certificate.Question{Limits: x.q.Limits, Asked: x.q.Asked}
	tally := certificate.NewCounter(afresh, x.asked, h, x.Roster(h.Draw.Epoch)).Tally()
	honest.answered, honest.alike = tally.Revealed, tally.Agreed.Len()
	return honest
}

// checkCause is promises 7 and 8, for a question that ended undetermined.
func (x *examination) checkCause() {
	q := x.q
	_, ours := x.setup.policy(q.Contract)
	switch {
	case q.Reason == "" || q.Cause == 0:
		x.fail(Ends, "it is undetermined, and gives no reason")
		return
	case q.Cause == certificate.ContractFailed && ours:
		x.fail(TrueCause, "it blames one of the example contracts: %s", q.Reason)
		return
	case q.Cause == certificate.ContractFailed, q.Cause == certificate.Refuted: // See [checkRefuted].
		return
	case len(q.Rounds) == 0:
		x.fail(TrueCause, "it had no hearing, and says: %s", q.Reason)
		return
	}
	last := &q.Rounds[len(q.Rounds)-1]
	x.checkAccused()
	if q.Cause == certificate.Fault {
		x.checkPatience(last)
	} else if x.asked != nil && len(last.Wordings) == 0 && x.verdict.Total() == 0 {
		x.checkDisagreement(last)
	}
}

// checkAccused holds the names in a reason against who really lied.
func (x *examination) checkAccused() {
	_, names, _ := strings.Cut(x.q.Reason, "withheld their answers:")
	for name := range strings.FieldsSeq(names) {
		v, err := strconv.Atoi(strings.TrimPrefix(name, "v"))
		if x.setup.Liars != nil && (err != nil || !x.setup.lies(record.Validator(v))) {
			x.fail(TrueCause, "%s is honest, and it says: %s", name, x.q.Reason)
		}
	}
}

// stageBegan returns when an appeal had its turn, or for 0, when the question was asked.
func (x *examination) stageBegan(appeal int) certificate.Clock {
	switch appeals := x.q.Appeals; appeal {
	case 0:
		return x.q.Asked.Clock
	case 1:
		return appeals[0].Filed.Clock
	default:
		return max(appeals[appeal-1].Filed.Clock, appeals[appeal-2].Decided.Clock)
	}
}

// checkLateness holds each stage to its patience, the wait that the door allows, and a last try.
func (x *examination) checkLateness() {
	patience := x.q.Limits.Patience
	for i := range x.q.Rounds {
		r := &x.q.Rounds[i]
		took := r.Decided.Clock - x.stageBegan(r.Appeal)
		if r.Appeal > 0 {
			hold := x.q.Appeals[r.Appeal-1].Hold
			took -= min(r.Decided.Clock, hold.Until) - min(r.Decided.Clock, hold.Since.Clock)
		}
		if took > patience+min(patience/2, longestQueue)+lastTry {
			x.fail(EndsInTime, "round %d ended %v into its stage, with a patience of %v", i+1, took, patience)
			return
		}
	}
}

// checkPatience is for a question that blames a fault. It must have waited, and the fault must have been real: either
// liars or its own subject kept away the answers that it lacked, or the run's faults lasted that long. Overload is no fault.
func (x *examination) checkPatience(last *certificate.Round) {
	q := x.q
	if waited := q.Ended.Clock - x.stageBegan(last.Appeal); waited < q.Limits.Patience {
		x.fail(TrueCause, "it gave up on a fault after %v, with a patience of %v: %s", waited, q.Limits.Patience, q.Reason)
	}
	if x.asked == nil || x.verdict.Total() > 0 || x.setup.Faults == nil || *x.setup.Faults >= q.Limits.Patience || len(last.Wordings) > 0 {
		return
	}
	honest := x.honestIn(last.Hearing)
	missing := max(x.Roster(last.Hearing.Draw.Epoch).Size()-len(x.setup.Liars)-honest.answered, honest.missing) // some may never have been called
	for _, seat := range last.Hearing.Seats {                                                                   // One subject's pages, or the replies about it, can fail for good.
		missing -= oneIf(seat.Vote == 0 && seat.Trouble != record.Well && seat.Trouble != record.Slow && !x.setup.lies(seat.Validator))
	}
	if x.couldSettle(last, missing) {
		x.fail(TrueCause, "the faults lasted %v, %d honest validators could have settled it, and it says: %s", *x.setup.Faults, missing, q.Reason)
	}
}

// couldSettle reports whether so many more who agreed would have reached the last bar.
func (x *examination) couldSettle(r *certificate.Round, more int) bool {
	return 5*(r.Count.Agreed.Len()+more) >= 3*x.Roster(r.Hearing.Draw.Epoch).Size()
}

func (x *examination) checkDisagreement(last *certificate.Round) {
	honest := x.honestIn(last.Hearing)
	switch {
	case honest.clear() && !x.repeatsTrueSplit(last, honest):
		x.fail(NotStopped, "%d of the %d honest seats that answered were alike, and it says: %s", honest.alike, honest.answered, x.q.Reason)
	case last.Count.Verdict == certificate.Short && x.couldSettle(last, honest.missing):
		x.fail(TrueCause, "%d honest seats had yet to answer, who could have settled it, and it says: %s", honest.missing, x.q.Reason)
	}
}

// repeatsTrueSplit reports whether the honest seats that confirmed a split are alike only because they are few. They were
// as much alike in the reading before, but for one, and the claim is not clear by the latest vote of every honest seat.
func (x *examination) repeatsTrueSplit(r *certificate.Round, now honestSeats) bool {
	h := r.Hearing
	if h.Earlier == nil || r.Count.Verdict != certificate.Split {
		return false
	}
	split := h.Split(x.Roster(h.Draw.Epoch))
	all := x.honestIn(split)
	split.Seats = split.Seats[:min(len(h.Seats), len(split.Seats))]
	for i := range split.Seats {
		split.Seats[i].Vote *= min(h.Seats[i].Vote, 1)
	}
	same := x.honestIn(split)
	latest := honestSeats{answered: all.answered - same.answered + now.answered, alike: all.alike - same.alike + now.alike}
	return !all.clear() && !latest.clear() && same.answered-same.alike <= now.answered-now.alike+1
}

// checkLastAppeals is promise 7 for a final answer: the claimant's last appeal leaves an answer
// standing only by a sure count, and never against nearly all of the honest seats that heard it.
func (x *examination) checkLastAppeals() {
	q, filed := x.q, 0
	for i, appeal := range q.Appeals {
		filed += oneIf(appeal.Side == certificate.Claimant)
		if appeal.Side != certificate.Claimant || filed < q.Limits.Appeals || q.Outcome().Appeal > i || q.IsAdjusted() {
			continue
		}
		if !q.Sure {
			x.fail(NotStopped, "its answer survived the claimant's last appeal, and no sure count bore it out")
		}
		for j := range q.Rounds {
			r := &q.Rounds[j]
			if r.Appeal == i+1 && r.Count.Verdict == certificate.Passed && x.tally(r).honestAgree == 0 {
				x.fail(NotStopped, "liars alone upheld its answer against the claimant's last appeal: %v", x.tally(r))
			}
		}
	}
}

// checkCaptures is promise 7 for a whole run: liars pass at most one first answer in fifty by
// themselves. It allows five standard deviations.
func checkCaptures(verdict *Verdict, findings []Findings) {
	all, captured := 0, 0
	for _, f := range findings {
		for i := range f.Outcomes {
			all, captured = all+1, captured+oneIf(f.Outcomes[i].Captured)
		}
	}
	if most := capturedShare * float64(all); float64(captured) > most+5*math.Sqrt(most)+1 {
		verdict.add(NotStopped, "the run", fmt.Sprintf("liars passed the first answers of %d of %d questions by themselves", captured, all))
	}
}
