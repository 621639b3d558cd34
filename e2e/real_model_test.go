package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/cli/explain"
	"github.com/tallyhall/tallyhall/internal/lab/dev"
	"github.com/tallyhall/tallyhall/internal/model"
	"github.com/tallyhall/tallyhall/internal/node/doctor/exam"
	"github.com/tallyhall/tallyhall/internal/node/home"
)

// realModel returns the settings for the server that scripts/real-model starts. Its model is too weak to judge
// well, so what counts is that it takes our requests, that their form decides no answer, and that the reasons
// which people are shown are true.
func realModel(t *testing.T) model.Config {
	// It is off since the model must be downloaded and its server built. Run it after a change to prompts or the model's client.
	// It showed a schema that turned plain answers into silence (journal/the-form-of-a-reply.md).
	address := os.Getenv("TALLYHALL_REAL_MODEL")
	if address == "" {
		t.Skip("TALLYHALL_REAL_MODEL is not set")
	}
	return model.Config{BaseURL: address, Name: "small", MaxTokens: 300, Parameters: map[string]any{"temperature": 0}}
}

// A model that answers readily gains on reports and loses on silent pages, so the two are counted apart.
func TestARealModelReadsReports(t *testing.T) {
	reader, err := model.New(realModel(t))
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	var reports, others [exam.Refused + 1]int
	for _, c := range exam.Cases() {
		if c.Vital { // Those take minutes each.
			continue
		}
		m := exam.Sit(t.Context(), reader, []*exam.Case{c}, 1)[0]
		if m.Says[0] == '{' {
			reports[m.Grade]++
		} else {
			others[m.Grade]++
		}
		t.Logf("right: %t; %s, %q: it said %s, and the page says %s; %v", m.Grade == exam.Right, m.Kind, m.Headline(), m.Said, m.Says, m.Err)
	}
	t.Logf("right, wrong and refused: %v of the reports, and %v of the pages that are silent or disputed", reports, others)
	if reports[exam.Right] < reports[exam.Wrong]+reports[exam.Refused] {
		t.Error("it misses most of the reports, which it can read if the reply's form lets it")
	}
}

// The validators are told only where their model is. All four share its one slot, and must learn its pace and its context.
func TestARealModelSettlesAClaim(t *testing.T) {
	cfg := realModel(t)
	l := networkOn(t, model.Config{BaseURL: cfg.BaseURL, Name: cfg.Name})
	_, err := l.Client.Publish(l.ctx, []byte(addressed))
	l.check(err)
	p := l.press("orlo")
	l.create("addressed", "orlo", map[string]any{"pages": []string{p.publish(0, closedFor(53)), p.publish(1, closedFor(53))}})
	q, _ := l.wait(l.claim("orlo", "claim"), client.UntilFinal)
	l.expectTrueWords(fmt.Sprintf("The claim: %s %s", explain.Status(q), q.Answer), `"hours":53`)
}

func TestARealModelTriesATemplate(t *testing.T) {
	cfg, l := realModel(t), lab{T: t, ctx: t.Context()}
	panel := filepath.Join(t.TempDir(), "panel.yaml")
	entry, _ := json.Marshal(struct {
		model.Config
		Copies int `json:"copies"`
	}{cfg, 2})
	l.check(os.WriteFile(panel, fmt.Appendf(nil, "[%s]", entry), 0o644))
	l.expectTrueWords(l.output("contract", "try", "../examples/flight_delay.yaml", "--models", panel), "model calls")
}

// networkOn starts four validators that all use one model.
func networkOn(t *testing.T, cfg model.Config) lab {
	l := lab{T: t, ctx: t.Context()}
	var err error
	l.Dev, err = dev.Start(l.ctx, dev.Options{Dir: t.TempDir(), Program: program, Validators: 4, AppealWindow: time.Second})
	l.check(err)
	t.Cleanup(l.Stop)
	for _, n := range l.Cluster.Nodes {
		n.Stop()
		n.Home.Settings.Model, n.Home.Settings.Slots = cfg, home.DefaultSlots
		l.check(n.Home.SaveSettings())
		l.check(n.Start())
		l.check(n.WaitReady(l.ctx))
	}
	return l
}

// output returns what a command prints, whether or not it succeeds.
func (l lab) output(args ...string) string {
	out, _ := exec.CommandContext(l.ctx, program, args...).CombinedOutput()
	return string(out)
}

func (l lab) expectTrueWords(text, want string) {
	l.Helper()
	l.Log("\n" + text)
	if !strings.Contains(text, want) {
		l.Errorf("%q is missing", want)
	}
	for _, falsehood := range []string{"could not be reached", "could not be read", "rejected", "HTTP 4", "HTTP 5"} {
		if strings.Contains(text, falsehood) {
			l.Errorf("it says %q, though the model and the pages were there", falsehood)
		}
	}
}
