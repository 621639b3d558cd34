package web

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/net/html/charset"

	"github.com/tallyhall/tallyhall/internal/web/selector"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// ownEncoding is sought further into a page than the standard asks, as browsers do.
var ownEncoding = regexp.MustCompile(`(?i)(?:^<\?xml[^>]*\sencoding|<meta[^>]*charset)\s*=\s*["']?([\w-]+)`)

var errEncoding = errors.New("its encoding is in doubt, and what is wanted of it is not all ASCII")

// toUTF8 believes a header, then the bytes if they are UTF-8, and then the page's own word. But what is labelled Latin-1,
// which is many servers' default, is UTF-8 if it can be.
// It is not sure of any letter beyond ASCII if it has had to guess, or the bytes are at odds with their label. A stray byte in UTF-8 becomes stray.
func toUTF8(body []byte, declared, stray string) (_ []byte, isSure bool, _ error) {
	const escape, latin1 = 0x1b, "windows-1252" // ISO-2022-JP is valid UTF-8, and full of escapes
	isValid, unmarked := utf8.Valid(body), bytes.TrimPrefix(body, []byte("\ufeff"))
	_, label := charset.Lookup(declared)
	if isValid && bytes.IndexByte(body, escape) < 0 && (label == "" || label == "utf-8" || label == latin1) {
		return unmarked, true, nil
	}
	if declared == "" {
		declared = encodingStatedIn(body)
	}
	encoding, name, certain := charset.DetermineEncoding(body, "text/html; charset="+declared)
	if !certain && name == latin1 && mostlyUTF8(body) {
		return bytes.ToValidUTF8(unmarked, []byte(stray)), false, nil // a stray byte, in an advert perhaps
	}
	decoded, err := encoding.NewDecoder().Bytes(body)
	if err != nil {
		return nil, false, fmt.Errorf("decode %s: %w", name, err)
	}
	isSure = isValid && name == "utf-8" || certain && !mostlyUTF8(body) && !bytes.ContainsRune(decoded, utf8.RuneError)
	return bytes.TrimPrefix(decoded, []byte("\ufeff")), isSure, nil
}

// keepWhatIsSure fails if data could have come out otherwise in another encoding: a name that is misread matches nothing.
// The rows of a table lose only the cells that are in doubt. A template that reads one finds no
// text there, and one that names such a column finds none. They count as cut, so no model is shown them.
func keepWhatIsSure(spec selector.Spec, page *source.Page) error {
	isInDoubt := func(value any) bool { return !isASCII(fmt.Sprint(value)) }
	switch {
	case isInDoubt(spec.Path) || strings.Contains(spec.Path, `\u`):
		return errEncoding
	case !isInDoubt(page.Text) && !slices.ContainsFunc(page.Values, isInDoubt):
		return nil
	case spec.Format != selector.CSV:
		return errEncoding
	}
	for _, value := range page.Values {
		row, isRow := value.(map[string]any)
		if !isRow {
			return errEncoding
		}
		for name, cell := range row {
			if isInDoubt(name) || isInDoubt(cell) {
				row[name] = map[string]any{"unreadable": "its encoding is in doubt"}
			}
		}
	}
	page.Cut = true
	return nil
}

// mayMisreadTitles reports whether a list whose encoding is not sure may hide a name. A stray byte in UTF-8 does not count: feeds cut their summaries in mid-letter.
func mayMisreadTitles(sent []byte, entries []source.Entry) bool {
	isStray := !utf8.Valid(sent) && mostlyUTF8(sent)
	return !isStray && slices.ContainsFunc(entries, func(e source.Entry) bool { return !isASCII(e.Title) })
}

func isASCII(text string) bool {
	return !strings.ContainsFunc(text, func(r rune) bool { return r >= utf8.RuneSelf })
}

func mostlyUTF8(body []byte) bool {
	balance := 0
	for _, r := range string(body) {
		if r == utf8.RuneError {
			balance--
		} else if r >= utf8.RuneSelf {
			balance++
		}
	}
	return balance > 0
}

func encodingStatedIn(body []byte) string {
	const searched = 32 << 10
	match := ownEncoding.FindSubmatch(body[:min(len(body), searched)])
	if match == nil || bytes.HasPrefix(bytes.ToLower(match[1]), []byte("utf-16")) { // If it were, this could not have been read.
		return ""
	}
	return string(match[1])
}
