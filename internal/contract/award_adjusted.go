package contract

import (
	"cmp"
	"encoding/json"
	"fmt"
	"strings"
	"time"
)

// An adjuster gives facts, and the template works out the award as if every site had reported them.
//
// Invariant: an adjuster does not choose when a paying loss began. Its answer is given the whole of a span that the books
// name, so the ledger cannot count it beside any true claim on the same loss. Its own date only has to lie in that span.

// RuleGiven rules on an adjuster's answer, which is JSON. It refuses one that neither pays nor denies.
// If the answer pays, and the template dates its incidents, the loss takes the given span.
func (c *Case) RuleGiven(doc []byte, span Span) (Ruled, error) {
	t := c.template
	stated, err := t.ParseGiven(doc)
	if err != nil {
		return Ruled{}, err
	}
	given, err := c.ruleOnAll(stated)
	if err != nil {
		return Ruled{}, err
	} else if why := cmp.Or(c.Resolve(stated).Inconclusive(), given.Ruling.reason()); why != "" && why != OutsideCover {
		return Ruled{}, &Error{Field: "answer", Problem: "would settle nothing (" + strings.ReplaceAll(why, "_", " ") + ")", Fix: "give exact facts, of a loss that had begun when the claim was made"}
	} else if !given.Pays() || !t.Dated() {
		return given, nil
	} else if !given.Began.Meets(span) {
		return Ruled{}, Misdated(span, signADate)
	}
	given, err = c.ruleOnAll(t.WithSpan(stated, span))
	if err == nil && (given.Began != span || !given.Pays()) {
		err = &Error{Field: "answer", Problem: "is not surely covered for all the time that the claim could be about, which is " + span.InWords(), Fix: signADate}
	}
	return given, err
}

const signADate = "have both sides sign the date of the loss"

// Misdated refuses an adjuster's answer whose date does not meet a span.
func Misdated(span Span, fix string) *Error {
	return &Error{Field: "answer", Problem: "dates the loss outside the time that the claim could be about, which is " + span.InWords(), Fix: fix}
}

// IsAnotherLoss reports whether a report is surely of another incident than the one that a ruling has paid for. A ruled span
// that reaches back to the start of cover is no date that anyone has found, so a report from before the cover may be of that loss.
func (c *Case) IsAnotherLoss(report, ruled Span) bool {
	if !c.template.AreTwoLosses(report, ruled) {
		return false
	}
	_, wasCovered := c.cover.at(c.onClock(ruled.First).Add(-time.Second))
	return wasCovered || report.First > ruled.Last
}

// InWords gives both ends of a span, for a message.
func (s Span) InWords() string {
	if s == (Span{}) {
		return "none"
	}
	text := func(seconds int64) string { return time.Unix(seconds, 0).UTC().Format(time.RFC3339) }
	return "from " + text(s.First) + " to " + text(s.Last)
}

// ruleOnAll returns the ruling on an answer that every site gives, under all the terms that could count.
func (c *Case) ruleOnAll(a Answer) (Ruled, error) {
	own, err := c.Rule(a)
	given := Ruled{Answer: a, Shown: a, Ruling: own, Earlier: c.Earlier(a), Began: c.template.Span(a)}
	for _, period := range c.eachPeriod(a) {
		r, failure := c.alone(c.worthUnder(period, a))
		given.Each = append(given.Each, c.asOther(r, failure, a))
	}
	return given, err
}

// ParseGiven reads an adjuster's answer. That is written as a result shows one, but its beginning may be a plain day.
func (t *Template) ParseGiven(doc []byte) (Answer, error) {
	var fields Members
	if t.beginningKind() != timeKind || json.Unmarshal(doc, &fields) != nil {
		return t.ParseResult(doc)
	}
	var text string
	name := t.answer.fields[t.began].name
	_ = json.Unmarshal(fields[name], &text) // What is no text is no day.
	if whole, isDay := wholeDay(text); isDay {
		whole.of = timeKind
		fields[name] = whole.appendJSON(nil)
		doc, _ = json.Marshal(fields) // They have just been decoded.
	}
	return t.ParseResult(doc)
}

// ParseBeginning reads the date that both sides give a loss: a day, or a time if the template's incidents begin at one.
func (t *Template) ParseBeginning(text string) (Span, error) {
	kind := t.beginningKind()
	moment, _, isRead := strict.readTime(text, kind)
	switch whole, isDay := wholeDay(text); {
	case !t.Dated():
		return Span{}, fmt.Errorf("the template %s does not date its incidents, so a ruling needs no date", t.Name)
	case isRead:
		return Span{First: moment.Unix(), Last: moment.Unix()}, nil
	case isDay && kind == timeKind:
		return Span{First: int64(whole.low), Last: int64(whole.high)}, nil
	case kind == timeKind:
		return Span{}, fmt.Errorf("%.64q is no time; write one like 2027-01-04T06:00:00Z, or a day like 2027-01-04", text)
	}
	return Span{}, fmt.Errorf("%.64q is no day; write one like 2027-01-04", text)
}

// StatesDeadlineAnswer reports whether sites have themselves given the answer that silence has come to mean.
func (c *Case) StatesDeadlineAnswer(r Ruled) bool {
	return !r.Answer.IsZero() && r.Answer.Inconclusive() == "" && c.isLapsed(r.Answer)
}

// SpanWithin returns the beginnings that an incident can have from one count of seconds to another, or zero. A date's is a whole day.
func (t *Template) SpanWithin(first, last int64) Span {
	if t.beginningKind() == dateKind {
		first, last = time.Unix(first, 0).Add(day-time.Second).Truncate(day).Unix(), time.Unix(last, 0).Truncate(day).Unix()
	}
	if first > last {
		return Span{}
	}
	return Span{First: first, Last: last}
}
