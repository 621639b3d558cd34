package source

import (
	"crypto/sha256"
	"strings"
)

// A pin is the end of an address, #sha256=HEX, and says that only those bytes may be read there. No site is sent it.
// It may follow another fragment, or whoever gives the address could undo a pin that a template adds.
const pinMark = "sha256"

// Pin returns the digest to which an address is pinned, in lower case. It may be no digest: see [IsDigest].
func Pin(address string) (digest string, pinned bool) {
	_, fragment, _ := strings.Cut(address, "#")
	for {
		end := strings.IndexAny(fragment, "=:")
		if end < 0 {
			return "", false
		}
		name := fragment[strings.LastIndexAny(fragment[:end], "#&")+1 : end]
		fragment = fragment[end+1:]
		if strings.EqualFold(strings.ReplaceAll(name, "-", ""), pinMark) {
			return strings.ToLower(fragment), true
		}
	}
}

// IsPinned reports whether only certain bytes may be read for a request.
func (r Request) IsPinned() bool {
	_, pinned := Pin(r.URL)
	return pinned
}

// IsDigest reports whether a text is a SHA-256, in hexadecimal.
func IsDigest(text string) bool {
	return len(text) == 2*sha256.Size && strings.Trim(text, "0123456789abcdefABCDEF") == ""
}
