package e2e

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/text/encoding/charmap"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/lab/dev"
	"github.com/tallyhall/tallyhall/internal/saved"
)

const (
	monthsPolicies = 5000
	inEachValley   = 20 // policies on each of two small gauges, for which there is no other source

	marchRain = "date,mm\n2025-03-01,41\n2025-03-03,55\n2025-03-12,28.5\n2025-03-20,33.2\n2025-03-29,45\n"
)

// An insurer has a book on three rain gauges. Its sums are worked out here, with none of the product's code.
type insurer struct {
	gauges [3]*httptest.Server
	rows   string
	// By currency: what the whole of March would pay, and what 20 March does once the valleys are found to have had 45 and 21 mm.
	inMarch, onTheDay map[string]int
}

func siteWith(t *testing.T, kind, text string) *httptest.Server {
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/robots.txt" {
			http.NotFound(w, r)
			return
		}
		w.Header().Set("Content-Type", kind)
		fmt.Fprint(w, text)
	}))
	t.Cleanup(site.Close)
	return site
}

func gaugeAt(site *httptest.Server) string { return site.URL + "/daily.csv" }

func policyNumber(i int) string { return fmt.Sprintf("RN/2025/%04d", i) }

func newInsurer(t *testing.T) *insurer {
	in := &insurer{inMarch: map[string]int{}, onTheDay: map[string]int{}}
	for i := range in.gauges {
		in.gauges[i] = siteWith(t, "text/csv", marchRain)
	}
	const emptyRow = ";;;;;;;;;;\r\n"
	rows := []byte("Bestand 2025 – Müller & Söhne" + emptyRow + emptyRow + "Policy No;COVER FROM;Cover Until ;Gauge;Zone;MM;Payout;Limit;Currency;Broker;\r\n")
	dice := rand.New(rand.NewPCG(4, 6))
	for i := range monthsPolicies {
		gauge := i % (monthsPolicies / inEachValley)
		if gauge >= len(in.gauges) {
			gauge = 0
		}
		mm, thousands, currency := []float64{20, 25.5, 30, 40, 50}[dice.IntN(5)], 1+dice.IntN(12), []string{"EUR", "eur", "CHF"}[dice.IntN(3)]
		rows = fmt.Appendf(rows, "%s ;01.02.2025;31.01.2099;%s;Europe/Berlin;%s;%d.000,00;%d.000,00;%s;\"Müller; %04d\";\r\n",
			policyNumber(i), gaugeAt(in.gauges[gauge]), strings.Replace(fmt.Sprint(mm), ".", ",", 1), thousands, 3*thousands, currency, i%40)
		if i%500 == 0 {
			rows = append(rows, emptyRow...)
		}
		storms := slices.DeleteFunc([]float64{55, 28.5, 33.2, 45}, func(rain float64) bool { return rain < mm })
		in.inMarch[strings.ToUpper(currency)] += 1000 * thousands * min(len(storms), 3)
		if []float64{33.2, 45, 21}[gauge] >= mm {
			in.onTheDay[strings.ToUpper(currency)] += 1000 * thousands
		}
	}
	in.rows, _ = charmap.Windows1252.NewEncoder().String(string(rows))
	return in
}

// An insurer imports a book, back-tests it, loses its sources, moves it, has what was undetermined retried or adjusted, and closes the month.
// Every step is a command or the desk. The client only looks on.
func TestAnInsurersMonth(t *testing.T) {
	known.Long(t)
	needBrowser(t)
	sideBySide(t)
	d := startWith(t, dev.Options{Validators: 4, AppealWindow: time.Second, Archive: t.TempDir(), Keep: 5 * time.Second})
	togetherFor(t, d, 3*patience, map[string]func(lab){"month": func(l lab) {
		in, began := newInsurer(l.T), time.Now()
		done := func(step string) {
			l.Logf("%s: %v", step, time.Since(began).Round(100*time.Millisecond))
			began = time.Now()
		}
		template := l.save("rain.yaml", string(l.read(rainCover))+"patience: 5s\n")
		l.ran("contract", "publish", template)
		clerk := l.signIn(l.Info.Nodes[1].URL, l.Info.Token)
		in.imports(clerk)
		done("import")
		in.backtests(l, template)
		done("back-test")
		in.losesItsSources(l)
		done("sweeps")
		in.movesAndRetries(l)
		done("move and retry")
		anAdjusterRulesOnTheValleys(l)
		done("rulings")
		in.closesTheMonth(clerk)
		done("audit")
		clerk.asksAOneOff()
		done("one-off")
		in.isToldWhatIsLeftOut(l)
	}})
}

var bookFlags = []string{"--dates", "D.M.Y", "--decimal", ",", "--encoding", "windows-1252", "--column", "Policy No=id", "--column", "Broker=metadata"}

// submit fills in some fields of a dialog's form, and sends it.
func (b browser) submit(dialog string, fields map[string]string) {
	b.Helper()
	given, _ := json.Marshal(fields)
	b.eval(fmt.Sprintf(`(form => {
		for (const [name, value] of Object.entries(%s)) {
			const field = form.elements[name], chosen = new DataTransfer();
			if (field.type !== "file") field.value = value;
			else field.files = (chosen.items.add(new File([Uint8Array.from(atob(value), c => c.charCodeAt(0))], "book.csv")), chosen.files);
		}
		form.requestSubmit();
	})(document.querySelector("#%s[open] form"))`, given, dialog))
}

func (in *insurer) imports(b browser) {
	withTotal := in.rows + "Total;;;;;;32.000.000,00;;;;\r\n"
	said, err := b.tallyhall(append([]string{"contract", "import", "rain_cover", b.lab.save("book.csv", withTotal)}, bookFlags[2:]...)...).CombinedOutput()
	b.says(fmt.Sprintf("%s%v", said, err), "row 4, column COVER FROM", "(and 4999 more like it)", "row 5014, column Zone", "exit status 1")
	said, _ = b.tallyhall("contract", "import", "rain.yaml", b.lab.save("book.csv", in.rows)).CombinedOutput()
	b.says(string(said), "and not its file")

	b.visit("policies")
	b.tabTo("Import CSV")
	b.press("\r")
	b.await(`document.querySelector("#import select").innerText`, "rain_cover")
	b.submit("import", map[string]string{
		"template": "rain_cover", "file": base64.StdEncoding.EncodeToString([]byte(withTotal)), "encoding": "windows-1252", "columns": "Policy No = id\nBroker = metadata",
	})
	b.see("No policy was made", "is ambiguous", "(and 4,999 more like it)", "every policy needs one")
	b.look("many-rejected")
	b.submit("import", map[string]string{"dates": "D.M.Y"})
	b.see("Mend 1 row of 5,001")
	if rejected := b.save("Save the rejected rows", "5014;Zone: it is empty, and every policy needs one;Total;"); strings.Count(rejected, "\n") != 2 {
		b.Errorf("the rejected rows are %s", rejected)
	}
	b.submit("import", map[string]string{"file": base64.StdEncoding.EncodeToString([]byte(in.rows))})
	b.tabTo("Import 5,000 policies")
	b.press("\r")
	b.see("Imported 5,000 policies")
	b.tabTo("Close")
	b.press("\r")
	// It would reject any row that it read otherwise than the desk did.
	b.says(b.ran(append([]string{"contract", "import", "rain_cover", b.lab.save("book.csv", in.rows)}, bookFlags...)...), "imported 5000 policies")
}

func (in *insurer) backtests(l lab, template string) {
	pages := map[string]string{}
	for _, gauge := range in.gauges {
		pages[saved.Name(gaugeAt(gauge))] = marchRain
	}
	args := []string{"contract", "backtest", template, "--book", l.save("book.csv", in.rows), "--pages", savePages(l.T, pages), "--from", "2025-03-01", "--until", "2025-03-31"}
	said, _ := runProgram(l.T, nil, append(args, bookFlags...)...)
	l.saysSums(said, in.inMarch)
}

func (l lab) saysSums(output string, byCurrency map[string]int) {
	l.Helper()
	l.says(output, fmt.Sprintf(" %d EUR", byCurrency["EUR"]), fmt.Sprintf(" %d CHF", byCurrency["CHF"]))
}

func (in *insurer) losesItsSources(l lab) {
	for i, gauge := range in.gauges {
		gauge.Close()
		l.ran("contract", "sweep", policyNumber(i), `{"day":"2025-03-20"}`, "--key", fmt.Sprint("gauge-", i))
	}
	l.ran("ask", policyNumber(1), `{"day":"2025-03-12"}`, "--key", "another-day")
	l.awaitTotals(client.Filter{Unresolved: true}, monthsPolicies+1, 0)
	l.says(l.ran("questions", "retry", "--template", "rain"), "0 retried", `no template is named "rain"`)
}

func (in *insurer) movesAndRetries(l lab) {
	param := func(site *httptest.Server) string { return fmt.Sprintf(`{"gauge":%q}`, gaugeAt(site)) }
	const moved = monthsPolicies - 2*inEachValley
	lost := time.Now()
	l.says(l.ran("contract", "move", "--template", "rain_cover", "--where", param(in.gauges[0]), param(siteWith(l.T, "text/csv", marchRain))), fmt.Sprint(moved, " changed"))

	// The time keeps a second run from retrying the valleys' retries, which end undetermined too.
	retry := []string{"questions", "retry", "--cause", "fault", "--asked-before", lost.Format(time.RFC3339)}
	l.killAfterOneBatch(retry)
	var rest int
	if _, err := fmt.Sscanf(l.ran(retry...), "%d retried", &rest); err != nil || rest == 0 || rest > monthsPolicies {
		l.Errorf("the second run retried %d, and not just some: %v", rest, err)
	}
	l.awaitTotals(client.Filter{Status: client.AnyEnded}, 2*(monthsPolicies+1), 0)
	l.awaitTotals(client.Filter{Unresolved: true}, 2*inEachValley+1, 0)
}

// killAfterOneBatch runs a command through a proxy, which holds back all the questions that it asks but one batch.
func (l lab) killAfterOneBatch(args []string) {
	node, err := url.Parse(l.Info.Nodes[0].URL)
	l.check(err)
	var batches atomic.Int64
	taken, forward := make(chan struct{}), httputil.NewSingleHostReverseProxy(node)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Method != http.MethodPost:
			forward.ServeHTTP(w, r)
		case batches.Add(1) == 1:
			defer close(taken)
			forward.ServeHTTP(w, r)
		default:
			_, _ = io.Copy(io.Discard, r.Body) // Only then is the sender's death noticed.
			<-r.Context().Done()
		}
	}))
	defer proxy.Close()
	command := l.tallyhall(slices.Concat(args, []string{"--node", proxy.URL, "--network", l.Info.Network, "--public-key", l.Info.PublicKey})...)
	command.Env = append(os.Environ(), "TALLYHALL_TOKEN="+l.Info.Token)
	l.check(command.Start())
	select {
	case <-taken:
	case <-l.ctx.Done():
	}
	l.check(command.Process.Kill())
	l.says(fmt.Sprint(command.Wait()), "killed")
}

func anAdjusterRulesOnTheValleys(l lab) {
	keyFile := filepath.Join(l.TempDir(), "surveyor.key")
	key, err := exec.CommandContext(l.ctx, program, "app", "keygen", keyFile).Output()
	l.check(err)
	l.ran("app", "enrol", "surveyor", strings.TrimSpace(string(key)))
	l.ran("contract", "adjuster", "--template", "rain_cover", "--name", "surveyor")
	surveyor := func(args ...string) string { return l.ran(append(args, "--app", "surveyor", "--key-file", keyFile)...) }
	retryOf := func(key string) string {
		return client.QuestionID(l.Info.App, client.QuestionID(l.Info.App, key)+"/retry")
	}
	l.says(surveyor("questions", "--unresolved"), "41 are unresolved on others' policies")

	// Neither the other valley nor the other day is alike.
	upper := []string{"adjust", retryOf("gauge-1/" + policyNumber(1)), `{"mm":45,"day":"2025-03-20"}`, "--alike", "--reason", "From the miller's gauge."}
	l.says(surveyor(append(upper, "--dry-run")...), "20 would be ruled")
	l.says(surveyor(upper...), "20 ruled")
	l.says("\n"+surveyor(upper...), "\n1 ruled")
	l.says(surveyor("adjust", retryOf("gauge-2/"+policyNumber(2)), `{"mm":21,"day":"2025-03-20"}`, "--alike"), "20 ruled")

	b := l.signIn(l.Info.Nodes[2].URL, strings.TrimSpace(surveyor("token", "create", "desk", "--scope", "read,ask")))
	b.visit("claims?show=unresolved")
	b.tabTo("Show those")
	b.look("an-adjusters-claims")
	b.press("\r")
	b.tabTo(client.QuestionID(l.Info.App, "another-day") + "/retry")
	b.press("\r")
	b.tabTo("Rule on it…")
	b.press("\r")
	b.see("Rule on this claim")
	b.submit("ruling", map[string]string{"args.mm": "3", "args.day": "2025-03-12"})
	b.see("Not paid: the adjuster finds", "Proof checked")
}

func (in *insurer) closesTheMonth(b browser) {
	b.awaitTotals(client.Filter{Status: client.Final}, monthsPolicies+1, 0)
	b.says(b.ran("questions", "--unresolved", "--totals"), "questions  0 ")
	bundle := filepath.Join(b.TempDir(), "month.jsonl")
	b.ran("audit", bundle, "--from", time.Now().AddDate(0, -1, 0).Format(time.DateOnly), "--zone", "Europe/Berlin")
	proved := b.ran("verify", bundle)
	b.says(proved, "proved complete", "(5001 final, 5042 undetermined)")
	b.saysSums(proved, in.onTheDay)
	short := slices.Delete(strings.SplitAfter(string(b.read(bundle)), "\n"), 7000, 7001)
	b.expectOutput(b.tallyhall("verify", b.lab.save("short.jsonl", strings.Join(short, ""))), 5, "is missing")

	b.visit("claims")
	b.tabTo("Audit…")
	b.press("\r")
	b.saysSums(b.ran("verify", b.lab.save("desk.jsonl", b.save("Save the bundle", `{"total"`))), in.onTheDay)
	b.tabTo("Close")
	b.press("\r")
}

// Two sites differ by an hour, so the question must be asked again with a tolerance.
func (b browser) asksAOneOff() {
	report := func(hours int) string {
		return siteWith(b.T, "text/html", fmt.Sprintf("<title>News</title><article><p>The Lind bridge was closed for %d hours.</p></article>", hours)).URL + "/news\n"
	}
	b.tabTo("One-off…")
	b.press("\r")
	b.press("For how many hours was the Lind bridge closed?\t" + report(34) + report(35) + "\tA\thours")
	b.look("one-off")
	b.press("\r")
	b.see("No answer", "contradict")
	b.tabTo("Ask again…")
	b.press("\r")
	b.submit("one-off", map[string]string{"within": "2"})
	b.see("The answer is at least 34 and at most 35.", "Proof checked")
	b.await(`document.querySelector("h1").innerText`, "Answered")
	b.look("one-off-answered")
}

func (in *insurer) isToldWhatIsLeftOut(l lab) {
	l.ran("contract", "publish", l.save("patient.yaml", strings.Replace(string(l.read(rainCover)), "rain_cover", "patient", 1)))
	l.ran("contract", "create", "patient", "patient", "--cover-from", "2025-01-01", fmt.Sprintf(`{"gauge":%q,"zone":"UTC","mm":1,"payout":1,"limit":1}`, gaugeAt(in.gauges[0])))
	l.ran("ask", "patient", `{"day":"2025-03-20"}`)
	l.awaitTotals(client.Filter{Parked: true}, 1, 0)
	l.says(l.ran("questions", "--unresolved"), "1 are parked")
	bundle := filepath.Join(l.TempDir(), "early.jsonl")
	l.says(l.ran("audit", bundle), "1 questions are still open")
	l.expectOutput(l.tallyhall("audit", bundle, "--month", time.Now().UTC().Add(time.Hour).Format("2006-01")), 4, "in place of --month")
}
