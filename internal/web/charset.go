package web

import (
	"bytes"
	"cmp"
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"

	"golang.org/x/net/html"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/tallyhall/tallyhall/internal/web/dfa"
	"github.com/tallyhall/tallyhall/internal/web/selector"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// toUTF8 decodes a document by the label that the template declares, or else that the publisher states. Nothing is guessed from its bytes.
// It is damaged if some of those are not of that encoding, and have been replaced.
func toUTF8(body []byte, request source.Request, kind, inHeader string) (_ []byte, isDamaged bool, _ error) {
	isProse := request.Select.Format == "" && proseKind.MatchString(kind)
	label := cmp.Or(request.Encoding, statedLabel(body, inHeader, isProse), "utf-8")
	encoding, err := htmlindex.Get(label)
	if err != nil {
		return nil, false, fmt.Errorf("its encoding, %.40q, is not known%s", label, encodingHint)
	}
	if encoding == unicode.UTF8 && utf8.Valid(body) { // as nearly every page is, which two copies would slow by a sixth
		return bytes.TrimPrefix(body, []byte("\ufeff")), false, nil
	}
	decoded, _, err := transform.Bytes(unicode.BOMOverride(encoding.NewDecoder()), body)
	if request.Encoding == "" && !isProse && utf8.Valid(body) && len(decoded) > len(body) {
		return nil, false, fmt.Errorf("%w: it is labelled %.40q, and reads as UTF-8 too%s", selector.ErrOtherForm, label, encodingHint)
	}
	replacement := []byte("\ufffd")
	decoded = bytes.ToValidUTF8(decoded, replacement) // After the byte-order mark of UTF-8, the library checks nothing.
	return decoded, bytes.Count(decoded, replacement) > bytes.Count(body, replacement), err
}

const encodingHint = "; name the true one under the source, as in encoding: utf-8"

// statedLabel passes over a header that calls data Latin-1, as many servers call all that they send.
func statedLabel(body []byte, inHeader string, isProse bool) string {
	inHeader = ifKnown(inHeader)
	if isProse && inHeader != "" {
		return inHeader
	}
	if isProse {
		return cmp.Or(statedIn(body, prolog), statedInMeta(body))
	}
	if encoding, _ := htmlindex.Get(inHeader); encoding == charmap.Windows1252 {
		inHeader = ""
	}
	return cmp.Or(statedIn(body, prolog), inHeader)
}

var (
	proseKind = dfa.MustCompile(`html|^text/plain$`)
	prolog    = regexp.MustCompile(`^\s*<\?xml[^>]*\sencoding\s*=\s*["']([\w-]+)`)
	parameter = regexp.MustCompile(`(?i:charset)\s*=\s*["']?([\w-]+)`)
)

// searched is further into a page than the standard asks, as browsers look.
const searched = 32 << 10

// statedInMeta goes by tokens, so that no comment, script or description can state an encoding.
func statedInMeta(body []byte) (label string) {
	tokens := html.NewTokenizer(bytes.NewReader(body[:min(len(body), searched)]))
	for label == "" && tokens.Next() != html.ErrorToken {
		name, hasMore := tokens.TagName()
		attributes := map[string]string{}
		for hasMore && string(name) == "meta" {
			var key, value []byte
			key, value, hasMore = tokens.TagAttr()
			attributes[string(key)] = string(value)
		}
		if stated := attributes["charset"]; stated != "" {
			label = statedIn([]byte("charset="+stated), parameter)
		} else if strings.EqualFold(attributes["http-equiv"], "content-type") {
			label = statedIn([]byte(attributes["content"]), parameter)
		}
	}
	return label
}

func statedIn(body []byte, statement *regexp.Regexp) string {
	match := statement.FindSubmatch(body[:min(len(body), searched)])
	if match == nil || bytes.HasPrefix(bytes.ToLower(match[1]), []byte("utf-16")) { // If it were, this could not have been read.
		return ""
	}
	return ifKnown(string(match[1]))
}

// ifKnown takes a label that names no encoding, such as "none", for no label, as HTML's standard does.
func ifKnown(label string) string {
	if _, err := htmlindex.Get(label); err != nil {
		return ""
	}
	return label
}
