package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/examples"
	"github.com/tallyhall/tallyhall/internal/lab/saved"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/upgrade"
)

// scripts/upgrade/rules5.py made the specimen. Validator 2 takes part from a backup in a folder, which was made after the stop.
// Validator 3 has lost everything, and joins afterward from a backup in a file, which was made earlier while it ran.
func TestAnUpgradeFromRules5KeepsTheBook(t *testing.T) {
	sideBySide(t)
	n := unpackSpecimen(t, "rules-5")
	n.check(os.RemoveAll(n.path("node2", "data")))
	n.run("restore node2-backup --dir node2", "first run tallyhall upgrade")
	settings := n.read(n.path("node3", home.SettingsFile))
	n.check(os.RemoveAll(n.path("node3")))
	n.run("restore node3.tar.zst --dir node3", "first run tallyhall upgrade")
	n.check(os.WriteFile(n.path("node3", home.SettingsFile), settings, 0o600))

	n.keepsTheBookAndItsMoves()
}

func TestATrialNamesThePoliciesThatMendedRulesTreatDifferently(t *testing.T) {
	sideBySide(t)
	n := unpackSpecimen(t, "rules-5")
	n.run("upgrade --dry-run --dir node0", "Check their params.\n  rewritten of demo")
	out, err := n.command("upgrade --dry-run --dir node0 --json").Output()
	n.check(err)
	var report upgrade.Report
	n.check(json.Unmarshal(out, &report))
	needsMove := func(c upgrade.Concern) bool { return c.NeedsMove != "" }
	if report.NotQuiet != "" || !report.Closed || report.Pending != 2 || report.Accepted != 10 || slices.ContainsFunc(report.Concerns, needsMove) {
		n.Errorf("the dry run says %s", out)
	}
	for words, want := range map[string]string{"Check their params": "[rewritten]"} {
		var named []string
		for _, c := range report.Concerns {
			if slices.ContainsFunc(c.Mended, func(notice string) bool { return strings.Contains(notice, words) }) {
				named = append(named, c.Policy)
			}
		}
		if fmt.Sprint(named) != want {
			n.Errorf("the notice with %q names %v", words, named)
		}
	}
}

func TestAnUpgradeKeepsWhatCameWithRules5(t *testing.T) {
	sideBySide(t)
	n := unpackSpecimen(t, "rules-5")
	n.World.AddSaved(saved.Pages{examples.Pages}) // which brings the model that answers one-off questions
	n.all("upgrade shared", "Upgraded", "node0", "node1", "node2", "node3")
	n.startOnly(0, 1, 2, 3)
	for _, order := range []string{"open network", "resume demo"} {
		n.all("emergency "+order, "in force", "node0", "node1", "node2")
	}

	n.noVoteIsLostFromTheTimesheet()
	n.laterExportsVerify()
	n.laterLossesAreNotPaidAgain()
	n.theSignedDateCounts()
	n.laterQuestionsEnd()
	if status := n.call(0, "limited", "/v1/contracts/p0", "", "", new(any)); status/100 != 4 {
		n.Errorf("a token for the policies under eu/ got %d for another", status)
	}
	for _, file := range []string{"audit.jsonl", n.auditAgain()} {
		n.run(fmt.Sprintf("verify %s --network %s --public-key %s", file, n.Network, n.PublicKey), "proved")
	}
}

type timesheet struct {
	Month      string
	Validators []struct{ Votes int }
}

func (n *oldNetwork) noVoteIsLostFromTheTimesheet() {
	var now timesheet
	n.call(0, "demo", "/v1/validators/timesheet?month="+n.Timesheet.Month, "", "", &now)
	for v, was := range n.Timesheet.Validators {
		if v >= len(now.Validators) || now.Validators[v].Votes < was.Votes {
			n.Fatalf("the timesheet was %+v, and is %+v", n.Timesheet, now)
		}
	}
}

// auditAgain saves all results from the network's start, across the upgrade.
func (n *oldNetwork) auditAgain() (file string) {
	audit := n.command(fmt.Sprintf("audit again.jsonl --node %s --network %s --public-key %s", n.Cluster.Node(0).URL, n.Network, n.PublicKey))
	audit.Env = append(audit.Env, "TALLYHALL_TOKEN="+n.Tokens["demo"])
	if out, err := audit.CombinedOutput(); err != nil {
		n.Fatalf("an audit across the upgrade: %v: %s", err, out)
	}
	return "again.jsonl"
}

func (n *oldNetwork) laterQuestionsEnd() {
	for _, name := range []string{"one-off-lasting", "odd-args-lasting"} {
		id := n.Named[name]
		var reply any
		if status := n.call(0, "demo", "/v1/questions/"+id+"/appeals", "later", `{"reason": "Look again.", "overturns": 0}`, &reply); status != http.StatusAccepted {
			n.Fatalf("an appeal of %s got %v", name, reply)
		}
		q := n.await(id, "accepted")
		for ; q.Status == client.Accepted && q.AppealsHeard == 0; q = n.await(id, "accepted") {
			time.Sleep(50 * time.Millisecond)
		}
		if q.Status != client.Accepted || q.Position != 1 {
			n.Errorf("after its appeal, %s is %s at position %d: %s", name, q.Status, q.Position, q.Reason)
		}
	}
	for _, name := range []string{"one-off-slow", "miscased-slow", "ruling-slow"} {
		if q := n.await(n.Named[name], "final"); q.Outcome != client.OutcomeAwarded || name == "ruling-slow" && q.Paid != 100 {
			n.Errorf("%s is %s, with %s, and paid %d", name, q.Status, q.Answer, q.Paid)
		}
	}
	for _, name := range []string{"one-off-slow", "ruling-slow"} {
		n.verifies(n.exported(n.Named[name]), "is final")
	}
}

func (n *oldNetwork) laterLossesAreNotPaidAgain() {
	reports := closure("ruled", "latest", 70)
	reports.Began = time.Date(2025, 6, 1, 6, 0, 0, 0, time.UTC)
	n.check(n.World.Post(reports))
	reports.Place = "retried"
	n.report(reports)
	claims := map[string]string{}
	for _, policy := range []string{"ruled", "retried", "eu%2Feuros", "odd-args"} {
		claims[policy] = n.claim(policy, fmt.Sprint("once-more-", len(claims)), `{"args": {}}`)
	}
	rewritten := n.claim("rewritten", "rewritten", `{"args": {}}`)
	for policy, id := range claims {
		if q := n.await(id, "final"); q.Status != client.Final || q.Award != 100 || q.Paid != 0 || (q.Currency == "EUR") != (policy == "eu%2Feuros") {
			n.Errorf("a claim for the loss that %s had been paid is %+v", policy, q)
		}
	}
	if q := n.await(rewritten, "final"); q.Status != client.Final || q.Paid != 120 {
		n.Errorf("a claim under params that have a member twice is %+v", q)
	}
}

// A claim can be ruled on for a year, so what must happen depends on the specimen's age. Near that day, either will do.
func (n *oldNetwork) theSignedDateCounts() {
	const day = 24 * time.Hour
	claim := n.await(n.Named["dated"], "final")
	ruling := fmt.Sprintf(`{"args": {"@ruling": {"claim": %q, "asked_at": %q, "answer": {"closed": true, "began": "2025-06-01", "hours": 53}}}}`,
		claim.ID, claim.AskedAt.Format(time.RFC3339Nano))
	var q client.Question
	var reply json.RawMessage
	status, age := n.call(0, "surveyor", "/v1/contracts/dated/questions", "ruling", ruling, &reply), time.Since(claim.AskedAt)
	if status != http.StatusAccepted && age > 364*day {
		return
	}
	if n.check(json.Unmarshal(reply, &q)); status != http.StatusAccepted || age > 367*day {
		n.Fatalf("a ruling on a claim that is %v old got %s", age, reply)
	}
	if q = n.await(q.ID, "final"); q.Paid != 100 || bytes.Contains(q.Answer, []byte("2025-01-01")) { // With no date, the loss would count from the start of cover.
		n.Errorf("a ruling with a signed date is %+v, with %s", q, q.Answer)
	}
}

func (n *oldNetwork) laterExportsVerify() {
	var transcripts int
	for name, text := range n.LaterExports {
		export := []byte(text)
		if name == "miscased" { // Parsers differ on what it asked.
			continue
		}
		n.verifies(export, "is final")
		var was, now any
		n.check(json.Unmarshal(export, &was))
		n.call(0, "demo", "/v1/questions/"+n.Named[name]+"/export", "", "", &now)
		if lack := lacking(was, now); lack != "" {
			n.Errorf("the export of %s: %s", name, lack)
		}
		transcripts += bytes.Count(export, []byte(`"shown"`))
	}
	if transcripts == 0 {
		n.Error("the specimen has no transcript")
	}
}
