package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/client"
)

func TestAnUpgradeFromRules1KeepsTheBook(t *testing.T) {
	sideBySide(t)
	unpackSpecimen(t, "rules-1").keepsTheBook()
}

func (n *oldNetwork) whatFormat1LackedHolds() {
	if q := n.await(n.Open["held-pending"].ID, "final"); q.Status != client.Final || q.Award != 250_000 || q.Paid != 0 {
		n.Errorf("a holder's second claim ended as %+v", q)
	}
	if q := n.await(n.claim("sole", "sole-again", `{"args": {}}`), "final"); q.Status != client.Final || q.Award != 100 || q.Paid != 0 {
		n.Errorf("a second claim on a policy that pays once ended as %+v", q)
	}
}

// Version 1 of the rules took a date to begin at midnight UTC.
func (n *oldNetwork) aDayIsGivenItsZone() {
	const paidBefore, unpaid = `{"args": {"incident": "storm2"}}`, `{"args": {"incident": "storm3"}}`
	if q := n.await(n.claim("by-day", "no-zone", unpaid), "final"); q.Cause != "needs_move" || !strings.Contains(q.Reason, "add a param of type zone") {
		n.Errorf("a claim on a date with no zone is %+v", q)
	}
	var was struct{ Source string }
	n.call(0, "demo", "/v1/templates/by_day", "", "", &was)
	mended := strings.NewReplacer("\nparams:\n", "\nparams:\n  zone: zone\n", "within: 72h", "within: 72h, zone: zone").Replace(was.Source)
	n.mend("by-day", mended, `{"template": "by_day@2", "params": {"zone": "UTC"}}`)
	for id, paid := range map[string]int64{n.claim("by-day", "day-paid", paidBefore): 0, n.claim("by-day", "day-unpaid", unpaid): 50} {
		if q := n.await(id, "final"); q.Status != client.Final || q.Award != 100 || q.Paid != paid {
			n.Errorf("want %d paid once the policy has a zone, and got %+v", paid, q)
		}
	}
}

// Each of these nodes was killed after it had voted for a block, which its log lacks. One had just acknowledged a revocation, by a seal in that block.
func TestAnUpgradeReadsTheBlockThatFormat1Lost(t *testing.T) {
	sideBySide(t)
	n := &oldNetwork{founders: prepare(t, 1), rules: "rules-1"}
	n.unpack("killed.tar.gz")
	n.run("upgrade --dry-run --dir idle", "The node stopped quietly")
	n.run("upgrade --dry-run --dir revoked", "block 86 called for a seal")
}

// Format 1 could act on a block, be killed, and lose it. And its program can read no later mark.
func TestAnUpgradeHeedsAndKeepsAMarkOfFormat1(t *testing.T) {
	sideBySide(t)
	n := unpackSpecimen(t, "rules-1")
	file := n.Cluster.Node(1).Home.MarkFile()
	for locked, refusal := range map[bool]string{true: "voted for block 999999", false: "must take part"} {
		signed := fmt.Sprintf(`{"last":{"height":999999,"round":0,"step":2},"time":"2025-01-01T00:00:00Z","locked":%t}`+"\n", locked)
		n.check(os.WriteFile(file, []byte(signed), 0o600))
		n.run(fmt.Sprint("upgrade --dir node1 --without 0,2,3 few-", locked), "error: "+refusal)
		if now := n.read(file); string(now) != signed {
			t.Errorf("an upgrade that was refused left the mark %s", now)
		}
	}
}

func TestALatecomerOfFormat1IsToldOfARecoveryThatItMissed(t *testing.T) {
	sideBySide(t)
	n := unpackSpecimen(t, "rules-1")
	file := n.Cluster.Node(1).Home.MarkFile()
	const recovered = `{"last":{"height":6},"time":"2025-01-01T00:00:00Z","recoveries":[{"height":5,"time":"2100-01-01T00:00:00Z"}]}` + "\n"
	n.check(os.WriteFile(file, []byte(recovered), 0o600))
	n.upgradeWithOneDownAndOneKilled()
	n.run("upgrade shared --dir node3", "error: may have the only copy")
}
