package article

import (
	"bytes"
	"strconv"
	"strings"

	"golang.org/x/net/html/atom"
)

// What is here catches the usual ways to hide text. It is no browser: linked
// style sheets and scripts can hide more, and against those there is the quorum.

// settingOfStyle returns unseen if some declarations take their element out of sight, and shrunk if only its text.
func settingOfStyle(style []byte) (own setting) {
	var flat, cropped bool
	var colour, background string
	for declaration := range strings.SplitSeq(strings.ToLower(string(withoutComments(style))), ";") {
		property, value, _ := strings.Cut(declaration, ":")
		value, _, _ = strings.Cut(value, "!")
		value = strings.TrimSpace(value)
		hidden := false
		switch strings.TrimSpace(property) {
		case "display", "visibility":
			hidden = value == "none" || value == "hidden" || value == "collapse"
		case "color":
			colour = strings.ReplaceAll(value, " ", "")
			hidden = colour == "transparent" || strings.HasPrefix(colour, "rgba(") && strings.HasSuffix(colour, ",0)")
		case "background", "background-color":
			background = strings.ReplaceAll(value, " ", "")
		case "opacity", "max-height":
			hidden = isZero(value)
		case "font-size":
			if isZero(value) || value == "1px" || value == "1pt" {
				own = shrunk
			}
		case "text-decoration", "text-decoration-line":
			hidden = strings.Contains(value, "line-through")
		case "height", "width":
			flat = flat || isZero(value) || value == "1px"
		case "overflow":
			cropped = value == "hidden"
		case "clip", "clip-path", "transform":
			hidden = vanishing[punctuation.Replace(value)]
		case "left", "top", "text-indent", "margin-left":
			hidden = isFarOff(value)
		}
		if hidden {
			return unseen
		}
	}
	if flat && cropped || colour == background && colour != "" && colour != "inherit" && colour != "initial" && colour != "unset" {
		return unseen
	}
	return own
}

var (
	vanishing   = wordSet("rect(0000) rect(1111) inset(100%) inset(50%) scale(0)")
	punctuation = strings.NewReplacer(" ", "", ",", "", "px", "")
)

func isZero(length string) bool {
	n, err := strconv.ParseFloat(strings.TrimRight(length, "ptxrem%"), 64)
	return err == nil && n == 0
}

// isFarOff reports whether an offset is more than a layout's nudge.
func isFarOff(offset string) bool {
	number := strings.TrimRight(offset, "abcdefghijklmnopqrstuvwxyz%")
	n, _ := strconv.ParseFloat(number, 64)
	switch offset[len(number):] {
	case "em", "rem":
		return n <= -10
	case "%":
		return n <= -1000 // -100% sets columns side by side.
	}
	return n <= -100
}

func withoutComments(css []byte) []byte {
	if !bytes.Contains(css, []byte("/*")) {
		return css
	}
	var kept []byte
	for len(css) > 0 {
		before, after, _ := bytes.Cut(css, []byte("/*"))
		kept = append(kept, before...)
		_, css, _ = bytes.Cut(after, []byte("*/"))
	}
	return kept
}

// A sheet is the selectors, such as ".note", "p.note" and "#note", that a page's
// own <style> elements hide outright, and how.
type sheet map[string]setting

const maxSheet = 128 << 10 // bytes of style that are read

// sheetOf errs toward showing: a name that any rule may bring back, as
// ".tab.open" does ".tab", is not hidden.
func sheetOf(page []byte) sheet {
	var css []byte
	for len(page) > 0 && len(css) < maxSheet {
		_, page, _ = bytes.Cut(page, []byte("<style"))
		var attributes, inside []byte
		attributes, page, _ = bytes.Cut(page, []byte(">"))
		inside, page, _ = bytes.Cut(page, []byte("</"))
		if !bytes.Contains(attributes, []byte("media")) {
			css = append(css, inside[:min(len(inside), maxSheet)]...)
		}
	}
	var hidden sheet
	css = withoutComments(css)
	eachRule(css, func(selectors, style []byte, conditional bool) {
		if conditional || !bytes.ContainsAny(selectors, ".#") {
			return
		}
		how := settingOfStyle(style)
		if how == 0 {
			return
		}
		if hidden == nil {
			hidden = sheet{}
		}
		for selector := range bytes.SplitSeq(selectors, []byte(",")) {
			hidden[string(bytes.TrimSpace(selector))] |= how
		}
	})
	if hidden == nil {
		return nil
	}
	shown := map[string]bool{}
	eachRule(css, func(selectors, style []byte, _ bool) {
		if mayShow(string(style)) && settingOfStyle(style) == 0 {
			for name := range strings.FieldsFuncSeq(string(selectors), isSelectorMark) {
				shown[name] = true
			}
		}
	})
	for selector := range hidden {
		if shown[selector[strings.LastIndexAny(selector, ".#")+1:]] {
			delete(hidden, selector)
		}
	}
	return hidden
}

func mayShow(style string) bool {
	for _, property := range []string{"display", "visibility", "opacity", "height", "font-size", "transform", "animation", "transition"} {
		if strings.Contains(style, property) {
			return true
		}
	}
	return false
}

func isSelectorMark(r rune) bool { return r <= ' ' || strings.ContainsRune(".#,:>+~[]()", r) }

// eachRule visits the innermost blocks. Those inside another, such as @media, are conditional.
func eachRule(css []byte, visit func(selectors, style []byte, conditional bool)) {
	var selectors []byte
	for depth := 0; ; {
		brace := bytes.IndexAny(css, "{}")
		switch {
		case brace < 0:
			return
		case css[brace] == '{':
			selectors, depth = css[bytes.LastIndexByte(css[:brace], ';')+1:brace], depth+1
		default:
			if selectors != nil {
				visit(selectors, css[:brace], depth > 1)
			}
			selectors, depth = nil, max(0, depth-1)
		}
		css = css[brace+1:]
	}
}

// settingOf returns how the sheet hides an element by its classes, or by its id.
func (s sheet) settingOf(tag atom.Atom, isID bool, names []byte) (own setting) {
	if len(s) == 0 {
		return 0
	}
	mark := "."
	if isID {
		mark = "#"
	}
	for name := range bytes.FieldsSeq(names) {
		selector := mark + string(name)
		own |= s[selector] | s[tag.String()+selector]
	}
	return own
}
