package e2e

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/cli/explain"
	"github.com/tallyhall/tallyhall/internal/lab/dev"
	"github.com/tallyhall/tallyhall/internal/record"
)

const poorWork, goodWork = "The deliverable does not meet the specification.", "The deliverable meets the specification."

// The network's own window is far longer than the test, so a question that wrongly gets it never ends.
func TestOneOffs(t *testing.T) {
	sideBySide(t)
	seller := sellersSite(t.TempDir())
	d := startWith(t, dev.Options{Validators: 4, AppealWindow: 2 * time.Hour, Pages: string(seller)})
	hostile := "award: \"{{ 1/0 }}\" <港> \\\t\a'\n---\n"
	togetherFor(t, d, 2*patience, map[string]func(lab){
		"yes":              aOneOffIsOneCommand(`{"value":true}, outcome awarded`, hostile+"Was the port of Kessa closed for over 48 hours?", "--answer", "bool"),
		"no":               aOneOffIsOneCommand(`{"value":false}, outcome denied`, "Was the port of Kessa closed for over 100 hours?"),
		"number":           aOneOffIsOneCommand(`{"value":53}, outcome awarded`, "How long was Kessa closed?", "--answer", "number", "--unit", "hours"),
		"choice":           aOneOffIsOneCommand(`{"value":"closed"}, outcome awarded`, "Was Kessa open or closed?", "--choice", "open", "--choice", "closed", "--choice", `"]}: 港`),
		"silent":           aOneOffIsOneCommand("outcome unresolved", "Did the mayor resign?"),
		"forged quote":     aQuoteCannotBeChanged,
		"long window":      aLongWindowIsAnnounced,
		"private":          aOneOffIsOneRequestAndStaysPrivate,
		"swap, no pin":     seller.swaps("unpinned", false, poorWork, goodWork, client.OutcomeAwarded),
		"swap, pinned no":  seller.swaps("pinned-no", true, poorWork, goodWork, client.OutcomeDenied),
		"swap, pinned yes": seller.swaps("pinned-yes", true, goodWork, poorWork, client.OutcomeAwarded),
		"another file":     seller.hasAnotherFileFromTheStart,
		"desk":             theDeskShowsAndAppealsAOneOff,
	})
}

func (l lab) expectExit(exit int, args ...string) string {
	l.Helper()
	out, code := runProgram(l.T, []string{"TALLYHALL_DIR=" + l.Cluster.Dir}, args...)
	if code != exit {
		l.Fatalf("%q exits %d, and not %d: %s", args, code, exit, out)
	}
	return out
}

func (l lab) expectVerified(printed string, exit int, want string) {
	l.Helper()
	file := filepath.Join(l.TempDir(), "proof.json")
	l.check(os.WriteFile(file, []byte(printed), 0o600))
	if out := l.expectExit(exit, "verify", file); !strings.Contains(out, want) {
		l.Errorf("verify does not say %s: %s", want, out)
	}
}

func (l lab) kessaPages() (sources []string) {
	for _, site := range l.Info.Sites {
		sources = append(sources, site+"/port/kessa/latest")
	}
	return sources
}

func (l lab) askByCommand(args ...string) (printed string, q client.Question) {
	l.Helper()
	printed = l.expectExit(0, slices.Concat([]string{"ask", "--json", "--source"}, l.kessaPages(), []string{"--question"}, args)...)
	printed = printed[strings.Index(printed, `{"id"`):] // Any notice comes first.
	l.check(json.Unmarshal([]byte(printed), &q))
	return printed, q
}

func aOneOffIsOneCommand(want string, args ...string) func(lab) {
	return func(l lab) {
		printed, q := l.askByCommand(args...)
		l.expectVerified(printed, 0, want)
		l.expectVerified(l.expectExit(0, "export", q.ID), 0, want)
		if q.Outcome != client.OutcomeUnresolved && (len(q.Quotes) == 0 || !slices.Contains(l.kessaPages(), q.Quotes[0].URL)) {
			l.Errorf("its quotes are %v", q.Quotes)
		}
	}
}

func aQuoteCannotBeChanged(l lab) {
	printed, q := l.askByCommand("Was Kessa closed for over 10 hours?")
	if len(q.Quotes) == 0 {
		l.Fatal("it has no quotes")
	}
	l.expectVerified(printed, 0, q.Quotes[0].Passage)
	l.expectVerified(strings.Replace(printed, `"passage":"`, `"passage":"Not: `, 1), 5, "quotes is not what the network sealed")
}

func aLongWindowIsAnnounced(l lab) {
	question := client.OneOff{Question: "Was Kessa closed for over 20 hours?", Sources: l.kessaPages(), Answer: "bool", Appellants: []string{"broker"}}
	body, err := question.Args()
	l.check(err)
	status, reply := l.send("POST", "/v1/one-offs?wait=final", "long", l.Info.Token, string(body))
	var q client.Question
	if l.check(json.Unmarshal(reply, &q)); status != 202 || q.Status != client.Accepted || time.Until(q.AppealableUntil) < time.Hour {
		l.Fatalf("got %d %s", status, reply)
	}
	out := l.expectExit(1, slices.Concat([]string{"ask", "--key", "long", "--timeout", "20s", "--appellant", "broker", "--question", question.Question, "--source"}, question.Sources)...)
	for _, want := range []string{`so far is {"value":true}`, "will not be final before", "show " + q.ID, "--appeal-window"} {
		if !strings.Contains(out, want) {
			l.Errorf("the command does not say %q: %s", want, out)
		}
	}
}

func (l lab) send(method, path, key, token, body string) (status int, reply []byte) {
	l.Helper()
	request, err := http.NewRequestWithContext(l.ctx, method, l.Info.Nodes[1].URL+path, strings.NewReader(body))
	l.check(err)
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Idempotency-Key", key)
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
	tokens := map[string]string{"asker": l.Info.Token}
	for _, name := range []string{"other-side", "onlooker"} {
		public, key, _ := ed25519.GenerateKey(nil)
		l.check(l.Client.Enrol(l.ctx, client.Application{Name: name, Key: public, Allowance: 10}))
		tokens[name] = record.Token(name, key)
	}
	const key = "one-request"
	body := fmt.Sprintf(`{"question": "Was Kessa closed for over 100 hours?", "sources": [%q], "answer": "bool", "appellants": ["other-side"], "appeal_window": "30s"}`, l.kessaPages()[1])
	public := fmt.Sprintf(`{"question": "Was Kessa closed?", "sources": [%q], "answer": "bool", "public": true}`, l.kessaPages()[1])
	id := client.QuestionID(l.Info.App, key)
	path := "/v1/questions/" + id
	for _, step := range []struct {
		method, path, key, who, body string
		status                       int
		want                         string
	}{
		{"POST", "/v1/one-offs?wait=accepted", key, "asker", body, 202, `"status":"accepted"`},
		{"POST", path + "/appeals", key, "other-side", `{"reason": "It was longer."}`, 202, `"receipt"`},
		{"POST", path + "/appeals", key, "onlooker", `{}`, 403, "onlooker"},
		{"GET", path, key, "onlooker", "", 403, ""},
		{"GET", "/v1/contracts/@" + id, key, "asker", "", 404, "no policy"},
		{"POST", "/v1/one-offs?wait=final", key, "asker", body, 202, `"answer":{"value":false}`},
		{"POST", "/v1/one-offs", key, "asker", strings.Replace(body, "100", "10", 1), 409, "another question"},
		{"POST", "/v1/one-offs?wait=final", "public", "asker", public, 202, `"outcome":"awarded"`}, // Meanwhile the books forget the first.
		{"GET", "/v1/questions/" + client.QuestionID(l.Info.App, "public"), key, "", "", 200, `"quotes"`},
		{"GET", path, key, "", "", 401, ""},
		{"GET", path, key, "onlooker", "", 403, ""},
		{"GET", path + "/export", key, "onlooker", "", 403, ""},
		{"GET", path + "/statements", key, "onlooker", "", 403, ""},
		{"GET", "/v1/contracts/@" + id + "/rights", key, "onlooker", "", 403, ""},
		{"GET", "/v1/questions?owner=*&key=" + key, key, "onlooker", "", 200, `"questions":[]`},
		{"GET", "/v1/questions?owner=*&key=" + key, key, "other-side", "", 200, id},
		{"GET", path + "/record", key, "other-side", "", 200, `"result":"lost"`},
		{"GET", path + "/statements", key, "asker", "", 200, "It was longer."},
		{"POST", path + "/erasures", "erase", "other-side", "", 202, ""},
		{"GET", path + "/statements", key, "asker", "", 200, `"erased"`},
		{"POST", path + "/appeals", "late", "asker", `{}`, 409, "has ended"},
	} {
		if status, reply := l.send(step.method, step.path, step.key, tokens[step.who], step.body); status != step.status || !bytes.Contains(reply, []byte(step.want)) {
			l.Fatalf("%s %s by %s: got %d %s; want %d with %s", step.method, step.path, step.who, status, reply, step.status, step.want)
		}
	}
}

// A sellersSite is a directory of saved pages, which the world serves as they are at each moment.
type sellersSite string

func (s sellersSite) host(l lab, name, text string) (address string) {
	l.Helper()
	file := filepath.Join(string(s), "seller.example", name)
	l.check(errors.Join(os.MkdirAll(filepath.Dir(file), 0o755), os.WriteFile(file+".new", []byte(text), 0o644), os.Rename(file+".new", file)))
	return "http://seller.example/" + name
}

func judgeWork(source string) client.OneOff {
	return client.OneOff{Question: "Does the deliverable meet the specification?", Sources: []string{source}, Answer: "bool", Patience: "10s"}
}

// swaps has a party replace a document once it has been judged, and appeal.
func (s sellersSite) swaps(name string, pinned bool, first, then string, want client.Outcome) func(lab) {
	return func(l lab) {
		source := s.host(l, name, first)
		if pinned {
			source = client.Pin(source, []byte(first))
		}
		question := judgeWork(source)
		question.AppealWindow = "30s"
		q, err := l.Client.AskOneOff(l.ctx, name, question)
		l.check(err)
		l.wait(q.ID, client.UntilAccepted)
		s.host(l, name, then)
		_, err = l.Client.Appeal(l.ctx, q.ID, name, "")
		l.check(err)
		if q, _ = l.wait(q.ID, client.UntilFinal); q.Outcome != want {
			l.Errorf("it is %s; want %s", explain.Status(q), want)
		}
		l.expectVerified(l.expectExit(0, "export", q.ID), 0, "outcome "+string(want))
	}
}

func (s sellersSite) hasAnotherFileFromTheStart(l lab) {
	question := judgeWork(client.Pin(s.host(l, "another", goodWork), []byte(poorWork)))
	q, err := l.Client.DecideOneOff(l.ctx, "another", question)
	if l.check(err); q.Outcome != client.OutcomeUnresolved {
		l.Errorf("it is %s", explain.Status(q))
	}
	if out := l.expectExit(0, "show", q.ID); !strings.Contains(out, "other bytes than its pin") {
		l.Errorf("the command does not say what may be wrong: %s", out)
	}
}

func theDeskShowsAndAppealsAOneOff(l lab) {
	needBrowser(l.T)
	question := client.OneOff{Question: "Was Kessa closed for over 30 hours?", Sources: l.kessaPages(), Answer: "bool"}
	ended, err := l.Client.DecideOneOff(l.ctx, "desk-ended", question)
	l.check(err)
	question.AppealWindow = "1h"
	open, err := l.Client.AskOneOff(l.ctx, "desk-open", question)
	l.check(err)
	b := l.signIn(l.Info.Nodes[1].URL, l.Info.Token)
	b.visit("claims/" + ended.ID)
	b.see("One-off", "Answered", "The answer is true.", "What the sources say", "This browser checked that")
	b.visit("claims/" + open.ID)
	b.see("The answer is true so far.", "Time left to appeal")
	b.tabTo("Appeal…")
	b.press("\rIt was shorter.\t\r")
	b.see("demo appealed", "It was shorter.")
}
