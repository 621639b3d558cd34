package article

import (
	"bytes"
	"slices"
	"unicode/utf8"

	"github.com/tallyhall/tallyhall/internal/web/dfa"
)

// Sizes of text, in bytes.
const (
	minSentence = 60  // a shorter line may be a label
	minArticle  = 700 // with less prose than this in one place, we are unsure which part is the article
	minBrief    = 250
	maxTeaser   = 450
)

// notProse is all that does not count in finding the article.
const notProse = aside | teaser | trimming

// minEntries is how many timed entries make a live blog. An article may have two times of its own.
const minEntries = 3

// choose returns the lines of the article.
//
// Where a page has a body of prose, that is the part which holds it, with whatever
// lies between the headline and there. Any other page, such as a notice, a status
// board or an index, is shown whole but for its clutter.
func (o *outline) choose() []line {
	whole := o.parts[o.marked()]
	core := o.findCore(whole)
	body, sure := whole, o.isArticle(core)
	o.isSure = sure
	if sure && (o.isDated || o.showsDate() || !whole.holds(o.parts[core].from)) {
		body = o.widen(core)
	}
	if o.headline >= 0 {
		body.from = min(body.from, o.lastHeadlineBefore(body.from))
	}
	var chosen []line
	for i, l := range o.lines {
		isFigures := l.in&(inRow|inRoleRow) == inRow && 2*l.linked < l.size() && whole.own != 0 && whole.holds(i)
		if (body.holds(i) || isFigures) && o.belongs(l, sure) || (i < body.to || whole.own != 0 && whole.holds(i)) && o.isBanner(l) {
			chosen = append(chosen, l)
		}
	}
	if sure && o.isDated {
		chosen = o.trim(chosen, o.parts[core])
	}
	return o.withCorrections(o.withoutClock(chosen), whole)
}

var correctionLead = dfa.MustCompile(`^\W{0,3}(?i:corrections?|corrected|clarification|retraction|retracted|erratum|update|updated?\b.{0,40}|editor.{0,3}s.{0,3} note|` +
	`korrektur|berichtigung|rectificatif|corrección|correção|rettifica|исправление)\s*[:.–—]\s*\pL|(?i:an earlier|a previous) version of this|(?i:this (article|story|report) (was|has been) (corrected|amended|retracted|withdrawn))`)

// withCorrections adds what the page calls a correction, wherever that is, and what reads as one within the page's own part.
// Papers put them in boxes and footers, which are otherwise clutter.
func (o *outline) withCorrections(chosen []line, whole part) []line {
	had := len(chosen)
	for i, l := range o.lines {
		around := o.around(l)
		isOwn := whole.own != 0 && whole.holds(i) || around&inBody != 0
		if around&(comments|teaser) != 0 || l.isLink() || l.isStamp || !isStatement(o.textOf(l)) || o.isByline(l) {
			continue
		}
		if !isAmong(chosen[:had], l) && (around&correction != 0 || isOwn && correctionLead.Match(o.textOf(l)[:min(l.size(), maxTeaser)])) {
			chosen = append(chosen, l)
		}
	}
	slices.SortFunc(chosen, inPageOrder)
	return chosen
}

// IsCorrection reports whether a line reads as one.
func IsCorrection(line string) bool {
	return correctionLead.MatchString(line[:min(len(line), maxTeaser)])
}

func inPageOrder(a, b line) int { return a.from - b.from }

// mayHaveLost reports whether the article may be among what was left out:
// too little was kept to be sure of, and far more prose was not.
func (o *outline) mayHaveLost(own, apart []line) bool {
	kept, sentences, others, posts := 0, 0, o.hidden, 0
	for i, l := range o.lines {
		switch around := o.around(l); {
		case isAmong(own, l) || isAmong(apart, l):
			kept += proseIn(l)
			if i != o.headline && l.in&inHeading == 0 && !l.isStamp && isStatement(o.textOf(l)) {
				sentences++
			}
		case l.size() < minSentence || around&(furniture|teaser) != 0:
		case around&comments != 0:
			posts += proseIn(l)
		default:
			others += proseIn(l)
		}
	}
	// A summary is one sentence, or two with a byline. A short report with many comments under it has more.
	much := max(2*kept, minBrief)
	return sentences <= 1 && posts > much || sentences <= 2 && o.isDated && others > much
}

// isArticle reports whether a part is surely the body of an article. A page that
// gives programs its date has said that it is one, so less prose will do.
func (o *outline) isArticle(core int) bool {
	return o.parts[core].prose >= minArticle && o.headline >= 0 || o.isDated && o.parts[core].prose >= minBrief
}

// showsDate reports whether a short line near the headline has a date, as an article's byline does. That dates nothing.
func (o *outline) showsDate() bool {
	const above, below = 4, 12
	nearby := o.lines[max(o.headline-above, 0):min(max(o.headline, 0)+below, len(o.lines))]
	return slices.ContainsFunc(nearby, o.hasDate)
}

// lastHeadlineBefore passes over the headline's copies in tickers and breadcrumbs.
func (o *outline) lastHeadlineBefore(end int) int {
	for i := min(end, len(o.lines)-1); i > o.headline; i-- {
		if bytes.Equal(o.textOf(o.lines[i]), o.textOf(o.lines[o.headline])) {
			return i
		}
	}
	return o.headline
}

// belongs judges a line that is within the article's bounds.
func (o *outline) belongs(l line, sure bool) bool {
	switch around := o.around(l); {
	case around&comments != 0 || l.isButton() || sure && around&teaser != 0:
		return false
	case around&inArticle != 0 && l.timed > 0 && l.size() <= maxStamp:
		return true // An entry of a live blog may have its time in a footer, or beside its author.
	case around&aside != 0:
		return around&(inArticle|furniture) == inArticle && l.in&(inRow|inRoleRow) == inRow && l.linked == 0 // a box of facts
	case sure && around&trimming != 0 && l.in&(inRow|inPre) == 0:
		return false
	case l.isStamp:
		return true
	case around&(inHeader|inArticle|inMain|inBody) == inHeader:
		return isStatement(o.textOf(l)) && !l.isLink() // and not the site's name
	case l.isLink() && !bytes.HasPrefix(o.textOf(l), []byte("http")):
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
	if around&(aside|teaser) != 0 || l.isButton() {
		return false
	}
	isPlaced := around&banner != 0 || around&(inHeader|trimming|inArticle) == inHeader && !l.isLink() && isStatement(o.textOf(l))
	return isPlaced && !bytes.Contains(o.textOf(l), []byte("cookies"))
}

// withoutClock drops a page's one running clock, lest every visit look like news.
// Several are the times of a live blog's entries.
func (o *outline) withoutClock(lines []line) []line {
	first := slices.IndexFunc(lines, o.isClock)
	if first < 0 || slices.ContainsFunc(lines[first+1:], o.isClock) || !o.isOfVisit(lines[:first+1]) {
		return lines
	}
	return slices.Delete(lines, first, first+1)
}

// findCore returns the part with the most prose directly in it. Prose counts for
// less the more of it has come since the headline, so that a long text further down
// does not displace a short article.
func (o *outline) findCore(whole part) (core int) {
	const halvedAfter = 4000 // bytes
	since := 0
	for i, l := range o.lines {
		if o.around(l)&notProse != 0 || o.isSelfContained(&whole) && !whole.holds(i) {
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
func (o *outline) widen(core int) part {
	start := min(o.parts[core].from, max(o.headline, 0)) // An article does not begin above its headline.
	body := o.parts[core]
	for i := core; i > 0 && !o.isWhole(&o.parts[i]); {
		i = o.parts[i].parent
		wider := o.parts[i]
		for ; wider.from < start; wider.from++ {
			if l := o.lines[wider.from]; o.around(l)&notProse == 0 {
				wider.prose -= proseIn(l)
			}
		}
		enough := body.prose / 3
		if body.holds(o.headline) {
			enough = body.prose // It looks complete already.
		}
		isLive := body.stamps > 0 && wider.stamps > body.stamps && !wider.holds(o.headline) || wider.stamps >= body.stamps+minEntries && !body.holds(o.headline)
		if body.prose >= minArticle {
			// Sidebars have much text in all, but in scraps.
			enough = max(enough, minSentence/2*(wider.to-wider.from-(body.to-body.from)))
		}
		if wider.prose-body.prose >= enough || isLive {
			body = wider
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
