package accounts

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A policy's template and history are always those of its newest edition. Each move keeps the edition that it
// ended, and a question is asked, heard and settled under one edition. All share the state, the limits and the ledger.

// EditionArg names the edition that a question is asked under, from 1. It stands among the args, and so is signed.
const EditionArg = "@edition"

// A Move ended one edition of a policy and began the next.
//
// Invariant: unless the claimant's side has consented to a Replace, an incident that began
// before [Move.Ends] can be claimed under Template and Params, exactly as it could before the move.
type Move struct {
	_        struct{} `cbor:",toarray"`
	At       int64    // when it reached the log, in Unix milliseconds
	From     int64    // the same, or the start of the next day if cover goes by days
	Earlier  record.Earlier
	Template string   // of the edition that it ended
	Params   [][]byte // and those of each revision that there was then
	Later    [][]byte // and of those since: see [Books.passBack]
	Outdated bool     // see [Contract.Outdated]
	Carried  bool     // from rules 3, which asked no consent to leave an edition that needed a move
	Notice   int64    // when the day on which it came is over, if it keeps, or its claimants have notice: see [Contract.calendar]
}

// Ends returns when the edition that it ended takes no more incidents. From the move until then, both editions do.
func (m *Move) Ends() int64 { return max(m.From, m.Notice) }

// passBack gives the params of a policy's last revision to each old edition that lasts into it, as far as that can take them.
// It must not end there instead: a loss that is known only by its day would lie partly outside its cover.
func (b *Books) passBack(v *requestState, c *Contract) *Refusal {
	last := len(c.History) - 1
	r := &c.History[last]
	c.Moves = slices.Clone(c.Moves)
	for i, m := range c.Moves {
		if r.Params == nil || m.Notice <= r.From {
			continue
		}
		template, atMove := b.Template(m.Template), len(m.Params)-1
		own := c.Under(record.Edition{Moves: i}).Params(atMove)
		params := template.parsed.Follow(own, c.Params(atMove), r.Params)
		v.work += time.Duration(contract.Weight(c.Params(atMove))+contract.Weight(r.Params)) * byteWork
		if _, err := v.bind(template, params); err != nil {
			params = own
		}
		if v.work > maxCreateWork && r.Kind != record.Cancel {
			return tooManyChanges
		}
		c.Moves[i].Later = slices.Concat(m.Later, make([][]byte, last-len(m.Params)-len(m.Later)), [][]byte{params})
	}
	return nil
}

// Edition returns the one that followed so many moves, as things stand. An offer reaches only as far back as the edition before it.
func (c *Contract) Edition(moves int) record.Edition {
	e := record.Edition{Moves: moves}
	for _, move := range c.Moves[:moves] {
		switch move.Earlier {
		case record.Keep:
			e.From = move.From
		case record.Replace:
			e.From = 0
		}
	}
	if moves < len(c.Moves) {
		e.Until = c.Moves[moves].Ends()
	}
	return e
}

// editionOf returns a question's edition, as things stand. An adjuster's answer keeps the one that it was given: see [Books.editionForRuling].
func (c *Contract) editionOf(ask *Ask) record.Edition {
	if ask.IsAdjusted {
		return ask.Edition
	}
	return c.Edition(ask.Edition.Moves)
}

// Newest returns the edition that judges an incident which begins now.
func (c *Contract) Newest() record.Edition { return c.Edition(len(c.Moves)) }

// EditionAt returns the newest edition that reaches back to a moment, in Unix milliseconds. That is never one which has been withdrawn.
func (c *Contract) EditionAt(unix int64) record.Edition {
	e := c.Newest()
	for e.From != 0 && e.From > unix {
		e = c.Edition(e.Moves - 1)
	}
	return e
}

// Withdrawn reports whether an edition takes no more questions.
func (c *Contract) Withdrawn(e record.Edition) bool {
	return slices.ContainsFunc(c.Moves[e.Moves:], func(m Move) bool { return m.Earlier == record.Replace })
}

// Under returns the policy as one edition has it, with no cover outside that edition's time. It must not be stored.
func (c *Contract) Under(e record.Edition) *Contract {
	if e == (record.Edition{Moves: len(c.Moves)}) {
		return c
	}
	view := c.copy()
	view.edition = e
	if e.Moves >= len(c.Moves) {
		return &view
	}
	ended := c.Moves[e.Moves]
	view.Template, view.Outdated, view.Moves = ended.Template, ended.Outdated, c.Moves[:e.Moves]
	for i := range view.History {
		view.History[i].Params, view.History[i].terms = nil, nil
	}
	for i, params := range slices.Concat(ended.Params, ended.Later) {
		view.History[i].Params = params
	}
	if e.Until == 0 || e.Until > ended.Ends() {
		view.runOn(len(ended.Params), ended.Ends())
	}
	return &view
}

// runOn is for an edition that goes on past its end, as a ruling's may. It has no params for the revisions that were
// made after its move and begin after that end. Each takes those in force just before it, and not those of a booking that it replaced.
func (c *Contract) runOn(revisionsAtMove int, end int64) {
	for i := revisionsAtMove; i < len(c.History); i++ {
		if r := &c.History[i]; r.From >= end {
			if before := max(c.follows(i, r.From), 0); !bytes.Equal(c.Params(before), c.Params(i)) {
				r.Params = c.Params(before)
			}
		}
	}
}

// within returns the part of a span that an edition judges.
func (s Span) within(e record.Edition) Span {
	if e.From != 0 {
		s.From = max(s.From, e.From)
	}
	if e.Until != 0 {
		s.Until = min(s.Until, e.Until)
	}
	return s
}

// isAfterKeep reports whether an incident surely began after a keep ended a question's edition. With no claimant to give
// notice to, the old edition lasts out the day only for a loss that may have begun before the move.
func (c *Contract) isAfterKeep(ask *Ask, began int64) bool {
	if ask.Edition.Until == 0 {
		return false
	}
	move := c.Moves[ask.Edition.Moves]
	return move.Earlier == record.Keep && len(c.claimants()) == 0 && !ask.Case.BeganBefore(began, time.UnixMilli(move.From))
}

// withEdition returns args that name an edition, from 1.
func withEdition(args []byte, edition int) []byte {
	if len(args) == 0 {
		args = []byte("{}")
	}
	return merge(args, fmt.Appendf(nil, `{%q:%d}`, EditionArg, edition))
}

// editionKey is that of a question which the network asks under an earlier edition, from 1.
func editionKey(key string, edition int) string { return fmt.Sprintf("%s/edition-%d", key, edition) }

// cutEdition returns args without the [EditionArg], and that as JSON if they have one.
func cutEdition(args []byte) (rest, edition []byte) { return record.CutArg(args, EditionArg) }

// editionFor returns the edition that a question's args name, or else the newest.
func (c *Contract) editionFor(args []byte) (record.Edition, *Refusal) {
	_, named := cutEdition(args)
	if named == nil {
		return c.Newest(), nil
	}
	var number int
	if json.Unmarshal(named, &number) != nil || number < 1 || number > len(c.Moves)+1 {
		return record.Edition{}, passing(refusal(Invalid, "args", "%s is a whole number from 1 to %d, as the policy's history shows", EditionArg, len(c.Moves)+1))
	}
	e := c.Edition(number - 1)
	if c.Withdrawn(e) {
		return e, refusal(Invalid, "args", "edition %d has been replaced for all incidents; leave %s out", number, EditionArg)
	}
	return e, nil
}

// badArgs refuses a question's args. Unless they name an edition, a move could bring one that takes them.
func badArgs(args []byte, err error) *Refusal {
	_, named := cutEdition(args)
	r := refusal(Invalid, "args", "%v", err)
	r.passing = named == nil
	return r
}

// passing marks a refusal that a later block might not give.
func passing(r *Refusal) *Refusal {
	r.passing = true
	return r
}
