package judge_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/judge"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// One site answers every question with megabytes of data, while another never answers at all.
func TestAJudgeHoldsOnlySoMuchData(t *testing.T) {
	terms := must(must(contract.Parse([]byte(`{name: t, args: {n: int}, award: '0', answer: {a: int}, equivalence: {a: exact}, sources: [
		{data: '["http://a.example/" + string(args.n), "http://b.example"]', select: $, row: {a: {type: int, default: 1}}, answer: {a: size(rows)}}]}`))).Bind(nil))
	j := judge.New(judge.Config{Slots: 1})
	for n := range 100 {
		matter := &kernel.Matter{Hearing: record.HearingID(n + 1), Case: must(terms.Ask(fmt.Appendf(nil, `{"n":%d}`, n))), Asker: &certificate.Question{Owner: "hog"}}
		j.OnDuties(epoch, time.Minute, []kernel.Duty{{Kind: kernel.Sit, Matter: matter}})
		for _, f := range j.Ready().Fetches {
			if strings.Contains(f.URL, "a.example") {
				j.OnFetched(epoch, f, &source.Page{URL: f.URL, Outcome: source.Read, Values: []any{strings.Repeat("x", 8<<20)}})
			}
		}
	}
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	if held := memory.HeapAlloc >> 20; held > 400 {
		t.Errorf("it holds %d MB", held)
	}
	runtime.KeepAlive(j)
}
