package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

// scripted nodes answer with no socket. Nil is a failure.
type scripted func(*http.Request) any

func (s scripted) RoundTrip(r *http.Request) (*http.Response, error) {
	reply := s(r)
	if reply == nil {
		return nil, io.EOF
	}
	body, err := json.Marshal(reply)
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(body))}, err
}

func (s scripted) run(do func(context.Context, session) error, flags ...string) error {
	r := &remote{config: client.Config{HTTP: &http.Client{Transport: s}}}
	cmd := r.online(new(cobra.Command), func(ctx context.Context, s session, _ []string) error { return do(ctx, s) })
	cmd.SetArgs(append(flags, "--node=http://127.0.0.1"))
	cmd.SetOut(io.Discard)
	cmd.SetErr(io.Discard)
	return cmd.Execute()
}

func specimen[T any](t *testing.T, name string) (value T) {
	file, err := os.ReadFile("../../e2e/testdata/formats/rules-2/" + name + ".json")
	if err := errors.Join(err, json.Unmarshal(file, &value)); err != nil {
		t.Fatal(err)
	}
	return value
}

type trust struct {
	Network   string
	PublicKey string
}

func TestTheStoryOfAnOpenQuestionAgreesWithItsStatus(t *testing.T) {
	honest := client.Record{ID: "q", Status: client.Accepted}
	records := []client.Record{{ID: "q", Status: client.Final}, {ID: "q", Status: client.Accepted, Paid: 1000}, {ID: "other", Status: client.Accepted}, honest}
	var read atomic.Int32
	err := scripted(func(r *http.Request) any {
		if path.Base(r.URL.Path) == "record" {
			return records[min(int(read.Add(1)), len(records))-1]
		}
		return client.Question{ID: "q", Status: client.Accepted}
	}).run(func(ctx context.Context, s session) error {
		_, r, err := s.story(ctx, "q")
		if err == nil && (r.ID != honest.ID || r.Status != honest.Status || r.Paid != 0) {
			t.Errorf("it tells %+v", r)
		}
		return err
	}, "--node=http://127.0.0.2")
	if err != nil {
		t.Error(err)
	}
}

func TestAnExportIsOfTheResultThatStands(t *testing.T) {
	network, file, same := specimen[trust](t, "specimen"), specimen[json.RawMessage](t, "export"), specimen[client.Question](t, "result")
	later := same
	later.EndedAt = later.EndedAt.Add(time.Hour)
	for stands, taken := range map[*client.Question]bool{&same: true, &later: false} {
		virtual.Bubble(t, func(t *testing.T) {
			err := scripted(func(*http.Request) any { return file }).run(func(ctx context.Context, s session) error {
				_, err := s.dossier(ctx, stands)
				return err
			}, "--network", network.Network, "--public-key", network.PublicKey, "--timeout=1s")
			if (err == nil) != taken {
				t.Errorf("the file is that of the result: %t; %v", taken, err)
			}
		})
	}
}

func TestOnlySilenceOrAGivenTimeoutEndsAWait(t *testing.T) {
	for name, flags := range map[string][]string{"ends": nil, "falls silent": nil, "is limited": {"--timeout=2m"}} {
		virtual.Bubble(t, func(t *testing.T) {
			began := time.Now()
			err := scripted(func(*http.Request) any {
				time.Sleep(30 * time.Second)
				switch waited := time.Since(began); {
				case waited > 2*time.Hour:
					return client.Question{ID: "q", Status: client.Final}
				case waited > time.Hour && name == "falls silent":
					return nil
				}
				return client.Question{ID: "q", Status: client.Accepted}
			}).run(func(ctx context.Context, s session) error {
				return s.show(ctx, &client.Question{ID: "q"}, waitFlag{client.UntilFinal})
			}, flags...)
			if (err == nil) != (name == "ends") {
				t.Errorf("a wait that %s gives %v", name, err)
			}
		})
	}
}

func TestVerifyCallsNoTrueOutputFalse(t *testing.T) {
	network, result := specimen[trust](t, "specimen"), specimen[json.RawMessage](t, "result")
	verifier, err := client.NewVerifier(network.Network, network.PublicKey)
	if err != nil {
		t.Fatal(err)
	}
	if all, err := verifyAll(verifier, slices.Concat(result, result)); err != nil || len(all) != 2 {
		t.Errorf("of two questions, %d are proved: %v", len(all), err)
	}
	for _, rest := range []string{`{"id":"q","status":"final"}`, `{"id":`, "{}"} {
		if _, err := verifyAll(verifier, slices.Concat(result, []byte(rest))); !errors.Is(err, client.ErrBadProof) {
			t.Errorf("a result, and then %s: %v", rest, err)
		}
	}
	story, _ := json.Marshal(client.Record{ID: "q"})
	_, err = verifyAll(verifier, story)
	if exit, _ := errors.AsType[exitError](withExitCode(err)); exit.code != exitUsage {
		t.Errorf("a record gives %v", err)
	}
}

func TestEventsFailsAtItsTimeout(t *testing.T) {
	down := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }))
	defer down.Close()
	cmd := root()
	cmd.SetArgs([]string{"events", "--node", down.URL, "--timeout", "1ms"})
	cmd.SetErr(io.Discard)
	if err := cmd.Execute(); err == nil || !strings.Contains(err.Error(), "gave up after 1ms") {
		t.Errorf("it ends with %v", err)
	}
}
