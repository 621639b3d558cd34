package contract

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
)

// normalise lowers case, and turns each run of spaces and punctuation into one
// space. A number keeps its sign and point, so that -1.5 stays apart from 1, 5.
func normalise(text string) string {
	out := make([]byte, 0, 128)
	gap := false
	for i, r := range text {
		if !matters(r) && !partOfNumber(text, i) {
			gap = len(out) > 0
			continue
		}
		if gap {
			out, gap = append(out, ' '), false
		}
		out = utf8.AppendRune(out, unicode.ToLower(r))
	}
	if string(out) == text {
		return text
	}
	return string(out)
}

// matters reports whether a character bears on meaning, as spaces and most punctuation do not.
func matters(r rune) bool {
	if r < utf8.RuneSelf {
		return isLetter(byte(r)) || isDigit(byte(r)) || strings.ContainsRune("$%+<=>#", r)
	}
	return unicode.In(r, unicode.Letter, unicode.Number, unicode.Mark, unicode.Symbol)
}

func partOfNumber(text string, i int) bool {
	if i+1 == len(text) || !isDigit(text[i+1]) {
		return false
	}
	return text[i] == '.' && i > 0 && isDigit(text[i-1]) || text[i] == '-' && (i == 0 || text[i-1] == ' ')
}

// looseBool reads raw JSON such as "Yes." or 0, and returns nil if in doubt.
func looseBool(raw string) ref.Val {
	switch normalise(raw) {
	case "true", "yes", "y", "1":
		return types.True
	case "false", "no", "n", "0":
		return types.False
	}
	return nil
}

// looseChoice returns the choice that text spells, or else text.
func looseChoice(text string, choices []string) string {
	if slices.Contains(choices, text) {
		return text
	}
	plain := normalise(text)
	for _, choice := range choices {
		if normalise(choice) == plain {
			return choice
		}
	}
	return text
}

// quantity matches one number, with a hedge before it and a unit after it. It
// must not match "2h 30m", "40-50", "1,5" or "over 48": a model can be asked
// again, but a misread number becomes a vote.
var quantity = regexp.MustCompile(`^(?:(?:about|approx\.?|approximately|around|roughly|nearly|some) )?[~≈$€£]? ?` +
	`([-+]?(?:[1-9]\d{0,2}(?:,\d{3})+|\d+)(?:\.\d+)?) ?([a-z%]*)\.?$`)

// secondsIn has the units of time, which are converted to a field's own unit.
var secondsIn = map[string]float64{
	"s": 1, "sec": 1, "second": 1, "min": 60, "minute": 60,
	"h": 3600, "hr": 3600, "hour": 3600, "d": 86400, "day": 86400, "week": 604800,
}

var multipliers = []string{"k", "m", "b", "bn", "dozen", "hundred", "thousand", "million", "billion", "trillion"}

// looseNumber reads text such as "53 hours" or "about 1,440" as a number of unit.
func looseNumber(text, unit string) (float64, bool) {
	match := quantity.FindStringSubmatch(strings.ToLower(strings.TrimSpace(text)))
	if match == nil {
		return 0, false
	}
	f, err := strconv.ParseFloat(strings.ReplaceAll(match[1], ",", ""), 64)
	if err != nil {
		return 0, false
	}
	given, wanted := singular(match[2]), singular(unit)
	from, to := secondsIn[given], secondsIn[wanted]
	switch {
	case given == "" || given == wanted || from == to && to > 0 || given == "m" && to == 60:
		return f, true
	case from > 0 && to > 0:
		return f * from / to, true
	}
	return f, wanted == "" && !slices.Contains(multipliers, given)
}

func singular(unit string) string {
	if len(unit) > 2 {
		return strings.TrimSuffix(unit, "s")
	}
	return unit
}
