package contract

import (
	"encoding/json"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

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

var endOfSentence = regexp.MustCompile(`(\d|\pL\pL)\. `)

// showsMoment believes midnight only beside its day of the month, since that is what models write for no hour.
func showsMoment(page string, t time.Time) bool {
	if t.Hour()+t.Minute() > 0 {
		return showsClock(page, t.Hour(), t.Minute())
	}
	day := regexp.MustCompile(`\b0?` + strconv.Itoa(t.Day()) + `(\D|$)`)
	sentences := strings.Split(endOfSentence.ReplaceAllString(page, "$0\n"), "\n")
	return slices.ContainsFunc(sentences, func(s string) bool { return day.MatchString(s) && showsClock(s, 0, 0) })
}

// clockTime finds an hour, its minutes and what follows them, as in 18:30, 18.30, 18h30, 1830 hrs, 6 pm, 18 Uhr or 18時.
var clockTime = regexp.MustCompile(`(?:\b|\dt)(\d\d?)(?:(?:[:.時时]| ?h ?)?(\d\d))?(?::\d\d)?(?: ?(a\.?m\b|p\.?m\b|o.clock|hours|hrs|uhr|uur|utc|gmt|[hz]\b|[時时点])|\b)`)

var hoursInWords = strings.NewReplacer("afternoon", "", "noon", " 12:00 pm ", "midday", " 12:00 pm ", "midnight", " 0:00 ")

// stretchesOfDigits returns the parts of a page in which a clock time can lie, since each begins with a digit.
func stretchesOfDigits(page string) (stretches []string) {
	const reach = len(" o’clock") + utf8.UTFMax // more than a match looks at after its last digit
	for i := 0; i < len(page); i++ {
		if !isDigit(page[i]) {
			continue
		}
		start := max(i-1, 0)
		for lastDigit := i; i < len(page) && i <= lastDigit+reach; i++ {
			if isDigit(page[i]) {
				lastDigit = i
			}
		}
		stretches = append(stretches, page[start:i])
		i--
	}
	return stretches
}

func showsClock(page string, hour, minute int) bool {
	page = strings.ToLower(page)
	if strings.Contains(page, "noon") || strings.Contains(page, "mid") {
		page = hoursInWords.Replace(page)
	}
	return slices.ContainsFunc(stretchesOfDigits(page), func(text string) bool { return mayHaveHour(text, hour) && hasClock(text, hour, minute) })
}

const noon = 12

// mayHaveHour reports whether one digit of a text, or two, are an hour on a clock's face.
func mayHaveHour(text string, hour int) bool {
	tens := 0
	for _, c := range []byte(text) {
		if !isDigit(c) {
			tens = 0
			continue
		}
		digit := int(c - '0')
		if digit == hour%noon || (tens+digit)%noon == hour%noon {
			return true
		}
		tens = 10 * digit
	}
	return false
}

func hasClock(text string, hour, minute int) bool {
	return slices.ContainsFunc(clockTime.FindAllStringSubmatch(text, -1), func(match []string) bool {
		hours, _ := strconv.Atoi(match[1])
		minutes, _ := strconv.Atoi(match[2]) // None is 0.
		switch {
		case strings.Trim(match[0], "0123456789") == "", match[2] == "" && slices.Contains([]string{"", "hours", "hrs"}, match[3]):
			return false // It is only a number, such as a year.
		case strings.HasPrefix(match[3], "a"):
			hours %= noon
		case strings.HasPrefix(match[3], "p"):
			hours = hours%noon + noon
		case hours+noon == hour: // as in "6.30 in the evening"
			hours = hour
		}
		return hours == hour && minutes == minute
	})
}
