package contract

import (
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyhall/tallyhall/internal/web/dfa"
)

const withMultiplier = `Write it with its multiplier, as in "27.2 million" or "750 thousand".`

// CheckScale refuses a bare number for a field in thousands, millions or more, unless the passage states just that amount.
// Models give 750000 for "$750,000" whatever the unit, and 1.2 for "$1.2 billion".
func (t *Template) CheckScale(page, passage string, fields map[string]json.RawMessage) error {
	for _, f := range t.answer.fields {
		given := strings.ToLower(string(fields[f.name]))
		if f.zeros() == 0 || multiplier.MatchString(given) || shortMillion.MatchString(given) {
			continue
		}
		stated := amountsIn(strings.ToLower(passage), 0)
		if isCellIn(page, passage, f.zeros()) {
			stated = append(stated, amountsIn(strings.ToLower(passage), f.zeros())...)
		}
		for _, amount := range amountsIn(given, f.zeros()) {
			if amount != 0 && !slices.Contains(stated, amount) {
				return fmt.Errorf("%s is in %s, and the quote does not state that amount. %s", f.name, f.unit, withMultiplier)
			}
		}
	}
	return nil
}

// zeros returns those of the multiplier in the unit of a number that a model may give in words.
func (s *shape) zeros() (zeros int) {
	if s.takesBounds && s.numeric() {
		_, zeros = splitUnit(s.unit)
	}
	return zeros
}

var figureAndWord = regexp.MustCompile(`(\d+(?:,\d{3})*(?:\.\d+)?)[ -]?([a-z]*)`)

// amountsIn returns each figure of a text in full, with so many more zeros.
func amountsIn(text string, zeros int) (amounts []float64) {
	for _, match := range figureAndWord.FindAllStringSubmatch(text, -1) {
		exponent := zeros + max(zerosIn[plainUnit(match[2])], zerosOfMoney[match[2]])
		amount, _ := strconv.ParseFloat(strings.ReplaceAll(match[1], ",", "")+"e"+strconv.Itoa(exponent), 64) // Too much is infinite.
		amounts = append(amounts, amount)
	}
	return amounts
}

var tablesScale = regexp.MustCompile(`\bin ([a-z]+)s\b`)

// isCellIn reports whether a passage has no sum in full, on a page that heads its figures "in millions" or the like.
func isCellIn(page, passage string, zeros int) bool {
	headings := tablesScale.FindAllStringSubmatch(strings.ToLower(page), -1)
	return !isMoney(strings.ToLower(passage)) && slices.ContainsFunc(headings, func(match []string) bool { return zerosIn[match[1]] == zeros })
}

// qualifiedFigure finds a figure with the bound before it, its multiplier, and the bound after its unit.
var qualifiedFigure = regexp.MustCompile(`(\b(?:at least|at most|(?:more|less|fewer) than|nearly|almost) )?(?:us)?[$€£¥]?(\d+(?:,\d{3})*(?:\.\d+)?)` +
	`( ?` + multipliers + `)?((?: [a-z]+)? (?:so far|and counting|or more)\b)?`)

// qualifier is in every text in which a figure has a bound or a multiplier.
var qualifier = dfa.MustCompile(`(at least|at most|(more|less|fewer) than|nearly|almost) (us)?[$€£¥]?\d|\d ?` + multipliers + `| (so far|and counting|or more)\b`)

// CheckFigures doubts a plain number if a passage has that very figure only with a bound or a multiplier, as 180 for "at least 180 minutes".
// It cannot be sure, and it knows only English. A figure that the passage lacks may have been worked out, and is not doubted.
func (t *Template) CheckFigures(passage string, fields map[string]json.RawMessage) error {
	for _, f := range t.answer.fields {
		if !f.takesBounds || !f.numeric() || fields[f.name] == nil {
			continue
		}
		given := forgiving.scalar(f, fields[f.name])
		if given == nil || isInterval(given) || asFloat(given) < 0 {
			continue
		}
		if words := f.qualifiedIn(strings.ToLower(passage), asFloat(given)); words != "" {
			return fmt.Errorf("%s is %s, but the quote says %q. Keep the quote's bound or multiplier, if it belongs to this figure", f.name, fields[f.name], words)
		}
	}
	return nil
}

// qualifiedIn returns the words that qualify a figure in a text, or "" if the text lacks the figure or also has it plain.
func (s *shape) qualifiedIn(text string, figure float64) (words string) {
	if !qualifier.MatchString(text) {
		return ""
	}
	inFull := amountsIn(strconv.FormatFloat(figure, 'f', -1, 64), s.zeros())[0]
	for _, match := range qualifiedFigure.FindAllStringSubmatch(text, -1) {
		digits, times, hasBound := match[2], match[3], match[1] != "" || match[5] != ""
		isTheAmount := amountsIn(digits+times, 0)[0] == inFull
		switch {
		case isTheAmount && !hasBound:
			return ""
		case isTheAmount, amountsIn(digits, 0)[0] == figure && (hasBound || times != ""):
			words = match[0]
		}
	}
	return words
}
