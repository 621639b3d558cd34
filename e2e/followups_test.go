package e2e

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/lab/world"
)

var retriedPolicies = flag.Int("retry.policies", 60, "how many policies TestUndeterminedClaimsAreRetriedAndAdjusted sweeps")

const strikeFacts = `{"began":"2025-03-01T06:00:00Z","hours":72}`

// A book's feeds are dead. Most of it is moved and retried, and an adjuster rules on the rest. It also measures a book of any size:
//
//	go test ./e2e -run RetriedAndAdjusted -v -retry.policies 5000
func TestUndeterminedClaimsAreRetriedAndAdjusted(t *testing.T) {
	sideBySide(t)
	const feed, living = `{"strike":` + strikeFacts + `}`, `{"feeds":["http://three.example","http://four.example"]}`
	l := startFour(t, 4*time.Second, map[string]string{"one.example/north.json": "Closed", "two.example/north.json": "Closed", "three.example/north.json": feed, "four.example/north.json": feed})
	ids, book := []string{"ruled", "desk-ruled", "desk-retried"}, *retriedPolicies
	for i := range book {
		ids = append(ids, fmt.Sprint("book-", i))
	}
	var policies []client.Policy
	for _, id := range ids {
		policies = append(policies, client.Policy{ID: id, Params: []byte(`{"feeds":["http://one.example","http://two.example"],"port":"north","hours":24}`), Cover: client.Cover{From: world.Dawn}})
	}
	_, err := l.Client.Publish(l.ctx, []byte(strikeCover+"patience: 3s\n"))
	l.check(errors.Join(err, l.Client.Create(l.ctx, "strike", policies...), l.Client.StartSweep(l.ctx, "ruled", "march", nil)))
	l.awaitTotals(client.Filter{Unresolved: true, Cause: "fault"}, len(ids), 0)
	claim := func(policy string) string { return client.QuestionID(l.Info.App, "march/"+policy) }

	keyFile := filepath.Join(t.TempDir(), "key")
	key, err := exec.CommandContext(l.ctx, program, "app", "keygen", keyFile).Output()
	l.check(err)
	l.ran("app", "enrol", "surveyor", strings.TrimSpace(string(key)))
	asAdjuster := func(args ...string) string { return l.ran(append(args, "--app", "surveyor", "--key-file", keyFile)...) }
	l.says(l.ran("contract", "adjuster", "--template", "strike", "--name", "surveyor"), fmt.Sprint(len(ids), " changed"))
	l.ran("contract", "move", "--prefix", "book-", living)
	l.ran("contract", "move", "desk-retried", living)

	asAdjuster("adjust", claim("ruled"), strikeFacts, "--reason", "I saw the pickets.")
	ruling := client.QuestionID("surveyor", claim("ruled")+"/ruling")
	l.ran("appeal", ruling, "We saw none.")
	t.Run("at the desk", func(t *testing.T) {
		needBrowser(t)
		var made struct{ Token string }
		l.check(json.Unmarshal([]byte(asAdjuster("token", "create", "desk", "--scope", "read,ask", "--json")), &made))
		followUpsAtTheDesk(lab{t, l.Dev, l.ctx}, made.Token, claim("desk-ruled"), claim("desk-retried"))
	})
	if t.Failed() {
		return
	} else if findBrowser() == "" {
		asAdjuster("adjust", claim("desk-ruled"), strikeFacts)
		l.ran("questions", "retry", claim("desk-retried"))
	}

	l.says(l.ran("questions", "retry", "--dry-run"), fmt.Sprint(book, " would be retried"))
	for range 2 { // as if a run had been killed, and had got so far
		l.says(l.ran("questions", "retry", claim("book-0"), claim("book-1")), "2 retried")
	}
	l.Cluster.Node(3).Kill()
	l.check(l.Cluster.Node(3).Start())
	began := time.Now()
	l.says(l.ran("questions", "retry", "--template", "strike"), fmt.Sprint(book-2, " retried"))
	t.Logf("%d claims took %v to retry", book-2, time.Since(began).Round(time.Millisecond))
	l.says(l.ran("questions", "retry", "--json"), `"retried":[]`)
	l.awaitTotals(client.Filter{Status: client.Final}, len(ids), 100*len(ids))
	l.awaitTotals(client.Filter{}, 2*len(ids), 100*len(ids))
	l.awaitTotals(client.Filter{Unresolved: true}, 0, 0)

	l.check(l.Cluster.WaitReady(l.ctx))
	found, err := l.Client.From(3).FollowUps(l.ctx, claim("ruled"))
	if l.check(err); *found != (client.FollowUps{Ruling: ruling}) {
		t.Errorf("the node that restarted gives %+v", found)
	}
	l.says(l.ran("explain", claim("book-2")), "it was retried as "+client.QuestionID(l.Info.App, claim("book-2")+"/retry"))
	l.says(l.ran("explain", ruling), "I saw the pickets.", "surveyor rules "+strikeFacts+", worth 100", "the adjuster's answer stands")
	l.says(l.fed(l.ran("export", ruling), "verify", "-"), "paid 100", "adjusted, a ruling on "+claim("ruled"), "were worked out again")
	l.says(l.fed(asAdjuster("adjust", claim("ruled"), strikeFacts, "--reason", "I saw the pickets.", "--json"), "verify", "-"), "the network took surveyor's ask", "paid 100")
}

func followUpsAtTheDesk(l lab, adjustersToken, toRule, toRetry string) {
	b := l.signIn(l.Info.Nodes[0].URL, adjustersToken)
	b.visit("queues")
	b.see("march/")
	b.visit("claims/" + toRule)
	b.tabTo("Rule on it…")
	b.press("\r")
	b.see("Rule on this claim")
	b.eval(`document.activeElement.value = "2025-03-01T06:00", document.querySelector("#ruling [name='args.hours']").focus()`)
	b.look("ruling")
	b.press("72\tThe union confirms it.\t\r")
	b.see("This is the adjuster’s ruling", "Paid 100: the adjuster finds", "The union confirms it.", "Proof checked")
	b.look("adjusted")

	b = l.signIn(l.Info.Nodes[1].URL, l.Info.Token)
	b.visit("claims?show=unresolved&policy=desk-retried")
	b.tabTo("Retry all…")
	b.press("\r")
	b.see("This retries 1 claim.")
	b.press("\r")
	b.see("This is a retry of")
	b.visit("claims/" + toRetry)
	b.tabTo("retried")
	b.press("\r")
	b.see("This is a retry of", "Paid 100", "Proof checked")
}

// ran runs a command that must succeed, and returns what it printed.
func (l lab) ran(args ...string) string { l.Helper(); return l.fed("", args...) }

func (l lab) fed(input string, args ...string) string {
	l.Helper()
	var complaint strings.Builder
	command := l.tallyhall(args...)
	command.Stdin, command.Stderr = strings.NewReader(input), &complaint
	output, err := command.Output()
	if err != nil {
		l.Fatalf("tallyhall %s: %v\n%s%s", strings.Join(args, " "), err, output, &complaint)
	}
	return string(output)
}

func (l lab) says(output string, want ...string) {
	l.Helper()
	for _, text := range want {
		if !strings.Contains(output, text) {
			l.Errorf("want %q in:\n%s", text, output)
		}
	}
}

// awaitTotals waits until a filter picks so many questions.
func (l lab) awaitTotals(f client.Filter, count, paid int) {
	l.Helper()
	for {
		totals, err := l.Client.Totals(l.ctx, f) // It waits for the log.
		if l.check(err); totals.Count < count {
			continue
		}
		if totals.Count > count || totals.Paid.Int64() != int64(paid) {
			l.Fatalf("want %d, which paid %d; the totals of %+v are %+v", count, paid, f, totals)
		}
		return
	}
}
