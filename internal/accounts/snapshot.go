package accounts

import (
	"fmt"
	"iter"

	"github.com/tallyhall/tallyhall/internal/record"
)

// pieceBytes is about how large a piece of a snapshot is.
const pieceBytes = 1 << 20

// A preamble starts a snapshot. The templates, the rows of its own shelf and the recent contracts follow it.
type preamble struct {
	State                      state
	Templates, Shelved, Recent int
}

// Freeze returns the snapshot of this moment, in pieces. Every node gets the
// same bytes at the same height. It only copies what could change: all
// is encoded as the pieces are read, which may run beside later blocks.
func (b *Books) Freeze() iter.Seq[[]byte] {
	published, tallies, shelved := b.templates.all, b.recent.tallies(), newTable()
	if b.ownShelf != nil {
		shelved.tree = b.ownShelf.tree.Clone()
	}
	first := record.Encode(preamble{b.state, len(published), shelved.tree.Len(), len(tallies)})
	return func(yield func([]byte) bool) {
		_ = yield(first) && record.EncodeEach(published, yield) && shelved.encode(yield) && record.EncodeEach(tallies, yield)
	}
}

func (t *table) encode(yield func([]byte) bool) bool {
	var piece, encoded []byte
	for key, value := range t.From(nil) {
		encoded = record.AppendEncoded(encoded[:0], &row{Key: key, Value: value})
		if len(piece)+len(encoded) > pieceBytes {
			if !yield(piece) {
				return false
			}
			piece = make([]byte, 0, pieceBytes)
		}
		piece = append(piece, encoded...)
	}
	return piece == nil || yield(piece)
}

func (t *table) decode(snapshot []byte, rows int) (rest []byte, err error) {
	for range rows {
		var r row
		snapshot, err = record.DecodeFirst(snapshot, &r)
		if err != nil {
			return nil, err
		}
		t.Put(r.Key, r.Value)
	}
	return snapshot, nil
}

// Restore returns the books that made a snapshot, given the settings then in force,
// and whatever follows the snapshot. The caller must know it to be genuine.
func Restore(settings Settings, host Host, snapshot []byte) (b *Books, rest []byte, err error) {
	var p preamble
	rest, err = record.DecodeFirst(snapshot, &p)
	if err != nil {
		return nil, nil, fmt.Errorf("decoding the accounts: %w", err)
	}
	if p.Shelved > 0 && host.Shelf != nil {
		return nil, nil, fmt.Errorf("the snapshot holds a shelf of %d rows, and the host has its own", p.Shelved)
	}
	b = New(settings, host)
	b.state = p.State
	for _, c := range b.Carried {
		b.carried[c.Batch] = true
	}
	for range p.Templates {
		rest, err = b.restoreTemplate(rest)
		if err != nil {
			return nil, nil, fmt.Errorf("restoring a template: %w", err)
		}
	}
	rest, err = b.ownShelf.decode(rest, p.Shelved)
	if err == nil {
		rest, err = b.recent.restore(rest, p.Recent)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("restoring the contracts: %w", err)
	}
	return b, rest, nil
}

func (b *Books) restoreTemplate(snapshot []byte) (rest []byte, err error) {
	var stored Template
	rest, err = record.DecodeFirst(snapshot, &stored)
	if err != nil {
		return nil, err
	}
	parsed, err := b.host.Parse(stored.Source)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", stored.Name, err)
	}
	b.templates.add(newTemplate(stored.Owner, stored.Source, parsed))
	return rest, nil
}
