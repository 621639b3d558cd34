package article

import (
	"bytes"
	"maps"
	"strconv"
	"strings"

	"golang.org/x/net/html/atom"
)

// What is here catches the usual ways to hide text. It is no browser: linked
// style sheets and scripts can hide more, and against those there is the quorum.

// The ways to take text out of sight. Each is undone only by its own property.
const (
	byDisplay = iota
	byVisibility
	byOpacity
	bySize
	byStrike
	byLayout // or by colour
	ways
)

// A cascade has, for each way, the strongest declaration so far: twice its strength, and one more if it hides.
type cascade [ways]int32

// The strength of a rule is its place in the sheet, and one of these.
const (
	ofID   = 1 << 24
	inline = 1 << 28
)

func (c *cascade) add(other cascade) {
	for way := range c {
		c[way] = max(c[way], other[way])
	}
}

// only returns the declarations that hide, or the others.
func (c cascade) only(hiding bool) cascade {
	for way := range c {
		if c.hides(way) != hiding {
			c[way] = 0
		}
	}
	return c
}

func (c cascade) hides(way int) bool { return c[way]%2 == 1 }

// setting returns unseen if the element is out of sight, and shrunk if only its text is.
func (c cascade) setting() setting {
	for way := range c {
		if way != bySize && c.hides(way) {
			return unseen
		}
	}
	if c.hides(bySize) {
		return shrunk
	}
	return 0
}

func cascadeOf(style []byte, strength int32) (c cascade) {
	declare := func(way int, hides bool) {
		c[way] = 2 * strength
		if hides {
			c[way]++
		}
	}
	var flat, cropped, gone, animated bool
	var colour, background string
	for declaration := range strings.SplitSeq(strings.ToLower(string(withoutComments(style))), ";") {
		property, value, _ := strings.Cut(declaration, ":")
		value, _, _ = strings.Cut(value, "!")
		value = strings.TrimSpace(value)
		switch strings.TrimSpace(property) {
		case "display":
			declare(byDisplay, value == "none")
		case "visibility":
			declare(byVisibility, value == "hidden" || value == "collapse")
		case "opacity":
			declare(byOpacity, isZero(value))
		case "font-size":
			declare(bySize, isZero(value) || value == "1px" || value == "1pt")
		case "text-decoration", "text-decoration-line":
			declare(byStrike, strings.Contains(value, "line-through"))
		case "animation", "animation-name":
			animated = value != "none"
		case "color":
			colour = strings.ReplaceAll(value, " ", "")
			gone = gone || colour == "transparent" || strings.HasPrefix(colour, "rgba(") && strings.HasSuffix(colour, ",0)")
		case "background", "background-color":
			background = strings.ReplaceAll(value, " ", "")
		case "max-height":
			gone = gone || isZero(value)
		case "height", "width":
			flat = flat || isZero(value) || value == "1px"
		case "overflow":
			cropped = value == "hidden"
		case "clip", "clip-path", "transform":
			gone = gone || vanishing[punctuation.Replace(value)]
		case "left", "top", "text-indent", "margin-left":
			gone = gone || isFarOff(value)
		}
	}
	if gone || flat && cropped || colour == background && colour != "" && colour != "inherit" && colour != "initial" && colour != "unset" {
		declare(byLayout, true)
	}
	if animated { // It may fade or slide in, whatever else is declared.
		c[byVisibility], c[byOpacity], c[byLayout] = 4*inline, 4*inline, 4*inline
	}
	return c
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
// own <style> elements hide outright, and how. Under a bare name it has what any rule that mentions the name may show.
type sheet map[string]cascade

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
	hidden := sheet{}
	css = withoutComments(css)
	eachRule(css, func(selectors, style []byte, strength int32, conditional bool) {
		if conditional || !bytes.ContainsAny(selectors, ".#") {
			return
		}
		how := cascadeOf(style, strength).only(true)
		if how.setting() == 0 {
			return
		}
		for selector := range bytes.SplitSeq(selectors, []byte(",")) {
			if bytes.ContainsAny(selector, ".#") {
				hidden.add(string(bytes.TrimSpace(selector)), how)
			}
		}
	})
	if len(hidden) == 0 {
		return nil
	}
	shown, mayReturn := sheet{}, map[string]bool{}
	eachRule(css, func(selectors, style []byte, strength int32, _ bool) {
		how := cascadeOf(style, strength)
		returns := mayShow(string(style)) && how.setting() == 0
		for name := range strings.FieldsFuncSeq(string(selectors), isSelectorMark) {
			shown.add(name, how.only(false))
			mayReturn[name] = mayReturn[name] || returns
		}
	})
	for selector, how := range hidden {
		name := selector[strings.LastIndexAny(selector, ".#")+1:]
		for way := range how {
			if way == byStrike && shown[name][way] > 0 || way != byStrike && mayReturn[name] {
				how[way] = 0
			}
		}
		hidden[selector] = how
	}
	maps.Copy(hidden, shown)
	return hidden
}

func (s sheet) add(key string, how cascade) {
	how.add(s[key])
	s[key] = how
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
func eachRule(css []byte, visit func(selectors, style []byte, strength int32, conditional bool)) {
	var selectors []byte
	for depth, place := 0, int32(1); ; place++ {
		brace := bytes.IndexAny(css, "{}")
		switch {
		case brace < 0:
			return
		case css[brace] == '{':
			selectors, depth = css[bytes.LastIndexByte(css[:brace], ';')+1:brace], depth+1
		default:
			if selectors != nil {
				strength := place
				if bytes.Contains(selectors, []byte("#")) {
					strength += ofID
				}
				visit(selectors, css[:brace], strength, depth > 1)
			}
			selectors, depth = nil, max(0, depth-1)
		}
		css = css[brace+1:]
	}
}

// cascadeOf returns what the sheet says of an element by its classes, or by its id.
func (s sheet) cascadeOf(tag atom.Atom, isID bool, names []byte) (c cascade) {
	if len(s) == 0 || tag == atom.Html || tag == atom.Body {
		return c
	}
	mark := "."
	if isID {
		mark = "#"
	}
	for name := range bytes.FieldsSeq(names) {
		selector := mark + string(name)
		c.add(s[selector])
		c.add(s[tag.String()+selector])
		c.add(cascade{bySize: s[string(name)].only(false)[bySize]}) // A rule that only mentions a name may be for another element.
	}
	return c
}
