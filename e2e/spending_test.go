package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/lab/dev"
)

func TestAnApplicationSeesAndCapsItsSpending(t *testing.T) {
	sideBySide(t)
	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	defer cancel()
	l := lab{t, start(t), ctx}
	try := exec.CommandContext(ctx, program, "contract", "try", "../examples/port_closure.yaml", "--input-price", "1", "--output-price", "5")
	l.expectOutput(try, 0, "a question that pays", "30 days of watching", "which cost")
	l.insurePort("port_closure", "tarn")
	l.report(closure("tarn", "gale", 31), closure("tarn", "storm", 60))
	l.check(l.Client.SetCap(ctx, client.Cap{Monthly: 1e9}))

	first, _ := l.expectFinal(l.ask("tarn", "gale"), 0, 0)
	spent := l.expectAllTokensAccountedFor()
	if totals, err := l.Client.Totals(ctx, client.Filter{}); err != nil || totals.Tokens != first.Tokens || first.Tokens.Input == 0 || first.Tokens.Output == 0 {
		t.Errorf("the question cost %+v, and the totals are %+v, %v", first.Tokens, totals, err)
	}
	t.Logf("the question shows %+v, and the application %+v", first.Tokens, spent.Total)

	// The cap falls while a question is open.
	open := l.ask("tarn", "storm")
	l.expectOutput(l.tallyhall("app", "cap", "--monthly", "1"), 0, "this month")
	l.expectCapped("before")
	l.ask("tarn", "storm") // A repeat is no new question.
	l.expectFinal(open, 100, 100)

	holder, err := client.New(client.Config{Nodes: l.Cluster.URLs(), Token: l.Info.ClaimantToken, Network: l.Info.Network, PublicKey: l.Info.PublicKey})
	l.check(err)
	claim, err := holder.Decide(ctx, dev.Contract, "by-the-holder", nil)
	l.check(err)
	after := l.expectAllTokensAccountedFor()
	if claim.Paid == 0 || after.Total.Input <= spent.Total.Input {
		t.Errorf("at the cap, the holder was paid %d, and the bill went from %+v to %+v", claim.Paid, spent.Total, after.Total)
	}

	// One validator restarts from its disk, and another from its peers.
	for i, wipe := range []bool{false, true} {
		node := l.Cluster.Node(i)
		node.Kill()
		if wipe {
			l.check(node.Wipe())
		}
		l.check(node.Start())
		l.check(node.WaitReady(ctx))
		alone, err := client.New(client.Config{Nodes: l.Cluster.URLs()[i : i+1], Token: l.Info.Token})
		l.check(err)
		if again, err := alone.Spending(ctx); err != nil || again.Total.Input < after.Total.Input || again.Cap != after.Cap {
			t.Errorf("validator %d has %+v, %v; want %+v", i, again, err, after)
		}
	}
	l.expectCapped("after")

	l.expectOutput(l.tallyhall("app", "cap", "--none"), 0, "in all")
	l.expectFinal(l.ask("tarn", "fog"), 0, 0)
	l.expectAllTokensAccountedFor()
	l.expectOutput(l.tallyhall("app", "spending", "--input-price", "1", "--output-price", "5"), 0, "COST", "0.0")
}

func (l lab) tallyhall(args ...string) *exec.Cmd {
	return exec.CommandContext(l.ctx, program, append(args, "--dir", l.Cluster.Dir)...)
}

// expectCapped looks at a refusal through the SDK, and then as it is on the wire.
func (l lab) expectCapped(key string) {
	l.Helper()
	spent, err := l.Client.Spending(l.ctx)
	l.check(err)
	if spent.Month.Input == 0 {
		l.Skip("a month has just ended, and the cap has lifted")
	}
	_, err = l.Client.Ask(l.ctx, "tarn", key, nil)
	problem, _ := errors.AsType[*client.Problem](err)
	if problem == nil || problem.Code != client.CodeCapReached || problem.RetryAfterS < 1 || spent.CappedUntil.IsZero() {
		l.Fatalf("at the cap, asking gave %v, and the spending is %+v", err, spent)
	}
	for status := http.StatusServiceUnavailable; status == http.StatusServiceUnavailable; {
		request, err := http.NewRequestWithContext(l.ctx, http.MethodPost, l.Info.Nodes[0].URL+"/v1/contracts/tarn/questions", strings.NewReader(`{"args":{}}`))
		l.check(err)
		request.Header = http.Header{"Authorization": {"Bearer " + l.Info.Token}, "Idempotency-Key": {key}, "Content-Type": {"application/json"}}
		response, err := http.DefaultClient.Do(request)
		l.check(err)
		response.Body.Close()
		status = response.StatusCode
		if status != http.StatusServiceUnavailable && (status != http.StatusPaymentRequired || response.Header.Get("Retry-After") == "") {
			l.Fatalf("got %s, %v", response.Status, response.Header)
		}
	}
}

// expectAllTokensAccountedFor waits until the application's bill, the validators' reports and a node's
// metrics agree. They must come to what the provider served, but for a few probes and replies that nobody waited for.
func (l lab) expectAllTokensAccountedFor() *client.Spending {
	l.Helper()
	metric := regexp.MustCompile(`(?m)^tallyhall_application_tokens_total\{app="` + l.Info.App + `",kind="input"\} (.+)$`)
	var earlier client.Tokens
	for state := ""; ; time.Sleep(5 * time.Second) {
		if l.ctx.Err() != nil {
			l.Fatal(state)
		}
		spent, err := l.Client.Spending(l.ctx)
		l.check(err)
		validators, err := l.Client.Validators(l.ctx)
		l.check(err)
		var reported client.Tokens
		for _, v := range validators {
			reported = reported.Plus(v.Tokens)
		}
		var shown float64
		if found := metric.FindSubmatch(l.fetch(l.Info.Nodes[3].Metrics)); found != nil {
			shown, _ = strconv.ParseFloat(string(found[1]), 64)
		}
		served, billed := l.World.Stats().Tokens, spent.Total.Input+spent.Total.Output
		state = fmt.Sprintf("the provider served %d tokens; the bill is %d, %+v; validators report %+v; the metric is %v", served, billed, spent.Total, reported, shown)
		if spent.Total == earlier && reported == earlier && uint64(shown) == earlier.Input && billed <= served && billed >= served*3/4 {
			l.Log(state)
			return spent
		}
		earlier = spent.Total
	}
}
