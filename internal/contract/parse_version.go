package contract

import (
	"strconv"
	"strings"
)

const maxVersion = 9999

// Ref names one version of a template: "name" for the first, "name@2" for the second.
//
// A bare name never means "the newest". A signed request to make policies would
// then get terms that its signer has not seen, and other terms when it is retried.
func (t *Template) Ref() string {
	if t.Version == 1 {
		return t.Name
	}
	return t.Name + "@" + strconv.Itoa(t.Version)
}

// CanonicalRef spells a reference as [Template.Ref] does.
func CanonicalRef(ref string) string {
	if name, version, _ := strings.Cut(ref, "@"); version == "1" {
		return name
	}
	return ref
}

func readVersion(n node) int {
	version := n.number(1, 1, maxVersion)
	if !isWhole(version) {
		n.fail("is not a whole number", "count 1, 2, 3")
	}
	return int(version)
}
