package accounts_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"iter"
	"slices"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/contract/contracttest"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/upgrade/stream"
)

var (
	network = record.Network{1}
	dawn    = time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC)
)

const (
	day   = 24 * time.Hour
	taken = accounts.RefusalCode(0)
)

// closure pays once for a closure over 48 hours, and double for one over 100.
const closure = `name: closure
params:
  place: slug
  threshold: {type: number, min: 0, default: 48}
  payout: {type: int, min: 0, default: 100}
  cover: {type: int, min: 0, default: 100000000}
args:
  incident: {type: slug, default: latest}
sources: '["http://a.example/", "http://b.example/"].map(site, site + params.place + "/" + args.incident)'
prompt: How long was {{ params.place }} closed?
answer:
  began: time
  hours: {type: number, min: 0}
equivalence:
  began: {within: 2h}
  hours: {within: 2}
incident: {began: began, within: 72h}
award: 'answer.hours > 100.0 ? 2 * params.payout : answer.hours > params.threshold ? params.payout : 0'
state:
  paid: {type: int, initial: 0}
settle:
  pay: math.least(award, math.greatest(params.cover - state.paid, 0))
  state: {paid: state.paid + paid}
`

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func keyOf(name string) ed25519.PrivateKey {
	seed := record.Hash("test key", []byte(name))
	return ed25519.NewKeyFromSeed(seed[:])
}

func publicOf(name string) ed25519.PublicKey { return keyOf(name).Public().(ed25519.PublicKey) }

// A stage plays the hall to some books. Seven validators carry for the
// applications insurer, claimant and stranger, whose keys have their names.
type stage struct {
	t        testing.TB
	books    *accounts.Books
	settings accounts.Settings
	host     accounts.Host
	now      accounts.Now
	keys     int // idempotency keys made so far

	forgetful bool // the books are restored from a snapshot before every block
	asked     map[record.QuestionID]*accounts.Ask
	opened    []*accounts.Ask // and not yet drained
	appeals   []*accounts.Appeal
}

func newStage(t testing.TB) *stage {
	s := bareStage(t)
	s.forgetful = true
	s.want(taken, s.request("insurer", record.Publish, "", closure))
	return s
}

func bareStage(t testing.TB) *stage {
	s := &stage{t: t, asked: map[record.QuestionID]*accounts.Ask{}, now: accounts.Now{Unix: dawn.UnixMilli()}}
	s.settings = accounts.Settings{Members: 7, MaxOpen: 1 << 20}
	for _, name := range []string{"insurer", "claimant", "stranger"} {
		s.settings.Applications = append(s.settings.Applications, record.Application{Name: name, Key: publicOf(name), Allowance: 2, Admin: name == "insurer"})
	}
	s.host.Signed = func(r *record.Request, key ed25519.PublicKey) bool { return r.SignedBy(network, key) }
	s.host.Parse = contracttest.Parse
	s.books = accounts.New(s.settings, s.host)
	s.pass(time.Second)
	return s
}

func (*stage) Stands(record.QuestionID) (owner string, accepted bool) { return "", false }

func (s *stage) Asked(id record.QuestionID, request record.Digest) (bool, string, bool) {
	if ask := s.asked[id]; ask != nil {
		return ask.Request == request, ask.Contract, true
	}
	return false, "", false
}

func (s *stage) ConsiderAsk(ask *accounts.Ask) (accounts.Action, *accounts.Refusal) {
	return func() {
		ask = new(*ask)
		s.asked[ask.ID], s.opened = ask, append(s.opened, ask)
	}, nil
}

func (s *stage) RefutesRuling(*accounts.Ask) bool { return false }

func (s *stage) ConsiderAppeal(a *accounts.Appeal) (accounts.Action, *accounts.Refusal) {
	return func() { s.appeals = append(s.appeals, a) }, nil
}

func (s *stage) snapshot() []byte { return bytes.Join(slices.Collect(s.books.Freeze()), nil) }

// pass begins a block, some time after the last.
func (s *stage) pass(d time.Duration) {
	s.t.Helper()
	if s.forgetful {
		before := s.snapshot()
		restored, rest, err := accounts.Restore(s.settings, s.host, before)
		if err != nil || len(rest) > 0 {
			s.t.Fatalf("restoring: %v, with %d bytes left", err, len(rest))
		}
		s.books = restored
		if !bytes.Equal(s.snapshot(), before) {
			s.t.Fatal("the restored books give another snapshot")
		}
	}
	s.now = accounts.Now{Height: s.now.Height + 1, Clock: s.now.Clock + d, Unix: s.now.Unix + d.Milliseconds()}
	s.books.Begin(s.now, s)
}

// in returns the time so long after dawn, as JSON.
func in(d time.Duration) string { return `"` + dawn.Add(d).Format(time.RFC3339) + `"` }

func (s *stage) request(app string, kind record.Kind, subject, body string) record.Request {
	return s.requestBy(app, app, kind, subject, body)
}

func (s *stage) requestBy(app, signer string, kind record.Kind, subject, body string) record.Request {
	s.keys++
	r := record.Request{Kind: kind, App: app, Key: fmt.Sprint("key-", s.keys), Subject: subject, Body: []byte(body)}
	r.Sign(network, keyOf(signer))
	return r
}

func (s *stage) carry(from record.Validator, requests ...record.Request) []accounts.Reply {
	s.keys++
	batch := &record.Batch{From: from, Height: uint64(s.keys), Records: record.Records{Requests: requests}}
	return s.books.Take(record.Verified{Batch: batch}, s)
}

// want has a request carried in a block of its own. Vet must foretell the reply.
func (s *stage) want(code accounts.RefusalCode, r record.Request) accounts.Reply {
	s.t.Helper()
	s.pass(time.Second)
	foretold := s.books.Vet(&r, s)
	reply := s.carry(0, r)[0]
	if codeOf(reply.Refusal) != code || codeOf(foretold) != code && code != accounts.Unsigned {
		s.t.Fatalf("%s %s %.200s: got %v after %v was foretold, want code %d", r.Kind, r.Subject, r.Body, reply.Refusal, foretold, code)
	}
	return reply
}

// carryTemplate stores one of the insurer's as an upgrade would, so it may be of a kind that can no longer be published.
func (s *stage) carryTemplate(source string) {
	s.t.Helper()
	if err := s.books.Load(&stream.Template{Owner: "insurer", Source: []byte(source)}); err != nil {
		s.t.Fatal(err)
	}
}

func codeOf(r *accounts.Refusal) accounts.RefusalCode {
	if r == nil {
		return taken
	}
	return r.Code
}

// create makes a policy of the insurer's on kessa. more is the rest of its JSON.
func (s *stage) create(id, more string) {
	s.t.Helper()
	s.want(taken, s.creating(id, more))
}

func (s *stage) creating(id, more string) record.Request {
	policy := map[string]json.RawMessage{"id": must(json.Marshal(id)), "params": []byte(`{"place":"kessa"}`)}
	if err := json.Unmarshal([]byte("{"+more+"}"), &policy); err != nil {
		s.t.Fatal(err)
	}
	return s.request("insurer", record.Create, "closure", "["+string(must(json.Marshal(policy)))+"]")
}

func (s *stage) drain() (opened []*accounts.Ask) {
	opened, s.opened = s.opened, nil
	return opened
}

func (s *stage) ask(contract string) *accounts.Ask {
	s.t.Helper()
	id := s.want(taken, s.request("insurer", record.Ask, contract, "{}")).Question
	s.drain()
	return s.asked[id]
}

// closed is the answer that a closure began so long after dawn, and lasted these hours.
func closed(ask *accounts.Ask, began time.Duration, hours float64) contract.Answer {
	return must(ask.Case.Template().ParseAnswer(fmt.Appendf(nil, `{"began":%s,"hours":%v}`, in(began), hours)))
}

// settle makes a question final, with a case that is rebuilt as it would be from the shelf.
func (s *stage) settle(ask *accounts.Ask, began time.Duration, hours float64) accounts.Settlement {
	s.t.Helper()
	var kept accounts.Ask
	if err := record.Decode(record.Encode(ask), &kept); err != nil {
		s.t.Fatal(err)
	}
	kept.Case = must(s.books.Case(&kept))
	defer s.books.Ended(&kept)
	return must(s.settleOn(&kept, closed(&kept, began, hours)))
}

func (s *stage) settleOn(ask *accounts.Ask, answer contract.Answer) (accounts.Settlement, error) {
	return s.settleInTurns(ask, ruled(ask, answer))
}

// settleInTurns begins a block for each turn that a claim needs. The Work that it returns is that of the dearest block.
func (s *stage) settleInTurns(ask *accounts.Ask, found contract.Ruled) (accounts.Settlement, error) {
	var dearest time.Duration
	for {
		settled, err := s.books.Settle(ask, found)
		if dearest = max(dearest, settled.Work); settled.Wait == 0 {
			settled.Work = dearest
			return settled, err
		}
		s.pass(settled.Wait)
	}
}

// ruled returns what an answer comes to, if every site gives it.
func ruled(ask *accounts.Ask, answer contract.Answer) contract.Ruled {
	return must(ask.Case.RuleVote(ask.Case.VoteOf(answer), nil, false))
}

// pays files a claim, and checks what it is paid.
func (s *stage) pays(want int64, contract string, began time.Duration, hours float64) {
	s.t.Helper()
	if got := s.settle(s.ask(contract), began, hours); got.Paid != want {
		s.t.Errorf("%s: a closure of %v hours that began at %v was paid %+v, want %d", contract, hours, began, got, want)
	}
}

// charged counts the contracts that their owners are charged for.
func (s *stage) charged() (n int) {
	for _, read := range s.books.Contracts("") {
		n += min(read().Charged, 1)
	}
	return n
}

func idsOf(contracts iter.Seq2[string, func() *accounts.Contract]) (ids []string) {
	for id := range contracts {
		ids = append(ids, id)
	}
	return ids
}
