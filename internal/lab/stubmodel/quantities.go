package stubmodel

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

var (
	comparison = regexp.MustCompile(`(?i)\b(?:(over|above|exceed\w*|(?:more|longer|greater|higher) than)|(at least)|(under|below|(?:less|fewer|shorter|lower) than)|(at most))` +
		` [$€£]?(-?\d[\d,]*(?:\.\d+)?) ?(\pL*)`)
	howMany = regexp.MustCompile(`(?i)\bhow many (\pL+)`)

	secondsIn = map[string]float64{stem("seconds"): 1, stem("minutes"): 60, stem("hours"): 3600, stem("days"): 86400, stem("weeks"): 604800}
)

func unitOf(word string) string {
	if word = strings.ToLower(word); filler[word] {
		return ""
	}
	return stem(word)
}

// quantity returns the one figure that a sentence gives in a unit, or in any if that is "". A bound is no figure.
func (c clause) quantity(unit string, asked clause) (_ float64, found bool) {
	var figures []float64
	for _, match := range numeral.FindAllStringSubmatch(moment.ReplaceAllString(c.text, ""), -1) {
		n, err := strconv.ParseFloat(strings.ReplaceAll(match[1], ",", "")+match[2], 64)
		switch given := unitOf(match[3]); {
		case err != nil, slices.Contains(asked.stems, match[1]):
		case unit == "" || given == unit:
			figures = append(figures, n)
		case secondsIn[given] > 0 && secondsIn[unit] > 0:
			figures = append(figures, n*secondsIn[given]/secondsIn[unit])
		}
	}
	if len(figures) != 1 || c.negated != asked.negated || comparison.MatchString(c.text) {
		return 0, false
	}
	return figures[0], true
}

func findNumber(f field, question string) finder {
	var counted, declared string
	if match := howMany.FindStringSubmatch(question); match != nil {
		counted = unitOf(match[1])
	}
	for _, root := range clauseOf(question + " " + f.Description).stems {
		if secondsIn[root] > 0 {
			declared = root
		}
	}
	asked := clauseOf(question)
	asked.stems = slices.DeleteFunc(asked.stems, func(root string) bool { return secondsIn[root] > 0 })
	if counted != "" && secondsIn[counted] == 0 {
		declared = ""
	}
	return func(sentence clause, page words) (any, bool) {
		n, found := sentence.quantity(cmp.Or(declared, counted), asked)
		return n, found && sentence.speaksOf(asked, page)
	}
}

func findComparison(question string) finder {
	match := comparison.FindStringSubmatch(question)
	over, atLeast, under := match[1] != "", match[2] != "", match[3] != ""
	line, err := strconv.ParseFloat(strings.ReplaceAll(match[5], ",", ""), 64)
	asked := clauseOf(strings.Replace(question, match[0], " ", 1))
	return func(sentence clause, page words) (any, bool) {
		n, found := sentence.quantity(unitOf(match[6]), asked)
		switch {
		case err != nil || !sentence.speaksOf(asked, page):
			return nil, false
		case !found: // What never happened has passed no line.
			isDenied := sentence.negated && !asked.negated && !numeral.MatchString(sentence.text)
			return false, isDenied && over != atLeast
		case over:
			return n > line, true
		case atLeast:
			return n >= line, true
		case under:
			return n < line, true
		}
		return n <= line, true
	}
}
