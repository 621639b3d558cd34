package article

import (
	"bytes"
	"cmp"

	"github.com/tallyhall/tallyhall/internal/web/date"
	"github.com/tallyhall/tallyhall/internal/web/dfa"
)

const maxStamp = 100 // bytes

var (
	visitWords = wordSet("update updated modified generated retrieved refreshed live current server now today clock")
	stampWords = wordSet(`updated published posted modified generated retrieved refreshed live last first page at on of as a an about
		ago just now today yesterday t z am pm utc gmt cet cest bst est edt pst pdt st nd rd th
		s m h d sec secs second seconds min mins minute minutes hr hrs hour hours day days week weeks month months year years
		mon tue wed thu fri sat sun monday tuesday wednesday thursday friday saturday sunday
		jan feb mar apr may jun jul aug sep sept oct nov dec
		january february march april june july august september october november december`)

	hasTime     = dfa.MustCompile(`\d[:.]\d\d|\b(19|20)\d\d\b| ago$`)
	toTheSecond = dfa.MustCompile(`\d:\d\d:\d\d`)
	toAFraction = dfa.MustCompile(`\d:\d\d:\d\d\.\d+( |$)`)
)

// tellsOnlyTime reports whether a line tells a time and nothing else. "Updated: closed
// for 53 hours" says more.
func (o *outline) tellsOnlyTime(l line) bool {
	return l.size() <= maxStamp && l.in&(inRow|inPre) == 0 && (l.timed >= l.size() || onlyWords(o.textOf(l), stampWords) && hasTime.Match(o.textOf(l)))
}

// isClock reports whether a line may tell the time of the visit, and so differ at the next.
func (o *outline) isClock(l line) bool {
	return l.datetime == "" && l.isStamp && (isRelative(o.textOf(l)) || toTheSecond.Match(o.textOf(l)))
}

// isOfVisit reports whether the page says that the last of some lines is its clock: by a word such as "updated", in that
// line or in a label above it, or by a fraction of a second. Any other time may be when something began.
func (o *outline) isOfVisit(lines []line) bool {
	value, label := o.textOf(lines[len(lines)-1]), o.textOf(lines[max(len(lines)-2, 0)])
	isLabelled := len(label) < minTitle && string(label) != o.headlineText() && anyWord(label, visitWords)
	return isLabelled || anyWord(value, visitWords) || isRelative(value) || toAFraction.Match(value)
}

// hasDate finds a short line with a date that is no sentence, such as a byline.
func (o *outline) hasDate(l line) bool {
	text := o.textOf(l)
	isSentence := l.timed < l.size()/2 && bytes.HasSuffix(text, []byte(".")) && !bytes.HasSuffix(text, []byte("m.")) && !l.isStamp
	if l.size() > maxStamp || isSentence || l.in&(inHeadline|caption) != 0 || o.around(l)&(comments|teaser) != 0 || o.isClock(l) {
		return false
	}
	isRow := l.in&inRow != 0 && bytes.Contains(text, []byte(" | "))
	return !isRow && !cmp.Or(date.Day(l.datetime), date.Day(string(text))).IsZero()
}

func isRelative(text []byte) bool {
	return bytes.HasSuffix(text, []byte(" ago")) && onlyWords(text, stampWords)
}
