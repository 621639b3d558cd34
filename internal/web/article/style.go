package article

import (
	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"
)

// markStyled doubts each element that a sheet may hide, and notes what else sheets do to text.
// The rules that only lay it out have steps of their own, lest they use up those of the rules that hide.
func (t *tree) markStyled(sheets []Sheet) {
	t.applied = sheets
	hiding, laying, seen := newMatcher(t), newMatcher(t), map[rule]bool{}
	for _, sheet := range sheets {
		for _, r := range sheet.rules {
			if r.marks&^onDemand == 0 && r.content == "" || seen[r] {
				continue
			}
			mark := func(n *html.Node) { t.marks[n] |= r.marks &^ onDemand }
			switch {
			case r.content != "":
				laying.generate(r)
			case r.marks&^(layout|onDemand) == 0:
				laying.each(r.selectors, mark)
			default:
				hiding.each(r.selectors, mark)
			}
			seen[r] = true
		}
	}
	t.markDisplayed(hiding.hasGuessed)
	t.markSpecks()
}

// markByRules gives some marks to the elements that their rules may match, or only to those that they surely do.
func (t *tree) markByRules(wanted setting, onlySure bool) {
	m := newMatcher(t)
	for _, sheet := range t.applied {
		for _, r := range sheet.rules {
			if r.marks&wanted == 0 {
				continue
			}
			m.hasGuessed = false
			m.each(r.selectors, func(n *html.Node) {
				if !onlySure || !m.hasGuessed {
					t.marks[n] |= r.marks & wanted
				}
			})
		}
	}
}

var noStyle = new(style)

// inlineStyleOf returns what nobody may change.
func (t *tree) inlineStyleOf(n *html.Node) *style {
	if text := attribute(n, "style"); text != "" {
		return t.styles.get(text, inlineStyle)
	}
	return noStyle
}

// markDisplayed looks for rules that give room back, if a table's columns or a list's numbers depend on that.
func (t *tree) markDisplayed(isGuessed bool) {
	matters := false
	for n, marks := range t.marks {
		isNumbered := n.DataAtom == atom.Li && n.Parent != nil && n.Parent.DataAtom == atom.Ol
		if marks&absent != 0 && (isNumbered || isCell(claimedTag(n)) || claimedTag(n) == atom.Tr) {
			matters = true
			if isGuessed {
				t.marks[n] |= displayed
			}
		}
	}
	if matters {
		t.markByRules(displayed, false)
	}
}

// markAround marks an element and all that hold it.
func (t *tree) markAround(n *html.Node, mark setting) {
	for ; n != nil && t.marks[n]&mark != mark; n = n.Parent {
		t.marks[n] |= mark
	}
}
