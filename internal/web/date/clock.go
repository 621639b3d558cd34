package date

import (
	"regexp"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"
)

var (
	clock     = regexp.MustCompile(`^(?:[\s,|@-]*(?:at |um |à )?|[\s.,|@-]*(\pL+) ?)(\d\d?):(\d\d)(?::(\d\d)(?:\.\d+)?)?`)
	oClock    = regexp.MustCompile(`^ ?(?:uhr|uur|horas|heures|hrs?|hs?|o'clock)\b\.?`)
	zoneOf    = regexp.MustCompile(`^ ?(?:(?:gmt|utc)?([-+]\d\d?):?(\d\d)?|(\pL+))?`)
	otherWord = regexp.MustCompile(`^(?:gmt|utc|z|мск|local|hora|heure|by|von|par|door|updated)$`) // that follows a time, and says nothing of its hour
	joined    = regexp.MustCompile(`^(?:[AP]M|[AP]\b)`)                                            // to the next word, as in "PMET", or cut short
	german    = regexp.MustCompile(`\d\.|(?i:uhr)`)
)

// A partOfDay is the hours that some words can mean, from first to last.
type partOfDay struct {
	first, last int
	words       string // with "|" between
}

var partsOfDay = []partOfDay{
	{0, 11, "am|a.m|a. m|a m|de la madrugada|da madrugada|午前|凌晨|오전|ص|öö|дп"},
	{1, 11, "in the morning|de la mañana|da manhã|du matin|di mattina|del mattino|morgens|vormittags|'s ochtends|'s morgens|pagi|rano|sabah|утра|ранку|صباحا|上午|早上"},
	{10, 17, "noon|del mediodía|mittags|siang|дня|ظهرا|中午"},
	{12, 23, "pm|p.m|p. m|p m|in the afternoon|de la tarde|da tarde|de l'après-midi|del pomeriggio|di pomeriggio|nachmittags|'s middags|sore|po południu|ös|пп|م|مساء|下午|午後|오후"},
	{17, 23, "in the evening|du soir|di sera|della sera|abends|'s avonds|wieczorem|akşam|вечера|вечора|晚上|傍晚"},
	{19, 23, "at night|de la noche|da noite|di notte|nachts|malam|ночи|ночі|ليلا"},
}

var noHour = partOfDay{last: -1}

// cutPartOfDay returns the part of the day that a text begins with, if any, and what follows it.
func cutPartOfDay(text string) (*partOfDay, string) {
	phrase := strings.TrimLeft(text, " ,(")
	for i, part := range partsOfDay {
		for words := range strings.SplitSeq(part.words, "|") {
			rest, found := strings.CutPrefix(phrase, words)
			if next, _ := utf8.DecodeRuneInString(rest); found && !unicode.IsLetter(next) {
				rest = strings.TrimLeft(rest, ".)")
				if !strings.HasPrefix(strings.TrimSpace(text), words) {
					return &noHour, rest // It may be no part of the time, as in "10:04, PM to speak" and "10:04 Uhr (pm)".
				}
				return &partsOfDay[i], rest
			}
		}
	}
	return nil, text
}

// hour turns an hour of twelve into one of twenty-four. "12:30 at night" may be of either of two days, and is none.
func (p partOfDay) hour(ofTwelve int) (hour int, ok bool) {
	hour = ofTwelve % 12
	if hour < p.first {
		hour += 12
	}
	return hour, p.first <= hour && hour <= p.last
}

// plainly has one kind of space and of apostrophe, and no vowel signs.
func plainly(text string) string {
	return strings.Map(func(r rune) rune {
		switch {
		case r == '’':
			return '\''
		case unicode.Is(unicode.Mn, r):
			return -1
		}
		return r
	}, strings.Join(strings.Fields(text), " "))
}

// withClock adds the time that a text begins with. If the hour is in doubt it adds none: a page with
// no time may be later than any other of its day, but an afternoon taken for a morning hides a correction.
// The text is in lower case, and written is all of it as it was.
func withClock(day time.Time, text, written string) time.Time {
	m := clock.FindStringSubmatch(text)
	if m == nil || number(m[2]) > 23 || number(m[3]) > 59 {
		return day
	}
	before, hour, minute, second := m[1], number(m[2]), number(m[3]), number(m[4])
	rest := oClock.ReplaceAllString(plainly(text[len(m[0]):]), "")
	part, after := cutPartOfDay(rest)
	if before != "" {
		if part, _ = cutPartOfDay(before); part == nil {
			return day
		}
	}
	z := zoneOf.FindStringSubmatch(after)
	offsetHours, offsetMinutes, word := z[1], z[2], z[3]
	offset, isZone := zones[word]
	isSure := true
	switch {
	case hour > 12:
	case strings.HasPrefix(strings.TrimSpace(rest), "am ") && word != "" && !isZone && german.MatchString(written):
		isSure = false // It may be "in the", as in "am Abend".
	case part != nil:
		hour, isSure = part.hour(hour)
	case hour > 0 && !isZone && !otherWord.MatchString(word):
		isSure = word == "" || isName(asWritten(after, written))
	}
	if !isSure {
		return day
	}
	if offsetHours != "" && number(offsetHours[1:]) <= 14 {
		offset = 60*number(offsetHours[1:]) + number(offsetMinutes)
		if offsetHours[0] == '-' {
			offset = -offset
		}
	}
	return time.Date(day.Year(), day.Month(), day.Day(), hour, minute, second, 0, time.FixedZone("", 60*offset))
}

// asWritten gives the end of a text its capitals back. A letter's two cases may differ in length.
func asWritten(end, written string) string {
	letters := []rune(plainly(written))
	return strings.TrimSpace(string(letters[max(0, len(letters)-utf8.RuneCountInString(end)):]))
}

// isName reports whether a text begins with a name, which has a capital. A word without one may be the afternoon in another language.
func isName(text string) bool {
	text = strings.TrimPrefix(strings.TrimPrefix(text, "Por "), "por ") // It begins a byline, but also "por la tarde".
	first, _ := utf8.DecodeRuneInString(text)
	return !unicode.IsLower(first) && !joined.MatchString(text)
}

// zones are minutes east of UTC. The standard library would ask the machine, and validators would differ.
var zones = map[string]int{
	"hst": -600, "akst": -540, "akdt": -480, "pst": -480, "pdt": -420, "mst": -420, "mdt": -360, "cst": -360, "cdt": -300, "est": -300, "edt": -240,
	"bst": 60, "cet": 60, "cest": 120, "eet": 120, "eest": 180, "sast": 120, "msk": 180, "wib": 420, "sgt": 480, "hkt": 480, "awst": 480,
	"jst": 540, "kst": 540, "acst": 570, "acdt": 630, "aest": 600, "aedt": 660, "nzst": 720, "nzdt": 780,
}
