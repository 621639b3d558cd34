package article

import (
	"bytes"
	"strings"
	"unicode"

	"golang.org/x/net/html"
)

// A button in a table may be a control, such as "Report closed", or a cell's value, such as "Fully closed".

// buttonLabel follows a value that may as well be a control, so that a model sees what a person does.
const buttonLabel = " (button)"

var controlWords = wordSet("action actions options tools")

// isRowsControl reports whether a button has no figure, and follows its cell's value or is a phrase in a column that is not for values.
func (s *sifter) isRowsControl(button *html.Node) bool {
	t := s.table()
	followsValue := t.hasData && bytes.ContainsFunc(s.endOfCell(), isInWord) && !strings.ContainsFunc(shortText(button), unicode.IsDigit)
	return followsValue || s.isPhrase(button) && t.notForValues>>(t.column-1)&1 != 0
}

// isPhrase reports whether a button has several words and no figure, and is neither a heading nor its row's name.
func (s *sifter) isPhrase(button *html.Node) bool {
	t, words := s.table(), shortText(button)
	return t.hasData && t.column > 1 && strings.Contains(words, " ") && !strings.ContainsFunc(words, unicode.IsDigit)
}

// noteHeading marks the column of a heading that has just ended, if that is blank or names controls.
func (s *sifter) noteHeading() {
	t, text := s.table(), s.endOfCell()
	if t.row == 0 && !t.hasData && t.column > 0 && (!bytes.ContainsFunc(text, isInWord) || controlWords[string(bytes.ToLower(bytes.TrimSpace(text)))]) {
		t.notForValues |= 1 << (t.column - 1)
	}
}

func (s *sifter) endOfCell() []byte {
	return s.text[min(max(s.table().cellAt, len(s.text)-maxRepeated), len(s.text)):]
}

// standsAlone reports whether a button has only blocks beside it, as an accordion's has and a tab has not.
func standsAlone(button *html.Node) bool {
	isClear := func(n *html.Node) bool { return n == nil || isBlock(n.DataAtom) }
	before, after := neighboursOf(button)
	return isClear(button.Parent) && isClear(before) && isClear(after) && attribute(button, "role") != "tab"
}

// neighboursOf passes over spaces and comments.
func neighboursOf(n *html.Node) (before, after *html.Node) {
	before, after = n.PrevSibling, n.NextSibling
	for isSpace(before) {
		before = before.PrevSibling
	}
	for isSpace(after) {
		after = after.NextSibling
	}
	return before, after
}

func isSpace(n *html.Node) bool {
	return n != nil && (n.Type == html.CommentNode || strings.TrimSpace(n.Data) == "")
}
