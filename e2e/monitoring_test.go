package e2e

import (
	"bufio"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/lab/dev"
)

func (l lab) fetch(url string) []byte {
	l.Helper()
	request, err := http.NewRequestWithContext(l.ctx, http.MethodGet, url, nil)
	l.check(err)
	request.Header.Set("Authorization", "Bearer "+l.Info.Token)
	response, err := http.DefaultClient.Do(request)
	l.check(err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	l.check(err)
	if response.StatusCode != http.StatusOK {
		l.Fatalf("GET %s: %s: %s", url, response.Status, body)
	}
	return body
}

func (l lab) read(file string) []byte {
	l.Helper()
	data, err := os.ReadFile(file)
	l.check(err)
	return data
}

// An alert on a metric that was renamed would never fire, and nobody would know.
func alertsAndDashboardsNameRealMetrics(l lab) {
	var alerts struct {
		Groups []struct {
			Rules []struct {
				Alert, Expr string
				Annotations struct{ Runbook string }
			}
		}
	}
	l.check(yaml.Unmarshal(l.read("../deploy/alerts.yaml"), &alerts))
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	l.check(json.Unmarshal(l.read("../deploy/dashboard.json"), &dashboard))

	runbook := string(l.read("../docs/MONITORING.md"))
	var queries []string
	for _, group := range alerts.Groups {
		for _, rule := range group.Rules {
			queries = append(queries, rule.Expr)
			if !strings.Contains(runbook, "\n### "+rule.Alert+"\n") || !strings.HasSuffix(rule.Annotations.Runbook, "#"+strings.ToLower(rule.Alert)) {
				l.Errorf("%s does not lead to what to do about it", rule.Alert)
			}
		}
	}
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, target.Expr)
		}
	}

	served := string(l.fetch(l.Info.Nodes[0].Metrics)) + "\nup " // which Prometheus adds
	// Every selector has braces, which is how metrics are told from functions.
	selector, bare := regexp.MustCompile(`(\w+)\{`), regexp.MustCompile(`\b(tallyhall|process|go)_\w+([^\w{]|$)`)
	for _, query := range queries {
		names := selector.FindAllStringSubmatch(query, -1)
		if len(names) == 0 || bare.MatchString(query) {
			l.Errorf("give every metric a job in %s", query)
		}
		for _, name := range names {
			if !strings.Contains(served, "\n"+name[1]+" ") && !strings.Contains(served, "\n"+name[1]+"{") {
				l.Errorf("no node serves %s, which is in %s", name[1], query)
			}
		}
	}
	if len(queries) == 0 {
		l.Error("found no queries to check")
	}
}

// scrape returns a node's samples, or nothing while it does not answer.
func scrape(url string) map[string]float64 {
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

// metricsReadBy returns the metrics that the deployed alert or panel of that name reads.
func metricsReadBy(l lab, file, pattern string) (names []string) {
	l.Helper()
	found := regexp.MustCompile(pattern).FindSubmatch(l.read(file))
	if found == nil {
		l.Fatalf("%s has nothing like %s", file, pattern)
	}
	return regexp.MustCompile(`tallyhall_\w+`).FindAllString(string(found[1]), -1)
}

// OPERATING.md suggests a window of 2 h. A quantile never exceeds the highest finite bucket,
// and one that counted the window would be over the threshold for every claim.
func TestClaimsAreSlowCannotFireWithAWindowOfTwoHours(t *testing.T) {
	sideBySide(t)
	l := startFour(t, 2*time.Hour, nil)
	bucket, highest := metricsReadBy(l, "../deploy/alerts.yaml", `alert: ClaimsAreSlow\s+expr: (.*)`)[0], 0.0
	for name := range scrape(l.Info.Nodes[0].Metrics) {
		if bound, ok := strings.CutPrefix(name, bucket+`{le="`); ok && !strings.HasPrefix(bound, "+Inf") {
			le, _ := strconv.ParseFloat(strings.TrimSuffix(bound, `"}`), 64)
			highest = max(highest, le)
		}
	}
	if threshold := 60 + (2 * time.Hour).Seconds(); highest <= threshold {
		t.Errorf("the threshold is %g s, and no quantile of %s can be over %.0f", threshold, bucket, highest)
	}

	l.wait(l.ask(dev.Contract, "latest"), client.UntilAccepted)
	for scrape(l.Info.Nodes[0].Metrics)[bucket+`{le="+Inf"}`] != 1 { // though its window is still open
		l.check(l.ctx.Err())
		time.Sleep(50 * time.Millisecond)
	}
}

// DataWasDamaged must fire after a rebuild, whenever Prometheus happens to scrape. It does so every 15 s.
func TestDataWasDamagedMissesARebuild(t *testing.T) {
	sideBySide(t)
	l := startFour(t, time.Second, nil)
	names := metricsReadBy(l, "../deploy/alerts.yaml", `alert: DataWasDamaged\s+expr: (.*)`)
	n := l.Cluster.Nodes[3]
	checkpoint := filepath.Join(n.Home.StoreDir(), "checkpoint.s2")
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
	samples := scrape(n.MetricsURL())
	for _, name := range names {
		if samples[name] != 0 {
			return
		}
	}
	t.Errorf("the data was damaged, and rebuilt in %v; a scrape one second later finds %v at 0, so the alert never fires", took.Round(100*time.Millisecond), names)
}

// A panel of one number shows only its title, which once said "Oldest open claim" over the models' queue.
func TestTheDashboardsOldestOpenClaimIsAlwaysNew(t *testing.T) {
	l := lab{T: t}
	var dashboard struct {
		Panels []struct {
			Type, Title string
			Targets     []struct{ LegendFormat string }
		}
	}
	l.check(json.Unmarshal(l.read("../deploy/dashboard.json"), &dashboard))
	for _, panel := range dashboard.Panels {
		if panel.Title == "Oldest open claim" {
			t.Error("no metric gives the age of a claim")
		}
		if panel.Type == "stat" && panel.Title != panel.Targets[0].LegendFormat {
			t.Errorf("the panel %q shows %q", panel.Title, panel.Targets[0].LegendFormat)
		}
	}
}
