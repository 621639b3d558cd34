package evidence

import (
	"strings"
	"unicode"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/web/dfa"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

const correctionWords = `correct(ion|ed)|retract|withdr[ae]w|clarif|erratum|earlier version|editor.?s.? note|` +
	`korrektur|korrigier|berichtig|rectifi|correcci|correç|rettific|исправлен`

// objection finds the words with which a report is corrected or denied. In other languages, the cues alone find such a line.
var objection = dfa.MustCompile(correctionWords + `|` +
	`\b(not|never|no longer|den(y|ie[sd]|ial)|false|untrue|wrong(ly)?|incorrect(ly)?|mistake\w*|misstated|erro(r|neous\w*)|hoax|in fact|after all)\b|n['’]t\b`)

// maxRest is as much as a model is given of a page's own text.
const maxRest = 32 << 10

// Rest returns what a model reads of a page besides its own text, and whether there was too much. That is each line that could
// speak of the subject, with the line after it, since it may be a heading. An appeal also reads every sentence in the article's box, if they fit.
// It depends on nothing else, so all the seats of a hearing read the same lines.
func Rest(page *source.Page, cues contract.Cues, wholeBox bool) (_ string, cut bool) {
	var kept []string
	size, follows := 0, false
	for _, line := range page.RestLines {
		isInBox := wholeBox && line.Near && !isLabel(line.Text)
		qualifies := cues.In(line.Text) || objection.MatchString(strings.ToLower(line.Text))
		if isInBox || qualifies || follows {
			kept, size = append(kept, line.Text), size+len(line.Text)+1
		}
		follows = qualifies
		switch {
		case size <= maxRest:
		case wholeBox:
			return Rest(page, cues, false)
		default:
			return strings.Join(kept[:len(kept)-1], "\n"), true
		}
	}
	return strings.Join(kept, "\n"), false
}

// AllText returns every word of a page, whoever wrote it.
func AllText(page *source.Page) string {
	lines := []string{page.Headline, page.Text}
	for _, line := range page.RestLines {
		lines = append(lines, line.Text)
	}
	return strings.Join(lines, "\n")
}

// isLabel reports whether a line is a few words with no stop, such as a byline.
func isLabel(line string) bool {
	const longest = 3
	return len(strings.Fields(line)) <= longest && strings.TrimRightFunc(line, unicode.IsPunct) == line
}
