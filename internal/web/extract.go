package web

import (
	"encoding/json"
	"errors"
	"fmt"
	"mime"
	"net/http"
	"strings"
	"unicode"
)

// MaxText is the most that is kept of an article, in bytes. The rest is cut off.
const MaxText = 32 << 10

// ErrNoArticle means that a page holds nothing to read.
var ErrNoArticle = errors.New("the page has no article")

// Extract returns what a page says, in UTF-8. Of HTML it keeps the article, a
// paragraph or table row to a line, and drops what surrounds it and what a
// person would not see, so that two fetches of an unchanged article give the
// same text. JSON comes back in a canonical form, XML as a line to an element,
// and other text as it is. testdata has examples.
func Extract(body []byte, contentType string) (string, error) {
	if contentType == "" {
		contentType, _, _ = strings.Cut(http.DetectContentType(body), ";")
	}
	kind, params, _ := mime.ParseMediaType(contentType)
	body, err := toUTF8(body, params["charset"])
	if err != nil {
		return "", err
	}
	var text string
	switch {
	case strings.Contains(kind, "html"):
		text = article(body)
	case strings.HasSuffix(kind, "json"), kind == "text/plain" && json.Valid(body):
		text, err = jsonFeed(body)
	case strings.HasSuffix(kind, "xml"):
		text, err = xmlFeed(body)
	case strings.HasPrefix(kind, "text/"):
		text = visible(string(body))
	default:
		err = fmt.Errorf("%w: it is %.60q", ErrNoArticle, kind)
	}
	if err != nil {
		return "", err
	}
	if len(text) > MaxText {
		text = strings.Clone(text[:MaxText])
	}
	if text = strings.ToValidUTF8(text, ""); text == "" {
		return "", ErrNoArticle
	}
	return text, nil
}

// visible drops the characters that show as nothing, in which instructions can hide.
func visible(text string) string {
	return strings.TrimSpace(strings.Map(func(r rune) rune {
		if unicode.IsGraphic(r) || r == '\n' || r == '\t' {
			return r
		}
		return -1
	}, text))
}
