package accounts_test

import (
	"bytes"
	"encoding/hex"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/record"
)

// resigned signs a request again, after a change.
func resigned(r record.Request, change func(*record.Request)) record.Request {
	change(&r)
	r.Sign(network, keyOf(r.App))
	return r
}

func TestARequestWithTwoMeaningsIsRefused(t *testing.T) {
	s := newStage(t)
	s.create("p", `"cover":{"until":`+in(10*day)+`}`)
	request := func(kind record.Kind, subject, body string) record.Request {
		return s.request("insurer", kind, subject, body)
	}
	for _, c := range []struct {
		sound  record.Request
		part   string
		spoilt []string // in its place
	}{
		{request(record.Ask, "p", `{"@edition":1}`), `"@edition":1`, []string{
			`"@edition":` + strings.Repeat("9", 5000) + `,"@edition":1`, `"\u0040edition":2,"@edition":1`, `"incident":"a","incident":null`,
		}},
		{request(record.AskAll, "p", `{"incident":"a"}`), `"a"`, []string{`"a","incident":null`}},
		{s.oneOff(record.OneOff{Question: "Is it?", Answer: "bool"}), `"bool"`, []string{
			`"bool","Sources":["http://b.example/"]`, `"bool","ſources":["http://b.example/"]`, `"bool","question":"Is it not?"`, `"bool","QUORUM":1`,
		}},
		{s.creating("q", `"metadata":{"a":1}`), `"a":1}`, []string{`"a":1},"Public":true`, `"a":1,"a":2}`, `"a":1e999}`, `"a":1},"cover":{"Waiting":"1h"}`}},
		{request(record.Amend, "p", `{"params":{"payout":5}}`), `5}`, []string{`1e999,"payout":5}`, `5},"Params":{"payout":6}`}},
		{request(record.Watch, "p", `{"every":"1h","args":{"incident":"a"}}`), `"a"`, []string{`"a","incident":null`}},
		{request(record.Move, "p", `{"params":{"payout":7}}`), `7`, []string{`6,"payout":7`}},
		{request(record.Renew, "p", `{"until":`+in(20*day)+`}`), `"until"`, []string{`"Until"`}},
		{request(record.ChangeAll, "", `{"contracts":["p"],"filter":{"id":"p"},"cancel":{"version":0}}`), `"version"`, []string{`"Version"`}},
		{s.addingKey("insurer", "new", record.ScopeRead, 0), `"scopes"`, []string{`"scopes":["ask"],"scopes"`}},
		{request(record.Configure, "", `{"keepers":[1]}`), `[1]`, []string{`[1],"Keepers":[2]`}},
		{request(record.SetCap, "", `{"daily":1}`), `1`, []string{`1,"daily":2`}},
	} {
		for _, part := range c.spoilt {
			r := resigned(c.sound, func(r *record.Request) { r.Body = bytes.Replace(r.Body, []byte(c.part), []byte(part), 1) })
			t.Run(r.Kind.String(), func(t *testing.T) {
				if reply := s.carry(0, r)[0]; codeOf(reply.Refusal) != accounts.Invalid {
					t.Errorf("%.200s: got %v", r.Body, reply.Refusal)
				}
			})
		}
		s.want(taken, c.sound)
	}
}

func TestMetadataWithTwoMeaningsIsRefused(t *testing.T) {
	s := newStage(t)
	s.create("p", "")
	for metadata, code := range map[string]accounts.RefusalCode{
		`{"payee":"ada","Payee":12345678901234567890}`: taken,
		`{"payee":"ada","payee":"eve"}`:                accounts.Invalid,
		`{"payee":"\ud800"}`:                           accounts.Invalid,
		`{"a":1e999}`:                                  accounts.Invalid,
		`{"a":` + strings.Repeat("[", 64) + strings.Repeat("]", 64) + `}`: accounts.Invalid,
	} {
		s.want(code, resigned(s.request("insurer", record.Ask, "p", "{}"), func(r *record.Request) { r.Metadata = []byte(metadata) }))
	}
}

func TestAClaimThatEarlierRulesTookIsNotRefusedWhenItIsSentAgain(t *testing.T) {
	s := newStage(t)
	s.create("p", "")
	r := resigned(s.request("insurer", record.Ask, "p", "{}"), func(r *record.Request) { r.Metadata = []byte(`{"note":"\ud83d"}`) })
	s.asked[record.QuestionFor(r.App, r.Key)] = &accounts.Ask{Request: r.Digest(), Contract: "p"}
	s.want(taken, r)
}

func TestAWriteThatEarlierRulesTookIsNotRefusedWhenItIsSentAgain(t *testing.T) {
	s := newStage(t)
	s.create("p", "")
	for body, code := range map[string]accounts.RefusalCode{
		`[{"ID":"p","params":{"place":"kessa"}}]`:                                       taken,
		`[{"ID":"p","params":{"place":"other"}}]`:                                       accounts.Invalid,
		`[{"ID":"p","params":{"place":"kessa"}},{"id":"q","params":{"place":"kessa"}}]`: accounts.Invalid,
	} {
		s.want(code, s.request("insurer", record.Create, "closure", body))
	}
	sweep := resigned(s.request("insurer", record.AskAll, "p", "{}"), func(r *record.Request) { r.Metadata = []byte(`{"note":"\ud83d"}`) })
	s.books.KeepAsTaken(&sweep)
	s.want(taken, sweep)
	s.want(accounts.Invalid, resigned(sweep, func(r *record.Request) { r.Key = "another" }))
}

func TestAConsentMakesTheMoveThatWasProposed(t *testing.T) {
	s := newStage(t)
	s.want(taken, s.request("insurer", record.Publish, "", "version: 2\n"+closure))
	s.create("p", `"askers":["claimant"]`)
	const move = `{"template":"closure@2","earlier":"replace"`
	s.want(taken, s.request("insurer", record.Move, "p", move+`,"propose":true}`))
	s.want(accounts.Invalid, s.request("claimant", record.Move, "p", move+`,"params":{"payout":1e999,"payout":5000000}}`))
	s.want(accounts.Conflict, s.request("claimant", record.Move, "p", move+`,"params":{"payout":5000000}}`))

	s.want(taken, s.request("insurer", record.Move, "p", move+`,"params":{"threshold":20},"propose":true}`))
	s.want(taken, s.request("claimant", record.Move, "p", move+`,"params":{"threshold":19.99999999999999999999}}`))
	if c := s.books.Contract("p"); c.Template != "closure@2" || !bytes.Contains(c.Params(0), []byte(`"threshold":20`)) {
		t.Errorf("the policy has %s, with %s", c.Template, c.Params(0))
	}
}

func TestAKeyThatMayNotReadAddsNoReader(t *testing.T) {
	s := newStage(t)
	s.create("own", "")
	s.create("held", `"holder":"`+hex.EncodeToString(publicOf("ada"))+`"`)
	s.want(taken, s.addingKey("insurer", "blind", record.ScopeManage, 0))
	s.want(taken, s.addingKey("insurer", "sighted", record.ScopeManage|record.ScopeRead, 0))
	for _, write := range []struct {
		kind          record.Kind
		subject, body string
	}{
		{record.Move, "own", `{"adjuster":"stranger"}`},
		{record.Move, "held", `{"adjuster":"stranger","propose":true}`},
		{record.Move, "held", `{"holder":"` + hex.EncodeToString(publicOf("eve")) + `","propose":true}`},
		{record.ChangeAll, "", `{"contracts":["own"],"filter":{"id":"own"},"move":{"adjuster":"claimant"}}`},
		{record.Amend, "own", `{"public":true}`},
		{record.Configure, "", `{"keepers":[6]}`},
	} {
		s.want(accounts.Forbidden, s.requestBy("insurer", "blind", write.kind, write.subject, write.body))
		s.want(taken, s.requestBy("insurer", "sighted", write.kind, write.subject, write.body))
	}
	s.want(taken, s.requestBy("insurer", "blind", record.Move, "own", `{"adjuster":""}`)) // It may take a reader away.
}
