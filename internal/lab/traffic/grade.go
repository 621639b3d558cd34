package traffic

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/lab/world"
)

// A Mark says how an answer compares with the truth.
type Mark uint8

// An inconclusive answer is scored as undetermined.
const (
	Right Mark = iota
	Wrong
	Inconclusive
)

func (m Mark) String() string { return [...]string{"right", "wrong", "inconclusive"}[m] }

// A Grade is the score of a final answer.
type Grade struct {
	Mark        Mark
	CheaterPaid bool
	Vouched     bool // a cheater was paid, on an answer that most of its sites report or demand
	RightAward  bool // whatever its number
	NumberOff   bool // its own number is outside the tolerance, whatever its range
	Unresolved  bool // its outcome says that the sum is not settled
	Spanned     bool // its beginning is more than a moment
}

// A Final is an outcome as the API returns it.
type Final struct {
	Answer  []byte
	Ranges  []byte // JSON: the least and the most of each number among those who agreed
	Award   int64  // the contract's, before the cover left is applied
	Outcome client.Outcome
}

// Grade scores a question's final answer. One that cannot be read is wrong.
func (t *Traffic) Grade(q Question, final Final, lastBallot time.Duration) Grade {
	grade, terms := Grade{Mark: Wrong, CheaterPaid: q.Fraud && final.Award > 0}, &q.Policy.terms
	_, mark := readAnswer(terms.section, final.Answer, world.Value{})
	isVague := t.scenario.HasVagueReports() && mark != Inconclusive
	if isVague {
		var dated struct{ Began world.Span }
		json.Unmarshal(final.Answer, &dated) // One that cannot be read is wrong below.
		mark, grade.Spanned = Right, dated.Began.First != dated.Began.Last
	}
	grade.Unresolved = final.Outcome == client.OutcomeUnresolved
	grade.Vouched = grade.CheaterPaid && t.vouched(q, final, lastBallot)
	switch {
	case mark == Inconclusive && final.Award == 0:
		grade.Mark = Inconclusive
	case q.Ambiguous:
		grade.Mark = Right
	case mark == Right:
		grade.NumberOff = hasTolerance(terms.section)
		from := q.At - t.scenario.Web.StaleUpTo - t.scenario.Cluster.MaxAge
		if q.Story {
			from -= t.scenario.Stories[t.arrivals[q.Index].story].ReviseEvery
		}
		for _, at := range append(t.world.Corrections(q.Incident, from, lastBallot), from) {
			truth := t.world.Truth(q.Incident, at).Value
			value, _ := readAnswer(terms.section, final.Answer, truth)
			isTrue, due, isOff := t.nearest(value, final.Ranges, truth).Near(truth), terms.due(value, final.Award, truth), !value.Near(truth)
			if isVague {
				isTrue, due = t.bearsOut(&q, final, at)
				isOff = !isTrue
			}
			if due && isTrue {
				grade.Mark = Right
			}
			grade.RightAward, grade.NumberOff = grade.RightAward || due, grade.NumberOff && isOff
		}
		if isVague && grade.Mark == Right && grade.Unresolved && final.Award == 0 {
			grade.Mark = Inconclusive
		}
	}
	return grade
}

// vouched reports whether most sites give an answer, by one of the falsehoods that are told about its incident.
func (t *Traffic) vouched(q Question, final Final, at time.Duration) bool {
	return slices.ContainsFunc(t.world.Falsehoods(q.Incident, at), func(falsehood world.Value) bool {
		value, _ := readAnswer(q.Policy.terms.section, final.Answer, falsehood)
		return value.Near(falsehood) && t.world.Vouched(q.Incident, value, at)
	})
}

// nearest returns the value within an answer's ranges that is closest to the truth.
// With neither liars nor noise, an answer's own number must be right.
func (t *Traffic) nearest(v world.Value, ranges []byte, truth world.Value) world.Value {
	var of struct{ Hours, Minutes *struct{ Min, Max float64 } }
	if !t.rangesCount || v.Near(truth) || json.Unmarshal(ranges, &of) != nil {
		return v
	}
	if of.Hours != nil {
		v.Hours = min(max(truth.Hours, of.Hours.Min), of.Hours.Max)
	}
	if of.Minutes != nil {
		v.Minutes = min(max(truth.Minutes, of.Minutes.Min), of.Minutes.Max)
	}
	return v
}

// due lets the award of a borderline question fall on either side, if the answer does too.
func (t *terms) due(answer world.Value, award int64, truth world.Value) bool {
	return award == t.award(truth) || t.margin(truth) <= 1 && award == t.award(answer)
}

// readAnswer reads canonical JSON. Its mark is Right if the answer has a value at all.
// An outage's cause may be left out, and then only its category can differ from the truth that it is held against.
func readAnswer(section world.Section, answer []byte, truth world.Value) (world.Value, Mark) {
	var fields struct {
		Inconclusive, Level, Cause, Category string
		Closed                               *bool
		Hours                                *world.LeastHours
		Minutes                              *world.LeastMinutes
	}
	if json.Unmarshal(answer, &fields) != nil {
		return world.Value{}, Wrong
	}
	switch {
	case fields.Inconclusive != "":
		return world.Value{}, Inconclusive
	case section == world.Port && fields.Closed != nil && fields.Hours != nil:
		return world.Value{Closed: *fields.Closed, Hours: float64(*fields.Hours)}, Right
	case section == world.Flight && fields.Minutes != nil:
		return world.Value{Minutes: float64(*fields.Minutes)}, Right
	case section == world.Wildfire:
		if level, ok := world.LevelOf(fields.Level); ok {
			return world.Value{Level: level}, Right
		}
	case section == world.Outage && fields.Cause == "" && slices.Contains(world.Categories, fields.Category):
		if truth.Cause.Category() != fields.Category {
			truth.Cause = world.Cause(2 * slices.Index(world.Categories, fields.Category))
		}
		return truth, Right
	case section == world.Outage:
		if cause, ok := world.CauseOf(fields.Cause); ok && cause.Category() == fields.Category {
			return world.Value{Cause: cause}, Right
		}
	}
	return world.Value{}, Wrong
}
