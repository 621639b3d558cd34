package traffic

import (
	"encoding/json"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/lab/world"
)

// tooVague reports whether vague pages leave a question's award open. They do not if most of its sites each prove the true award, and give some date.
func (t *Traffic) tooVague(q *Question, at time.Duration) bool {
	if !t.scenario.HasVagueReports() {
		return false
	}
	truth, pages := t.world.Truth(q.Incident, at).Value, t.world.Reports(q.Incident, at)
	proving, anyVague := 0, false
	for _, page := range pages {
		if page.Status == world.Reported && page.Identity.Dating != world.Undated && q.Policy.terms.provedBy(&page, truth) {
			proving++
		}
		anyVague = anyVague || page.Identity.Dating != world.ByMinute || page.Hedge != world.Exactly
	}
	return anyVague && 2*proving <= len(pages)
}

// provedBy reports whether a page is true, and all that its words allow has one award.
func (t *terms) provedBy(page *world.Facts, truth world.Value) bool {
	least, most := page.Allows()
	nearest := least.WithNumber(min(max(truth.Number(), least.Number()), most.Number()))
	return nearest == truth && t.award(least) == t.award(most)
}

// bearsOut grades a final that may rest on vague reports against the truth of one moment. Its answer is true if its bounds take
// the truth in. Its award is due if it is the true one, or if it is less, the pages are too vague, and its outcome says so.
func (t *Traffic) bearsOut(q *Question, final Final, at time.Duration) (isTrue, due bool) {
	terms, truth := &q.Policy.terms, t.world.Truth(q.Incident, at)
	var answer struct {
		Closed         bool
		Hours, Minutes world.Bounds
		Began          world.Span
	}
	if json.Unmarshal(final.Answer, &answer) != nil {
		return false, false
	}
	within := func(b world.Bounds, n float64) float64 { return min(max(n, b.Least), b.Most) }
	value := world.Value{Closed: answer.Closed, Hours: within(answer.Hours, truth.Value.Hours), Minutes: within(answer.Minutes, truth.Value.Minutes)}
	least := world.Value{Closed: answer.Closed, Hours: answer.Hours.Least, Minutes: answer.Minutes.Least}
	if !hasTolerance(terms.section) {
		var mark Mark
		if value, mark = readAnswer(terms.section, final.Answer, truth.Value); mark != Right {
			return false, false
		}
		least = value
	}
	const leeway = 3 * 60 * 60 // seconds: the least that any example tolerates in a beginning
	began := truth.Identity.Began
	holdsBeginning := answer.Began == world.Span{} || answer.Began.First-leeway <= began && began <= answer.Began.Last+leeway
	isTrue = holdsBeginning && t.nearest(value, final.Ranges, truth.Value).Near(truth.Value)

	if final.Outcome != client.OutcomeUnresolved {
		return isTrue, terms.due(value, final.Award, truth.Value)
	}
	mayBeLess := q.Vague || t.tooVague(q, at) || terms.margin(truth.Value) <= 1
	return isTrue, terms.due(least, final.Award, truth.Value) || mayBeLess && final.Award < terms.award(truth.Value)
}
