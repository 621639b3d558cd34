// Package date finds a date in the forms that sites and feeds write.
package date

import (
	"cmp"
	"strconv"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/internal/web/dfa"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// maxText bounds the work. A date is short, or comes first.
const maxText = 200

var forms = []*dfa.Regexp{
	dfa.MustCompile(`(?:^|\D)(?P<year>\d{4})\s?[-/.年년]\s?(?P<month>\d\d?)\s?[-/.月월]\s?(?P<day>\d\d?)(?:[日일]|\b|t)`),
	dfa.MustCompile(`\b(?P<day>\d\d?)(?:st|nd|rd|th|er|\.|º)?[\s-]+(?:de |of )?(?P<month>\pL{3,})\.?,?[\s-]+(?:de )?(?P<year>\d{4})\b`),
	dfa.MustCompile(`(?P<month>\pL{3,})\.?\s+(?P<day>\d\d?)(?:st|nd|rd|th)?,?\s+(?:[\d:]{8} \w+ )?(?P<year>\d{4})\b`),
	dfa.MustCompile(`\b(?P<day>\d\d?)\.\s?(?P<month>\d\d?)\.\s?(?P<year>\d{4})\b`),
	// 03/04/2026 has two meanings, and is left alone.
	dfa.MustCompile(`\b(?P<day>1[3-9]|[23]\d)[/-](?P<month>\d\d?)[/-](?P<year>\d{4})\b`),
	dfa.MustCompile(`\b(?P<month>\d\d?)[/-](?P<day>1[3-9]|[23]\d)[/-](?P<year>\d{4})\b`),
	dfa.MustCompile(`^(?P<year>\d{4})(?P<month>\d\d)(?P<day>\d\d)(?:$|t)`),
	dfa.MustCompile(`\b(?P<day>\d\d?) (?P<month>\pL{3}) (?P<year>\d\d) `), // RFC 822
}

// Stated reads a time that was written for programs. It has an hour only if all that follows
// the date is a clock and a zone, since words around an hour can change its meaning.
func Stated(text string) source.Stamp {
	if exact, err := time.Parse(time.RFC3339, text); err == nil && plausible(exact.Year()) {
		return source.StampOf(exact)
	}
	day, after := cutDay(text)
	if day.IsZero() {
		return source.Stamp{}
	}
	return withClock(day, after)
}

// Day returns the day in a short text that was written for people.
func Day(text string) source.Stamp {
	day, _ := cutDay(text)
	return source.StampOf(day)
}

// Find is [Stated] for a list's entry. A time whose offset is not known gives only its day, as midnight in UTC.
func Find(text string) time.Time {
	stated := Stated(text)
	if stated.HasOffset {
		return stated.At
	}
	return cmp.Or(stated.Written, stated.At.Truncate(24*time.Hour))
}

// cutDay returns the first date in a text, or the zero time, and what follows it in lower case.
func cutDay(text string) (midnight time.Time, after string) {
	text = strings.TrimSpace(text[:min(len(text), maxText)])
	if !strings.ContainsAny(text, "0123456789") {
		return time.Time{}, ""
	}
	text = strings.ToLower(text)
	for _, form := range forms {
		if !form.MatchString(text) {
			continue
		}
		for _, at := range form.FindAllStringSubmatchIndex(text, -1) {
			part := func(name string) string { i := 2 * form.SubexpIndex(name); return text[at[i]:at[i+1]] }
			year, month, day := number(part("year")), monthOf(part("month")), number(part("day"))
			if len(part("year")) == 2 {
				year += 2000
			}
			midnight := time.Date(year, month, day, 0, 0, 0, 0, time.UTC)
			if plausible(year) && midnight.Month() == month && midnight.Day() == day {
				return midnight, text[at[1]:]
			}
		}
	}
	return time.Time{}, ""
}

// plausible leaves out the years that programs write when they have no date.
func plausible(year int) bool { return 1970 < year && year < 2200 }

func number(digits string) int {
	n, _ := strconv.Atoi(digits)
	return n
}

var months = [12]string{
	"january januar januari janvier enero janeiro gennaio stycznia ocak января січня يناير",
	"february februar februari février febrero fevereiro febbraio lutego şubat февраля лютого فبراير",
	"march märz maart maret mars marts marzo março marca mart марта березня مارس",
	"april avril abril aprile kwietnia nisan апреля квітня أبريل",
	"may mai mei maj mayo maio maggio maja mayıs мая травня مايو",
	"june juni juin junio junho giugno czerwca haziran июня червня يونيو",
	"july juli juillet julio julho luglio lipca temmuz июля липня يوليو",
	"august augustus augusti agustus août agosto sierpnia ağustos августа серпня أغسطس",
	"september septembre septiembre setembro settembre września eylül сентября вересня سبتمبر",
	"october oktober octobre octubre outubro ottobre października ekim октября жовтня أكتوبر",
	"november novembre noviembre novembro listopada kasım ноября листопада نوفمبر",
	"december dezember desember décembre diciembre dezembro dicembre grudnia aralık декабря грудня ديسمبر",
}

// monthOf reads a month's number, its name, or the start of its name. It returns 0 for any other word.
func monthOf(word string) time.Month {
	for i, names := range months {
		if strings.HasPrefix(names, word) || strings.Contains(names, " "+word) {
			return time.Month(i + 1)
		}
	}
	return time.Month(number(word))
}
