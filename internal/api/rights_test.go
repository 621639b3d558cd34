package api_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/examples"
	"github.com/tallyhall/tallyhall/internal/api"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Each audience names the callers that a route serves. The owner's tokens are among them if they have the route's scopes.
const (
	ownerAlone   = "owner"
	admins       = "owner admin"
	askers       = "owner holder asker"
	parties      = askers + " appellant"
	involved     = parties + " sponsor"
	applications = "owner asker appellant sponsor admin rival"
	identified   = applications + " holder stranger"
	anyone       = identified + " nobody"
	unchecked    = anyone + " revoked" // The route reads no credentials.

	outsiders = "admin rival stranger nobody revoked"
)

type right struct{ audience, scopes, query, body string }

// rights has a row for every route. A question's id is that of the holder's claim, which the sponsor paid for.
var rights = map[string]right{
	"GET /v1/status":               {audience: unchecked},
	"GET /v1/peers":                {audience: unchecked},
	"GET /v1/validators/timesheet": {audience: unchecked},
	"GET /v1/validators":           {audience: unchecked},
	"GET /v1/templates":            {audience: unchecked},
	"GET /v1/templates/{name}":     {audience: unchecked},
	"GET /v1/epochs/{number}":      {audience: unchecked},
	"POST /v1/epochs":              {audience: unchecked, body: `{}`},
	"POST /v1/forks":               {audience: unchecked, body: `{}`},

	"GET /v1/dissents":         {audience: anyone, scopes: "read", query: "validator=0"},
	"GET /v1/overview":         {audience: anyone, scopes: "read"},
	"GET /v1/search":           {audience: anyone, scopes: "read", query: "q=secret"},
	"GET /v1/history":          {audience: anyone, scopes: "read", query: "detail=records"},
	"GET /v1/contracts":        {audience: anyone, scopes: "read", query: "owner=*"},
	"GET /v1/questions":        {audience: anyone, scopes: "read", query: "owner=*"},
	"GET /v1/questions/totals": {audience: anyone, scopes: "read", query: "owner=*"},
	"GET /v1/events":           {audience: anyone, scopes: "read", query: "owner=*&after=0"},
	"GET /v1/events/page":      {audience: anyone, scopes: "read", query: "owner=*&after=0"},

	"GET /v1/contracts/{id}":            {audience: parties, scopes: "read"},
	"GET /v1/contracts/{id}/rights":     {audience: parties, scopes: "read"},
	"GET /v1/contracts/{id}/history":    {audience: parties, scopes: "read"},
	"GET /v1/contracts/{id}/questions":  {audience: parties, scopes: "read"},
	"GET /v1/contracts/{id}/sites":      {audience: parties, scopes: "read"},
	"GET /v1/questions/{id}":            {audience: involved, scopes: "read"},
	"GET /v1/questions/{id}/record":     {audience: involved, scopes: "read"},
	"GET /v1/questions/{id}/export":     {audience: parties, scopes: "read"},
	"GET /v1/questions/{id}/adjustment": {audience: parties, scopes: "read"},
	"GET /v1/questions/{id}/retry":      {audience: parties, scopes: "read"},
	"GET /v1/questions/{id}/statements": {audience: parties, scopes: "read"},

	"POST /v1/contracts/{id}/questions": {audience: askers, scopes: "ask", body: `{"args":{}}`},
	"POST /v1/questions":                {audience: askers, scopes: "ask", body: `{"questions":[{"contract":"kept","key":"row","args":{}}]}`},
	"POST /v1/questions/{id}/appeals":   {audience: parties, scopes: "appeal", body: `{}`},
	"POST /v1/questions/{id}/erasures":  {audience: parties, scopes: "manage", body: `{}`},

	"POST /v1/contracts/{id}/sweeps":        {audience: ownerAlone, scopes: "ask", body: `{"args":{}}`},
	"POST /v1/contracts/{id}/amendments":    {audience: ownerAlone, scopes: "manage", body: `{"params":{"payout":7}}`},
	"POST /v1/contracts/{id}/cancellations": {audience: ownerAlone, scopes: "manage", body: `{}`},
	"POST /v1/contracts/{id}/renewals":      {audience: ownerAlone, scopes: "manage", body: `{"until":"2200-01-01T00:00:00Z"}`},
	"POST /v1/contracts/{id}/moves":         {audience: askers, scopes: "manage", body: `{"params":{"place":"orvik"},"earlier":"replace","propose":true}`},
	"POST /v1/contracts/{id}/watch":         {audience: ownerAlone, scopes: "manage", body: `{"every":"2h"}`},
	"DELETE /v1/contracts/{id}/watch":       {audience: ownerAlone, scopes: "manage"},
	"POST /v1/templates/{name}/retirement":  {audience: ownerAlone, scopes: "manage"},

	"GET /v1/account":                     {audience: applications + " holder", scopes: "read"},
	"GET /v1/audit":                       {audience: applications, scopes: "read"},
	"GET /v1/account/spending":            {audience: applications, scopes: "read"},
	"GET /v1/keys":                        {audience: identified, scopes: "read"},
	"GET /v1/watches":                     {audience: identified, scopes: "read"},
	"GET /v1/sweeps/{key}":                {audience: identified, scopes: "read"},
	"GET /v1/webhooks":                    {audience: applications, scopes: "read manage"},
	"GET /v1/webhooks/{name}":             {audience: applications, scopes: "read manage"},
	"POST /v1/webhooks":                   {audience: applications, scopes: "read manage", body: hookTo("elsewhere")},
	"POST /v1/webhooks/{name}/replay":     {audience: applications, scopes: "read manage", body: `{"after":"0"}`},
	"DELETE /v1/webhooks/{name}":          {audience: applications, scopes: "read manage"},
	"POST /v1/account/cap":                {audience: applications, scopes: "manage", body: `{"daily":5}`},
	"POST /v1/account/keepers":            {audience: applications, scopes: "read manage", body: `{"keepers":[0,1]}`},
	"POST /v1/keys":                       {audience: applications, scopes: "manage", body: fmt.Sprintf(`{"public_key":"%x","scopes":["manage"]}`, spareKey)},
	"DELETE /v1/keys/{public_key}":        {audience: applications, scopes: "manage"},
	"POST /v1/one-offs":                   {audience: applications, scopes: "ask manage", body: `{"question":"Closed?","sources":["http://a.example/"],"answer":"bool"}`},
	"POST /v1/templates":                  {audience: applications, scopes: "manage", body: fmt.Sprintf(`{"source":%q}`, strings.Replace(string(template), "port_closure", "of_CALLER", 1))},
	"POST /v1/contracts":                  {audience: applications, scopes: "manage", body: `{"template":"port_closure","id":"of_CALLER","params":` + kessa + `}`},
	"POST /v1/templates/{name}/contracts": {audience: applications, scopes: "manage", body: `{"contracts":[{"id":"of_CALLER","params":` + kessa + `}]}`},
	"POST /v1/templates/{name}/checks":    {audience: applications, scopes: "manage", body: `{"contracts":[{"id":"kept","params":` + kessa + `}]}`},
	"POST /v1/changes":                    {audience: applications, scopes: "manage", body: `{"contracts":["kept"],"filter":{"prefix":"k"},"cancel":{}}`},
	"POST /v1/changes/checks":             {audience: applications, scopes: "manage", body: `{"filter":{"template":"once"},"cancel":{}}`},

	"GET /v1/applications":  {audience: identified, scopes: "read"},
	"POST /v1/applications": {audience: admins, scopes: "read ask appeal manage", body: fmt.Sprintf(`{"name":"of_CALLER","allowance":1,"key":%q}`, base64.StdEncoding.EncodeToString(spareKey))},
}

var spareKey = ed25519.NewKeyFromSeed([]byte("a key that nobody has added yet.")).Public().(ed25519.PublicKey)

func hookTo(path string) string {
	return fmt.Sprintf(`{"name":"books","url":"http://127.0.0.1:1/%s","secret":%q,"after":"now","types":["question.overturned"]}`, path, client.NewWebhookSecret())
}

// A scene is one private policy with every kind of caller around it. All that is private has the word "secret".
type scene struct {
	*network
	at               int
	tokens           map[string]string
	ended, open, key string
	unresolved       string
}

func newScene(t *testing.T) *scene {
	n := newNetwork(t)
	s := &scene{network: n, at: n.withWebhooks(0), tokens: map[string]string{"owner": token, "nobody": "", "admin": n.enrol("admin")}}
	c, ctx := n.client(), t.Context()
	for _, name := range []string{"asker", "appellant", "sponsor", "rival"} {
		public, key, _ := ed25519.GenerateKey(nil)
		check(t, c.Enrol(ctx, client.Application{Name: name, Key: public, Allowance: 10}))
		s.tokens[name] = record.Token(name, key)
	}
	for _, scope := range []string{"read", "ask", "appeal", "manage"} {
		made, _, err := c.NewToken(ctx, "secret-"+scope, []string{scope}, time.Time{})
		check(t, err)
		s.tokens[scope] = made
	}
	_, unused, err := c.NewToken(ctx, "unused", []string{"manage"}, time.Time{})
	check(t, err)
	s.key = unused.PublicKey
	made, key, err := c.NewToken(ctx, "gone", []string{"read", "ask", "appeal", "manage"}, time.Time{})
	check(t, err)
	check(t, c.RevokeKey(ctx, key.PublicKey))
	public, holder, _ := ed25519.GenerateKey(nil)
	s.tokens["revoked"], s.tokens["holder"] = made, record.Token(record.HolderName(public), holder)
	_, s.tokens["stranger"] = client.NewHolder()
	check(t, n.clientWith(s.tokens["sponsor"]).AddKey(ctx, client.Key{PublicKey: hex.EncodeToString(public), Scopes: []string{"ask"}}))

	_, err = c.Publish(ctx, bytes.Replace(examples.Source("port_closure"), []byte("port_closure"), []byte("once"), 1))
	check(t, err)
	n.expect(0, "POST /v1/contracts", fmt.Sprintf(`{"template":"once","id":"kept","params":%s,"holder":"%x","askers":["asker"],"appellants":["appellant"],
		"cover":{"from":"2000-01-01T00:00:00Z","until":"2100-01-01T00:00:00Z"}}`, strings.Replace(kessa, `"kessa"`, `"secret"`, 1), public), 202, "")
	claim := func(key string, status certificate.Status) string {
		q, err := n.clientFor("sponsor", holder).Ask(ctx, "kept", key, nil)
		check(t, err)
		n.runUntil(q.ID, status)
		return q.ID
	}
	n.say(vague)
	s.unresolved = claim("secret-vague", certificate.Final)
	n.say(answer)
	s.ended, s.open = claim("secret", certificate.Final), claim("secret-too", certificate.Accepted)
	n.expect(0, "POST /v1/contracts/kept/watch", `{"every":"1h"}`, 202, "")
	n.expect(0, "POST /v1/contracts/kessa/sweeps", `{"args":{},"metadata":{"why":"secret"}}`, 202, "", "Idempotency-Key: swept")
	n.expect(s.at, "POST /v1/webhooks", hookTo("secret"), 200, "")
	return s
}

// call returns the status, which for a batch is that of its row.
func (s *scene) call(route, caller string) (status int, text string) {
	id, r := s.ended, rights[route]
	if strings.HasSuffix(route, "appeals") {
		id = s.open
	} else if strings.HasSuffix(route, "retry") {
		id = s.unresolved
	}
	request := strings.NewReplacer("questions/{id}", "questions/"+id, "{id}", "kept", "templates/{name}", "templates/port_closure",
		"{name}", "books", "{number}", "0", "{key}", "swept", "{public_key}", s.key).Replace(route) + "?" + r.query
	credentials := bearer(s.tokens[caller])
	if caller == "nobody" {
		credentials = nobody
	}
	if route == "GET /v1/events" {
		return s.stream(request, credentials)
	}
	response, text := s.curl(s.at, request, strings.ReplaceAll(r.body, "CALLER", caller), credentials, "Idempotency-Key: "+caller)
	var batch struct {
		Results []struct{ Problem *struct{ Status int } }
	}
	if json.Unmarshal([]byte(text), &batch) == nil && len(batch.Results) == 1 && batch.Results[0].Problem != nil {
		return batch.Results[0].Problem.Status, text
	}
	return response.StatusCode, text
}

// stream reads what is sent at once.
func (s *scene) stream(request, credentials string) (status int, text string) {
	ctx, cancel := context.WithCancel(s.t.Context())
	defer cancel()
	r := httptest.NewRequestWithContext(ctx, http.MethodGet, strings.TrimPrefix(request, "GET "), nil)
	r.Header.Set("Authorization", strings.TrimPrefix(credentials, nobody))
	w := hangingUp{httptest.NewRecorder(), cancel}
	api.New(s.nodes[0].config, s.nodes[0]).ServeHTTP(w, r)
	return w.Code, w.Body.String()
}

type hangingUp struct {
	*httptest.ResponseRecorder
	hangUp func()
}

func (w hangingUp) Flush() { time.AfterFunc(100*time.Millisecond, w.hangUp) }

// belongings returns what the owner sees of all that is its own.
func (s *scene) belongings() (all string) {
	for _, path := range []string{"contracts/kept/history", "contracts/kept/questions", "questions/" + s.ended + "/statements", "keys", "account", "watches", "webhooks/books", "templates/port_closure"} {
		_, text := s.curl(s.at, "GET /v1/"+path, "")
		all += text
	}
	return all
}

func (r right) admits(caller string) bool {
	isToken := slices.Contains([]string{"read", "ask", "appeal", "manage"}, caller)
	return among(caller, r.audience) || isToken && (r.scopes == "" || r.scopes == caller)
}

func among(caller, callers string) bool { return slices.Contains(strings.Fields(callers), caller) }

func TestEveryRouteServesItsOwnCallersAndNoOthers(t *testing.T) {
	shared := newScene(t)
	_, text := shared.curl(0, "GET /openapi.json", "")
	var doc struct{ Paths map[string]map[string]any }
	check(t, json.Unmarshal([]byte(text), &doc))
	for path, methods := range doc.Paths {
		for method := range methods {
			route := strings.ToUpper(method) + " " + path
			t.Run(route, func(t *testing.T) {
				s := shared
				if _, listed := rights[route]; !listed {
					t.Fatal("it has no row in rights")
				} else if method != "get" {
					s = newScene(t)
				}
				s.hold(t, route)
			})
		}
	}
}

func (s *scene) hold(t *testing.T, route string) {
	r, before := rights[route], s.belongings()
	try := func(caller string) {
		status, text := s.call(route, caller)
		refused := status == http.StatusUnauthorized || status == http.StatusForbidden
		if refused == r.admits(caller) || status >= 500 || caller == "owner" && r.audience != unchecked && status >= 300 {
			t.Errorf("%s gets %d %.300s", caller, status, text)
		}
		if (refused || among(caller, outsiders)) && strings.Contains(text, "secret") {
			t.Errorf("%s is shown %.300s", caller, text)
		}
	}
	entitled := []string{"owner"}
	for caller := range s.tokens {
		if !r.admits(caller) || among(caller, outsiders) {
			try(caller)
		} else if caller != "owner" {
			entitled = append(entitled, caller)
		}
	}
	if after := s.belongings(); after != before {
		t.Errorf("others changed\n%s\nto\n%s", before, after)
	}
	for _, caller := range entitled {
		try(caller)
	}
}
