package e2e

import (
	"crypto/ed25519"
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

	"github.com/chromedp/chromedp"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/api/dossier"
	"github.com/tallyhall/tallyhall/internal/lab/dev"
	"github.com/tallyhall/tallyhall/internal/lab/world"
	"github.com/tallyhall/tallyhall/internal/lab/world/server"
)

// longWindow is for all that a browser must see or do before a window closes. On a busy machine, each page can take it many seconds.
const longWindow = "appeal_window: 1h"

func TestExplorer(t *testing.T) {
	sideBySide(t)
	needBrowser(t)
	d := startWith(t, dev.Options{AppealWindow: 10 * time.Second})
	setUp := lab{t, d, t.Context()}
	setUp.publishVariant("long_window", "risk: 1e-9", "risk: 1e-9\n"+longWindow)
	_, err := d.Client.Publish(t.Context(), []byte(reported+longWindow))
	setUp.check(err)
	togetherFor(t, d, 4*patience, map[string]func(lab){
		"a clerk appeals by keyboard":              aClerkAppealsByKeyboard,
		"a clerk follows claims to their end":      aClerkFollowsClaimsToTheirEnd,
		"a holder wins an appeal with links":       aHolderWinsAnAppealWithLinks,
		"a holder's links end in a proved payment": aHoldersLinksEndInAProvedPayment,
		"a stranger's claim is not in our books":   aStrangersClaimIsNotInOurBooks,
		"a holder sees the payer's claim":          aHolderSeesThePayersClaim,
		"a filter counts as soon as it is typed":   aFilterCountsAsSoonAsItIsTyped,
		"a waiting period is shown as dates":       aWaitingPeriodIsShownAsDates,
		"a manager looks around":                   aManagerLooksAround,
		"strangers' words are only text":           strangersWordsAreOnlyText,
		"a result that is not sealed is shown up":  aResultThatIsNotSealedIsShownUp,
		"a clerk closes the month":                 aClerkClosesTheMonth,
	})
	together(t, d, map[string]func(lab){"the desk names those who are down": theDeskNamesThoseWhoAreDown})
}

func aClerkAppealsByKeyboard(l lab) {
	b := l.signIn(l.Info.Nodes[1].URL, l.Info.Token)
	l.check(l.Client.Create(l.ctx, "long_window", client.Policy{ID: "orvik-freight", Cover: client.Cover{From: world.Dawn}, Params: l.termsAt("orvik")}))
	l.report(closure("orvik", "january-storm", 53), closure("orvik", "pilots-strike", 70))
	first := l.ask("orvik-freight", "january-storm")

	// She knows it by the key that it was filed under.
	b.search("orvik-freight/january-storm")
	b.see("Was the port of orvik closed", "Awarded 250,000 so far", "and this policy pays over 48.", "Time left to appeal", "/port/orvik/january-storm")
	b.tabTo("Appeal…")
	b.press("\rThe harbour master’s log shows the port open again on Tuesday.\t\r")
	b.await(`document.querySelector("#appeal").open`, "false")
	second := l.ask("orvik-freight", "pilots-strike")
	b.see("demo appealed, as the payer", "open again on Tuesday", "The payer lost the appeal")
	b.await(`document.querySelector("main").contains(document.activeElement)`, "true")

	b.visit("claims/" + second)
	b.see("It waits behind an earlier claim")
	b.look("waiting")

	b.visit("claims/" + first)
	b.see("The payer lost the appeal")
	b.await(`document.querySelector(".seats").checkVisibility()`, "false")
	b.tabTo("2 rounds of voting")
	b.press("\r")
	b.see("Round 2, on appeal 1")
	b.look("appealed")
}

func aClerkFollowsClaimsToTheirEnd(l lab) {
	b := l.signIn(l.Info.Nodes[1].URL, l.Info.Token)
	l.publishVariant("fair_window", "risk: 1e-9", "risk: 1e-9\nappeal_window: 30s") // for one request, and no page
	l.check(l.Client.Create(l.ctx, "fair_window", client.Policy{ID: "skarn-freight", Cover: client.Cover{From: world.Dawn}, Params: l.termsAt("skarn")}))
	l.report(closure("skarn", "january-storm", 31), closure("skarn", "pilots-strike", 70))
	first := l.ask("skarn-freight", "january-storm")
	l.wait(first, client.UntilAccepted)
	l.report(closure("skarn", "january-storm", 53))
	_, err := l.Client.Appeal(l.ctx, first, "skarn-freight/appeal", "The papers have corrected the hours.")
	l.check(err)
	second := l.ask("skarn-freight", "pilots-strike")

	// The page is live, and its changes do not take the focus away.
	b.visit("claims/" + second)
	b.see("skarn-freight/pilots-strike")
	b.tabTo("skarn-freight")
	b.see("Paid 150,000:", "which is worth 250,000 before any deductible, share or limit.")
	b.press("\r")
	b.await(rows, "skarn-freight/pilots-strike Paid 150,000", "|skarn-freight/january-storm Paid 250,000")
	b.check(l.Client.Amend(l.ctx, "skarn-freight", "skarn-freight/1", client.Amendment{Params: []byte(`{"threshold_hours":36}`)}))
	b.check(l.Client.Watch(l.ctx, "skarn-freight", client.Schedule{Every: "1h"}))
	b.see("threshold hours: 48 → 36", "Checked every")
	b.look("policy")
	b.visit("watches")
	b.await(rows, "skarn-freight")
	b.look("watches")

	b.visit("claims/" + first)
	b.see("Paid 250,000:", "Proof checked", "pays over 48", "won the appeal")
	b.look("claim")
	verifier, err := client.NewVerifier(l.Info.Network, l.Info.PublicKey)
	l.check(err)
	_, err = dossier.Verify(verifier, l.fetch(l.Info.Nodes[1].URL+"/v1/questions/"+first+"/export"))
	l.check(err)
}

const rows = `[...document.querySelectorAll("tbody tr")].map(row => row.innerText.replace(/\s+/g, " ")).join("|")`

func aHolderWinsAnAppealWithLinks(l lab) {
	p := l.press("orlo")
	holder, token := client.NewHolder()
	params, _ := json.Marshal(map[string]any{
		"sites": p.sites, "place": p.place, "since": time.Now().AddDate(0, 0, -14).Truncate(time.Second), "deadline": time.Now().Add(tomorrow).Truncate(time.Second),
	})
	l.check(l.Client.Create(l.ctx, "reported", client.Policy{ID: "orlo", Params: params, Holder: holder}))
	b := l.signIn(l.Info.Nodes[3].URL, token)
	b.see("There are no claims yet")

	b.visit("policies/orlo")
	b.see("Terms now")
	b.tabTo("New claim")
	b.press("\rCLM-7")
	b.see("Links to reports")
	b.press("\t\tWe lay at anchor.")
	b.look("ask")
	b.press("\t\r")
	b.see("CLM-7 Too early", "Too early to say:", "This is not a denial", "Claimant (you)")

	links := p.publish(1, closedFor(53)) + " " + p.publish(3, closedFor(53))
	b.tabTo("Appeal…")
	b.press("\rTwo papers have it now.\t" + links + "\t\r")
	b.see("We lay at anchor.", "orlo-paper-3.example", "The claimant won the appeal", "Awarded 100 so far")

	brief := l.policy("orlo-brief", "kessa", `"threshold_hours":48`)
	brief.Holder = holder
	l.check(l.Client.Create(l.ctx, "port_closure", brief))
	b.visit("claims/" + l.ask(brief.ID, "latest"))
	b.see("Proof checked")

	b.visit("claims/" + l.ask(dev.Contract, "latest"))
	b.see("Not yours to see")

	// The payer's clerk knows it only by the holder's number.
	clerk := l.signIn(l.Info.Nodes[2].URL, l.Info.Token)
	clerk.search("CLM-7")
	clerk.see("Awarded 100 so far")
}

// The claim above never ends, so here is one like it that does. Its appeal is one request, and waits for no page.
func aHoldersLinksEndInAProvedPayment(l lab) {
	_, err := l.Client.Publish(l.ctx, []byte(strings.Replace(reported, "name: reported", "name: soon_final", 1)+"appeal_window: 30s"))
	l.check(err)
	p := l.press("brenna")
	public, token := client.NewHolder()
	params, _ := json.Marshal(map[string]any{
		"sites": p.sites, "place": p.place, "since": time.Now().AddDate(0, 0, -14).Truncate(time.Second), "deadline": time.Now().Add(tomorrow).Truncate(time.Second),
	})
	l.check(l.Client.Create(l.ctx, "soon_final", client.Policy{ID: "brenna", Params: params, Holder: public}))
	holder, err := client.New(client.Config{Nodes: l.Cluster.URLs(), Token: token, Network: l.Info.Network, PublicKey: l.Info.PublicKey})
	l.check(err)
	q, err := holder.Ask(l.ctx, "brenna", "CLM-9", nil, client.WithStatement("We lay at anchor."))
	l.check(err)
	l.wait(q.ID, client.UntilAccepted)
	_, err = holder.Appeal(l.ctx, q.ID, "CLM-9/appeal", "Two papers have it now.", p.publish(1, closedFor(53)), p.publish(3, closedFor(53)))
	l.check(err)

	b := l.signIn(l.Info.Nodes[3].URL, token)
	b.visit("claims/" + q.ID)
	b.see("We lay at anchor.", "brenna-paper-3.example", "The claimant won the appeal", "Paid 100: two sites, taken together, report", "Proof checked")
	clerk := l.signIn(l.Info.Nodes[2].URL, l.Info.Token)
	clerk.search("CLM-9")
	clerk.see("Paid 100: two sites, taken together, report")
}

func aStrangersClaimIsNotInOurBooks(l lab) {
	public, private, err := ed25519.GenerateKey(nil)
	l.check(err)
	l.check(l.Client.Enrol(l.ctx, client.Application{Name: "rival", Key: public}))
	rival, err := client.New(client.Config{Nodes: []string{l.Info.Nodes[0].URL}, App: "rival", Key: private, Network: l.Info.Network})
	l.check(err)
	l.check(rival.Create(l.ctx, "port_closure", client.Policy{ID: "decoy", Appellants: []string{l.Info.App}, Params: l.termsAt("orvik")}))
	_, err = rival.Ask(l.ctx, "decoy", "CLM-8", nil)
	l.check(err)

	b := l.signIn(l.Info.Nodes[0].URL, l.Info.Token)
	b.visit("claims?policy=decoy&payer=all")
	b.await(rows, "CLM-8")
	b.visit("claims?policy=decoy")
	b.see("No claim matches.")
}

func aHolderSeesThePayersClaim(l lab) {
	holder, token := client.NewHolder()
	l.check(l.Client.Create(l.ctx, "long_window", client.Policy{ID: "sund", Holder: holder, Cover: client.Cover{From: world.Dawn}, Params: l.termsAt("sund")}))
	l.report(closure("sund", "gale", 31))
	l.wait(l.ask("sund", "gale"), client.UntilAccepted)

	b := l.signIn(l.Info.Nodes[5].URL, token)
	b.await(rows, "sund/gale")
	b.visit("queues")
	b.await(`document.querySelector(".queue")?.innerText`, "Windows about to close", "sund/gale")
	l.browse(l.Info.Nodes[5].URL + "/#/queues").see("Sign in with a token")
}

func aFilterCountsAsSoonAsItIsTyped(l lab) {
	b := l.signIn(l.Info.Nodes[6].URL, l.Info.Token)
	// Lists hang from here on, so no click can wait for the page to be drawn again.
	b.eval(`window.fetch = path => new Promise(() => { if (path.includes("csv")) window.exported = path; })`)
	typeAndClick := func(name, text, control string) {
		b.eval(fmt.Sprintf(`document.querySelector("main [name=%s]").focus()`, name))
		b.press(text)
		b.do(chromedp.Click(chromedp.CSS(control)))
	}
	typeAndClick("policy", "blue-gull", "[data-name='claims.csv']")
	b.await("window.exported", "contract=blue-gull")
	typeAndClick("template", "port_closure", ".tabs a:nth-child(3)")
	b.await("location.hash", "show=paid", "policy=blue-gull", "template=port_closure")
}

func aWaitingPeriodIsShownAsDates(l lab) {
	from := time.Date(2025, 1, 1, 12, 0, 0, 0, time.Local)
	l.check(l.Client.Create(l.ctx, "port_closure", client.Policy{ID: "lerwik", Cover: client.Cover{From: from, Waiting: "200d"}, Params: l.termsAt("lerwik")}))
	story := closure("lerwik", "gale", 60)
	story.Began = time.Date(2025, 6, 1, 12, 0, 0, 0, time.UTC)
	l.report(story)
	b := l.signIn(l.Info.Nodes[4].URL, l.Info.Token)
	b.visit("policies/lerwik")
	b.await(`document.querySelector(".figures")?.innerText.replace(/\s+/g, " ")`, "Cover from 20 Jul 2025 after waiting 200 days from 1 Jan 2025")
	b.visit("claims/" + l.ask("lerwik", "gale"))
	b.see("It began on 1 June 2025", "cover runs from 20 July 2025")
	b.look("uncovered")
}

func (l lab) signIn(url, token string) browser {
	b := l.browse(url)
	b.see("The claims desk")
	b.tabTo("Sign in")
	b.press("\rwrong\r")
	b.await(`document.querySelector("#sign-in [role=alert]").innerText`, "token")
	b.eval(`document.activeElement.select()`)
	b.press(token + "\r")
	b.see("Sign out", "Export CSV")
	return b
}

func (l lab) termsAt(place string) []byte {
	sites, _ := json.Marshal(l.Info.Sites)
	return fmt.Appendf(nil, `{"sites":%s,"place":%q,"threshold_hours":48,"payout":250000,"cover":400000}`, sites, place)
}

func aManagerLooksAround(l lab) {
	b := l.signIn(l.Info.Nodes[0].URL, l.Info.Token)
	l.insurePort("port_closure", "tarn-harbour")
	l.report(closure("tarn-harbour", "gale", 31), closure("tarn-harbour", "storm", 60), server.Story{Place: "tarn-harbour", Incident: "fog", Status: "nothing_yet"})
	denied, early := l.ask("tarn-harbour", "gale"), l.ask("tarn-harbour", "fog")
	l.ask("tarn-harbour", "storm")
	l.insurePort("long_window", "tarn-quay")
	l.report(closure("tarn-quay", "gale", 31))
	l.ask("tarn-quay", "gale")
	b.visit("queues")
	b.await(`document.querySelector(".queue")?.innerText`, "Windows about to close", "tarn-quay/gale", "Closes in")
	b.look("queues")

	b.visit("claims")
	b.see("Export CSV")
	b.eval(`document.querySelector("main [name=policy]").focus()`)
	b.press("tarn-harbour\r")
	b.await(`document.querySelector(".figures").innerText.replace(/\s+/g, " ")`, "Claims 3 3 final Paid 100")
	b.await(rows, "tarn-harbour/gale Denied 0", "tarn-harbour/fog Too early tarn-harbour", "tarn-harbour/storm Paid 100")
	b.look("claims")
	b.tabTo("Denied")
	b.press("\r")
	b.await(`document.querySelectorAll("tbody tr").length + " " + `+rows, "1 tarn-harbour/gale")

	b.search(denied[:8])
	b.see("Not paid:", "sites report", "hours, and this policy pays over 48.")
	b.look("denied")
	b.visit("claims/" + early)
	b.see("Too early to say:", "This is not a denial", "Ask again…")
	b.look("early")

	b.search("v3")
	b.see("Run by operator-", "None is on record")
	b.search("no such thing")
	b.see("found nothing")
	for _, page := range []struct{ route, shows string }{
		{"validators", "v6"}, {"network", "Usual wait"}, {"policies?q=HARBOUR", "tarn-harbour"}, {"claims/" + strings.Repeat("0", len(denied)), "Not found"},
	} {
		b.visit(page.route)
		b.see(page.shows)
		b.look(page.route[:6])
	}
}

// meddle serves a node's explorer, and lets change alter each reply of its API, by the last part of its path.
func (l lab) meddle(node int, change func(name string, reply any) any) (site string, down *atomic.Bool) {
	target, err := url.Parse(l.Info.Nodes[node].URL)
	l.check(err)
	proxy, down := httputil.NewSingleHostReverseProxy(target), new(atomic.Bool)
	hostile := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if down.Load() {
			http.Error(w, "gone", http.StatusBadGateway)
			return
		}
		if !strings.HasPrefix(r.URL.Path, "/v1/") {
			proxy.ServeHTTP(w, r)
			return
		}
		query := r.URL.Query()
		query.Del("owner") // The page has its own name from this proxy, which may have changed it.
		r.URL.RawQuery = query.Encode()
		honest := httptest.NewRecorder()
		proxy.ServeHTTP(honest, r)
		var reply any
		_ = json.Unmarshal(honest.Body.Bytes(), &reply)
		w.WriteHeader(honest.Code)
		_ = json.NewEncoder(w).Encode(change(path.Base(r.URL.Path), reply))
	}))
	l.Cleanup(hostile.Close)
	return hostile.URL, down
}

func aResultThatIsNotSealedIsShownUp(l lab) {
	l.insurePort("port_closure", "holm")
	l.report(closure("holm", "inflated", 12), closure("holm", "forged", 13), closure("holm", "honest", 14))
	inflated, forged, honest := l.ask("holm", "inflated"), l.ask("holm", "forged"), l.ask("holm", "honest")
	site, _ := l.meddle(4, func(name string, reply any) any {
		q, _ := reply.(map[string]any)
		proof, sealed := q["proof"].(map[string]any)
		if sealed && name == inflated {
			q["paid"], q["note"] = 100, "at_least"
		}
		if sealed && name == forged {
			proof["height"] = 1
		}
		return reply
	})
	b := l.signIn(site, l.Info.Token)
	b.visit("claims/" + inflated)
	b.see("Do not act on", "differs from what the network sealed, in: note, paid")
	b.look("disproved")
	b.visit("claims/" + forged)
	b.see("Do not act on", "its seal does not cover its statement")

	// With the founders' key, even a node that is of another network is found out.
	b.visit("claims/" + honest)
	b.see("Proof checked", "the key that this node gives")
	b.tabTo("Use the founders’ key…")
	b.press("\r" + l.Info.Network + "\t" + l.Info.PublicKey + "\t\r")
	b.see("Proof checked", "the key that you gave")
	b.tabTo("Change it…")
	b.press("\r")
	b.eval(`document.activeElement.select()`)
	b.press(strings.Repeat("0", 64) + "\r")
	b.see("Do not act on")
}

const attack = `<img src=x onerror="window.owned=1"><script>window.owned=1</script>`

// No stub model writes markup, so a proxy plays the hostile pages and models:
// it spoils every string that a stranger could have chosen.
func strangersWordsAreOnlyText(l lab) {
	site, down := l.meddle(2, spoil)
	l.insurePort("long_window", "vesk") // Once a claim ended, its proof would give the proxy away.
	l.report(closure("vesk", "latest", 60))
	b := l.signIn(site, l.Info.Token)
	id := l.ask("vesk", "latest")
	l.wait(id, client.UntilAccepted)
	for _, page := range []struct{ route, shows string }{
		{"claims/" + id, "How the validators answered"}, {"policies/vesk", "Where it stands"}, {"validators", "Model family"},
		{"search?q=" + url.QueryEscape(attack), "Search\n\n" + attack}, {"claims", "Export CSV"},
	} {
		b.visit(page.route)
		b.see(page.shows)
		b.eval(`document.querySelectorAll(".rounds").forEach(rounds => rounds.open = true)`)
		b.see(attack)
		b.look("hostile-" + strings.FieldsFunc(page.route, func(r rune) bool { return r == '/' || r == '?' })[0])
		b.await(`[window.owned, document.querySelectorAll("main img, main script, [href^=javascript]").length, document.body.innerText.includes("\u202e")]`, ",0,false")
	}

	down.Store(true)
	b.see("What you see may be out of date", "Export CSV")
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
		case "passage", "summary", "reason", "detail", "app", "owner", "operator", "family", "place", "key", "why", "question", "about", "unit":
			return attack + "\u202e" + strings.Repeat("W", 200)
		}
	}
	return v
}

func tunnelFeed(site string) string {
	return `<?xml version="1.0"?><feed xmlns="http://www.w3.org/2005/Atom"><entry><title>The Tarn tunnel</title>` +
		`<link href="http://` + site + `/event/news/tunnel"/><updated>2025-10-19T09:00:00Z</updated></entry>` +
		`<entry><title>A new editor</title><link href="http://` + site + `/event/news/editor"/><updated>2023-03-01T09:00:00Z</updated></entry></feed>`
}

func localNews(text string) string {
	return `<!DOCTYPE html><meta charset="utf-8"><meta property="article:published_time" content="2025-10-19T09:00:00Z"><title>Local news</title><main><p>` + text + `</p></main>`
}

// One site says that the event happened, which is short of the quorum, so at the deadline the market resolves to No.
// The sentence must not say that this site reported "no".
func TestWhySaysThatASiteReportedTheOppositeOfWhatItDid(t *testing.T) {
	sideBySide(t)
	const yes = "The opening of the tunnel to traffic happened at 2025-10-18 16:00."
	l := startFour(t, time.Second, map[string]string{
		"one.example/event/feed.xml": tunnelFeed("one.example"), "one.example/event/news/tunnel.html": localNews(yes),
		"two.example/event/feed.xml": tunnelFeed("two.example"), "two.example/event/news/tunnel.html": localNews("Ferry fares rise in spring."),
		"three.example/event/feed.xml": tunnelFeed("three.example"), "three.example/event/news/tunnel.html": localNews("Bus fares fall in autumn."),
	})
	// Whichever page is read first may end the reading, so it is asked a few times.
	for i := range 4 {
		id := fmt.Sprint("tunnel-no-", i)
		l.check(l.Client.Create(l.ctx, "event_market", client.Policy{ID: id, Params: []byte(`{
			"feeds": ["http://one.example/event/feed.xml", "http://two.example/event/feed.xml", "http://three.example/event/feed.xml"],
			"articles": ["/event/news/*"], "event": "The Tarn tunnel opens to traffic.", "words": ["tunnel"],
			"opens": "2025-01-01", "closes": "2025-12-31", "pot": 900}`)}))
		q, err := l.Client.Ask(l.ctx, id, id, nil)
		l.check(err)
		_, err = l.Client.Wait(l.ctx, q.ID, client.UntilFinal)
		l.check(err)
		var record struct {
			Summary struct{ Why string }
			Rounds  []struct {
				Evidence []struct{ URL, Passage string }
			}
		}
		l.check(json.Unmarshal(l.fetch(l.Info.Nodes[0].URL+"/v1/questions/"+q.ID+"/record"), &record))
		if why := record.Summary.Why; strings.Contains(why, "site reports “happened: no”") {
			t.Fatalf("the sentence is: %s\nbut what that site says is: %v", why, record.Rounds[len(record.Rounds)-1].Evidence)
		}
		t.Log(record.Summary.Why)
	}
}

// A claimant's metadata must not be shown as the claim's own amounts.
func TestAClaimantWritesPaidOnItsClaimsPage(t *testing.T) {
	sideBySide(t)
	needBrowser(t)
	l := startFour(t, time.Second, nil)
	holder, token := client.NewHolder()
	l.check(l.Client.Create(l.ctx, "port_closure", client.Policy{ID: "orvik", Cover: client.Cover{From: world.Dawn}, Params: l.termsAt("orvik"), Holder: holder}))
	l.report(closure("orvik", "latest", 9))
	claimant, err := client.New(client.Config{Nodes: l.Cluster.URLs(), Token: token})
	l.check(err)
	q, err := claimant.Ask(l.ctx, "orvik", "CLM-1", nil, client.WithMetadata([]byte(`{"award":250000,"paid":250000}`)))
	l.check(err)
	l.expectFinal(q.ID, 0, 0)
	b := l.signIn(l.Info.Nodes[0].URL, l.Info.Token)
	b.visit("claims/" + q.ID)
	b.see("Proof checked")
	card := b.eval(`[...document.querySelectorAll(".card")].find(c => c.innerText.startsWith("The claim")).innerText.replace(/\s+/g, " ")`)
	if strings.Contains(card, "Paid 250,000") && !strings.Contains(strings.ToLower(card), "metadata") {
		t.Errorf("nothing was paid, and the payer's page says: %s", card)
	}
}

func TestAskingAgainKeepsTheSecondsOfATime(t *testing.T) {
	sideBySide(t)
	needBrowser(t)
	l := startFour(t, time.Second, nil)
	b := l.signIn(l.Info.Nodes[0].URL, l.Info.Token)
	_, err := l.Client.Publish(l.ctx, []byte(`
name: at_a_moment
args: {at: time}
sources: '["http://a.example", "http://b.example", "http://c.example"]'
prompt: Was the gate open at {{ args.at }}?
answer: {open: bool}
equivalence: {open: exact}
award: "answer.open ? 1 : 0"
pays: once
`))
	l.check(err)
	l.check(l.Client.Create(l.ctx, "at_a_moment", client.Policy{ID: "gate", Params: []byte("{}")}))
	b.eval(`import("/explorer/ask.js").then(form => form.openAsk("gate", '{"at":"2026-03-01T10:20:30Z"}'))`)
	const field = `document.querySelector("[name='args.at']")`
	b.await(field+"?.name", "args.at")
	if got := b.eval(field + ".checkValidity() && new Date(" + field + ".value).toISOString()"); got != "2026-03-01T10:20:30.000Z" {
		t.Errorf("the form would send %s", got)
	}
}
