package article

import (
	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"
)

// markStyled doubts each element that a sheet may hide, and notes what else sheets do to text.
// The rules that only lay it out have steps of their own, lest they use up those of the rules that hide.
func (t *tree) markStyled(sheets []Sheet) {
	hiding, laying, seen := newMatcher(t), newMatcher(t), map[rule]bool{}
	for _, sheet := range sheets {
		for _, r := range sheet.rules {
			mark := func(n *html.Node) { t.marks[n] |= r.marks &^ displayed }
			switch {
			case seen[r], r.marks == displayed:
			case r.content != "":
				laying.generate(r)
			case r.marks&^(layout|displayed) == 0:
				laying.each(r.selectors, mark)
			default:
				hiding.each(r.selectors, mark)
			}
			seen[r] = true
		}
	}
	t.markDisplayed(sheets, hiding.hasGuessed)
}

// markDisplayed looks for rules that give room back, if a table's columns or a list's numbers depend on that.
func (t *tree) markDisplayed(sheets []Sheet, isGuessed bool) {
	matters := false
	for n, marks := range t.marks {
		isNumbered := n.DataAtom == atom.Li && n.Parent != nil && n.Parent.DataAtom == atom.Ol
		if marks&absent != 0 && (isNumbered || n.DataAtom == atom.Td || n.DataAtom == atom.Th || n.DataAtom == atom.Tr) {
			matters = true
			if isGuessed {
				t.marks[n] |= displayed
			}
		}
	}
	if !matters {
		return
	}
	showing := newMatcher(t)
	for _, sheet := range sheets {
		for _, r := range sheet.rules {
			if r.marks&displayed != 0 {
				showing.each(r.selectors, func(n *html.Node) { t.marks[n] |= displayed })
			}
		}
	}
}

// markAround marks an element and all that hold it.
func (t *tree) markAround(n *html.Node, mark setting) {
	for ; n != nil && t.marks[n]&mark != mark; n = n.Parent {
		t.marks[n] |= mark
	}
}
