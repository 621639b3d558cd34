package article

import (
	"slices"
	"strconv"
	"strings"
)

// The ways to take text out of sight. Each is undone only by its own property.
const (
	byDisplay = iota
	byStrike
	bySize
	byColour
	byVisibility // An animation may undo this one, and those that follow.
	byOpacity
	byMaxHeight
	byHeight
	byWidth
	byClip
	byClipPath
	byTransform
	byLeft
	byTop
	byIndent
	byMargin
	byAnimation // These two hide nothing.
	byTransition
	ways
)

// An effect is what a declaration does to text, in one way.
type effect uint8

const (
	undeclared effect = iota
	inherits
	shows
	hides
)

type declaration struct {
	effect
	isImportant bool
}

// A block is what a rule, or a style attribute, declares.
type block [ways]declaration

func (b *block) hides() bool {
	return slices.ContainsFunc(b[:], func(d declaration) bool { return d.effect == hides })
}

// An offset of so many pixels hides text. It takes more where it is seen to overlap a picture, or to centre a column.
const farOff, farOverlap, farCentring = 100, 500, 999

func blockOf(css string) (b block) {
	var isCropped, isPainted, isStretched, isPadded, isRelative, isCentred bool
	var colour, background, top, margin string
	for css = strings.ToLower(css); css != ""; {
		end := find(css, ";")
		property, value, _ := strings.Cut(css[:end], ":")
		value, priority, _ := strings.Cut(value, "!")
		value, css = strings.TrimSpace(value), css[min(end+1, len(css)):]
		declare := func(way int, hiding bool) {
			d := declaration{shows, strings.TrimSpace(priority) == "important"}
			switch {
			case hiding:
				d.effect = hides
			case value == "inherit" || value == "unset" || value == "currentcolor" || way == bySize && isRelativeSize(value) || way >= byAnimation && value == "none":
				d.effect = inherits
			}
			if value != "" && (d.isImportant || !b[way].isImportant) {
				b[way] = d
			}
		}
		switch strings.TrimPrefix(strings.TrimSpace(property), "-webkit-") {
		case "display":
			declare(byDisplay, value == "none")
		case "visibility":
			declare(byVisibility, value == "hidden" || value == "collapse")
		case "opacity":
			declare(byOpacity, isZero(value))
		case "font", "font-size":
			value = sizeIn(value)
			declare(bySize, isZero(value) || value == "1px" || value == "1pt")
		case "text-decoration", "text-decoration-line":
			declare(byStrike, strings.Contains(value, "line-through"))
		case "animation", "animation-name":
			declare(byAnimation, false)
		case "transition", "transition-property":
			declare(byTransition, false)
		case "color":
			colour = strings.ReplaceAll(value, " ", "")
			declare(byColour, colour == "transparent" || strings.HasPrefix(colour, "rgba(") && strings.HasSuffix(colour, ",0)"))
		case "background", "background-color":
			background = strings.ReplaceAll(value, " ", "")
		case "background-clip":
			isPainted = value == "text"
		case "max-height":
			declare(byMaxHeight, isZero(value))
		case "height":
			declare(byHeight, isZero(value) || value == "1px")
		case "width":
			declare(byWidth, isZero(value) || value == "1px")
		case "flex", "flex-grow":
			isStretched = value == "auto" || strings.IndexAny(value, "123456789") == 0
		case "padding-top", "padding-bottom":
			isPadded = isPadded || strings.HasSuffix(value, "%") && !isZero(value)
		case "position":
			isRelative = value == "relative"
		case "overflow":
			isCropped = value == "hidden"
		case "clip":
			declare(byClip, vanishing[punctuation.Replace(value)])
		case "clip-path":
			declare(byClipPath, vanishing[punctuation.Replace(value)])
		case "transform":
			declare(byTransform, vanishing[punctuation.Replace(value)])
		case "left":
			isCentred = value == "50%"
			declare(byLeft, isFarOff(value, farOff))
		case "top":
			top = value
			declare(byTop, isFarOff(value, farOff))
		case "text-indent":
			declare(byIndent, isFarOff(value, farOff))
		case "margin-left":
			margin = value
			declare(byMargin, isFarOff(value, farOff))
		}
	}
	isLayout := [ways]bool{
		byHeight: !isCropped || isPadded,
		byWidth:  !isCropped || isStretched,
		byTop:    isRelative && !isFarOff(top, farOverlap),
		byMargin: isCentred && !isFarOff(margin, farCentring),
	}
	for way := range b {
		if isLayout[way] {
			b[way].effect = min(b[way].effect, shows)
		}
	}
	switch {
	case isPainted:
		b[byColour].effect = shows
	case colour == background && b[byColour].effect == shows && colour != "initial":
		b[byColour].effect = hides
	}
	return b
}

// sizeIn finds the size in a font, such as "bold 16px/1.5 serif".
func sizeIn(font string) string {
	for word := range strings.FieldsSeq(font) {
		size, _, _ := strings.Cut(word, "/")
		if weight, _ := strconv.Atoi(size); weight == 0 && strings.IndexAny(size, ".0123456789") == 0 {
			return size
		}
		if strings.Contains(word, "(") {
			break
		}
	}
	return font
}

// isRelativeSize finds a size that is none if its parent's is.
func isRelativeSize(size string) bool {
	return strings.HasSuffix(size, "%") || strings.HasSuffix(size, "em") && !strings.HasSuffix(size, "rem") || size == "smaller" || size == "larger"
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
func isFarOff(offset string, pixels float64) bool {
	number := strings.TrimRight(offset, "abcdefghijklmnopqrstuvwxyz%")
	n, _ := strconv.ParseFloat(number, 64)
	switch offset[len(number):] {
	case "em", "rem":
		return n <= -10
	case "px":
		return n <= -pixels
	case "%":
		return n <= -1000 // -100% sets columns side by side.
	}
	return n <= -100
}
