package article

import (
	"bytes"
	"net/url"
	"slices"
	"strings"

	"github.com/tallyhall/tallyhall/internal/web/dfa"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

const (
	maxLinks = 10_000
	maxBase  = 1024 // bytes, which every address would repeat
)

// Links returns what an index or a page of search results lists, in order. An
// entry's summary is the largest part that leads to no other title. It has no date: one beside it may be of anything.
// Links in menus and in readers' comments are left out.
func Links(page []byte, address *url.URL) (source.Page, error) {
	o, err := outlineOf(page, source.Request{}, nil)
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
	var entries []source.Entry
	for _, k := range o.links[:min(len(o.links), maxLinks)] {
		to, err := base.Parse(strings.TrimSpace(k.address))
		if err != nil || o.parts[k.part].within&(aside) != 0 {
			continue
		}
		entries = append(entries, o.entryOf(k, to.String(), titles))
	}
	// A script that has yet to fill a list leaves only short links, such as "Home".
	text := o.write(o.headlineText(), chosen)
	err = o.obstacle(page, o.headlineText(), text)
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

var noResults = dfa.MustCompile(`\b(no|0) (search )?(results|matches|articles|stories)\b|nothing (was )?found|did not match any|` +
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
	last := ""
	for _, k := range o.links {
		isTitle := k.to-k.from >= minTitle || o.parts[k.part].within&inHeading != 0
		if isTitle && k.address != last && o.parts[k.part].within&(aside) == 0 {
			titles[k.part], last = 1, k.address
		}
	}
	for i := len(o.parts) - 1; i > 0; i-- {
		titles[o.parts[i].parent] += titles[i]
	}
	return titles
}

func (o *outline) entryOf(k link, address string, titles []int) source.Entry {
	const maxLines, maxSummary = 8, 1000
	entry := source.Entry{URL: address, Title: o.textBetween(k.from, min(k.to, k.from+maxHeadline)), Cut: k.to-k.from > maxHeadline}
	item := &o.parts[k.part]
	if titles[k.part] == 0 {
		return entry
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
		entry.Cut = entry.Cut || l.size() > maxSummary
		if text := o.textBetween(l.from, min(l.to, l.from+maxSummary)); text != entry.Title && !l.isStamp && !l.isButton() {
			summary = append(summary, text)
		}
	}
	entry.Summary = strings.Join(summary, " ")
	return entry
}

// textBetween may span lines, which the outline keeps with a space between.
func (o *outline) textBetween(from, to int) string {
	to = min(to, len(o.text))
	return tidy(strings.ToValidUTF8(string(o.text[min(from, to):to]), ""))
}
