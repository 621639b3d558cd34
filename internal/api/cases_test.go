package api_test

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/examples"
	"github.com/tallyhall/tallyhall/internal/certificate"
)

// In these stories a claim has retries, or a ruling, and the lists must show what is left to do about its loss.

var tooShort = strings.Replace(answer, `"hours":53`, `"hours":31`, 1)

// withSurveyor has both sides name an adjuster, and returns its token.
func (r retrying) withSurveyor() string {
	surveyor := r.enrol("surveyor")
	for _, side := range []string{token, r.broker} {
		r.run(side, new(client.Contract), "contract", "adjuster", "port", "--name", "surveyor")
	}
	return surveyor
}

func (r retrying) wantToRule(surveyor string, want ...string) {
	r.t.Helper()
	if got := ids(r.t.(*testing.T), r.clientWith(surveyor).Questions(r.t.Context(), client.Filter{ToRule: true})); !slices.Equal(got, want) {
		r.t.Errorf("it lists %v to rule on; want %v", got, want)
	}
}

// move has the payer move the policy, and the broker consent if it must.
func (r retrying) move(key string, move client.Move) {
	r.t.Helper()
	move.Propose = true
	check(r.t, r.client().Move(r.t.Context(), "port", key, move))
	if policy, _ := r.client().Contract(r.t.Context(), "port"); policy.Proposed != nil {
		check(r.t, r.clientWith(r.broker).Move(r.t.Context(), "port", key, move))
	}
}

func otherSites(earlier string) client.Move {
	return client.Move{Params: []byte(`{"sites":["http://c.example","http://d.example"]}`), Earlier: earlier}
}

func retryOf(app, claim string) string { return client.QuestionID(app, client.RetryKey(claim)) }

func TestAClaimLeavesTheAdjustersListOnceARetryHasResolvedIt(t *testing.T) {
	for name, c := range map[string]struct {
		found     string
		byPayer   bool
		afterKeep bool
	}{
		"it is denied":         {found: tooShort},
		"it is paid":           {found: answer},
		"the payer retries it": {found: tooShort, byPayer: true},
		"its edition is kept":  {found: tooShort, afterKeep: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := onALedger(t)
			surveyor, claim := r.withSurveyor(), r.unresolved(r.broker, "claim")
			if c.afterKeep {
				r.move("keep", otherSites("keep"))
			}
			r.wantToRule(surveyor, claim)
			r.say(c.found)
			r.paid(r.retry(map[bool]string{true: token, false: r.broker}[c.byPayer], claim))
			r.wantToRule(surveyor)
		})
	}
}

func TestAClaimAndItsRetriesAreOnTheAdjustersListOnce(t *testing.T) {
	r := onALedger(t)
	surveyor, claim := r.withSurveyor(), r.unresolved(r.broker, "claim")
	r.say(vague)
	r.paid(r.retry(r.broker, claim))
	r.wantToRule(surveyor, retryOf("broker", claim))
	r.paid(r.retry(token, claim))
	r.wantToRule(surveyor, retryOf("acme", claim))
	r.say(tooShort)
	r.paid(r.retry(r.broker, retryOf("broker", claim)))
	r.wantToRule(surveyor)
}

func TestAPayerCannotTakeAClaimOffTheAdjustersListByAnotherQuestion(t *testing.T) {
	for name, deny := range map[string]func(r retrying, claim string) string{
		"it has other args": func(r retrying, claim string) string {
			q, err := r.client().Ask(r.t.Context(), "port", client.RetryKey(claim), json.RawMessage(`{"incident":"other"}`))
			check(r.t, err)
			return q.ID
		},
		"it is under the payer's new sources": func(r retrying, claim string) string {
			r.move("offer", otherSites("offer"))
			q, err := r.client().Ask(r.t.Context(), "port", client.RetryKey(claim), nil)
			check(r.t, err)
			return q.ID
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := onALedger(t)
			surveyor, claim := r.withSurveyor(), r.unresolved(r.broker, "claim")
			r.say(tooShort)
			r.runUntil(deny(r, claim), certificate.Final)
			r.wantToRule(surveyor, claim)
		})
	}
}

func TestAClaimIsToRetryAgainIfItsRulingIsRefuted(t *testing.T) {
	r := onALedger(t)
	surveyor, claim := r.withSurveyor(), r.unresolved(r.broker, "claim")
	other, err := r.clientWith(r.broker).Ask(t.Context(), "port", "other", json.RawMessage(`{"incident":"other"}`))
	check(t, err)
	r.runUntil(other.ID, certificate.Accepted)
	ruling, err := r.clientWith(surveyor).Adjust(t.Context(), claim, json.RawMessage(facts))
	check(t, err)
	r.say(tooShort)
	_, err = r.client().Appeal(t.Context(), other.ID, "appeal", "The papers have corrected it.")
	check(t, err)
	r.runUntil(ruling.ID, certificate.Final)
	if ruling, err = r.client().Get(t.Context(), ruling.ID); err != nil || ruling.Cause != "refuted" {
		t.Fatalf("the ruling is %+v: %v", ruling, err)
	}
	r.wantToRetry(r.broker, claim)
}

// The claim is made under a meaner offer, which the payer then keeps. The first edition owes the loss.
func TestARetryAfterAKeepReachesTheEditionThatOwes(t *testing.T) {
	r := onALedger(t)
	mean := strings.NewReplacer("name: port_closure", "name: mean", "answer.hours > params.threshold_hours", "answer.hours > 100.0")
	_, err := r.client().Publish(t.Context(), []byte(mean.Replace(string(examples.Source("port_closure")))))
	check(t, err)
	r.move("offer", client.Move{Template: "mean"})
	claim := r.unresolved(token, "claim")
	r.move("keep", otherSites("keep"))
	r.paid(r.retry(r.broker, claim))
	r.runUntil(client.QuestionID("tallyhall:watch", retryOf("broker", claim)+"/edition-1"), certificate.Final)
	r.expect(0, "GET /v1/questions/totals?contract=port", "", 200, `"paid":100`)
}

// Only the kept edition can pay the loss, so its question must stay in sight whatever the new sources say.
func TestARetryThatIsUnresolvedUnderAKeptEditionIsToRetry(t *testing.T) {
	r := onALedger(t)
	claim := r.unresolved(token, "claim")
	r.move("keep", otherSites("keep"))
	r.say(vague)
	r.paid(r.retry(token, claim))
	kept := client.QuestionID("acme", client.RetryKey(claim)+"/edition-1")
	if listed := ids(t, r.client().Questions(t.Context(), client.Filter{ToRetry: true})); !slices.Contains(listed, kept) {
		t.Fatalf("it lists %v to retry, and not %s", listed, kept)
	}
	r.say(answer)
	if total, asked := r.paid(r.retry(token, kept)); total != 100 || !slices.Equal(asked, []string{`{"@edition":1}`}) {
		t.Errorf("it asked %v, and was paid %d", asked, total)
	}
}

func TestWithNoIncidentNoRetryGoesToAnEditionThatHasEnded(t *testing.T) {
	r := newRetrying(t, "every_time", string(template))
	claim := r.unresolved(r.broker, "claim")
	r.move("keep", otherSites("keep"))
	r.wantRefused(r.retry(r.broker, claim), "has changed or ended")
}
