package judge_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/judge"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

const (
	step    = 100 * time.Millisecond // a block, and a fetch
	latency = time.Second            // a call
	self    = 3
)

var (
	secret = [32]byte{7}
	epoch  = time.Date(2027, time.January, 20, 12, 0, 0, 0, time.UTC)
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A stage is one judge's whole world: some sites, a model, and a clock. Its
// transcript has what the judge asked for and said, with the time of each.
type stage struct {
	slots  int
	judge  *judge.Judge
	clock  time.Duration
	wakeAt time.Time

	pages   map[string]source.Page // by short address, such as a/news/storm
	listed  map[string]time.Time   // the dates that their feeds give them
	webDown bool
	slips   map[string]string // what the model will next find on a page, or say of a text
	slow    string            // the page whose next reading takes five times as long
	failure error             // how the model fails, if it does
	fetches []*judge.Fetch
	calls   map[time.Duration][]*judge.Call // by when they are answered

	cancelled []*judge.Call // that end in the next step

	terms   *contract.Terms
	matters map[record.HearingID]*kernel.Matter
	logged  map[record.HearingID]record.Commit // the first on each
	votes   map[record.HearingID]contract.Vote // the last on each
	disk    map[record.Commitment]*judge.Grounds
	duties  []kernel.Duty // for the next block
	out     strings.Builder

	foreseen []kernel.Duty // just after that block
}

func newStage(template string, slots int) *stage {
	s := &stage{
		slots: slots, terms: must(must(contract.Parse([]byte(template))).Bind(nil)),
		pages: map[string]source.Page{}, listed: map[string]time.Time{}, slips: map[string]string{}, matters: map[record.HearingID]*kernel.Matter{},
		logged: map[record.HearingID]record.Commit{}, votes: map[record.HearingID]contract.Vote{}, disk: map[record.Commitment]*judge.Grounds{},
	}
	s.restart()
	return s
}

func (s *stage) restart() {
	recall := func(_ record.HearingID, c record.Commitment) *judge.Grounds { return s.disk[c] }
	s.judge = judge.New(judge.Config{Self: self, Secret: secret, Slots: s.slots, Recall: recall})
	s.fetches, s.cancelled, s.calls, s.wakeAt = nil, nil, map[time.Duration][]*judge.Call{}, time.Time{}
	s.judge.OnTick(s.now())
	if said := s.judge.Ready().Records.Health; !slices.Equal(said, []record.Health{{Slots: uint16(min(s.slots, 1<<16-1))}}) {
		panic(fmt.Sprint("a judge should begin by saying how many slots it has, and said ", said))
	}
}

func (s *stage) now() time.Time { return epoch.Add(s.clock) }

// hallClock is never zero, as a real one is not by the time that it calls a hearing.
func (s *stage) hallClock() certificate.Clock { return time.Minute + s.clock }

func (s *stage) printf(format string, args ...any) {
	fmt.Fprintf(&s.out, "%4.1fs %s\n", s.clock.Seconds(), fmt.Sprintf(format, args...))
}

// list prints the things that the judge asks for in one breath, if any.
func (s *stage) list(verb string, things []string) {
	if len(things) > 0 {
		s.printf("%s %s", verb, strings.Join(things, " "))
	}
}

func long(address string) string {
	site, path, _ := strings.Cut(address, "/")
	return "http://" + site + ".example/" + cmp.Or(path, "kessa")
}

func short(url string) string {
	return strings.TrimSuffix(strings.Replace(strings.TrimPrefix(url, "http://"), ".example", "", 1), "/kessa")
}

func (s *stage) advance(d time.Duration) {
	for range d / step {
		s.judge.OnDuties(s.now(), s.hallClock(), s.duties)
		s.judge.OnForeseen(s.now(), s.foreseen)
		s.duties, s.foreseen = nil, nil
		for s.take(s.judge.Ready()) {
		}
		s.clock += step
		s.deliver()
	}
}

func (s *stage) take(work judge.Work) (more bool) {
	var fetched, read, cancelled []string
	for _, f := range work.Fetches {
		fetched, s.fetches = append(fetched, short(f.URL)), append(s.fetches, f)
	}
	for _, c := range work.Calls {
		due := s.clock + latency
		if c.Reads() && short(c.Page.URL) == s.slow {
			due, s.slow = s.clock+5*latency, ""
		} else if s.failure != nil {
			due = s.clock + step
		}
		read, s.calls[due] = append(read, describe(c)), append(s.calls[due], c)
	}
	for _, c := range work.Cancels {
		for due, calls := range s.calls {
			s.calls[due] = slices.DeleteFunc(calls, func(other *judge.Call) bool { return other == c })
		}
		cancelled, s.cancelled = append(cancelled, describe(c)), append(s.cancelled, c)
	}
	for _, hearing := range work.Renumbered {
		s.printf("h%d takes over the bill of a foreseen hearing", hearing.To)
	}
	s.list("fetch", fetched)
	s.list("ask", read)
	s.list("cancel", cancelled)
	for _, g := range work.Grounds {
		s.disk[g.Commitment] = g
	}
	s.tell(work.Records)
	s.wakeAt = work.WakeAt
	for _, c := range work.Chores {
		c.Do()
		s.judge.OnDone(s.now(), c)
	}
	return len(work.Chores) > 0
}

func describe(c *judge.Call) string {
	switch {
	case c.Template == nil:
		return "(probe)"
	case !c.Reads():
		return c.Judgment.Proposed + "=" + c.Judgment.Own + "?"
	case c.Repair != "":
		return short(c.Page.URL) + "(repair)"
	}
	return short(c.Page.URL)
}

func (s *stage) tell(said record.Records) {
	for _, c := range said.Commits {
		if s.logged[c.Hearing].Hidden == nil {
			s.logged[c.Hearing] = c
		}
		voter := s.matters[c.Hearing].Voter(self)
		salt, _ := c.FindSalt(secret, voter)
		vote, _ := c.Open(voter, salt)
		if m := s.matters[c.Hearing]; m.Offered != nil {
			s.printf("h%d commits to texts %0*b", c.Hearing, len(m.Offered), vote[0])
		} else {
			s.votes[c.Hearing] = must(m.Case.Template().UnpackVote(vote))
			s.printf("h%d commits to %s", c.Hearing, ruled(m.Case, s.votes[c.Hearing]))
		}
	}
	for _, r := range said.Reveals {
		_, opens := s.logged[r.Hearing].Open(s.matters[r.Hearing].Voter(self), r.Salt)
		s.printf("h%d reveals the right salt: %t", r.Hearing, opens)
		if r.Explanation != nil {
			for _, e := range r.Explanation.Evidence {
				s.printf("  source %d %s %q cut: %t", e.Source, short(e.Address), e.Passage, e.Cut)
			}
			s.tellGaps(r.Explanation.Gaps)
		}
	}
	for _, e := range said.Excuses {
		s.printf("h%d is excused: %s", e.Hearing, e.Trouble)
		s.tellGaps(e.Gaps)
	}
	for _, h := range said.Health {
		s.printf("trouble: %s, backlog: %s", h.Trouble, h.Backlog)
	}
}

func (s *stage) tellGaps(gaps []record.Gap) {
	for _, gap := range gaps {
		s.printf("  site %d %s: %s", gap.Site, short(gap.Address), gap.Cause.Code())
	}
}

// ruled says what a first hearing's count would make of a vote.
func ruled(c *contract.Case, vote contract.Vote) string {
	r := must(c.RuleVote(vote, nil, true))
	told := r.Shown.String()
	switch {
	case r.Waits:
		return "a vote that needs another site"
	case r.Ruling.Award > 0:
		told += ", which pays"
	}
	if vote.Without() != contract.NoLink {
		told += ", without a link"
	}
	return told
}

func (s *stage) deliver() {
	fetches := s.fetches
	s.fetches = nil
	for _, f := range fetches {
		s.judge.OnFetched(s.now(), f, new(s.serve(f.Request)))
	}
	for _, c := range s.calls[s.clock] {
		reply, err := s.think(c)
		s.judge.OnAnswered(s.now(), c, reply, err)
	}
	for _, c := range s.cancelled {
		s.judge.OnAnswered(s.now(), c, judge.Reply{}, context.Canceled)
	}
	s.cancelled = nil
	delete(s.calls, s.clock)
	if !s.wakeAt.IsZero() && !s.wakeAt.After(s.now()) {
		s.judge.OnTick(s.now())
	}
}

// serve finds no page where none was set. A site's feed lists those under its /news that are not unlisted.
func (s *stage) serve(r source.Request) source.Page {
	page, known := s.pages[short(r.URL)]
	switch {
	case s.webDown:
		return source.Failed(r.URL, source.Unreachable, "")
	case known && page.URL != r.URL:
		return s.serve(source.Request{URL: page.URL})
	case known:
		return page
	case !r.List:
		return source.Page{URL: r.URL, Outcome: source.Missing}
	}
	feed := source.Page{URL: r.URL, Outcome: source.Read}
	for _, address := range slices.Sorted(maps.Keys(s.pages)) {
		if p := s.pages[address]; source.Site(long(address)) == feed.Site() && p.Detail != "unlisted" {
			feed.Entries = append(feed.Entries, source.Entry{URL: long(address), Title: p.Headline, Date: s.listed[address]})
		}
	}
	return feed
}

// think reads a page such as "53 storm", "over 48", "regatta" or "gibberish". Texts are equivalent if they begin alike.
func (s *stage) think(c *judge.Call) (judge.Reply, error) {
	text, about := c.Page.Text, short(c.Page.URL)
	if !c.Reads() {
		text, about = c.Judgment.Proposed, "judgment"
	}
	slip, slips := s.slips[about]
	if slips {
		text = slip
		delete(s.slips, about)
	}
	switch {
	case s.failure != nil:
		return judge.Reply{}, s.failure
	case !c.Reads() && text != "crash" && text != "rejected":
		return judge.Reply{Yes: c.Template != nil && c.Judgment.Proposed[0] == c.Judgment.Own[0] != slips}, nil
	case text == "gibberish":
		return judge.Reply{}, fmt.Errorf("%w: no JSON", judge.ErrMalformed)
	case text == "rejected":
		return judge.Reply{}, judge.ErrRejected
	case text == "withdrawn":
		return judge.Reply{Answer: contract.NothingReported, Disputed: true}, nil
	case text == "crash":
		return judge.Reply{}, errors.New("HTTP 500")
	}
	answer, err := c.Template.ParseAnswer(answerOf(text))
	if err != nil {
		return judge.Reply{Answer: contract.NothingReported}, nil
	}
	return judge.Reply{Answer: answer, Passage: text}, nil
}

func answerOf(text string) []byte {
	hours, cause, _ := strings.Cut(text, " ")
	if _, err := strconv.Atoi(hours); err != nil {
		hours, cause = text, ""
	}
	return fmt.Appendf(nil, `{"hours": %q, "cause": %q}`, hours, cmp.Or(cause, "storm"))
}
