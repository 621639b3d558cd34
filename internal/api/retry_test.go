package api_test

import (
	"encoding/json"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/examples"
	"github.com/tallyhall/tallyhall/internal/certificate"
)

// vague could be on either side of the threshold, so its claim is unresolved.
var vague = strings.Replace(answer, `"hours":53`, `"hours":{"over":24}`, 1)

// longNumber would be rounded by a program that read it as a float.
const longNumber = `{"n":12345678901234567890}`

// A retrying network has the policy "port" of a template, on which a broker may claim too.
type retrying struct {
	*network
	broker string
}

func newRetrying(t *testing.T, name, source string) retrying {
	n := newNetwork(t)
	r := retrying{n, n.enrol("broker")}
	_, err := n.client().Publish(t.Context(), []byte(strings.Replace(source, "name: port_closure", "name: "+name, 1)))
	check(t, err)
	check(t, n.client().Create(t.Context(), name, client.Policy{ID: "port", Params: []byte(strings.Replace(kessa, "150", "1000", 1)), Cover: always, Askers: []string{"broker"}}))
	return r
}

func onALedger(t *testing.T) retrying {
	return newRetrying(t, "by_incident", string(examples.Source("port_closure")))
}

func (r retrying) unresolved(token, key string) string {
	r.say(vague)
	q, err := r.clientWith(token).Ask(r.t.Context(), "port", key, nil, client.WithMetadata([]byte(longNumber)))
	check(r.t, err)
	r.runUntil(q.ID, certificate.Final)
	r.say(answer)
	return q.ID
}

type retried struct {
	Retried, Refused []struct{ ID, Error string }
}

func (r retrying) retry(token string, args ...string) (report retried) {
	r.t.Helper()
	args = append([]string{"questions", "retry", "--json", "--node", r.urls[0], "--node", r.urls[1]}, args...)
	check(r.t, json.Unmarshal([]byte(r.writtenWith(token, &os.Stdout, args...)), &report))
	return report
}

// paid runs the retries to their ends.
func (r retrying) paid(reports ...retried) (total int64, args []string) {
	for _, report := range reports {
		for _, row := range report.Retried {
			r.runUntil(row.ID, certificate.Final)
			q, err := r.client().Get(r.t.Context(), row.ID)
			check(r.t, err)
			if string(q.Metadata) != longNumber {
				r.t.Errorf("a retry has the metadata %s", q.Metadata)
			}
			total, args = total+q.Paid, append(args, string(q.Args))
		}
	}
	return total, args
}

func (r retrying) wantToRetry(token string, want ...string) {
	r.t.Helper()
	if got := ids(r.t.(*testing.T), r.clientWith(token).Questions(r.t.Context(), client.Filter{Contract: "port", ToRetry: true})); !slices.Equal(got, want) {
		r.t.Errorf("it lists %v to retry; want %v", got, want)
	}
}

func (r retrying) wantRefused(report retried, why string) {
	r.t.Helper()
	if len(report.Retried) > 0 || len(report.Refused) != 1 || !strings.Contains(report.Refused[0].Error, why) {
		r.t.Errorf("got %+v; want a refusal with %q", report, why)
	}
}

func TestALossIsPaidOnceHoweverManyRetryIt(t *testing.T) {
	r := onALedger(t)
	first, second := r.unresolved(r.broker, "first"), r.unresolved(r.broker, "second")
	if dry := r.retry(token, "--dry-run"); len(dry.Retried) != 2 || len(r.retry(token, "--cause", "fault").Retried) > 0 {
		t.Errorf("a dry run gives %+v, or a cause picks final answers", dry)
	}
	r.wantToRetry(token, second, first)

	byPayer := r.retry(token)
	r.wantToRetry(token)
	r.wantToRetry(r.broker, second, first)
	byBroker, again := r.retry(r.broker), r.retry(r.broker, first)
	r.wantToRetry(r.broker)
	if len(again.Retried) != 1 || again.Retried[0].ID != client.QuestionID("broker", client.RetryKey(first)) {
		t.Errorf("sent again, it is %+v", again)
	}
	if total, asked := r.paid(byPayer, byBroker); total != 100 || len(asked) != 4 {
		t.Errorf("%d retries were paid %d for a loss of 100", len(asked), total)
	}
	r.wantRefused(r.retry(token, byPayer.Retried[0].ID), "its outcome is awarded")
}

func TestARetryThatIsUnresolvedTakesItsClaimsPlace(t *testing.T) {
	r := onALedger(t)
	r.unresolved(r.broker, "claim")
	r.say(vague)
	first := r.retry(r.broker)
	r.paid(first)
	r.wantToRetry(token, first.Retried[0].ID)
	r.say(answer)
	if total, _ := r.paid(r.retry(r.broker)); total != 100 {
		t.Errorf("the second retry was paid %d", total)
	}
}

func TestARetryAfterAMoveIsHeardUnderEveryEditionThatCouldPay(t *testing.T) {
	for earlier, want := range map[string][]string{
		"offer":   {`{}`, `{"@edition":1}`},
		"keep":    {`{}`, `{"@edition":1}`},
		"replace": {`{}`},
	} {
		t.Run(earlier, func(t *testing.T) {
			r := onALedger(t)
			r.unresolved(r.broker, "claim")
			r.move("move", otherSites(earlier))
			if total, asked := r.paid(r.retry(token)); total != 100 || !slices.Equal(asked, want) {
				t.Errorf("it asked %v, and was paid %d; want %v and 100", asked, total, want)
			}
		})
	}
}

func TestWithNoLedgerARetryMustBeTheSameClaimAndTheOnlyOne(t *testing.T) {
	r := newRetrying(t, "every_time", string(template))
	claim, late := r.unresolved(r.broker, "claim"), r.unresolved(r.broker, "late")
	r.wantRefused(r.retry(token, claim), "only broker")
	if total, _ := r.paid(r.retry(r.broker, claim)); total != 100 {
		t.Errorf("its asker's retry was paid %d", total)
	}
	r.paid(r.retry(r.broker, claim))
	r.expect(0, "GET /v1/questions/totals?contract=port", "", 200, `"paid":100`)

	check(t, r.client().Cancel(t.Context(), "port", "cancel", client.Cancellation{}))
	r.wantRefused(r.retry(r.broker, late), "has changed or ended")
}

func TestAClaimThatAnOutageEndedIsPaidAfterItsCoverHas(t *testing.T) {
	r := newRetrying(t, "impatient", string(examples.Source("port_closure"))+"\npatience: 5s\n")
	r.say("")
	q, err := r.clientWith(r.broker).Ask(t.Context(), "port", "claim", nil, client.WithMetadata([]byte(longNumber)))
	check(t, err)
	r.runUntil(q.ID, certificate.Final)
	r.say(answer)
	check(t, r.client().Cancel(t.Context(), "port", "cancel", client.Cancellation{}))
	if total, _ := r.paid(r.retry(token, "--cause", "fault")); total != 100 {
		t.Errorf("its retry was paid %d", total)
	}
}

func TestAClaimAboutTheTimeOfAskingIsNotRetried(t *testing.T) {
	for _, change := range [][2]string{
		{"answer.hours > params.threshold_hours", `answer.hours > params.threshold_hours && asked > timestamp("2001-01-01T00:00:00Z")`},
		{"{{ params.place }}", "{{ params.place }}, as of {{ today }},"},
	} {
		r := newRetrying(t, "by_clock", strings.Replace(string(template), change[0], change[1], 1))
		claim := r.unresolved(r.broker, "claim")
		if strings.Contains(change[1], "today") { // An award that reads the clock is refused even on the same day.
			r.mu.Lock()
			r.leapt += 24 * time.Hour
			r.append()
			r.mu.Unlock()
		}
		r.wantRefused(r.retry(r.broker, claim), "reads the time of asking")
	}
}
