package accounts

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/rules/ledger"
)

// lossOf returns an answer as its policy's ledger takes it. The error is the contract's, if that leaves an award with no worth at all.
func (b *Books) lossOf(ask *Ask, found contract.Ruled) (_ ledger.Finding, work time.Duration, _ error) {
	return b.lossOn(b.Peek(ask.Contract), ask, found)
}

func (b *Books) lossOn(c *Contract, ask *Ask, found contract.Ruled) (f ledger.Finding, work time.Duration, failure error) {
	if !found.Pays() || found.Began == (contract.Span{}) {
		return f, 0, nil
	}
	present, err := b.presentCase(c, ask, found)
	if err != nil {
		return f, 0, err
	}
	began := found.Began
	began.Last = max(min(began.Last, present.LastBeginningBy(b.begunBy(ask))), began.First)
	f = ledger.Finding{Lo: began.First, Hi: began.Last, Values: map[int]ledger.Value{}, Judges: c.judges(ask)}
	if began != found.Began { // A day may be announced before its loss begins. A longer span must not hold up the losses of weeks to come.
		dayOver := present.LastBeginningBy(contract.DayOverEverywhere(b.seen(ask)).Add(-time.Second))
		f.RunsOn = max(min(found.Began.Last, dayOver)-f.Hi, 0)
	}
	for i, ruling := range present.ByVersion(found, began) {
		if worth, err := present.Worth(ruling, found.Shown); err != nil {
			failure = cmp.Or(failure, err)
		} else {
			f.Values[ruling.Terms] = ledger.Value{Award: ruling.Award, Worth: worth}
		}
		if i > 0 { // The first is in the question's price.
			work += present.Template().Work.Settle
		}
	}
	if len(f.Values) == 0 {
		return f, work, failure
	}
	throughout, more := b.acrossKeep(c, ask, present, found.Shown, f)
	f.Throughout = throughout
	return f, work + more, nil
}

func (b *Books) seen(ask *Ask) time.Time { return time.UnixMilli(cmp.Or(ask.Seen, b.Now.Unix)) }

// begunBy returns the moment by which a loss is taken to have begun, to choose its terms. That is when
// it was seen reported. An adjuster's answer is judged as of its claim, so there it is when that was made.
func (b *Books) begunBy(ask *Ask) time.Time {
	if ask.IsAdjusted {
		_, unix := ask.judged()
		return time.UnixMilli(unix)
	}
	return b.seen(ask)
}

// presentCase returns a question's case with the changes that have been made since it was asked, if its incident may have begun after those.
func (b *Books) presentCase(c *Contract, ask *Ask, found contract.Ruled) (*contract.Case, error) {
	if found.Began.First == found.Began.Last || ask.Version == 0 {
		return ask.Case, nil
	}
	present := *ask
	present.Version, present.Edition.Until = len(c.History), c.editionOf(ask).Until
	if present.Version == ask.Version && present.Edition == ask.Edition {
		return ask.Case, nil
	}
	return c.Case(ask.Case.Template(), &present)
}

// judges returns the [ledger.Finding.Judges] of a question's edition.
func (c *Contract) judges(ask *Ask) func(lo, hi int64) bool {
	if len(c.Moves) == 0 {
		return nil
	}
	own := &Ask{Edition: ask.Edition, Case: ask.Case} // To keep the ask itself would put that of every claim on the heap.
	edition := c.editionOf(ask)
	before := func(began, unix int64) bool { return own.Case.BeganBefore(began, time.UnixMilli(unix)) }
	return func(lo, hi int64) bool {
		return (edition.From == 0 || !before(lo, edition.From)) && (edition.Until == 0 || before(hi, edition.Until)) && !c.isAfterKeep(own, lo)
	}
}

// Rule returns the ruling that a result shows: the greatest that can count, by what its policy has settled so far.
func (b *Books) Rule(ask *Ask, found contract.Ruled) contract.Ruling {
	if found.Earlier == nil && found.Each == nil {
		return found.Ruling
	}
	f, _, _ := b.lossOf(ask, found) // Terms that fail count for nothing.
	return rulingFor(b.ledgerOf(b.Peek(ask.Contract)).EntriesOf(f), found)
}

// rulingFor returns the ruling behind the greatest of an answer's entries. Of two that are level, it takes the earlier terms.
func rulingFor(entries []ledger.Entry, found contract.Ruled) contract.Ruling {
	if len(entries) == 0 {
		return found.Ruling
	}
	greatest := slices.MaxFunc(entries, func(x, y ledger.Entry) int {
		return cmp.Or(cmp.Compare(x.Value.Award, y.Value.Award), cmp.Compare(y.First, x.First))
	})
	for _, r := range slices.Concat([]contract.Ruling{found.Ruling}, found.Earlier, found.Each) {
		if r.Award == greatest.Value.Award && greatest.First <= r.Terms && r.Terms <= greatest.Last {
			return r
		}
	}
	// No count has seen the terms that give the least, and those award no more than some that it has seen.
	if i := slices.IndexFunc(found.Each, func(r contract.Ruling) bool { return r.Award >= greatest.Value.Award }); i >= 0 && found.Ruling.Award < greatest.Value.Award {
		return found.Each[i]
	}
	return found.Ruling
}
