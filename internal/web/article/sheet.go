package article

import (
	"bytes"
	"iter"
	"regexp"
	"strconv"
	"strings"

	"github.com/tdewolff/parse/v2"
	"github.com/tdewolff/parse/v2/css"

	"github.com/tallyhall/tallyhall/internal/web/bound"
	"github.com/tallyhall/tallyhall/internal/web/dfa"
)

// A Sheet is what a style sheet may hide or strike out. There is no cascade: a rule that would show
// the text again does not undo one that hides it, since a needless mark only moves words to the rest.
type Sheet struct {
	rules   []rule
	Imports []string // the addresses of further sheets, as it gives them

	variables []variable
}

// Bulk returns about how much memory a sheet takes, in bytes.
func (s Sheet) Bulk() (bytes int) {
	const overhead = 48
	for _, r := range s.rules {
		bytes += overhead + len(r.selectors) + len(r.content)
	}
	for _, v := range s.variables {
		bytes += overhead + len(v.name) + len(v.value) + len(v.selectors)
	}
	for _, address := range s.Imports {
		bytes += overhead + len(address)
	}
	return bytes
}

type rule struct {
	selectors string
	marks     setting
	content   string // that it gives a ::before or an ::after, as CSS writes it
	room      spacing
	isLayered bool
}

// A block is an open rule of a sheet.
type block struct {
	selectors string // empty in an at-rule at the top
	applies   bool   // on every screen
	style     style
	marks     setting // of the blocks within it that have its selectors
	room      spacing // likewise
	isLayered bool
}

// maxNested bounds what a nested rule repeats of its parent's selectors, in bytes.
const maxNested = 256

// ParseSheet reads CSS in UTF-8. As a browser does, it passes over what is malformed.
func ParseSheet(text string) (s Sheet) {
	open := []block{{applies: true}}
	closeBlock := func() {
		closed := &open[len(open)-1]
		open = open[:max(len(open)-1, 1)]
		if content := closed.style.generated(closed.applies); content != "" && len(closed.selectors) <= maxGenerating && pseudoElement.MatchString(closed.selectors) {
			s.rules = append(s.rules, rule{selectors: closed.selectors, content: content})
		}
		if quotedSigns(closed.style.content)&tickSign != 0 && strings.Contains(closed.selectors, "::marker") {
			s.rules = append(s.rules, rule{selectors: strings.ReplaceAll(closed.selectors, "::marker", ":is(li)"), marks: ticked})
		}
		for _, v := range closed.style.variables {
			if len(closed.selectors) <= maxGenerating && !strings.HasSuffix(closed.selectors, "%") { // A keyframe's "12.5%" names no class.
				v.selectors = closed.selectors
			}
			s.variables = append(s.variables, v)
		}
		marks, room := closed.marks|closed.style.layout&mayMark, closed.room.with(closed.style.room)
		if closed.applies {
			marks |= closed.style.marks() | closed.style.size
		} else {
			room.gives, room.mayGive = 0, room.mayGive|room.gives
		}
		if closed.style.displayed {
			marks |= displayed
		}
		switch outer := &open[len(open)-1]; {
		case closed.selectors == "" || marks == 0 && room == spacing{}:
		case closed.selectors == outer.selectors: // They may be long, so they make only one rule.
			outer.marks, outer.room = outer.marks|marks, outer.room.with(room)
		default:
			s.rules = append(s.rules, rule{selectors: closed.selectors, marks: marks, room: room, isLayered: closed.isLayered})
		}
	}
	for statement, end := range statements(text) {
		switch inner := &open[len(open)-1]; {
		case end == css.LeftBraceToken:
			open = append(open[:min(len(open), bound.MaxDepth)], inner.open(string(statement)))
		case bytes.HasPrefix(statement, []byte("@")):
			s.addImport(statement)
		default:
			inner.style.declare(statement)
		}
		if end == css.RightBraceToken {
			closeBlock()
		}
	}
	for len(open) > 1 {
		closeBlock()
	}
	return s
}

// statements yields what stands before each brace and semicolon, without comments and with single spaces.
// The library's parser is not used, since an at-rule within a rule makes it lose its place.
func statements(text string) iter.Seq2[[]byte, css.TokenType] {
	return func(yield func([]byte, css.TokenType) bool) {
		var statement []byte
		input := parse.NewInputString(text)
		for tokens, isNew := css.NewLexer(input), true; ; {
			if isNew {
				var size int
				statement, size = plainStatement(statement, text[input.Offset():])
				input.Move(size)
				input.Skip()
				isNew = false
			}
			switch token, data := tokens.Next(); token {
			case css.CommentToken, css.CDOToken, css.CDCToken:
			case css.WhitespaceToken:
				statement = append(statement, ' ')
			case css.LeftBraceToken, css.RightBraceToken, css.SemicolonToken, css.ErrorToken:
				if !yield(bytes.TrimSpace(statement), token) || token == css.ErrorToken {
					return
				}
				statement, isNew = statement[:0], true
			default:
				statement = append(statement, data...)
			}
		}
	}
}

var stopsPlainCSS = setOfBytes("{};\"'\\/<>(\x00 \t\n\r\f")

// plainStatement copies the statement that a text begins with, and says how long that was. Few need
// a lexer: those with a string, an escape, an address or a comment. Of those it copies nothing.
func plainStatement(out []byte, text string) (_ []byte, size int) {
	from := 0
	for i := 0; i < len(text); i++ {
		c := text[i]
		if !stopsPlainCSS[c] {
			continue
		}
		switch {
		case c == '{' || c == '}' || c == ';':
			return append(out, text[from:i]...), i
		case kindOfByte[c]&space != 0:
			out, from = append(append(out, text[from:i]...), ' '), skipSpaces(text, i)
			i = from - 1
		case c == '>' && !strings.HasSuffix(text[:i], "--"), c == '/' && !strings.HasPrefix(text[i:], "/*"), c == '(' && !beginsWith(text[max(i-len("url"), 0):], "url("):
		default:
			return out[:0], 0
		}
	}
	return append(out, text[from:]...), len(text)
}

// open returns a block within this one, given what stands before its brace.
func (b *block) open(prelude string) block {
	if !strings.HasPrefix(prelude, "@") {
		return block{selectors: nested(b.selectors, prelude), applies: b.applies, isLayered: b.isLayered}
	}
	prelude = strings.ToLower(prelude)
	applies := strings.HasPrefix(prelude, "@layer") || strings.HasPrefix(prelude, "@supports") || strings.HasPrefix(prelude, "@scope")
	if media, isMedia := strings.CutPrefix(prelude, "@media"); isMedia {
		applies = isForEveryScreen(media)
	}
	return block{selectors: b.selectors, applies: b.applies && applies, isLayered: b.isLayered || strings.HasPrefix(prelude, "@layer")}
}

// nested returns the selectors of a rule within another.
func nested(outer, inner string) string {
	if outer == "" {
		return inner
	}
	if len(outer)*(1+strings.Count(inner, "&")+strings.Count(inner, ",")) > maxNested {
		return outer // which holds more
	}
	var whole []string
	for selector := range splitOutsideBrackets(inner, ",") {
		if !strings.Contains(selector, "&") {
			selector = "& " + selector
		}
		whole = append(whole, selector)
	}
	if strings.Contains(outer, ",") {
		outer = ":is(" + outer + ")"
	}
	return strings.ReplaceAll(strings.Join(whole, ","), "&", outer)
}

var importRule = regexp.MustCompile(`^(?i:@import ?(?:url\( ?)?)["']?([^"')]+)["' )]*(.*)`)

func (s *Sheet) addImport(rule []byte) {
	match := importRule.FindSubmatch(rule)
	if match == nil {
		return
	}
	if media := string(match[2]); isForEveryScreen(media) || strings.HasPrefix(media, "layer") || strings.HasPrefix(media, "supports") {
		s.Imports = append(s.Imports, string(match[1]))
	}
}

// isForEveryScreen reads a list of media. What only some screens hide, the publisher shows on the others.
func isForEveryScreen(media string) bool {
	for medium := range strings.SplitSeq(strings.ToLower(media), ",") {
		switch strings.TrimPrefix(strings.TrimSpace(medium), "only ") {
		case "", "all", "screen", "not print":
			return true
		}
	}
	return false
}

// A style is what the declarations of one rule, or of one element, do to text.
type style struct {
	absent, struck     bool // by display:none, and by line-through
	displayed          bool // by any other display
	forced             bool // by an !important display
	faint              bool // in any other way that one declaration has
	flat, cropped      bool // it has no width or height; what overflows is not shown
	padded             bool // so a box of no height still has room, as a video's does
	colour, background string
	layout, size       setting
	room               spacing
	named              signKinds // in its variables
	variables          []variable
	counts             bool // it gives a counter a value
	content            string
	isApart            bool // from the text beside it
	reshapes           bool // it sets more than a colour or a face
}

func inlineStyle(text string) *style {
	s := new(style)
	for declaration := range statements(text) {
		s.declare(declaration)
	}
	return s
}

// declare lowers the declaration's case in place.
func (s *style) declare(declaration []byte) {
	if property, text, _ := bytes.Cut(declaration, []byte(":")); bytes.EqualFold(bytes.TrimSpace(property), []byte("content")) {
		s.content = string(bytes.TrimSpace(bytes.TrimSuffix(text, []byte("!important"))))
	} else if bytes.HasPrefix(property, []byte("--")) && len(text) <= maxContent {
		signs := quotedSigns(string(text))
		if signs != 0 || bytes.Contains(text, []byte("var(")) {
			s.variables = append(s.variables, variable{name: string(bytes.TrimSpace(property)), value: string(text)})
		}
		s.named |= signs
		if s.named&tickSign != 0 {
			s.layout |= namesTick
		}
		if s.named&(endsFigure|endingMinus) != 0 {
			s.layout |= namesEnding
		}
	}
	lowerInPlace(declaration)
	property, text, _ := bytes.Cut(declaration, []byte(":"))
	text, _, isImportant := bytes.Cut(text, []byte("!"))
	name, value := borrowed(bytes.TrimSpace(property)), borrowed(bytes.TrimSpace(text))
	hides := false
	switch strings.TrimPrefix(name, "-webkit-") {
	case "display":
		s.absent, s.displayed = value == "none", value != "none"
		hides, s.forced = s.absent, !s.absent && isImportant
		if value == "block" || value == "flex" || value == "grid" {
			s.isApart = true
		}
	case "position", "float":
		s.isApart = s.isApart || value != "relative" && value != "none"
	case "vertical-align":
		if value == "super" {
			s.layout |= raised
		}
	case "white-space":
		if value == "pre" || value == "pre-wrap" || value == "break-spaces" {
			s.layout |= spaced
		} else if value == "pre-line" {
			s.layout |= lined
		}
	case "counter-reset", "counter-set":
		s.counts = counterValue.MatchString(value)
		if s.counts && strings.Contains(value, "list-item") {
			s.layout |= recounted
		}
	case "list-style", "list-style-type":
		if strings.HasPrefix(value, "none") || strings.HasPrefix(value, "disc") {
			s.layout |= unlisted
		} else if quotedSigns(value)&tickSign != 0 {
			s.layout |= ticked
		}
	case "text-decoration", "text-decoration-line":
		s.struck = strings.Contains(value, "line-through")
		hides = s.struck
	case "visibility", "content-visibility":
		hides = value == "hidden" || value == "collapse"
		if value == "collapse" {
			s.layout |= collapsed
		}
	case "opacity", "max-height", "scale":
		hides = isZero(value)
	case "font-family":
		s.layout |= settingOfFont(value)
	case "font-size":
		s.size |= markOfSize(value)
	case "font":
		s.size |= markOfFont(value)
	case "color", "text-fill-color":
		s.colour = strings.Clone(strings.ReplaceAll(value, " ", ""))
		hides = transparent.MatchString(s.colour)
	case "background", "background-color":
		s.background = strings.Clone(strings.ReplaceAll(value, " ", ""))
	case "height", "width", "max-width":
		s.flat = s.flat || isSpeck(value)
	case "padding-top", "padding-bottom":
		s.padded = s.padded || strings.HasSuffix(value, "%")
	case "overflow", "overflow-x", "overflow-y":
		s.cropped = value == "hidden" || value == "clip"
	case "clip", "clip-path", "transform", "filter":
		hides = vanishing[punctuation.Replace(value)]
	case "left", "right", "top", "text-indent", "margin-left":
		hides = isFarOff(value)
	}
	s.faint = s.faint || hides
	s.room.declare(name, value, isImportant)
	if bytes.HasPrefix(property, []byte("margin")) || bytes.HasPrefix(property, []byte("padding")) || widths[name] {
		s.isApart = s.isApart || !isSpeck(value)
	}
	s.reshapes = s.reshapes || len(text) > 0 && !faceProperties[name] && !bytes.HasPrefix(property, []byte("mso-"))
}

var (
	counterValue   = regexp.MustCompile(`\s[+-]?0*[1-9]|\(`)
	widths         = wordSet("width min-width inline-size")
	faceProperties = wordSet("color background background-color font-family font-weight font-style text-decoration letter-spacing line-height")
)

// settingOfFont takes a list of families in lower case.
func settingOfFont(families string) setting {
	if first, _, _ := strings.Cut(families, ","); strings.Trim(first, `"' `) == "symbol" {
		return inSymbol
	}
	return 0
}

func (s *style) marks() (marks setting) {
	marks = s.layout
	if s.absent {
		marks |= absent
	}
	if s.mayHide() {
		marks |= doubted
	}
	if s.struck {
		marks |= struck
	}
	if s.forced {
		marks |= forced
	}
	return marks
}

func (s *style) mayHide() bool {
	isCroppedAway := s.flat && s.cropped && !s.padded
	blendsIn := s.colour == s.background && s.colour != "" && !noColour[s.colour]
	return s.faint || isCroppedAway || blendsIn
}

var (
	vanishing   = wordSet("rect(0000) rect(1111) inset(100%) inset(50%) circle(0) scale(0) scale(00) scalex(0) scaley(0) opacity(0)")
	noColour    = wordSet("inherit initial unset revert")
	transparent = dfa.MustCompile(`^(transparent|#...0|#......00|(rgb|hsl)a?\((.*,.*,.*,|.*/)[0.]+%?\))$`)
	punctuation = strings.NewReplacer(" ", "", ",", "", "px", "")
)

func isZero(length string) bool {
	number := strings.TrimRight(length, "ptxrem%")
	return number != "" && strings.Trim(number, "0.") == ""
}

func isSpeck(length string) bool { return isZero(length) || length == "1px" || length == "1pt" }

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
