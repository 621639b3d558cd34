package contract

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/tallyhall/tallyhall/internal/sha"
)

// maxLinks bounds the links of one case: those that were cited, and those of every appeal.
const maxLinks = 64

// A Subject names what validators are asked to find out. Questions with the same
// Key get the same answer from a seat, whatever their thresholds and payouts.
type Subject struct {
	Key   [16]byte // of the template, the prompt, the sources, the links and all else that a seat's answer depends on
	Pages [16]byte // of the sources alone
}

// A MarkedSubject also has a mark for each source's address. The marks are never saved, so they are always taken from the case.
type MarkedSubject struct {
	Subject
	Marks [maxSources]PageMark
}

// A PageMark stands for an address, where it does no great harm to take one for another.
type PageMark [4]byte

var briefs = sync.Pool{New: func() any { return new(Brief) }}

// Subject returns the case's subject. It fails if [Case.Brief] would.
func (c *Case) Subject() (Subject, error) {
	marked, err := c.MarkedSubject()
	return marked.Subject, err
}

// MarkedSubject is [Case.Subject], with the marks. Links do not change those.
func (c *Case) MarkedSubject() (MarkedSubject, error) {
	if c.subject != nil {
		return *c.subject, nil
	}
	return c.subjectUnder(&c.template.digest)
}

// subjectUnder takes the digest that stands for the template.
func (c *Case) subjectUnder(template *[32]byte) (MarkedSubject, error) {
	t, s := c.template, c.scope()
	b := briefs.Get().(*Brief)
	defer briefs.Put(b)
	*b = Brief{Sources: b.Sources[:0], Voices: b.Voices[:0], readings: b.readings[:0]}
	if err := c.brief(b, s); err != nil {
		return MarkedSubject{}, err
	}
	text := make([]byte, 0, 1024)
	var marks [maxSources]PageMark
	for i, address := range b.Sources {
		digest := sha.Sum(append(text[len(text):], address...), nil)
		marks[i] = PageMark(digest[:])
		text = appendCounted(appendCounted(text, address), b.readings[i].request.Select.Path)
		text = append(text, b.readings[i].declared...)
	}
	for _, r := range b.outlying {
		text = append(text, r.declared...)
	}
	pages := sha.Sum(text, nil)

	text = append(append(append(text[:0], pages[:]...), template[:]...), byte(b.Quorum))
	for i := range b.readings {
		text = append(text, byte(slices.Index(t.sources, b.readings[i].group)))
	}
	if b.Primary != "" {
		text = appendCounted(text, b.Primary)
	}
	isBeside := func(address string) bool { return address != b.PrimaryList && SiteOf(address) == b.Primary }
	if b.PrimaryList != "" && slices.ContainsFunc(b.Sources, isBeside) {
		text = appendCounted(text, b.PrimaryList)
	}
	text = appendTexts(appendCounted(text, b.Prompt), b.Links)
	if a := b.Articles; a != nil {
		text = appendTexts(appendTexts(appendTexts(text, a.Words), a.prefer), a.patterns)
		text = appendTime(appendTime(text, a.declared[0]), a.declared[1]) // The prompt names any period that widens them.
	}
	text = c.args.appendSome(s.terms.params.appendSome(text, t.seatUses.params), t.seatUses.args)
	if t.seatReadsToday {
		text = append(text, c.day()...)
	}
	// What was heard before the earliest moment or the deadline must not answer a question after it.
	for _, p := range []*program{t.earliest, t.deadline} {
		if p == nil {
			continue
		}
		moment, err := p.evalTime(s)
		if err != nil {
			return MarkedSubject{}, err
		}
		if c.asked.Before(moment) {
			moment = time.Time{}
		}
		text = appendTime(text, moment)
	}
	key := sha.Sum(text, nil)
	return MarkedSubject{Subject{Key: [16]byte(key[:]), Pages: [16]byte(pages[:])}, marks}, nil
}

// Course returns what two cases must share, besides their subject on one day, to have the same on every other.
// It is empty if the day has no say in what is asked or where.
func (c *Case) Course() []byte {
	t := c.template
	if !t.briefReadsToday {
		return nil
	}
	return c.args.appendSome(c.scope().terms.params.appendSome(nil, t.subjectUses.params), t.subjectUses.args)
}

func appendTime(b []byte, t time.Time) []byte { return binary.AppendVarint(b, t.Unix()) }

func appendTexts(b []byte, texts []string) []byte {
	b = binary.AppendUvarint(b, uint64(len(texts)))
	for _, text := range texts {
		b = appendCounted(b, text)
	}
	return b
}

// WithLinks returns the same question with more addresses to read. It drops those that
// the template does not admit, those that it reads already, and any after the first 64.
func (c *Case) WithLinks(links []string) *Case { return c.WithArticles(links, nil) }

// WithArticles is [Case.WithLinks], given which of them honest seats have relied on. Their own sites have listed those, so they may have any form,
// and they have room of their own.
func (c *Case) WithArticles(links, relied []string) *Case {
	if c.template.articles == nil || len(links) == 0 {
		return c
	}
	b, err := c.Brief()
	if err != nil {
		return c
	}
	linked := c.copy()
	linked.links = b.Links
	for _, link := range links {
		known := slices.Contains(linked.links, link) || slices.Contains(b.Sources, link)
		isArticle := b.Articles.Admits(link) || slices.Contains(relied, link) && b.Articles.Fits(link)
		if !known && len(linked.links) < maxLinks+len(relied) && isArticle {
			linked.links = append(linked.links, link)
		}
	}
	slices.Sort(linked.links)
	return linked
}
