package contract

import (
	"math"
	"slices"
	"strings"
	"time"

	"cel.dev/cel-go/common/types"

	"github.com/tallyhall/tallyhall/internal/rules/ruling"
)

// A Ruling is what a vote or an answer means for one question. Seats whose rulings do not [Ruling.Agrees] never agree,
// however close their answers: 47 hours and 49 are within any sensible tolerance, and only one of them may pay.
type Ruling struct {
	Award int64  // the least that is owed
	High  int64  `cbor:",omitempty"` // the most that may be, if that is more; up to [Unbounded]
	Terms int    // the index, in the case's [Cover], of the terms that applied
	Note  string // the notes that apply, joined by commas
}

// Unbounded is the High of a ruling on which no sum can be put.
const Unbounded = ruling.Unbounded

// The notes that a ruling may have. All but the last four say why nothing is due.
const (
	OutsideCover    = "outside_cover"     // no terms were in force when the incident began
	BeganAfterAsked = "began_after_asked" // so it is not what the question was about
	Undated         = "incident_undated"  // the answer does not say when it began
	AcrossThreshold = "across_threshold"  // bounds, or sites that differ, leave the award open
	NotWorkedOut    = "not_worked_out"    // the rules could not work the award out
	NotYet          = "too_early"         // the template says that these facts do not settle it yet
	AtLeast         = "at_least"          // more may be owed, which a later claim on the incident can get
	SourcesGone     = "sources_gone"      // a sure answer stands, though too few sites still report it
	EarlierTerms    = "earlier_terms"     // it is a later part of an incident, whose terms apply
	OneAuthority    = "one_authority"     // the template lets one site decide alone
)

// Notes reports whether a ruling has a note.
func (r Ruling) Notes(note string) bool { return strings.Contains(r.Note, note) }

func (r Ruling) with(note string) Ruling {
	r.Note = strings.TrimPrefix(r.Note+","+note, ",")
	return r
}

// reason returns the note that says why nothing is due, or "".
func (r Ruling) reason() string {
	switch first, _, _ := strings.Cut(r.Note, ","); first {
	case AtLeast, SourcesGone, EarlierTerms, OneAuthority:
		return ""
	default:
		return first
	}
}

// Agrees reports whether two rulings pay the same and, if that is nothing, for the same reason.
func (r Ruling) Agrees(o Ruling) bool { return r.Award == o.Award && r.reason() == o.reason() }

// Decides reports whether a ruling on a conclusive answer pays or denies. Any other must leave a policy's state as it is.
func (r Ruling) Decides() bool { return r.reason() == "" || r.reason() == Undated }

// Rule returns the ruling on an answer that every site gives. An answer and what it resolves to have the same.
func (c *Case) Rule(a Answer) (Ruling, error) {
	r := Ruling{Terms: int(c.current)}
	resolved := c.Resolve(a)
	if resolved == TooEarly && a.Inconclusive() == "" {
		r.Note = NotYet
	}
	a, err := c.template.adopt(resolved)
	if err == nil && a.Inconclusive() == "" {
		r, err = c.alone(c.worth(a))
	}
	return c.noted(r), err
}

// noted adds what all of a template's rulings note.
func (c *Case) noted(r Ruling) Ruling {
	if c.template.authority || c.template.primary != nil {
		return r.with(OneAuthority)
	}
	return r
}

// Award returns what an answer is worth, whatever the policy's state. It is never negative.
func (c *Case) Award(a Answer) (int64, error) {
	r, err := c.Rule(a)
	return r.Award, err
}

// began returns the first moment of an answer's [Span], or else when the question was asked. To compare with the clock, use [Case.start].
func (c *Case) began(a Answer) (_ time.Time, dated bool) {
	if !c.template.dates(a) {
		return c.asked, false
	}
	return time.Unix(c.template.Span(a).First, 0).UTC(), true
}

func (c *Case) afterAsking(t time.Time) bool { return !c.asked.IsZero() && t.After(c.asked) }

// Resolve says what an answer comes to at the time that this question was asked. Before
// the earliest moment, any answer is too early, as is one that the template says so of. So is
// "nothing reported" until the deadline, and from then on it is the template's answer for that.
func (c *Case) Resolve(a Answer) Answer {
	switch {
	case a.IsZero():
		return a
	case c.TooSoon(), c.isPremature(a):
		return TooEarly
	case a != NothingReported:
		return a
	case c.PastDeadline():
		return c.template.lapsed
	}
	return TooEarly
}

// TooSoon reports whether the question was asked before the earliest moment. That is part of its subject.
func (c *Case) TooSoon() bool { return c.asked.Before(c.Earliest()) }

// PastDeadline reports whether the question was asked once "nothing reported" had become an answer.
func (c *Case) PastDeadline() bool {
	return c.template.deadline != nil && !c.asked.Before(c.Deadline())
}

// isLapsed reports whether a conclusive answer is the one that silence has come to mean.
func (c *Case) isLapsed(a Answer) bool { return c.PastDeadline() && sameStated(a, c.template.lapsed) }

// isPremature reports whether an answer is too early under all the terms that could apply to it, if any could.
func (c *Case) isPremature(a Answer) bool {
	if c.template.premature == nil {
		return false
	}
	a, err := c.template.adopt(a)
	if err != nil || a.Inconclusive() != "" {
		return false
	}
	periods := append(c.earlierPeriods(a), c.eachPeriod(a)...)
	if period, covered := c.cover.at(c.opening(a)); covered {
		periods = append(periods, period)
	}
	return len(periods) > 0 && !slices.ContainsFunc(periods, func(period int) bool { return !c.prematureUnder(period, a) })
}

// prematureUnder applies too_early_if. A number that is known by its bounds is taken at its least, and at
// its most if that is stated. Once the deadline has passed, the answer that it gives is not too early, whoever gives it.
func (c *Case) prematureUnder(period int, a Answer) bool {
	t := c.template
	if t.premature == nil || c.isLapsed(a) {
		return false
	}
	holdsAt := func(most bool) bool {
		s := c.scopeOf(period, &object{t.answer, slices.Clone(a.body.checked.values)})
		for i, v := range s.answer.values {
			if n, ok := v.(interval); ok {
				ends := n.probes(t.rules[i].field, nil)
				s.answer.values[i] = ends[0]
				if most && !math.IsInf(n.high, 0) {
					s.answer.values[i] = ends[len(ends)-1]
				}
			}
		}
		v, err := t.premature.eval(s)
		return err != nil || v == types.True // If it fails, the question can at least be asked again.
	}
	if a.body.bounded == 0 {
		return holdsAt(false)
	}
	return holdsAt(false) || holdsAt(true)
}

// Reports is [Case.IsReport] for an answer that every site gives.
func (c *Case) Reports(a Answer) bool {
	r, _ := c.Rule(a) // What the contract fails on is awarded nothing.
	return c.IsReport(Ruled{Answer: a, Ruling: r, Earlier: c.Earlier(a)})
}

// Misses says whether an answer has found nothing on a report's incident: nothing at all, or only
// another incident, which began after the question was asked. Any other answer confirms or corrects the report.
func (c *Case) Misses(a, report Answer) bool {
	t := c.template
	later, errLater := t.adopt(a)
	report, err := t.adopt(report)
	if errLater != nil || err != nil || later.Inconclusive() != "" || report.Inconclusive() != "" {
		return a == NothingReported
	}
	began, _ := c.began(later)
	first, _ := c.began(report)
	return c.afterAsking(c.start(later)) && began.Sub(first) > t.sameWithin
}

// Earliest returns the first moment at which the question may be answered, or the zero time.
func (c *Case) Earliest() time.Time { return c.moment(c.template.earliest) }

// Deadline returns the moment from which "nothing reported" is an answer, or the zero time.
func (c *Case) Deadline() time.Time { return c.moment(c.template.deadline) }

func (c *Case) moment(p *program) time.Time {
	if p == nil {
		return time.Time{}
	}
	t, _ := p.evalTime(c.scope()) // If it fails then so does Subject, and nothing is heard.
	return t
}

// An Incident is what a policy pays for once. Whatever begins within Within seconds
// of the beginning that was first paid for is the same incident.
type Incident struct {
	Began     int64 // in seconds since 1970
	Within    int64
	Tolerance int64 // by how much honest readings of one beginning may differ
	Sole      bool  // the policy pays once in all, so it has no other
}

// Reach is the furthest that a part of an incident can be found to begin from that first beginning.
func (in Incident) Reach() int64 { return in.Within + in.Tolerance }

// PaysOnce reports whether a policy pays only once for an incident, or once in all.
func (t *Template) PaysOnce() bool { return t.pays == oncePerIncident || t.pays == onceInAll }

// Sole reports whether a policy pays once in all.
func (t *Template) Sole() bool { return t.pays == onceInAll }

// Beginning returns the first moment of an answer's [Span]. It is 0 if there is none, or the template does not pay by the incident.
func (t *Template) Beginning(a Answer) int64 {
	if t.pays != oncePerIncident {
		return 0
	}
	return t.Span(a).First
}

// Incident returns the incident that an answer is about, and whether the template pays
// for it only once.
func (c *Case) Incident(a Answer) (in Incident, once bool) {
	t := c.template
	a, err := t.adopt(c.Resolve(a))
	if t.pays != oncePerIncident || err != nil || a.Inconclusive() != "" {
		return Incident{Sole: t.Sole()}, t.Sole()
	}
	began, _ := c.began(a)
	return t.IncidentAt(began.Unix()), true
}

// IncidentAt returns the incident that begins so many seconds after 1970. The template must be [Template.Dated].
func (t *Template) IncidentAt(began int64) Incident {
	return Incident{Began: began, Within: int64(t.sameWithin / time.Second), Tolerance: int64(t.rules[t.began].absolute)}
}

// Dated reports whether cover goes by when an incident began, so that it can be claimed after the cover has ended.
func (t *Template) Dated() bool { return t.began >= 0 }

func (t *Template) rulingReadsClock() bool {
	if t.premature != nil && t.premature.readsClock {
		return true
	}
	return t.award.readsClock
}

// clockPace is how often the ruling on an answer is worth another look, if the template reads the clock.
const clockPace = 10 * time.Minute

// NextChange returns the next moment at which the same question, with the same
// answer, may get another ruling. It is the zero time if there is none.
func (c *Case) NextChange(a Answer) (next time.Time) {
	t := c.template
	a, err := t.adopt(a)
	if err != nil || a.Inconclusive() != "" {
		return next
	}
	_, dated := c.began(a)
	moments := []time.Time{c.start(a), c.Earliest(), c.Deadline()}
	for _, p := range c.cover {
		if !dated {
			moments = append(moments, p.From)
		}
	}
	if t.rulingReadsClock() {
		moments = append(moments, c.asked.Add(clockPace))
	}
	for _, m := range moments {
		if m.After(c.asked) && (next.IsZero() || m.Before(next)) {
			next = m
		}
	}
	return next
}
