package dossier

import (
	"bytes"
	"reflect"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/record"
)

// decode reads a record of this version of the rules, or of an older one. Those
// lack the fields that have been added since, which is always at the end of a struct.
func decode(encoded []byte) (q *certificate.Question, older bool, err error) {
	var plain any
	if err := record.Decode(encoded, &plain); err != nil {
		return nil, false, err
	}
	whole := record.Encode(pad(plain, reflect.TypeFor[certificate.Question]()))
	err = record.Decode(whole, &q)
	return q, !bytes.Equal(whole, encoded), err
}

// pad gives each struct in a decoded value all the fields of its type.
func pad(v any, t reflect.Type) any {
	list, isList := v.([]any)
	switch {
	case !isList:
		return v
	case t.Kind() == reflect.Pointer:
		return pad(v, t.Elem())
	case t.Kind() != reflect.Struct:
		for i := range list {
			list[i] = pad(list[i], t.Elem())
		}
		return list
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
