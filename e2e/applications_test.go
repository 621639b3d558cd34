package e2e

import (
	"bufio"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/lab/dev"
)

func TestApplications(t *testing.T) {
	sideBySide(t)
	together(t, start(t), map[string]func(lab){
		"Brightwater books each payout once, however it is killed": func(l lab) { brightwaterIsKilled(l, "bw", l.brightwater()) },
		"and while a node lies too":                                brightwaterIsKilledAndLiedTo,
		"Brightwater's own samples":                                brightwaterSamples,
		"a webhook and a stream outlast their node":                nodeIsKilledUnderItsReaders,
		"an appeal is sent again after the end":                    appealIsSentAgain,
		"the API reference's commands":                             referenceCommands,
	})
}

// brightwater builds the example, and returns a maker of its commands.
func (l lab) brightwater(flags ...string) func(args ...string) *exec.Cmd {
	dir := l.TempDir()
	binary := filepath.Join(dir, "brightwater")
	if out, err := exec.Command("go", "build", "-o", binary, "../examples/brightwater").CombinedOutput(); err != nil {
		l.Fatalf("%v\n%s", err, out)
	}
	return func(args ...string) *exec.Cmd {
		usual := []string{"-network", filepath.Join(l.Cluster.Dir, dev.File), "-books", filepath.Join(dir, "books")}
		return exec.CommandContext(l.ctx, binary, slices.Concat(usual, flags, args)...)
	}
}

func (l lab) expectOutput(cmd *exec.Cmd, exit int, want ...string) {
	l.Helper()
	out, _ := cmd.CombinedOutput()
	for _, text := range want {
		if cmd.ProcessState.ExitCode() != exit || !strings.Contains(string(out), text) {
			l.Fatalf("%v: %v, want exit %d and %q in:\n%s", cmd.Args, cmd.ProcessState, exit, text, out)
		}
	}
}

func brightwaterSamples(l lab) {
	brightwater := l.brightwater()
	l.expectOutput(brightwater("import", "../examples/brightwater/policies.csv"), 0, "4 policies")
	early, err := l.Client.Ask(l.ctx, "corvid-steel", "BW-1040", []byte(`{"incident":"latest"}`))
	l.check(err)
	l.wait(early.ID, client.UntilFinal)

	follow := brightwater("follow")
	out, err := follow.StdoutPipe()
	l.check(err)
	l.check(follow.Start())
	var booked string // It has the results of the other tests on this network too.
	for lines := bufio.NewScanner(out); !strings.Contains(booked, "acme-freight") && lines.Scan(); {
		booked = lines.Text()
	}
	follow.Process.Kill()
	follow.Wait()
	if !strings.HasPrefix(booked, "watch:") || !strings.HasSuffix(booked, "on acme-freight: pay 250000") {
		l.Fatalf("with no claim filed, it booked %q", booked)
	}
	l.expectOutput(brightwater("claim", "../examples/brightwater/claims.csv"), 0, "3 claims")
	l.expectOutput(brightwater("pay"), 0, "blue-gull: pay 40000", "blue-gull: pay 0 (already_paid)", "dory-lines: pay 0 (outside_cover)")

	// The books hear of a claim only after their cursor has passed its result.
	late := filepath.Join(l.TempDir(), "late.csv")
	l.check(os.WriteFile(late, []byte("claim,policy,incident,statement\nBW-1040,corvid-steel,,\n"), 0o600))
	l.expectOutput(brightwater("claim", late), 0, "1 claims")
	l.expectOutput(brightwater("pay"), 0, "")
	if report, err := brightwater("report").Output(); strings.Count(string(report), "BW-1040,corvid-steel,final,0,") != 1 {
		l.Errorf("the books say (%v):\n%s", err, report)
	}
}

func brightwaterIsKilledAndLiedTo(l lab) {
	var lies atomic.Int64
	target, _ := url.Parse(l.Info.Nodes[0].URL)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	liar := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		proxy.ServeHTTP(&twister{ResponseWriter: w, twist: twists[int(lies.Add(1))%len(twists)]}, r)
	}))
	defer liar.Close()
	info := l.Info
	info.Nodes = slices.Clone(info.Nodes)
	info.Nodes[0].URL = liar.URL
	file := filepath.Join(l.TempDir(), "network.json")
	text, _ := json.Marshal(info)
	l.check(os.WriteFile(file, text, 0o600))

	brightwaterIsKilled(l, "lied-to", l.brightwater("-network", file))
	l.Logf("the liar twisted %d replies", lies.Load())
}

// twists are what a lying node does to each line of a true reply, be it of a batch or a stream.
var twists = []func(line string) string{
	func(line string) string { return strings.ReplaceAll(line, `"paid":`, `"paid":9`) },
	func(line string) string { return strings.ReplaceAll(line, `"status":"final"`, `"status":"pending"`) },
	func(line string) string { return line + line },
	func(line string) string { // It withholds the payouts, and keeps the rest.
		return regexp.MustCompile(`data: .*"paid":[1-9].*`).ReplaceAllString(line, "")
	},
	func(line string) string { // It refuses each row that the network took.
		return strings.ReplaceAll(line, `,"question":{`, `,"problem":{"status":422},"ignored":{`)
	},
}

type twister struct {
	http.ResponseWriter
	twist   func(string) string
	partial string
}

func (t *twister) WriteHeader(status int) {
	t.Header().Del("Content-Length")
	t.ResponseWriter.WriteHeader(status)
}

func (t *twister) Write(data []byte) (int, error) {
	t.partial += string(data)
	for line := range strings.Lines(t.partial) {
		if strings.HasSuffix(line, "\n") {
			t.partial = t.partial[len(line):]
			io.WriteString(t.ResponseWriter, t.twist(line))
		}
	}
	return len(data), http.NewResponseController(t.ResponseWriter).Flush()
}

// brightwaterIsKilled starts the names of its policies and claims with a prefix of its own.
func brightwaterIsKilled(l lab, prefix string, brightwater func(...string) *exec.Cmd) {
	const policies, claims = 20, 60
	policyRows := "policy,port,threshold_hours,payout,cover,sites,from,until,watch\nstray,\"kessa,48,100,150,,,,\nsiteless,kessa,48,100,150,,,,\n"
	claimRows := "claim,policy,incident,statement\nlost,no-such-policy,,\nshort,bw-0\n"
	for i := range policies {
		policyRows += fmt.Sprintf("bw-%d,kessa,48,100,150,%s,2025-01-01,,\n", i, strings.Join(l.Info.Sites, " "))
	}
	for i := range claims {
		claimRows += fmt.Sprintf("claim-%d,bw-%d,,\n", i, i%policies)
	}
	claimRows += "claim-0,bw-1,,\nclaim-1,bw-1,,\n" // a clash, and a mere repeat
	ours := strings.NewReplacer("bw-", prefix+"-", "claim-", prefix+"-claim-")
	policyRows, claimRows = ours.Replace(policyRows), ours.Replace(claimRows)
	policyFile, claimFile := filepath.Join(l.TempDir(), "policies.csv"), filepath.Join(l.TempDir(), "claims.csv")
	l.check(os.WriteFile(policyFile, []byte(policyRows), 0o600))
	l.check(os.WriteFile(claimFile, []byte(claimRows), 0o600))

	interrupt := func(args ...string) {
		for life := 10 * time.Millisecond; life < 500*time.Millisecond; life *= 2 {
			cmd := brightwater(args...)
			l.check(cmd.Start())
			time.Sleep(life)
			cmd.Process.Kill()
			cmd.Wait()
		}
	}
	interrupt("import", policyFile)
	l.expectOutput(brightwater("import", policyFile), 1, "20 policies", "row 2: its quotes", "row 3: 422")
	interrupt("claim", claimFile)
	l.expectOutput(brightwater("claim", claimFile), 1, "row 2: ", "row 3: it has 2 cells", "row 64: another claim")

	// Each life is killed just after its first payout, in the midst of the next ones.
	kills := 0
	for ; ; kills++ {
		cmd := brightwater("pay")
		out, err := cmd.StdoutPipe()
		l.check(err)
		l.check(cmd.Start())
		if !bufio.NewScanner(out).Scan() {
			l.check(cmd.Wait())
			break
		}
		time.Sleep(time.Duration(kills%5) * 300 * time.Microsecond)
		cmd.Process.Kill()
		cmd.Wait()
	}
	l.Logf("pay was killed %d times", kills)

	report, err := brightwater("report").Output()
	l.check(err)
	rows, err := csv.NewReader(strings.NewReader(string(report))).ReadAll()
	l.check(err)
	booked, decided := map[string]string{}, map[string]string{}
	rows = slices.DeleteFunc(rows, func(row []string) bool { return !strings.HasPrefix(row[1], prefix+"-") })
	for _, row := range rows {
		booked[row[4]] = row[3]
	}
	for i := range policies {
		for q, err := range l.Client.Claims(l.ctx, fmt.Sprint(prefix, "-", i), client.Filter{PageSize: 2}) {
			l.check(err)
			decided[q.ID] = fmt.Sprint(q.Paid)
		}
	}
	if len(rows) != claims || len(decided) != claims || !maps.Equal(booked, decided) {
		l.Errorf("the network decided %v, and the books say:\n%s", decided, report)
	}
}

func nodeIsKilledUnderItsReaders(l lab) {
	const doomed = 3
	secret := client.NewWebhookSecret()
	verifier, err := client.NewVerifier(l.Info.Network, l.Info.PublicKey)
	l.check(err)
	var awake atomic.Bool
	taken := make(chan *client.Event, 1000)
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if entry, err := verifier.Webhook(r, secret, l.Info.App); err == nil && awake.Load() {
			taken <- entry
		} else {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	defer receiver.Close()
	_, err = l.Client.SetWebhookAt(l.ctx, doomed, client.Webhook{Name: "books", URL: receiver.URL, Secret: secret, Types: []client.EventType{client.EventFinal}})
	l.check(err)

	ask := func(key string) string {
		q, err := l.Client.Ask(l.ctx, dev.Contract, key, nil)
		l.check(err)
		return q.ID
	}
	before, after, seq := ask("before"), "", uint64(0)
	for entry, err := range l.Client.From(doomed).Stream(l.ctx, 0) {
		l.check(err)
		if seq++; entry.Seq != seq {
			l.Fatalf("the stream gave %d in place of %d", entry.Seq, seq)
		}
		if entry.Question.ID == before {
			l.Cluster.Node(doomed).Kill()
			after = ask("after")
		} else if entry.Question.ID == after {
			break
		}
	}

	awake.Store(true)
	l.check(l.Cluster.Node(doomed).Start())
	// Each result comes once, and in order on its contract; contracts go side by side.
	missing, last := map[uint64]bool{}, map[string]uint64{}
	for want := range seq {
		missing[want+1] = true
	}
	for len(missing) > 0 {
		select {
		case entry := <-taken:
			if contract := entry.Question.Contract; entry.Seq <= last[contract] {
				l.Fatalf("on %s the webhook gave %d after %d", contract, entry.Seq, last[contract])
			}
			last[entry.Question.Contract] = entry.Seq
			delete(missing, entry.Seq)
		case <-l.ctx.Done():
			l.Fatalf("the webhook never gave %v", missing)
		}
	}
	l.check(l.Client.RemoveWebhookAt(l.ctx, doomed, "books"))
	if _, err := l.Client.WebhookAt(l.ctx, doomed, "books"); client.StatusCode(err) != http.StatusNotFound {
		l.Errorf("after its removal: %v", err)
	}
}

func appealIsSentAgain(l lab) {
	l.publishVariant("contested", "risk: 1e-9", "risk: 1e-9\n"+fairWindow)
	l.check(l.Client.Create(l.ctx, "contested", l.policy("resent", "kessa", `"threshold_hours":48`)))
	id := l.ask("resent", "latest")
	l.wait(id, client.UntilAccepted)
	_, err := l.Client.Appeal(l.ctx, id, "resent", "too long")
	l.check(err)
	l.expectFinal(id, 100, 100)
	_, err = l.Client.Appeal(l.ctx, id, "resent", "too long")
	l.check(err)
}

func referenceCommands(l lab) {
	for _, tool := range []string{"curl", "jq"} {
		if _, err := exec.LookPath(tool); err != nil {
			l.Skip(err)
		}
	}
	var script string
	for _, page := range []string{"../docs/API.md", "../docs/reference/http.md"} {
		text, err := os.ReadFile(page)
		l.check(err)
		for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(string(text), -1) {
			script += block[1]
		}
	}
	script = strings.NewReplacer("http://127.0.0.1:7400", l.Info.Nodes[0].URL, dev.DefaultDir, l.Cluster.Dir).Replace(script)
	l.expectOutput(exec.CommandContext(l.ctx, "sh", "-ec", script), 0,
		`"create"`, `"paid": 1000`, `[2,null,"row 2: contract: none is named`, `["statement","kept","We lay`, `"erase"`,
		`[1,"final",1000]`, `{"count":2,"paid":1000}`, "claim-1041,acme-7,final,1000", "event: question.final\nid: ")
}
