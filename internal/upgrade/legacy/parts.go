package legacy

import (
	"reflect"

	"github.com/fxamacker/cbor/v2"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/upgrade/layout"
)

// padded has [layout.Decode] reach a value within a struct that embeds another.
type padded[T any] struct{ is T }

func (p *padded[T]) UnmarshalCBOR(encoded []byte) error { return layout.Decode(encoded, &p.is) }

// leading reads a struct that was encoded as a list, given only its first few fields.
type leading[T any] struct{ is T }

func (l *leading[T]) UnmarshalCBOR(encoded []byte) error {
	var fields []cbor.RawMessage
	if err := record.Decode(encoded, &fields); err != nil {
		return err
	}
	wanted := len(layout.Fields(reflect.TypeFor[T]()))
	return record.Decode(record.Encode(fields[:min(wanted, len(fields))]), &l.is)
}
