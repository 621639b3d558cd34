package article

import (
	"bytes"

	"golang.org/x/net/html/atom"
)

// tagName returns the name in a start or end tag, lowered in place. The
// tokenizer's own method makes a copy, and a page has hundreds of tags.
func tagName(tag []byte) []byte {
	name := bytes.TrimPrefix(tag[len("<"):], []byte("/"))
	for i, c := range name {
		switch {
		case 'A' <= c && c <= 'Z':
			name[i] += 'a' - 'A'
		case c == '>' || c == '/' || c == ' ' || c == '\t' || c == '\n' || c == '\r' || c == '\f':
			return name[:i]
		}
	}
	return name
}

// isBlock reports whether an element starts a new line.
func isBlock(tag atom.Atom) bool {
	switch tag {
	case atom.Address, atom.Article, atom.Aside, atom.Blockquote, atom.Br, atom.Caption, atom.Dd, atom.Details, atom.Dialog,
		atom.Div, atom.Dl, atom.Dt, atom.Fieldset, atom.Figcaption, atom.Figure, atom.Footer, atom.Form,
		atom.H1, atom.H2, atom.H3, atom.H4, atom.H5, atom.H6, atom.Header, atom.Hr, atom.Li, atom.Main, atom.Nav,
		atom.Ol, atom.P, atom.Pre, atom.Section, atom.Summary, atom.Table, atom.Tr, atom.Ul:
		return true
	}
	return false
}

// isVoid reports whether an element has no end tag.
func isVoid(tag atom.Atom) bool {
	switch tag {
	case atom.Area, atom.Base, atom.Br, atom.Col, atom.Embed, atom.Hr, atom.Img, atom.Input,
		atom.Link, atom.Meta, atom.Param, atom.Source, atom.Track, atom.Wbr:
		return true
	}
	return false
}

// endedBy reports whether HTML lets the next start tag stand for an open element's end tag.
func endedBy(open, next atom.Atom) bool {
	switch open {
	case atom.P:
		return isBlock(next) && next != atom.Br || next == atom.Td || next == atom.Th
	case atom.Li, atom.Tr, atom.Option, atom.A:
		return next == open
	case atom.Dt, atom.Dd:
		return next == atom.Dt || next == atom.Dd
	case atom.Td, atom.Th:
		return next == atom.Td || next == atom.Th || next == atom.Tr
	}
	return false
}
