package article

import (
	"cmp"
	"strings"
	"unicode"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"
)

// What a browser shows of an element that has no text: a tick, a sign, or a chosen value.

// maxIcon is the longest description of an icon that is taken for its value.
const maxIcon = 24

var verdicts = wordSet("yes no true false tick check cross checked unchecked minus")

// symbolOf returns what stands for an element, or "". Outside a table, an image that is described in words is only a picture.
func symbolOf(n *html.Node, isInRow bool) string {
	var label string
	switch tag := n.DataAtom; {
	case tag == atom.Input:
		return inputOf(n, isInRow)
	case tag == atom.Select && isInRow:
		return chosenIn(n)
	case tag == atom.Img:
		label = cmp.Or(attribute(n, "alt"), attribute(n, "aria-label"), attribute(n, "title"))
	case tag == atom.Svg:
		label = cmp.Or(attribute(n, "aria-label"), titleOf(n), signOfIcon(iconName(n)))
	case hasAttribute(n, "aria-checked"):
		return boxOf(attribute(n, "aria-checked") == "true")
	case mayBeIcon(n):
		label = cmp.Or(attribute(n, "aria-label"), attribute(n, "title"), signOfIcon(iconName(n)))
	}
	if label == "" || len(label) > maxIcon {
		return ""
	}
	switch {
	case !strings.ContainsFunc(label, unicode.IsLetter) && (isInRow || len(label) <= len("✅\ufe0f")):
		return label
	case isInRow || verdicts[strings.ToLower(label)]:
		return " " + label + " "
	}
	return ""
}

func titleOf(drawing *html.Node) string {
	for child := range drawing.ChildNodes() {
		if child.DataAtom == atom.Title {
			return rawText(child)
		}
	}
	return ""
}

// figureDrawnIn returns the only text of a drawing, if that is a figure. A chart has several, and is a picture.
func figureDrawnIn(drawing *html.Node) (figure string) {
	if drawing.DataAtom != atom.Svg {
		return ""
	}
	for n := range drawing.Descendants() {
		if n.Type != html.ElementNode || n.Data != "text" {
			continue
		}
		text := shortText(n)
		if figure != "" || !isFigure(text) {
			return ""
		}
		figure = text
	}
	return figure
}

// isBadge reports whether a drawing at the start of a line only numbers the sentence after it.
func isBadge(drawing *html.Node, figure string) bool {
	_, after := neighboursOf(drawing)
	if after == nil {
		_, after = neighboursOf(drawing.Parent)
	}
	return len(figure) == 1 && strings.IndexFunc(wordsOf(after), unicode.IsUpper) == 0
}

func boxOf(isTicked bool) string {
	if isTicked {
		return " [x] "
	}
	return " [ ] "
}

func inputOf(n *html.Node, isInRow bool) string {
	switch strings.ToLower(attribute(n, "type")) {
	case "checkbox", "radio":
		if isSwitch := hasAttribute(n, "onchange") || hasAttribute(n, "aria-controls"); isInRow || !isSwitch {
			return boxOf(hasAttribute(n, "checked"))
		}
	case "", "text", "number", "date", "time":
		if isInRow || hasAttribute(n, "readonly") || hasAttribute(n, "disabled") {
			return attribute(n, "value")
		}
	}
	return ""
}

func chosenIn(list *html.Node) (text string) {
	isFirst := true
	for n := range list.Descendants() {
		if n.DataAtom == atom.Option && (isFirst || hasAttribute(n, "selected")) {
			text, isFirst = rawText(n), false
		}
	}
	return text
}
