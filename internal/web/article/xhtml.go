package article

import (
	"bytes"

	"golang.org/x/net/html"
)

// FromXHTML gives an end tag to each element such as <script/>, which in HTML would swallow the text after it.
func FromXHTML(page []byte) (out []byte) {
	tokens := html.NewTokenizer(bytes.NewReader(page))
	for kind := tokens.Next(); kind != html.ErrorToken; kind = tokens.Next() {
		out = append(out, tokens.Raw()...)
		if kind != html.SelfClosingTagToken {
			continue
		}
		tokens.NextIsNotRawText()
		if name := holderOfRawText(tagName(string(tokens.Raw()))); name != "" {
			out = append(out, "</"+name+">"...)
		}
	}
	return out
}
