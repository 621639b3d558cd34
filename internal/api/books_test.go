package api_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

// rainNetwork has the template of docs/BOOKS.md. Its log begins on 9 September 2001.
func rainNetwork(t *testing.T) *network {
	n := newNetwork(t)
	source, err := os.ReadFile("../../examples/books/rain.yaml")
	check(t, err)
	_, err = n.client().Publish(t.Context(), source)
	check(t, err)
	return n
}

// imports runs the command on a book, and returns what it printed to one of its outputs.
func (n *network) imports(output **os.File, rows string, flags ...string) string {
	file := filepath.Join(n.t.TempDir(), "book.csv")
	check(n.t, os.WriteFile(file, []byte(rows), 0o600))
	return n.written(output, append([]string{"contract", "import", "rain_cover", file, "--node", n.urls[0], "--node", n.urls[1]}, flags...)...)
}

func (n *network) wantImport(rows, want string, flags ...string) {
	n.t.Helper()
	if got := strings.Join(strings.Fields(n.imports(&os.Stdout, rows, flags...)), " "); !strings.HasPrefix(got, want) {
		n.t.Errorf("the import says %q, want %q", got, want)
	}
}

// wantLife compares each revision of a policy: its kind, its first and last days in Paris, and its payout.
func (n *network) wantLife(id, want string) {
	n.t.Helper()
	revisions, err := n.client().PolicyHistory(n.t.Context(), id)
	check(n.t, err)
	var got []string
	for _, r := range revisions {
		var params struct{ Payout int }
		check(n.t, json.Unmarshal(r.Params, &params))
		const intoTheDay = 12 * time.Hour
		got = append(got, fmt.Sprint(r.Kind, " ", r.From.Add(intoTheDay).Format(time.DateOnly), " ", r.Until.Add(-intoTheDay).Format(time.DateOnly), " ", params.Payout))
	}
	if strings.Join(got, ", ") != want {
		n.t.Errorf("%s has %q, want %q", id, got, want)
	}
}

const (
	rainHeader = "id,cover_from,cover_until,zone,mm,payout,limit,currency,metadata.broker\n"
	rainBook   = rainHeader +
		"BW/1,2001-01-01,2001-12-31,Europe/Paris,25,100,300,EUR,0042\n" +
		"BW/2,2001-06-15,2002-06-14,Europe/Paris,25,100,300,CHF,0107\n" +
		"BW/3,2001-03-01,2002-02-28,Europe/Paris,25,100,300,EUR,0042\n"
)

func TestOneFileCreatesAmendsAndRenewsABook(t *testing.T) {
	n := rainNetwork(t)
	n.wantImport(rainBook, "would import 3 policies", "--dry-run")
	n.expect(1, "GET /v1/contracts/BW%2F1", "", 404, "")
	n.wantImport(rainBook, "imported 3 policies")
	n.wantImport(rainBook, "imported 3 policies 0 new 0 amended 0 renewed 3 unchanged", "--update")
	n.expect(1, "GET /v1/contracts/BW%2F2", "", 200, `"currency":"CHF","metadata":{"broker":"0107"}`)

	next := rainHeader +
		"BW/1,2002-01-01,2002-12-31,Europe/Paris,25,120,300,EUR,0042\n" +
		"BW/2,2002-06-15,2003-06-14,,,,,,\n" +
		"BW/3,2001-03-01,2002-02-28,Europe/Paris,25,150,300,EUR,0042\n" +
		"BW/4,2001-10-01,2002-09-30,Europe/Paris,25,100,300,EUR,0042\n"
	if said := n.imports(&os.Stderr, strings.Replace(next, ",,,,,,", ",Europe/Paris,25,100,300,CHF,0107", 1)); !strings.Contains(said, "add --update") || !strings.Contains(said, "3 of 4 rows") {
		t.Errorf("without --update, it says %q", said)
	}
	const effects = " 1 new 1 amended: BW/3 2 renewed: BW/1, BW/2 0 unchanged"
	n.wantImport(next, "would import 4 policies; nothing was changed"+effects, "--update", "--dry-run")
	n.expect(1, "GET /v1/contracts/BW%2F4", "", 404, "")
	n.wantLife("BW/1", "create 2001-01-01 2001-12-31 100")
	n.wantImport(next, "imported 4 policies"+effects, "--update")
	n.wantImport(next, "imported 4 policies 0 new 0 amended 0 renewed 4 unchanged", "--update")
	n.wantImport("id,cover_from,payout\nBW/2,2002-06-15,70\n", "imported 1 policy 0 new 1 amended", "--update")
	n.wantImport("id,cover_until\nBW/3,2002-03-31\n", "imported 1 policy 0 new 1 amended", "--update")

	n.wantLife("BW/1", "create 2001-01-01 2001-12-31 100, renew 2002-01-01 2002-12-31 120")
	n.wantLife("BW/2", "create 2001-06-15 2002-06-14 100, renew 2002-06-15 2003-06-14 100, amend 2002-06-15 2003-06-14 70")
	n.wantLife("BW/3", "create 2001-03-01 2002-02-28 100, amend 2001-09-10 2002-02-28 150, amend 2001-09-10 2002-03-31 150")
}

func TestOneBadRowStopsEveryChange(t *testing.T) {
	n := rainNetwork(t)
	n.wantImport(rainBook+"old,2001-01-01,2001-08-31,Europe/Paris,25,100,300,,\ngone,2001-01-01,2001-12-31,Europe/Paris,25,100,300,,\n", "imported 5 policies")
	check(t, n.client().Cancel(t.Context(), "gone", "k", client.Cancellation{}))
	for row, want := range map[string]string{
		"BW/2,2001-07-01,,,,,,,":           "column cover_from: its latest period began at 2001-06-14T22:00:00Z",
		"BW/2,,,,,,,USD,":                  "column currency: it differs from the policy's, and never changes",
		"BW/2,,,,,,,,7":                    "column metadata: it differs from the policy's",
		"BW/2,,+30d,,,,,,":                 "a time from now would change the policy again",
		"BW/2,2002-06-15,,,,,,,":           "column cover_until: say when the renewed cover ends",
		"BW/2,,,,,-5,,,":                   "column payout:",
		"old,2001-09-01,2002-08-31,,,,,,":  "a renewal cannot begin in the past",
		"gone,2002-01-01,2002-12-31,,,,,,": "it has been cancelled",
		"gone,2001-01-01,2001-12-31,,,,,,": "it has been cancelled",
		"kessa,,,,,5,,,":                   "column id: it has the template port_closure",
		"new,,,,,5,,,":                     "you have no policy with this id",
	} {
		said := n.imports(&os.Stderr, rainHeader+"BW/1,,,,,999,,,\n"+row+"\n", "--update")
		if !strings.Contains(said, "1 of 2 rows") || !strings.Contains(said, "row 3") || !strings.Contains(said, want) {
			t.Errorf("for %s it says %q, want %q", row, said, want)
		}
	}
	n.wantLife("BW/1", "create 2001-01-01 2001-12-31 100")
}

func TestAFileOfChangesIsToldWhatItLacks(t *testing.T) {
	n := rainNetwork(t)
	n.wantImport(rainBook, "imported 3 policies")
	const hint = "add --update"
	if said := n.imports(&os.Stderr, "id,cover_from,cover_until\nBW/1,2002-01-01,2002-12-31\n"); !strings.Contains(said, hint) {
		t.Errorf("of renewals without --update, it says %q", said)
	}
	if said := n.imports(&os.Stderr, "id,colour\nBW/1,red\n"); strings.Contains(said, hint) {
		t.Errorf("of a file that --update would refuse too, it says %q", said)
	}
	said := n.imports(&os.Stderr, "id,mm,payout,limit\nBW/01,25,150,300\n", "--update")
	if !strings.Contains(said, "row 2: zone: is missing") || !strings.Contains(said, "you have no policy with this id") {
		t.Errorf("of a mistyped id, it says %q", said)
	}
}

func TestASweepSaysWhyItSkipsAPolicy(t *testing.T) {
	n := rainNetwork(t)
	n.wantImport(rainHeader+"old,2001-01-01,2001-06-30,Europe/Paris,25,100,300,,\n", "imported 1 policy")
	sweep := []string{"contract", "sweep", "old", `{"day": "2001-03-01"}`, "--key", "storm", "--node", n.urls[0], "--node", n.urls[1]}
	check(t, n.client().StartSweep(t.Context(), "old", "storm", json.RawMessage(sweep[3]))) // The command's repeat makes the next block.
	if said := n.written(&os.Stdout, sweep...); !strings.Contains(said, "skipped: 1") || !strings.Contains(said, "ended over 30 days ago") {
		t.Errorf("it says %q", said)
	}
}

func TestAnUpdateIsCutIntoRequestsThatFit(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		n, rows := newNetwork(t), make([]client.Policy, 1100)
		for i := range rows {
			rows[i] = client.Policy{ID: fmt.Sprint("many-", i), Params: []byte(kessa)}
		}
		check(t, n.client().Create(t.Context(), "port_closure", rows...))
		for i := range rows {
			rows[i].Params = fmt.Appendf(nil, `{"payout":%d}`, 100+i)
		}
		for _, want := range []int{len(rows) - 1, 0} {
			u, err := n.client().CheckUpdate(t.Context(), "port_closure", rows, nil)
			check(t, err)
			if len(u.Changed) != want || u.Unchanged != len(rows)-want {
				t.Fatalf("%d would change and %d would not, want %d changes", len(u.Changed), u.Unchanged, want)
			}
			check(t, u.Make(t.Context(), nil))
		}
		n.expect(1, "GET /v1/contracts/many-1099", "", 200, `"payout":1199`)
	})
}

func TestRowsChangeOnlyTheSendersPolicies(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		const rows = `{"filter":{"template":"port_closure"},"rows":[{"id":"kessa","params":{"payout":1}}]}`
		stranger := "Authorization: Bearer " + n.enrol("stranger")
		n.expect(0, "POST /v1/changes/checks", rows, 200, `"missing":["kessa"]`, stranger)
		n.expect(0, "POST /v1/changes", rows, 404, "none of your policies", stranger)
		n.expect(0, "POST /v1/changes", strings.Replace(rows, "}}]", `}},{"id":"kessa","params":{}}]`, 1), 422, "two of them")
		n.expect(0, "POST /v1/changes/checks", strings.Replace(rows, `"template"`, `"prefix"`, 1), 422, "only the filter's template")
		n.expect(1, "GET /v1/contracts/kessa", "", 200, `"payout":100`)
	})
}

func TestAPolicysCurrencyAndMetadataComeBackProved(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		c, ctx := n.client(), t.Context()
		for id, currency := range map[string]string{"a/1": "EUR", "a/2": "EUR", "b": "CHF", "c": ""} {
			check(t, c.Create(ctx, "port_closure", client.Policy{ID: id, Params: []byte(kessa), Cover: always, Currency: currency, Metadata: []byte(`{"treaty": 7}`)}))
			asked, err := c.Ask(ctx, id, id, nil)
			check(t, err)
			for _, status := range []certificate.Status{certificate.Accepted, certificate.Final} {
				n.runUntil(asked.ID, status)
				q, err := c.Get(ctx, asked.ID)
				check(t, err)
				if q.Currency != currency || string(q.PolicyMetadata) != `{"treaty":7}` {
					t.Errorf("%s is %s with %q and %s", id, q.Status, q.Currency, q.PolicyMetadata)
				}
			}
		}
		totals, err := c.Totals(ctx, client.Filter{})
		check(t, err)
		if got := fmt.Sprint(totals.Paid, totals.Currencies["EUR"].Paid, totals.Currencies["CHF"].Paid); got != "100 200 100" {
			t.Errorf("the totals are %s", got)
		}
		n.expect(1, "GET /v1/questions?format=csv&contract=b", "", 200, `,CHF,"{""treaty"":7}"`)
		n.expect(1, "GET /v1/questions/"+client.QuestionID("acme", "b")+"/record", "", 200, "Paid 100 CHF")
		n.expect(0, "POST /v1/contracts", `{"template":"port_closure","id":"d","params":`+kessa+`,"currency":"euro"}`, 422, "currency")
	})
}
