package runner

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/config"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/judge"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
	"github.com/tallyhall/tallyhall/internal/model"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/spending"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

var everyKind = must(contract.Parse([]byte(`
name: kinds
sources: '["a", "b", "c"].map(s, "http://" + s + ".example/")'
prompt: How late?
answer: {minutes: {type: number, unit: minutes}, seats: int, diverted: bool, day: date, began: time, summary: {type: text, default: ""}}
equivalence: {minutes: {within: 10}, seats: exact, diverted: exact, day: exact, began: {within: 1h}, summary: unchecked}
award: 'answer.minutes > 60.0 ? answer.seats : 0'`)))

const soundReading = `{"answer": {"minutes": 90, "seats": 7, "diverted": false, "day": "2020-01-13", "began": "2020-01-13T09:00:00Z", "summary": "fog"}, "quote": "90 minutes late"}`

var soundResponses = map[string]string{
	"openai":    `{"model": "m", "choices": [{"message": {"content": TEXT, "refusal": null}, "finish_reason": "stop"}], "usage": {"prompt_tokens": 400, "completion_tokens": 40}}`,
	"anthropic": `{"content": [{"type": "text", "text": TEXT}], "stop_reason": "end_turn", "usage": {"input_tokens": 400, "cache_creation_input_tokens": 0, "cache_read_input_tokens": 0, "output_tokens": 40}}`,
}

var oddValues = strings.Split(`-1|0.5|4294967295|9223372036854775807|-9223372036854775808|18446744073709551616|1.7e308|-1e308|5e-324|1e999999999|`+
	`"NaN"|"-Inf"|"1e308 weeks"|"at least 9223372036854775807"|{"at_least":1e308,"at_most":-1e308}|"0000-01-01"|"0001-01-01T00:00:00+23:59"|"9999-12-31T23:59:59-23:59"|`+
	`null|true|""|"\ud800\u0000"|[]|[null]|{}`, "|")

var scalarMember = regexp.MustCompile(`: ("[^"]*"|\w+)`)

// withOddMembers returns some JSON once for each odd value in the place of each of its own.
func withOddMembers(sound string) (odd []string) {
	for _, at := range scalarMember.FindAllStringSubmatchIndex(sound, -1) {
		for _, value := range oddValues {
			odd = append(odd, sound[:at[2]]+value+sound[at[3]:])
		}
	}
	return odd
}

// A replayed model gives what the real client made of a response.
type replayed struct {
	reply model.Reply
	err   error
}

func (r replayed) Complete(context.Context, model.Request) (model.Reply, error) {
	return r.reply, r.err
}

// FuzzProvider takes a response through the client, the runner and the judge, to a ruling and a bill.
func FuzzProvider(f *testing.F) {
	var response atomic.Value
	provider := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, response.Load().(string)) }))
	defer provider.Close()
	clients := map[bool]*model.Client{}
	for _, protocol := range []string{"openai", "anthropic"} {
		isOpenAI, sound := protocol == "openai", soundResponses[protocol]
		clients[isOpenAI] = must(model.New(model.Config{Protocol: protocol, BaseURL: provider.URL, Name: "m", Timeout: config.Duration(time.Hour)}))
		defer clients[isOpenAI].Close()
		add := func(body, text string) {
			f.Add(isOpenAI, strings.Replace(body, "TEXT", string(must(json.Marshal(text))), 1))
		}
		for _, body := range withOddMembers(sound) {
			add(body, soundReading)
		}
		for _, text := range withOddMembers(soundReading) {
			add(strings.Replace(sound, "400", "0", 1), text) // A count that never grew would mean a cut prompt.
		}
	}
	f.Fuzz(func(t *testing.T, isOpenAI bool, body string) {
		const mostOfACall = 1 << 19 // tokens, with its probe
		response.Store(body)
		reply, err := clients[isOpenAI].Complete(t.Context(), prompt(reading(page)))
		if min(reply.Input, reply.Output) < 0 || max(reply.Input, reply.Output) > mostOfACall {
			t.Fatalf("one short call cost %+v", reply.Tokens)
		}
		virtual.Bubble(t, func(t *testing.T) {
			voted, billed, counts := sitAndBill(t, replayed{reply, err})
			if billed.Input > counts.InputTokens || billed.Output > counts.OutputTokens {
				t.Errorf("the bill is %+v, after %+v", billed, counts)
			}
			if err != nil && voted || reply.Text == soundReading && !voted {
				t.Errorf("it voted: %t, after %q and %v", voted, reply.Text, err)
			}
		})
	})
}

// sitAndBill has a seat hear one question, rules on its vote if it has one, and meters what it reports.
func sitAndBill(t *testing.T, m Model) (voted bool, billed record.Tokens, _ Counts) {
	sent := make(chan record.Records, 1<<10)
	sites := webFunc(func(url string) source.Page { return source.Page{URL: url, Outcome: source.Read, Text: page} })
	d := New(judge.Config{Slots: 16}, sites, m, notebookIn(t.TempDir()), func(r record.Records) { sent <- r })
	asked := must(must(everyKind.Bind(nil)).Ask(nil))
	d.Assign(1, []kernel.Duty{{Kind: kernel.Sit, Payer: "insurer", Matter: &kernel.Matter{Hearing: 7, Case: asked, Asker: new(certificate.Question)}}})
	ctx, stop := context.WithTimeout(t.Context(), 5*time.Second)
	defer stop()
	d.Run(ctx)
	close(sent)

	meter := spending.Meter{Day: 1}
	meter.Call([]record.Validator{0})
	for said := range sent {
		for _, spent := range said.Spent {
			meter.Read(0, spent)
		}
		for _, c := range said.Commits {
			voted = true
			asked.RuleVote(must(everyKind.UnpackVote(Opened(c, record.Voter{Hearing: 7}))), nil, true) // An award may fail, and must not panic.
		}
	}
	meter.Settle(func(record.Validator) bool { return true }, 0)
	return voted, meter.Totals.Always, d.Counts()
}

// A reply may have a megabyte, and a page may tell a model what to write.
func TestALongReplyIsReadOnce(t *testing.T) {
	const size = 1 << 20
	for name, text := range map[string]string{
		"many objects":   strings.Repeat(`{"":0}`, size/6),
		"nested schemas": strings.Repeat(`{"properties":`, 9000) + "[" + strings.Repeat("0,", size/3) + "0]" + strings.Repeat("}", 9000),
		"a long number":  strings.Replace(whole, `"90 minutes"`, `"0.`+strings.Repeat("9", size)+` hours"`, 1),
		"many figures":   strings.Replace(whole, `"90 minutes"`, `"`+strings.Repeat("1 hour ", size/7)+`"`, 1),
		"many quotes":    `{"answer": "` + strings.Repeat(`" `, size/2) + `"}`,
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		took := known.CPU(func() { parseReading(text, reading(page)) })
		runtime.ReadMemStats(&after)
		if allocated := after.TotalAlloc - before.TotalAlloc; allocated > 500*size || took > 3*time.Second {
			t.Errorf("%s: it allocated %d MB, and took %v of a processor", name, allocated>>20, took)
		}
	}
}
