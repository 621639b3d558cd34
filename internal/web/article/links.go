package article

import (
	"bytes"
	"cmp"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/internal/web/date"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

const (
	maxLinks = 10_000
	maxBase  = 1024 // bytes, which every address would repeat
)

// Links returns what an index or a page of search results lists, in order. An
// entry's summary and date come from the largest part that leads to no other title.
// Links in menus and in readers' comments are left out.
func Links(page []byte, address *url.URL) (source.Page, error) {
	o, err := outlineOf(page, false)
	if err != nil {
		return source.Page{}, err
	}
	defer o.release()
	chosen := o.choose()
	base, err := address.Parse(o.head.base)
	if err != nil || len(o.head.base) > maxBase {
		base = address
	}
	titles := o.titlesUnder()
	var (
		entries  []source.Entry
		doubted  = map[int]listDate{} // by entry
		headings int
	)
	for _, k := range o.links[:min(len(o.links), maxLinks)] {
		to, err := base.Parse(strings.TrimSpace(string(k.address)))
		if err != nil || o.parts[k.part].within&(aside) != 0 {
			continue
		}
		entry, when := o.entryOf(k, to.String(), titles)
		if when.trust == inDoubt {
			doubted[len(entries)] = when
		} else {
			entry.Date, entry.Changed = when.date, when.isUpdate
		}
		entries, headings = append(entries, entry), headings+min(titles[k.part], 1)
	}
	if 2*len(doubted) > headings || len(doubted) >= source.FullList { // That is how this list dates its entries.
		for i, when := range doubted {
			entries[i].Date, entries[i].Changed = when.date, when.isUpdate
		}
	}
	// A script that has yet to fill a list leaves only short links, such as "Home".
	text := o.write(o.headlineText(), chosen)
	err = o.obstacle(page, Article{Headline: o.headlineText(), Text: text})
	if err != nil && (err != source.EmptyShell || titles[0] == 0) {
		return source.Page{}, err
	}
	foundNone := slices.ContainsFunc(chosen, func(l line) bool {
		return !l.isLink() && o.around(l)&teaser == 0 && noResults.Match(bytes.ToLower(o.textOf(l))) // and not "Talks bring no results"
	}) || noResults.MatchString(strings.ToLower(o.headlineText()))
	echoes := !foundNone && repeatsSearch(text, address)
	return source.Page{
		Entries: entries, Cut: o.cut || len(o.links) > maxLinks, Loose: !foundNone && !echoes, Echoes: echoes, Denies: foundNone && titles[0] > 0,
	}, nil
}

var noResults = regexp.MustCompile(`\b(no|0) (search )?(results|matches|articles|stories)\b|nothing (was )?found|did not match any|` +
	`keine (ergebnisse|treffer)|aucun résultat|sin resultados|nenhum resultado|nessun risultato|ничего не найдено`)

// repeatsSearch reports whether a page's text has what was looked for.
func repeatsSearch(text string, address *url.URL) bool {
	const shortest = 3
	sought := source.Sought(address)
	return len(sought) >= shortest && strings.Contains(strings.ToLower(text), strings.ToLower(sought))
}

// titlesUnder counts, for each part, the links in it that are long enough to be titles.
func (o *outline) titlesUnder() []int {
	titles := make([]int, len(o.parts))
	var last []byte
	for _, k := range o.links {
		isTitle := k.to-k.from >= minTitle || o.parts[k.part].within&inHeading != 0
		if isTitle && !bytes.Equal(k.address, last) && o.parts[k.part].within&(aside) == 0 {
			titles[k.part], last = 1, k.address
		}
	}
	for i := len(o.parts) - 1; i > 0; i-- {
		titles[o.parts[i].parent] += titles[i]
	}
	return titles
}

func (o *outline) entryOf(k link, address string, titles []int) (entry source.Entry, when listDate) {
	const maxLines, maxSummary = 8, 1000
	entry = source.Entry{URL: address, Title: o.textBetween(k.from, min(k.to, k.from+maxHeadline))}
	item := &o.parts[k.part]
	if titles[k.part] == 0 {
		return entry, when
	}
	for item.parent > 0 {
		parent := &o.parts[item.parent]
		if titles[item.parent] > 1 || parent.to-parent.from > maxLines || parent.holds(o.headline) {
			break
		}
		item = parent
	}
	var summary []string
	for _, l := range o.lines[min(item.from, item.to):min(item.to, item.from+maxLines)] {
		if other := o.listDateOf(l, k); when.trust == noDate || when.trust < ofNames && other.trust == ofStamp {
			when = other
		}
		if text := o.textBetween(l.from, min(l.to, l.from+maxSummary)); text != entry.Title && !l.isStamp {
			summary = append(summary, text)
		}
	}
	entry.Summary = strings.Join(summary, " ")
	return entry, when
}

// A listDate is what one line says of when an entry was published.
type listDate struct {
	date     time.Time
	isUpdate bool
	trust    trust
}

// An entry's first date stands, unless it may be of something else and a later line is plainly the dateline.
type trust uint8

const (
	noDate  trust = iota
	inDoubt       // it is in the title, or is a guess, so it may be the day of something else
	ofLine        // it is of an update, or a line has it among other words
	ofNames       // a line has only names beside it
	ofStamp       // a line tells nothing else, or begins as a byline does
)

func (o *outline) listDateOf(l line, title link) listDate {
	when, _ := o.dateline(l)
	if when.IsZero() {
		return listDate{}
	}
	text := o.textOf(l)
	if l.from < title.to && title.from < l.to && !l.isStamp {
		beside := o.textBetween(l.from, title.from) + " " + o.textBetween(title.to, l.to)
		switch own := cmp.Or(date.Find(l.datetime), date.Find(beside)); {
		case own.Equal(when) || !own.IsZero() && !hasProse([]byte(beside)):
			when, text = own, []byte(beside)
		case anyWord(text, strayWords):
			return listDate{trust: ofLine} // It dates nothing, nor may a summary in its stead.
		default:
			return listDate{when, anyWord(text, updateWords), inDoubt}
		}
	}
	first, _, _ := bytes.Cut(bytes.TrimSpace(text), []byte(" "))
	switch isUpdate, isStamp := anyWord(text, updateWords), l.isStamp || anyWord(first, bylineWords); {
	case !isStamp && anyWord(text, strayWords):
		return listDate{when, isUpdate, inDoubt}
	case isUpdate:
		return listDate{when, true, ofLine}
	case isStamp:
		return listDate{when, false, ofStamp}
	case hasProse(text):
		return listDate{when, false, ofLine}
	}
	return listDate{when, false, ofNames}
}

// textBetween may span lines, which the outline keeps with a space between.
func (o *outline) textBetween(from, to int) string {
	to = min(to, len(o.text))
	return tidy(bytes.ToValidUTF8(o.text[min(from, to):to], nil))
}
