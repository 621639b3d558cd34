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
	"github.com/tallyhall/tallyhall/internal/config"
	"github.com/tallyhall/tallyhall/internal/lab/dev"
	"github.com/tallyhall/tallyhall/internal/model"
)

// TestARealModel is run by scripts/real-model. Its model is too weak to judge
// well, so what counts is that it takes our requests, that its nonsense is
// handled, and that the reasons which people are shown are true.
func TestARealModel(t *testing.T) {
	// It is off since the model must be downloaded and its server built. Run it after a change to prompts or the model's client.
	// It showed 9 replies of 12 cut off under a schema (journal/seats-own-answer.md).
	address := os.Getenv("TALLYHALL_REAL_MODEL")
	if address == "" {
		t.Skip("TALLYHALL_REAL_MODEL is not set")
	}
	for name, noSchema := range map[string]bool{"held to a schema": false, "left to itself": true} {
		t.Run(name, func(t *testing.T) {
			cfg := model.Config{
				BaseURL: address, Name: "small", NoSchema: noSchema, MaxTokens: 200,
				Timeout: config.Duration(2 * time.Minute), Parameters: map[string]any{"temperature": 0},
			}
			l := networkOn(t, cfg)
			l.expectTrueWords(l.output("doctor", "--dir", l.Cluster.Nodes[0].Home.Dir), "small")

			panel := filepath.Join(t.TempDir(), "panel.yaml")
			entry, _ := json.Marshal(cfg)
			l.check(os.WriteFile(panel, fmt.Appendf(nil, "[%s, %s]", entry, entry), 0o644))
			l.expectTrueWords(l.output("contract", "try", "../examples/flight_delay.yaml", "--models", panel), "model calls")

			_, err := l.Client.Publish(l.ctx, []byte(addressed+"patience: 90s\n"))
			l.check(err)
			p := l.press("orlo")
			l.create("addressed", "orlo", map[string]any{"pages": []string{p.publish(0, closedFor(53)), p.publish(1, closedFor(53))}})
			q, _ := l.wait(l.claim("orlo", "claim"), client.UntilFinal)
			l.expectTrueWords(fmt.Sprintf("The claim: %s %s", explain.Status(q), q.Answer), string(q.Status))
		})
	}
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
		n.Home.Settings.Model, n.Home.Settings.Slots = cfg, 2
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
