package e2e

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/api/dossier"
)

const (
	rainCover  = "../examples/books/rain.yaml"
	bookHeader = "id,cover_from,cover_until,zone,mm,payout,limit,currency,metadata.broker\n"
)

// wetFortnight is the rain on the first days of March 2025.
var wetFortnight = []float64{31, 0, 22, 45, 0, 0, 3, 26, 19.9, 20, 0, 60, 0, 33}

func TestBooks(t *testing.T) {
	sideBySide(t)
	gauge := "date,mm\n"
	for i, mm := range wetFortnight {
		gauge += fmt.Sprintf("2025-03-%02d,%v\n", i+1, mm)
	}
	l := startFour(t, time.Second, map[string]string{"gauge.example/daily.csv": gauge, "gauge.example/moved.csv": gauge})
	source, err := os.ReadFile(rainCover)
	l.check(err)
	_, err = l.Client.Publish(l.ctx, source)
	l.check(err)
	stories := map[string]func(lab){
		"one bad row makes none":                 oneBadRowMakesNone,
		"an import that is killed can be rerun":  anImportThatIsKilledCanBeRerun,
		"a label outlasts every change":          aLabelOutlastsEveryChange,
		"a back-test pays what the network does": func(l lab) { aBacktestPaysWhatTheNetworkDoes(l, gauge) },
	}
	if findBrowser() != "" {
		stories["a clerk imports a book"] = aClerkImportsABook
	}
	stories["a node back-tests as the command does"] = func(l lab) {
		aNodeBacktestsAsTheCommandDoes(l)
		if findBrowser() != "" { // after it, since a node runs one at a time
			anActuaryBacktestsABook(l)
		}
	}
	togetherFor(t, l.Dev, 2*patience, stories)
}

func (l lab) save(name, text string) string {
	file := filepath.Join(l.TempDir(), name)
	l.check(errors.Join(os.MkdirAll(filepath.Dir(file), 0o755), os.WriteFile(file, []byte(text), 0o644)))
	return file
}

func (l lab) importing(file string, flags ...string) *exec.Cmd {
	args := []string{"contract", "import", "rain_cover", file, "--network", l.Info.Network, "--public-key", l.Info.PublicKey}
	for _, node := range l.Info.Nodes {
		args = append(args, "--node", node.URL)
	}
	cmd := exec.CommandContext(l.ctx, program, append(args, flags...)...)
	cmd.Env = append(os.Environ(), "TALLYHALL_TOKEN="+l.Info.Token)
	return cmd
}

func (l lab) countPolicies(prefix string) (n int) {
	for _, err := range l.Client.Contracts(l.ctx, client.ContractFilter{Prefix: prefix}) {
		l.check(err)
		n++
	}
	return n
}

func bookOf(prefix string, rows int, broker string) string {
	book := []byte(bookHeader)
	for i := range rows {
		book = fmt.Appendf(book, "%s%d,2025-01-01,2035-01-01,UTC,25,100,%d,EUR,%s\n", prefix, i, i, broker)
	}
	return string(book)
}

func oneBadRowMakesNone(l lab) {
	sound := bookOf("bad/", 5000, "0042")
	book, rejected := strings.NewReplacer(",100,4000,", ",-100,4000,", ",100,7,", `,"1,000",7,`).Replace(sound), l.save("rejected.csv", "")
	said, err := l.importing(l.save("book.csv", book), "--rejected", rejected).CombinedOutput()
	if err == nil || !strings.Contains(string(said), "row 9, column payout: \"1,000\" is ambiguous") || !strings.Contains(string(said), "row 4002, column payout: is out of range") {
		l.Errorf("the command said %s: %v", said, err)
	}
	if rows, _ := os.ReadFile(rejected); strings.Count(string(rows), "\n") != 3 {
		l.Errorf("the rejected rows are %s", rows)
	}
	_, err = l.Client.Import(l.ctx, "rain_cover", []byte(book), client.BookFormat{Decimal: "."})
	if bad, is := errors.AsType[*client.ImportError](err); !is || len(bad.Rejected) != 1 || bad.Rejected[0].Row != 4002 || bad.Rejected[0].Column != "payout" {
		l.Errorf("the SDK said %v", err)
	}
	l.check(l.importing(l.save("book.csv", sound), "--dry-run").Run())
	if made := l.countPolicies("bad/"); made != 0 {
		l.Errorf("%d policies were made", made)
	}
}

// The book has more requests than are sent at once.
func anImportThatIsKilledCanBeRerun(l lab) {
	const rows = 10_000
	file := l.save("book.csv", bookOf("killed/", rows, strings.Repeat("x", 1000)))
	first := l.importing(file)
	l.check(first.Start())
	for l.countPolicies("killed/0") == 0 { // Each read waits for a block.
	}
	_ = first.Process.Kill() // It may just have ended.
	l.Logf("the first import: %v", first.Wait())
	said, err := l.importing(file).CombinedOutput()
	if made := l.countPolicies("killed/"); err != nil || made != rows {
		l.Errorf("there are %d policies, and the command said %s: %v", made, said, err)
	}
}

func aLabelOutlastsEveryChange(l lab) {
	const id = "BW/2027/0005"
	_, err := l.Client.Import(l.ctx, "rain_cover", []byte(bookHeader+id+",2025-01-01,2035-01-01,UTC,25,100,900,chf,0042\n"), client.BookFormat{})
	l.check(err)
	l.check(l.Client.Amend(l.ctx, id, "amend", client.Amendment{Params: []byte(`{"payout":200}`)}))
	l.check(l.Client.Renew(l.ctx, id, "renew", client.Renewal{Ends: "2036-01-01"}))
	l.check(l.Client.Move(l.ctx, id, "move", client.Move{Params: []byte(`{"gauge":"http://gauge.example/moved.csv"}`)}))
	expect := func(what, currency string, metadata []byte) {
		if currency != "CHF" || string(metadata) != `{"broker":"0042"}` {
			l.Errorf("%s has the currency %q, and the metadata %s", what, currency, metadata)
		}
	}
	policy, err := l.Client.Contract(l.ctx, id)
	l.check(err)
	expect("the policy", policy.Currency, policy.Metadata)
	q, err := l.Client.Ask(l.ctx, id, "labelled", []byte(`{"day":"2025-03-01"}`))
	l.check(err)
	expect("the open question", q.Currency, q.PolicyMetadata)
	for e, err := range l.Client.Events(l.ctx, "0") {
		l.check(err)
		if e.Question.ID != q.ID {
			continue
		}
		expect(string(e.Type), e.Question.Currency, e.Question.PolicyMetadata)
		if q = &e.Question; q.Status.Ended() {
			break
		}
	}
	delivered := l.delivery(q.ID)
	expect("the delivery", delivered.Currency, delivered.PolicyMetadata)
	if row := strings.Join(q.CSV(), "|"); q.Paid != 100 || !strings.Contains(row, `|CHF|{"broker":"0042"}`) {
		l.Errorf("as CSV, the result is %s", row)
	}
	_, err = l.Client.Export(l.ctx, q.ID, func(v *client.Verifier, file []byte) error {
		forged := *q
		forged.Currency = "JPY"
		if !errors.Is(v.Result(&forged), client.ErrBadProof) {
			l.Error("another currency passes for proved")
		}
		_, err := dossier.Verify(v, file)
		return err
	})
	l.check(err)
}

// delivery returns a result as a webhook gets it.
func (l lab) delivery(id string) client.Question {
	verifier, err := client.NewVerifier(l.Info.Network, l.Info.PublicKey)
	l.check(err)
	secret, got := client.NewWebhookSecret(), make(chan client.Question, 100)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if e, err := verifier.Webhook(r, secret, l.Info.App); err == nil && e.Question.ID == id {
			got <- e.Question
		}
	}))
	l.Cleanup(receiver.Close)
	_, err = l.Client.SetWebhookAt(l.ctx, 0, client.Webhook{Name: "books", URL: receiver.URL, Secret: secret, After: "0", Types: []client.EventType{client.EventFinal}})
	l.check(err)
	select {
	case q := <-got:
		return q
	case <-l.ctx.Done():
		return client.Question{}
	}
}

func aBacktestPaysWhatTheNetworkDoes(l lab, gauge string) {
	book := l.save("book.csv", bookHeader+`every-storm,2025-01-01,,UTC,20,100,9000,EUR,
limited,2025-01-01,,Asia/Tokyo,20,100,130,USD,
late,2025-03-02,,America/Lima,25,7,9000,USD,
early,2025-01-01,2025-03-03,Europe/Paris,40,1000,9000,,
high,2025-01-01,,UTC,50,1000,9000,,
`)
	l.check(l.importing(book).Run())
	sheet, pages := l.save("paid.csv", ""), filepath.Dir(filepath.Dir(l.save("gauge.example/daily.csv", gauge)))
	if said, code := runProgram(l.T, nil, "contract", "backtest", rainCover, "--book", book, "--pages", pages, "--from", "2025-03-01", "--until", "2025-03-14", "--csv", sheet); code != 0 {
		l.Fatal(said)
	}
	text, err := os.ReadFile(sheet)
	l.check(err)
	foretold, err := csv.NewReader(strings.NewReader(string(text))).ReadAll()
	l.check(err)
	var claims errgroup.Group
	for _, row := range foretold[1:] {
		claims.Go(func() error { return l.claimEveryDay(row[0]) })
	}
	l.check(claims.Wait())
	var all []string
	for _, row := range foretold[1:] {
		totals, err := l.Client.Totals(l.ctx, client.Filter{Contract: row[0]})
		l.check(err)
		paid := cmp.Or(totals.Currencies[row[2]].Paid, totals.Paid)
		if all = append(all, paid.String()); totals.Final != len(wetFortnight) || paid.String() != row[5] {
			l.Errorf("the back-test has %q, and the network %+v", row, totals)
		}
	}
	totals, err := l.Client.Totals(l.ctx, client.Filter{})
	l.check(err)
	if got := fmt.Sprint(all, totals.Paid, totals.Currencies["EUR"].Paid, totals.Currencies["USD"].Paid); got != "[200 130 14 0 1000] 1000 200 144" {
		l.Errorf("by policy, and then by currency, the network paid %s", got)
	}
}

func (l lab) claimEveryDay(policy string) (err error) {
	var q *client.Question
	for day := 1; day <= len(wetFortnight) && err == nil; day++ {
		q, err = l.Client.Ask(l.ctx, policy, fmt.Sprint(policy, day), fmt.Appendf(nil, `{"day":"2025-03-%02d"}`, day))
		if err == nil {
			_, err = l.Client.Wait(l.ctx, q.ID, client.UntilAccepted)
		}
	}
	if err == nil {
		_, err = l.Client.Wait(l.ctx, q.ID, client.UntilFinal)
	}
	return err
}

func aClerkImportsABook(l lab) {
	b := l.signIn(l.Info.Nodes[1].URL, l.Info.Token)
	b.visit("policies?q=desk")
	b.tabTo("Import CSV")
	b.press("\r")
	b.await(`document.querySelector("#import select").innerText`, "rain_cover")
	b.eval(fmt.Sprintf(`(form => {
		const chosen = new DataTransfer();
		chosen.items.add(new File([%q], "book.csv"));
		[form.template.value, form.file.files] = ["rain_cover", chosen.files];
		form.requestSubmit();
	})(document.querySelector("#import form"))`, bookHeader+"desk/1,01/02/2025,,UTC,25,1500,9000,GBP,<b>Lloyd\n"))
	b.see("No policy was made", "cover_from", "is ambiguous")
	b.look("import")
	b.eval(`(form => { form.dates.value = "D.M.Y"; form.requestSubmit(); })(document.querySelector("#import form"))`)
	b.see("Nothing has been made yet")
	if made := l.countPolicies("desk/"); made != 0 {
		l.Errorf("the check made %d", made)
	}
	b.tabTo("Import 1 policy")
	b.press("\r")
	b.see("Imported 1 policy")
	q, err := l.Client.Ask(l.ctx, "desk/1", "desk", []byte(`{"day":"2025-03-01"}`))
	l.check(err)
	b.visit("policies/desk%2F1")
	b.await(`document.querySelector(".figures")?.innerText`, "1,500\u00a0GBP")
	b.see("<b>Lloyd")
	b.look("labelled-policy")
	b.visit("claims/" + q.ID)
	b.see("Paid 1,500 GBP:", "<b>Lloyd")
	b.look("labelled-claim")
	b.visit("claims")
	b.await(`document.querySelector(".figures")?.innerText`, "1,500\u00a0GBP")
	b.look("currencies")
}
