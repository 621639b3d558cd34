package article

import (
	"strconv"
	"strings"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"
)

// A numbering counts the items of an <ol>.
type numbering struct {
	next, step int
	kind       string
	guesses    int  // wavering items on which the next number depends
	isFromEnd  bool // those are the items after it
}

// A marker is what stands before an item. It is garbled if it depends on a guess at which items are displayed.
type marker struct {
	text string
	in   setting
}

func (s *sifter) numberingOf(list *html.Node) *numbering {
	c := &numbering{next: 1, step: 1, kind: attribute(list, "type")}
	if hasAttribute(list, "reversed") {
		c.next, c.step, c.isFromEnd = 0, -1, true
		for item := range list.ChildNodes() {
			if item.DataAtom != atom.Li {
				continue
			}
			switch own, _ := s.settingOf(item, s.actingTag(item), s.marks[item]); {
			case own&wavering != 0:
				c.guesses++
			case own&absent == 0:
				c.next++
			}
		}
	}
	c.skipTo(attribute(list, "start"))
	return c
}

// passWavering goes by an item that may or may not take a number.
func (c *numbering) passWavering() {
	if c.isFromEnd {
		c.guesses--
	} else {
		c.guesses++
	}
}

func (c *numbering) skipTo(stated string) {
	if n, err := strconv.ParseInt(strings.TrimSpace(stated), 10, 32); err == nil {
		c.next, c.guesses, c.isFromEnd = int(n), 0, false
	}
}

// markerOf returns what stands before the next item. A Roman number is written in figures.
func (c *numbering) markerOf(item *html.Node, in setting) marker {
	const letters = 26
	c.skipTo(attribute(item, "value"))
	if in&recounted != 0 {
		c.guesses++
	}
	n := c.next
	c.next += c.step
	m := marker{text: strconv.Itoa(n) + ". "}
	if c.guesses > 0 {
		m = marker{text: "?. ", in: garbled}
	} else if (c.kind == "a" || c.kind == "A") && 1 <= n && n <= letters {
		m.text = string(rune(c.kind[0])+rune(n-1)) + ". "
	}
	return m
}
