package judge

import (
	"bytes"
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// A site is one owner's pages on a subject. However many they are, it has one voice.
//
// A mistake in hearing it is made by all honest validators alike, so no count can catch it. Hence two rules.
// A report stands only if every page that may be later was read, and says nothing else. And silence
// must be shown: a site is silent only if all that it offers on the subject was read.
type site struct {
	name   string
	named  bool // the template has a source on it
	pages  []*page
	reach  contract.Reach // of its lists
	chosen bool           // the model is to read it, whatever that costs
	voice  voice
}

// A voice is what a page or a site says, or why that is not known.
type voice struct {
	state   state
	answer  contract.Answer // of a report
	passage string
	partial string // what a page states that gives no whole answer
	page    *page
	call    *Call          // that it waits for, if any
	trouble record.Trouble // why it is unavailable
	balked  bool           // the model was reached, and rejected the page or made no sense of it
}

type state uint8

const (
	fetching  state = iota
	unfetched       // an article that is fetched only if its turn comes
	unread          // it has been fetched, but no model has been asked
	reading
	reports
	silent
	unavailable
)

var unreadable = voice{state: unavailable, trouble: record.NoPages}

// site returns the task's site of a name, which it adds if need be.
func (t *task) site(name string) *site {
	i := slices.IndexFunc(t.sites, func(s *site) bool { return s.name == name })
	if i < 0 {
		i, t.sites = len(t.sites), append(t.sites, &site{name: name})
	}
	return t.sites[i]
}

// trusts reports whether another's list, or its own, may say what a site has published.
func (s *site) trusts(lister string) bool { return lister == s.name || !s.named }

// A rank says where a page stands among its site's, from the latest backward.
type rank uint8

const (
	live      rank = iota // the template names it, and it has no date, or one from long before, so it is as of now
	mayBeLate             // it was not read, and nothing says that it is old
	dated
	timeless // it has nothing to say
	hearsay  // another site's word, which must not take this one's voice
)

func (t *task) rank(s *site, p *page) rank {
	wasRead := p.reading != nil
	switch {
	case p.restsOnList() && p.lister != s.name && (wasRead || s.named), p.kind == linked && wasRead && p.fetch.site != s.name:
		return hearsay
	case p.kind == named && (p.date().IsZero() || t.brief.Articles != nil && t.brief.Articles.Early(p.date())):
		return live
	case !p.date().IsZero() && !p.isList():
		return dated
	case p.plain.state == silent:
		return timeless
	}
	return mayBeLate
}

// mayFollow reports whether a page may be later than another that is sorted before it, for all that their dates show.
func (t *task) mayFollow(s *site, p, other *page) bool {
	_, latest := p.span()
	earliest, _ := other.span()
	if other.restsOnList() && other.changed {
		earliest = time.Time{} // A report that is touched after its correction is still the older.
	}
	isNoEarlier := func(date time.Time) bool {
		if isBare(date) && isBare(earliest) || p.showsOnlyItsDay() && other.showsOnlyItsDay() { // A site's days are all of one zone.
			return !date.Before(earliest) || date.Equal(earliest.Truncate(day)) || isBare(date) && dayOf(date).Equal(dayOf(earliest))
		}
		_, end := inAnyZone(date)
		start, _ := inAnyZone(earliest)
		return !end.Before(start)
	}
	switch own, others := t.rank(s, p), t.rank(s, other); {
	case own == others: // A page that the template names is kept up to date.
		return own == live || isNoEarlier(latest) || p.kind == named && other.isArticle() && isNoEarlier(p.fetch.got.Modified)
	case own == hearsay && others == dated: // The list on whose word it rests may be the site's own.
		return p.restsOnList() && s.trusts(p.lister) && isNoEarlier(latest)
	}
	return false
}

// doesWithout reports whether an appeal goes on without a link that it could not read. It must in the
// end, or a link that hangs could void any answer. But it does without one that honest seats have read
// only if its site still says that there is no such page: pages vanish, and only a report overturns a report.
// An article that its list has dropped is like a link in both.
func (j *Judge) doesWithout(t *task, p *page) bool {
	isGone := p.fetch.got.Outcome == source.Missing && !source.Moved(p.fetch.URL, p.fetch.got.URL)
	wasRead := t.reliesOn(p) || p.dropped && p.lead.read
	return (p.kind == linked || p.dropped) && j.hasWaited(t, p) && !p.fetch.inLine() && (isGone || !wasRead)
}

// hasWaited reports whether a task is an appeal that has waited as long as it may for a page whose fault may pass.
func (j *Judge) hasWaited(t *task, p *page) bool { return t.Appeal && j.hasTriedUntil(t.LinksDue, p) }

func (j *Judge) hasTriedUntil(due certificate.Clock, p *page) bool {
	isRecent := p.fetch.began >= due-2*shelfLife // The seat may have stood in the model's queue since.
	return j.clock >= due && isRecent
}

// hear returns a site's latest report. One that rests on a link alone needs the lists on other sites, since any may have its correction.
func (j *Judge) hear(t *task, s *site) voice {
	isComing := func(p *page) bool { return !p.opened && (p.fetch.got.Reason == 0 || !j.doesWithout(t, p)) }
	if slices.ContainsFunc(s.pages, isComing) {
		return voice{state: fetching}
	}
	slices.SortStableFunc(s.pages, func(a, b *page) int {
		return cmp.Or(cmp.Compare(t.rank(s, a), t.rank(s, b)), b.date().Compare(a.date()))
	})
	latest := j.latestOf(t, s, s.pages)
	if latest.state != reports || latest.page.kind != linked {
		return latest
	}
	switch t.strayLists(s) {
	case fetching:
		return voice{state: fetching}
	case silent:
		return latest
	}
	own := j.latestOf(t, s, slices.DeleteFunc(slices.Clone(s.pages), (*page).isArticle))
	if own.state == silent || own.state == reports && t.conflict(own, latest) {
		return unreadable
	}
	return own
}

// latestOf has some of a site's pages read from the latest backward, and none that is surely older than one that reports.
func (j *Judge) latestOf(t *task, s *site, pages []*page) voice {
	var (
		latest   voice    // the first report
		partials []string // from the pages that may be later
		skimmed  []skim   // the links among those that loaded, but gave no voice
	)
	for _, p := range pages {
		if !p.opened || latest.page != nil && !t.mayFollow(s, p, latest.page) {
			continue
		}
		v := j.say(t, s, p)
		if (v.balked || p.reading != nil && v.trouble == record.NoPages) && t.isNewLink(p) {
			sk := j.skim(t, s, p, v)
			if !sk.complete || !j.doesWithout(t, p) {
				return sk.voice
			}
			skimmed = append(skimmed, sk)
			continue
		}
		v.page = p
		if v.partial != "" {
			partials = append(partials, v.partial)
		}
		switch {
		case v.state == silent, v.state == unavailable && v.trouble == record.NoPages && j.doesWithout(t, p):
		case v.state != reports:
			return v
		case latest.page == nil:
			latest = v
		case t.conflict(latest, v):
			return unreadable // Either may be the correction.
		}
	}
	for _, sk := range skimmed {
		if t.mayCorrect(sk, latest) {
			return sk.voice
		}
	}
	switch {
	case latest.page == nil && (s.reach == contract.HasGaps || (s.reach == contract.RolledOver || s.reach == contract.Blind) && !t.Appeal):
		return unreadable // An appeal has what was cited before the feeds rolled over. Or waiting for that would void any answer.
	case latest.page == nil && slices.ContainsFunc(partials, t.isNearlyWhole):
		return unreadable // It says that the thing happened, and how, so its site is not silent.
	case latest.page == nil:
		return voice{state: silent}
	case slices.ContainsFunc(partials, func(partial string) bool { return t.contradicts(partial, latest, t.conflict) }):
		return unreadable
	}
	return latest
}

// isNewLink reports whether an appeal has a page as a link that no honest seat is known to have relied on.
func (t *task) isNewLink(p *page) bool { return t.Appeal && p.kind == linked && !t.reliesOn(p) }

// say returns what one page says, and sets about finding out if need be.
func (j *Judge) say(t *task, s *site, p *page) voice {
	switch {
	case p.reading != nil:
		return j.read(t, s, p)
	case p.plain.state == unfetched:
		j.fetchMore(t, s)
		return voice{state: fetching}
	}
	return p.plain
}

// read returns what the model makes of a page. If the rest of it may be either a correction
// or a reader's post, it must say the same with that and without.
func (j *Judge) read(t *task, s *site, p *page) voice {
	own := j.ask(t, s, p, p.reading)
	if p.whole == nil || own.state != reports && own.state != silent {
		return own
	}
	differ := t.conflict
	if t.isNewLink(p) {
		differ = t.differ
	}
	switch whole := j.ask(t, s, p, p.whole); {
	case whole.state != reports && whole.state != silent:
		return whole
	case whole.state != own.state, own.state == reports && differ(own, whole):
		return unreadable
	case own.state == silent:
		own.partial = cmp.Or(whole.partial, own.partial)
	}
	return own
}

// ask returns what one reading says. A call that another hearing is paying for is taken unasked.
func (j *Judge) ask(t *task, s *site, p *page, q *query) voice {
	c := j.nth(q, 0)
	if c.phase == idle && !s.chosen {
		return voice{state: unread}
	}
	j.calls.await(t, c)
	// Where one site decides alone, no other could show up a slip.
	if c.phase != failed && (t.look >= thrice || t.brief.Quorum == 1 || t.isPrimary(s)) {
		c = j.bestOfThree(t, q)
	}
	switch {
	case c == nil || !c.over():
		return voice{state: reading, call: c}
	case c.phase == failed:
		return voice{state: unavailable, trouble: c.trouble, balked: c.isSetAside()}
	case c.reply.Answer.Inconclusive() == "":
		return voice{state: reports, answer: c.reply.Answer, passage: c.reply.Passage}
	case p.fetch.got.Cut || p.suspect || c.reply.StandIn: // What it does not mention may be in the rest, or on the real page.
		return voice{state: unavailable, trouble: record.NoPages, partial: c.reply.Partial}
	}
	return voice{state: silent, partial: c.reply.Partial}
}

func (t *task) isNearlyWhole(partial string) bool {
	return t.Case.Template().LacksOnlyConditional([]byte(partial))
}

// conflict reports whether two reports of one site cannot both stand. An appeal knows its policy, under which 47 hours is not 49
// if only one of them pays. Two that both pay may stand, or under a graded award any second figure would void a claim.
func (t *task) conflict(a, b voice) bool {
	return !t.Case.Alike(a.answer, b.answer) || t.canRuleApart(a, b) && (t.ruling(a).Award > 0) != (t.ruling(b).Award > 0)
}

// differ reports whether either of two reports may correct the other, by however little.
func (t *task) differ(a, b voice) bool {
	return !t.Case.Alike(a.answer, b.answer) || t.canRuleApart(a, b) && t.ruling(a) != t.ruling(b)
}

// canRuleApart reports whether two reports' rulings may be compared. Two readings of one passage differ only by the model's slip.
func (t *task) canRuleApart(a, b voice) bool {
	return t.Appeal && a.passage != b.passage && !bytes.Equal(a.answer.JSON(), b.answer.JSON())
}

func (t *task) ruling(v voice) contract.Ruling {
	r, _ := t.Case.Rule(t.Case.Template().AsQuoted(v.answer, v.passage)) // What the contract fails on is awarded nothing.
	return r
}

// contradicts reports whether the fields that a later page states would make another answer of a report.
func (t *task) contradicts(partial string, report voice, differ func(a, b voice) bool) bool {
	corrected, ok := t.amended(report.answer, partial)
	return !ok || differ(report, voice{answer: corrected})
}

// amended returns a report with the fields that half an answer states.
func (t *task) amended(report contract.Answer, partial string) (_ contract.Answer, ok bool) {
	var fields, stated map[string]json.RawMessage
	if json.Unmarshal([]byte(report.JSON()), &fields) != nil || json.Unmarshal([]byte(partial), &stated) != nil {
		return contract.Answer{}, false
	}
	maps.Copy(fields, stated)
	merged, _ := json.Marshal(fields) // They were decoded from JSON.
	corrected, err := t.Case.Template().ParseAnswer(merged)
	return corrected, err == nil
}
