package source

import (
	"errors"
	"regexp"
	"strconv"
	"strings"
)

// errPattern is given before a selector is parsed: a few bytes of one can take milliseconds to compile, on every validator.
var errPattern = errors.New("CSS has no regular expressions, as in :matches() and [a#=b]")

var escape = regexp.MustCompile(`(?s)\\(?:[[:xdigit:]]{1,6}(?:\r\n|\s)?|.)`)

// HasPattern reports whether a selector may have a regular expression, which cascadia knows and no browser does.
func HasPattern(text string) bool {
	if !strings.Contains(text, "(") || strings.Contains(text, "#=") {
		return strings.Contains(text, "#=")
	}
	plain := escape.ReplaceAllStringFunc(text, func(escaped string) string {
		if number, err := strconv.ParseUint(strings.TrimSpace(escaped[1:]), 16, 32); err == nil {
			return string(rune(number))
		}
		return escaped[1:]
	})
	return strings.Contains(strings.ToLower(plain), ":matches")
}
