package contract

import (
	"fmt"
	"iter"
	"regexp"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// inFigures returns a page in lower case, with the words and digits of its clock times written as 0 to 9.
// It does the same to words that are no part of a time, and [clockAt] tells those apart.
func inFigures(page string) string {
	text := figuresForWords(strings.ToLower(withPlainDigits(page)))
	if !isASCII(text) {
		text = eastAsianWords.Replace(text)
	}
	if strings.ContainsAny(text, "時时点點") {
		text = hanNumber.ReplaceAllStringFunc(text, hanInFigures)
	}
	if strings.Contains(text, "half past") || strings.Contains(text, "quarter ") {
		text = partOfHour.ReplaceAllStringFunc(text, partInFigures)
	}
	return text
}

// withPlainDigits writes the digits of every script as 0 to 9, and wide or narrow spaces and marks as plain ones.
func withPlainDigits(text string) string {
	if isASCII(text) {
		return text
	}
	return strings.Map(func(r rune) rune {
		if r < utf8.RuneSelf || !unicode.IsDigit(r) {
			return r
		}
		zero := r
		for unicode.IsDigit(zero - 1) { // Unicode has each script's ten in order.
			zero--
		}
		return '0' + (r-zero)%10
	}, norm.NFKC.String(text))
}

// clockWords has the figures for each word of a clock time.
var clockWords = func() map[string]string {
	words := map[string]string{}
	for _, hours := range []string{
		"one two three four five six seven eight nine ten eleven twelve",
		"una dos tres cuatro cinco seis siete ocho nueve diez once doce",
		"uma duas três quatro cinco seis sete oito nove dez onze doze",
		"une deux trois quatre cinq six sept huit neuf dix onze douze",
		"una due tre quattro cinque sei sette otto nove dieci undici dodici",
		"ein zwei drei vier fünf sechs sieben acht neun zehn elf zwölf",
		"één twee drie vier vijf zes zeven acht negen tien elf twaalf",
		"один два три четыре пять шесть семь восемь девять десять одиннадцать двенадцать",
	} {
		for i, word := range strings.Fields(hours) {
			words[word] = strconv.Itoa(i + 1)
		}
	}
	for figures, names := range map[string]string{
		"30":         "media meia demie mezza",
		"15":         "cuarto quart",
		" 12:00 pm ": "noon midday midi mediodía mezzogiorno mittag полдень",
		" 0:00 ":     "midnight minuit medianoche mezzanotte mitternacht middernacht полночь",
	} {
		for word := range strings.FieldsSeq(names) {
			words[word] = figures
		}
	}
	return words
}()

var (
	minutesInWords = strings.NewReplacer("-fifteen", ":15", " fifteen", ":15", "-thirty", ":30", " thirty", ":30", "-forty-five", ":45", " forty-five", ":45")
	eastAsianWords = strings.NewReplacer(
		"正午", " 12:00 pm ", "정오", " 12:00 pm ", "午夜", " 0:00 ", "자정", " 0:00 ",
		"時半", "時30分", "点半", "点30分", "點半", "點30分", "시 반", "시 30분", "시반", "시 30분",
		"열한 시", "11시", "열두 시", "12시", "한 시", "1시", "두 시", "2시", "세 시", "3시", "네 시", "4시",
		"다섯 시", "5시", "여섯 시", "6시", "일곱 시", "7시", "여덟 시", "8시", "아홉 시", "9시", "열 시", "10시",
	)
)

// clockWordStarts has a bit for each length of a word in clockWords, by its first byte. It spares most words a look-up.
var clockWordStarts = func() (lengths [256]uint32) {
	for word := range clockWords {
		lengths[word[0]] |= 1 << len(word)
	}
	return lengths
}()

func figuresForWords(text string) string {
	if strings.Contains(text, "fifteen") || strings.Contains(text, "thirty") || strings.Contains(text, "forty-five") {
		text = minutesInWords.Replace(text)
	}
	var out strings.Builder
	written := 0
	for start, end := range wordsIn(text, unicode.IsLetter) {
		if clockWordStarts[text[start]]>>(end-start)&1 == 0 {
			continue
		}
		if figures, isKnown := clockWords[text[start:end]]; isKnown {
			out.WriteString(text[written:start])
			out.WriteString(figures)
			written = end
		}
	}
	if written == 0 {
		return text
	}
	return out.String() + text[written:]
}

// wordsIn yields the ends of each run of some characters, which must include the small letters of ASCII.
func wordsIn(text string, isInWord func(rune) bool) iter.Seq2[int, int] {
	return func(yield func(start, end int) bool) {
		start := -1
		for i, r := range text {
			switch isIn := 'a' <= r && r <= 'z' || r != ' ' && isInWord(r); {
			case isIn && start < 0:
				start = i
			case !isIn && start >= 0:
				if !yield(start, i) {
					return
				}
				start = -1
			}
		}
		if start >= 0 {
			yield(start, len(text))
		}
	}
}

// hanNumber finds an hour or its minutes. A lone 一時 or 一点 means "for a while" or "a little", unless a part of the day comes first.
var hanNumber = regexp.MustCompile(`(?:[午前後晨]一|[〇零二两兩三四五六七八九十][一二三四五六七八九十]{0,2})[時时点點分]`)

func hanInFigures(match string) string {
	values := map[rune]int{'一': 1, '二': 2, '两': 2, '兩': 2, '三': 3, '四': 4, '五': 5, '六': 6, '七': 7, '八': 8, '九': 9}
	unit, size := utf8.DecodeLastRuneInString(match)
	number := 0
	for _, r := range match[:len(match)-size] {
		if r == '十' {
			number = 10 * max(number, 1)
		}
		number += values[r]
	}
	return fmt.Sprintf("%d%c", number, unit)
}

var partOfHour = regexp.MustCompile(`(half past|quarter past|quarter to) (\d\d?)`)

func partInFigures(match string) string {
	m := partOfHour.FindStringSubmatch(match)
	hour, _ := strconv.Atoi(m[2])
	switch m[1] {
	case "half past":
		return m[2] + ":30"
	case "quarter past":
		return m[2] + ":15"
	}
	return fmt.Sprint((hour+noon-2)%noon+1, ":45")
}
