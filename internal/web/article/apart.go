package article

import (
	"slices"
	"strings"
)

// Whether a style leaves room between an element and the text beside it.

// roomOf returns where a declaration does so.
func roomOf(property, value string) setting {
	const both = roomBefore | roomAfter
	lengths := strings.Fields(value)
	roomIf := func(length string, side setting) setting {
		if isSpeck(length) || strings.HasPrefix(length, "-") || noLength[length] {
			return 0
		}
		return side
	}
	switch side := strings.TrimPrefix(strings.TrimPrefix(property, "margin"), "padding"); {
	case len(lengths) == 0:
		return 0
	case side == "":
		right := lengths[min(1, len(lengths)-1)]
		return roomIf(right, roomAfter) | roomIf(append(lengths, right, right, right)[3], roomBefore)
	case side == "-left", side == "-inline-start":
		return roomIf(value, roomBefore)
	case side == "-right", side == "-inline-end":
		return roomIf(value, roomAfter)
	case side == "-inline", widths[property], property == "flex", property == "flex-basis", property == "flex-grow":
		return roomIf(value, both)
	case property == "gap", property == "column-gap":
		return roomIf(lengths[len(lengths)-1], roomWithin)
	}
	return roomOfKeyword[property+":"+value]
}

var (
	noLength      = wordSet("auto none initial inherit unset normal fit-content max-content")
	roomOfKeyword = byWord(map[setting]string{
		roomBefore | roomAfter:              "display:block display:flex display:table-cell float:left float:right position:absolute position:fixed",
		roomBefore | roomAfter | roomWithin: "display:grid",
		roomWithin:                          "display:inline-grid flex-direction:column justify-content:space-between justify-content:space-around justify-content:space-evenly",
	})
)

// hasRoomAt reports whether a style leaves room at any of some edges. Few pages ask, so the sheets are matched only then.
func (t *tree) hasRoomAt(edges []edge) bool {
	if !t.knowsRoom {
		t.knowsRoom = true
		t.markByRules(room, true)
		for _, n := range t.elements {
			if inline := t.inlineStyleOf(n).room; inline != 0 {
				t.marks[n] |= inline
			}
		}
	}
	return slices.ContainsFunc(edges, func(at edge) bool {
		side := roomBefore
		if at.isAfter {
			side = roomAfter
		}
		return t.marks[at.node]&side != 0 || t.marks[at.node.Parent]&roomWithin != 0
	})
}
