package e2e

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/lab/dev"
	"github.com/tallyhall/tallyhall/internal/lab/world"
	"github.com/tallyhall/tallyhall/internal/node/home"
)

// guidesLab starts four validators, whose world also serves the given pages.
func guidesLab(t *testing.T, window time.Duration, pages map[string]string) lab {
	t.Helper()
	saved := t.TempDir()
	for name, text := range pages {
		file := filepath.Join(saved, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(file), 0o755), os.WriteFile(file, []byte(text), 0o644)); err != nil {
			t.Fatal(err)
		}
	}
	d, err := dev.Start(t.Context(), dev.Options{
		Dir: t.TempDir(), Validators: 4, Program: program, AppealWindow: window, CheckpointEvery: 2 * time.Second, Pages: saved,
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(d.Stop)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	return lab{t, d, ctx}
}

// guidesRun runs the program, and returns all that it printed and its exit code.
func guidesRun(t *testing.T, env []string, args ...string) (string, int) {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), program, args...)
	cmd.Env = append(os.Environ(), env...)
	out, err := cmd.CombinedOutput()
	if _, exited := errors.AsType[*exec.ExitError](err); err != nil && !exited {
		t.Fatal(err)
	}
	return string(out), cmd.ProcessState.ExitCode()
}

// guidesUntil starts a command that stays up, and returns its output as far as the first line that matches.
// If the command ends first, up is false.
func guidesUntil(t *testing.T, line string, args ...string) (output string, up bool, stop func()) {
	t.Helper()
	cmd := exec.Command(program, args...)
	out, err := cmd.StdoutPipe()
	cmd.Stderr = cmd.Stdout
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	stop = func() { _ = cmd.Process.Signal(syscall.SIGTERM); _, _ = io.Copy(io.Discard, out); _ = cmd.Wait() }
	t.Cleanup(stop)
	for lines := bufio.NewScanner(out); lines.Scan(); {
		if output += lines.Text() + "\n"; strings.Contains(lines.Text(), line) {
			return output, true, stop
		}
	}
	return output, false, stop
}

func guidesInfo(t *testing.T, dir string) (info dev.Info) {
	t.Helper()
	file, err := os.ReadFile(filepath.Join(dir, dev.File))
	if err == nil {
		err = json.Unmarshal(file, &info)
	}
	if err != nil {
		t.Fatal(err)
	}
	return info
}

// guidesMetrics returns a node's samples, or nothing while it does not answer.
func guidesMetrics(url string) map[string]float64 {
	samples := map[string]float64{}
	reply, err := (&http.Client{Timeout: 2 * time.Second}).Get(url)
	if err != nil {
		return samples
	}
	defer reply.Body.Close()
	for lines := bufio.NewScanner(reply.Body); lines.Scan(); {
		if name, value, ok := strings.Cut(lines.Text(), " "); ok && name != "#" {
			samples[name], _ = strconv.ParseFloat(value, 64)
		}
	}
	return samples
}

// guidesMetricsOf returns the metrics that the deployed alert or panel of that name reads.
func guidesMetricsOf(l lab, file, pattern string) (names []string) {
	l.Helper()
	found := regexp.MustCompile(pattern).FindSubmatch(l.read(file))
	if found == nil {
		l.Skipf("%s has nothing like %s", file, pattern)
	}
	return regexp.MustCompile(`tallyhall_\w+`).FindAllString(string(found[1]), -1)
}

func guidesFeed(site string) string {
	return `<?xml version="1.0"?><feed xmlns="http://www.w3.org/2005/Atom"><entry><title>The Tarn tunnel</title>` +
		`<link href="http://` + site + `/event/news/tunnel"/><updated>2025-10-19T09:00:00Z</updated></entry></feed>`
}

func guidesArticle(text string) string {
	return `<!DOCTYPE html><meta charset="utf-8"><meta property="article:published_time" content="2025-10-19T09:00:00Z"><title>Local news</title><main><p>` + text + `</p></main>`
}

// One site says that the event happened, which is short of the quorum, so at the deadline the market resolves to No.
// The sentence must not say that this site reported "no".
func TestWhySaysThatASiteReportedTheOppositeOfWhatItDid(t *testing.T) {
	known.BugByTiming(t, "G1")
	const yes = "The opening of the tunnel to traffic happened at 2025-10-18 16:00."
	l := guidesLab(t, time.Second, map[string]string{
		"one.example/event/feed.xml": guidesFeed("one.example"), "one.example/event/news/tunnel.html": guidesArticle(yes),
		"two.example/event/feed.xml": guidesFeed("two.example"), "two.example/event/news/tunnel.html": guidesArticle("Ferry fares rise in spring."),
		"three.example/event/feed.xml": guidesFeed("three.example"), "three.example/event/news/tunnel.html": guidesArticle("Bus fares fall in autumn."),
	})
	// Whichever page is read first may end the reading, so it is asked a few times.
	for i := range 4 {
		id := fmt.Sprint("tunnel-no-", i)
		l.check(l.Client.Create(l.ctx, "event_market", client.Policy{ID: id, Params: []byte(`{
			"feeds": ["http://one.example/event/feed.xml", "http://two.example/event/feed.xml", "http://three.example/event/feed.xml"],
			"articles": ["/event/news/*"], "event": "The Tarn tunnel opens to traffic.", "words": ["tunnel"],
			"opens": "2025-01-01", "closes": "2025-12-31", "backed": "no", "pot": 900}`)}))
		q, err := l.Client.Ask(l.ctx, id, id, nil)
		l.check(err)
		_, err = l.Client.Wait(l.ctx, q.ID, client.UntilFinal)
		l.check(err)
		var record struct {
			Summary struct{ Why string }
			Rounds  []struct {
				Evidence []struct{ URL, Passage string }
			}
		}
		l.check(json.Unmarshal(l.fetch(l.Info.Nodes[0].URL+"/v1/questions/"+q.ID+"/record"), &record))
		if why := record.Summary.Why; strings.Contains(why, "site reports “happened: no”") {
			t.Fatalf("the sentence is: %s\nbut what that site says is: %v", why, record.Rounds[len(record.Rounds)-1].Evidence)
		}
		t.Log(record.Summary.Why)
	}
}

// --app is "the application to act as". A command must do so, or refuse.
func TestAppFlagIsIgnoredAndAnotherApplicationIsChanged(t *testing.T) {
	known.Bug(t, "G2")
	l := guidesLab(t, time.Second, nil)
	env, key := []string{"TALLYHALL_DIR=" + l.Cluster.Dir}, filepath.Join(t.TempDir(), "acme.key")
	public, _ := guidesRun(t, env, "app", "keygen", key)
	if out, code := guidesRun(t, env, "app", "enrol", "acme", strings.TrimSpace(public)); code != 0 {
		t.Fatal(out)
	}
	if out, _ := guidesRun(t, env, "app", "show", "--app", "acme", "--key-file", key); !strings.Contains(out, "\nacme ") {
		t.Fatalf("control: %s", out)
	}

	// As on a real network: the nodes are named, and the administrator's token is in the environment.
	real := []string{"TALLYHALL_TOKEN=" + l.Info.Token, "TALLYHALL_NETWORK=" + l.Info.Network, "TALLYHALL_PUBLIC_KEY=" + l.Info.PublicKey}
	out, code := guidesRun(t, real, "app", "cap", "--daily", "1", "--app", "acme", "--node", l.Info.Nodes[0].URL)
	own, err := l.Client.Spending(l.ctx)
	l.check(err)
	if own.Cap.Daily != 0 {
		t.Errorf("app cap --daily 1 --app acme exited with %d, and capped %q, not acme:\n%s", code, l.Info.App, out)
	}
}

// Totals are sums of 64-bit amounts, and must be right or be refused.
func TestTotalsGoNegative(t *testing.T) {
	known.Bug(t, "G7")
	l := guidesLab(t, time.Second, nil)
	// The payout is in whole coins, and the award in their smallest unit, of which a coin has 10^18.
	_, err := l.Client.Publish(l.ctx, []byte(`
name: in_smallest_units
params: {sites: {type: list, of: url, min: 3}, coins: {type: int, min: 1, max: 9}}
sources: params.sites.map(site, site + "/inspection/north-bakery/2027-q1")
prompt: What was the overall score of the inspection?
answer: {score: {type: number, min: 0, max: 100, unit: points, about: The overall score.}}
equivalence: {score: {within: 1.5}}
award: "answer.score >= 70.0 ? params.coins * 1000000000 * 1000000000 : 0"
pays: once
`))
	l.check(err)
	paid := new(big.Int)
	for _, id := range []string{"first", "second"} {
		l.check(l.Client.Create(l.ctx, "in_smallest_units", client.Policy{ID: id,
			Params: []byte(`{"coins": 5, "sites": ["http://food-register.example", "http://town-crier.example", "http://open-data.example"]}`)}))
		q, err := l.Client.Ask(l.ctx, id, id, nil)
		l.check(err)
		q, err = l.Client.Wait(l.ctx, q.ID, client.UntilFinal)
		l.check(err)
		paid.Add(paid, big.NewInt(q.Paid))
	}
	time.Sleep(time.Second) // until every node has both
	out, code := guidesRun(t, []string{"TALLYHALL_DIR=" + l.Cluster.Dir}, "questions", "--totals")
	if code == 0 && !strings.Contains(out, "paid       "+paid.String()) {
		t.Errorf("%s was paid, but the totals are:\n%s", paid, out)
	}
}

// "It exits 0 if the validator can work, also with warnings, and 1 if not."
func TestDoctorPassesAValidatorThatCannotStart(t *testing.T) {
	known.Bug(t, "G4")
	l := guidesLab(t, time.Second, nil)
	n := l.Cluster.Nodes[3]
	n.Stop()
	dir := n.Home.Dir
	if out, code := guidesRun(t, nil, "doctor", "--dir", dir); code != 0 {
		t.Fatalf("control: a sound validator that is stopped:\n%s", out)
	}
	expectFailure := func(t *testing.T) {
		said, code := guidesRun(t, nil, "node", "--dir", dir)
		if code != 1 {
			t.Fatalf("the node exited with %d: %s", code, said)
		}
		lines := strings.Split(strings.TrimSpace(said), "\n")
		if out, code := guidesRun(t, nil, "doctor", "--dir", dir); code == 0 {
			t.Errorf("the node fails with %q, but doctor exits with 0:\n%s", lines[len(lines)-1], out)
		}
	}
	t.Run("its keys are lost", func(t *testing.T) {
		keys := filepath.Join(dir, home.KeysFile)
		l.check(os.Rename(keys, keys+".away"))
		defer os.Rename(keys+".away", keys)
		expectFailure(t)
	})
	t.Run("its certificate is missing", func(t *testing.T) {
		n.Home.Settings.TLSCert, n.Home.Settings.TLSKey = filepath.Join(dir, "cert.pem"), filepath.Join(dir, "key.pem")
		l.check(n.Home.SaveSettings())
		expectFailure(t)
	})
}

// An init that is refused must leave the directory as it was.
func TestARefusedInitLeavesAVaultBehind(t *testing.T) {
	known.Bug(t, "G11")
	dir, words := filepath.Join(t.TempDir(), "ada"), filepath.Join(t.TempDir(), "passphrase")
	if err := os.WriteFile(words, []byte("a long passphrase for a test\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	args := []string{"init", "ada", "--dir", dir, "--addr", "127.0.0.1:7300", "--family", "stub"}
	if out, code := guidesRun(t, nil, args...); code != 0 {
		t.Fatal(out)
	}
	if err := home.WriteSecret(dir, "control", 1); err != nil {
		t.Fatalf("control: %v", err)
	}
	out, code := guidesRun(t, []string{home.PassphraseVariable + "=" + words}, append(args, "--encrypt")...)
	if code == 0 {
		t.Fatal("a second init was taken")
	}
	// This is how a node, which was given no passphrase, rewrites its keys when an epoch begins.
	if err := home.WriteSecret(dir, "after", 1); err != nil {
		t.Errorf("init said %q, and yet the validator can no longer write a secret: %v", strings.TrimSpace(out), err)
	}
}

// EXPLORER.md: "start a new one with `tallyhall dev --appeal-window 5m`". It must take effect, or be refused as --validators is.
func TestDevIgnoresTheAppealWindow(t *testing.T) {
	known.Bug(t, "G10")
	dir := t.TempDir()
	args := []string{"dev", "--dir", dir, "--port", "0", "--validators", "4"}
	out, up, stop := guidesUntil(t, "Ctrl-C", args...)
	if !up {
		t.Fatal(out)
	}
	stop()
	if _, up, _ = guidesUntil(t, "Ctrl-C", append(args, "--appeal-window", "5m")...); !up {
		return // It refused.
	}
	reply, err := http.Get(guidesInfo(t, dir).Nodes[0].URL + "/v1/status")
	if err != nil {
		t.Fatal(err)
	}
	defer reply.Body.Close()
	var status client.NodeStatus
	if err := json.NewDecoder(reply.Body).Decode(&status); err != nil {
		t.Fatal(err)
	}
	if status.AppealWindowS != 300 {
		t.Errorf("dev --appeal-window 5m runs with a window of %g s, and says nothing of it", status.AppealWindowS)
	}
}

// dev must not destroy a file that it did not make.
func TestDevDestroysAFileOfTheUsers(t *testing.T) {
	known.Bug(t, "G8")
	dir := t.TempDir()
	file, own := filepath.Join(dir, "dev.json"), `{"database": "postgres://localhost/mine"}`
	if err := os.WriteFile(file, []byte(own), 0o644); err != nil {
		t.Fatal(err)
	}
	_, _, stop := guidesUntil(t, "Ctrl-C", "dev", "--dir", dir, "--port", "0", "--validators", "4")
	stop()
	if now, err := os.ReadFile(file); string(now) != own {
		t.Errorf("the user's own dev.json is gone: %v", err)
	}
}

// "See the record in a browser: URL"
func TestTheDemosLinkLeadsNowhere(t *testing.T) {
	known.Bug(t, "G6")
	if findBrowser() == "" {
		t.Skip("there is no Chromium here")
	}
	dir := t.TempDir()
	out, up, _ := guidesUntil(t, "See the record in a browser", "demo", "--dir", dir, "--port", "0")
	if !up {
		t.Fatal(out)
	}
	link := regexp.MustCompile(`in a browser: (http://[^/]+)/(#\S*?([0-9a-f]{32}))`).FindStringSubmatch(out)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	b := lab{t, nil, ctx}.signIn(link[1], guidesInfo(t, dir).Token)
	b.visit("claims/" + link[3])
	b.see("Proof checked") // the control
	b.visit("network")
	b.await("document.title", "Network")

	b.eval(fmt.Sprintf("location.hash = %q", link[2]))
	for strings.HasPrefix(b.eval("document.title"), "Network") {
		time.Sleep(50 * time.Millisecond)
	}
	if page := b.eval(`document.querySelector("main").innerText`); !strings.Contains(page, "Proof checked") {
		t.Errorf("%s/%s shows: %q", link[1], link[2], page)
	}
}

// A claimant's metadata must not be shown as the claim's own amounts.
func TestAClaimantWritesPaidOnItsClaimsPage(t *testing.T) {
	known.Bug(t, "G5")
	if findBrowser() == "" {
		t.Skip("there is no Chromium here")
	}
	l := guidesLab(t, time.Second, nil)
	holder, token := client.NewHolder()
	l.check(l.Client.Create(l.ctx, "port_closure", client.Policy{ID: "orvik", Cover: client.Cover{From: world.Dawn}, Params: l.termsAt("orvik"), Holder: holder}))
	l.report(closure("orvik", "latest", 9))
	claimant, err := client.New(client.Config{Nodes: l.Cluster.URLs(), Token: token})
	l.check(err)
	q, err := claimant.Ask(l.ctx, "orvik", "CLM-1", nil, client.WithMetadata([]byte(`{"award":250000,"paid":250000}`)))
	l.check(err)
	l.expectFinal(q.ID, 0, 0)
	b := l.signIn(l.Info.Nodes[0].URL, l.Info.Token)
	b.visit("claims/" + q.ID)
	b.see("Proof checked")
	card := b.eval(`[...document.querySelectorAll(".card")].find(c => c.innerText.startsWith("The claim")).innerText.replace(/\s+/g, " ")`)
	if strings.Contains(card, "Paid 250,000") && !strings.Contains(strings.ToLower(card), "metadata") {
		t.Errorf("nothing was paid, and the payer's page says: %s", card)
	}
}

// The dashboard's "Oldest open claim" must grow while a claim is open.
func TestTheDashboardsOldestOpenClaimIsAlwaysNew(t *testing.T) {
	known.Bug(t, "G3")
	l := guidesLab(t, time.Hour, nil)
	var dashboard struct {
		Panels []struct {
			Title   string
			Targets []struct{ Expr string }
		}
	}
	l.check(json.Unmarshal(l.read("../deploy/dashboard.json"), &dashboard))
	q, err := l.Client.Ask(l.ctx, dev.Contract, "old", nil)
	l.check(err)
	l.wait(q.ID, client.UntilAccepted)
	time.Sleep(10 * time.Second)
	samples := guidesMetrics(l.Info.Nodes[0].Metrics)
	for _, panel := range dashboard.Panels {
		if panel.Title != "Oldest open claim" {
			continue
		}
		if name := regexp.MustCompile(`tallyhall_\w+`).FindString(panel.Targets[0].Expr); samples[name] < 10 {
			t.Errorf("%g claim has been open for over 10 s, and the panel shows %s = %g", samples["tallyhall_open_questions"], name, samples[name])
		}
	}
}

// MONITORING.md says to add one's appeal window to the threshold of ClaimsAreSlow, and OPERATING.md suggests a window of 2 h.
// A quantile never exceeds the highest finite bucket.
func TestClaimsAreSlowCannotFireWithAWindowOfTwoHours(t *testing.T) {
	known.Bug(t, "G3")
	l := guidesLab(t, 2*time.Hour, nil)
	bucket, highest := guidesMetricsOf(l, "../deploy/alerts.yaml", `alert: ClaimsAreSlow\s+expr: (.*)`)[0], 0.0
	for name := range guidesMetrics(l.Info.Nodes[0].Metrics) {
		if bound, ok := strings.CutPrefix(name, bucket+`{le="`); ok && !strings.HasPrefix(bound, "+Inf") {
			le, _ := strconv.ParseFloat(strings.TrimSuffix(bound, `"}`), 64)
			highest = max(highest, le)
		}
	}
	if threshold := 60 + (2 * time.Hour).Seconds(); highest <= threshold {
		t.Errorf("the threshold is %g s, and no quantile of %s can be over %.0f", threshold, bucket, highest)
	}
}

// DataWasDamaged must fire after a rebuild, whenever Prometheus happens to scrape. It does so every 15 s.
func TestDataWasDamagedMissesARebuild(t *testing.T) {
	known.Bug(t, "G3")
	l := guidesLab(t, time.Second, nil)
	names := guidesMetricsOf(l, "../deploy/alerts.yaml", `alert: DataWasDamaged\s+expr: (.*)`)
	n := l.Cluster.Nodes[3]
	checkpoint := filepath.Join(n.Home.StoreDir(), "checkpoint.zst")
	for _, err := os.Stat(checkpoint); err != nil && l.ctx.Err() == nil; _, err = os.Stat(checkpoint) {
		time.Sleep(100 * time.Millisecond)
	}
	n.Kill()
	content := l.read(checkpoint)
	content[len(content)/2] ^= 4
	l.check(os.WriteFile(checkpoint, content, 0o600))
	began := time.Now()
	l.check(n.Start())
	for !strings.Contains(n.LastWords(), "has been rebuilt") {
		l.check(l.ctx.Err())
		time.Sleep(50 * time.Millisecond)
	}
	took := time.Since(began)
	time.Sleep(time.Second)
	samples := guidesMetrics(n.MetricsURL())
	for _, name := range names {
		if samples[name] != 0 {
			return
		}
	}
	t.Errorf("the data was damaged, and rebuilt in %v; a scrape one second later finds %v at 0, so the alert never fires", took.Round(100*time.Millisecond), names)
}

// "Run on the same DIR, a network carries on where it stopped."
func TestDevNeverStartsAgainAfterARotation(t *testing.T) {
	known.Bug(t, "G9")
	dir := t.TempDir()
	args := []string{"dev", "--dir", dir, "--port", "0", "--validators", "4"}
	for _, before := range [][]string{{"contract", "cancel", dev.Contract}, {"app", "rotate", filepath.Join(t.TempDir(), "new.key"), "--revoke"}} { // The first is the control.
		out, up, stop := guidesUntil(t, "Ctrl-C", args...)
		if !up {
			t.Fatalf("control: %s", out)
		}
		if out, code := guidesRun(t, nil, append(before, "--dir", dir)...); code != 0 {
			t.Fatal(out)
		}
		stop()
	}
	if out, up, _ := guidesUntil(t, "Ctrl-C", args...); !up {
		t.Errorf("the network does not start: %s", out)
	}
}
