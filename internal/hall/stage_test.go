package hall_test

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"fmt"
	"iter"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

const blockTime = 500 * time.Millisecond

var network = record.Network{1}

// A stage plays the log for one hall. Whatever is said goes into the next
// block, every running validator is heard in every block, and a seal comes one
// block after it is asked for. Each block is checked against the promises.
type stage struct {
	t    testing.TB
	cfg  hall.Config
	hall *hall.Hall
	// twinned runs every block through a second hall too, one restored from
	// the snapshot before it, and insists that nobody could tell them apart.
	twinned bool
	// quiet has validators sign only the blocks that need a seal, as real ones do.
	quiet bool

	now       time.Time
	luck      int // varies the seals
	proposers int // how many validators take turns to propose blocks
	stopped   map[record.Validator]bool
	next      hall.Block        // its batches, seals and bad shares so far
	tamper    func(*hall.Block) // what its proposer does to it

	archive   archive
	questions []*hall.Question // all that were asked, in order
	promises  promises
	onBlock   func(hall.Effects)
}

// configFor describes validators with an operator each, and one model family.
func configFor(t testing.TB, rules string, validators int) hall.Config {
	// Standing buys only speed, so attacks are also tried with none.
	named, err := hall.RulesNamed(strings.Replace(rules, "no-bench", "ladder", 1))
	if err != nil {
		t.Fatal(err)
	}
	named.Bench = named.Bench && rules != "no-bench"
	members := make([]hall.Member, validators)
	for v := range members {
		members[v].Operator = fmt.Sprint("operator-", v)
	}
	cfg := hall.DefaultConfig(members, named)
	cfg.Applications = []record.Application{
		{Name: "insurer", Allowance: 1_000_000, Admin: true},
		{Name: "claimant", Allowance: 2},
		{Name: "stranger", Allowance: 2},
	}
	return cfg
}

func newStage(t testing.TB, cfg hall.Config) *stage {
	s := &stage{
		t: t, cfg: cfg, now: time.Unix(1_800_000_000, 0), proposers: len(cfg.Members),
		stopped: make(map[record.Validator]bool), archive: make(archive), promises: newPromises(cfg),
		tamper: func(*hall.Block) {}, onBlock: func(hall.Effects) {},
	}
	var err error
	if s.hall, err = hall.New(network, cfg, s.host()); err != nil {
		t.Fatal(err)
	}
	return s
}

// host takes a request to be signed unless it carries a signature, which
// stands for a forged one. Real signatures are package record's to test.
func (s *stage) host() hall.Host {
	return hall.Host{
		Archive: s.archive,
		Serves:  func(record.Validator) bool { return true },
		Signed:  func(r *record.Request, _ ed25519.PublicKey) bool { return r.Signature == nil },
	}
}

type archive map[record.QuestionID]*hall.Question

func (a archive) Ended(id record.QuestionID) (record.Digest, uint64, bool) {
	if q := a[id]; q != nil {
		return q.Request, q.Ended.Height, true
	}
	return record.Digest{}, 0, false
}

// question returns the insurer's question of that key, open or ended, or nil.
func (s *stage) question(key string) *hall.Question {
	id := record.QuestionFor("insurer", key)
	return cmp.Or(s.hall.Question(id), s.archive[id])
}

func (s *stage) send(batch record.Batch) {
	s.next.Batches = append(s.next.Batches, record.Verified{Batch: &batch})
}

func (s *stage) say(v record.Validator, records record.Records) {
	s.send(record.Batch{From: v, Height: s.hall.Now().Height, Records: records})
}

func (s *stage) request(r record.Request) {
	carrier := slices.IndexFunc(s.cfg.Members, func(m hall.Member) bool { return !m.Gone })
	s.say(record.Validator(carrier), record.Records{Requests: []record.Request{r}})
}

func (s *stage) ask(key, contract, args string) {
	s.request(record.Request{Kind: record.Ask, App: "insurer", Key: key, Subject: contract, Body: []byte(args)})
}

func appealOf(app, key string, id record.QuestionID) record.Request {
	return record.Request{Kind: record.Appeal, App: app, Key: key, Subject: id.String()}
}

func (s *stage) propose(leader record.Validator, id record.BallotID, answer string) {
	s.say(leader, record.Records{Proposals: []record.Proposal{{Ballot: id, Answer: []byte(answer)}}})
}

func (s *stage) commit(v record.Validator, id record.BallotID, c record.Commitment) {
	s.say(v, record.Records{Commits: []record.Commit{{Ballot: id, Commitment: c}}})
}

func (s *stage) reveal(v record.Validator, r record.Reveal) {
	s.say(v, record.Records{Reveals: []record.Reveal{r}})
}

// step applies one block.
func (s *stage) step() hall.Effects {
	s.t.Helper()
	for v := range record.Validator(len(s.cfg.Members)) {
		if !s.stopped[v] && (!s.quiet || len(s.next.Seals) > 0) {
			s.say(v, record.Records{Shares: []record.Share{{Height: s.hall.Now().Height}}})
		}
	}
	s.now = s.now.Add(blockTime)
	block := s.next
	block.Height, block.Time = s.hall.Now().Height+1, s.now
	block.Proposer = s.proposer(block.Height)
	s.tamper(&block)

	var before []byte
	var frozen iter.Seq[[]byte]
	if s.twinned {
		before, frozen = s.hall.Snapshot(), s.hall.Freeze()
	}
	effects := s.hall.Apply(block)
	for _, q := range effects.Ended {
		s.archive[q.ID] = q
	}
	if s.twinned {
		if !bytes.Equal(bytes.Join(slices.Collect(frozen), nil), before) {
			s.t.Fatalf("block %d changed something that Freeze shares with the hall", block.Height)
		}
		s.replay(before, block, effects)
	}
	if block.Change != nil {
		s.proposers += block.Change.Config.Size() - s.cfg.Size()
		s.cfg = block.Change.Config
		s.promises.cfg.Members, s.promises.cfg.AppealWindow = s.cfg.Members, min(s.promises.cfg.AppealWindow, s.cfg.AppealWindow)
	}
	for _, reply := range effects.Replies {
		if q := cmp.Or(s.hall.Question(reply.Question), s.archive[reply.Question]); q != nil && s.promises.watch(q) {
			s.questions = append(s.questions, q)
		}
	}
	if err := s.promises.check(s.hall, effects); err != nil {
		s.t.Fatalf("at height %d: %v", block.Height, err)
	}
	s.next = hall.Block{}
	if effects.NeedsSeal {
		s.next.Seals = []hall.Seal{{Height: block.Height, Seed: record.Hash("seal", record.Number(s.luck), record.Number(block.Height))}}
	}
	s.onBlock(effects)
	return effects
}

// proposer returns whose turn it is. Those who have left get none.
func (s *stage) proposer(height uint64) record.Validator {
	var present []record.Validator
	for v, m := range s.cfg.Members {
		if !m.Gone {
			present = append(present, record.Validator(v))
		}
	}
	return present[height%uint64(s.proposers)]
}

func (s *stage) advance(d time.Duration) {
	for range d / blockTime {
		s.step()
	}
}

// replay is a restart: like a real one, its archive is already ahead of it.
func (s *stage) replay(snapshot []byte, block hall.Block, want hall.Effects) {
	twin, err := hall.Restore(network, s.cfg, s.host(), snapshot)
	if err != nil {
		s.t.Fatal(err)
	}
	if got, want := describe(twin.Apply(block)), describe(want); got != want {
		s.t.Fatalf("at height %d, a restored hall did\n%s\ninstead of\n%s", block.Height, got, want)
	}
	if !bytes.Equal(twin.Snapshot(), s.hall.Snapshot()) {
		s.t.Fatalf("at height %d, a restored hall reached another state", block.Height)
	}
}

// describe leaves out a matter's Behind and Ladder, which are hints as of
// whenever the matter was first described.
func describe(e hall.Effects) string {
	var b strings.Builder
	fmt.Fprintf(&b, "%v seal=%v replies=%x\n", e.Now, e.NeedsSeal, record.Encode(e.Replies))
	for _, d := range e.Duties {
		fmt.Fprintln(&b, d.Kind, d.To, d.Ballot, d.Class, d.Leader, d.Asked, d.Began, d.Draw.Seed, d.Commitment, d.Proposal != nil)
	}
	for _, q := range e.Changed {
		fmt.Fprintln(&b, "changed", q.ID)
	}
	for _, q := range e.Ended {
		fmt.Fprintln(&b, "ended", record.Hash("record", record.Encode(q)))
	}
	return b.String()
}

// portTerms is a small port closure: over 48 hours pays 1000, while cover lasts.
var portTerms = [][2]string{
	{"params", "{cover: int}"},
	{"args", "{place: {type: slug, default: kessa}, page: {type: int, default: 1}}"},
	{"sources", `'["a", "b", "c"].map(s, "http://" + s + ".example/" + args.place + "/" + string(1 / args.page))'`},
	{"prompt", "For how many hours was the port closed?"},
	{"answer", "{hours: number}"},
	{"equivalence", "{hours: {within: 2}}"},
	{"award", "'answer.hours > 48.0 ? 1000 : 0'"},
	{"state", "{cover_left: {type: int, initial: params.cover}}"},
	{"settle", "{pay: 'math.least(award, state.cover_left)', state: {cover_left: state.cover_left - paid}}"},
	{"risk"}, {"audit"}, {"order"}, {"floor"},
}

// create makes a contract from a template of its own: portTerms with changes.
func (s *stage) create(name string, cover int, changes map[string]string) {
	source := "name: " + name + "\n"
	for _, term := range portTerms {
		if value := cmp.Or(changes[term[0]], term[1]); value != "" {
			source += term[0] + ": " + value + "\n"
		}
	}
	policy := fmt.Sprintf(`[{"id":%q,"params":{"cover":%d},"appellants":["claimant"]}]`, name, cover)
	s.request(record.Request{Kind: record.Publish, App: "insurer", Body: []byte(source)})
	s.request(record.Request{Kind: record.Create, App: "insurer", Subject: name, Body: []byte(policy)})
	for _, reply := range s.step().Replies {
		if reply.Refusal != nil {
			s.t.Fatalf("creating %s: %v", name, reply.Refusal)
		}
	}
}

func hours(n any) string { return fmt.Sprintf(`{"hours":%v}`, n) }

func lastRound(q *hall.Question) *hall.Round { return q.Rounds[len(q.Rounds)-1] }

func isOpen(b *hall.Ballot) bool { return b.Verdict == ballot.Open }
