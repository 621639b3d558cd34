package contract

import (
	"testing"

	"github.com/tallyhall/tallyhall/internal/known"
)

// Weigh's answer "is the zero value while the unknown sites could still change it". A vague bound backs any number,
// so it counts toward the margin over the unknown sites, though it would back those as well.
func TestUnknownSitesCouldChangeTheAward(t *testing.T) {
	known.Bug(t, "E11")
	template, err := Parse([]byte(`
name: hours
sources: '["a", "b", "c", "d", "e"].map(s, "http://" + s + ".example/")'
prompt: For how long was the port closed?
answer: {hours: {type: number, min: 0}}
equivalence: {hours: {within: 2}}
award: 'answer.hours > 48.0 ? 100 : 0'`))
	if err != nil {
		t.Fatal(err)
	}
	terms, _ := template.Bind(nil)
	asked, _ := terms.Ask(nil)
	for _, c := range []struct{ heard, unknown []string }{
		{[]string{"53", "53"}, []string{"31", "31"}}, // the control
		{[]string{"over 24", "53"}, []string{"53"}},
		{[]string{"over 24", "53", "53"}, []string{"31", "31"}},
	} {
		var reports []Answer
		for _, hours := range append(c.heard, c.unknown...) {
			report, _ := template.ParseAnswer([]byte(`{"hours": "` + hours + `"}`))
			reports = append(reports, report)
		}
		early, _ := asked.Weigh(reports[:len(c.heard)], 2, len(c.unknown))
		whole, _ := asked.Weigh(reports, 2, 0)
		earlyAward, _ := asked.Award(early)
		if award, _ := asked.Award(whole); !early.IsZero() && earlyAward != award {
			t.Errorf("%q settle it as %s, worth %d; once %q are heard it is %s, worth %d", c.heard, early, earlyAward, c.unknown, whole, award)
		}
	}
}
