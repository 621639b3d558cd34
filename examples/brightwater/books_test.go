package main

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A recovery gives up three results, and two of their questions end again. A watch finds the third's incident again, as d2.
// A second brings back the first of the three.
func TestTheBooksGoOnAfterARecoveryAndPayNoQuestionTwice(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	result := func(seq uint64, id string, paid int64) client.Event {
		return client.ResultEvent(seq, client.Question{ID: id, Key: id, Contract: id[:1], Status: client.Final, Paid: paid})
	}
	file, a, b := filepath.Join(t.TempDir(), "books"), result(1, "a", 10), result(2, "b", 20)
	for i, history := range []struct {
		results []client.Event
		want    string
	}{
		{[]client.Event{a, b, result(3, "c", 0), result(4, "d", 40)}, "a,final,10 b,final,20 c,final,0 d,final,40"},
		{
			[]client.Event{a, result(101, "b", 20), result(102, "c", 30), result(103, "e", 50), result(104, "d2", 40)},
			"a,final,10 b,undone,20 c,undone,0 d,undone,40 b,ended_again,0 c,final,30 e,final,50 d2,held,40",
		},
		{
			[]client.Event{a, b, result(201, "c", 30)},
			"a,final,10 b,final,20 c,undone,0 d,undone,40 b,undone,0 c,undone,30 e,undone,50 d2,undone,40 c,ended_again,0",
		},
	} {
		must(run(t.Context(), "", file, "rewind", ""))
		books, err := openBooks(file)
		must(err)
		cursor, _, err := books.standing()
		must(err)
		if unsent, _ := books.unsent(); cursor != 0 || len(unsent) > 0 {
			t.Errorf("history %d is read from %d, and a refusal could strike out %v", i, cursor, unsent)
		}
		open := []claim{{ID: "open"}}
		_, err = books.enter(open)
		must(err)
		must(books.sent(open, nil))
		for _, e := range history.results {
			must((&office{books: books}).book(e))
		}
		var report strings.Builder
		must(books.report(&report))
		must(books.Close())
		var rows []string
		for _, row := range strings.Fields(report.String())[1:] {
			cells := strings.Split(row, ",")
			rows = append(rows, cells[0]+","+cells[2]+","+cells[3])
		}
		if got := strings.Join(rows, " "); got != history.want {
			t.Errorf("after history %d the books have %s, want %s", i, got, history.want)
		}
	}
}

func TestAClaimThatHasItsReceiptIsSentAgainWhileItIsOpen(t *testing.T) {
	ctx, sent := context.WithTimeout(t.Context(), time.Minute)
	defer sent()
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); strings.Contains(string(body), "BW-2") {
			sent()
		}
		w.WriteHeader(http.StatusNotFound)
	}))
	defer node.Close()
	_, key, _ := ed25519.GenerateKey(nil)
	network, err := client.New(client.Config{Nodes: []string{node.URL}, App: "office", Key: key, Network: strings.Repeat("00", 32)})
	if err != nil {
		t.Fatal(err)
	}
	books, err := openBooks(filepath.Join(t.TempDir(), "books"))
	if err != nil {
		t.Fatal(err)
	}
	defer books.Close()
	lost := []claim{{ID: "lost", Reference: "BW-2", Policy: "p", Incident: "latest"}}
	books.enter(lost)
	books.sent(lost, nil)
	(&office{network: network, books: books}).remind(ctx, time.Millisecond, func(string) {})
	if _, open, _ := books.standing(); ctx.Err() != context.Canceled || len(open) != 1 {
		t.Errorf("the wait for it ended with %q, and %v are open", ctx.Err(), open)
	}
}

func TestAnEarlierRunsClaimIsNotStruckOutInSilence(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		io.WriteString(w, `{"results":[{"row":1,"problem":{"status":404}}]}`)
	}))
	defer node.Close()
	_, key, _ := ed25519.GenerateKey(nil)
	network, err := client.New(client.Config{Nodes: []string{node.URL}, App: "office", Key: key, Network: strings.Repeat("00", 32)})
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	books, err := openBooks(filepath.Join(dir, "books"))
	if err != nil {
		t.Fatal(err)
	}
	defer books.Close()
	books.enter([]claim{{ID: "monday", Reference: "MON-1", Policy: "p", Incident: "latest"}})
	tuesday := filepath.Join(dir, "tuesday.csv")
	os.WriteFile(tuesday, []byte("claim,policy,incident,statement\n"), 0o600)

	defer func(was *os.File) { os.Stderr.Close(); os.Stderr = was }(os.Stderr)
	os.Stderr, _ = os.Create(filepath.Join(dir, "said"))
	err = (&office{network: network, books: books}).fileClaims(t.Context(), tuesday)
	if said, _ := os.ReadFile(os.Stderr.Name()); err == nil || !strings.Contains(string(said), `claim "MON-1"`) {
		t.Errorf("the run ended with %v, and said %q", err, said)
	}
}

// A rivalsNode has one result, on a policy of another owner's. So the office's stream has none.
type rivalsNode struct{ asked *record.Request }

func (n rivalsNode) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method == http.MethodGet {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	q := client.Sealed(&record.Result{Question: record.QuestionFor("office", n.asked.Key), Request: n.asked.Digest(), Contract: "p", Owner: "rival", Final: true})
	q.Receipt = &client.Receipt{Request: q.Request}
	reply := httptest.NewRecorder()
	err := json.NewEncoder(reply).Encode(client.BatchReply{Results: []client.RowResult{{Row: 1, Question: &q}}})
	return reply.Result(), err
}

func TestPayEndsAfterAClaimOnAnotherOwnersPolicy(t *testing.T) {
	virtual.Bubble(t, func(t *testing.T) {
		filed := claim{ID: client.QuestionID("office", "BW-3"), Reference: "BW-3", Policy: "p", Incident: "latest"}
		row := filed.question()
		node := rivalsNode{&record.Request{Kind: record.Ask, App: "office", Key: row.Key, Subject: "p", Body: row.Args, Metadata: row.Metadata}}
		_, key, _ := ed25519.GenerateKey(nil)
		network, _ := client.New(client.Config{Nodes: []string{"http://127.0.0.1"}, App: "office", Key: key, Network: strings.Repeat("00", 32), HTTP: &http.Client{Transport: node}})
		books, err := openBooks(filepath.Join(t.TempDir(), "books"))
		if err != nil {
			t.Fatal(err)
		}
		defer books.Close()
		books.enter([]claim{filed})
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		err = (&office{app: "office", network: network, books: books}).pay(ctx, false)
		if _, open, _ := books.standing(); err != nil || len(open) > 0 {
			t.Errorf("it ended with %v, and %v are open", err, open)
		}
	})
}
