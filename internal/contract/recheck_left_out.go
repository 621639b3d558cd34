package contract

import (
	"slices"
	"time"

	"cel.dev/cel-go/common/types/ref"

	"github.com/tallyhall/tallyhall/internal/web/selector"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// RequestAgain is [Brief.Request] for an appeal against a report, which may be zero. Data then comes with the rows that its
// selector leaves out, since a comparison there can hide a correction as well as one in `where`.
func (c *Case) RequestAgain(b *Brief, i int, report Answer) source.Request {
	request, group := b.Request(i), b.readings[i].group
	if report.IsZero() || group.format == "" {
		return request
	}
	isDated, wanted := b.Mapped(i) && c.template.Span(report) != Span{}, []selector.Cause{selector.ByValue, selector.ByKind}
	if isDated {
		wanted = append(wanted, selector.ByPlace, selector.ByName)
	}
	request.Select = request.Select.Again(func(comparison selector.Comparison) selector.Cause {
		switch given := c.givenIn(group, comparison); {
		case isDated && c.template.areTimesAsked(given):
			return selector.ByPlace
		case comparison.IsEquality && given != uses{}:
			return selector.ByName
		case comparison.IsEquality:
			return selector.ByKind
		}
		return selector.ByValue
	}, wanted...)
	return request
}

// givenIn returns the params and args that a comparison's holes read.
func (c *Case) givenIn(group *sourceGroup, comparison selector.Comparison) uses {
	var holes []*program
	for n, part := range group.selector {
		start, _ := group.selector[:n+1].fill(c.scope(), group.quote) // All of it has been filled before.
		if comparison.From < len(start) && len(start) <= comparison.To {
			holes = append(holes, part.hole)
		}
	}
	return usesOf(holes...)
}

func (g *sourceGroup) quote(text string) (string, error) { return selector.Quote(g.format, text) }

// areTimesAsked reports whether some uses are only of times and dates that whoever asks may choose.
func (t *Template) areTimesAsked(given uses) bool {
	for i, arg := range t.args.fields {
		if given.args&(1<<i) != 0 && arg.kind != timeKind && arg.kind != dateKind {
			return false
		}
	}
	return given.params == 0 && given.args != 0
}

// clockSlack is how far a publisher's clock may be ahead of a validator's.
const clockSlack = time.Hour

// WithoutFuture returns a page of data without the rows whose incidents have yet to begin. Such a row is a plan
// or a mistake, and is never paid. If it stayed, it could be the greatest, and hide an incident that has happened.
func (c *Case) WithoutFuture(i int, page *source.Page, now time.Time) *source.Page {
	t := c.template
	if t.began < 0 {
		return page
	}
	m, s, reader := c.readAgain(i, page.Values)
	isFuture := func(value any) bool {
		if s.row, _ = reader.read(value); s.row == nil {
			return false
		}
		s.rows = newList([]ref.Val{s.row})
		began, isDated := m.beginning(t, s)
		return isDated && c.onClock(began).After(now.Add(clockSlack))
	}
	if !slices.ContainsFunc(page.Values, isFuture) {
		return page
	}
	past := *page
	past.Values = slices.DeleteFunc(slices.Clone(page.Values), isFuture)
	return &past
}

// MapPage is [Case.MapAgain] for what [Case.RequestAgain] has brought. Rows that were left out can only take the place of silence.
func (c *Case) MapPage(i int, page *source.Page, report Answer, beside []string) (Answer, error) {
	found, err := c.MapAgain(i, page.Values, report, beside)
	left, own := page.LeftOut, idsAmong(beside, i)
	if err != nil || !left.Any() || !c.Misses(found, report) || c.anyGives(i, page.Values, report) {
		return found, err
	}
	withdraws, displaced := c.lookThrough(i, left, report, own)
	if !withdraws || len(own) == 0 && c.anyGives(i, displaced, report) {
		return found, nil
	}
	if len(displaced) == 1 && (len(own) > 0 || c.template.Spans()) {
		if moved, err := c.atAnyTime().Map(i, displaced); err == nil && c.template.BeginTogether(moved, report) {
			return moved, nil
		}
	}
	return Answer{}, ErrWithdrawn
}

// anyGives reports whether one of some values would by itself give a report.
func (c *Case) anyGives(i int, values []any, report Answer) bool {
	return slices.ContainsFunc(c.rowsAlone(i, values), func(alone Answer) bool { return c.template.Satisfies(alone, report) })
}

// lookThrough is [Case.withdraws] for what a selector left out. It also returns the rows that may be the report's own, and were left out only by their place.
// A selector also leaves out what is no row at all, so one that has no date counts only if nothing shows it to be another.
func (c *Case) lookThrough(i int, left *selector.LeftOut, report Answer, own []string) (withdraws bool, displaced []any) {
	t := c.template
	m, s, reader := c.readAgain(i, left.Values)
	for n, value := range left.Values {
		ids, cause := reader.idsOf(i, value), left.Causes[n]
		isOwn, mayBeOwn := overlap(ids, own), len(own) == 0 && (cause == selector.ByValue || cause == selector.ByKind)
		if s.row, _ = reader.read(value); s.row != nil {
			s.rows = newList([]ref.Val{s.row})
			if began, isDated := m.beginning(t, s); isDated && t.Span(report) != (Span{}) {
				hasOtherIDs, beginsAlike := len(own) > 0 && ids != nil, t.BeginsWith(report, Span{First: began, Last: began})
				isCloseOther := hasOtherIDs && began > t.Span(report).Last // No vote has marked it: see [Case.closeRows].
				mayBeOwn = !t.beginsAfter(began, report) && !isCloseOther
				if cause >= selector.ByKind { // Each subject may roll by itself, so another's age shows nothing.
					mayBeOwn = beginsAlike && !hasOtherIDs
				}
				if cause == selector.ByPlace && (isOwn || len(own) == 0 && beginsAlike) {
					displaced = append(displaced, value)
				}
			} else if m.isOfAnother(s) {
				mayBeOwn = false
			}
		}
		if s.meter.left < 0 {
			return true, nil
		}
		withdraws = withdraws || isOwn || mayBeOwn
	}
	return withdraws || left.IsPartial, displaced
}
