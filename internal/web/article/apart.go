package article

import (
	"math"
	"math/bits"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"
)

// Whether a style leaves room between an element and the text beside it.

// ways are those in which it can. A rule undoes another only in the same way.
type ways uint32

const (
	marginBefore ways = 1 << iota
	marginAfter
	paddingBefore
	paddingAfter
	byWidth
	byMinWidth
	byFlex
	byDisplay
	byFloat
	byPosition
	byGrid
	byGap
	byDirection
	byJustifying
	asCell
	asFlexbox
	asInline
	asStack      // a block, or a flexbox whose items may lie over one another
	bySize       // of a font, which may or may not be that of the text beside it
	byAutoMargin // which leaves room only in a flexbox
	byLook       // Raised, shrunk, moved or framed, a digit may look like no part of the figure beside it.
	wayCount     = iota

	roomAround = byWidth | byMinWidth | byFlex | byDisplay | byFloat | byPosition
	roomBefore = roomAround | marginBefore | paddingBefore
	roomAfter  = roomAround | marginAfter | paddingAfter
	roomWithin = byGrid | byGap | byDirection | byJustifying // between its children
)

// A spacing is the room that some declarations give, and that they take away.
type spacing struct {
	gives, takes, important ways
	mayGive                 ways // on only some screens
}

func (s spacing) with(other spacing) spacing {
	return spacing{s.gives | other.gives, s.takes | other.takes, s.important | other.important, s.mayGive | other.mayGive}
}

func (s spacing) mayBeGiven() ways { return s.gives | s.mayGive }

func (s *spacing) declare(property, value string, isImportant bool) {
	s.mayGive |= looksOf(property, value)
	if stacks(property, value) {
		s.mayGive |= asStack
	}
	set, given := roomOf(property, value)
	if isImportant {
		s.important |= set
	} else {
		set &^= s.important
	}
	s.gives, s.takes = s.gives&^set|set&given, s.takes&^set|set&^given
}

// roomOf returns the ways that a declaration decides, and those in which it leaves room.
func roomOf(property, value string) (set, given ways) {
	set = waysOfProperty[property]
	if set == 0 || value == "" || property == "display" && value == "none" {
		return 0, 0
	}
	lengths := make([]string, 0, 8)
	for length := range strings.FieldsSeq(value) {
		lengths = append(lengths, length)
	}
	roomIf := func(length string, side ways) ways {
		if isSpeck(length) || strings.HasPrefix(length, "-") || noLength[length] {
			return 0
		}
		return set & side
	}
	switch second := lengths[min(1, len(lengths)-1)]; property {
	case "margin", "padding":
		return set, roomIf(second, roomAfter) | roomIf(append(lengths, second, second, second)[3], roomBefore)
	case "margin-inline", "padding-inline":
		return set, roomIf(lengths[0], roomBefore) | roomIf(second, roomAfter)
	case "gap", "grid-gap":
		return set, roomIf(second, set)
	case "flex-flow":
		return set, roomOfKeyword["flex-direction:"+lengths[0]] | roomOfKeyword["flex-direction:"+second]
	case "all", "display", "float", "position", "flex-direction", "justify-content":
		return set, roomOfKeyword[property+":"+value]
	}
	return set, roomIf(value, set)
}

// looksOf returns the ways in which a declaration may set digits apart, though it surely leaves no room.
func looksOf(property, value string) ways {
	isMoved := func() bool {
		first, _, _ := strings.Cut(value, " ")
		return !isZero(first) && !noLength[first] && first != "baseline"
	}
	switch {
	case strings.HasPrefix(property, "margin") && strings.Contains(value, "auto"):
		return byAutoMargin
	case property == "display" && strings.HasSuffix(value, "flex"):
		if strings.HasPrefix(value, "inline") {
			return asFlexbox | asInline
		}
		return asFlexbox
	case property == "display" && strings.HasPrefix(value, "inline"):
		return asInline
	case property == "font-size" && isSmaller(value), strings.HasPrefix(property, "flex-") && strings.Contains(value, "-reverse"),
		movingProperties[property] && isMoved():
		return byLook
	case property == "font-size" && !noLength[value] && value != "100%" && value != "1em":
		return bySize
	}
	return 0
}

func stacks(property, value string) bool {
	switch property {
	case "display":
		return value == "block" || value == "list-item" || value == "flow-root"
	case "flex-direction", "flex-wrap", "flex-flow":
		return strings.Contains(value, "column") || strings.Contains(value, "wrap") && !strings.Contains(value, "nowrap")
	}
	return false
}

// isSmaller takes a value of font-size.
func isSmaller(size string) bool {
	n, err := strconv.ParseFloat(strings.TrimSuffix(size, "%"), 64)
	return err == nil && n < 100 || size == "smaller" || strings.HasPrefix(strings.TrimPrefix(size, "0"), ".")
}

var (
	movingProperties = wordSet(`vertical-align top bottom left right inset transform translate zoom order writing-mode place-content text-indent
		border border-width border-left border-left-width border-right border-right-width border-inline border-inline-start border-inline-end`)
	noLength       = wordSet("auto none initial inherit unset revert normal fit-content max-content")
	waysOfProperty = byWord(map[ways]string{
		marginBefore:                        "margin-left margin-inline-start",
		marginAfter:                         "margin-right margin-inline-end",
		marginBefore | marginAfter:          "margin margin-inline",
		paddingBefore:                       "padding-left padding-inline-start",
		paddingAfter:                        "padding-right padding-inline-end",
		paddingBefore | paddingAfter:        "padding padding-inline",
		byWidth:                             "width inline-size",
		byMinWidth:                          "min-width",
		byFlex:                              "flex flex-basis flex-grow",
		byDisplay | byGrid | asCell:         "display",
		byFloat:                             "float",
		byPosition:                          "position",
		byGap:                               "gap column-gap grid-gap grid-column-gap",
		byDirection:                         "flex-direction flex-flow",
		byJustifying:                        "justify-content",
		roomBefore | roomAfter | roomWithin: "all",
	})
	roomOfKeyword = byWord(map[ways]string{
		byDisplay:          "display:block display:flex display:table display:table-row display:list-item display:flow-root display:-webkit-box",
		byDisplay | asCell: "display:table-cell",
		byDisplay | byGrid: "display:grid",
		byGrid:             "display:inline-grid",
		byFloat:            "float:left float:right",
		byPosition:         "position:absolute position:fixed",
		byDirection:        "flex-direction:column",
		byJustifying:       "justify-content:space-between justify-content:space-around justify-content:space-evenly",
	})
)

// A rank is a declaration's place in the cascade: its selector's specificity, and these above that. The order of rules is not known.
type rank uint64

const (
	inLayer rank = 1 << (iota + 56)
	outsideLayers
	onElement
	important
)

// A contest has, for each way, the highest rank that surely gives an element room, and the highest that may take it away.
type contest [wayCount]struct {
	given, taken rank
	mayBeGiven   bool
}

func (t *tree) contend(n *html.Node, s spacing, least, most rank) {
	if s == (spacing{}) {
		return
	}
	c := t.contests[n]
	if c == nil {
		c = new(contest)
		t.contests[n] = c
	}
	for left := (s.gives | s.takes | s.mayGive) & (1<<wayCount - 1); left != 0; left &= left - 1 {
		i := bits.TrailingZeros32(uint32(left))
		way, more := ways(1)<<i, rank(0)
		if s.important&way != 0 {
			more = important
		}
		if s.gives&way != 0 && least > 0 {
			c[i].given = max(c[i].given, least|more)
		}
		c[i].mayBeGiven = c[i].mayBeGiven || s.mayBeGiven()&way != 0
		if s.takes&way != 0 {
			c[i].taken = max(c[i].taken, most|more)
		}
	}
}

// ranksOf returns the least and the most that one of a rule's selectors may have.
func ranksOf(chain []compound, isLayered bool) (least, most rank) {
	const digit = 1 << 16
	for _, c := range chain {
		if c.tests == nil {
			return 0, math.MaxUint64
		}
		least += (rank(c.specificity[0])*digit+rank(c.specificity[1]))*digit + rank(c.specificity[2])
	}
	switch {
	case !isLayered:
		return least | outsideLayers, least | outsideLayers
	case least == 0: // a reset, whose layer comes first
		return inLayer, inLayer
	}
	return least | inLayer, outsideLayers - 1
}

func (t *tree) holdContests() {
	t.contests, t.sizedBy = map[*html.Node]*contest{}, map[*html.Node]uint64{}
	m, serial := newMatcher(t), uint64(0)
	for _, sheet := range t.applied {
		for _, r := range sheet.rules {
			if r.room == (spacing{}) {
				continue
			}
			for selector := range splitOutsideBrackets(r.selectors, ",") {
				chain := m.compile(selector)
				least, most := ranksOf(chain, r.isLayered)
				m.hasGuessed, serial = false, serial+1
				m.eachOf(chain, func(n *html.Node) {
					if m.hasGuessed {
						least, serial = 0, serial+1
					}
					if r.room.mayGive&bySize != 0 {
						const prime = 1099511628211
						t.sizedBy[n] = t.sizedBy[n]*prime + serial
					}
					t.contend(n, r.room, least, most)
				})
			}
		}
	}
	for _, n := range t.elements {
		t.contend(n, t.inlineStyleOf(n).room, onElement, onElement)
		if m.isSpent() { // A rule that was not matched may undo any.
			t.contend(n, spacing{takes: math.MaxUint32}, 0, math.MaxUint64)
		}
	}
}

// A room is what is known of some. Of several, the greatest counts.
type room uint8

const (
	noRoom    room = iota
	maybeRoom      // One rule gives it, and another may undo that.
	sureRoom
)

// roomBy returns what an element has in any of some ways. Few pages ask, so the sheets are matched only then.
func (t *tree) roomBy(n *html.Node, wanted ways) (found room) {
	if t.contests == nil {
		t.holdContests()
	}
	if t.contests[n] == nil {
		return noRoom
	}
	for i, way := range t.contests[n] {
		switch {
		case wanted&(1<<i) == 0 || !way.mayBeGiven:
		case way.given > way.taken:
			return sureRoom
		default:
			found = maybeRoom
		}
	}
	return found
}

// mayBeInGrid reports whether a style may make an element a cell, or its parent a grid. Many pages ask only
// this, so it matches just the few rules that could, and holds no contests.
func (t *tree) mayBeInGrid(n *html.Node) bool {
	if t.gridded == nil {
		t.gridded = map[*html.Node]ways{}
		m := newMatcher(t)
		for _, sheet := range t.applied {
			for i := range sheet.rules {
				if r := &sheet.rules[i]; r.room.mayBeGiven()&(byGrid|asCell) != 0 {
					m.each(r.selectors, func(n *html.Node) { t.gridded[n] |= r.room.mayBeGiven() })
				}
			}
		}
	}
	mayHave := func(n *html.Node) ways { return t.gridded[n] | t.inlineStyleOf(n).room.mayBeGiven() }
	return mayHave(n.Parent)&byGrid != 0 || mayHave(n)&asCell != 0
}

// mayPart reports whether digits that touch may yet look like two figures. The parts of one run have one size.
func (t *tree) mayPart(edges []edge, isOneRun bool) bool {
	return slices.ContainsFunc(edges, func(at edge) bool {
		inFlexbox := t.roomBy(at.node.Parent, asFlexbox) != noRoom
		isResized := !isOneRun && at.node.DataAtom != atom.Wbr && t.roomBy(at.node, bySize) != noRoom && !t.areSizedAlike(edges)
		return isResized || t.roomBy(at.node, byLook) != noRoom || inFlexbox && max(t.roomBy(at.node, byAutoMargin), t.roomBy(at.node.Parent, byLook)) != noRoom
	})
}

// areSizedAlike reports whether two siblings meet that are written alike, and whose sizes surely come from the same rules.
func (t *tree) areSizedAlike(edges []edge) bool {
	a, b := edges[0].node, edges[len(edges)-1].node
	return len(edges) == 2 && a.NextSibling == b && a.Data == b.Data && slices.Equal(a.Attr, b.Attr) && t.sizedBy[a] == t.sizedBy[b]
}

// mayStandBeside reports whether a style may set an element in a row with its siblings.
func (t *tree) mayStandBeside(n *html.Node) bool {
	if t.roomBy(n.Parent, asFlexbox|byGrid) != noRoom {
		return t.roomBy(n.Parent, byDirection) != sureRoom
	}
	before, _ := neighboursOf(n)
	return t.roomBy(n, asInline|asCell|byFloat) != noRoom || t.roomBy(before, byFloat) != noRoom
}

// mayBeStacked reports whether an element that may stand beside its siblings may as well lie over them. A grid's columns are not known.
func (t *tree) mayBeStacked(n *html.Node) bool {
	if t.roomBy(n.Parent, asFlexbox|byGrid) != noRoom {
		return t.roomBy(n.Parent, asStack|byGrid) != noRoom
	}
	return t.roomBy(n, asStack) != noRoom && t.roomBy(n, byFloat) != sureRoom
}

func (t *tree) roomAt(edges []edge) (found room) {
	for _, at := range edges {
		side := roomBefore
		if at.isAfter {
			side = roomAfter
		}
		found = max(found, t.roomBy(at.node, side), t.roomBy(at.node.Parent, roomWithin))
	}
	return found
}
