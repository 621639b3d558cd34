package kernel_test

import (
	"bytes"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/throttle"
)

const source = `
name: %s
about: For tests.
params: {threshold: number}
args: {incident: {type: slug, default: latest}}
sources: %s
prompt: How long was it closed?
answer: {hours: number%s}
equivalence: {hours: {within: 2}%s}
award: 'answer.hours > params.threshold ? 100 : 0'
%s
`

// A policy is a contract of the tests. The oracle knows its rules from here, and not from its template.
type policy struct {
	threshold                             float64
	twoThirds, inOrder, judged, fromFeeds bool
	template                              *contract.Template
	terms                                 *contract.Terms
}

var policies = map[string]*policy{
	"low": {threshold: 48}, "high": {threshold: 52},
	"strict": {threshold: 48, twoThirds: true}, "ordered": {threshold: 48, inOrder: true}, "worded": {threshold: 48, judged: true},
	"feeds": {threshold: 48, fromFeeds: true},
}

func init() {
	for _, p := range policies {
		name, field, rule, more := "plain", "", "", "pays: every_time"
		sources := `'["http://a.example/" + args.incident, "http://b.example/" + args.incident]'`
		switch {
		case p.fromFeeds:
			name, sources, more = "feeds", "[{index: "+sources+"}]", more+"\n"+`articles: {pattern: '"/news/*"', from: 'timestamp("2020-01-01T00:00:00Z")'}`
		case p.twoThirds:
			name, more = "strict", more+"\nfloor: two_thirds"
		case p.inOrder:
			name, more = "ordered", more+"\norder: submission"
		case p.judged:
			name, field, rule = "worded", ", cause: text", ", cause: {principle: They name the same cause.}"
		}
		if p.twoThirds || p.judged {
			field, rule = field+", began: time", rule+", began: {within: 1m}"
			more = strings.Replace(more, "pays: every_time", "incident: {began: began, within: 1h}", 1)
		}
		p.template = must(contract.Parse(fmt.Appendf(nil, source, name, sources, field, rule, more)))
		p.terms = must(p.template.Bind(fmt.Appendf(nil, `{"threshold": %g}`, p.threshold)))
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// silence is the number of hours that stands for "nothing reported".
const silence = -1

// voteFor returns the vote of a seat whose sites all say the same. One in two would keep the text under appeal.
func voteFor(t *contract.Template, hours float64) record.Vote {
	said := contract.Voice{Kind: contract.Silent}
	if hours != silence {
		said = contract.Saying(answerFor(t, hours))
	}
	return t.PackVote(contract.Vote{Voices: []contract.Voice{said, said}, KeepsText: t.Judged() && int(hours)%2 == 1})
}

func answerFor(t *contract.Template, hours float64) contract.Answer {
	return must(t.ParseAnswer(fmt.Appendf(nil, `{"hours": %g, "cause": "a gale of %[1]g hours", "began": "2020-01-01T09:00:%02dZ"}`, hours, int(hours))))
}

const (
	window   = time.Minute
	patience = 2 * time.Minute
)

// A world is a kernel with its books and its shelf, and a log on which anything may be said.
type world struct {
	k       *kernel.Kernel
	toy     *ballot.Ladders
	limits  certificate.Limits
	shelf   shelf
	places  map[string]uint64
	held    map[string]bool
	asked   []record.QuestionID
	ended   map[record.QuestionID]*certificate.Question
	finals  map[string]uint64 // the last position that became final
	pending []uint64          // heights that await their seals
	turns   []record.Validator
	changes []change // one for each epoch after the first

	sealed, sealedBefore uint64           // the latest height that is, and that was when this block began
	halted               time.Duration    // in all, while the network's clock stood still
	proposer             record.Validator // of the next block
	attempted            []attempt        // appeals in this block
}

type change struct {
	validator record.Validator
	height    uint64
}

type attempt struct {
	id   record.QuestionID
	side certificate.Side
}

// members are of one model family, or else three in five of them are.
func members(validators int, mixed bool) []certificate.Member {
	members := make([]certificate.Member, validators)
	for v := range members {
		members[v] = certificate.Member{Operator: fmt.Sprint(v), Family: fmt.Sprint(mixed && v%5 >= 3)}
	}
	return members
}

func newWorld(members []certificate.Member, committee int, toy *ballot.Ladders, limits certificate.Limits) *world {
	w := &world{
		toy: toy, limits: limits, shelf: shelf{}, places: map[string]uint64{}, held: map[string]bool{},
		ended: map[record.QuestionID]*certificate.Question{}, finals: map[string]uint64{},
	}
	roster := certificate.NewRosterWith(reckoner, members, committee)
	roster.Toy = toy
	w.k = kernel.New(w.host(), roster)
	return w
}

func (w *world) host() kernel.Host {
	return kernel.Host{Books: w, Shelf: w.shelf, Serves: func(record.Validator) bool { return true }, Reckoner: reckoner}
}

// reckoner spares each of the many worlds working out the same bars.
var reckoner = new(ballot.Reckoner)

func (w *world) snapshot() []byte { return bytes.Join(slices.Collect(w.k.Freeze(kernel.InTurn)), nil) }

// fork returns a world that has been restored from this one's snapshot.
func (w *world) fork(snapshot []byte) *world {
	f := *w
	f.shelf, f.places, f.held, f.ended, f.finals = maps.Clone(w.shelf), maps.Clone(w.places), maps.Clone(w.held), maps.Clone(w.ended), maps.Clone(w.finals)
	f.asked, f.pending, f.turns = slices.Clip(w.asked), slices.Clip(w.pending), slices.Clip(w.turns)
	var err error
	f.k, _, err = kernel.Restore(f.host(), snapshot)
	must(0, err)
	f.k.Roster().Toy = w.toy
	return &f
}

// block applies one, in which act does whatever it likes, and checks the promises.
func (w *world) block(lasts time.Duration, act func()) (kernel.Effects, error) {
	before, was := w.open(), w.k.Now()
	w.attempted, w.sealedBefore = nil, w.sealed
	w.k.Begin(certificate.Moment{Height: was.Height + 1, Clock: was.Clock + lasts, Unix: (was.Clock + lasts + w.halted).Milliseconds()}, throttle.Log{Elapsed: lasts, Tick: lasts})
	act()
	w.k.Touched()
	effects := w.k.End(w.proposer)
	if effects.NeedsSeal {
		w.pending = append(w.pending, was.Height+1)
	}
	err := w.check(before, was, effects)
	w.turns = append(w.turns, w.proposer)
	w.proposer = (w.proposer + 1) % record.Validator(len(w.k.Roster().Members))
	return effects, err
}

func (w *world) open() map[record.QuestionID]*kernel.Open {
	open := map[record.QuestionID]*kernel.Open{}
	for _, id := range w.asked {
		if w.ended[id] == nil {
			open[id] = w.k.Question(id)
		}
	}
	return open
}

func sealOf(height uint64) record.Digest { return record.Hash("test seal", record.Number(height)) }

func (w *world) seal() {
	for _, height := range w.pending {
		w.k.Seal(height, sealOf(height))
		w.sealed = height
	}
	w.pending = nil
}

func (w *world) ask(policy, incident string) {
	q := certificate.Question{ID: record.QuestionFor("app", fmt.Sprint(len(w.asked))), Contract: policy, Limits: w.limits}
	q.Earlier = uint64(len(w.asked))
	q.Submission.Args = fmt.Appendf(nil, `{"incident": %q}`, incident)
	w.asked = append(w.asked, q.ID)
	w.k.Ask(q, w.Case(&q), 0, 0, false)
}

func (w *world) appeal(id record.QuestionID, side certificate.Side) {
	w.attempted = append(w.attempted, attempt{id, side})
	w.k.Appeal(id, certificate.Appeal{Side: side})
}

func saltOf(v record.Validator) record.Salt { return record.Salt{byte(v), 1} }

func (w *world) voter(id record.HearingID, v record.Validator) record.Voter {
	if h := w.k.Hearing(id); h != nil {
		return h.Voter(v)
	}
	return record.Voter{Hearing: id, Validator: v}
}

func (w *world) commit(h record.HearingID, v record.Validator, vote record.Vote) {
	w.k.Commit(v, record.CommitTo(w.voter(h, v), vote, saltOf(v)))
}

func (w *world) reveal(h record.HearingID, v record.Validator) {
	w.k.Reveal(v, record.Reveal{Hearing: h, Salt: saltOf(v), Explanation: &record.Explanation{Wording: wordingOf(v)}})
}

// wordingOf gives each validator a text of its own, beside figures that no vote has.
func wordingOf(v record.Validator) []byte {
	return fmt.Appendf(nil, `{"hours": 999, "cause": "gale %d", "began": "2019-01-01T09:00:00Z"}`, v)
}

func (w *world) TryCase(q *certificate.Question) (*contract.Case, error) { return w.Case(q), nil }

func (w *world) Case(q *certificate.Question) *contract.Case {
	return must(policies[q.Contract].terms.Ask(q.Submission.Args))
}

func (w *world) Place(contract string) uint64 {
	w.places[contract]++
	return w.places[contract]
}

func (w *world) Rule(_ *certificate.Question, _ *contract.Case, found contract.Ruled) contract.Ruling {
	return found.Ruling
}

func (w *world) InDoubt(string, *contract.Case, contract.Ruled) bool { return false }

func (w *world) IsSettling(*certificate.Question) bool { return false }

func (w *world) Settle(_ *certificate.Question, _ *contract.Case, found contract.Ruled) (kernel.Settlement, error) {
	return kernel.Settlement{Paid: found.Ruling.Award}, nil
}

func (w *world) Held(contract string) bool                             { return w.held[contract] }
func (w *world) AppealsPayer(app, _ string) string                     { return app }
func (w *world) AppealsFew(_, _ string) bool                           { return true }
func (w *world) NeedsMove(*certificate.Question) string                { return "" }
func (w *world) Label(*certificate.Question) (_, _ string)             { return "", "" }
func (w *world) Binding(*certificate.Question) record.Binding          { return record.Binding{} }
func (w *world) Load(*certificate.Question, int)                       {}
func (w *world) Payer(q *certificate.Question) string                  { return q.Contract }
func (w *world) Fits(string, int, int) bool                            { return true }
func (w *world) PayBytes(*certificate.Question, record.Validator, int) {}

func (w *world) Hire(q *certificate.Question, _ []record.Validator) string { return q.Owner }

func (w *world) PayTurn(string, time.Duration)                      {}
func (w *world) Owes(string) bool                                   { return false }
func (w *world) PayCount(*certificate.Question, time.Duration) bool { return true }
func (w *world) Unload(*certificate.Question, int)                  {}

type shelf map[string][]byte

func (s shelf) Get(key []byte) []byte { return s[string(key)] }
func (s shelf) Put(key, value []byte) { s[string(key)] = value }
func (s shelf) Delete(key []byte)     { delete(s, string(key)) }

func (s shelf) From(from []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func([]byte, []byte) bool) {
		for _, key := range slices.Sorted(maps.Keys(s)) {
			if strings.Compare(key, string(from)) >= 0 && !yield([]byte(key), s[key]) {
				return
			}
		}
	}
}

func (*world) Fetch([]string) {}
func (*world) Rest(string)    {}
