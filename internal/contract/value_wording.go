package contract

import (
	"slices"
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

// normaliseName is [normalise], and closes the gaps that are only punctuation within a word: "F.C." is "fc", and "Mary's" is "marys".
func normaliseName(text string) string {
	words, isInitial := strings.Split(normalise(withoutElisions(text)), " "), func(word string) bool {
		r, size := utf8.DecodeRuneInString(word)
		return size == len(word) && unicode.IsLetter(r)
	}
	var name strings.Builder
	for i, word := range words {
		if i > 0 && word != "s" && !(isInitial(word) && isInitial(words[i-1])) {
			name.WriteByte(' ')
		}
		name.WriteString(word)
	}
	return name.String()
}

// withoutElisions drops each apostrophe that follows a letter.
func withoutElisions(text string) string {
	var last rune
	return strings.Map(func(r rune) rune {
		if (r == '\'' || r == '’') && unicode.IsLetter(last) {
			return -1
		}
		last = r
		return r
	}, text)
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
