package client_test

import (
	"errors"
	"testing"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/record"
)

type ending struct {
	name, answer string
	award, paid  int64
	note         string
	want         client.Outcome
}

const (
	someHours = `{"hours":53}`
	byDay     = `{"began":{"at_least":"2026-01-14T10:00:00Z","at_most":"2026-01-16T11:59:59Z"},"hours":53}`
)

// endings are the ways in which a question can end. The other SDKs get them from docs/vectors.json.
var endings = []ending{
	{"paid", someHours, 100, 100, "", client.OutcomeAwarded},
	{"paid-before", someHours, 100, 0, "one_authority,already_paid", client.OutcomeAwarded},
	{"over-the-limit", someHours, 100, 0, "", client.OutcomeAwarded},
	{"arrears", someHours, 0, 40, "paid_arrears", client.OutcomeAwarded},
	{"under-the-threshold", someHours, 0, 0, "", client.OutcomeDenied},
	{"a-link-that-never-loaded", someHours, 0, 0, "link_unread", client.OutcomeDenied},
	{"before-the-cover", someHours, 0, 0, "outside_cover", client.OutcomeDenied},
	{"after-its-edition", someHours, 100, 0, "outside_cover", client.OutcomeDenied},
	{"undetermined", "", 0, 0, "", client.OutcomeUnresolved},
	{"no-news", `{"inconclusive":"too_early"}`, 0, 0, "", client.OutcomeUnresolved},
	{"conflict", `{"inconclusive":"sources_conflict"}`, 0, 0, "", client.OutcomeUnresolved},
	{"premature", someHours, 0, 0, "too_early", client.OutcomeUnresolved},
	{"vague", `{"hours":{"over":24}}`, 0, 0, "across_threshold,one_authority", client.OutcomeUnresolved},
	{"partly-paid", `{"hours":{"over":50}}`, 100, 100, "at_least", client.OutcomeUnresolved},
	{"undated", someHours, 0, 0, "incident_undated", client.OutcomeUnresolved},
	{"vaguely-dated", someHours, 100, 0, "sources_gone,beginning_in_doubt", client.OutcomeUnresolved},
	{"a-later-incident", someHours, 0, 0, "began_after_asked", client.OutcomeUnresolved},
	{"not-worked-out", someHours, 0, 0, "not_worked_out", client.OutcomeUnresolved},
	{"a-day-paid-in-full", byDay, 100, 100, "", client.OutcomeAwarded},
	{"a-day-paid-before", byDay, 100, 0, "already_paid", client.OutcomeAwarded},
	{"a-day-at-its-limit", byDay, 100, 40, "any_beginning", client.OutcomeAwarded},
	{"a-day-paid-short-by-rules-4", byDay, 100, 40, "", client.OutcomeUnresolved},
	{"bounds-at-their-limit", `{"hours":{"at_least":53}}`, 100, 40, "", client.OutcomeAwarded},
	{"topped-up", someHours, 100, 40, "paid_difference,any_beginning", client.OutcomeAwarded},
	{"topped-up-by-rules-4", someHours, 100, 40, "paid_difference", client.OutcomeUnresolved},
}

func (e ending) result() *record.Result {
	return &record.Result{
		Question: record.QuestionFor("acme", e.name), Asked: record.Submission{App: "acme", Key: e.name},
		Final: e.answer != "", Answer: []byte(e.answer), Award: e.award, Paid: e.paid, Note: e.note,
	}
}

// Under rules 4, a day that lay across a raise of the limit from 40 was paid 40 of its award of 100, and sealed with no note.
func TestAnOldResultThatWasPaidShortForItsDateIsUnresolved(t *testing.T) {
	if q := client.Sealed(ending{name: "paid-short", answer: byDay, award: 100, paid: 40}.result()); q.Outcome != client.OutcomeUnresolved {
		t.Errorf("it is %s", q.Outcome)
	}
}

// Its policy had one limit all along, and 60 of that was left.
func TestAnOldResultThatOnlyMetItsLimitIsAwarded(t *testing.T) {
	known.Bug(t, "OUTCOME2", "it is unresolved")
	if q := client.Sealed(ending{name: "limited", answer: byDay, award: 100, paid: 60}.result()); q.Outcome != client.OutcomeAwarded {
		t.Errorf("it is %s", q.Outcome)
	}
}

func TestOnlySettledEvidenceDenies(t *testing.T) {
	for _, e := range endings {
		q := client.Sealed(e.result())
		if q.Outcome != e.want {
			t.Errorf("%s: the outcome is %q, want %q", e.name, q.Outcome, e.want)
		}
	}
}

func TestANodeCannotLieAboutAnOutcome(t *testing.T) {
	v := makeVectors(t)
	verifier, _ := client.NewVerifier(v.Network, v.PublicKey)
	for i, q := range v.Outcomes {
		for _, q.Outcome = range []client.Outcome{client.OutcomeAwarded, client.OutcomeDenied, client.OutcomeUnresolved} {
			if err := verifier.Result(&q); errors.Is(err, client.ErrBadProof) == (q.Outcome == endings[i].want) {
				t.Errorf("%s, shown as %s: %v", q.Key, q.Outcome, err)
			}
		}
		q.Outcome = ""
		if err := verifier.Result(&q); err != nil || q.Outcome != endings[i].want {
			t.Errorf("%s, shown with no outcome, has %q: %v", q.Key, q.Outcome, err)
		}
	}
	open := v.Open[1]
	open.Outcome = client.OutcomeDenied
	if open.CheckOpen() == nil || verifier.Open(&open) == nil {
		t.Error("an open question passed with an outcome")
	}
}
