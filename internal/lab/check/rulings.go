package check

import (
	"fmt"
	"slices"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Ruled is what one ended record shows of rulings. The lab's policies never have a date signed, so each claim takes only one.
type Ruled struct {
	Unresolved bool   // an adjuster may rule on it
	Claim      string // that it is a ruling on, if any
	AskedAt    int64  // the time as of which it was judged, in Unix seconds
	Stands     bool   // its answer is the adjuster's
	Refuted    bool   // and it ended since an appeal had refuted that loss
}

// checkRuling checks what a ruling's own record can show.
func (x *examination) checkRuling() {
	q := x.q
	x.ruled.AskedAt = q.Asked.Unix / 1000
	x.ruled.Unresolved = q.Status == certificate.Undetermined || q.Outcome() != nil && FinalOf(q).Outcome == client.OutcomeUnresolved
	_, signed := record.CutAdjustment(q.Submission.Args)
	for i, r := range q.Rounds {
		switch {
		case (r.Count.Verdict == certificate.Adjusted) != (signed != nil && i == 0):
			x.fail(TrueRuling, "round %d is %v, and only the first of a ruling has no count", i+1, r.Count.Verdict)
		case signed != nil && i > 0 && i+1 == q.Standing && !r.Count.Sure:
			x.fail(TrueRuling, "round %d replaced a ruling, and its count was not sure", i+1)
		}
	}
	if signed != nil {
		x.ruled.Claim, x.ruled.AskedAt, x.ruled.Stands, x.ruled.Refuted = signed.Claim, signed.AskedAt.Unix(), q.IsAdjusted(), q.Reason == certificate.RefutedRuling
	}
}

// checkRulings holds each ruling on a contract against the claim that it names. One whose record is not at hand is passed over.
func checkRulings(verdict *Verdict, subject string, docket []*Outcome, policy Policy, find func(id string) *Outcome) {
	ruled := map[string]bool{}
	for _, o := range docket {
		if o.Ruled.Claim == "" {
			continue
		}
		fail := func(format string, args ...any) {
			verdict.add(TrueRuling, subject, fmt.Sprintf("%v rules on %s, ", o, o.Ruled.Claim)+fmt.Sprintf(format, args...))
		}
		hasFallen := func(twin *Outcome) bool { return twin != o && (twin.EndedAt == 0 || len(twin.Falls.At) > 0) }
		switch claim := find(o.Ruled.Claim); {
		case ruled[o.Ruled.Claim]:
			fail("which has had a ruling")
		case o.Ruled.Refuted && !slices.ContainsFunc(docket, hasFallen):
			fail("and ended as refuted, though no answer has fallen")
		case claim == nil || claim.EndedAt == 0:
		case claim.Contract != o.Contract || claim.EndedAt >= o.AcceptedAt || !claim.Ruled.Unresolved || claim.Ruled.AskedAt != o.Ruled.AskedAt:
			fail("which had not ended unresolved on that contract, or was asked at another time")
		case o.Final && o.Ruled.Stands && o.Award > 0 && !spansAllOf(o, claim, policy):
			fail("and its loss does not take all the time that the claim could have had: %+v", o.Began)
		}
		ruled[o.Ruled.Claim] = true
	}
}

// spansAllOf reports whether a ruled loss holds every beginning in the cover, up to the asking, that its claim's own answer left possible.
func spansAllOf(ruling, claim *Outcome, policy Policy) bool {
	first, last := policy.From.Unix()+1, claim.Ruled.AskedAt // The cover may begin within a second.
	if own := claim.Began; own.First != 0 && own.First <= last {
		first, last = max(first, own.First), min(last, own.Last)
	}
	return ruling.Began.First <= first && last <= ruling.Began.Last
}

// finder returns a way to look up an outcome. Most runs have no ruling, so it makes its index only when it is first used.
func finder(findings []Findings) func(id string) *Outcome {
	var byID map[string]*Outcome
	return func(id string) *Outcome {
		if byID == nil {
			byID = map[string]*Outcome{}
			for _, f := range findings {
				for i := range f.Outcomes {
					byID[f.Outcomes[i].Question] = &f.Outcomes[i]
				}
			}
		}
		return byID[id]
	}
}
