package judge

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// A site is one owner's pages on a subject. However many they are, it has one voice.
type site struct {
	name   string
	pages  []*page
	chosen bool // the model is to read it, whatever that costs
	voice  voice
}

// A page is a task's hold on one address.
type page struct {
	kind    kind
	source  int // the index of the source that led to it
	fetch   *Fetch
	listed  time.Time       // the date that its list gave it
	lister  string          // and that list's site
	chore   *Chore          // that works out one of the next two
	entries []source.Entry  // those of a list that are on the subject
	mapped  contract.Answer // of data; zero if the mapping failed
	opened  bool            // all that can be done without a model has been
	plain   voice           // what it says, if that takes no model
	reading *query          // otherwise
}

type kind uint8

const (
	named   kind = iota // by the template
	list                // a feed, a sitemap or a search address that the template names
	sublist             // one that such a list names
	found               // an article on either
	linked              // an article that a party added, or that an earlier hearing cited
)

// A voice is what a page or a site says, or why that is not known.
type voice struct {
	state   state
	answer  contract.Answer // of a report
	passage string
	page    *page
	call    *Call          // that it waits for, if any
	trouble record.Trouble // why it is unavailable
}

type state uint8

const (
	fetching state = iota
	unread         // it has been fetched, but no model has been asked
	reading
	reports
	silent
	unavailable
)

var unreadable = voice{state: unavailable, trouble: record.NoPages}

// maxSublists is how many of the lists that a list names are read, the newest first.
const maxSublists = 4

// add has a task fetch an address, unless it has already.
func (j *Judge) add(t *task, request source.Request, p *page) {
	name := source.Site(request.URL)
	i := slices.IndexFunc(t.sites, func(s *site) bool { return s.name == name })
	if i < 0 {
		i, t.sites = len(t.sites), append(t.sites, &site{name: name})
	}
	s := t.sites[i]
	same := func(other *page) bool {
		return other.fetch.Request == request && (p.kind != found || other.kind != linked && (other.kind != found || other.lister == p.lister))
	}
	if slices.ContainsFunc(s.pages, same) {
		return
	}
	p.fetch = j.fetch(t, request)
	s.pages = append(s.pages, p)
}

// openAll looks at the pages that have arrived, awaits the others, and reports whether a list has yet to.
func (j *Judge) openAll(t *task) (listing bool) {
	for again := true; again; { // A list adds pages, which may be on the shelf.
		again, listing = false, false
		for _, s := range t.sites {
			for _, p := range s.pages {
				isList := p.kind == list || p.kind == sublist
				if !p.opened && p.fetch.over() && (p.chore == nil || p.chore.over()) {
					p.plain = j.open(t, p)
					p.opened = p.plain.state != fetching
					again = again || isList && p.opened
				}
				j.fetches.await(t, p.fetch)
				if p.chore != nil {
					j.chores.await(t, p.chore)
				}
				listing = listing || isList && !p.opened
			}
		}
	}
	return listing
}

// open returns what a page says before any model has read it. If that takes a chore, it is called again after.
func (j *Judge) open(t *task, p *page) voice {
	if last := p.fetch.lastRead(); last != nil && last.began >= t.Called {
		p.fetch = last // A page that could not be fetched once more stands as this hearing first found it.
	}
	got, articles := &p.fetch.got, t.brief.Articles
	isList, isArticle := p.kind == list || p.kind == sublist, p.kind == found || p.kind == linked
	isMapped := p.kind == named && t.brief.Mapped(p.source)
	switch {
	case got.Outcome == source.Unavailable:
		return unreadable
	case got.Outcome == source.Missing && isList:
		return unreadable // A feed that has moved says nothing of what its site reports.
	case got.Outcome == source.Missing:
		return voice{state: silent}
	case p.fetch.shed && (isList || isMapped):
		return unreadable
	case isList && p.chore == nil:
		p.chore = newChore(p.fetch, func(got *source.Page) { p.entries = articles.Pick(got.Entries) })
		return voice{state: fetching}
	case isList:
		return j.follow(t, p)
	case isMapped && p.chore == nil:
		p.chore = newChore(p.fetch, func(got *source.Page) { p.mapped, _ = t.Case.Map(p.source, got.Values) })
		return voice{state: fetching}
	case isMapped && p.mapped.IsZero():
		return unreadable
	case isMapped && p.mapped.Inconclusive() == "":
		return voice{state: reports, answer: p.mapped}
	case isMapped:
		return voice{state: silent}
	case p.kind == found && p.date().IsZero():
		return unreadable // It matches the words, but may be about any year.
	case isArticle && (!articles.Admits(got.URL) || !articles.Dated(p.date())):
		return voice{state: silent}
	case got.Cut && got.Headline == "":
		return unreadable // Part of an article may tell its story, but part of a table gives a wrong total.
	}
	today := j.now.UTC().Truncate(24 * time.Hour)
	p.reading = &query{
		form: Call{Template: t.Case.Template(), Prompt: t.brief.Prompt, Today: today, Page: Page{got.URL, got.Text, p.date(), got.Cut}},
		key:  record.Hash("reading", t.asking[:], p.fetch.digest[:], record.Number(uint64(today.Unix()))),
	}
	return voice{state: unread}
}

// date returns when a page was published. A page's own word comes before its
// list's, and when it was last changed counts for nothing: last year's closure
// is not made news by a new advert, or by a sitemap that says so.
func (p *page) date() time.Time { return cmp.Or(p.fetch.got.Published, p.listed) }

// site returns on whose word a page's report rests. If only a list says when it was published, that is
// the list's site, which could otherwise borrow a second voice by listing another's old article as news.
func (p *page) site() string {
	if p.restsOnList() {
		return p.lister
	}
	return p.fetch.site
}

func (p *page) restsOnList() bool { return p.kind == found && p.fetch.got.Published.IsZero() }

// follow fetches what a list has on the subject. The list itself reports nothing.
func (j *Judge) follow(t *task, p *page) voice {
	got, articles := &p.fetch.got, t.brief.Articles
	for _, entry := range p.entries {
		j.add(t, source.Request{URL: entry.URL}, &page{kind: found, source: p.source, listed: entry.Date, lister: p.fetch.site})
	}
	cut, followed := got.Cut, 0
	for _, index := range got.Indexes {
		switch {
		case source.Site(index.URL) != got.Site() || !index.Date.IsZero() && index.Date.Before(articles.From):
		case p.kind == sublist || followed == maxSublists:
			cut = true
		default:
			j.add(t, source.Request{URL: index.URL, List: true}, &page{kind: sublist, source: p.source})
			followed++
		}
	}
	if cut {
		return unreadable
	}
	return voice{state: silent}
}

// hear returns a site's latest report. It has the pages read from the latest
// backward, and none after the first that reports.
func (j *Judge) hear(t *task, s *site) voice {
	if slices.ContainsFunc(s.pages, func(p *page) bool { return !p.opened }) {
		return voice{state: fetching}
	}
	hearsay := func(p *page) int { // comes last, so that another site's list cannot take this one's voice
		if p.restsOnList() && p.lister != s.name {
			return 1
		}
		return 0
	}
	slices.SortStableFunc(s.pages, func(a, b *page) int { return cmp.Or(hearsay(a)-hearsay(b), b.date().Compare(a.date())) })
	otherwise := voice{state: silent}
	for _, p := range s.pages {
		v := p.plain
		if p.reading != nil {
			v = j.read(t, s, p)
		}
		v.page = p
		switch {
		case v.state == silent:
		case v.trouble == record.NoPages && p.kind == linked && t.Appeal: // Or a link that hangs could void any answer.
		case v.state == unavailable && v.trouble == record.NoPages && !p.fetch.got.MayReturn():
			otherwise = v // It may never be readable, so an earlier report has to do.
		default:
			return v
		}
	}
	return otherwise
}

// read returns what the model makes of a page. A call that another hearing is paying for is taken unasked.
func (j *Judge) read(t *task, s *site, p *page) voice {
	c := j.nth(p.reading, 0)
	if c.phase == idle && !s.chosen {
		return voice{state: unread}
	}
	j.calls.await(t, c)
	// Where one site decides alone, no other could show up a slip.
	if c.phase != failed && (t.look >= thrice || t.brief.Quorum == 1 || t.isPrimary(s)) {
		c = j.bestOfThree(t, p.reading)
	}
	switch {
	case c == nil || !c.over():
		return voice{state: reading, call: c}
	case c.phase == failed:
		return voice{state: unavailable, trouble: c.trouble}
	case c.reply.Answer.Inconclusive() == "":
		return voice{state: reports, answer: c.reply.Answer, passage: c.reply.Passage}
	case p.fetch.got.Cut:
		return unreadable // What it does not mention may be in the rest.
	}
	return voice{state: silent}
}

// A tally is what is said by the sites on which a task's answer depends.
type tally struct {
	sites   []*site
	quorum  int
	reports []voice // one for each site, counted after redirects
	count   [unavailable + 1]int
	trouble record.Trouble // of a site that is unavailable
}

// hearAll hears the primary site alone, if the template has one, and the others only once that has had nothing to say.
func (j *Judge) hearAll(t *task) tally {
	for i, s := range t.sites {
		if !t.isPrimary(s) {
			continue
		}
		if alone := j.hearEach(t, t.sites[i:i+1], 1); s.voice.state != silent && !s.isBorrowed() {
			return alone
		}
	}
	return j.hearEach(t, t.sites, t.brief.Quorum)
}

func (t *task) isPrimary(s *site) bool { return t.brief.Primary != "" && s.name == t.brief.Primary }

// isBorrowed reports whether a site's report is an article that redirects to another site, which a party may have arranged.
func (s *site) isBorrowed() bool {
	return s.voice.state == reports && s.voice.page.kind != named && s.voice.page.site() != s.name
}

func (j *Judge) hearEach(t *task, sites []*site, quorum int) tally {
	all := tally{sites: sites, quorum: quorum}
	for _, s := range sites {
		s.voice = j.hear(t, s)
		v := s.voice
		if v.state == reports && !all.admit(v) {
			v.state = silent
		}
		all.count[v.state]++
		all.trouble = max(all.trouble, v.trouble)
	}
	return all
}

// admit adds a report, and says whether it is from another site. Of two that have led to the same, the later stands.
func (all *tally) admit(v voice) bool {
	i := slices.IndexFunc(all.reports, func(other voice) bool { return other.page.site() == v.page.site() })
	if i < 0 {
		all.reports = append(all.reports, v)
	} else if v.page.date().After(all.reports[i].page.date()) {
		all.reports[i] = v
	}
	return i < 0
}

func (all *tally) underWay() int { return all.count[fetching] + all.count[reading] }
