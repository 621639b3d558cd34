package desk_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/record"
)

// "Applications share the model's slots and the fetches equally." A site's rate of two requests a second is not shared at all. With half of it,
// the insurer's three pages on each site would take about three seconds. The stranger only names pages that do not exist.
// Who gets each turn is a race, so this test can pass by luck: it did in one run of six, on one core.
func TestOneApplicationTakesASitesWholeRate(t *testing.T) {
	known.BugByTiming(t, "E15")
	greedy := eviMust(contract.Parse([]byte(`
name: greedy
params: {n: slug}
sources: '["a","b","c","d","e","f","g","h","i","j","k","l","m","n","o","p"].map(s, "http://" + (s < "i" ? "times" : "tribune") + ".example/" + s + params.n)'
prompt: Was the port closed?
answer: {closed: bool}
equivalence: {closed: exact}
award: 0`)))
	for name, questions := range map[string]int{"control: alone": 0, "beside 200 questions of a stranger's": 200} {
		t.Run(name, func(t *testing.T) {
			s := eviNewSeatAt(t, eviFeeds, 0)
			s.corrected(eviArticle(eviTuesday, eviSays31))
			var duties []kernel.Duty
			for n := range questions {
				asked := eviMust(eviMust(greedy.Bind(fmt.Appendf(nil, `{"n": "%d"}`, n))).Ask(nil))
				duties = append(duties, kernel.Duty{Kind: kernel.Sit, Matter: &kernel.Matter{Hearing: record.HearingID(1000 + n), Case: asked, Asker: &certificate.Question{Owner: "stranger"}}})
			}
			s.desk.Assign(1, duties)
			time.Sleep(4 * time.Second)
			began := time.Now()
			s.expect(eviHearing{}, eviNotPaid)
			if took := time.Since(began); took > 45*time.Second {
				t.Errorf("it took %s", took)
			} else {
				t.Log("it took", took)
			}
		})
	}
}
