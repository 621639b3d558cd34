package article

import (
	"strings"
	"unicode/utf8"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"
)

// tagName returns the name in a start or end tag.
func tagName(tag string) string {
	name := strings.TrimPrefix(tag[len("<"):], "/")
	end, isLower := 0, true
	for ; end < len(name) && name[end] > ' ' && name[end] != '>' && name[end] != '/'; end++ {
		isLower = isLower && !isCapital(name[end]) && name[end] < utf8.RuneSelf
	}
	if isLower {
		return name[:end]
	}
	return strings.ToLower(name[:end])
}

func needsEndTag(n *html.Node) bool {
	switch n.DataAtom {
	case atom.Article, atom.Main, atom.Section, atom.Div, atom.Table:
		return true
	}
	return false
}

// belongsInHead reports whether an element may come before the body.
func belongsInHead(tag atom.Atom) bool {
	switch tag {
	case atom.Html, atom.Head, atom.Base, atom.Link, atom.Meta, atom.Noscript, atom.Script, atom.Style, atom.Template, atom.Title:
		return true
	}
	return false
}

// isBlock reports whether an element starts a new line.
func isBlock(tag atom.Atom) bool {
	switch tag {
	case atom.Address, atom.Article, atom.Aside, atom.Blockquote, atom.Br, atom.Caption, atom.Center, atom.Legend, atom.Hgroup, atom.Dd, atom.Details, atom.Dialog,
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
	case atom.Thead, atom.Tbody, atom.Tfoot:
		return next == atom.Thead || next == atom.Tbody || next == atom.Tfoot
	case atom.Tr, atom.Caption, atom.Colgroup:
		return next == atom.Tr || endedBy(atom.Tbody, next)
	case atom.Li, atom.Option, atom.A:
		return next == open
	case atom.Dt, atom.Dd:
		return next == atom.Dt || next == atom.Dd
	case atom.Td, atom.Th:
		return next == atom.Td || next == atom.Th || endedBy(atom.Tr, next)
	}
	return false
}
