package e2e

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/cli/explain"
	"github.com/tallyhall/tallyhall/internal/lab/world"
	"github.com/tallyhall/tallyhall/internal/record"
)

func (l lab) command(exit int, args ...string) string {
	l.Helper()
	out, code := runProgram(l.T, []string{"TALLYHALL_DIR=" + l.Cluster.Dir}, args...)
	if code != exit {
		l.Fatalf("%q exits %d, and not %d: %s", args, code, exit, out)
	}
	return out
}

// expectProved has both a question's result and its export verified, and each must name something.
func (l lab) expectProved(id string, exit int, want string) {
	l.Helper()
	l.expectVerified(l.command(exit, "show", id, "--json"), exit, want)
	l.expectVerified(l.command(0, "export", id), exit, want)
}

func (l lab) expectVerified(printed string, exit int, want string) {
	l.Helper()
	file := filepath.Join(l.TempDir(), "proof.json")
	l.check(os.WriteFile(file, []byte(printed[:strings.LastIndex(printed, "}")+1]), 0o600))
	if out := l.command(exit, "verify", file); !strings.Contains(out, want) {
		l.Errorf("verify does not say %s: %s", want, out)
	}
}

func aOneOffIsOneCommand(answer string, exit int, args ...string) func(lab) {
	return func(l lab) {
		args = append([]string{"ask", "--json", "--source", l.Info.Sites[0] + "/port/kessa/latest", "--question"}, args...)
		var q client.Question
		l.check(json.NewDecoder(strings.NewReader(l.command(exit, args...))).Decode(&q))
		l.expectProved(q.ID, exit, answer)
	}
}

func (l lab) request(method, path, token, body string) (status int, reply []byte) {
	l.Helper()
	request, err := http.NewRequestWithContext(l.ctx, method, l.Info.Nodes[1].URL+path, strings.NewReader(body))
	l.check(err)
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Idempotency-Key", "one-request")
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := http.DefaultClient.Do(request)
	l.check(err)
	defer response.Body.Close()
	reply, err = io.ReadAll(response.Body)
	l.check(err)
	return response.StatusCode, reply
}

func aOneOffIsOneRequestAndStaysPrivate(l lab) {
	tokens := map[string]string{}
	for _, name := range []string{"other-side", "onlooker"} {
		public, key, _ := ed25519.GenerateKey(nil)
		l.check(l.Client.Enrol(l.ctx, client.Application{Name: name, Key: public, Allowance: 10}))
		tokens[name] = record.Token(name, key)
	}
	body := fmt.Sprintf(`{"question": "Was Kessa closed for over 100 hours?", "sources": [%q], "answer": "bool", "appellants": ["other-side"]}`, l.Info.Sites[1]+"/port/kessa/latest")
	path := "/v1/questions/" + client.QuestionID(l.Info.App, "one-request")
	for _, step := range []struct {
		method, path, token, body string
		status                    int
		want                      string
	}{
		{"POST", "/v1/one-offs?wait=accepted", l.Info.Token, body, 202, `"status":"accepted"`},
		{"POST", path + "/appeals", tokens["other-side"], `{"reason": "It was longer."}`, 202, `"receipt"`},
		{"POST", path + "/appeals", tokens["onlooker"], `{}`, 403, "onlooker"},
		{"POST", "/v1/one-offs?wait=final", l.Info.Token, body, 202, `"answer":{"value":false}`},
		{"POST", "/v1/one-offs", l.Info.Token, strings.Replace(body, "100", "10", 1), 409, "another question"},
		{"GET", path, "", "", 401, ""},
		{"GET", path, tokens["onlooker"], "", 403, ""},
		{"GET", path + "/record", tokens["other-side"], "", 200, `"result":"lost"`},
		{"GET", path + "/statements", l.Info.Token, "", 200, "It was longer."},
		{"POST", path + "/erasures", tokens["other-side"], "", 202, ""},
		{"GET", path + "/statements", l.Info.Token, "", 200, `"erased"`},
		{"POST", path + "/appeals", l.Info.Token, `{}`, 409, "has ended"},
	} {
		if status, reply := l.request(step.method, step.path, step.token, step.body); status != step.status || !bytes.Contains(reply, []byte(step.want)) {
			l.Fatalf("%s %s: got %d %s; want %d with %s", step.method, step.path, status, reply, step.status, step.want)
		}
	}
}

const (
	escrow = `
name: escrow
params: {document: url}
sources: params.document
quorum: authority
prompt: Is this deliverable as specified?
answer: {meets: bool}
equivalence: {meets: exact}
award: "answer.meets ? 500 : 0"
pays: once
audit: all
patience: 10s
`
	poorWork, goodWork = "The deliverable does not meet the specification.", "The deliverable meets the specification."
)

// host serves one document on loopback, and no such page once that is "".
func (l lab) host(first string) (address string, document *atomic.Value) {
	document = new(atomic.Value)
	document.Store(first)
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if text := document.Load(); text != "" && r.URL.Path == "/work" {
			fmt.Fprint(w, text)
		} else {
			http.NotFound(w, r)
		}
	}))
	l.Cleanup(site.Close)
	return site.URL + "/work", document
}

// theJudgedFileIsSwapped has a party replace a document once it has been judged, and appeal.
func theJudgedFileIsSwapped(id string, pinned bool, first, then string, paid int64) func(lab) {
	return func(l lab) {
		address, document := l.host(first)
		if pinned {
			address = client.Pin(address, []byte(first))
		}
		_, err := l.Client.Publish(l.ctx, []byte(escrow))
		l.check(err)
		l.check(l.Client.Create(l.ctx, "escrow", client.Policy{ID: id, Params: fmt.Appendf(nil, `{"document":%q}`, address)}))
		q, err := l.Client.Ask(l.ctx, id, id, nil)
		l.check(err)
		l.wait(q.ID, client.UntilAccepted)
		document.Store(then)
		_, err = l.Client.Appeal(l.ctx, q.ID, id, "")
		l.check(err)
		l.expectFinal(q.ID, paid, paid)
		if _, digest, _ := strings.Cut(address, "="); pinned {
			l.expectProved(q.ID, 0, "sha256:"+digest)
		}
	}
}

func aPinnedFileIsAnotherFromTheStart(l lab) {
	swapped, _ := l.host(goodWork)
	kept, _ := l.host(poorWork)
	question := client.OneOff{Question: "Does the deliverable meet the specification?", Sources: []string{client.Pin(swapped, []byte(poorWork))}, Answer: "bool", Patience: "10s"}
	q, _ := l.Client.DecideOneOff(l.ctx, "swapped", question)
	for _, text := range []string{goodWork, poorWork} {
		if digest := strings.TrimPrefix(client.Pin("", []byte(text)), "#sha256="); q == nil || q.Status != client.Undetermined || !strings.Contains(q.Reason, " "+digest) {
			l.Fatalf("got %+v, which does not name %s", q, digest)
		}
	}
	question.Sources = append(question.Sources, client.Pin(kept, []byte(poorWork)))
	q, err := l.Client.DecideOneOff(l.ctx, "with-a-copy", question)
	l.check(err)
	if string(q.Answer) != `{"value":false}` {
		l.Errorf("with a true copy: %s", explain.Status(q))
	}
}

func aHurricanePaysABookOnOneHearing(l lab) {
	const terms = `{"feed": "http://open-data.example/hurricane/active.csv", "region_lat": 27, "region_lon": -82, "region_km": 800, %s,
		"tiers": [{"km": 100, "knots": 64, "payout": 1000}, {"km": 50, "knots": 96, "payout": 5000}, {"km": 25, "knots": 113, "payout": 20000}]}`
	places := map[int64]string{20000: `"lat": 26.6, "lon": -82.4`, 5000: `"lat": 27.7, "lon": -81.4`, 1000: `"lat": 26.1, "lon": -81.8`, 0: `"lat": 25.8, "lon": -80.2`}
	var book []client.Policy
	for award, place := range places {
		book = append(book, client.Policy{ID: fmt.Sprint("coast-", award), Params: fmt.Appendf(nil, terms, place), Cover: client.Cover{From: world.Dawn}})
	}
	l.check(l.Client.Create(l.ctx, "hurricane_cover", book...))
	l.check(l.Client.StartSweep(l.ctx, "coast-0", "orla", []byte(`{"storm": "2025266N12292"}`)))
	hearings, left := map[uint64]bool{}, len(book)
	for entry, err := range l.Client.Stream(l.ctx, 0) {
		l.check(err)
		if strings.HasPrefix(entry.Question.Key, "orla/") {
			left--
		}
		if left == 0 {
			break
		}
	}
	for award := range places {
		q, heard := l.expectFinal(client.QuestionID(l.Info.App, fmt.Sprint("orla/coast-", award)), award, award)
		hearings[heard.Rounds[0].Number] = true
		l.expectProved(q.ID, 0, `"wind":135`)
	}
	if len(hearings) != 1 {
		l.Errorf("the book took the hearings %v", hearings)
	}
	event := l.command(0, "events", "--after", "0", "--type", "final", "--limit", "1", "--json")
	l.expectVerified(event, 0, "is final")
	l.expectVerified(strings.Replace(event, `"seq":`, `"seq":1`, 1), 5, "not that of its result")
}

// oneOffStories share the cluster of TestClaims.
var oneOffStories = map[string]func(lab){
	"one-off yes":    aOneOffIsOneCommand(`{"value":true}`, 0, "award: \"{{ 1/0 }}\" <港> \\\t\a'\n---\nWas the port of Kessa closed for over 48 hours?", "--answer", "bool"),
	"one-off number": aOneOffIsOneCommand(`{"value":53}`, 0, "How long was Kessa closed?", "--answer", "number", "--unit", "hours", "--source", "http://coast-herald.example/port/kessa/latest"),
	"one-off choice": aOneOffIsOneCommand(`{"value":"closed"}`, 0, "Was Kessa open or closed?", "--choice", "open", "--choice", "closed", "--choice", `"]}: 港`),
	"one-off silent": aOneOffIsOneCommand("too few of the sources answer", 3, "Did the mayor resign?"),
	"one-off HTTP":   aOneOffIsOneRequestAndStaysPrivate,
	"swap, no pin":   theJudgedFileIsSwapped("unpinned", false, poorWork, goodWork, 500),
	"swap, pinned":   theJudgedFileIsSwapped("pinned", true, poorWork, goodWork, 0),
	"pinned, taken":  theJudgedFileIsSwapped("taken", true, goodWork, "", 500),
	"hurricane":      aHurricanePaysABookOnOneHearing,
	"pinned, other":  aPinnedFileIsAnotherFromTheStart,
}
