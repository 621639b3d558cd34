package hall

import (
	"bytes"
	"fmt"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
)

// adjustedRound returns the answer with which an adjuster's ruling comes to the kernel.
func (h *Hall) adjustedRound(ask *accounts.Ask) certificate.Round {
	r, err := certificate.AdjustedRound(ask.Case, ask.Args, h.Now())
	if err != nil {
		panic(fmt.Sprintf("hall: ruling %s was taken, so its answer must fit: %v", ask.ID, err))
	}
	r.Ruling = h.books.Rule(ask.Contract, ask.Case, r.Ruled(ask.Case.Template()))
	return r
}

var tooEarly = contract.TooEarly.JSON()

// lackOf says in what way an ended question got no answer. It is 0 if it has paid, or a report has denied it.
func lackOf(q *certificate.Question) accounts.Lack {
	switch outcome := q.Outcome(); {
	case q.Status == certificate.Undetermined:
		return accounts.NoVerdict
	case outcome.Reported, outcome.Ruling.Award > 0, outcome.Ruling.Notes(contract.BeganAfterAsked):
		return 0
	case bytes.Equal(outcome.Answer, tooEarly):
		return accounts.TooEarly
	case string(outcome.Answer) == contract.SourcesConflict.String(), outcome.Ruling.Notes(contract.AcrossThreshold), outcome.Ruling.Notes(contract.NotWorkedOut):
		return accounts.Inconclusive
	}
	return accounts.Defaulted
}
