package article

import (
	"golang.org/x/net/html"
)

// markStyled doubts each element that a sheet may hide, and notes what else sheets do to text.
// The rules that only lay it out have steps of their own, lest they use up those of the rules that hide.
func (t *tree) markStyled(sheets []Sheet) {
	hiding, laying, seen := newMatcher(t), newMatcher(t), map[rule]bool{}
	for _, sheet := range sheets {
		for _, r := range sheet.rules {
			mark := func(n *html.Node) { t.marks[n] |= r.marks }
			switch {
			case seen[r]:
			case r.content != "":
				laying.generate(r)
			case r.marks&^layout == 0:
				laying.each(r.selectors, mark)
			default:
				hiding.each(r.selectors, mark)
			}
			seen[r] = true
		}
	}
}

// markAround marks an element and all that hold it.
func (t *tree) markAround(n *html.Node, mark setting) {
	for ; n != nil && t.marks[n]&mark != mark; n = n.Parent {
		t.marks[n] |= mark
	}
}
