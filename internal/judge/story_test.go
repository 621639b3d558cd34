package judge_test

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/judge"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// TestStories plays the transcripts in testdata/stories. After a change to the
// judge, run it with -rewrite and read the difference. The commands are:
//
//	judge [TEMPLATE] [slots=16]   starts afresh, with a template from testdata
//	sites ADDRESS=PAGE…   a PAGE is hours, (any text), down, walled, paywalled or crowded; an ADDRESS is a, or a/news/x
//	page ADDRESS says=PAGE [day=N] [listed=N] [headline=TEXT] [to=ADDRESS] [cut] [unlisted] [rows=(N,…)] [lists=(ADDRESS,…)] [entries=(ADDRESS,…)] [wait=TIME]
//	web up | down
//	model up | down | busy | rejects | babbles
//	slip ADDRESS=TEXT   the next reading of that page goes so; "slip judgment" turns the next judgment round
//	slow ADDRESS   its next reading takes five seconds
//	sit H [place=kessa] [app=NAME] [question=N] [ago=TIME] [thrifty] [spare] [appeal[=N]] [repeat] [links=(ADDRESS,…)] [due=TIME] [relied=(ADDRESS,…)] [after=H offered=(CAUSE,…)]
//	foresee H [as for sit]   the hearing of an appeal has no number yet
//	again H, reveal H, explain H says=PAGE, release H, restart [emptied], hogs, advance TIME, quietly TIME
//
// Hearings are h1, h2 and so on. It is the 20th of the month. Time passes only with advance.
func TestStories(t *testing.T) {
	datadriven.Walk(t, "testdata/stories", func(t *testing.T, path string) {
		var s *stage
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			commands := []command{{d.Cmd, d.CmdArgs}}
			for line := range strings.Lines(d.Input) {
				verb, args, err := datadriven.ParseLine(strings.TrimSpace(line))
				if err != nil {
					t.Fatal(err)
				}
				commands = append(commands, command{verb, args})
			}
			for _, c := range commands {
				if c.verb == "judge" {
					s = newStage(string(must(os.ReadFile("testdata/"+c.subject()+".yaml"))), c.number("slots", 16))
				} else {
					s.run(t, c)
				}
			}
			defer s.out.Reset()
			return cmp.Or(s.out.String(), "nothing happens")
		})
	})
}

type command struct {
	verb string
	args []datadriven.CmdArg
}

func (c command) subject() string { return c.args[0].Key }

func (c command) find(key string) int {
	return slices.IndexFunc(c.args, func(a datadriven.CmdArg) bool { return a.Key == key })
}

func (c command) has(key string) bool { return c.find(key) >= 0 }

func (c command) values(key string) []string {
	if !c.has(key) {
		return nil
	}
	return c.args[c.find(key)].Vals
}

func (c command) text(key, otherwise string) string {
	return cmp.Or(strings.Join(c.values(key), " "), otherwise)
}

func (c command) number(key string, otherwise int) int {
	return must(strconv.Atoi(c.text(key, strconv.Itoa(otherwise))))
}

func hearing(name string) record.HearingID { return record.HearingID(must(strconv.Atoi(name[1:]))) }

func (s *stage) run(t *testing.T, c command) {
	switch c.verb {
	case "sites":
		for _, arg := range c.args {
			s.pages[arg.Key] = pageOf(arg.Key, c.text(arg.Key, ""))
		}
	case "page":
		s.pages[c.subject()] = s.detailed(c)
	case "web":
		s.webDown = c.subject() == "down"
	case "model":
		s.failure = map[string]error{"down": errors.New("HTTP 503"), "busy": judge.ErrBusy, "rejects": judge.ErrRejected, "babbles": judge.ErrMalformed}[c.subject()]
	case "slip":
		s.slips[c.subject()] = c.text(c.subject(), "")
	case "slow":
		s.slow = c.subject()
	case "foresee":
		m := s.matter(c)
		if m.Appeal {
			m.Hearing = 0
		}
		s.foreseen = append(s.foreseen, kernel.Duty{Kind: kernel.Sit, Matter: m})
	case "sit":
		s.matters[hearing(c.subject())] = s.matter(c)
		fallthrough
	case "again", "reveal", "release":
		kind := map[string]kernel.DutyKind{"reveal": kernel.Reveal, "release": kernel.Release}[c.verb]
		s.duties = append(s.duties, kernel.Duty{Kind: kind, Matter: s.matters[hearing(c.subject())], Spare: c.has("spare"), Explain: true, Commitment: s.logged[hearing(c.subject())].Commitment(), Hidden: s.logged[hearing(c.subject())].Hidden})
	case "explain":
		m := s.matters[hearing(c.subject())]
		revealed := must(m.Case.Template().ParseAnswer(answerOf(c.text("says", ""))))
		s.duties = append(s.duties, kernel.Duty{Kind: kernel.Explain, Matter: m, Explain: true, Revealed: revealed, Commitment: s.logged[m.Hearing].Commitment(), Hidden: s.logged[m.Hearing].Hidden})
	case "restart":
		if c.has("emptied") {
			clear(s.disk)
		}
		s.restart()
	case "hogs":
		s.printf("hogs: %v", s.judge.Hogs())
	case "advance":
		s.advance(must(time.ParseDuration(c.subject())))
	case "quietly":
		before := s.out.String()
		s.advance(must(time.ParseDuration(c.subject())))
		s.out.Reset()
		s.out.WriteString(before + "  ...\n")
	default:
		t.Fatalf("there is no command %q", c.verb)
	}
}

func pageOf(address, says string) source.Page {
	if says == "crowded" { // by the validator's own requests
		return source.Page{URL: long(address), Reason: source.AskedToWait, NoTurn: true}
	}
	if reason := map[string]source.Reason{"down": source.Unreachable, "walled": source.BotWall, "paywalled": source.Paywall}[says]; reason != 0 {
		return source.Failed(long(address), reason, "")
	}
	return source.Page{URL: long(address), Outcome: source.Read, Headline: "Kessa", Text: says}
}

func (s *stage) detailed(c command) source.Page {
	page := pageOf(c.subject(), c.text("says", ""))
	day := func(key string) time.Time { return epoch.AddDate(0, 0, c.number(key, 0)-epoch.Day()) }
	page.URL, page.Cut = long(c.text("to", c.subject())), c.has("cut")
	page.Headline = strings.TrimPrefix(c.text("headline", "Kessa"), "none")
	if c.has("day") {
		page.Stated, s.listed[c.subject()] = page.Stated.Published(source.StampOf(day("day"))), day("day")
	}
	if c.has("listed") {
		s.listed[c.subject()] = day("listed")
	}
	if c.has("wait") {
		page = source.Failed(page.URL, source.AskedToWait, "")
		page.RetryAt = s.now().Add(must(time.ParseDuration(c.text("wait", ""))))
	}
	if c.has("unlisted") {
		page.Detail = "unlisted"
	}
	for _, list := range c.values("lists") {
		page.Indexes = append(page.Indexes, source.Entry{URL: long(list)})
	}
	for _, entry := range c.values("entries") {
		page.Entries = append(page.Entries, source.Entry{URL: long(entry), Title: "Kessa", Date: s.listed[c.subject()]})
	}
	for _, row := range c.values("rows") {
		var value any = row
		if n, err := strconv.ParseFloat(row, 64); err == nil {
			value = n
		}
		page.Values = append(page.Values, map[string]any{"hours": value})
	}
	return page
}

func (s *stage) matter(c command) *kernel.Matter {
	var links []string
	for _, address := range c.values("links") {
		links = append(links, long(address))
	}
	asked := must(s.terms.Ask(fmt.Appendf(nil, `{"place": %q}`, c.text("place", "kessa")))).WithLinks(links)
	called := s.hallClock() - must(time.ParseDuration(c.text("ago", "0s")))
	limits := certificate.Limits{Patience: must(time.ParseDuration(c.text("patience", "1h")))}
	m := &kernel.Matter{
		Hearing: hearing(c.subject()), Case: asked, Asker: &certificate.Question{Owner: c.text("app", "insurer"), Asked: certificate.Moment{Clock: called}, Limits: limits},
		Called: called,
		Appeal: c.has("appeal"), Repeat: c.has("repeat"), Thrifty: c.has("thrifty"),
		Draw: certificate.Draw{Number: hearing(c.text("after", c.subject()))},
	}
	m.LinksDue = called + must(time.ParseDuration(c.text("due", "0s")))
	for _, address := range c.values("relied") {
		m.Relied = append(m.Relied, long(address))
	}
	m.Asker.ID[0] = byte(c.number("question", 0))
	if m.Appeal {
		m.Stage = c.number("appeal", 1)
	}
	for _, cause := range c.values("offered") {
		m.Offered = append(m.Offered, must(asked.Template().ParseAnswer(answerOf("53 "+cause))))
	}
	return m
}

func (s *stage) play(t *testing.T, lines ...string) {
	for _, line := range lines {
		verb, args, _ := datadriven.ParseLine(line)
		s.run(t, command{verb, args})
	}
}

// The kernel releases a hearing's seats when it parks it, and asks those who had committed to reveal once it resumes.
func TestASeatKeepsItsPassagesWhileItsHearingIsParked(t *testing.T) {
	revealed := func(meanwhile string) string {
		s := newStage(string(must(os.ReadFile("testdata/three.yaml"))), 16)
		s.play(t, "sites a=53 b=53 c=53", "sit h1", "advance 2s", meanwhile, "advance 1s")
		s.out.Reset()
		s.play(t, "reveal h1", "advance 1s")
		return s.out.String()
	}
	if parked, usual := revealed("release h1"), revealed("advance 0s"); parked != usual {
		t.Errorf("after parking:\n%s\nwithout:\n%s", parked, usual)
	}
}

// The count waits for a seat that has been killed, and then recalls those that revealed at once.
func TestABusySeatKeepsItsPassagesUntilItIsRecalled(t *testing.T) {
	s := newStage(string(must(os.ReadFile("testdata/three.yaml"))), 16)
	s.play(t, "sites a=53 b=53 c=53", "sit h1", "advance 2s", "reveal h1", "sites a=31 b=31 c=31")
	for wave := range 15 {
		var sit, reveal []string
		for i := range 100 {
			other := 2 + 100*wave + i
			sit, reveal = append(sit, fmt.Sprint("sit h", other)), append(reveal, fmt.Sprint("reveal h", other))
		}
		s.play(t, slices.Concat(sit, []string{"advance 2s"}, reveal)...)
	}
	for _, later := range []string{"advance 0s", "advance 2m"} {
		s.play(t, later, "sit h9999", "advance 2s", "reveal h9999", "advance 1s")
		s.out.Reset()
		s.play(t, "explain h1 says=53", "advance 5s")
		if !strings.Contains(s.out.String(), `"53" cut`) {
			t.Errorf("after %s it gives no passage:\n%s", later, s.out.String())
		}
	}
}

// A seat is recalled only once. Just after a restart it has no page to probe with, and cannot tell its own trouble from the subject's.
func TestARecalledSeatReadsAgainAfterAnOutage(t *testing.T) {
	for _, outage := range [][2]string{{"web down", "web up"}, {"sites a=down b=down c=down", "sites a=53 b=53 c=53"}} {
		s := newStage(string(must(os.ReadFile("testdata/three.yaml"))), 16)
		s.play(t, "sites a=53 b=53 c=53", "sit h1", "advance 2s", "restart emptied", outage[0], "reveal h1", "advance 1s", "explain h1 says=53", "advance 7s", outage[1], "advance 5s")
		if !strings.Contains(s.out.String(), `"53" cut`) {
			t.Errorf("after %q it gives no passage:\n%s", outage[0], s.out.String())
		}
	}
}

// A seat that is called again before its commitment is on the log may commit to another answer. The log keeps the first.
func TestASeatThatCommitsTwiceGivesNoPassageOfItsOtherVote(t *testing.T) {
	for _, meanwhile := range []string{"restart", "release h1"} {
		s := newStage(string(must(os.ReadFile("testdata/three.yaml"))), 16)
		s.play(t, "sites a=53 b=53 c=53", "sit h1", "advance 2s", meanwhile, "advance 20s", "sites a=31 b=31 c=31", "advance 20s", "again h1", "advance 5s", "reveal h1", "advance 1s")
		if out := s.out.String(); strings.Count(out, "commits") != 2 || !strings.Contains(out, "reveals") || strings.Contains(out, `"31" cut`) {
			t.Errorf("after %s:\n%s", meanwhile, out)
		}
	}
}

// If every seat does the same, nobody can show what the pages said.
func TestASeatKeepsItsPassagesThoughItRestartsAndThePagesChange(t *testing.T) {
	s := newStage(string(must(os.ReadFile("testdata/three.yaml"))), 16)
	s.play(t, "sites a=53 b=53 c=53", "sit h1", "advance 2s", "restart", "sites a=31 b=31 c=31", "reveal h1", "advance 1s", "explain h1 says=53", "advance 5s")
	if !strings.Contains(s.out.String(), `"53" cut`) {
		t.Errorf("it gives no passage:\n%s", s.out.String())
	}
}

func TestASeatNeedsNoSiteBeforeTheEarliestMoment(t *testing.T) {
	s := newStage(edited(`three, not_before: timestamp("2030-01-01T00:00:00Z")`), 16)
	s.play(t, "sites a=down b=down c=down", "sit h1")
	s.matters[1].Early, s.matters[1].Case = true, must(contract.Cover{{Terms: s.terms}}.Ask([]byte(`{"place":"kessa"}`), epoch))
	if s.play(t, "advance 2s"); s.out.String() != ` 0.0s h1 commits to {"inconclusive":"too_early"}`+"\n" {
		t.Errorf("it goes:\n%s", s.out.String())
	}
}

func TestASeatRevealsWhichNamedPagesItRead(t *testing.T) {
	s := newStage(string(must(os.ReadFile("testdata/three.yaml"))), 16)
	s.play(t, "sites a=53 c=53", "sit h1", "advance 2s", "restart", "reveal h1")
	s.judge.OnDuties(s.now(), s.hallClock(), s.duties)
	if read := s.judge.Ready().Records.Reveals[0].Read; read != 0b101 {
		t.Errorf("it says that it read the pages %b", read)
	}
}

// A try that comes once a wait is over must ask the site again, or a page that came back in its last seconds is missed.
func TestAnAppealsLastTryDoesNotGoByAnEarlier404(t *testing.T) {
	for name, sit := range map[string]string{
		"a page that nobody has read": "sit h1 appeal ago=25s due=1h links=(a/news/errata,b/news/errata)",
		"a cited article":             "sit h1 appeal due=5s links=(a/news/errata,b/news/errata) relied=(a/news/errata,b/news/errata)",
	} {
		s := newStage(string(must(os.ReadFile("testdata/feeds.yaml"))), 16)
		s.play(t, sit, "advance 3s", "release h1", "page a/news/errata says=31 day=16 unlisted", "page b/news/errata says=31 day=16 unlisted", "advance 3s")
		s.out.Reset()
		s.play(t, "again h1", "advance 3s")
		if !strings.Contains(s.out.String(), `commits to {"hours":31}`) {
			t.Errorf("%s is back, and is not read:\n%s", name, s.out.String())
		}
	}
}

// So no site's words can pay or deny anything, and synonyms make no conflict.
func TestAVoteIsTheSameWhateverWordsTheSitesUse(t *testing.T) {
	var votes []string
	for _, sites := range []string{"a=(53 storm) b=(53 storm) c=(53 storm)", "a=(53 stormy-not-fog) b=(53 storm) c=(53 storms)", "a=(53 storm) b=(53 squall) c=(53 surge)"} {
		s := newStage(edited("causes"), 16)
		if s.play(t, "sites "+sites, "sit h1", "advance 20s"); !strings.Contains(s.out.String(), "which pays") {
			t.Errorf("%s:\n%s", sites, s.out.String())
		}
		votes = append(votes, string(s.terms.Template().PackVote(s.votes[1])))
	}
	if len(slices.Compact(votes)) != 1 {
		t.Errorf("the votes are %q", votes)
	}
}

// The closure under appeal was on the 10th. The feed now begins with another, of the 15th, a day after the question.
func TestASeatLeavesOutWhatBeganAfterTheQuestion(t *testing.T) {
	s := newStage(`
name: spans
args: {place: slug, from: {type: time, default: "1970-01-01T00:00:00Z"}, before: {type: time, default: "9999-01-01T00:00:00Z"}}
sources:
  - data: '"http://a.example/" + args.place'
    select: $[*]
    row: {hours: number, began: time}
    where: args.from <= row.began && row.began < args.before
    answer: {hours: "rows[0].hours", began: "rows[0].began"}
quorum: authority
answer: {hours: number, began: time}
equivalence: {hours: {within: 2}, began: {within: 1h}}
incident: {began: began, within: 72h, from: from, before: before}
award: 'answer.hours > 48.0 ? 1000 : 0'`, 16)
	day := func(n int) string { return epoch.AddDate(0, 0, n-epoch.Day()).Format(time.RFC3339) }
	feed := pageOf("a", "")
	feed.Values = []any{map[string]any{"hours": 3.0, "began": day(15)}, map[string]any{"hours": 53.0, "began": day(10)}}
	s.pages["a"] = feed
	s.play(t, "sit h1 appeal")
	m := s.matters[1]
	m.Case = must(contract.Cover{{Terms: s.terms}}.Ask([]byte(`{"place":"kessa"}`), epoch.AddDate(0, 0, 14-epoch.Day())))
	m.Report = must(m.Case.Template().ParseAnswer(fmt.Appendf(nil, `{"hours":53,"began":%q}`, day(10))))
	if s.play(t, "advance 2s"); !strings.Contains(s.out.String(), `"hours":53`) {
		t.Errorf("it takes the later closure for a correction:\n%s", s.out.String())
	}
}

// Two sites differ a little, and the third is down. A first reading votes, since only a policy's terms can tell whether that matters.
func TestOnlyAReadingThatIsKnownToNeedASiteWaitsForIt(t *testing.T) {
	const pays, needs, waits = "which pays", "needs another site", "is excused: the sources could not be read"
	for _, c := range []struct{ sites, sit, want string }{
		{"a=55 b=56", "due=1h", pays}, {"a=55 b=56", "appeal due=1h", pays},
		{"a=55 b=56", "repeat due=1h", waits}, {"a=55 b=56", "repeat ago=1h due=59m", pays},
		{"a=47 b=49", "due=1h", needs}, {"a=47 b=49", "repeat due=1h", waits}, {"a=47 b=49", "appeal repeat due=1h", waits},
	} {
		s := newStage(edited("three"), 16)
		if s.play(t, "advance 1h", "sites c=down "+c.sites, "sit h1 "+c.sit, "advance 30s"); !strings.Contains(s.out.String(), c.want) {
			t.Errorf("%+v:\n%s", c, s.out.String())
		}
	}
}

// Four sites of five settle the middle. The fifth is down, and is waited for in no kind of hearing.
func TestASiteThatIsDownAndCouldMoveNoMiddleIsNotWaitedFor(t *testing.T) {
	for _, sit := range []string{"sit h1 due=1h", "sit h1 repeat due=1h", "sit h1 appeal due=1h"} {
		s := newStage(edited("five, award: int(answer.hours) * 10"), 16)
		if s.play(t, "sites a=56 b=55 c=55 d=55 e=down", sit, "advance 30s"); !strings.Contains(s.out.String(), `commits to {"hours":55}, which pays`) {
			t.Errorf("%s:\n%s", sit, s.out.String())
		}
	}
}

func TestARestAfterNonsenseDoesNotOutlastThePatience(t *testing.T) {
	s := newStage(edited("three"), 16)
	s.play(t, "sites a=53 b=53 c=53", "model babbles", "sit h1 patience=1m due=30s")
	for range 14 {
		s.play(t, "advance 3s", "release h1", "again h1")
	}
	if s.play(t, "model up", "advance 3s", "release h1", "again h1", "advance 3s"); !strings.Contains(s.out.String(), "which pays") {
		t.Errorf("the model is well, and is not asked:\n%s", s.out.String())
	}
}
