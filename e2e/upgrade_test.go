package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/examples"
	"github.com/tallyhall/tallyhall/internal/config"
	"github.com/tallyhall/tallyhall/internal/lab/world/server"
	"github.com/tallyhall/tallyhall/internal/node"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/node/replica"
	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/store"
	"github.com/tallyhall/tallyhall/internal/store/archive"
	"github.com/tallyhall/tallyhall/internal/upgrade"
)

// latecomer is down during the upgrade.
const latecomer = 3

func TestAnUpgradeKeepsTheBook(t *testing.T) { eachSpecimen(t, (*oldNetwork).keepsTheBook) }

func (n *oldNetwork) keepsTheBook() {
	nodes, before := n.Cluster.Nodes, n.contents(n.path("node0", "data"))
	present := slices.Delete(slices.Clone(nodes), latecomer, latecomer+1)
	n.run("node --dir node0", "error: convert it with tallyhall upgrade")
	n.dryRunNamesTheConcerns()
	endLoad := n.load()
	n.upgradeWithOneDownAndOneKilled()
	for _, node := range present {
		if !maps.Equal(n.contents(upgrade.OldData(node.Home)), before) {
			n.Errorf("the old data of validator %d is not as it was", node.Index)
		}
		if _, err := os.Stat(filepath.Join(node.Home.StatementsDir(), "index")); err == nil {
			n.Errorf("validator %d has its old index of statements, which may hold the empty key", node.Index)
		}
		n.check(os.RemoveAll(upgrade.OldData(node.Home)))
		n.check(node.Start())
	}
	for _, node := range present {
		n.check(node.WaitReady(n.ctx))
	}
	n.saysWhatItSaid(0)

	n.run("upgrade shared --dir node3", "will get the state from them")
	n.check(nodes[latecomer].Start())
	n.check(nodes[latecomer].WaitReady(n.ctx))
	for v := 1; v < len(nodes); v += 3 { // The log now needs the latecomer, and these have only the genesis of the old rules.
		n.check(nodes[v].Wipe())
	}
	n.check(n.Cluster.Start())
	n.check(n.Cluster.WaitReady(n.ctx))
	n.saysWhatItSaid(latecomer)

	n.resume()
	n.openQuestionsEnd()
	n.keysAndTokensHold()
	n.noIncidentIsPaidAgain()
	n.aRefusedPolicyIsMoved()
	if n.rules == 1 {
		n.aDayIsGivenItsZone()
	}
	n.recordsVerify()
	n.run("change propose next --dir node0 --reshare", "")
	n.all("change join next", "Epoch 2 has begun", n.dirsBut()...)
	endLoad()
	n.oneBundleSpansItAll()
	n.sealsFormOneChain()
	n.historyMovesToAnArchive()
	n.recordsVerify()
}

// historyMovesToAnArchive does that at the validator whose records are read.
func (n *oldNetwork) historyMovesToAnArchive() {
	node := n.Cluster.Nodes[3]
	node.Stop()
	old, _ := filepath.Glob(filepath.Join(node.Home.StoreDir(), "segments", "*"))
	node.Home.Settings.Archive = &archive.Config{Dir: n.path("archive"), Keep: config.Duration(time.Second)}
	n.check(errors.Join(os.Mkdir(n.path("archive"), 0o700), node.Home.SaveSettings(), node.Start(), node.WaitReady(n.ctx)))
	for _, segment := range old {
		for _, err := os.Stat(segment); err == nil; _, err = os.Stat(segment) {
			n.check(n.ctx.Err())
			time.Sleep(20 * time.Millisecond)
		}
	}
}

func (n *oldNetwork) dirsBut(absent ...int) (dirs []string) {
	for v := range n.Cluster.Nodes {
		if !slices.Contains(absent, v) {
			dirs = append(dirs, fmt.Sprint("node", v))
		}
	}
	return dirs
}

// load claims again for incidents that have been settled, at every node, up or not. Its end checks all that was acknowledged.
func (n *oldNetwork) load() (end func()) {
	const every, policies = 2 * time.Second, 12
	var asking sync.WaitGroup
	var awards sync.Map // by question
	ask := func(i int) {
		var q client.Question
		path := fmt.Sprintf("/v1/contracts/p%d/questions", i%policies)
		if status, err := n.send(i%len(n.places), "demo", path, fmt.Sprint("load-", i), `{"args": {}}`, &q); err == nil && status == http.StatusAccepted {
			awards.Store(q.ID, [...]int64{100, 100, 100, 0}[i%4])
		}
	}
	ctx, stop := context.WithCancel(n.ctx)
	asking.Go(func() {
		for i := 0; ctx.Err() == nil; i += policies {
			for p := range policies {
				asking.Go(func() { ask(i + p) })
			}
			time.Sleep(every)
		}
	})
	return func() {
		stop()
		asking.Wait()
		acknowledged := 0
		for id, award := range awards.Range {
			acknowledged++
			if q := n.await(id.(string), "final"); q.Status != client.Final || q.Award != award || q.Paid != 0 {
				n.Errorf("want an award of %d that is not paid again, and got %+v", award, q)
			}
		}
		if acknowledged < policies {
			n.Errorf("only %d questions of the load were acknowledged", acknowledged)
		}
	}
}

// sealsFormOneChain holds each of every node's seals to the one before it, and restarts them all.
func (n *oldNetwork) sealsFormOneChain() {
	n.Cluster.Stop()
	var scrubbing errgroup.Group
	for _, node := range n.Cluster.Nodes {
		n.check(os.Truncate(node.LogFile(), 0))
		scrubbing.Go(func() error { return scrub(n.ctx, node.Home) })
	}
	n.check(scrubbing.Wait())
	n.check(n.Cluster.Start())
	for _, node := range n.Cluster.Nodes {
		n.check(node.WaitReady(n.ctx))
		if said := string(n.read(node.LogFile())); strings.Contains(said, "damaged") {
			n.Fatalf("validator %d says:\n%s", node.Index, said)
		}
		if status := node.Status(n.ctx); status.Network != n.Network || status.Ended > 1000 {
			n.Errorf("validator %d has not gone on with the same history: %+v", node.Index, status)
		}
	}
}

// scrub checks a stopped node's data as the node would, but without the rests, which would take minutes.
func scrub(ctx context.Context, h *home.Home) error {
	s, err := store.Open(vfs.Default, h.StoreDir())
	if err != nil {
		return err
	}
	defer s.Close()
	r, err := replica.Open(h.Network, h.Genesis, h.Settings.Self, s)
	log, logErr := node.LogConfig(h)
	if err := errors.Join(err, logErr); err != nil {
		return err
	}
	_, err = order.ReadClosed(log, 0, func(order.Block) {})
	return errors.Join(err, r.Scrub(ctx, context.Context.Err))
}

// The store is as a node that was killed leaves it, and knows nothing of the revocation. Only the log does.
func TestAnUpgradeRefusesWhatHappenedAfterTheCheckpoint(t *testing.T) {
	eachSpecimen(t, (*oldNetwork).refusesALaterLog)
}

func (n *oldNetwork) refusesALaterLog() {
	h := n.Cluster.Node(0).Home
	n.check(os.RemoveAll(h.LogDir()))
	n.check(os.Rename(n.path("later-log"), h.LogDir()))
	before, settings := n.contents(h.Data()), n.read(n.path("node0", "settings.json"))
	n.run("upgrade --dry-run --dir node0", "An upgrade would be refused")
	n.run("upgrade shared --dir node0", "error: did not stop quietly")
	if !maps.Equal(n.contents(h.Data()), before) || string(n.read(n.path("node0", "settings.json"))) != string(settings) {
		n.Error("an upgrade that was refused changed the directory")
	}
	without := map[int]string{4: "0,2,3", 7: "0,2,3,4,5,6"}[len(n.places)]
	n.run("upgrade few --dir node1 --without "+without, fmt.Sprintf("error: %d of the %d must take part", 2*len(n.places)/3+1, len(n.places)))
}

// Each of these nodes was killed after it had voted for a block, which its log lacks. One had just acknowledged a revocation, by a seal in that block.
func TestAnUpgradeReadsTheBlockThatFormat1Lost(t *testing.T) {
	sideBySide(t)
	n := &oldNetwork{founders: prepare(t, 1), rules: 1}
	n.unpack("killed.tar.gz")
	n.run("upgrade --dry-run --dir idle", "The node stopped quietly")
	n.run("upgrade --dry-run --dir revoked", "block 86 called for a seal")
}

// Format 1 could act on a block, be killed, and lose it. And its program can read no later sign state.
func TestAnUpgradeHeedsAndKeepsASignStateOfFormat1(t *testing.T) {
	sideBySide(t)
	n := unpackSpecimen(t, 1, 4)
	file := n.Cluster.Node(1).Home.SignStateFile()
	for locked, refusal := range map[bool]string{true: "voted for block 999999", false: "must take part"} {
		signed := fmt.Sprintf(`{"last":{"height":999999,"round":0,"step":2},"time":"2025-01-01T00:00:00Z","locked":%t}`+"\n", locked)
		n.check(os.WriteFile(file, []byte(signed), 0o600))
		n.run(fmt.Sprint("upgrade --dir node1 --without 0,2,3 few-", locked), "error: "+refusal)
		if now := n.read(file); string(now) != signed {
			t.Errorf("an upgrade that was refused left the sign state %s", now)
		}
	}
}

func (n *oldNetwork) dryRunNamesTheConcerns() {
	out, err := n.command("upgrade --dry-run --dir node0 --json").Output()
	n.check(err)
	var report upgrade.Report
	n.check(json.Unmarshal(out, &report))
	if report.NotQuiet != "" || report.Pending != 3 || report.Accepted != 5 {
		n.Errorf("the dry run says %s", out)
	}
	var needMoves []string
	for _, c := range report.Concerns {
		if c.NeedsMove != "" {
			needMoves = append(needMoves, c.Policy)
		}
	}
	want := map[int]string{1: "[by-day deductible reads-text]", 2: "[deductible reads-text]"}[n.rules]
	if fmt.Sprint(needMoves) != want || len(report.Concerns) != report.Policies { // Each is on a copy of a faulty example.
		n.Errorf("the dry run lists %+v", report.Concerns)
	}
}

func (n *oldNetwork) upgradeWithOneDownAndOneKilled() {
	const command = "upgrade shared --without 3 --dir "
	var others []*terminal
	for _, dir := range n.dirsBut(2, latecomer) {
		others = append(others, n.begin(command+dir, ""))
	}
	for _, file := range []string{"holding-2.json", "converted-2.json", "consent-2.json"} {
		killed := n.command(command + "node2")
		n.check(killed.Start())
		for _, err := os.Stat(n.path("shared", file)); err != nil; _, err = os.Stat(n.path("shared", file)) {
			n.check(n.ctx.Err())
			time.Sleep(time.Millisecond)
		}
		_, _ = killed.Process.Kill(), killed.Wait()
	}
	n.check(os.Rename(n.path("node2"), n.path("moved"))) // Its witness is lost, as in a reboot.
	n.check(os.Symlink(n.path("moved"), n.path("node2")))
	n.run(command+"node2", "")
	for _, other := range others {
		other.ends("Upgraded: the log goes on after block")
	}
	n.run(command+"node2", "There is nothing to do")
}

var ofARunningWatch = []string{"next_at", "status", "trouble", "subject"}

// mayDiffer has the members of a reply that need not be as they were.
var mayDiffer = map[string][]string{
	"/v1/webhooks":             {"serial", "through"}, // The first is a tag now, and the webhook moved on before the stop.
	"/v1/contracts/limited":    {"cover_left"},        // It now follows an amended limit at once.
	"/v1/templates/reads_text": {"warnings"},          // They now say why it is refused.
	"/v1/watches":              ofARunningWatch, "/v1/contracts/watched": ofARunningWatch, "/v1/contracts/watched-calm": ofARunningWatch,
}

// saysWhatItSaid reads everything again. Webhooks are one node's own. Some questions may have ended by now, and watches have gone on.
func (n *oldNetwork) saysWhatItSaid(v int) {
	var reading errgroup.Group
	reading.SetLimit(16)
	for _, read := range n.Reads {
		if strings.HasPrefix(read.Path, "/v1/contracts/slow") || (v > 0 && read.Path == "/v1/webhooks") {
			continue
		}
		passed := mayDiffer[read.Path]
		if n.rules == 1 && strings.HasPrefix(read.Path, "/v1/templates/") {
			passed = []string{"warnings"} // Later rules warn of more.
		}
		reading.Go(func() error {
			var reply any
			_, err := n.send(v, read.App, read.Path, "", "", &reply)
			if lack := lacking(read.Reply, reply, passed...); lack != "" {
				n.Errorf("validator %d, GET %s: %s", v, read.Path, lack)
			}
			return err
		})
	}
	n.check(reading.Wait())
}

func (n *oldNetwork) resume() {
	for month := range time.Month(4) {
		storm := closure("brill", fmt.Sprint("storm", int(month+1)), 70)
		storm.Began = time.Date(2025, month+1, 10, 6, 0, 0, 0, time.UTC)
		n.check(n.World.Post(storm))
	}
	n.report(server.Story{Place: "mail", Section: "outage", Began: time.Date(2025, 3, 1, 6, 0, 0, 0, time.UTC), Facts: &server.Facts{Cause: "a severed fibre cable"}})
	orders := []string{"resume demo", "resume acme"}
	for _, policy := range n.Quarantined {
		orders = append(orders, "release "+policy)
	}
	for _, order := range orders {
		n.all("emergency "+order, "in force", n.dirsBut(1)...)
	}
}

func (n *oldNetwork) await(id, until string) (q client.Question) {
	n.call(3, "demo", "/v1/questions/"+id+"?timeout=60s&wait="+until, "", "", &q)
	return q
}

func (n *oldNetwork) claim(policy, key, body string) (id string) {
	n.Helper()
	var reply map[string]any
	if status := n.call(0, "demo", "/v1/contracts/"+policy+"/questions", key, body, &reply); status != http.StatusAccepted {
		n.Fatalf("a claim on %s got %v", policy, reply)
	}
	return reply["id"].(string)
}

func (n *oldNetwork) openQuestionsEnd() {
	for key, paid := range map[string]int64{"pending": 100, "appealed": 100, "slow-1": 100, "slow-2": 0} {
		was := n.Open[key]
		q := n.await(was.ID, "final")
		if q.Status != client.Final || q.Award != 100 || q.Paid != paid || !q.AskedAt.Equal(was.Stood.AskedAt) {
			n.Errorf("%s ended as %+v", key, q)
		}
		if was.Stood.Status == client.Accepted && !was.Stood.Disputed && fmt.Sprint(q.Position, q.Answer) != fmt.Sprint(was.Stood.Position, compact(was.Stood.Answer)) {
			n.Errorf("%s stood at %d with %s, and ended at %d with %s", key, was.Stood.Position, was.Stood.Answer, q.Position, q.Answer)
		}
	}

	if q := n.await(n.Open["held-pending"].ID, "final"); q.Status != client.Final || q.Award != 250_000 || q.Paid != 0 {
		n.Errorf("a holder's second claim ended as %+v", q)
	}

	// An answer that the old rules accepted can be appealed under the new.
	lasting := n.Open["lasting"]
	var reply any
	if status := n.call(0, "demo", "/v1/questions/"+lasting.ID+"/appeals", "later", `{"reason": "Look again.", "overturns": 0}`, &reply); status != http.StatusAccepted {
		n.Fatalf("an appeal got %v", reply)
	}
	q := n.await(lasting.ID, "accepted")
	for ; q.AppealsHeard == 0; q = n.await(lasting.ID, "accepted") {
		time.Sleep(50 * time.Millisecond)
	}
	if q.Status != client.Accepted || q.Position != lasting.Stood.Position || q.Award != 100 {
		n.Errorf("after its appeal, the lasting answer is %+v", q)
	}
}

func compact(object json.RawMessage) json.RawMessage {
	compacted, _ := json.Marshal(object) // It has just been decoded.
	return compacted
}

func (n *oldNetwork) keysAndTokensHold() {
	for _, was := range append(n.Ended[:3:3], n.Open["lasting"], n.Open["pending"]) {
		var q client.Question
		if n.call(3, was.App, "/v1/contracts/"+was.Policy+"/questions", was.Key, string(was.Body), &q); q.ID != was.ID || q.Status == client.Pending {
			n.Errorf("the key %s now gives %+v", was.Key, q)
		}
	}
	var policy client.Contract
	repeated := n.call(0, "demo", "/v1/contracts/limited/amendments", "raise", `{"params": {"cover": 1000}}`, new(any))
	if n.call(0, "desk", "/v1/contracts/limited", "", "", &policy); repeated/100 != 2 || policy.Version != 2 {
		n.Errorf("an amendment that was sent again got %d, and left version %d", repeated, policy.Version)
	}
	if status := n.call(0, "revoked", "/v1/account", "", "", new(any)); status != http.StatusUnauthorized {
		n.Errorf("a revoked token got %d", status)
	}
}

func (n *oldNetwork) noIncidentIsPaidAgain() {
	// The limit was 250 when these storms began, and 200 of it had been paid.
	claims := map[string]int64{}
	for i, c := range []struct {
		policy, incident string
		paid             int64
	}{{"p0", "latest", 0}, {"watched", "latest", 0}, {"sole", "latest", 0}, {"outage", "latest", 0}, {"renewed", "storm1", 0}, {"limited", "storm2", 0}, {"limited", "storm3", 50}} {
		claims[n.claim(c.policy, fmt.Sprint("again-", i), fmt.Sprintf(`{"args": {"incident": %q}}`, c.incident))] = c.paid
	}
	for id, paid := range claims {
		if q := n.await(id, "final"); q.Status != client.Final || q.Award != 100 || q.Paid != paid {
			n.Errorf("want %d paid, and got %+v", paid, q)
		}
	}

	// A watch goes on, and claims only for news.
	n.report(closure("calm", "latest", 90))
	var calm, watched client.Contract
	for !strings.Contains(string(calm.State), `"paid_so_far":100`) {
		time.Sleep(100 * time.Millisecond)
		n.call(0, "demo", "/v1/contracts/watched-calm", "", "", &calm)
	}
	if n.call(0, "demo", "/v1/contracts/watched", "", "", &watched); watched.Positions != 2 {
		n.Errorf("the watch claimed again for what had been paid: %+v", watched)
	}
}

func (n *oldNetwork) aRefusedPolicyIsMoved() {
	if q := n.await(n.Open["reads-text-pending"].ID, "final"); q.Status != client.Undetermined || q.Cause != "needs_move" {
		n.Errorf("a question on a template that is now refused is %+v", q)
	}
	if q := n.await(n.Open["reads-text"].ID, "accepted"); q.Status != client.Accepted || q.Position != 1 || q.Award != n.Open["reads-text"].Stood.Award {
		n.Errorf("an answer that was accepted on that template is %+v", q)
	}

	const second, third = `{"args": {"incident": "storm2"}}`, `{"args": {"incident": "storm3"}}`
	if q := n.await(n.claim("deductible", "before-the-move", third), "final"); q.Cause != "needs_move" {
		n.Errorf("a claim under an amended deductible is %+v", q)
	}
	n.mend("deductible", string(examples.Source("port_closure")), `{"template": "port_closure@2"}`)
	for id, paid := range map[string]int64{n.claim("deductible", "paid-before", second): 0, n.claim("deductible", "after-the-move", third): 70} {
		if q := n.await(id, "final"); q.Status != client.Final || q.Paid != paid { // Of its limit of 250, it had had 180.
			n.Errorf("want %d paid after the move, and got %+v", paid, q)
		}
	}
}

// mend publishes a template's second version, and moves a policy.
func (n *oldNetwork) mend(policy, source, move string) {
	template, _ := json.Marshal(map[string]string{"source": source + "\nversion: 2\n"})
	for _, step := range [][2]string{{"/v1/templates", string(template)}, {"/v1/contracts/" + policy + "/moves", move}} {
		var reply any
		if n.call(0, "demo", step[0], "mend-"+policy, step[1], &reply)/100 != 2 {
			n.Fatalf("POST %s got %v", step[0], reply)
		}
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

func (n *oldNetwork) recordsVerify() {
	verify := func(export []byte, want string) {
		n.Helper()
		n.check(os.WriteFile(n.path("export.json"), export, 0o600))
		n.run(fmt.Sprintf("verify export.json --network %s --public-key %s", n.Network, n.PublicKey), want)
	}
	exported := func(id string) (export json.RawMessage) {
		n.call(3, "demo", "/v1/questions/"+id+"/export", "", "", &export)
		return export
	}
	for id, export := range n.Exports {
		verify(export, "is final")
		verify(exported(id), "is final")
		verify([]byte(strings.Replace(string(export), `"passage": "`, `"passage": "Not `, 1)), "error: the sealed record says")
	}
	for _, key := range []string{"pending", "appealed", "slow-1"} {
		verify(exported(n.Open[key].ID), "is final")
	}
}
