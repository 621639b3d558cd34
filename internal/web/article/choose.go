package article

import (
	"bytes"
	"cmp"
	"regexp"
	"slices"
	"unicode/utf8"
)

// Sizes of text, in bytes.
const (
	minSentence = 60  // a shorter line may be a label
	minArticle  = 700 // with less prose than this in one place, we are unsure which part is the article
	minBrief    = 250
	maxTeaser   = 450
)

// minEntries is how many timed entries make a live blog. An article may have two times of its own.
const minEntries = 3

// choose returns the lines of the article.
//
// Where a page has a body of prose, that is the part which holds it, with whatever
// lies between the headline and there. Any other page, such as a notice, a status
// board or an index, is shown whole but for its clutter.
func (o *outline) choose() []line {
	o.findHeadline()
	o.markComments()
	o.markTeasers()
	o.unwrap()
	whole := o.parts[o.marked()]
	core := o.findCore(whole)
	body, sure := whole, o.isArticle(core)
	if sure && o.isDated() {
		body = o.parts[o.widen(core)]
	}
	if o.headline >= 0 {
		body.from = min(body.from, o.headline)
	}
	var chosen []line
	for i, l := range o.lines {
		isFigures := l.in&inRow != 0 && whole.own != 0 && whole.holds(i)
		if (body.holds(i) || isFigures) && o.belongs(l, sure) || (i < body.to || whole.own != 0 && whole.holds(i)) && o.isBanner(l) {
			chosen = append(chosen, l)
		}
	}
	// A heading with nothing left under it was that of the comments, or of some links.
	for sure && len(chosen) > 1 && chosen[len(chosen)-1].in&inHeading != 0 && chosen[len(chosen)-1].size() < minSentence {
		chosen = chosen[:len(chosen)-1]
	}
	return o.withoutClock(chosen)
}

// isArticle reports whether a part is surely the body of an article. A page that
// gives programs its date has said that it is one, so less prose will do.
func (o *outline) isArticle(core int) bool {
	return o.parts[core].prose >= minArticle && o.headline >= 0 || o.isDated() && o.parts[core].prose >= minBrief
}

func (o *outline) isDated() bool { return o.head.isArticle || !cmp.Or(o.head.published[:]...).IsZero() }

// belongs judges a line that is within the article's bounds.
func (o *outline) belongs(l line, sure bool) bool {
	switch around := o.around(l); {
	case around&comments != 0 || sure && around&teaser != 0:
		return false
	case around&inArticle != 0 && l.timed > 0 && l.size() <= maxStamp:
		return true // An entry of a live blog may have its time in a footer, or beside its author.
	case around&aside != 0:
		return around&(inArticle|furniture) == inArticle && l.in&inRow != 0 && l.linked == 0 // a box of facts
	case sure && around&trimming != 0 && l.in&(inRow|inPre) == 0:
		return false
	case l.isStamp:
		return true
	case around&(inHeader|inArticle|inMain|inBody) == inHeader:
		return isStatement(o.textOf(l)) && !l.isLink() // and not the site's name
	case l.isLink():
		return !sure && (l.size() >= minTitle || l.in&inHeading != 0 || bytes.Count(o.textOf(l), []byte(" ")) > 1) // an index's headline
	}
	return true
}

// isStatement tells words that say something from a name or a label, roughly.
func isStatement(text []byte) bool {
	const words, bytesWithoutSpaces = 4, 24
	return bytes.Count(text, []byte(" ")) >= words-1 || bytes.ContainsAny(text[len(text)-1:], ".!") ||
		len(text) >= bytesWithoutSpaces && text[0] >= utf8.RuneSelf
}

// isBanner finds "Closed until further notice", which may be above the article and overrule it.
func (o *outline) isBanner(l line) bool {
	around := o.around(l)
	if around&(aside|teaser) != 0 {
		return false
	}
	isPlaced := around&banner != 0 || around&(inHeader|trimming|inArticle) == inHeader && !l.isLink() && isStatement(o.textOf(l))
	return isPlaced && !bytes.Contains(o.textOf(l), []byte("cookies"))
}

// withoutClock drops a page's one running clock, lest every visit look like news.
// Several are the times of a live blog's entries.
func (o *outline) withoutClock(lines []line) []line {
	first := slices.IndexFunc(lines, o.isClock)
	if first < 0 || slices.ContainsFunc(lines[first+1:], o.isClock) {
		return lines
	}
	return slices.Delete(lines, first, first+1)
}

var commentsHeading = regexp.MustCompile(`(?i)^(\d+ )?((readers?['’]?s? )?comments?|responses|replies|leave a (reply|comment)|have your say|` +
	`kommentare|coment[aá]rios|commentaires|commenti|reacties|комментарии|评论|コメント)( ?\(\d+\))?:?$`)

// markComments finds those that only a heading announces. They run to the end of the part that holds it.
func (o *outline) markComments() {
	for i, l := range o.lines {
		if l.in&inHeading == 0 || l.size() > minSentence || i <= o.headline || !commentsHeading.Match(o.textOf(l)) {
			continue
		}
		holder := l.part
		for holder > 0 && o.parts[holder].to <= i+1 {
			holder = o.parts[holder].parent
		}
		if o.parts[holder].from == i {
			o.parts[holder].own |= comments
		}
	}
}

// markTeasers finds the small parts that have a linked title and a sentence or so, several in a row.
func (o *outline) markTeasers() {
	const several = 3
	like := map[int][]int{} // by parent
	for i := range o.parts {
		if p := &o.parts[i]; i > 0 && o.looksLikeTeaser(p) {
			like[p.parent] = append(like[p.parent], i)
		}
	}
	for _, siblings := range like {
		for _, i := range siblings {
			if len(siblings) >= several {
				o.parts[i].own |= teaser
			}
		}
	}
}

func (o *outline) looksLikeTeaser(p *part) bool {
	const maxLines = 8
	if p.to-p.from < 2 || p.to-p.from > maxLines || p.holds(o.headline) {
		return false
	}
	titled, prose := false, 0
	for _, l := range o.lines[p.from:p.to] {
		titled = titled || prose < minSentence && l.isLink() && l.size() >= minTitle && !l.isStamp
		prose += l.size() - l.linked
	}
	return titled && prose <= maxTeaser
}

// unwrap settles what the hints mean. Layouts wrap the article in things like
// "sidebar-layout", so no hint counts on a part that holds the headline, the
// part marked as main, or most of the page's prose. Comments and furniture may
// outweigh any article, so prose does not excuse them.
func (o *outline) unwrap() {
	const hints = aside | trimming | teaser | banner | inHeader
	o.spread()
	for i := len(o.parts) - 1; i > 0; i-- {
		if p := &o.parts[i]; p.own&(inMain|inBody) != 0 && p.to > p.from && p.within&comments == 0 || p.holds(o.headline) {
			for ; p != &o.parts[0] && p.own&wrapper == 0; p = &o.parts[p.parent] {
				p.own = p.own&^(hints&^inHeader) | wrapper
			}
		}
	}
	o.spread()
	o.weigh(comments | furniture | teaser)
	for i := range o.parts {
		if p := &o.parts[i]; 2*p.prose > o.parts[0].prose && p.prose >= minSentence {
			p.own &^= clutter | trimming
		}
	}
	o.spread()
	o.weigh(aside | teaser | trimming)
}

func (o *outline) spread() {
	for i := 1; i < len(o.parts); i++ {
		p := &o.parts[i]
		p.within = o.parts[p.parent].within | p.own
	}
}

// weigh adds up each part's prose, leaving out lines in some settings.
func (o *outline) weigh(without setting) {
	for i := range o.parts {
		o.parts[i].prose, o.parts[i].stamps = 0, 0
	}
	for _, l := range o.lines {
		if o.around(l)&without == 0 {
			o.parts[l.part].prose += proseIn(l)
		}
		if o.around(l)&(comments|teaser|clutter) == 0 && l.isStamp {
			o.parts[l.part].stamps++
		}
	}
	for i := len(o.parts) - 1; i > 0; i-- {
		o.parts[o.parts[i].parent].prose += o.parts[i].prose
		o.parts[o.parts[i].parent].stamps += o.parts[i].stamps
	}
}

func proseIn(l line) int {
	switch plain := max(l.size()-l.linked, 0); {
	case l.isLink():
		return 0
	case plain >= minSentence || l.in&(inRow|inPre) != 0:
		return plain
	default:
		return plain / 2
	}
}

// findCore returns the part with the most prose directly in it. Prose counts for
// less the more of it has come since the headline, so that a long text further down
// does not displace a short article.
func (o *outline) findCore(whole part) (core int) {
	const halvedAfter = 4000 // bytes
	since := 0
	for i, l := range o.lines {
		if o.around(l)&(aside|teaser|trimming) != 0 || o.isSelfContained(&whole) && !whole.holds(i) {
			continue
		}
		worth := proseIn(l) * halvedAfter / (halvedAfter + since)
		if i < o.headline {
			worth /= 2
		} else if o.headline >= 0 {
			since += proseIn(l)
		}
		holder := l.part
		for holder > 0 && o.parts[holder].to-o.parts[holder].from <= 1 {
			holder = o.parts[holder].parent
		}
		for ; worth > 0 && holder > 0; holder, worth = o.parts[holder].parent, worth/2 {
			o.parts[holder].score += worth
		}
		o.parts[0].score += worth
	}
	for i := range o.parts {
		if o.parts[i].score > o.parts[core].score {
			core = i
		}
	}
	return core
}

// widen climbs from the core while that brings in much more prose, as it does where
// an article comes in sections or a live blog in entries. It stops at the edge of
// what the page itself marks as its article.
func (o *outline) widen(core int) (body int) {
	body = core
	for i := core; i > 0 && !o.isWhole(&o.parts[i]); {
		i = o.parts[i].parent
		wider, now := &o.parts[i], &o.parts[body]
		isLive := now.stamps > 0 && wider.stamps > now.stamps && !wider.holds(o.headline) || wider.stamps >= now.stamps+minEntries
		if 3*(wider.prose-now.prose) >= now.prose || isLive {
			body = i
		}
	}
	return body
}

func (o *outline) isWhole(p *part) bool {
	return p.own&(inMain|inArticle) != 0 && p.holds(o.headline) || p.own&inMain != 0
}

// isSelfContained reports whether a part is the page's main one, with the headline and
// more than a summary. By the page's own word, what lies outside is something else.
func (o *outline) isSelfContained(p *part) bool {
	const lines = 4
	return p.own&inMain != 0 && p.holds(o.headline) && p.to-o.headline >= lines && p.prose >= 2*minSentence
}

// marked returns the part that the page calls its main one, unless that holds
// so little that it must be a teaser. Otherwise it returns the whole page.
func (o *outline) marked() int {
	const enough = 200 // bytes
	for i := range o.parts {
		p := &o.parts[i]
		if o.isWhole(p) && p.prose >= min(enough, o.parts[0].prose/3+1) || o.isSelfContained(p) {
			return i
		}
	}
	return 0
}
