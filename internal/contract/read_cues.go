package contract

import (
	"cmp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"cel.dev/cel-go/common/types"

	"github.com/tallyhall/tallyhall/internal/web/dfa"
)

// Cues are the signs that a line may speak of a subject: one of its words, or a figure in one of its answer's units.
type Cues struct {
	words starts
	units []string
}

// Cues takes the subject's words from the template's articles, or else from the texts that are filled into its prompt.
func (c *Case) Cues(articles *Articles) (cues Cues) {
	for _, f := range c.template.answer.fields {
		if name, _ := splitUnit(cmp.Or(f.unit, strings.ReplaceAll(f.name, "_", " "))); f.numeric() && name != "" {
			cues.units = append(cues.units, name)
		}
	}
	if articles != nil && len(articles.Words) > 0 {
		cues.words = startsOf(articles.Words...)
		return cues
	}
	s := c.scope()
	s.unpack(usesOf(c.template.prompt.holes()...))
	if words := append(s.params.subjectWords(), s.args.subjectWords()...); len(words) > 0 {
		slices.Sort(words)
		cues.words = startsOf(slices.Compact(words)...)
	}
	return cues
}

// subjectWords returns the longer words of the texts that have been unpacked. A default, such as "latest", names no subject.
func (o *object) subjectWords() (words []string) {
	const shortest = 4
	for i, f := range o.shape.fields {
		text, isText := o.values[i].(types.String)
		if !isText || !o.has(i) || !slices.Contains([]kind{textKind, slugKind, choiceKind}, f.kind) {
			continue
		}
		all := strings.Fields(normalise(string(text)))
		long := slices.DeleteFunc(slices.Clone(all), func(word string) bool { return utf8.RuneCountInString(word) < shortest })
		if len(long) == 0 {
			long = all
		}
		words = append(words, long...)
	}
	return words
}

// figure finds a number with the sign before it and the word after it, and whether it is only an age, as in "3 hours ago".
var figure = dfa.MustCompile(`([$€£]?)(?:\d[\d.,]*|\b(?:` + strings.Join(numberWords, "|") + `|[a-z]+teen|(?:twen|thir|for|fif|six|seven|eigh|nine)ty)\b(?:-[a-z]+)?)` +
	`(?: (?:thousand|million|billion|trillion|degrees))?[ -]?°?([\pL%]*)( ago)?`)

// In reports whether a line has one. If a subject has no words, any line may speak of it.
func (c Cues) In(line string) bool {
	if len(c.words) == 0 || c.words.in(searchable(line)) {
		return true
	}
	line = strings.ToLower(line)
	return figure.MatchString(line) && c.mayHaveUnit(line) && slices.ContainsFunc(figure.FindAllStringSubmatch(line, -1), func(match []string) bool {
		return match[3] == "" && slices.ContainsFunc(match[1:3], c.isUnit)
	})
}

// endsFigure finds what may end a figure within a run of letters, so that its unit is not a whole word.
var endsFigure = dfa.MustCompile(`[$€£]|thousand|illion|degrees|[a-z][%[:^ascii:]]`)

// mayHaveUnit spares most lines the search for their figures, which takes fifty times as long.
func (c Cues) mayHaveUnit(line string) bool {
	for start, end := range wordsIn(line, func(r rune) bool { return r == '%' || unicode.IsLetter(r) }) {
		if !strings.HasPrefix(line[end:], " ago") && c.isUnit(line[start:end]) {
			return true
		}
	}
	return endsFigure.MatchString(line)
}

func (c Cues) isUnit(word string) bool {
	given := plainUnit(word)
	if seconds := secondsIn[given]; seconds > 0 {
		return slices.ContainsFunc(c.units, func(unit string) bool { return secondsIn[unit] == seconds })
	}
	return slices.Contains(c.units, given)
}
