package hall

import (
	"cmp"
	"slices"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Now returns the moment of the last block applied.
func (h *Hall) Now() Moment { return h.At }

// Open counts the questions that have not ended.
func (h *Hall) Open() int { return len(h.Questions) }

// Question returns a question that has not ended, or nil.
func (h *Hall) Question(id record.QuestionID) *Question { return h.Questions[id] }

// Contract returns a contract, or nil.
func (h *Hall) Contract(id string) *Contract { return h.Contracts[id] }

// Template returns a template, or nil.
func (h *Hall) Template(name string) *Template { return h.Templates[contract.CanonicalRef(name)] }

// Application returns an enrolled application.
func (h *Hall) Application(name string) (record.Application, bool) {
	if a := h.Accounts[name]; a != nil && !a.Dropped {
		return a.Application, true
	}
	return record.Application{}, false
}

// Standings returns a copy of every validator's standing.
func (h *Hall) Standings() []Standing { return slices.Clone(h.Members) }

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
