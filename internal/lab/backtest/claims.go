package backtest

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/contract"
)

const (
	day      = 24 * time.Hour
	maxYears = 200
	// overEverywhere is how long after it begins in UTC a day has ended in every zone.
	overEverywhere = 36 * time.Hour
)

// A Case is a claim that the user lists.
type Case struct {
	Name  string
	Asked time.Time
	Args  []byte
}

// A claim is a question that is put to every policy.
type claim struct {
	name  string
	args  []byte
	about time.Time // it counts in this year, unless its answer dates an incident
	asked time.Time
}

// claimsFor returns at least one, in the order that they are asked.
func (h History) claimsFor(template *contract.Template) (claims []claim, _ error) {
	if len(h.Claims) == 0 {
		return h.everyDay(template)
	}
	for i, c := range h.Claims {
		c.Name = cmp.Or(c.Name, fmt.Sprint("case ", i+1))
		if c.Asked.IsZero() {
			return nil, fmt.Errorf("%s: say when it was asked, as in asked: 2025-03-01T12:00:00Z", c.Name)
		}
		if !c.Asked.Before(h.From) && c.Asked.Before(h.Until.Add(day)) {
			claims = append(claims, claim{c.Name, c.Args, c.Asked.UTC(), c.Asked.UTC()})
		}
	}
	if claims == nil {
		return nil, errors.New("no case was asked between the first day and the last")
	}
	slices.SortStableFunc(claims, func(a, b claim) int { return a.asked.Compare(b.asked) })
	return claims, nil
}

func (h History) everyDay(template *contract.Template) (claims []claim, _ error) {
	dates := slices.DeleteFunc(template.Args(), func(arg contract.Arg) bool { return arg.Type != "date" })
	if len(dates) != 1 && !template.Spans() {
		return nil, errors.New("the template has no one arg that is a date, so it cannot be asked day by day; list the claims with --cases")
	}
	for date := h.From; !date.After(h.Until); date = date.Add(day) {
		c := claim{date.Format(time.DateOnly), template.SpanArgs(date, date.Add(day)), date, date.Add(overEverywhere)}
		if len(dates) == 1 {
			c.args = fmt.Appendf(nil, "{%q:%q}", dates[0].Name, c.name)
		}
		if !template.Dated() { // Its cover goes by when it is asked.
			c.asked = date.Add(day / 2)
		}
		claims = append(claims, c)
	}
	return claims, nil
}

// draft also returns when the claim is asked on a policy, which is no sooner than its terms allow.
func (c *claim) draft(on *accounts.Replay, like *contract.Draft) (*contract.Draft, time.Time, error) {
	draft, err := on.Draft(like, c.args, c.asked)
	if err != nil || !(*contract.Case)(draft).TooSoon() {
		return draft, c.asked, err
	}
	at := (*contract.Case)(draft).Earliest()
	draft, err = on.Draft(nil, c.args, at)
	return draft, at, err
}

// Check reports whether the history's dates can be run.
func (h History) Check() error {
	if h.Until.Before(h.From) || h.Until.Year()-h.From.Year() >= maxYears {
		return fmt.Errorf("the last day must be from the first day to %d years after it", maxYears)
	}
	return nil
}
