package sums

import (
	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Holders stands for the asker in the class of any question that a policy's holder asked. There are too many to tell apart.
const Holders = "\x00holders"

// A Class is what results must have in common to be added up together. A list's filters, and who may read a result, mostly depend on nothing else.
type Class struct {
	_                                       struct{} `cbor:",toarray"`
	Owner, Asker, Template, Currency, Cause string
	Outcome                                 client.Outcome
	Final, Inconclusive, Paid               bool
	// Mixed says that only the owner is known. That has used up its classes, as it could by giving each policy a currency of its own.
	Mixed bool
}

// A Sum adds up some results.
type Sum struct {
	Count         uint64
	Awarded, Paid record.Amount
	Tokens        record.Tokens
	Asked, Ended  Span
}

// Add takes in some more results.
func (s *Sum) Add(more *Sum) {
	if s.Count == 0 {
		*s = *more
		return
	}
	s.Count, s.Awarded, s.Paid = s.Count+more.Count, s.Awarded.Plus(more.Awarded), s.Paid.Plus(more.Paid)
	s.Tokens = s.Tokens.Plus(more.Tokens)
	s.Asked, s.Ended = s.Asked.join(more.Asked), s.Ended.join(more.Ended)
}

// A Span has the first and the last of some moments, in Unix milliseconds.
type Span struct{ First, Last int64 }

func (s Span) join(t Span) Span { return Span{min(s.First, t.First), max(s.Last, t.Last)} }

// Facts are all that the index takes from one result.
type Facts struct {
	Seq uint64

	class            Class
	holdersKey       string // its idempotency key, if a holder asked it
	awarded, paid    int64
	tokens           record.Tokens
	askedAt, endedAt int64
}

// FactsOf runs for every result as it ends, and allocates nothing.
func FactsOf(seq uint64, r *record.Result) Facts {
	f := Facts{Seq: seq, awarded: r.Award, paid: r.Paid, tokens: r.Tokens, askedAt: r.AskedAt, endedAt: r.EndedAt}
	f.class = Class{
		Owner: r.Owner, Asker: r.Asked.App, Template: r.Bound.Template, Currency: r.Bound.Label.Currency(), Cause: r.Cause,
		Outcome: client.OutcomeUnresolved, Final: r.Final, Inconclusive: client.IsInconclusive(r.Answer), Paid: r.Paid > 0,
	}
	if r.Final {
		f.class.Outcome = client.OutcomeOf(r.Answer, r.Award, r.Paid, r.Note)
	}
	if record.IsHolder(r.Asked.App) {
		f.class.Asker, f.holdersKey = Holders, r.Asked.Key
	}
	return f
}

func (f *Facts) sum() Sum {
	return Sum{1, record.AmountOf(f.awarded), record.AmountOf(f.paid), f.tokens, Span{f.askedAt, f.askedAt}, Span{f.endedAt, f.endedAt}}
}
