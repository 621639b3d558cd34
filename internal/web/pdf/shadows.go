package pdf

import (
	"math"
	"slices"
)

// withoutShadows leaves one of each letter that is drawn again at nearly the same place, for a shadow, an outline or weight.
func withoutShadows(letters []letter) (out []letter) {
	last, hasDropped := -1, false
	for i, isShadow := range shadowsAmong(letters) {
		l := letters[i]
		if isShadow {
			hasDropped = true
			continue
		}
		if isInWord(l) {
			if hasDropped && last >= 0 && l.followsOn(out[last]) { // PDFium made up a space where the pen went back.
				out = out[:last+1]
			}
			last, hasDropped = len(out), false
		}
		out = append(out, l)
	}
	return out
}

// followsOn reports whether a letter begins where another ends. The room of a ligature's letter is only as high as its ink, so baselines count too.
func (l letter) followsOn(before letter) bool {
	room := l.room
	if math.Abs(l.setting.baseline-before.setting.baseline) < hair {
		room.bottom, room.top = before.room.bottom, before.room.top
	}
	return room.continues(before.room)
}

// shadowsAmong takes a letter for a shadow only if all of its word is drawn twice, and some other letter just as far off.
// The second of a narrow "ll" is as near.
func shadowsAmong(letters []letter) []bool {
	const about = 8 // letters
	offsets, isTwice := offsetsOf(letters)
	isShadow := make([]bool, len(letters))
	for start, end := 0, 0; start < len(letters); start = end {
		for end = start + 1; end < len(letters) && isInWord(letters[end]) == isInWord(letters[start]); {
			end++
		}
		if slices.Contains(isTwice[start:end], false) {
			continue
		}
		for i := start; i < end; i++ {
			for j := max(i-about, 0); j <= min(i+about, len(letters)-1); j++ {
				isShadow[i] = isShadow[i] || letters[j].rune != letters[i].rune && haveOneAlike(offsets[i], offsets[j])
			}
		}
	}
	return isShadow
}

func haveOneAlike(a, b []point) bool {
	return slices.ContainsFunc(a, func(p point) bool {
		return slices.ContainsFunc(b, func(q point) bool { return math.Hypot(p.x-q.x, p.y-q.y) < hair/2 })
	})
}

// offsetsOf returns how far each letter is from those like it that were drawn before, and over which it lies. It also tells each that has such a twin, before or after.
func offsetsOf(letters []letter) (offsets [][]point, isTwice []bool) {
	const farthest, most = 0.25, 8 // of its size, and copies
	const narrowest = 0.15         // of its size. Farther along one baseline, it may be the next letter
	offsets, isTwice = make([][]point, len(letters)), make([]bool, len(letters))
	drawn := atlas{}
	for i, l := range letters {
		if !isInWord(l) {
			continue
		}
		size := min(l.size(), l.setting.size)
		reach := farthest * size
		for j := range drawn.around(l.room.grown(2*reach, 2*reach)) {
			first := letters[j]
			offset := point{l.setting.along - first.setting.along, l.setting.baseline - first.setting.baseline}
			isNext := math.Abs(offset.y) < hair && math.Abs(offset.x) > narrowest*size
			sharesLigature := math.Abs(l.room.left-first.room.left) > math.Hypot(offset.x, offset.y)+narrowest*l.setting.size // One pen's place, and two rooms.
			if first.rune == l.rune && first.angle == l.angle && l.hasSizeOf(first) && !isNext && !sharesLigature &&
				first.room.touches(l.room) && max(math.Abs(offset.x), math.Abs(offset.y)) <= reach {
				offsets[i], isTwice[i], isTwice[j] = append(offsets[i], offset), true, true
			}
		}
		if len(offsets[i]) < most {
			drawn.add(i, l.room)
		}
	}
	return offsets, isTwice
}

func (l letter) size() float64 { return max(l.room.width(), l.room.height()) }
