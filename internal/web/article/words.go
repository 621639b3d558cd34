package article

import (
	"strings"
	"unicode"
)

const maxWord = 16 // longer than any word in our lists

// nextWord returns the next run of letters in lower case, cut to fit the buffer.
// A capital after a small letter starts a new word.
func nextWord(text []byte, buffer *[maxWord]byte) (word, rest []byte) {
	word = buffer[:0]
	for i, c := range text {
		capital := 'A' <= c && c <= 'Z'
		letter := capital || 'a' <= c && c <= 'z' || c >= 0x80
		if len(word) > 0 && (!letter || capital && text[i-1] >= 'a') {
			return word, text[i:]
		}
		if letter && len(word) < maxWord {
			word = append(word, c|0x20)
		}
	}
	return word, nil
}

// lettersOf returns what two copies of a text share, though their spaces and quotation marks differ.
func lettersOf(text string) string {
	return strings.Map(func(r rune) rune {
		if isInWord(r) {
			return r
		}
		return -1
	}, text)
}

// isInWord tells what may say something from an arrow or a dot.
func isInWord(r rune) bool { return unicode.IsLetter(r) || unicode.IsNumber(r) }

func wordSet(words string) map[string]bool {
	set := map[string]bool{}
	for word := range strings.FieldsSeq(words) {
		set[word] = true
	}
	return set
}

func setOfBytes(members string) (set [256]bool) {
	for _, c := range []byte(members) {
		set[c] = true
	}
	return set
}

// byWord turns lists of words, by what they mean, into a dictionary.
func byWord[M comparable](lists map[M]string) map[string]M {
	meanings := map[string]M{}
	for meaning, words := range lists {
		for word := range strings.FieldsSeq(words) {
			meanings[word] = meaning
		}
	}
	return meanings
}

func onlyWords(text []byte, set map[string]bool) bool {
	var buffer [maxWord]byte
	for word, rest := nextWord(text, &buffer); len(word) > 0; word, rest = nextWord(rest, &buffer) {
		if !set[string(word)] {
			return false
		}
	}
	return true
}

func anyWord(text []byte, set map[string]bool) bool {
	var buffer [maxWord]byte
	for word, rest := nextWord(text, &buffer); len(word) > 0; word, rest = nextWord(rest, &buffer) {
		if set[string(word)] {
			return true
		}
	}
	return false
}
