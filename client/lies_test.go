package client_test

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
)

// A script is one reply of sdk/lies.json.
type script struct {
	Status int
	Body   json.RawMessage
	Events []json.RawMessage
	Most   int
}

func (s script) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.WriteHeader(cmp.Or(s.Status, http.StatusOK))
	if r.URL.Path != "/v1/events" {
		w.Write(s.Body)
		return
	}
	begun, room := r.FormValue("after") == "0", cmp.Or(s.Most, len(s.Events))
	for _, data := range s.Events {
		var event client.Event
		_ = json.Unmarshal(data, &event)
		if line, _ := json.Marshal(data); begun && room > 0 {
			room--
			fmt.Fprintf(w, "data: %s\n\n", line)
		}
		begun = begun || event.ID == r.FormValue("after")
	}
}

func TestTheLiesThatEverySDKMustSeeThrough(t *testing.T) {
	var given struct {
		Network   string
		PublicKey string `json:"public_key"`
		Tokens    []struct{ Token string }
		Requests  []struct{ Text string }
		Receipts  []json.RawMessage
		Results   []struct{ Question json.RawMessage }
	}
	var lies struct {
		Replies map[string]script
		Cases   []struct {
			Call, Lie, Truth, Want string
			After                  int
		}
	}
	var final client.Question
	vectors, _ := os.ReadFile("../docs/vectors.json")
	text, _ := os.ReadFile("../sdk/lies.json")
	if err := errors.Join(json.Unmarshal(vectors, &given), json.Unmarshal(given.Results[1].Question, &final)); err != nil {
		t.Fatal(err)
	}
	parts := strings.NewReplacer(`"$undetermined"`, string(given.Results[0].Question), `"$final"`, string(given.Results[1].Question),
		`"$receipt"`, string(given.Receipts[1]), "$id", final.ID, "$request", final.Request)
	if err := json.Unmarshal([]byte(parts.Replace(string(text))), &lies); err != nil {
		t.Fatal(err)
	}
	row := client.Row{Contract: final.Contract, Key: final.Key, Args: final.Args, Metadata: []byte(`{"file":"<é>"}`), Links: final.Links, Statement: given.Requests[1].Text}

	for _, c := range lies.Cases {
		t.Run(c.Call+": "+c.Lie, func(t *testing.T) {
			var mu sync.Mutex
			var asked []string
			config := client.Config{Token: given.Tokens[0].Token, Network: given.Network, PublicKey: given.PublicKey, Patience: time.Minute}
			for range 7 {
				web := httptest.NewServer(listing(func(w http.ResponseWriter, r *http.Request) {
					mu.Lock()
					defer mu.Unlock()
					if !slices.Contains(asked, r.Host) {
						asked = append(asked, r.Host)
					}
					if place := slices.Index(asked, r.Host) - c.After; place == 0 || place == 1 {
						lies.Replies[c.Lie].ServeHTTP(w, r)
					} else {
						lies.Replies[c.Truth].ServeHTTP(w, r)
					}
				}))
				defer web.Close()
				config.Nodes = append(config.Nodes, web.URL)
			}
			hall, _ := client.New(config)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			words, err := perform(ctx, hall, c.Call, final.ID, row)
			got := cmp.Or(string(client.ErrorCode(err)), strings.Join(words, " "))
			mu.Lock()
			defer mu.Unlock()
			if got != c.Want || len(asked) <= 2 {
				t.Errorf("got %q from %d nodes (%v), want %q", got, len(asked), err, c.Want)
			}
		})
	}
}

// perform makes one of the calls of sdk/lies.json.
func perform(ctx context.Context, c *client.Client, call, id string, row client.Row) (words []string, err error) {
	status := func(q *client.Question, err error) ([]string, error) {
		if q == nil {
			return nil, err
		}
		return []string{string(q.Status), q.Contract}, err
	}
	ids := func(events iter.Seq2[client.Event, error]) ([]string, error) {
		for event, err := range events {
			if words = append(words, event.ID); err != nil || event.Seq == 9 {
				return words, err
			}
		}
		return words, nil
	}
	switch call {
	case "get":
		return status(c.Get(ctx, id))
	case "windows":
		q, err := c.Get(ctx, id)
		if err != nil || q.Windows == nil {
			return nil, err
		}
		return []string{q.Key, q.AppealableUntil.Format(time.TimeOnly), q.Windows.Payer.Until.Format(time.TimeOnly), q.Windows.Claimant.Until.Format(time.TimeOnly)}, nil
	case "wait":
		return status(c.Wait(ctx, id, client.UntilFinal))
	case "wait until accepted":
		return status(c.Wait(ctx, id, client.UntilAccepted))
	case "ask":
		return status(c.Ask(ctx, row.Contract, row.Key, row.Args, func(r *client.Row) { *r = row }))
	case "ask all":
		questions, _, err := c.AskAll(ctx, []client.Row{row})
		return status(questions[0], err)
	case "list":
		for q, err := range c.Questions(ctx, client.Filter{}) {
			return status(&q, err)
		}
		return nil, nil
	case "sweep":
		sweep, err := c.Sweep(ctx, "storm")
		if err != nil {
			return nil, err
		}
		return []string{fmt.Sprint(sweep.Asked)}, nil
	case "hand in":
		_, err := c.HandIn(ctx, []byte("{}"))
		return nil, err
	case "keys":
		keys, err := c.Keys(ctx)
		for _, key := range keys {
			words = append(words, key.Name)
		}
		return words, err
	case "statements":
		statements, err := c.Statements(ctx, id)
		for _, statement := range statements {
			words = append(words, statement.Text)
		}
		return words, err
	case "stream":
		return ids(c.Stream(ctx, 0))
	case "events":
		return ids(c.Events(ctx, "0"))
	case "events from now":
		return ids(c.Events(ctx, "now"))
	}
	return nil, errors.New("no such call")
}
