package legacy

import (
	"reflect"
	"slices"

	"github.com/tallyhall/tallyhall/internal/record"
)

// Decode reads a value of any format. A field that is tagged `since` came with that format, and is left zero if the value is older.
func Decode(encoded []byte, v any) error {
	if record.Decode(encoded, v) == nil {
		return nil
	}
	var plain any
	if err := record.Decode(encoded, &plain); err != nil {
		return err
	}
	return record.Decode(record.Encode(pad(plain, reflect.TypeOf(v).Elem())), v)
}

// padded has [Decode] reach a value within a map, or within a struct that embeds another.
type padded[T any] struct{ is T }

func (p *padded[T]) UnmarshalCBOR(encoded []byte) error { return Decode(encoded, &p.is) }

// pad gives each struct in a decoded value the fields that a later format added to its type. All of those came with one format.
func pad(v any, t reflect.Type) any {
	list, isList := v.([]any)
	switch {
	case !isList:
		return v
	case t.Kind() == reflect.Pointer:
		return pad(v, t.Elem())
	case t.Kind() == reflect.Slice || t.Kind() == reflect.Array:
		for i := range list {
			list[i] = pad(list[i], t.Elem())
		}
		return list
	case t.Kind() != reflect.Struct:
		return v // It is of other rules, and will not decode.
	}
	fields := slices.DeleteFunc(slices.Collect(t.Fields()), func(f reflect.StructField) bool { return !f.IsExported() || f.Tag.Get("cbor") == "-" })
	short := len(list) < len(fields)
	for i, field := range fields {
		if short && field.Tag.Get("since") != "" && i <= len(list) {
			list = slices.Insert(list, i, nil)
		} else if i < len(list) {
			list[i] = pad(list[i], field.Type)
		}
	}
	return list
}
