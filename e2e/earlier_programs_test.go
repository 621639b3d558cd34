package e2e

import (
	"encoding/json"
	"os"
	"testing"
)

// The release of rules 2 sent a bare date as its midnight in UTC.
func TestACommandWithABareDateRepeatsThatOfAnEarlierRelease(t *testing.T) {
	sideBySide(t)
	f := prepare(t, 4)
	f.foundTogether("ada", "ben", "cho", "dia")
	create := "contract create port_closure p " + string(f.policy("p", "kessa", `"threshold_hours":24`).Params) + " --cover-until "
	for _, step := range [][2]string{
		{create + "2038-01-01T00:00:00Z", "created p"},
		{"contract renew p --key r --until 2039-01-01T00:00:00Z", ""},
		{create + "2038-01-01", "created p"},
		{"contract renew p --key r --until 2039-01-01", ""},
		{create + "2038-01-02", "error: another contract is named"},
		{"contract renew p --key r --until 2040-01-01", "error: it was used for another request"},
	} {
		f.run(f.as("admin", step[0]), step[1])
	}
}

func TestBrightwaterImportsUnderTheTemplateOfItsEarlierRelease(t *testing.T) {
	sideBySide(t)
	n := unpackSpecimen(t, "rules-2")
	n.all("upgrade shared", "Upgraded", "node0", "node1", "node2", "node3")
	n.startOnly(0, 1, 2, 3)
	n.resume()
	var nodes []map[string]string
	for _, url := range n.Cluster.URLs() {
		nodes = append(nodes, map[string]string{"url": url})
	}
	brightwater := n.brightwater("-network", n.path("network.json"))
	for app, want := range map[string]struct {
		exit int
		says string
	}{"demo": {0, "4 policies are in force"}, "acme": {1, "belongs to demo"}} {
		network, _ := json.Marshal(map[string]any{"app": app, "token": n.Tokens[app], "network": n.Network, "public_key": n.PublicKey, "nodes": nodes})
		n.check(os.WriteFile(n.path("network.json"), network, 0o600))
		n.expectOutput(brightwater("import", "../examples/brightwater/policies.csv"), want.exit, want.says)
	}
}
