package api_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/examples"
	"github.com/tallyhall/tallyhall/internal/kernel"
)

// undeterminedClaims asks one on each of some policies, which are named for how they differ from the first.
func (n *network) undeterminedClaims() (claims []client.Question) {
	const params = `{"feeds":["http://a.example/rss","http://b.example/rss"],"articles":["/news/*"],"port":"Kessa","payout":100}`
	t, ctx, acme, rival := n.t, n.t.Context(), n.client(), n.clientWith(n.enrol("rival"))
	_, err := acme.Publish(ctx, []byte(string(examples.Source("port_reports"))+"patience: 3s\n"))
	check(t, err)
	insure := func(payer *client.Client, id string, changes ...string) {
		policy := client.Policy{ID: id, Params: []byte(strings.NewReplacer(changes...).Replace(params)), Cover: always, Adjuster: "surveyor"}
		check(t, payer.Create(ctx, "port_reports", policy))
	}
	claim := func(payer *client.Client, id, args string, options ...client.Option) {
		q, err := payer.Ask(ctx, id, id, []byte(args), options...)
		check(t, err)
		n.run(q.ID, func(*kernel.Open) bool { return false })
		q, err = payer.Get(ctx, q.ID)
		check(t, err)
		if (q.Status == client.Undetermined) == (id == "answered") {
			t.Fatalf("the claim on %s is %s", id, q.Status)
		}
		claims = append(claims, *q)
	}
	for _, id := range strings.Fields("answered first other-day other-links moved-before moved-after in-the-hour too-late") {
		insure(acme, id)
	}
	insure(acme, "other-sum", "100", "7")
	insure(acme, "other-port", "Kessa", "Orvik")
	insure(rival, "other-payer")
	elsewhere := client.Move{Params: []byte(`{"port":"Orvik"}`)}
	check(t, acme.Move(ctx, "moved-before", "early-move", elsewhere))

	n.set(0, func(*node) { n.says = `{"inconclusive":"sources_conflict"}` })
	claim(acme, "answered", "{}")
	n.set(0, func(*node) { n.says = "" })
	for _, id := range strings.Fields("first other-sum other-port moved-before moved-after") {
		claim(acme, id, "{}")
	}
	claim(rival, "other-payer", "{}")
	claim(acme, "other-day", `{"day":"2001-09-01"}`)
	claim(acme, "other-links", "{}", client.WithLinks("http://a.example/news/strike"))
	check(t, acme.Move(ctx, "moved-after", "late-move", elsewhere))
	n.set(0, func(*node) { n.skipped = 50 * time.Minute })
	claim(acme, "in-the-hour", "{}")
	n.set(0, func(*node) { n.skipped = time.Hour })
	claim(acme, "too-late", "{}")
	return claims
}

// liarOfLikeness returns four nodes. The first lists every claim twice, and shows each as the same.
// The others give no reply until the liar has had its say.
func (n *network) liarOfLikeness(claims []client.Question) []string {
	var lied sync.Map
	honest := proxy(n.urls[0])
	urls := []string{n.urls[n.serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer lied.Store(r.URL.Path, true)
		if r.URL.Path == "/v1/questions" {
			_ = json.NewEncoder(w).Encode(map[string]any{"questions": slices.Concat(claims, claims)})
			return
		}
		truth := httptest.NewRecorder()
		honest.ServeHTTP(truth, r)
		_, _ = strings.NewReplacer("Orvik", "Kessa", `"rival"`, `"acme"`, `{"day":"2001-09-01"}`, "{}").WriteString(w, truth.Body.String())
	}))]}
	for range 3 {
		at := n.serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if _, hasLied := lied.Load(r.URL.Path); hasLied {
				honest.ServeHTTP(w, r)
			} else {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
		}))
		urls = append(urls, n.urls[at])
	}
	return urls
}

func TestAnAdjusterRulesOnlyOnClaimsThatAreAlike(t *testing.T) {
	n := newNetwork(t)
	surveyor := n.enrol("surveyor")
	claims, honest := n.undeterminedClaims(), n.urls[:2]
	for name, nodes := range map[string][]string{"honest nodes": honest, "one liar of four": n.liarOfLikeness(claims)} {
		printed := n.writtenAs(surveyor, &os.Stdout, "adjust", claims[1].ID, `{"closed":false,"hours":0}`, "--alike", "--dry-run", "--json", "--timeout", "2m", "--node", strings.Join(nodes, ","))
		var said struct{ Ruled []struct{ Contract string } }
		check(t, json.Unmarshal([]byte(printed), &said))
		var picked []string
		for _, row := range said.Ruled {
			picked = append(picked, row.Contract)
		}
		slices.Sort(picked)
		if got := strings.Join(picked, " "); got != "first in-the-hour moved-after other-sum" {
			t.Errorf("with %s, it picks %s", name, got)
		}
	}
}
