package article

import (
	"slices"
	"strings"

	"golang.org/x/net/html"

	"github.com/tallyhall/tallyhall/internal/web/dfa"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// Each line of a page is dropped, own text, or in the rest. Own text may report, and the rest may only object.

// isDropped reports whether a line is neither the publisher's word nor anyone's objection.
func (o *outline) isDropped(l line) bool {
	if o.around(l)&dropped != 0 || l.isStamp {
		return true
	}
	leadsElsewhere := l.isLink() || o.around(l)&teaser != 0
	return leadsElsewhere && o.around(l)&correction == 0 && !IsCorrection(string(o.textOf(l)))
}

// declaredLines returns what the template's selector makes own text. One that also reaches into
// comments, adverts or teasers, as "main p" may, does not mean those, unless it matches nothing else.
func (o *outline) declaredLines() []line {
	var matched, meant []line
	for _, l := range o.lines {
		if l.in&declared == 0 || l.isButton() {
			continue
		}
		matched = append(matched, l)
		if isTeaser := o.isSure && o.around(l)&teaser != 0; o.around(l)&(dropped|mayBeDropped) == 0 && !isTeaser {
			meant = append(meant, l)
		}
	}
	if meant == nil {
		return matched
	}
	return o.withoutClock(meant)
}

// others returns the lines that are neither own text nor dropped, in the page's order.
func (o *outline) others(own, apart []line) (others []line) {
	for _, l := range o.lines {
		isKept := isAmong(apart, l) || !o.isDropped(l)
		if isKept && !isAmong(own, l) {
			others = append(others, l)
		}
	}
	for _, l := range o.doubted {
		if !o.isDropped(l) {
			others = append(others, l)
		}
	}
	slices.SortStableFunc(others, func(a, b line) int { return a.number - b.number })
	return others
}

// box marks the parts within the article's own box. That is the least part which looks like a whole article and holds
// all of its paragraphs. A page that is not surely an article has all of its main part for a box.
func (o *outline) box(own []line) []bool {
	outer := o.marked()
	if o.isSure {
		outer = o.ownPart()
		for _, l := range own {
			for outer > 0 && o.isParagraph(l) && o.around(l)&banner == 0 && !o.inPart(l, o.parts[outer]) {
				outer = o.parts[outer].parent
			}
		}
	}
	isDeclared := slices.ContainsFunc(own, func(l line) bool { return l.in&declared != 0 })
	within := make([]bool, len(o.parts))
	for i := range o.parts {
		p := &o.parts[i]
		within[i] = i == outer || within[p.parent]
		if isDeclared {
			within[i] = p.within&declared != 0
		}
	}
	return within
}

// restLines leaves out what the text has, and what has come before.
func (o *outline) restLines(text string, others, apart []line, box []bool) (rest []source.Line) {
	known := make(map[string]bool, len(others))
	for line := range strings.SplitSeq(text, "\n") {
		known[line] = true
	}
	for _, l := range others {
		if known[l.marker+string(o.textOf(l))] {
			continue
		}
		isBeside := o.around(l)&aside != 0 && o.around(l)&inArticle == 0
		isInBox := box[l.part] && !isBeside
		line := source.Line{Text: l.marker + string(o.textOf(l)), Near: isInBox || isAmong(apart, l) || l.in&vessel != 0}
		known[line.Text], rest = true, append(rest, line)
	}
	return rest
}

// lostParagraphs returns those of the rest, if they so outweigh own text that they seem to be the article.
func (o *outline) lostParagraphs(own, others, apart []line, box []bool) (lost []line) {
	const outweighs = 4
	kept, left, isHidden := 0, 0, true
	for _, l := range own {
		kept += proseIn(l)
	}
	for _, l := range others {
		isHiddenInBox := l.in&doubted != 0 && box[l.part]
		mayBeArticle := isHiddenInBox || isAmong(apart, l)
		if mayBeArticle && o.isParagraph(l) {
			lost, left = append(lost, l), left+proseIn(l)
			isHidden = isHidden && isHiddenInBox
		}
	}
	mayBePosts := kept >= minArticle && !isHidden // under a whole article
	if mayBePosts || left < max(outweighs*kept, minArticle) {
		return nil
	}
	return lost
}

// holderOfMost returns the least part that holds most of some lines, and how many bytes of them.
func (o *outline) holderOfMost(lines []line) (part, bytes int) {
	held := make([]int, len(o.parts))
	for _, l := range lines {
		held[l.part] += l.size()
	}
	for i := len(o.parts) - 1; i > 0; i-- {
		held[o.parts[i].parent] += held[i]
	}
	part = len(o.parts) - 1
	for 4*held[part] < 3*held[0] {
		part--
	}
	return part, held[part]
}

// selectorFor returns a selector for the least part that has a name, and holds most of some lines.
func (o *outline) selectorFor(lines []line) string {
	for i, _ := o.holderOfMost(lines); i > 0; i = o.parts[i].parent {
		if selector := selectorOf(o.parts[i].node); selector != "" {
			return selector
		}
	}
	return "body"
}

// lastingName has no long number, which would be that of one article.
var lastingName = dfa.MustCompile(`^[A-Za-z_](\d{0,2}[A-Za-z_-]){0,60}\d{0,2}$`)

func selectorOf(n *html.Node) string {
	const maxClasses = 3
	if id := attribute(n, "id"); lastingName.MatchString(id) {
		return n.DataAtom.String() + "#" + id
	}
	classes := slices.DeleteFunc(strings.Fields(attribute(n, "class")), func(class string) bool { return !lastingName.MatchString(class) })
	if len(classes) > 0 {
		return n.DataAtom.String() + "." + strings.Join(classes[:min(len(classes), maxClasses)], ".")
	}
	if settingOfTag(n.DataAtom)&(inArticle|inMain) != 0 {
		return n.DataAtom.String()
	}
	return ""
}
