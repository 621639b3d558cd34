package runner

import (
	"errors"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/judge"
)

func TestAnHourWithNoOffsetMayBeInAnyZone(t *testing.T) {
	template := must(contract.Parse([]byte(`
name: launch
sources: '["http://a.example/", "http://b.example/"]'
prompt: When did it lift off?
answer: {when: time}
equivalence: {when: {within: 24h}}
award: 0`)))
	const text = "It lifted off at 02:30 on 1 July. The log has 2026-07-03 00:00."
	for given, want := range map[string]string{
		"2026-07-01T02:30":       `{"at_least":"2026-06-30T12:30:00Z","at_most":"2026-07-01T14:30:00Z"}`,
		"1 July 2026 2:30 AM":    `{"at_least":"2026-06-30T12:30:00Z","at_most":"2026-07-01T14:30:00Z"}`,
		"2026-07-03T00:00:00":    `{"at_least":"2026-07-02T10:00:00Z","at_most":"2026-07-04T11:59:59Z"}`,
		"2026-07-01T02:30-04:00": `"2026-07-01T06:30:00Z"`,
		"2026-07-01 02:30 UTC":   `"2026-07-01T02:30:00Z"`,
	} {
		call := &judge.Call{Template: template, Today: time.Date(2026, 8, 1, 0, 0, 0, 0, time.UTC), Page: judge.Page{Text: text}}
		reply, err := parseReading(`{"answer":{"when":"`+given+`"},"quote":"It lifted off"}`, call)
		if err != nil || reply.Answer.String() != `{"when":`+want+`}` {
			t.Errorf("%s is read as %s, %v", given, reply.Answer, err)
		}
	}
}

func TestAnUnknownWordAfterANumberIsNeverDropped(t *testing.T) {
	for _, rule := range []string{"{within: 2%}", "exact"} {
		template := must(contract.Parse([]byte(`
name: figure
sources: '["http://a.example/", "http://b.example/"]'
prompt: How many?
answer: {count: int}
equivalence: {count: ` + rule + `}
award: 0`)))
		read := func(figure string) (judge.Reply, error) {
			return parseReading(`{"answer":{"count":"`+figure+`"},"quote":"They were counted"}`, &judge.Call{Template: template, Page: judge.Page{Text: "They were counted."}})
		}
		for _, figure := range []string{"2 mln", "5 lakh", "2 millions", "3 milliards", "about 4 score", "2 days", "620 homes"} {
			if reply, err := read(figure); !errors.Is(err, judge.ErrMalformed) {
				t.Errorf("under %s, the model is not asked again about %q: %+v", rule, figure, reply)
			}
		}
		for _, figure := range []string{"nearly 2 mln", "2 to 3 crore", "over 1 mio"} {
			if reply, err := read(figure); err == nil && !reply.Disputed {
				t.Errorf("under %s, %q is read as %s", rule, figure, reply.Answer)
			}
		}
		for figure, want := range map[string]string{"2 million": "2000000", "45%": "45", "620 dollars": "620"} {
			if reply, err := read(figure); err != nil || reply.Answer.String() != `{"count":`+want+`}` {
				t.Errorf("under %s, %q is read as %s, %v", rule, figure, reply.Answer, err)
			}
		}
	}
}
