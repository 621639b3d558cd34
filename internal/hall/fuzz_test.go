package hall_test

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// rich uses most of what a template can do. It needs no params.
const rich = `
name: rich
params: {threshold: {type: number, default: 48}, payout: {type: int, default: 100}}
args: {incident: {type: slug, default: latest}, share: {type: int, default: 1}}
sources: [{index: '["http://a.example/" + args.incident, "http://b.example/" + string(1 / args.share)]'}]
articles: {pattern: '"/news/*"', from: 'add_days(today, -14)'}
prompt: How long was it closed?
answer: {closed: bool, hours: number, began: {type: time, only_if: closed}, cause: {type: text, default: ""}, note: {type: text, default: ""}}
equivalence: {closed: exact, hours: {within: 2}, began: {within: 2h}, cause: {principle: They name the same cause.}, note: unchecked}
incident: {began: began, within: 72h}
award: 'answer.hours > params.threshold ? params.payout / (answer.hours == 99.0 ? 0 : 1) : 0'
state: {paid: {type: int, initial: 0, max: 300}}
settle: {state: {paid: state.paid + paid}}
patience: 20s
`

var (
	fuzzHolder = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)).Public().(ed25519.PublicKey)
	fuzzApps   = []string{"payer", "payer", "payer", "claimant", record.HolderName(fuzzHolder)}

	fuzzContracts = []string{"a", "b", "c", "over-48", "in-order", "worded", "once-48"}
	fuzzConducts  = []string{"silent", "no-model", "no-pages", "nothing", "withhold", "down"}
	fuzzHours     = []string{"53", "53", "54", "31", "99", `"more than 40"`}
)

// A script is a fuzzer's bytes, read as choices. Once it has run out, every choice is the first.
type script struct {
	*stage
	rest []byte
}

func (s *script) number(below int) int {
	if len(s.rest) == 0 {
		return 0
	}
	n := int(s.rest[0]) % below
	s.rest = s.rest[1:]
	return n
}

func (s *script) bytes() []byte {
	n := s.number(256)
	taken := s.rest[:min(n, len(s.rest))]
	s.rest = s.rest[len(taken):]
	return slices.Clone(taken)
}

func pick[T any](s *script, choices ...T) T { return choices[s.number(len(choices))] }

func (s *script) validator() record.Validator { return record.Validator(s.number(len(s.down))) }

// object leaves out any of its members, since a field that is missing is the likeliest to have been overlooked.
func (s *script) object(members ...string) string {
	return "{" + strings.Join(slices.DeleteFunc(members, func(string) bool { return s.number(3) == 2 }), ",") + "}"
}

func (s *script) moment() string {
	return `"` + s.now.Add(pick(s, 5*time.Second, 30*time.Second, time.Hour, -time.Hour, -1000*time.Hour)).UTC().Format(time.RFC3339) + `"`
}

func (s *script) args() string {
	return s.object(`"incident":`+pick(s, `"x"`, `"y"`), `"share":`+pick(s, "1", "1", "1", "0"))
}

func (s *script) params() string {
	return `"params":` + pick(s, s.object(`"threshold":`+pick(s, "48", "60"), `"payout":200`), "{}", "null")
}

func (s *script) schedule() string { return s.object(`"every":"5s"`, `"args":`+s.args()) }

func (s *script) question() string {
	ids := []string{record.QuestionID{}.String()}
	for _, q := range openIn(s.hall) {
		ids = append(ids, q.ID.String())
	}
	slices.Sort(ids)
	return pick(s, ids...)
}

func (s *script) anyRequest() {
	r := record.Request{App: pick(s, fuzzApps...), Key: fmt.Sprint(s.hall.Now().Height, s.number(8)), Subject: pick(s, fuzzContracts...)}
	body := ""
	switch r.Kind = pick(s, record.Ask, record.Ask, record.Ask, record.Appeal, record.Appeal, record.Kind(s.number(17)), record.Kind(s.number(17))); r.Kind {
	case record.Ask, record.AskAll:
		body, r.Links = pick(s, "{}", s.args()), pick(s, nil, nil, []string{"http://a.example/news/1"}, []string{""})
	case record.Appeal:
		r.Subject, r.Links = s.question(), pick(s, nil, []string{"http://b.example/news/2"})
	case record.Create:
		cover := s.object(`"from":`+s.moment(), `"until":`+s.moment(), `"waiting":"1s"`)
		r.Subject, body = pick(s, "rich", "rich-in-order"), "["+s.object(`"id":"`+r.Subject+`"`, s.params(), `"cover":`+cover,
			`"askers":["claimant"]`, fmt.Sprintf(`"holder":"%x"`, fuzzHolder), `"watch":`+s.schedule())+"]"
	case record.Amend, record.Renew, record.Cancel:
		body = s.object(pick(s, `"from":`+s.moment(), `"public":true`), `"until":`+s.moment(), s.params())
	case record.Watch:
		body = pick(s, s.schedule(), "null")
	case record.Erase:
		body = s.question()
	case record.Order:
		s.order(pick(s, record.Quarantine, record.Release, record.Suspend, record.Resume), pick(s, r.Subject, "payer"))
		return
	default:
		body = string(s.bytes())
	}
	r.Body = []byte(body)
	s.say(0, s.validator(), record.Records{Requests: []record.Request{r}})
}

func (s *script) order(action record.OrderAction, target string) {
	for v := range record.Validator(len(s.down)) {
		vote := record.OrderBody{Validator: v, Action: action, Target: target, Serial: s.hall.Books().Serial(action, target)}
		s.say(0, v, record.Records{Requests: []record.Request{{Kind: record.Order, Body: vote.Encode()}}})
	}
}

func (s *script) answer() string {
	return `{"closed":true,"hours":` + pick(s, fuzzHours...) + `,"began":` + s.moment() + `,"cause":` + pick(s, `"fog"`, `"a strike"`) + `}`
}

// lie has a validator do one of its duties with bytes of the script's choosing.
func (s *script) lie() {
	v := s.validator()
	duties := s.hall.Duties(v)
	if len(duties) == 0 {
		return
	}
	duty, salt := pick(s, duties...), record.Salt{byte(v)}
	if duty.Kind == kernel.Sit {
		s.say(0, v, record.Records{Commits: []record.Commit{record.CommitTo(duty.Voter(v), s.bytes(), salt)}})
		return
	}
	evidence := record.Evidence{Source: uint8(s.number(256)), Address: "http://a.example/news/" + string(s.bytes())}
	explanation := &record.Explanation{Wording: pick(s, []byte(s.answer()), s.bytes()), Evidence: []record.Evidence{evidence}}
	lie := record.Batch{From: v, Records: record.Records{Reveals: []record.Reveal{{Hearing: duty.Hearing, Salt: salt, Explanation: explanation}}}}
	s.coming[0] = slices.Insert(s.coming[0], 0, lie)
}

func (s *script) step() {
	switch s.number(12) {
	case 0, 1, 2:
		s.block()
	case 3, 4, 5, 6:
		s.anyRequest()
	case 7:
		s.behave(s.validator(), conduct{answer: pick(s, s.answer(), pick(s, fuzzConducts...)), mixed: s.number(2) == 1})
	case 8:
		answer := s.answer()
		for v := range record.Validator(len(s.down)) {
			s.behave(v, conduct{answer: answer})
		}
	case 9, 10:
		s.lie()
	case 11:
		if batch, err := record.Peek(append(make([]byte, ed25519.SignatureSize), s.bytes()...)); err == nil {
			batch.From %= record.Validator(len(s.down))
			s.coming[0] = append(s.coming[0], *batch)
		}
	}
}

func fuzzStage(t testing.TB, changes ...func(*hall.Config)) *stage {
	cfg := hall.DefaultConfig(make([]hall.Member, 7))
	cfg.AppealWindow, cfg.Patience = 2*time.Second, 20*time.Second
	for _, change := range changes {
		change(&cfg)
	}
	s := newStage(t, cfg)
	inOrder := strings.Replace(rich, "name: rich", "name: rich-in-order\norder: submission\nappeal_window: 21s\nmax_age: 10s", 1)
	s.mustTake(record.Request{Kind: record.Publish, App: "payer", Body: []byte(rich)}, record.Request{Kind: record.Publish, App: "payer", Body: []byte(inOrder)})
	s.allAnswer(`{"closed":true,"hours":53,"began":"2027-01-15T07:00:00Z","cause":"fog"}`)
	return s
}

func (s *stage) play(choices []byte) {
	for script := (&script{s, choices}); len(script.rest) > 0; {
		script.step()
	}
	s.block()
}

// FuzzHall lets every application and validator say anything, well formed or not. The hall must not
// panic, and every record that it ends must verify. One stage serves many inputs, since parsing its
// templates would take most of each run, so a failure may need the inputs before it too.
func FuzzHall(f *testing.F) {
	for seed := range 8 {
		f.Add(randomBytes(uint64(seed), 100))
	}
	batch := &record.Batch{Hello: true, Records: record.Records{
		Commits: []record.Commit{{Hearing: 1}}, Reveals: []record.Reveal{{Hearing: 1}}, Excuses: []record.Excuse{{Hearing: 1, Trouble: record.Slow}},
		Health: []record.Health{{Backlog: time.Hour}},
	}}
	entry := batch.Sign(record.Network{}, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))[ed25519.SignatureSize:]
	f.Add(append([]byte{11, byte(len(entry))}, entry...))

	var s *stage
	f.Fuzz(func(t *testing.T, choices []byte) {
		if s == nil || s.hall.Now().Height > 600 {
			s = fuzzStage(t)
		}
		s.t, s.alone = t, true
		s.play(choices[:min(len(choices), 400)])
	})
}

// This is FuzzHall from fixed seeds, with the twin that a fuzzer has no time for.
func TestArbitraryBatchesLeaveARestoredHallAlike(t *testing.T) {
	for seed := range uint64(3) {
		s := fuzzStage(t)
		for i := range uint64(120) {
			s.alone = i%4 > 0
			s.play(randomBytes(1000*seed+i, 60))
		}
		if len(s.ended) == 0 {
			t.Errorf("with seed %d no question ended, so little was tried", seed)
		}
	}
}

func randomBytes(seed uint64, n int) []byte {
	random := make([]byte, n)
	rand.NewChaCha8(record.Hash("script", record.Number(seed))).Read(random)
	return random
}
