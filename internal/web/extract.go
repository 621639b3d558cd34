package web

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"mime"
	"net/http"
	"strings"
	"unicode/utf8"

	"golang.org/x/net/html/charset"
)

// MaxText is the most that is kept of an article, in bytes. The rest is cut off.
const MaxText = 32 << 10

// ErrNoArticle means that a page holds nothing to read.
var ErrNoArticle = errors.New("the page has no article")

// Extract returns what a page says, in UTF-8. Of HTML it keeps the article, a
// paragraph or table row to a line, and drops what surrounds it and what a
// person would not see, so that two fetches of an unchanged article give the
// same text. JSON comes back in a canonical form, and other text as it is.
func Extract(body []byte, contentType string) (string, error) {
	if contentType == "" {
		contentType, _, _ = strings.Cut(http.DetectContentType(body), ";")
	}
	kind, params, _ := mime.ParseMediaType(contentType)
	body, err := toUTF8(body, contentType, params["charset"])
	if err != nil {
		return "", err
	}
	var text string
	switch {
	case strings.Contains(kind, "html"):
		text = article(body)
	case strings.HasSuffix(kind, "json"):
		if text, err = feed(body); err != nil {
			return "", err
		}
	case strings.HasPrefix(kind, "text/") || strings.HasSuffix(kind, "xml"):
		text = string(bytes.TrimSpace(body))
	default:
		return "", fmt.Errorf("%w: it is %.60q", ErrNoArticle, kind)
	}
	if len(text) > MaxText {
		text = strings.Clone(text[:MaxText])
	}
	if text = strings.ToValidUTF8(text, ""); text == "" {
		return "", ErrNoArticle
	}
	return text, nil
}

func toUTF8(body []byte, contentType, declared string) ([]byte, error) {
	if declared != "" && !strings.EqualFold(declared, "utf-8") || !utf8.Valid(body) {
		encoding, name, _ := charset.DetermineEncoding(body, contentType)
		var err error
		if body, err = encoding.NewDecoder().Bytes(body); err != nil {
			return nil, fmt.Errorf("decode %s: %w", name, err)
		}
	}
	return bytes.TrimPrefix(body, []byte("\ufeff")), nil
}

// envelopeKeys describe one response of a feed, and not its subject.
var envelopeKeys = wordSet("generated generatedat fetchedat retrievedat servertime requestid traceid")

var keySeparators = strings.NewReplacer("_", "", "-", "")

func feed(body []byte) (string, error) {
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.UseNumber()
	var value any
	if err := decoder.Decode(&value); err != nil {
		return "", fmt.Errorf("decode JSON: %w", err)
	}
	if object, ok := value.(map[string]any); ok {
		for key := range object {
			if envelopeKeys[keySeparators.Replace(strings.ToLower(key))] {
				delete(object, key)
			}
		}
	}
	var text strings.Builder
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(value)
	return strings.TrimSpace(text.String()), err
}
