package legacy

import (
	"reflect"

	"github.com/tallyhall/tallyhall/internal/record"
)

// decodePadded also reads a record of version 1 of the rules. That lacks the fields which were added later, always at the end of a struct.
func decodePadded(encoded []byte, q *question) error {
	var plain any
	if err := record.Decode(encoded, &plain); err != nil {
		return err
	}
	return record.Decode(record.Encode(pad(plain, reflect.TypeFor[question]())), q)
}

// pad gives each struct in a decoded value all the fields of its type.
func pad(v any, t reflect.Type) any {
	list, isList := v.([]any)
	switch {
	case !isList || t == reflect.TypeFor[skipped]():
		return v
	case t.Kind() == reflect.Slice || t.Kind() == reflect.Array:
		for i := range list {
			list[i] = pad(list[i], t.Elem())
		}
		return list
	case t.Kind() != reflect.Struct:
		return v // It is of other rules, and will not decode.
	}
	i := 0
	for field := range t.Fields() {
		if !field.IsExported() || field.Tag.Get("cbor") == "-" {
			continue
		}
		if i == len(list) {
			list = append(list, nil)
		}
		list[i] = pad(list[i], field.Type)
		i++
	}
	return list
}
