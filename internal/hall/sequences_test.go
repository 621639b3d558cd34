package hall_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/api/view"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/record"
)

var sequences = flag.Int("sequences", 12, "how many networks TestNoSequenceOfRequestsStopsTheHall founds")

// editionsOfRich are what each version changes in the first.
var editionsOfRich = [][]string{
	{"patience: 20s", "limit: params.payout * 2"},
	{"patience: 20s", "order: submission\nappeal_window: 21s"},
	{"patience: 20s", "pays: once"},
	{"incident: {began: began, within: 72h}", "pays: once"},
	{"within: 72h", "within: 9h", "a.example", "c.example"},
	{"threshold: {type: number, default: 48}", "threshold: number", "paid: {type: int, initial: 0, max: 300}", "paid: {type: int, initial: 7}"},
	{"params: {threshold: {type: number, default: 48}, payout: {type: int, default: 100}}", "", "params.threshold", "48.0", "params.payout", "100"},
}

var oddValues = []string{
	`null`, `null`, `{}`, `[]`, `[null]`, `""`, `true`, `0`, `-1`, `1e308`, `9223372036854775807`, `-9223372036854775808`,
	`"0001-01-01T00:00:01Z"`, `"9999-12-31T23:59:59Z"`, `"9999-12-31"`, `"2562047h"`, `"-1s"`, `"1ns"`, `"rich@0"`,
}

// spoil puts an odd value somewhere in a document.
func (s *script) spoil(document json.RawMessage) json.RawMessage {
	var members map[string]json.RawMessage
	var items []json.RawMessage
	switch {
	case s.number(8) == 0:
	case json.Unmarshal(document, &members) == nil && len(members) > 0:
		name := pick(s, slices.Sorted(maps.Keys(members))...)
		members[name] = s.spoil(members[name])
		return must(json.Marshal(members))
	case json.Unmarshal(document, &items) == nil && len(items) > 0:
		items[0] = s.spoil(items[0])
		return must(json.Marshal(items))
	}
	return json.RawMessage(pick(s, oddValues...))
}

func (s *script) edition() string { return fmt.Sprint("rich@", 1+s.number(1+len(editionsOfRich))) }

func (s *script) start() string { return pick(s, `"from":`+s.moment(), `"starts":`+s.day()) }

func (s *script) end() string {
	return pick(s, `"until":`+s.moment(), `"ends":`+s.day(), `"ends":`+s.day())
}

func (s *script) day() string {
	return s.now.AddDate(0, 0, pick(s, 0, 1, 3, 40, 400)).Format(`"2006-01-02"`)
}

func (s *script) change(kind record.Kind) string {
	switch kind {
	case record.Move:
		return s.object(`"template":"`+s.edition()+`"`, s.params(), `"earlier":`+pick(s, `"keep"`, `"offer"`, `"replace"`), `"propose":`+pick(s, "false", "false", "true"))
	case record.Renew:
		return s.object(s.end(), pick(s, s.params(), s.params(), s.start()))
	case record.Cancel:
		return s.object(s.start())
	}
	return s.object(pick(s, s.start(), `"public":true`), s.end(), s.params())
}

// soundRequest is one that a user might send.
func (s *script) soundRequest() (r record.Request, body string) {
	r = record.Request{App: pick(s, "payer", "payer", pick(s, fuzzApps...)), Key: fmt.Sprint(s.hall.Now().Height/4, s.number(64)), Subject: pick(s, "a", "b", "c")}
	switch r.Kind = pick(s, record.Ask, record.Ask, record.Ask, record.AskAll, record.Appeal, record.Create, record.Create, record.Amend, record.Renew,
		record.Move, record.Move, record.ChangeAll, record.Watch, record.Kind(1+s.number(int(record.Retire)))); r.Kind {
	case record.Ask, record.AskAll:
		body = s.args()
	case record.Appeal:
		r.Subject = s.question()
	case record.Erase:
		body = s.question()
	case record.Create:
		more := s.object(`"cover":`+s.object(s.start(), s.end(), `"waiting":"1s"`), `"askers":["claimant"]`, fmt.Sprintf(`"holder":"%x"`, fuzzHolder), `"watch":`+s.schedule())
		r.Subject, body = s.edition(), strings.Replace(`[{"id":"`+r.Subject+`",`+s.params()+","+more[1:]+"]", ",}", "}", 1)
	case record.Amend, record.Renew, record.Cancel, record.Move:
		body = s.change(r.Kind)
	case record.ChangeAll:
		kind := pick(s, record.Amend, record.Renew, record.Move, record.Move, record.Cancel)
		r.Subject, body = "", fmt.Sprintf(`{"contracts":[%q],"filter":%s,"%v":%s}`, r.Subject, pick(s, `{"prefix":"`+r.Subject+`"}`, s.object(`"template":"rich"`, s.params())), kind, s.change(kind))
	case record.Watch:
		body = s.schedule()
	case record.Retire:
		r.Subject = s.edition()
	default:
		r.Subject, body = "", string(must(json.Marshal(map[record.Kind]any{
			record.Enrol:     record.Application{Name: "late", Key: fuzzHolder, Allowance: 1},
			record.AddKey:    record.Key{Name: "spare", Public: fuzzHolder, Scopes: record.ScopeAsk, Expires: s.now.Add(time.Hour).UnixMilli()},
			record.Configure: record.Preferences{Keepers: []record.Validator{0, 1, 2}},
			record.SetCap:    record.Cap{Daily: 1 << 40, Monthly: 1 << 50, PauseWatches: true},
			record.ListHooks: record.HookList{App: "payer", Serial: 1, Hooks: map[string]string{"a": "b"}},
			record.Order:     record.OrderBody{Action: record.Quarantine, Target: "a"},
		}[r.Kind])))
	}
	return r, body
}

// stretch gives one setting an extreme, if a founding would take that.
func (s *script) stretch(cfg *hall.Config) {
	tried := *cfg
	settings := pick(s, reflect.ValueOf(&tried).Elem(), reflect.ValueOf(&tried.Steering).Elem())
	if setting := settings.Field(s.number(settings.NumField())); setting.CanInt() {
		setting.SetInt(pick[int64](s, math.MinInt64, 0, 1, 30, 10_000, int64(time.Hour), 1<<62, math.MaxInt64))
	}
	if tried.Check() == nil {
		*cfg = tried
	}
}

// A panic in the hall is on the log for ever. No door vets these requests.
func TestNoSequenceOfRequestsStopsTheHall(t *testing.T) {
	taken := map[record.Kind]int{}
	for range *sequences {
		s := &script{rest: randomBytes(known.Random(t).Uint64(), 12_000)}
		s.stage = fuzzStage(t, s.stretch, s.stretch, s.stretch, s.stretch)
		for i, changes := range editionsOfRich {
			s.mustTake(record.Request{Kind: record.Publish, App: "payer", Body: fmt.Appendf(nil, "version: %d%s", i+2, strings.NewReplacer(changes...).Replace(rich))})
		}
		for len(s.rest) > 0 {
			s.alone = s.number(16) > 0
			r, body := s.soundRequest()
			if r.Body = []byte(body); s.number(3) == 0 {
				r.Body = s.spoil(r.Body)
			}
			s.say(0, 0, record.Records{Requests: []record.Request{r}})
			effects := s.block()
			view.AppendNotices(nil, s.hall, effects)
			if len(effects.Replies) == 1 && effects.Replies[0].Refusal == nil {
				taken[r.Kind]++
			}
			switch s.number(40) {
			case 0:
				s.now = s.now.Add(pick(s, time.Minute, time.Hour, ledgerDay))
			case 1, 2:
				s.allBehave(conduct{answer: s.answer()})
			case 3, 4, 5, 6:
				s.step()
			}
		}
	}
	t.Log("taken:", taken)
	for _, kind := range []record.Kind{record.Ask, record.Create, record.Amend, record.Move, record.ChangeAll} {
		if taken[kind] == 0 {
			t.Errorf("no request to %v was taken, so little was tried", kind)
		}
	}
}
