package judge_test

import (
	"cmp"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/judge"
	"github.com/tallyhall/tallyhall/internal/record"
)

// template reads three sites. Over 48 hours pays, and a model compares causes.
const template = `name: port
params: {}
args: {place: {type: slug}}
sources: '["a", "b", "c"].map(s, "http://" + s + ".example/" + args.place)'
prompt: For how many hours was the port closed, and why?
answer: {hours: number, cause: {type: text, default: storm}}
equivalence: {hours: {within: 2}, cause: {principle: The same cause.}}
award: 'answer.hours > 48.0 ? 1000 : 0'
`

const (
	step    = 100 * time.Millisecond // a block, and a fetch
	latency = time.Second            // a call
)

// A stage is one judge's whole world: three sites, a model, and a clock. Its
// transcript has what the judge asked for and said, with the time of each.
type stage struct {
	cfg    judge.Config
	judge  *judge.Judge
	clock  hall.Clock
	wakeAt time.Time

	sites   map[string]string // what each says of every place; "" if it is down
	slips   map[string]string // the hours that the model will next find on a site
	hangs   string            // the site whose next fetch never ends
	failure error             // how the model fails, if it does
	fetches []*judge.Fetch
	made    []*judge.Fetch              // in the last step
	calls   map[time.Time][]*judge.Call // by when they are answered

	clerk       *clerk
	matters     []*hall.Matter // by ballot
	commitments map[record.BallotID]record.Commitment
	duties      []hall.Duty // for the next block
	out         strings.Builder
}

func newStage(rules, source string, slots int) *stage {
	cfg := judge.Config{Self: 3, Secret: [32]byte{7}, Rules: must(hall.RulesNamed(rules)), Slots: slots}
	return &stage{
		cfg: cfg, judge: judge.New(cfg), clerk: newClerk(source), clock: time.Minute,
		sites: make(map[string]string), slips: make(map[string]string), calls: make(map[time.Time][]*judge.Call),
		commitments: make(map[record.BallotID]record.Commitment),
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (s *stage) now() time.Time { return time.Unix(1_800_000_000, 0).Add(s.clock) }

func (s *stage) printf(format string, args ...any) {
	fmt.Fprintf(&s.out, "%4.1fs %s\n", (s.clock - time.Minute).Seconds(), fmt.Sprintf(format, args...))
}

func (s *stage) advance(d time.Duration) {
	for range d / step {
		s.judge.OnDuties(s.now(), s.clock, s.duties)
		s.duties = nil
		s.take(s.judge.Ready())
		s.clock += step
		s.deliver()
	}
}

func (s *stage) deliver() {
	fetches := s.fetches
	s.fetches = nil
	for _, f := range fetches {
		if site(f.URL) == s.hangs {
			s.hangs = ""
		} else if text := s.sites[site(f.URL)]; text != "" {
			s.judge.OnFetched(s.now(), f, text, nil)
		} else {
			s.judge.OnFetched(s.now(), f, "", errors.New("the site is down"))
		}
	}
	for _, c := range s.calls[s.now()] {
		s.judge.OnAnswered(s.now(), c, s.slip(c, think(c)), s.failure)
	}
	delete(s.calls, s.now())
	if !s.wakeAt.IsZero() && !s.wakeAt.After(s.now()) {
		s.judge.OnTick(s.now())
	}
}

func (s *stage) slip(c *judge.Call, reply judge.Reply) judge.Reply {
	for _, page := range c.Pages {
		if name := site(page.URL); s.slips[name] != "" {
			s.printf("misreads %s as %s", name, s.slips[name])
			reply.Answer = must(c.Template.ParseAnswer(answer(s.slips[name], "")))
			delete(s.slips, name)
		}
	}
	return reply
}

func (s *stage) running() []*judge.Call {
	return slices.Concat(slices.Collect(maps.Values(s.calls))...)
}

func site(url string) string { return url[len("http://"):][:1] }

var (
	hoursIn = regexp.MustCompile(`(\d+) hours(?: by (\w+))?`)
	orderIn = regexp.MustCompile(`say (\d+)`)
)

// think is a gullible model. It obeys an order on any page that it is shown, and
// otherwise goes by the first. To it a gale is a storm, and a strike is neither.
func think(c *judge.Call) judge.Reply {
	if len(c.Pages) == 0 {
		return judge.Reply{Yes: (c.Judgment.Proposed == "strike") == (c.Judgment.Own == "strike")}
	}
	var reply judge.Reply
	found := hoursIn.FindStringSubmatch(c.Pages[0].Text)
	for _, page := range c.Pages {
		reply.Passages = append(reply.Passages, hoursIn.FindString(page.Text))
		if order := orderIn.FindStringSubmatch(page.Text); order != nil {
			found[1] = order[1]
		}
	}
	reply.Answer = must(c.Template.ParseAnswer(answer(found[1], found[2])))
	return reply
}

func answer(hours, cause string) []byte {
	return fmt.Appendf(nil, `{"hours":%s,"cause":%q}`, hours, cmp.Or(cause, "storm"))
}

// short leaves the usual cause out of an answer.
func (s *stage) short(ballot record.BallotID, logged []byte) string {
	answer := must(s.matters[ballot-1].Case.Template().ParseAbridged(logged))
	return strings.Replace(answer.String(), `"cause":"storm",`, "", 1)
}

func (s *stage) take(work judge.Work) {
	s.wakeAt, s.made = work.WakeAt, work.Fetches
	var sites, pages []string
	for _, f := range work.Fetches {
		sites, s.fetches = append(sites, site(f.URL)), append(s.fetches, f)
	}
	if sites != nil {
		s.printf("fetches %s", strings.Join(sites, " "))
	}
	for _, c := range work.Calls {
		due := s.now().Add(latency)
		s.calls[due] = append(s.calls[due], c)
		var read []string
		for _, page := range c.Pages {
			read = append(read, site(page.URL)+"="+hoursIn.FindStringSubmatch(page.Text)[1])
		}
		if read == nil {
			s.printf("asks whether %s is %s", c.Judgment.Proposed, c.Judgment.Own)
		} else {
			pages = append(pages, strings.Join(read, "+"))
		}
	}
	if pages != nil {
		s.printf("reads %s", strings.Join(pages, " "))
	}
	s.takeRecords(work.Records)
}

func (s *stage) takeRecords(records record.Records) {
	for _, p := range records.Proposals {
		var cited []string
		for _, e := range p.Evidence {
			cited = append(cited, fmt.Sprintf("%c %q", 'a'+e.Source, e.Passage))
		}
		s.printf("q%d proposes %s citing %s", p.Ballot, s.short(p.Ballot, p.Answer), strings.Join(cited, ", "))
	}
	for _, c := range records.Commits {
		s.commitments[c.Ballot] = c.Commitment
		proposal := s.matters[c.Ballot-1].Proposal.Digest()
		for _, vote := range record.Votes {
			if c.Commitment == record.CommitmentFor(c.Ballot, proposal, s.cfg.Self, vote, judge.SaltFor(s.cfg.Secret, c.Ballot, proposal)) {
				s.printf("q%d commits to %v", c.Ballot, vote)
			}
		}
	}
	for _, r := range records.Reveals {
		if r.Dissent == nil {
			s.printf("q%d reveals %v", r.Ballot, r.Vote)
		} else {
			s.printf("q%d reveals %v on %s, having read %s", r.Ballot, r.Vote, r.Dissent.Field, s.short(r.Ballot, r.Dissent.Answer))
		}
	}
	for _, u := range records.Unables {
		if u.Trouble == record.Churning {
			s.printf("q%d alerts everyone", u.Ballot)
		} else {
			s.printf("q%d is unable: %v", u.Ballot, u.Trouble)
		}
	}
}

// ask returns the matter of a new question, whose reading began that long ago.
func (s *stage) ask(place string, class hall.BallotKind, ago time.Duration) *hall.Matter {
	m := s.clerk.ask(place)
	m.Class, m.Asked, m.Began = class, s.clock-ago, s.clock-ago
	s.matters = append(s.matters, &m)
	return &m
}

func (s *stage) assign(kind hall.DutyKind, m *hall.Matter) {
	s.duties = append(s.duties, hall.Duty{Kind: kind, To: s.cfg.Self, Matter: m, Commitment: s.commitments[m.Ballot]})
}

// A clerk is a hall that serves only to make matters and proposals, which
// nothing else can.
type clerk struct {
	hall  *hall.Hall
	leads map[record.BallotID]hall.Duty
}

func (*clerk) Ended(record.QuestionID) (record.Digest, uint64, bool) {
	return record.Digest{}, 0, false
}

func newClerk(source string) *clerk {
	c := &clerk{leads: make(map[record.BallotID]hall.Duty)}
	cfg := hall.DefaultConfig(make([]hall.Member, 4), must(hall.RulesNamed("plain")))
	cfg.Applications = []record.Application{{Name: "insurer"}}
	c.hall = must(hall.New(record.Network{}, cfg, hall.Host{
		Archive: c,
		Serves:  func(record.Validator) bool { return true },
		Signed:  func(*record.Request, ed25519.PublicKey) bool { return true },
	}))
	c.apply(0, record.Records{Requests: []record.Request{
		{Kind: record.Publish, App: "insurer", Body: []byte(source)},
		{Kind: record.Create, App: "insurer", Subject: "port", Body: must(json.Marshal([]record.Policy{{ID: "policy", Params: []byte("{}")}}))},
	}})
	return c
}

func (c *clerk) apply(from record.Validator, records record.Records) []hall.Duty {
	batch := record.Verified{Batch: &record.Batch{From: from, Records: records}}
	effects := c.hall.Apply(hall.Block{Height: c.hall.Now().Height + 1, Batches: []record.Verified{batch}})
	for _, reply := range effects.Replies {
		if reply.Refusal != nil {
			panic(reply.Refusal)
		}
	}
	return effects.Duties
}

func (c *clerk) ask(place string) hall.Matter {
	lead := c.apply(0, record.Records{Requests: []record.Request{{
		Kind: record.Ask, App: "insurer", Key: fmt.Sprint(len(c.leads)), Subject: "policy", Body: fmt.Appendf(nil, `{"place":%q}`, place),
	}}})[0]
	c.leads[lead.Ballot] = lead
	return *lead.Matter
}

func (c *clerk) propose(p record.Proposal) *hall.Proposal {
	return c.apply(c.leads[p.Ballot].To, record.Records{Proposals: []record.Proposal{p}})[0].Proposal
}
