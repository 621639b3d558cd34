package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/api/dossier"
	"github.com/tallyhall/tallyhall/internal/lab/dev"
	"github.com/tallyhall/tallyhall/internal/lab/world"
)

func TestExplorer(t *testing.T) {
	sideBySide(t)
	if findBrowser() == "" {
		t.Skip("there is no Chromium here; install it, or name one in $TALLYHALL_BROWSER")
	}
	d, err := dev.Start(t.Context(), dev.Options{Dir: t.TempDir(), Program: program, AppealWindow: 20 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(d.Stop)
	together(t, d, map[string]func(lab){
		"a clerk appeals by keyboard":    aClerkAppealsByKeyboard,
		"a manager looks around":         aManagerLooksAround,
		"strangers' words are only text": strangersWordsAreOnlyText,
	})
}

func aClerkAppealsByKeyboard(l lab) {
	b := l.signIn(l.Info.Nodes[1].URL)
	l.check(l.Client.Create(l.ctx, "port_closure", client.Policy{ID: "orvik-freight", Cover: client.Cover{From: world.Dawn}, Params: l.orvikTerms()}))
	l.report(closure("orvik", "january-storm", 53), closure("orvik", "pilots-strike", 70))
	first := l.ask("orvik-freight", "january-storm")

	// She knows it by the key that it was filed under.
	b.see("Open claims")
	b.search("orvik-freight/january-storm")
	b.see("The window is open", "The validators agree", "/port/orvik/january-storm")
	b.tabTo("Appeal…")
	b.press("\rThe harbour master’s log shows the port open again on Tuesday.\t")
	b.look("appeal")
	b.press("\r")
	b.see("demo appeals, as the payer", "open again on Tuesday", "The payer lost the appeal")
	b.await(`document.querySelector("dialog").open`, "false")

	second := l.ask("orvik-freight", "pilots-strike")
	b.visit("questions/" + second)
	b.see("It waits behind " + first[:8])
	b.look("waiting")

	// The page is live, and its changes do not take the focus away.
	b.tabTo("orvik-freight")
	b.see("Paid 150,000", "less than the award")
	b.press("\r")
	b.await(`[...document.querySelectorAll("tbody tr")].map(row => row.innerText.replace(/\s+/g, " ")).join("|")`,
		"1 "+first[:8]+" final", "250,000 250,000|2 "+second[:8]+" final", "250,000 150,000")
	b.look("policy")

	b.visit("questions/" + first)
	b.see("Paid 250,000", "Download the record")
	b.look("question")
	verifier, err := client.NewVerifier(l.Info.Network, l.Info.PublicKey)
	l.check(err)
	_, err = dossier.Verify(verifier, l.fetch(l.Info.Nodes[1].URL+"/v1/questions/"+first+"/export"))
	l.check(err)
}

func (l lab) signIn(url string) browser {
	b := l.browse(url)
	b.see("Open claims")
	b.tabTo("Sign in")
	b.press("\rwrong\r")
	b.await(`document.querySelector("#sign-in [role=alert]").innerText`, "token")
	b.eval(`document.activeElement.select()`)
	b.press(l.Info.Token + "\r")
	b.see("Sign out")
	return b
}

func (l lab) orvikTerms() []byte {
	sites, _ := json.Marshal(l.Info.Sites)
	return fmt.Appendf(nil, `{"sites":%s,"place":"orvik","threshold_hours":48,"payout":250000,"cover":400000}`, sites)
}

func aManagerLooksAround(l lab) {
	b := l.signIn(l.Info.Nodes[0].URL)
	var last string
	for i := range 24 {
		q, err := l.Client.Ask(l.ctx, dev.Contract, fmt.Sprint("claim-", i), []byte("{}"))
		l.check(err)
		last = q.ID
	}
	b.see(last[:8]+"\tkessa-port\tfinal", "slowest of the last")
	b.look("overview")

	b.search(last[:8])
	b.see(last)
	b.search("v3")
	b.see("Run by operator-", "None is on record")
	b.search("no such thing")
	b.see("found nothing")
	b.visit("validators")
	b.see("v6", "serving")
	b.look("validators")
	b.visit("policies")
	b.see("kessa-port\tport_closure")
	b.visit("questions/" + strings.Repeat("0", len(last)))
	b.see("Not found")
}

const attack = `<img src=x onerror="window.owned=1"><script>window.owned=1</script>`

// No stub model writes markup, so a proxy plays the hostile pages and models:
// it spoils every string that a stranger could have chosen.
func strangersWordsAreOnlyText(l lab) {
	node, err := url.Parse(l.Info.Nodes[2].URL)
	l.check(err)
	var down atomic.Bool
	proxy := httputil.NewSingleHostReverseProxy(node)
	hostile := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if down.Load() {
			http.Error(w, "gone", http.StatusBadGateway)
			return
		}
		if !strings.HasPrefix(r.URL.Path, "/v1/") {
			proxy.ServeHTTP(w, r)
			return
		}
		honest := httptest.NewRecorder()
		proxy.ServeHTTP(honest, r)
		var reply any
		_ = json.Unmarshal(honest.Body.Bytes(), &reply)
		w.WriteHeader(honest.Code)
		_ = json.NewEncoder(w).Encode(spoil(path.Base(r.URL.Path), reply))
	}))
	l.Cleanup(hostile.Close)

	l.insurePort("port_closure", "vesk")
	l.report(closure("vesk", "latest", 60))
	id := l.ask("vesk", "latest")
	l.wait(id, client.UntilAccepted)
	b := l.signIn(hostile.URL)
	for _, page := range []struct{ route, shows string }{
		{"questions/" + id, "could not answer: " + attack}, {"policies/vesk", "Where it stands"}, {"validators", "Model family"},
		{"search?q=" + url.QueryEscape(attack), "Search\n\n" + attack}, {"", "Latest results"},
	} {
		b.visit(page.route)
		b.see(page.shows, attack)
		b.look("hostile-" + strings.FieldsFunc(page.route+"/overview", func(r rune) bool { return r == '/' || r == '?' })[0])
		b.await(`[window.owned, document.querySelectorAll("main img, main script, [href^=javascript]").length, document.body.innerText.includes("\u202e")]`, ",0,false")
	}

	down.Store(true)
	b.see("What you see may be out of date", "Latest results")
}

func spoil(key string, v any) any {
	switch v := v.(type) {
	case []any:
		for i := range v {
			v[i] = spoil(key, v[i])
		}
	case map[string]any:
		for name := range v {
			v[name] = spoil(name, v[name])
		}
		switch key {
		case "answer", "args", "params", "state":
			v[attack] = map[string]any{"onclick": attack}
		case "seats":
			v["trouble"] = attack
		}
	case string:
		switch key {
		case "url":
			return "javascript:window.owned=1"
		case "passage", "summary", "reason", "detail", "app", "owner", "operator", "family", "place", "rules":
			return attack + "\u202e" + strings.Repeat("W", 200)
		}
	}
	return v
}
