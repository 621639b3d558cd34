package client

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
)

const maxEvent = 256 << 10 // of a stream or a webhook, or a refusal

// A bound is more than any true reply of a route holds, and so the most that a liar can make a client read there.
type bound struct {
	bytes int
	items int // as [itemsIn] counts them
}

// The first route that matches applies. JSON can spell one byte of an application's text as six.
var bounds = []struct {
	route *regexp.Regexp
	bound
}{
	// Votes: dozens of rounds, of hundreds of seats.
	{regexp.MustCompile(`^GET /v1/(history|questions/[^/]+/(record|export))$`), bound{64 << 20, 512 << 10}},
	// Rows that are limited by their number, and not by the size of the reply.
	{regexp.MustCompile(`^(POST /v1/(questions|changes|.+/checks)|GET /v1/(watches|contracts/[^/]+/history))$`), bound{32 << 20, 64 << 10}},
	// One question, or a receipt.
	{regexp.MustCompile(`^(GET /v1/(status|questions/[0-9a-f]+)|POST /v1/(questions|contracts|templates)/.+)$`), bound{1 << 20, 16 << 10}},
}

// pageBound is for any other route. A page holds about 512 KiB, and one item more.
var pageBound = bound{8 << 20, 32 << 10}

func boundOf(method, target string) bound {
	path, _, _ := strings.Cut(target, "?")
	for _, b := range bounds {
		if b.route.MatchString(method + " " + path) {
			return b.bound
		}
	}
	return pageBound
}

// itemsIn counts the items of lists in valid JSON, since two bytes of it can become a whole [Question].
// Every value follows a bracket, a brace or a comma, and all but the items also follow a colon.
// Those within [rawMembers] are left out. They are kept as text, and a true reply may have any number.
func itemsIn(body []byte) (items int) {
	inString, inRaw := false, 0 // how deep
	for at := 0; at < len(body); at++ {
		switch c := body[at]; {
		case c == '\\':
			at++
		case c == '"':
			inString = !inString
		case inString:
		case inRaw > 0 && (c == '[' || c == '{'), c == '{' && namesRaw(body[:at]), c == '[' && bytes.HasSuffix(body[:at], []byte(`"default":`)):
			inRaw++
		case inRaw > 0 && (c == ']' || c == '}'):
			inRaw--
		case inRaw > 0:
		case c == '[', c == '{', c == ',':
			items++
		case c == ':':
			items--
		}
	}
	return items
}

// rawMembers are all that a reply keeps as a json.RawMessage.
var rawMembers = []string{"answer", "args", "default", "finding", "metadata", "original", "params", "policy_metadata", "ranges", "state"}

// namesRaw reports whether a text ends with the name of one of those, and a colon.
func namesRaw(before []byte) bool {
	quoted, isName := bytes.CutSuffix(before, []byte(`":`))
	if !isName {
		return false
	}
	opening := bytes.LastIndexByte(quoted, '"')
	return slices.Contains(rawMembers, string(quoted[opening+1:]))
}
