package contract

import (
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// Each shortcut must spare only a search that would have found nothing.
func TestTheShortcutsPastRegularExpressionsChangeNothing(t *testing.T) {
	pieces := strings.Split("5|1.5|two|twenty-one|million|degrees|hours|h|minutes|%|$|€|°|é|-| | | | ago|k|at least |us|so far|. |ab|\n", "|")
	endOfSentence := regexp.MustCompile(`(\d|\pL\pL)\. `)
	random := rand.New(rand.NewPCG(1, 2))
	for range 50_000 {
		var text string
		for range random.IntN(8) {
			text += pieces[random.IntN(len(pieces))]
		}
		for _, unit := range []string{"hour", "percent", "dollar"} {
			cues := Cues{units: []string{unit}}
			hasUnit := func(match []string) bool { return match[3] == "" && slices.ContainsFunc(match[1:3], cues.isUnit) }
			if slices.ContainsFunc(figure.FindAllStringSubmatch(text, -1), hasUnit) && !cues.mayHaveUnit(text) {
				t.Fatalf("%q has a figure in the unit %s", text, unit)
			}
		}
		isQualified := func(match []string) bool { return match[1]+match[3]+match[5] != "" }
		if slices.ContainsFunc(qualifiedFigure.FindAllStringSubmatch(text, -1), isQualified) && !qualifier.MatchString(text) {
			t.Fatalf("%q qualifies a figure", text)
		}
		if got, want := sentencesOf(text), strings.Split(endOfSentence.ReplaceAllString(text, "$0\n"), "\n"); !slices.Equal(got, want) {
			t.Fatalf("got %q, want %q", got, want)
		}
	}
}
