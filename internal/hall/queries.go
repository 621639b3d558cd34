package hall

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Now returns the moment of the last block applied.
func (h *Hall) Now() Moment { return h.At }

// Open counts the questions that have not ended.
func (h *Hall) Open() int { return len(h.Questions) }

// Question returns a question that has not ended, or nil.
func (h *Hall) Question(id record.QuestionID) *Question { return h.Questions[id] }

// Books returns the applications, templates and contracts. Callers only read them.
func (h *Hall) Books() *accounts.Books { return h.books }

// Standings returns a copy of every validator's standing.
func (h *Hall) Standings() []Standing { return slices.Clone(h.Members) }

// Docket returns a contract's questions that are accepted and have not ended, by position.
func (h *Hall) Docket(contract string) []record.QuestionID {
	if d := h.Dockets[contract]; d != nil {
		return d.Docket
	}
	return nil
}
