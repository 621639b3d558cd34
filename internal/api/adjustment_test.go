package api_test

import (
	"encoding/json"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/certificate"
)

// facts are those of a closure that pays, and that began long before the one which the sites report.
const facts = `{"closed":true,"began":"2001-01-01","hours":53}`

func (r retrying) run(token string, into any, args ...string) {
	r.t.Helper()
	out := r.writtenWith(token, &os.Stdout, append(args, "--json", "--node", r.urls[0], "--node", r.urls[1])...)
	if err := json.Unmarshal([]byte(out), into); err != nil {
		r.t.Fatalf("%v gave %q: %v", args, out, err)
	}
}

func (r retrying) ruled(surveyor, claim string) *client.Question {
	r.t.Helper()
	var ruling client.Question
	r.run(surveyor, &ruling, "adjust", claim, facts, "--reason", "From the port's log.")
	r.runUntil(ruling.ID, certificate.Final)
	q, err := r.clientWith(r.broker).Get(r.t.Context(), ruling.ID)
	check(r.t, err)
	return q
}

func TestAnAdjusterIsNamedAndRulesByTheCommand(t *testing.T) {
	r := onALedger(t)
	surveyor, claim := r.enrol("surveyor"), r.unresolved(r.broker, "claim")
	wantToRule := func(want ...string) {
		t.Helper()
		if got := ids(t, r.clientWith(surveyor).Questions(t.Context(), client.Filter{ToRule: true})); !slices.Equal(got, want) {
			t.Errorf("it lists %v to rule on; want %v", got, want)
		}
	}
	var policy client.Contract
	r.run(token, &policy, "contract", "adjuster", "port", "--name", "surveyor")
	r.expect(0, "GET /v1/questions/"+claim, "", 403, "parties", bearer(surveyor))
	wantToRule()
	if r.run(r.broker, &policy, "contract", "adjuster", "port", "--name", "surveyor"); policy.Adjuster != "surveyor" {
		t.Fatalf("the policy is %+v", policy)
	}
	wantToRule(claim)
	r.expect(0, "GET /v1/contracts/port/rights", "", 200, `{"may_ask":false,"may_appeal":false,"may_rule":true}`, bearer(surveyor))

	ruling := r.ruled(surveyor, claim)
	if ruling.Paid != 100 || !ruling.IsAdjusted() || ruling.RulingOf() != claim || string(ruling.Metadata) != longNumber {
		t.Errorf("the ruling is %+v", ruling)
	}
	wantToRule()
	r.wantToRetry(r.broker)
	r.expect(0, "GET /v1/questions/"+ruling.ID+"/statements", "", 200, "From the port's log.", bearer(r.broker))
	r.expect(0, "GET /v1/questions/"+ruling.ID+"/record", "", 200, "the policy’s adjuster, and not its sources")
	for id, want := range map[string]string{claim: "It has had a ruling", ruling.ID: "a ruling by surveyor"} {
		if story := r.writtenWith(token, &os.Stdout, "explain", id, "--node", r.urls[0], "--node", r.urls[1]); !strings.Contains(story, want) {
			t.Errorf("its story lacks %q:\n%s", want, story)
		}
	}
	if total, _ := r.paid(r.retry(r.broker, claim)); total != 0 {
		t.Errorf("the true claim was paid %d beside a misdated ruling", total)
	}

	var signed struct{ Waiting []string }
	for signer, waiting := range []int{1, 0} {
		if r.run([]string{token, r.broker}[signer], &signed, "questions", "date", claim, "2001-01-01"); len(signed.Waiting) != waiting {
			t.Errorf("the date waits for %v", signed.Waiting)
		}
	}
	if dated := r.ruled(surveyor, claim); dated.Paid != 100 { // Both sides now say that it was another closure.
		t.Errorf("with a signed date, the ruling is %+v", dated)
	}

	var total *client.AuditTotal
	for line, err := range r.client().Audit(t.Context(), time.Time{}, time.Time{}) {
		check(t, err)
		total = line.Total
	}
	if len(total.Ruled) != 1 || total.Ruled[0].Payments != 2 || total.Ruled[0].Amount.Int64() != 200 || total.Paid[0].Amount.Int64() != 200 {
		t.Errorf("the audit's total is %+v", total)
	}
}

func TestOneAnswerRulesOnEveryClaimThatAskedTheSame(t *testing.T) {
	r := onALedger(t)
	surveyor := r.enrol("surveyor")
	r.say(vague)
	var claims []string
	for id, params := range map[string]string{"one": kessa, "two": strings.Replace(kessa, "150", "900", 1), "apart": strings.Replace(kessa, `"kessa"`, `"dover"`, 1)} {
		check(t, r.client().Create(t.Context(), "by_incident", client.Policy{ID: id, Params: []byte(params), Cover: always, Adjuster: "surveyor"}))
		q, err := r.client().Ask(t.Context(), id, id, nil)
		check(t, err)
		claims = append(claims, q.ID)
	}
	for _, id := range claims {
		r.runUntil(id, certificate.Final)
	}
	var report struct {
		Ruled, Refused []struct{ ID, Contract string }
	}
	for _, flags := range [][]string{{"--dry-run"}, nil} {
		r.run(surveyor, &report, append([]string{"adjust", client.QuestionID("acme", "one"), facts, "--alike"}, flags...)...)
		if len(report.Ruled) != 2 || report.Ruled[1].Contract != "two" || len(report.Refused) > 0 || (report.Ruled[1].ID == "") != (flags != nil) {
			t.Fatalf("with %v, it reports %+v", flags, report)
		}
	}
	r.runUntil(report.Ruled[1].ID, certificate.Final)
	r.expect(0, "GET /v1/questions/totals?contract=two", "", 200, `"paid":100`)
}

func TestOneAnswerClearsAClaimAndItsRetryFromTheAdjustersList(t *testing.T) {
	r := onALedger(t)
	surveyor := r.enrol("surveyor")
	for _, side := range []string{token, r.broker} {
		r.run(side, new(client.Contract), "contract", "adjuster", "port", "--name", "surveyor")
	}
	claim := r.unresolved(r.broker, "claim")
	r.say(vague)
	r.paid(r.retry(r.broker))
	var report struct{ Ruled []struct{ ID string } }
	r.run(surveyor, &report, "adjust", claim, facts, "--alike")
	for _, ruling := range report.Ruled {
		r.runUntil(ruling.ID, certificate.Final)
	}
	r.expect(0, "GET /v1/questions/totals?contract=port", "", 200, `"paid":100`)
	if left := ids(t, r.clientWith(surveyor).Questions(t.Context(), client.Filter{ToRule: true})); len(left) > 0 && !t.Failed() {
		t.Errorf("after %d rulings on one loss, the adjuster's list still has %v", len(report.Ruled), left)
	}
}

func TestAKeyThatMayOnlyAskRulesOnNothing(t *testing.T) {
	r := onALedger(t)
	check(t, r.client().Create(t.Context(), "by_incident", client.Policy{ID: "own", Params: []byte(kessa), Cover: always, Adjuster: "acme"}))
	r.say(vague)
	claim, err := r.client().Ask(t.Context(), "own", "claim", nil)
	check(t, err)
	r.runUntil(claim.ID, certificate.Final)
	var clerk struct{ Token string }
	r.run(token, &clerk, "token", "create", "clerk", "--scope", "read,ask")
	if _, err := r.clientWith(clerk.Token).Adjust(t.Context(), claim.ID, json.RawMessage(facts)); err == nil || !strings.Contains(err.Error(), "manage") {
		t.Errorf("a clerk's ruling got %v", err)
	}
}

func TestAClaimIsStillToRetryIfItsRulingIsUnresolved(t *testing.T) {
	for name, c := range map[string]struct {
		before func(r retrying, surveyor string)
		paid   int64
	}{
		"it is paid in part, by the lesser of two terms": {func(r retrying, _ string) {
			r.run(token, new(client.Contract), "contract", "amend", "port", `{"payout":200}`)
			r.set(0, func(*node) { r.leapt += 51 * time.Hour }) // until the amendment is in force
		}, 100},
		"it is paid nothing, since an earlier ruling may be about the same loss": {func(r retrying, surveyor string) {
			r.ruled(surveyor, r.unresolved(r.broker, "first"))
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			r := onALedger(t)
			surveyor := r.enrol("surveyor")
			for _, side := range []string{token, r.broker} {
				r.run(side, new(client.Contract), "contract", "adjuster", "port", "--name", "surveyor")
			}
			c.before(r, surveyor)
			claim := r.unresolved(r.broker, "claim")
			if ruling := r.ruled(surveyor, claim); ruling.Outcome != client.OutcomeUnresolved || ruling.Paid != c.paid {
				t.Fatalf("the ruling is %+v", ruling)
			}
			r.wantToRetry(r.broker, claim)
			if total, asked := r.paid(r.retry(r.broker)); total != 0 || len(asked) == 0 {
				t.Errorf("%d retries were paid %d beside the ruling", len(asked), total)
			}
			// It has found a loss within the ruled time, so it is in doubt too, and takes its claim's place.
			r.wantToRetry(r.broker, client.QuestionID("broker", client.RetryKey(claim)))
		})
	}
}
