package article

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"strings"
	"unicode"
	"unicode/utf8"
)

func (s *sifter) space() {
	if n := len(s.text); n > s.line.from && s.text[n-1] != ' ' {
		s.text = append(s.text, ' ')
	}
}

func (s *sifter) addText(text string, in setting) {
	if in&inPre == 0 {
		s.write(text, in)
		return
	}
	for line := range strings.Lines(text) {
		s.write(line, in)
		if line[len(line)-1] == '\n' {
			s.endLine()
		}
	}
}

// write adds text to the line, without the invisible characters in which instructions can hide.
func (s *sifter) write(text string, in setting) {
	if len(text) == 0 {
		return
	}
	joint := s.joint
	if (in|s.full.in)&doubted != 0 {
		s.writeFull(text, in)
	}
	if in&doubted != 0 {
		return
	}
	s.joint = 0
	s.text = appendJoint(s.text, s.line.from, joint, text[0])
	before := len(s.text)
	s.text = appendVisible(s.text, s.line.from, text)
	if len(s.text) == before || len(s.text) == before+1 && s.text[before] == ' ' {
		return
	}
	if before == s.line.from {
		s.lowest = len(s.open)
	}
	s.line.part, s.line.in = s.open[s.lowest-1].part, s.line.in|in
	if in&inLink != 0 {
		s.line.linked += len(s.text) - before
	}
	if in&inTime != 0 {
		s.line.timed += len(s.text) - before
	}
}

// writeFull adds text to the line that has the doubted words too.
func (s *sifter) writeFull(text string, in setting) {
	if s.full.in&doubted == 0 {
		sure := s.text[s.line.from:]
		if !strings.ContainsFunc(text, isInWord) || repeats(sure, []byte(text)) {
			return
		}
		s.full = line{from: len(s.fullText), part: s.innermost().part, linked: s.line.linked, in: s.line.in}
		s.fullText = append(s.fullText, sure...)
	}
	before := len(s.fullText)
	s.fullText = appendVisible(appendJoint(s.fullText, s.full.from, cmp.Or(s.joint, ' '), text[0]), s.full.from, text)
	s.full.in |= in
	if in&inLink != 0 {
		s.full.linked += len(s.fullText) - before
	}
}

// repeats reports whether a text is the words that a line ends with, as where a figure is given for the eye and then for the ear.
func repeats(line, text []byte) bool {
	before, found := bytes.CutSuffix(bytes.TrimSpace(line), bytes.TrimSpace(text))
	isWhole := len(before) == 0 || before[len(before)-1] == ' '
	return found && isWhole
}

// appendJoint keeps two numbers or names apart, in the line that starts at out[from].
func appendJoint(out []byte, from int, joint, next byte) []byte {
	if joint == 0 || len(out) == from {
		return out
	}
	last := out[len(out)-1]
	namesMeet, numbersMeet := joint == ' ' && last != ' ' && isCapital(next), isDigit(last) && isDigit(next)
	if namesMeet || numbersMeet {
		return append(out, joint)
	}
	return out
}

// appendVisible continues the line that starts at out[from], with single spaces.
func appendVisible(out []byte, from int, text string) []byte {
	for len(text) > 0 {
		r, size := utf8.DecodeRuneInString(text)
		switch {
		case isPlain(text[0]):
			size = plainRun(text[:min(len(text), longestRun)])
			out = append(out, text[:size]...)
		case unicode.IsSpace(r):
			if len(out) > from && out[len(out)-1] != ' ' {
				out = append(out, ' ')
			}
		case unicode.IsGraphic(r):
			out = utf8.AppendRune(out, r)
		}
		text = text[size:]
	}
	return out
}

// longestRun keeps a text that is full of double spaces from being scanned anew after each.
const longestRun = 256

// plainRun returns how much of a text is printable ASCII with single spaces.
func plainRun(text string) int {
	const width, ones, highBits = 8, 0x0101010101010101, 0x8080808080808080
	end := 0
	for ; end+width <= len(text); end += width {
		word := binary.LittleEndian.Uint64([]byte(text[end : end+width]))
		if ((word-' '*ones)|(word+ones))&highBits != 0 { // One of its bytes is below a space, or above a tilde.
			break
		}
	}
	for end < len(text) && ' ' <= text[end] && text[end] <= '~' {
		end++
	}
	return find(text[:end], 0, "  ")
}

func tidy(text string) string { return string(bytes.TrimSpace(appendVisible(nil, 0, text))) }

func isPlain(c byte) bool   { return ' ' < c && c < unicode.MaxASCII }
func isDigit(c byte) bool   { return '0' <= c && c <= '9' }
func isCapital(c byte) bool { return 'A' <= c && c <= 'Z' }

// maxLines bounds the outline of a page that is all line breaks.
const maxLines = 100_000

func (s *sifter) endLine() {
	s.ended++
	s.line.number, s.full.number = s.ended, s.ended
	if s.full.in&doubted != 0 {
		s.full.to = s.full.from + len(bytes.TrimRight(s.fullText[s.full.from:], " |"))
		s.cut = s.cut || len(s.doubted) == maxLines
		s.doubted, s.full = append(s.doubted[:min(len(s.doubted), maxLines-1)], s.full), line{}
	}
	s.line.to = s.line.from + len(bytes.TrimRight(s.text[s.line.from:], " |"))
	switch {
	case s.line.size() == 0:
	case len(s.lines) == maxLines:
		s.cut = true
	default:
		s.line.isStamp = s.tellsOnlyTime(s.line)
		s.lines = append(s.lines, s.line)
	}
	s.space()
	s.line = line{from: len(s.text)}
}
