// Package robots reads robots.txt, as RFC 9309 defines it, and its Crawl-delay.
package robots

import (
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"time"
)

// MaxSize is how much of a file is read, which is the least that the RFC allows.
const MaxSize = 500 << 10

// Rules say which of a site's paths one program may fetch. The zero value allows all.
type Rules struct {
	// One pattern a line, after a + if it allows and a - if it forbids. A file
	// of short rules would take ten times its size as a slice.
	patterns string

	// Delay is the longest Crawl-delay that is stated, or 0.
	Delay time.Duration
}

// Parse returns the rules of the groups that name an agent, or if none does, of
// those for all agents. It skips any line that it does not understand.
func Parse(file []byte, agent string) Rules {
	text := strings.TrimPrefix(string(file[:min(len(file), MaxSize)]), "\ufeff")
	if len(file) > MaxSize {
		text = text[:strings.LastIndexAny(text, "\r\n")+1] // Half a rule would be a broader one.
	}
	var ours, everyones strings.Builder
	var ourDelay, everyonesDelay time.Duration
	var named, forUs, forAll, inRules bool
	for line := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == '\n' || r == '\r' }) {
		line, _, _ = strings.Cut(line, "#")
		key, value, _ := strings.Cut(line, ":")
		key, value = strings.ToLower(strings.TrimSpace(key)), strings.TrimSpace(value)
		switch key {
		case "user-agent":
			if inRules {
				forUs, forAll, inRules = false, false, false
			}
			forUs, forAll = forUs || strings.EqualFold(productOf(value), agent), forAll || value == "*"
			named = named || forUs
		case "crawl-delay":
			if forUs {
				ourDelay = max(ourDelay, delayOf(value))
			}
			if forAll {
				everyonesDelay = max(everyonesDelay, delayOf(value))
			}
		case "allow", "disallow":
			inRules = true
			if forUs {
				addRule(&ours, key, value)
			}
			if forAll {
				addRule(&everyones, key, value)
			}
		}
	}
	if named {
		return Rules{ours.String(), ourDelay}
	}
	return Rules{everyones.String(), everyonesDelay}
}

// delayOf reads a number of seconds, and gives 0 for anything else.
func delayOf(value string) time.Duration {
	if strings.Trim(value, ".0123456789") != "" {
		return 0
	}
	delay, _ := time.ParseDuration(value + "s")
	return delay
}

func addRule(rules *strings.Builder, key, pattern string) {
	if pattern == "" {
		return
	}
	sign := "-"
	if key == "allow" {
		sign = "+"
	}
	rules.WriteString(sign + canonical(pattern) + "\n")
}

// productOf drops what follows a name, as in "Tallyhall/1.0".
func productOf(agent string) string {
	if end := strings.IndexAny(agent, "/ \t(;"); end >= 0 {
		return agent[:end]
	}
	return agent
}

// Size returns the bytes that the rules hold.
func (r Rules) Size() int { return len(r.patterns) }

// maxSearched bounds the bytes that stars search for one address. Beyond it, the address is forbidden.
const maxSearched = 4 << 20

var literalMarks = strings.NewReplacer("*", "%2A", "$", "%24")

// Allow reports whether an address may be fetched. The longest pattern that
// matches decides, and of two as long, the one that allows.
func (r Rules) Allow(address *url.URL) bool {
	if r.patterns == "" || address.Path == "/robots.txt" {
		return true
	}
	path := literalMarks.Replace(canonical(address.RequestURI()))
	if strings.Count(r.patterns, "*")*len(path) > maxSearched {
		return false
	}
	allowed, longest := true, 0
	for rule := range strings.Lines(r.patterns) {
		allows, pattern := rule[0] == '+', rule[1:len(rule)-1]
		if (len(pattern) > longest || len(pattern) == longest && allows) && matches(pattern, path) {
			allowed, longest = allows, len(pattern)
		}
	}
	return allowed
}

// matches takes each piece between stars at its first place, and so never backtracks.
func matches(pattern, path string) bool {
	pattern, anchored := strings.CutSuffix(pattern, "$")
	piece, pattern, more := strings.Cut(strings.ReplaceAll(pattern, "$", "%24"), "*")
	path, found := strings.CutPrefix(path, piece)
	for found && more {
		piece, pattern, more = strings.Cut(pattern, "*")
		if anchored && !more {
			return strings.HasSuffix(path, piece)
		}
		_, path, found = strings.Cut(path, piece)
	}
	return found && (!anchored || path == "")
}

// canonical escapes all that is not printable ASCII, and unescapes what never needed it. In a query
// that includes the marks of an address, which mean the same there either way (RFC 9309, 2.2.2).
func canonical(path string) string {
	var out strings.Builder
	var plain string // the reserved marks that need no escape here
	for i := 0; i < len(path); i++ {
		c, escaped := path[i], false
		if c == '%' && i+2 < len(path) {
			if n, err := strconv.ParseUint(path[i+1:i+3], 16, 8); err == nil {
				c, escaped, i = byte(n), true, i+2
			}
		}
		if c == '?' && !escaped {
			plain = ":/?@"
		}
		staysEscaped := escaped && !isUnreserved(c) && strings.IndexByte(plain, c) < 0
		if c <= ' ' || c > '~' || staysEscaped {
			fmt.Fprintf(&out, "%%%02X", c)
		} else {
			out.WriteByte(c)
		}
	}
	return out.String()
}

func isUnreserved(c byte) bool {
	return 'a' <= c|0x20 && c|0x20 <= 'z' || '0' <= c && c <= '9' || strings.IndexByte("-._~", c) >= 0
}
