package desk_test

import (
	"fmt"
	"os"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/internal/known"
)

// A page's text is cut at 32 kB, but its headline is not, and a judge keeps the pages of its last 512 hearings on a template with
// text to compare. So one application can pin 512 x 16 x 4 MB = 32 GB. EVIDENCE_HEARINGS sets how far this goes.
func TestHeadlinesAreKeptWithoutBound(t *testing.T) {
	known.Bug(t, "E8")
	const template = `
name: hoard
params: {n: slug}
sources: '["a","b","c","d","e","f","g","h","i","j","k","l","m","n","o","p"].map(s, "http://" + s + ".example/" + params.n)'
quorum: 16
prompt: Was the port closed, for how long, and why?
answer: {closed: bool, hours: number, cause: {type: text, default: storm}}
equivalence: {closed: exact, hours: {within: 2}, cause: {principle: They name the same cause of the closure.}}
award: 0`
	hearings := 3
	if n, err := strconv.Atoi(os.Getenv("EVIDENCE_HEARINGS")); err == nil {
		hearings = n
	}
	live := func() int {
		runtime.GC()
		runtime.GC()
		var m runtime.MemStats
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc >> 20)
	}
	long := strings.Repeat("x", 4_000_000)
	for name, page := range map[string]string{
		"control: the bytes are in the body": "<title>" + eviSays53 + "</title><p>" + long,
		"the bytes are in the title":         "<title>" + eviSays53 + long + "</title><p>More soon.",
	} {
		t.Run(name, func(t *testing.T) {
			s, before := eviNewSeat(t, template), live()
			for n := range hearings {
				for site := 'a'; site <= 'p'; site++ {
					s.serve(fmt.Sprintf("%c/%d", site, n), eviBody("text/html", page))
				}
				s.hear(eviHearing{params: fmt.Sprintf(`{"n": "%d"}`, n)})
			}
			for range 3 { // Minutes pass on the hall's clock, and the shelf of fetches is emptied.
				s.hear(eviHearing{params: `{"n": "none"}`})
			}
			if held := live() - before; held > 16*hearings+16 {
				t.Errorf("%d hearings that are over still hold %d MB", hearings, held)
			}
		})
	}
}
