package accounts

import (
	"fmt"
	"reflect"

	"github.com/fxamacker/cbor/v2"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/rules/ledger"
	"github.com/tallyhall/tallyhall/internal/spending"
	"github.com/tallyhall/tallyhall/internal/upgrade/layout"
	"github.com/tallyhall/tallyhall/internal/upgrade/stream"
)

// The books of format 7 are taken over whole. TestStoredTypesStillReadFormat7 holds today's types to that format's layouts.

// rowTypes has the sections of format 7 whose rows are structs. The rows of any other are kept byte for byte.
var rowTypes = map[section]reflect.Type{
	sharesSection:      reflect.TypeFor[[]spending.Share](),
	editionNewsSection: reflect.TypeFor[editionNews](),
	modelSection:       reflect.TypeFor[Declaration](),
	askBackSection:     reflect.TypeFor[lookBack](),
	contractSection:    reflect.TypeFor[Contract](),
	standingSection:    reflect.TypeFor[standing](),
	findingSection:     reflect.TypeFor[finding](),
	stormSection:       reflect.TypeFor[ledger.Storm](),
	unresolvedSection:  reflect.TypeFor[Unresolved](),
	provisionalSection: reflect.TypeFor[provisional](),
	memberSection:      reflect.TypeFor[member](),
	refusedSection:     reflect.TypeFor[refused](),
	oneOffSection:      reflect.TypeFor[Contract](),
	sweepSection:       reflect.TypeFor[Sweep](),
	topicSection:       reflect.TypeFor[departure](), // unless it is [onTopic]
	subjectSection:     reflect.TypeFor[subject](),
	watchSection:       reflect.TypeFor[watch](),
	timesheetSection:   reflect.TypeFor[spending.Timesheet](),
}

// TakeOver returns the books of format 7, which still lack their rows.
func TakeOver(settings Settings, host Host, kept *stream.KeptBooks) (*Books, error) {
	var p preamble
	var snapshot []byte
	rest := kept.Snapshot
	rewrite := func(into any) error {
		var encoded cbor.RawMessage
		var err error
		if rest, err = record.DecodeFirst(rest, &encoded); err != nil {
			return err
		}
		err = layout.Decode(encoded, into)
		snapshot = record.AppendEncoded(snapshot, into)
		return err
	}
	err := rewrite(&p)
	for i := 0; err == nil && i < p.Templates; i++ {
		err = rewrite(new(Template))
	}
	for i := 0; err == nil && i < p.Recent; i++ {
		err = rewrite(new(tally))
	}
	if err != nil {
		return nil, fmt.Errorf("the books are not in format 7: %w", err)
	}
	b, _, err := Restore(settings, host, snapshot)
	if err != nil {
		return nil, err
	}
	b.KeepAgreed(kept.Agreed)
	return b, nil
}

// KeepAgreed enters in the timesheet how often each validator has agreed, since their standings are to start again from nothing.
func (b *Books) KeepAgreed(agreed []uint64) {
	b.Timesheet = *b.Timesheet.With(agreed)
	b.Timesheet.Before = make([]uint64, len(agreed))
}

// IsRow reports whether a key on the shelf is one of the books'.
func IsRow(key []byte) bool { return key[0] == 'a' }

func (b *Books) carryRow(row *stream.KeptRow) (err error) {
	s, value := section(row.Key[1]), row.Value
	if t := rowTypes[s]; t != nil && (s != topicSection || string(value) != string(onTopic)) {
		if value, err = layout.Rewrite(value, t); err != nil {
			return fmt.Errorf("the row %q: %w", row.Key, err)
		}
	}
	b.host.Shelf.Put(row.Key, value)
	return nil
}

// carryPolicy has today's rules look at a policy of format 7, once all rows are there.
func (b *Books) carryPolicy(id string) error {
	c := b.Contract(id)
	if _, err := b.Template(c.Template).parsed.Rebind(c.Params(len(c.History) - 1)); err != nil {
		return fmt.Errorf("policy %s: %w", id, err)
	}
	b.noteOutdated(c, c.Outdated)
	b.store(c)
	b.awaitMoments(c)
	return nil
}
