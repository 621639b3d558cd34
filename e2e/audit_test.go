package e2e

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
)

func TestAMonthIsClosed(t *testing.T) {
	sideBySide(t)
	l := startFour(t, time.Second, nil)
	var ids []string
	for id, currency := range map[string]string{"RE/1": "EUR", "RE/2": "EUR", "own-1": "JPY"} {
		policy := l.policy(id, "kessa", `"threshold_hours":48`)
		policy.Currency = currency
		l.check(l.Client.Create(l.ctx, "port_closure", policy))
		ids = append(ids, l.ask(id, "latest"))
	}
	for _, id := range ids {
		l.expectFinal(id, 100, 100)
	}
	l.restart(0, false)
	l.restart(1, true)

	l.aBundleIsWholeOrRefused()
	l.aReinsurerSeesItsTreaty()
	l.everyNodeHasOneTimesheet(len(ids))
}

// restart has a validator come back from its disk, or from its peers.
func (l lab) restart(v int, wiped bool) {
	node := l.Cluster.Node(v)
	node.Kill()
	if wiped {
		l.check(node.Wipe())
	}
	l.check(node.Start())
	l.check(node.WaitReady(l.ctx))
}

func (l lab) aBundleIsWholeOrRefused() {
	file := filepath.Join(l.TempDir(), "month.jsonl")
	sums := []string{"proved complete", "results  3 (3 final", "200 EUR, by 2", "100 JPY, by 1"}
	fromTheWiped := l.tallyhall("audit", file, "--from", "2020-01-01", "--zone", "Asia/Tokyo", "--node", l.Info.Nodes[1].URL, "--network", l.Info.Network, "--public-key", l.Info.PublicKey)
	fromTheWiped.Env = append(os.Environ(), "TALLYHALL_TOKEN="+l.Info.Token)
	l.expectOutput(fromTheWiped, 0, sums...)
	l.expectOutput(l.tallyhall("audit", file, "--month", "2999-01"), 4, "has not ended")
	l.expectOutput(l.tallyhall("audit", file, "--month", "January"), 2, "like 2026-12")
	l.expectOutput(l.tallyhall("verify", file), 0, sums...)

	whole := string(l.read(file))
	lines := slices.Collect(strings.Lines(whole))
	for want, forged := range map[string]string{
		"begins with its period": strings.Replace(whole, lines[0], "", 1),
		"is missing before":      strings.Replace(whole, lines[2], "", 1),
		"are missing":            strings.Replace(whole, lines[3], "", 1),
		"breaks off":             strings.Replace(whole, lines[4], "", 1),
		"is repeated":            strings.Replace(whole, lines[2], lines[2]+lines[2], 1),
		"paid is not what":       strings.Replace(whole, `"paid":100`, `"paid":900`, 1),
		"from is not what":       strings.Replace(whole, "2019-12-31T15", "2019-12-31T16", 1),
		"total is not":           strings.Replace(whole, `"amount":200`, `"amount":100`, 1),
		"line 2: not proved":     strings.Replace(whole, `"paid":100`, `"paid":900,"paid":100`, 1),
	} {
		verify := l.tallyhall("verify", "-")
		verify.Stdin = strings.NewReader(forged)
		l.expectOutput(verify, 5, want)
	}
}

func (l lab) aReinsurerSeesItsTreaty() {
	l.expectOutput(l.tallyhall("token", "create", "careless", "--prefix", ""), 4, "limit")
	token, err := l.tallyhall("token", "create", "reinsurer", "--prefix", "RE/").Output()
	l.check(err)
	l.expectOutput(l.tallyhall("token", "list"), 0, "whose ids begin with RE/")
	totals, audit := l.tallyhall("questions", "--totals"), l.tallyhall("audit", filepath.Join(l.TempDir(), "book.jsonl"))
	totals.Env = append(os.Environ(), "TALLYHALL_TOKEN="+strings.TrimSpace(string(token)))
	audit.Env = totals.Env
	l.expectOutput(totals, 0, "questions  2 ")
	l.expectOutput(audit, 4, "can only read the policies whose ids begin with RE/")
}

func (l lab) everyNodeHasOneTimesheet(claims int) {
	for sheets := [][]byte(nil); len(sheets) != 1; { // A late report of tokens may come between two reads.
		l.check(l.ctx.Err())
		sheets = nil
		for _, node := range l.Info.Nodes {
			sheets = append(sheets, l.fetch(node.URL+"/v1/validators/timesheet"))
		}
		sheets = slices.CompactFunc(sheets, bytes.Equal)
	}
	var first client.Event
	for first = range l.Client.Stream(l.ctx, 0) {
		break
	}
	month := first.At.Format("2006-01")
	sheet, err := l.Client.Timesheet(l.ctx, month)
	l.check(err)
	busiest := slices.MaxFunc(sheet.Validators, func(a, b client.Work) int { return int(a.Votes) - int(b.Votes) })
	if busiest.Votes == 0 || busiest.Tokens.Input == 0 {
		l.Errorf("after %d claims, the timesheet is %+v", claims, sheet)
	}
	l.expectOutput(l.tallyhall("validators", "--month", month), 0, "DISSENTS", busiest.Operator)
	l.expectOutput(l.tallyhall("validators", "--month", month, "--csv"), 0, "seats,votes", fmt.Sprintf("%s,%d,", month, busiest.Index))
	l.expectOutput(l.tallyhall("validators", "--dissents", "0"), 0, "dissents of validator 0")
}

// The results are from before the upgrade, from after it, and from the epoch after that.
func (n *oldNetwork) oneBundleSpansItAll() {
	c, err := client.New(client.Config{Nodes: n.Cluster.URLs(), Token: n.Tokens["demo"], Network: n.Network, PublicKey: n.PublicKey})
	n.check(err)
	wanted := []string{n.Open["pending"].ID, n.await(n.claim(n.Open["pending"].Policy, "in-epoch-2", string(n.Open["pending"].Body)), "final").ID}
	for _, q := range n.Ended {
		if q.App == "demo" {
			wanted = append(wanted, q.ID)
		}
	}
	var file bytes.Buffer
	for line, err := range c.Audit(n.ctx, time.Time{}, time.Time{}) {
		n.check(cmp.Or(err, json.NewEncoder(&file).Encode(line)))
	}
	n.check(os.WriteFile(n.path("all.jsonl"), file.Bytes(), 0o600))
	n.run(fmt.Sprintf("verify all.jsonl --network %s --public-key %s", n.Network, n.PublicKey), "proved complete")
	for _, id := range wanted {
		if !strings.Contains(file.String(), id) {
			n.Errorf("the bundle lacks %s", id)
		}
	}
}
