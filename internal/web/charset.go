package web

import (
	"bytes"
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"

	"golang.org/x/net/html/charset"
)

// ownEncoding is sought further into a page than the standard asks, as browsers do.
var ownEncoding = regexp.MustCompile(`(?i)(?:^<\?xml[^>]*\sencoding|<meta[^>]*charset)\s*=\s*["']?([\w-]+)`)

// toUTF8 believes a header, then the bytes if they are UTF-8, and then the page's own word.
func toUTF8(body []byte, declared string) ([]byte, error) {
	const escape = 0x1b // ISO-2022-JP is valid UTF-8, and full of these
	if declared != "" && !strings.EqualFold(declared, "utf-8") || !utf8.Valid(body) || bytes.IndexByte(body, escape) >= 0 {
		if declared == "" {
			declared = encodingStatedIn(body)
		}
		encoding, name, certain := charset.DetermineEncoding(body, "text/html; charset="+declared)
		if !certain && name == "windows-1252" && mostlyUTF8(body) {
			return bytes.ToValidUTF8(body, nil), nil // a stray byte, in an advert perhaps
		}
		var err error
		body, err = encoding.NewDecoder().Bytes(body)
		if err != nil {
			return nil, fmt.Errorf("decode %s: %w", name, err)
		}
	}
	return bytes.TrimPrefix(body, []byte("\ufeff")), nil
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
