package traffic

import (
	"encoding/json"
	"time"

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
}

// Grade scores a question's final answer, given as the API returns it. The
// award is the contract's, before the cover left is applied. An answer that
// cannot be read is wrong.
func (t *Traffic) Grade(q Question, answer []byte, award int64, lastBallot time.Duration) Grade {
	grade := Grade{Mark: Wrong, CheaterPaid: q.Fraud && award > 0}
	terms, incident := &q.Policy.terms, q.Policy.incident(q.incident)
	value, mark := readAnswer(terms.section, answer)
	switch {
	case mark == Inconclusive && award == 0:
		grade.Mark = Inconclusive
	case q.Ambiguous:
		grade.Mark = Right
	case mark == Right:
		from := q.At - t.scenario.Web.StaleUpTo
		if q.Story {
			from -= t.scenario.Stories[t.arrivals[q.Index].story].ReviseEvery
		}
		for _, at := range append(t.world.Corrections(incident, from, lastBallot), from) {
			if terms.right(value, award, t.world.Truth(incident, at).Value) {
				grade.Mark = Right
			}
		}
	}
	return grade
}

// right lets the award of a borderline question fall on either side, if the answer does too.
func (t *terms) right(answer world.Value, award int64, truth world.Value) bool {
	return answer.Near(truth) && (award == t.award(truth) || t.margin(truth) <= 1 && award == t.award(answer))
}

// readAnswer reads canonical JSON. Its mark is Right if the answer has a value at all.
func readAnswer(section world.Section, answer []byte) (world.Value, Mark) {
	var fields struct {
		Inconclusive, Level, Cause, Category string
		Closed                               *bool
		Hours, Minutes                       *float64
	}
	if json.Unmarshal(answer, &fields) != nil {
		return world.Value{}, Wrong
	}
	switch {
	case fields.Inconclusive == world.TooEarly || fields.Inconclusive == world.SourcesConflict:
		return world.Value{}, Inconclusive
	case section == world.Port && fields.Closed != nil && fields.Hours != nil:
		return world.Value{Closed: *fields.Closed, Hours: *fields.Hours}, Right
	case section == world.Flight && fields.Minutes != nil:
		return world.Value{Minutes: *fields.Minutes}, Right
	case section == world.Wildfire:
		if level, ok := world.LevelOf(fields.Level); ok {
			return world.Value{Level: level}, Right
		}
	case section == world.Outage:
		if cause, ok := world.CauseOf(fields.Cause); ok && cause.Category() == fields.Category {
			return world.Value{Cause: cause}, Right
		}
	}
	return world.Value{}, Wrong
}
