package hall

import (
	"cmp"
	"slices"
)

// Versions returns the templates of one name, oldest first. All have one owner.
//
// A contract is bound to one version for good, and nothing can change its
// params, so the terms of a question are those that stood when it was asked.
func (h *Hall) Versions(name string) []*Template {
	var versions []*Template
	for _, t := range h.Templates {
		if t.parsed.Name == name {
			versions = append(versions, t)
		}
	}
	slices.SortFunc(versions, func(a, b *Template) int { return cmp.Compare(a.parsed.Version, b.parsed.Version) })
	return versions
}
