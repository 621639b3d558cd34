package stubmodel

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"
)

// A statement is a sentence, a table's cell or a value in a feed.
type statement struct {
	text, labels string
	words        words // its own, and those of its labels
}

func state(text, labels string) statement {
	return statement{text, labels, wordsOf(labels + " " + text)}
}

func statementsOf(page string) (statements []statement) {
	var feed any
	if json.Unmarshal([]byte(page), &feed) == nil {
		return leaves(feed, "")
	}
	var heading []string
	for line := range strings.SplitSeq(page, "\n") {
		switch cells := strings.Split(line, " | "); {
		case len(cells) == 1:
			heading = nil
			for sentence := range strings.SplitSeq(line, ". ") {
				statements = append(statements, state(strings.TrimSuffix(sentence, "."), ""))
			}
		case len(cells) == 2:
			statements = append(statements, state(cells[1], cells[0]))
		case len(cells) != len(heading):
			heading = cells
		default:
			for i := 1; i < len(cells); i++ {
				statements = append(statements, state(cells[i], heading[i]+" "+cells[0]))
			}
		}
	}
	return statements
}

func leaves(value any, path string) (statements []statement) {
	switch value := value.(type) {
	case nil:
	case map[string]any:
		for _, key := range slices.Sorted(maps.Keys(value)) {
			statements = append(statements, leaves(value[key], path+" "+key)...)
		}
	case []any:
		for _, item := range value {
			statements = append(statements, leaves(item, path)...)
		}
	case float64:
		text, _ := json.Marshal(value) // It came from JSON.
		statements = append(statements, state(string(text), path))
	default:
		statements = append(statements, state(fmt.Sprint(value), path))
	}
	return statements
}

// words are the stems of a text's telling words.
type words map[string]bool

var (
	filler    = setOf("a an the of to in on at by for and or is are was were be been it its that this with as has have had did do does what which who how if so all any one s")
	negations = setOf("no not never none without cannot t false fail lack miss")
	irregular = map[string]string{"won": "win", "winner": "win", "beat": "win", "drew": "draw", "drawn": "draw", "shut": "clos", "closure": "clos", "met": "meet"}
)

func setOf(list string) words {
	set := words{}
	for word := range strings.FieldsSeq(list) {
		set[word] = true
	}
	return set
}

func wordsOf(text string) words {
	set := words{}
	for word := range strings.FieldsSeq(spaced(text)) {
		if !filler[word] {
			set[stem(word)] = true
		}
	}
	return set
}

func stem(word string) string {
	if root, ok := irregular[word]; ok {
		return root
	}
	if negations[word] || strings.HasSuffix(word, "ss") {
		return word
	}
	for _, ending := range []string{"ing", "ed", "es", "s", "e"} {
		if root, ok := strings.CutSuffix(word, ending); ok && len(root) >= 3 {
			return root
		}
	}
	return word
}

// spaced returns a text's words in lower case, with a space on each side of each.
func spaced(text string) string {
	fields := strings.FieldsFunc(strings.ToLower(text), func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) })
	return " " + strings.Join(fields, " ") + " "
}

func (w words) shared(other words) (n int) {
	for word := range w {
		if other[word] {
			n++
		}
	}
	return n
}

func (w words) negated() bool { return w.shared(negations) > 0 }
