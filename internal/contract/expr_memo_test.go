package contract

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/web/source"
)

// Each ruling differs from some earlier one in just one thing that the award reads.
func TestARememberedAwardIsTheOneThatWouldBeWorkedOut(t *testing.T) {
	const head = `name: sums
params: {site: {type: url, default: "http://a.example"}, rate: int}
args: {units: {type: int, default: 1}}
sources: '[params.site, "http://b.example"]'
prompt: How many?
answer: {open: bool, first: {type: int, only_if: open}, second: int}
equivalence: {open: exact, first: exact, second: {within: 1}}
deadline: {at: 'timestamp("2020-01-01T00:00:00Z")', answer: {open: true, first: 7, second: 7}}
award: `
	for award, want := range map[string]func(rate, units, first, second, day int) int{
		"params.rate * args.units":                   func(rate, units, _, _, _ int) int { return rate * units },
		"10 * answer.first + answer.second":          func(_, _, first, second, _ int) int { return 10*first + second },
		"[answer].map(a, a.second)[0] + params.rate": func(rate, _, _, second, _ int) int { return second + rate },
		`(asked > timestamp("2027-01-01T12:00:00Z") ? 2 : 1) + answer.first + 10 * args.units`: func(_, units, first, _, day int) int { return min(day, 2) + first + 10*units },
	} {
		template := must(Parse([]byte(head + "'" + award + "'")))
		for n := range 2 * 243 {
			rate, units, first, second, day := n%3, n/3%3, n/9%3, n/27%3, 1+n/81%3
			terms := must(template.Bind(fmt.Appendf(nil, `{"rate":%d}`, rate)))
			c := must(Cover{{Terms: terms}}.Ask(fmt.Appendf(nil, `{"units":%d}`, units), time.Date(2027, 1, day, 0, 0, 0, 0, time.UTC)))
			vote := template.Pack(c.answer(fmt.Sprintf(`{"open":%t,"first":%d,"second":%d}`, first > 0, first, second)))
			if got := must(c.Award(must(template.Unpack(vote)))); got != int64(want(rate, units, first, second, day)) {
				t.Fatalf("%s: case %d is awarded %d", award, n, got)
			}
			if got := must(c.Award(NothingReported)); got != int64(want(rate, units, 7, 7, day)) {
				t.Fatalf("%s: silence in case %d is awarded %d", award, n, got)
			}
		}
	}
}

func FuzzARememberedSiteIsTheRightOne(f *testing.F) {
	for _, address := range []string{
		"http://a.example/b/c.html", "https://news.bbc.co.uk/a", "http://127.0.0.1:80/a", "http://a.example/%zz", "http://a.example/@b.example",
		"http://u@a.example/", "http:///a", "ftp://a.example/a", "http://[::1/a", "http://a.example#%/a", "http://a.example?://b/c", "http:a://b/c", "",
	} {
		f.Add(address)
	}
	memory := NewMemory()
	f.Fuzz(func(t *testing.T, address string) {
		site, ok := memory.siteOf(address)
		if ok != (parseAddress(address) != nil) || ok && site != source.Site(address) {
			t.Errorf("%q is of %q, %v", address, site, ok)
		}
	})
}
