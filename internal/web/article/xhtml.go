package article

import (
	"bytes"

	"golang.org/x/net/html"
)

// FromXHTML gives an end tag to each element such as <script/>, which in HTML would swallow the text after it. CDATA becomes text.
func FromXHTML(page []byte) (out []byte) {
	tokens := html.NewTokenizer(bytes.NewReader(page))
	tokens.AllowCDATA(true)
	isRaw := false // the next text is a script's or a style's
	for kind := tokens.Next(); kind != html.ErrorToken; kind = tokens.Next() {
		if !isRaw && bytes.HasPrefix(tokens.Raw(), []byte("<![CDATA[")) {
			text := bytes.TrimSuffix(tokens.Raw()[len("<![CDATA["):], []byte("]]>"))
			out = append(out, html.EscapeString(string(text))...)
			continue
		}
		out = append(out, tokens.Raw()...)
		isRaw = kind == html.StartTagToken && holderOfRawText(tagName(string(tokens.Raw()))) != ""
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
