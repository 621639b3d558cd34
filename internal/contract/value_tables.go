package contract

import (
	"crypto/sha256"
	"fmt"
	"unicode"

	"golang.org/x/net/idna"
	"golang.org/x/net/publicsuffix"
	"golang.org/x/text/unicode/norm"
)

// Tables names the version of each body of outside data that results depend on. Those come with Go and its libraries,
// so two builds of the same source can differ in them. They would then count sites, compare texts or tell the time differently.
func Tables() []string {
	return []string{
		"public suffixes: " + publicsuffix.List.String(),
		"Unicode's classes and cases: " + unicode.Version,
		"Unicode's normal forms: " + norm.Version,
		"international domain names: " + idna.UnicodeVersion,
		fmt.Sprintf("time zones: %x", sha256.Sum256([]byte(zoneinfo))),
	}
}
