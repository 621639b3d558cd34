package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"

	"github.com/chromedp/chromedp"

	"github.com/tallyhall/tallyhall/client"
)

const (
	rainBook  = "../examples/books/book.csv"
	rainPages = "../examples/books/pages"
	rainGauge = "gauge.example/daily.csv"
)

func (l lab) contentOf(file string) []byte {
	content, err := os.ReadFile(file)
	l.check(err)
	return content
}

// rainByCommand is what the command makes of three months of the rain example, which even a busy node runs in time.
func (l lab) rainByCommand(flags ...string) (report client.BacktestReport) {
	sheet, page := l.save("paid.csv", ""), l.save("paid.html", "")
	args := []string{"contract", "backtest", rainCover, "--book", rainBook, "--dates", "D.M.Y", "--from", "2024-11-01", "--until", "2025-01-31", "--yearly", "--json", "--csv", sheet, "--html", page}
	said, code := runProgram(l.T, nil, append(args, flags...)...)
	if code != 0 {
		l.Fatal(said)
	}
	l.check(json.Unmarshal([]byte(said), &report))
	report.CSV, report.HTML = string(l.contentOf(sheet)), string(l.contentOf(page))
	return report
}

func aNodeBacktestsAsTheCommandDoes(l lab) {
	template := string(l.contentOf(rainCover))
	other := strings.NewReplacer("name: rain_cover", "name: shorter", "within: 7d", "within: 2d", "? params.payout", "? params.payout / 2").Replace(template)
	report, err := l.Client.Backtest(l.ctx, client.Backtest{
		Template: template, Against: other, File: l.contentOf(rainBook), BookFormat: client.BookFormat{Dates: "D.M.Y"},
		Pages: map[string][]byte{rainGauge: l.contentOf(filepath.Join(rainPages, rainGauge))}, From: "2024-11-01", Until: "2025-01-31", Yearly: true,
	})
	l.check(err)
	got, err := json.Marshal(report)
	l.check(err)
	want, err := json.Marshal(l.rainByCommand("--against", l.save("shorter.yaml", other)))
	l.check(err)
	if string(got) != string(want) || report.Versions[0].Totals[1].Paid.String() != "30000" {
		l.Errorf("the node has\n%s\nand the command\n%s", got, want)
	}
}

func anActuaryBacktestsABook(l lab) {
	b := l.signIn(l.Info.Nodes[3].URL, l.Info.Token)
	b.visit("policies?q=backtest")
	b.tabTo("Back-test")
	b.press("\r")
	b.see("Saved pages")
	for field, file := range map[string]string{"template": rainCover, "file": rainBook, "pages": rainPages} {
		path, err := filepath.Abs(file)
		l.check(err)
		input := "#backtest [name=" + field + "]"
		b.do(chromedp.SetUploadFiles(input, []string{path}))
		b.await(`document.querySelector("`+input+`").files.length`, "1")
	}
	const form = `document.querySelector("#backtest form")`
	b.eval(`(form => { [form.from.value, form.until.value, form.yearly.checked] = ["2024-11-01", "2025-01-31", true]; form.requestSubmit(); })(` + form + `)`)
	b.see("row 4, column Cover from", "is ambiguous")
	b.eval(`(form => { form.dates.value = "D.M.Y"; form.requestSubmit(); })(` + form + `)`)
	b.await(form+".innerText", "30,000\u00a0EUR")
	b.look("backtest")
	want := l.rainByCommand()
	if b.save("Save the chart", "<figure") != want.HTML || b.save("Save the CSV", "id,year") != want.CSV {
		l.Error("the desk's files are not the command's")
	}
}
