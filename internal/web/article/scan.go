package article

import (
	"strings"
	"unicode/utf8"
)

// These find where each kind of token ends. All return the length of the text if it ends first.

// The kinds of byte that matter in a tag.
const (
	space uint16 = 1 << iota
	slash
	closer
	equals
	quote
	ampersand
	capital
	null
	carriageReturn
	unusual // a control character, or no ASCII
)

var kindOfByte = func() [256]uint16 {
	kinds := [256]uint16{
		' ': space, '\t': space, '\n': space, '\f': space, '\r': space | carriageReturn,
		'/': slash, '>': closer, '=': equals, '"': quote, '\'': quote, '&': ampersand, 0: null,
	}
	for c := range kinds {
		switch {
		case isCapital(byte(c)):
			kinds[c] = capital
		case c < ' ' || c >= utf8.RuneSelf:
			kinds[c] |= unusual
		}
	}
	return kinds
}()

func isLetter(c byte) bool       { return isCapital(c &^ ('a' - 'A')) }
func isAlphanumeric(c byte) bool { return isLetter(c) || isDigit(c) }

func lowerInPlace(text []byte) {
	for i, c := range text {
		text[i] = lowered(c)
	}
}

func lowered(c byte) byte {
	if isCapital(c) {
		return c + ('a' - 'A')
	}
	return c
}

func skipTo(s string, i int, kinds uint16) int {
	for i < len(s) && kindOfByte[s[i]]&kinds == 0 {
		i++
	}
	return i
}

func skipSpaces(s string, i int) int {
	for i < len(s) && kindOfByte[s[i]]&space != 0 {
		i++
	}
	return i
}

func find(s string, from int, wanted string) int {
	if i := strings.Index(s[from:], wanted); i >= 0 {
		return from + i
	}
	return len(s)
}

func findByte(s string, from int, wanted byte) int {
	if i := strings.IndexByte(s[from:], wanted); i >= 0 {
		return from + i
	}
	return len(s)
}

// beginsWith takes a prefix in lower case, and finds it in any.
func beginsWith(s, prefix string) bool {
	for i := range len(prefix) {
		if i == len(s) || lowered(s[i]) != prefix[i] {
			return false
		}
	}
	return true
}

// beginsWithName reports whether a tag's name, and no longer one, comes next.
func beginsWithName(s, name string) bool {
	return len(s) > len(name) && beginsWith(s, name) && kindOfByte[s[len(name)]]&(space|slash|closer) != 0
}

// beginsTag takes a text that begins with "<".
func beginsTag(s string) bool {
	if len(s) == 1 {
		return false
	}
	return isLetter(s[1]) || s[1] == '/'
}

func endOfText(s string) int {
	for i := 0; i+1 < len(s); i++ {
		if s[i] != '<' { // Tags often follow each other, and a search costs more than reading one.
			if i = findByte(s, i, '<'); i+1 >= len(s) {
				break
			}
		}
		if beginsTag(s[i:]) || s[i+1] == '!' || s[i+1] == '?' {
			return i
		}
	}
	return len(s)
}

func endOfComment(s string) int {
	const start = len("<!--")
	for i := findByte(s, start, '>'); i < len(s); i = findByte(s, i+1, '>') {
		if strings.HasSuffix(s[:i], "--") || strings.HasSuffix(s[start:i], "--!") {
			return i + 1
		}
	}
	return len(s)
}

// holderOfRawText returns a name that is in lower case, or "" if that element may hold others.
func holderOfRawText(name string) string {
	switch name {
	case "iframe", "noembed", "noframes", "noscript", "plaintext", "script", "style", "textarea", "title", "xmp":
		return name
	}
	return ""
}

func endOfRawText(s, element string) int {
	switch element {
	case "plaintext":
		return len(s)
	case "script":
		return endOfScript(s)
	}
	i := find(s, 0, "</")
	for i < len(s) && !beginsWithName(s[i+len("</"):], element) {
		i = find(s, i+1, "</")
	}
	return i
}

// endOfScript passes over the end tag of a script that this one spells out between <!-- and -->.
func endOfScript(s string) int {
	commentEnd, arrow, isNested := 0, 0, false
	for i := findByte(s, 0, '<'); i < len(s); i = findByte(s, i+1, '<') {
		isInComment := i < commentEnd
		isNested = isNested && isInComment
		switch {
		case beginsWithName(s[i:], "</script"):
			if !isNested {
				return i
			}
			isNested = false
		case isInComment && !isNested && !beginsTag(s[i:]): // The standard goes on with the comment here, and the library does not.
			commentEnd = i
		case isInComment:
			isNested = isNested || beginsWithName(s[i:], "<script")
		case strings.HasPrefix(s[i:], "<!--"):
			if arrow <= i { // or each comment could search the whole page
				arrow = find(s, i, "-->")
			}
			commentEnd = arrow
		}
	}
	return len(s)
}
