package article

import (
	"bytes"
	"unicode"
	"unicode/utf8"
)

func (s *sifter) space() {
	if n := len(s.text); n > s.line.from && s.text[n-1] != ' ' {
		s.text = append(s.text, ' ')
	}
}

func (s *sifter) addText(text []byte, in setting) {
	if in&inPre == 0 {
		s.write(text, in)
		return
	}
	for line := range bytes.Lines(text) {
		s.write(line, in)
		if line[len(line)-1] == '\n' {
			s.endLine()
		}
	}
}

// write adds text to the line, without the invisible characters in which instructions can hide.
func (s *sifter) write(text []byte, in setting) {
	if len(text) == 0 {
		return
	}
	if n := len(s.text); s.joint != 0 && n > s.line.from && (s.joint == ' ' && s.text[n-1] != ' ' && isCapital(text[0]) || isDigit(s.text[n-1]) && isDigit(text[0])) {
		s.text = append(s.text, s.joint)
	}
	s.joint = 0
	before := len(s.text)
	s.text = appendVisible(s.text, s.line.from, text)
	if len(s.text) == before || len(s.text) == before+1 && s.text[before] == ' ' {
		return
	}
	if before == s.line.from {
		s.lowest = len(s.open)
	}
	s.line.part, s.line.in = s.open[s.lowest-1].part, s.line.in|in
	if in&muted != 0 && bytes.ContainsFunc(text, func(r rune) bool { return unicode.IsLetter(r) || unicode.IsNumber(r) }) {
		s.line.hasMuted = true
	}
	if in&inLink != 0 {
		s.line.linked += len(s.text) - before
	}
	if in&inTime != 0 {
		s.line.timed += len(s.text) - before
	}
}

// appendVisible continues the line that starts at out[from], with single spaces.
func appendVisible(out []byte, from int, text []byte) []byte {
	for len(text) > 0 {
		r, size := utf8.DecodeRune(text)
		switch {
		case ' ' < r && r < unicode.MaxASCII:
			out = append(out, text[0])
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

func tidy(text []byte) string { return string(bytes.TrimSpace(appendVisible(nil, 0, text))) }

func isDigit(c byte) bool   { return '0' <= c && c <= '9' }
func isCapital(c byte) bool { return 'A' <= c && c <= 'Z' }

// maxLines bounds the outline of a page that is all line breaks.
const maxLines = 100_000

func (s *sifter) endLine() {
	s.ended++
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
