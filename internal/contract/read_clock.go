package contract

import (
	"encoding/json"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/tallyhall/tallyhall/internal/web/dfa"
	"github.com/tallyhall/tallyhall/internal/web/notation"
)

// AsWritten cuts each time in a model's fields to its day, unless the page shows that clock time.
// Models guess the hour of "Tuesday morning", each in its own way, and a guess must not decide what is covered.
func (t *Template) AsWritten(page string, fields map[string]json.RawMessage) {
	for _, f := range t.answer.fields {
		if f.kind != timeKind || !f.takesBounds || fields[f.name] == nil {
			continue
		}
		given, _, ok := forgiving.moment(f, fields[f.name])
		if ok && !showsMoment(page, given) {
			fields[f.name] = appendText(nil, notation.OnItsDay(given, bare(fields[f.name])).Format(time.DateOnly))
		}
	}
}

// daysOfMonth finds each, by its number.
var daysOfMonth = sync.OnceValue(func() (days [32]*dfa.Regexp) {
	for day := range days {
		days[day] = dfa.MustCompile(`\b0?` + strconv.Itoa(day) + `(\D|$)`)
	}
	return days
})

// sentencesOf ends one at each line's end, and at a stop and a space that follow a digit or two letters.
func sentencesOf(text string) (sentences []string) {
	for line := range strings.SplitSeq(text, "\n") {
		start := 0
		for i := 1; i+1 < len(line); i++ {
			if line[i] != '.' || line[i+1] != ' ' {
				continue
			}
			last, size := utf8.DecodeLastRuneInString(line[:i])
			if before, _ := utf8.DecodeLastRuneInString(line[:i-size]); isDigit(line[i-1]) || unicode.IsLetter(last) && unicode.IsLetter(before) {
				sentences, start = append(sentences, line[start:i+2]), i+2
			}
		}
		sentences = append(sentences, line[start:])
	}
	return sentences
}

// showsMoment believes midnight only beside its day of the month, since that is what models write for no hour.
func showsMoment(page string, t time.Time) bool {
	if t.Hour()+t.Minute() > 0 {
		return showsClock(page, t.Hour(), t.Minute())
	}
	day, sentences := daysOfMonth()[t.Day()], sentencesOf(withPlainDigits(page))
	return slices.ContainsFunc(sentences, func(s string) bool { return day.MatchString(s) && showsClock(s, 0, 0) })
}

const noon = 12

// showsClock reports whether a page writes a time of day, in figures or in words. It only has to tell a time
// that a model has read from one that it has guessed, so "6.30" shows 18:30 too, unless the page says "am".
func showsClock(page string, hour, minute int) bool {
	return hasClock(inFigures(page), hour, minute)
}

// hasClock tries each number in a text as the start of a time.
func hasClock(text string, hour, minute int) bool {
	for start := 0; start < len(text); start++ {
		end := start
		for end < len(text) && isDigit(text[end]) {
			end++
		}
		isPartOfFigure := start > 1 && isDigit(text[start-2]) && (text[start-1] == ':' || text[start-1] == '.')
		if mayBeHour(text[start:end], hour) && !isPartOfFigure && clockAt(text[:start], text[start:end], text[end:]).shows(hour, minute) {
			return true
		}
		start = end
	}
	return false
}

// mayBeHour reports whether some digits, with or without minutes, are an hour on a clock's face.
func mayBeHour(digits string, hour int) bool {
	if digits == "" || len(digits) > len("1830") {
		return false
	}
	number, _ := strconv.Atoi(digits)
	if len(digits) > len("18") {
		number /= 100
	}
	return number%noon == hour%noon
}

// A writtenClock is a time as a page has it. The zero value is none.
type writtenClock struct {
	isTime       bool
	hour, minute int
	rest         string // of the page
}

func (c writtenClock) shows(hour, minute int) bool {
	if !c.isTime || c.minute != minute || c.hour > 2*noon {
		return false
	}
	if c.hour == 0 || c.hour > noon {
		return c.hour%(2*noon) == hour
	}
	half := meridiem.FindStringSubmatch(c.rest)
	return c.hour%noon == hour%noon && (half == nil || (half[1] == "p") == (hour >= noon))
}

// These are the words around a number that make it a time of day. Many also name a duration, which must not pass for one.
const (
	zoneNames = `utc|gmt|z|[ecmp][sd]?t|a[ekcw]?[sd]t|hst|bst|[cew]es?t|mes?z|msk|ist|jst|kst|hkt|sgt|nz[sd]t|sast|brt|wib|local time|lt`
	amOrPm    = `([ap])\.? ?m(?:` + zoneNames + `)?\b`
	// oClock follows only a time of day, and hoursLong may also follow a duration.
	oClock    = `o.?clock|uhr|uur|órakor|बजे|বাজে|น\.|นาฬิกา|โมง|[πμ]\.?μ|[時时点點시]|h`
	hoursLong = `hours|hrs|horas?|hs|heures?|час(?:ов|а)?|ч|годин[іи]?|hodin|óra|giờ`
	partOfDay = `in the (?:morning|afternoon|evening)|at night|this (?:morning|afternoon|evening)|tonight|d[ea] (?:la )?(?:mañana|manhã|tarde|noche|noite|madrugada)|` +
		`du (?:matin|soir)|del (?:mattino|pomeriggio)|di sera|утра|вечера|ночи|صباح|مساء`
	endOfWord = `(?:$|[^a-zà-ÿа-я間间간])`
)

var (
	meridiem = dfa.MustCompile(`^ ?` + amOrPm)

	// What may follow an hour: ":30", "h30", " heures 30", "点半"; or, after words such as "kl.", also ",30" or "-30".
	plainMinutes  = regexp.MustCompile(`^[:.∶ugh](\d\d)(?::\d\d)?(?:$|(\D))`)
	looseMinutes  = dfa.MustCompile(`^(?:[,-]| [yeи] | et )(\d\d)(?:$|(\D))`)
	wordedMinutes = dfa.MustCompile(`^ ?(?:` + oClock + `|` + hoursLong + `) ?(?:[yeи] |et )?(?:(\d\d)(?:$|\D)|(\d) ?[分분])`)

	followsTime     = dfa.MustCompile(`^ ?(?:` + amOrPm + `|(?:` + oClock + `|utc|gmt|z)` + endOfWord + `|` + partOfDay + `)`)
	followsHours    = dfa.MustCompile(`^ ?(?:` + hoursLong + `)` + endOfWord)
	followsInitials = dfa.MustCompile(`^ ?(?:` + zoneNames + `)\b`)

	// precedesTime ends the text before a time of day, and precedesHours does if a word for hours follows the number.
	precedesTime  = dfa.MustCompile(`(?:(?:^|[^\pL])(?:kl\.?|klo|kello|klokk[ae]n|klockan|alle|dalle|ore|a las?|[àá]s|godz\.?|godzinie|ora|saat|pukul|lúc)|ساعة|ساعت|בשעה|เวลา) ?$`)
	precedesHours = dfa.MustCompile(`(?:^|[^\pL])(?:at|las|das|à|vers|dès|в|около|к|о|v|ve|vào) $`)
)

// clockAt reads the time that begins with some digits, if one does.
func clockAt(before, digits, after string) writtenClock {
	const reach = 40 // bytes, which is more than any of the expressions looks at
	before, after = before[max(len(before)-reach, 0):], after[:min(len(after), reach)]
	number, _ := strconv.Atoi(digits)
	if len(digits) > len("18") { // as in 1830 hrs
		isTime := followsTime.MatchString(after) || followsHours.MatchString(after) || followsInitials.MatchString(after)
		return writtenClock{isTime, number / 100, number % 100, after}
	}
	withMinutes := func(m []string) writtenClock {
		minute, _ := strconv.Atoi(m[1])
		return writtenClock{true, number, minute, after[len(m[0])-len(m[2]):]}
	}
	if m := plainMinutes.FindStringSubmatch(after); m != nil {
		return withMinutes(m)
	}
	isAnnounced := precedesTime.MatchString(before)
	if m := looseMinutes.FindStringSubmatch(after); m != nil && (isAnnounced || precedesHours.MatchString(before)) {
		return withMinutes(m)
	}
	isTime := isAnnounced || followsTime.MatchString(after) || followsHours.MatchString(after) && precedesHours.MatchString(before)
	if m := wordedMinutes.FindStringSubmatch(after); m != nil && isTime {
		minute, _ := strconv.Atoi(m[1] + m[2])
		return writtenClock{true, number, minute, ""}
	}
	return writtenClock{isTime, number, 0, after}
}
