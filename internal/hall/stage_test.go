package hall_test

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/contract/contracttest"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/lab/twin"
	"github.com/tallyhall/tallyhall/internal/record"
)

const blockTime = 500 * time.Millisecond

var founded = time.Unix(1_800_000_000, 0).UTC()

const everyTime = "pays: every_time\n"

const template = `
name: %s
about: For tests.
params: {threshold: number}
args: {incident: {type: slug, default: latest}}
sources: '["http://a.example/" + args.incident, "http://b.example/" + args.incident, "http://c.example/" + args.incident]'
prompt: How long was it closed?
answer: {hours: number%s}
equivalence: {hours: {within: 2}%s}
award: 'answer.hours > params.threshold ? 100 : 0'
%s
`

// A conduct is what a validator does when it is called.
type conduct struct {
	answer  string   // JSON, or else a way of not answering: see [stage.sit]
	sites   []string // or else what each site reports, which is "" if it is down
	mixed   bool     // its last site is out of step
	read    record.Sources
	without contract.Link // on each of its sites, in an appeal,
	whole   int           // but for so many of the last
	excuse  record.Excuse // what it says, if it cannot vote
	boasts  bool          // it hints that its vote pays, whatever that is
	beside  []string      // the marks in its vote
	terse   bool          // it gives no explanation
	late    int           // blocks by which it commits later than others
}

// A stage plays the log and the validators for one hall. A duty is done in the next
// block, a reading takes one more, and a seal comes once over half have signed.
//
// A [twin.Twin] is restored from each block's snapshot and applies the next, and must not differ.
type stage struct {
	t          testing.TB
	cfg        hall.Config
	hall       *hall.Hall
	twin       *twin.Twin // if it is set, it takes every block, and the test says when it restarts
	spotChecks int
	now        time.Time
	conduct    []conduct
	down       []bool
	unverified bool                       // there are too many records to check
	hints      bool                       // seats give those that they are asked for
	alone      bool                       // only a few of its blocks have a twin
	mind       func(kernel.Duty) conduct  // if it is set, it chooses the conduct for each duty
	articles   func(kernel.Duty) []string // that a seat names, if it is set
	seats      func(hall.Effects)         // if it is set, it plays the validators
	tamper     func(*hall.Block)          // what a block's proposer does to it

	pages map[string]string // by a question's args.incident: an answer, or a way of not answering; see [stage.page]
	keys  int
	final []*certificate.Question // in the order of ending

	coming   [2][]record.Batch         // for the next block, and the one after
	delayed  map[uint64][]record.Batch // by the height after which they are sent
	troubles []record.Batch            // all that have reported trouble or given an excuse
	replays  bool                      // each block holds those again
	wordings map[record.Voter][]byte   // each seat's answer, if it has text that a model compares
	change   *hall.Change
	unsealed []uint64
	late     []lateSnapshot
	ended    map[record.QuestionID]*certificate.Question
}

func newStage(t testing.TB, cfg hall.Config) *stage {
	n := len(cfg.Members)
	cfg.Applications = append([]record.Application{{Name: "payer", Allowance: 100}, {Name: "claimant", Allowance: 100}}, cfg.Applications...)
	s := &stage{
		t: t, cfg: cfg, now: founded, conduct: make([]conduct, n), down: make([]bool, n),
		ended: map[record.QuestionID]*certificate.Question{}, wordings: map[record.Voter][]byte{},
	}
	s.hall = must(hall.New(cfg, s.host()))
	publish := func(name, field, rule, more string, policies ...string) {
		s.request(record.Request{Kind: record.Publish, App: "payer", Body: fmt.Appendf(nil, template, name, field, rule, more)})
		for _, id := range policies {
			threshold := map[bool]int{true: 60, false: 48}[strings.HasSuffix(id, "-60")]
			policy := fmt.Appendf(nil, `[{"id": %q, "params": {"threshold": %d}, "appellants": ["claimant"]}]`, id, threshold)
			s.request(record.Request{Kind: record.Create, App: "payer", Subject: name, Body: policy})
		}
	}
	publish("plain", "", "", everyTime, "over-48", "over-60")
	publish("ordered", "", "", everyTime+"order: submission", "in-order")
	publish("worded", ", cause: text", ", cause: {principle: They name the same cause.}", everyTime, "worded")
	s.publishAs("unproven", "", "", "'answer.hours > 0 ? 0 : 100'", `deadline: {at: 'timestamp("2020-01-01T00:00:00Z")', answer: {hours: 0}}`)
	publish("dated", ", began: time", ", began: {within: 5s}", "incident: {began: began, within: 30s}", "dated")
	publish("both", ", began: time, cause: text", ", began: {within: 5s}, cause: {principle: They name the same cause.}", "incident: {began: began, within: 30s}", "dated-and-worded")
	publish("once", "", "", "pays: once", "once-48", "once-60")
	for _, reply := range s.block().Replies {
		if reply.Refusal != nil {
			t.Fatal(reply.Refusal)
		}
	}
	return s
}

// publishAs makes a template with an award of its own, and one policy of the same name.
func (s *stage) publishAs(name, field, rule, award, more string) {
	text := fmt.Sprintf(template, name, field, rule, everyTime+more)
	text = strings.Replace(text, "'answer.hours > params.threshold ? 100 : 0'", award, 1)
	s.request(record.Request{Kind: record.Publish, App: "payer", Body: []byte(text)})
	policy := fmt.Appendf(nil, `[{"id": %q, "params": {"threshold": 0}, "appellants": ["claimant"]}]`, name)
	s.request(record.Request{Kind: record.Create, App: "payer", Subject: name, Body: policy})
}

// publishLong makes a template and a policy, both named long, whose votes hold a text.
func (s *stage) publishLong() {
	s.publishAs("long", ", cause: {type: text, max: 1900}", ", cause: normalised", "'answer.hours > 48 ? 100 : 0'", "")
	s.block()
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// host takes every request to be signed. Real signatures are package record's to test.
func (s *stage) host() hall.Host {
	trusting := accounts.Host{Signed: func(*record.Request, ed25519.PublicKey) bool { return true }, Parse: contracttest.Parse}
	if s.hall == nil { // One that is restored works in turn.
		trusting.Spread = sideBySide
	}
	return hall.Host{Host: trusting, Archive: s, Serves: func(record.Validator) bool { return true }, Reckoner: reckoner}
}

// reckoner spares each stage working out the same bars.
var reckoner = new(ballot.Reckoner)

func sideBySide(jobs int, do func(job int)) {
	var all sync.WaitGroup
	for job := range jobs {
		all.Go(func() { do(job) })
	}
	all.Wait()
}

func (s *stage) Ended(id record.QuestionID, request record.Digest) (same, ok bool) {
	if q := s.ended[id]; q != nil {
		return q.Request == request, true
	}
	return false, false
}

func (s *stage) say(later int, v record.Validator, records record.Records) {
	s.coming[later] = append(s.coming[later], record.Batch{From: v, Height: s.hall.Now().Height, Records: records})
}

func (s *stage) request(r record.Request) {
	s.say(0, record.Validator(len(s.down)-1), record.Records{Requests: []record.Request{r}})
}

func sealOf(height uint64) (record.Digest, bool) {
	return record.Hash("seal", record.Number(height)), true
}

func (s *stage) block() hall.Effects {
	for _, b := range s.delayed[s.hall.Now().Height] {
		s.say(1, b.From, b.Records)
	}
	s.now = s.now.Add(blockTime)
	height := s.hall.Now().Height + 1
	block := hall.Block{Height: height, Time: s.now, Proposer: record.Validator(height % uint64(len(s.down))), Change: s.change}
	var replayed []record.Batch
	if s.replays {
		replayed = s.troubles
	}
	for _, batch := range slices.Concat(s.coming[0], replayed) {
		if !s.down[batch.From] {
			block.Batches = append(block.Batches, record.Verified{Batch: &batch})
		}
	}
	for _, batch := range s.coming[0] {
		if len(batch.Excuses) > 0 || len(batch.Health) > 0 && batch.Health[0] != (record.Health{}) {
			s.troubles = append(s.troubles, batch)
		}
	}
	for _, height := range s.unsealed {
		seed, _ := sealOf(height)
		block.Seals = append(block.Seals, hall.Seal{Height: height, Seed: seed})
	}
	s.coming, s.unsealed, s.change = [2][]record.Batch{s.coming[1]}, nil, nil

	if s.tamper != nil {
		s.tamper(&block)
	}
	effects := s.apply(block)
	for _, q := range effects.Ended {
		s.ended[q.ID] = q
		if q.Status == certificate.Final {
			s.final = append(s.final, q)
		}
		if s.unverified {
			continue
		}
		if err := certificate.Verify(q, certificate.Context{Case: s.hall.Case(q), Roster: s.hall.RosterOf, Seal: sealOf}); err != nil {
			s.t.Fatal(err)
		}
	}
	s.act(effects)
	return effects
}

// rehearseInVain rehearses a proposal that loses. It has the block's votes in another order.
func (s *stage) rehearseInVain(block hall.Block) {
	block.Batches = slices.Clone(block.Batches)
	slices.Reverse(block.Batches)
	block.Read()
	defer block.Votes.Release()
	s.hall.Rehearse(block.Votes, kernel.InTurn)
}

// mustTake applies a block with these requests, and with any that were made before.
func (s *stage) mustTake(requests ...record.Request) hall.Effects {
	s.t.Helper()
	s.say(0, 0, record.Records{Requests: slices.DeleteFunc(slices.Clone(requests), s.carriesInstead)})
	effects := s.block()
	for _, reply := range effects.Replies {
		if reply.Refusal != nil {
			s.t.Fatal(reply.Refusal)
		}
	}
	return effects
}

func (s *stage) run(d time.Duration) {
	for range d / blockTime {
		s.block()
	}
}

func (s *stage) allAnswer(answer string) {
	for v := range s.conduct {
		s.conduct[v].answer = answer
	}
}

func (s *stage) act(effects hall.Effects) {
	if effects.NeedsSeal {
		s.unsealed = append(s.unsealed, effects.Now.Height)
	}
	if s.seats != nil {
		s.seats(effects)
		return
	}
	for i, c := range s.conduct {
		switch v := record.Validator(i); {
		case c.answer == "no-model":
			s.say(0, v, record.Records{Health: []record.Health{{Trouble: record.NoModel}}})
		case c.answer == "swamped":
			s.say(0, v, record.Records{Health: []record.Health{{Backlog: time.Minute}}})
		case effects.NeedsSeal:
			s.say(0, v, record.Records{Health: []record.Health{{}}}) // with its share
		}
	}
	for _, duty := range effects.Duties {
		s.do(duty)
	}
}

func (s *stage) do(duty kernel.Duty) {
	salt, c := record.Salt{byte(duty.To)}, s.conduct[duty.To]
	if s.mind != nil && duty.Kind != kernel.Release {
		c = s.mind(duty)
	}
	switch {
	case s.down[duty.To]:
	case duty.Kind == kernel.Sit:
		s.sit(duty, c, salt)
	case duty.Kind != kernel.Release && c.answer != "withhold":
		reveal := record.Reveal{Hearing: duty.Hearing, Salt: salt, Read: c.read}
		if duty.Explain && !c.terse {
			reveal.Explanation = &record.Explanation{Wording: s.wordings[duty.Voter(duty.To)], Evidence: []record.Evidence{{}}}
			if duty.TextOnly {
				reveal.Explanation.Evidence = nil
			}
		}
		s.say(0, duty.To, record.Records{Reveals: []record.Reveal{reveal}})
	}
}

func (s *stage) sit(duty kernel.Duty, c conduct, salt record.Salt) {
	if slices.Contains([]string{"silent", "no-model", "swamped"}, c.answer) {
		return
	}
	vote := s.vote(duty, c)
	if vote == nil {
		c.excuse.Hearing, c.excuse.Trouble = duty.Hearing, record.NoPages
		s.say(1, duty.To, record.Records{Excuses: []record.Excuse{c.excuse}})
		return
	}
	commit := record.CommitTo(duty.Voter(duty.To), vote, salt)
	if s.articles != nil {
		commit = commit.Naming(duty.Voter(duty.To), s.articles(duty), duty.Known, salt)
	}
	if duty.Hints && s.hints {
		commit.Hint = &record.Hint{Pays: duty.Pays(vote) || c.boasts}
		if own, err := duty.Case.Template().ParseAbridged(s.wordings[duty.Voter(duty.To)]); err == nil && duty.Leads && !c.terse {
			commit.Hint.Text = duty.Case.Template().TextAlone(own)
		}
	}
	records := record.Records{Commits: []record.Commit{commit}}
	if c.late == 0 {
		s.say(1, duty.To, records)
		return
	}
	if s.delayed == nil {
		s.delayed = map[uint64][]record.Batch{}
	}
	due := s.hall.Now().Height + uint64(c.late)
	s.delayed[due] = append(s.delayed[due], record.Batch{From: duty.To, Records: records})
}

// vote returns the one that a judge would make of a conduct, or nil if it would wait.
func (s *stage) vote(duty kernel.Duty, c conduct) record.Vote {
	switch c.answer {
	case "no-pages":
		return nil
	case "junk":
		return record.Vote{0xff, 0xff}
	}
	t := duty.Case.Template()
	if c.sites == nil {
		c.sites = []string{c.answer}
	}
	var reports []contract.Answer
	for _, said := range c.sites {
		reports = append(reports, reportOf(t, said))
	}
	vote, own := duty.Case.VoteOf(reports...), cmp.Or(reports...)
	vote.Beside = c.beside
	if c.mixed {
		const odd = `{"closed": true, "hours": %d, "cause": "fog", "began": "2020-01-01T09:00:00Z"}`
		vote.Voices[len(vote.Voices)-1] = contract.Saying(reportOf(t, fmt.Sprintf(odd, 500)), reportOf(t, fmt.Sprintf(odd, 600)))
	}
	if slices.Contains(c.sites, "") && !(duty.MayDoWithout(s.hall.Now().Clock) && duty.Takes(vote)) {
		return nil
	}
	if duty.Appeal {
		for i := range len(vote.Voices) - c.whole {
			vote.Voices[i].Without = c.without
		}
	}
	if duty.Offered != nil {
		accepted := record.Vote{0}
		for bit, offered := range duty.Offered {
			if duty.Case.Judgments(offered, own) == nil {
				accepted[0] |= 1 << bit
			}
		}
		return accepted
	}
	if t.Judged() {
		s.wordings[duty.Voter(duty.To)] = t.Abridge(own.JSON())
		vote.KeepsText = !duty.OldText.IsZero() && duty.Case.Judgments(duty.OldText, own) == nil
	}
	return t.PackVote(vote)
}

func reportOf(t *contract.Template, said string) contract.Answer {
	switch said {
	case "":
		return contract.Answer{}
	case "conflict":
		return contract.SourcesConflict
	case "nothing", "withhold":
		return contract.NothingReported
	}
	return must(t.ParseAnswer([]byte(said)))
}

// behave changes a validator's conduct, and has it take up all that it owes.
func (s *stage) behave(v record.Validator, c conduct) {
	s.down[v], s.conduct[v] = c.answer == "down", c
	s.say(0, v, record.Records{Health: []record.Health{{}}})
	for _, duty := range s.hall.Duties(v) {
		s.do(duty)
	}
}

// openIn returns the record of every open question. Those in memory come first.
func openIn(h *hall.Hall) []*certificate.Question {
	return slices.AppendSeq(slices.Collect(h.InMemory), h.AllShelved())
}

func snapshotOf(h *hall.Hall) []byte { return twin.Snapshot(h) }
