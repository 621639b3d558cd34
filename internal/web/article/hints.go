package article

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/web/dfa"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// survey finds the headline, and settles what each part is.
func (o *outline) survey() {
	o.findHeadline()
	o.markComments()
	o.markTeasers()
	o.markCaptions()
	o.unwrap()
	o.isDated = o.head.isArticle || o.span(source.DateByMarkup).IsStated()
}

var commentsHeading = dfa.MustCompile(`(?i)^(\d+ )?((readers?['’]?s? )?comments?|responses|replies|leave a (reply|comment)|have your say|` +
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

func (o *outline) takesComments() bool {
	return slices.ContainsFunc(o.parts, func(p part) bool { return p.own&(comments|mayBeComments) != 0 })
}

// markCaptions finds the boxes that are named for a picture, and have no more text than goes under one.
func (o *outline) markCaptions() {
	const maxLines = 8
	for i := range o.parts {
		p := &o.parts[i]
		if p.own&picture == 0 || p.to-p.from > maxLines || p.holds(o.headline) {
			continue
		}
		sentences, in := 0, setting(0)
		for _, l := range o.lines[min(p.from, p.to):p.to] {
			sentences, in = sentences+min(l.size()/minSentence, 1), in|l.in
		}
		if sentences == 1 && in&(inRow|inPre|inQuote) == 0 {
			p.own |= trimming | caption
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
		titled = titled || prose < minSentence && l.isLink() && !l.isButton() && l.size() >= minTitle && !l.isStamp
		prose += l.size() - l.linked
	}
	return titled && prose <= maxTeaser
}

// unwrap settles what the hints mean. Layouts wrap the article in things like
// "sidebar-layout", so no hint counts on a part that holds the headline, the
// part marked as main or named as the article's text, or most of the page's prose. Comments and furniture may
// outweigh any article, so prose does not excuse them.
func (o *outline) unwrap() {
	const hints = aside | dropped | mayBeDropped | trimming | teaser | banner
	o.spread()
	o.weigh(comments | furniture | teaser)
	for i := len(o.parts) - 1; i > 0; i-- {
		p := &o.parts[i]
		isMarked := p.own&(inMain|inBody) != 0 && p.to > p.from && p.within&comments == 0
		isNamed := p.label == articleText && p.prose >= minArticle
		if isMarked || isNamed || p.holds(o.headline) || p.own&wrapper != 0 {
			p.own &^= hints
			o.parts[p.parent].own |= wrapper
		}
	}
	o.spread()
	o.weigh(comments | furniture | teaser)
	o.parts[0].own = 0
	whole := o.parts[o.marked()]
	for i := range o.parts {
		p := &o.parts[i]
		if 2*p.prose > whole.prose && p.prose >= minSentence && whole.holds(p.from) || 2*p.prose > o.parts[0].prose && p.prose >= minArticle {
			p.own &^= clutter | advert | trimming
		}
	}
	o.spread()
	o.weigh(notProse)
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
	for i := range o.lines {
		l := &o.lines[i]
		p := &o.parts[l.part]
		if p.within&without == 0 {
			p.prose += proseIn(*l)
		}
		if p.within&(comments|teaser|clutter) == 0 && l.isStamp {
			p.stamps++
		}
	}
	for i := len(o.parts) - 1; i > 0; i-- {
		p := &o.parts[i]
		parent := &o.parts[p.parent]
		parent.prose, parent.stamps = parent.prose+p.prose, parent.stamps+p.stamps
	}
}

func proseIn(l line) int {
	plain := max(l.size()-l.linked, 0)
	switch {
	case l.isLink():
		return 0
	case plain >= minSentence || l.in&(inRow|inPre) != 0:
		return plain
	default:
		return plain / 2
	}
}
