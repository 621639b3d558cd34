package e2e

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"

	"go.yaml.in/yaml/v3"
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
