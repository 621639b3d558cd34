package article

import (
	"bytes"
	"slices"

	"github.com/tallyhall/tallyhall/internal/web/dfa"
)

// trim takes from the ends of a dated article what newspapers put there: bylines,
// labels, a heading with nothing under it, and appeals to subscribe. Its date is reported apart. Other pages are not
// trimmed, since on a notice a lone word such as "Closed" may be all that matters.
func (o *outline) trim(lines []line, core part) []line {
	isProse := func(l line) bool {
		return l.size() >= minSentence && !o.isByline(l) || l.in&(inRow|inPre|inList) != 0 && o.inPart(l, core)
	}
	first := slices.IndexFunc(lines, func(l line) bool { return isProse(l) && l.from >= o.lines[core.from].from })
	if first < 0 {
		return lines
	}
	end := len(lines)
	for end > first+1 && (o.isLabel(lines[end-1]) && lines[end-1].in&inHeading != 0 || o.isAppeal(lines[end-1])) {
		end--
	}
	body := lines[first:end]
	// Where entries are timed, the first one's time is above the first prose.
	isLive := slices.ContainsFunc(body[:len(body)-1], func(l line) bool { return l.isStamp })
	lead := slices.DeleteFunc(slices.Clone(lines[:first]), func(l line) bool {
		switch {
		case l.in&(banner|inRow) != 0 || l.isStamp && isLive:
			return false
		case l.isStamp || o.isByline(l) || !o.inPart(l, core) && l.in&inHeading == 0 && o.hasDate(l):
			return true
		}
		return o.isLabel(l) && l.in&inHeading == 0 && !o.inPart(l, core) || bytes.Equal(o.textOf(l), o.textOf(body[0]))
	})
	return append(lead, body...)
}

func (o *outline) inPart(l line, p part) bool {
	return o.lines[p.from].from <= l.from && l.to <= o.lines[p.to-1].to
}

// isLabel finds a few words that are no sentence, and give no figure or value.
func (o *outline) isLabel(l line) bool {
	text := o.textOf(l)
	return l.size() < minSentence && l.in&(inRow|inPre|inList|banner) == 0 && !bytes.ContainsAny(text, "0123456789.。") && !bytes.Contains(text, []byte(": "))
}

var (
	byline = dfa.MustCompile(`^(By|BY|by|Von|Por|Par) \p{Lu}|^(?i:posted|published|written)( (?i:by|on|at|in)|:)`)
	appeal = dfa.MustCompile(`(?i)subscri|sign up|newsletter|click here|follow (us|@|\S+ (\S+ )?on )|read more|more information|contact us|` +
		`\b(like|find|join|follow|share|connect|reach(ed)?|us|our)\b.*(facebook|twitter)|(facebook|twitter)(:| (at )?@)`)
)

func (o *outline) isByline(l line) bool {
	text := o.textOf(l)
	return l.size() <= maxStamp && byline.Match(text) && !bytes.HasSuffix(text, []byte("."))
}

func (o *outline) isAppeal(l line) bool {
	return l.linked > 0 && l.size() <= maxTeaser/2 && l.in&inRow == 0 && appeal.Match(o.textOf(l))
}
