package web

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/net/html/charset"

	"github.com/tallyhall/tallyhall/internal/web/source"
)

// ownEncoding is sought further into a page than the standard asks, as browsers do.
var ownEncoding = regexp.MustCompile(`(?i)(?:^<\?xml[^>]*\sencoding|<meta[^>]*charset)\s*=\s*["']?([\w-]+)`)

var errEncoding = errors.New("its encoding is in doubt, and what is wanted of it is not all ASCII")

// toUTF8 believes a header, then the bytes if they are UTF-8, and then the page's own word. But JSON is UTF-8
// if it can be, and so is what is labelled Latin-1, which is many servers' default.
// It is not sure of any letter beyond ASCII if it has had to guess, or the bytes are at odds with their label. A stray byte in UTF-8 becomes stray.
func toUTF8(body []byte, declared, stray string) (_ []byte, isSure bool, _ error) {
	const escape, latin1 = 0x1b, "windows-1252" // ISO-2022-JP is valid UTF-8, and full of escapes
	isValid, unmarked := utf8.Valid(body), bytes.TrimPrefix(body, []byte("\ufeff"))
	_, label := charset.Lookup(declared)
	if isValid && bytes.IndexByte(body, escape) < 0 && (label == "" || label == "utf-8" || label == latin1 || json.Valid(unmarked)) {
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

// checkEncodingIsMoot fails if data could have come out otherwise in another encoding: a name that is misread matches nothing.
func checkEncodingIsMoot(path string, page source.Page) error {
	if !isASCII(path) || strings.Contains(path, `\u`) || !isASCII(page.Text) || slices.ContainsFunc(page.Values, func(value any) bool { return !isASCII(fmt.Sprint(value)) }) {
		return errEncoding
	}
	return nil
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
