package article

import (
	"golang.org/x/net/html"
)

// markStyled doubts each element that a sheet may hide.
func (t *tree) markStyled(sheets []Sheet) {
	m, seen := newMatcher(t), map[rule]bool{}
	for _, sheet := range sheets {
		for _, r := range sheet.rules {
			if !seen[r] {
				seen[r] = true
				m.each(r.selectors, func(n *html.Node) { t.marks[n] |= r.marks })
			}
		}
	}
}

// awaitingScript returns the first hidden box of a page that shows nothing at all, or nil.
func (o *outline) awaitingScript() *html.Node {
	if len(o.lines) == 0 && len(o.doubted) > 0 && o.doubted[0].in&struck == 0 {
		return o.parts[o.doubted[0].part].node
	}
	return nil
}

// showBody passes over rules that hide the whole document, which set no word of it apart from another.
func (t *tree) showBody() {
	if t.marksAround(t.body)&struck == 0 {
		t.markAround(t.body, shown)
	}
}

// markAround marks an element and all that hold it.
func (t *tree) markAround(n *html.Node, mark setting) {
	for ; n != nil && t.marks[n]&mark != mark; n = n.Parent {
		t.marks[n] |= mark
	}
}

// marksAround returns the marks of an element and of all that hold it.
func (t *tree) marksAround(n *html.Node) (marks setting) {
	for ; n != nil; n = n.Parent {
		marks |= t.marks[n]
	}
	return marks
}
