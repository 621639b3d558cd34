package contract

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"cel.dev/cel-go/common/types"

	"github.com/tallyhall/tallyhall/internal/rules/payout"
)

// Limit returns the most that a period of cover pays in all under these terms, or [payout.NoLimit].
func (t *Terms) Limit() (int64, error) {
	if t.template.limit == nil {
		return payout.NoLimit, nil
	}
	limit, err := t.template.limit.evalInt(&scope{terms: t})
	if err == nil && limit < 0 {
		return 0, t.template.limit.failure(fmt.Sprintf("is %d", limit), "a limit must not be negative")
	}
	return limit, err
}

// limitAsPay matches the ways to spell out in settle.pay what `limit` does, once their spaces are removed.
var limitAsPay = []*regexp.Regexp{
	regexp.MustCompile(`^math\.least\(award,math\.greatest\((params\.\w+)-state\.(\w+),0\)\)$`),
	regexp.MustCompile(`^math\.least\(award,(params\.\w+)-state\.(\w+)\)$`),
}

// spelledLimit returns the param that a settle.pay takes as a limit, if it does just that. Read as a limit, it can be amended.
func spelledLimit(state, settle node) string {
	bare := func(n node) string { return withoutSpaces(n.text()) }
	for _, form := range limitAsPay {
		match := form.FindStringSubmatch(bare(settle.get("pay")))
		if match == nil {
			continue
		}
		param, total := match[1], match[2]
		if bare(state.get(total).get("initial")) == "0" && bare(settle.get("state").get(total)) == "state."+total+"+paid" {
			return param
		}
	}
	return ""
}

// RationsByState reports whether one outcome's change of state could lessen what settle.pay gives another.
func (t *Template) RationsByState() bool { return t.PayReadsState() && t.deductible.amount == nil }

func withoutSpaces(source string) string { return strings.Join(strings.Fields(source), "") }

// payParams returns those that the deductible reads, and those that settle.pay reads, itself or through the state.
func (t *Template) payParams() fieldSet {
	read, seen := []*program{t.pay}, make([]bool, len(t.state.fields))
	for next := 0; next < len(read); next++ {
		for i, f := range t.state.fields {
			if !seen[i] && read[next].reads("state", f.name) {
				read, seen[i] = append(read, t.initial[i], t.update[i]), true
			}
		}
	}
	return usesOf(append(read, t.deductible.programs()...)...).params
}

// MayAmend checks new terms for the same period of cover. Claims come in any order and none is
// settled twice, so all of a period's must meet the same settle.pay.
func (t *Terms) MayAmend(next *Terms) error {
	if name := t.firstChanged(next, t.template.payParams()); name != "" {
		reader := "settle.pay"
		if t.template.pay == nil {
			reader = "the deductible"
		}
		return &Error{
			Field: "params." + name, Problem: reader + " depends on it, so it cannot change within a period of cover",
			Fix: "end the period and renew the policy with it, or use it only in award or limit",
		}
	}
	return nil
}

// followsLimit reports whether a field of the state is worked out afresh from the limit, whatever the outcome was.
func (t *Template) followsLimit(field int) bool {
	p := t.update[field]
	readsOutcome := slices.ContainsFunc([]string{"answer", "args", "award"}, func(name string) bool { return p.reads(name, "") })
	return usesOf(p).params&usesOf(t.limit).params != 0 && !readsOutcome && !p.readsClock && !p.reads("state", t.state.fields[field].name)
}

// Restate returns a state with the fields that merely follow the limit, such as the cover that is left, worked out under these terms.
func (t *Terms) Restate(state []byte) []byte {
	template := t.template
	following := make([]*program, len(template.update))
	for i, p := range template.update {
		if template.followsLimit(i) {
			following[i] = p
		}
	}
	before, err := decode(template.state, state, MaxState)
	if err != nil {
		return state
	}
	restated, err := advance(before, following, &scope{terms: t, state: before, paid: types.Int(0)})
	if err != nil {
		return state
	}
	return restated
}
