package kernel

import (
	"fmt"
	"reflect"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/upgrade/layout"
	"github.com/tallyhall/tallyhall/internal/upgrade/stream"
)

// The open questions of format 7, and what its policies remember, are read with today's types.
// TestStoredTypesStillReadFormat7 holds those to that format's layouts.

// memoryTypes has the tables of a policy's memory whose rows are structs. The rows of any other are kept byte for byte.
var memoryTypes = map[string]reflect.Type{
	recalledTable: reflect.TypeFor[[]Recalled](),
	archiveTable:  reflect.TypeFor[Recalled](),
	verdictsTable: reflect.TypeFor[[]verdict](),
}

// CarryRow takes one of what a policy remembers.
func (k *Kernel) CarryRow(row *stream.KeptRow) (err error) {
	value := row.Value
	if t := memoryTypes[string(row.Key[:len(recalledTable)])]; t != nil {
		if value, err = layout.Rewrite(value, t); err != nil {
			return fmt.Errorf("the row %q: %w", row.Key, err)
		}
	}
	k.host.Shelf.Put(row.Key, value)
	return nil
}

// CarryQuestion is [Kernel.LoadQuestion] for one of format 7. The books must have been taken over.
func (k *Kernel) CarryQuestion(kept *stream.KeptQuestion) error {
	q := new(Question)
	if err := q.state.decodeKept(kept); err != nil {
		return err
	}
	s, r := &q.state, &q.state.Record
	if _, err := k.host.Books.TryCase(r); err != nil {
		return err
	}
	if kept.Record != nil {
		k.host.Books.Unload(r, s.Size)
	}
	k.breakOff(q)
	k.shelveCarried(q, new(sweep)) // One may have been under way.
	return nil
}

func (s *questionState) decodeKept(kept *stream.KeptQuestion) error {
	if err := layout.Decode(kept.State, s); err != nil {
		return err
	}
	if kept.Record != nil {
		r, err := certificate.Decode(kept.Record)
		if err != nil {
			return err
		}
		s.Record = *r
	}
	if kept.Seen == nil || s.Record.Stage() == 0 {
		return nil
	}
	s.Seen = nil // Those of its hearing include them.
	return layout.Decode(kept.Seen, &s.Seen)
}
