// Package layout reads a stored value into a type that has gained fields since the value was written.
package layout

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"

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

// Rewrite returns an older value as its type is encoded today.
func Rewrite(encoded []byte, t reflect.Type) ([]byte, error) {
	value := reflect.New(t).Interface()
	if err := Decode(encoded, value); err != nil {
		return nil, err
	}
	return record.Encode(value), nil
}

// pad gives each struct in a decoded value the fields that a later format added to its type. All of those came with one format.
func pad(v any, t reflect.Type) any {
	if t.Kind() == reflect.Pointer {
		return pad(v, t.Elem())
	}
	switch v := v.(type) {
	case []any:
		return padList(v, t)
	case map[any]any:
		for key, value := range v {
			if member := memberOf(t, key); member != nil {
				v[key] = pad(value, member)
			}
		}
	}
	return v
}

func padList(list []any, t reflect.Type) []any {
	if t.Kind() == reflect.Slice || t.Kind() == reflect.Array {
		for i := range list {
			list[i] = pad(list[i], t.Elem())
		}
		return list
	}
	fields := Fields(t)
	short := len(list) < len(fields)
	for i, field := range fields {
		if short && IsLater(field) && i <= len(list) {
			list = slices.Insert(list, i, nil)
		} else if i < len(list) {
			list[i] = pad(list[i], field.Type)
		}
	}
	return list
}

// memberOf returns the type of what a map or a struct has under a key, or nil.
func memberOf(t reflect.Type, key any) reflect.Type {
	if t.Kind() == reflect.Map {
		return t.Elem()
	}
	for _, field := range Fields(t) {
		if name, _, _ := strings.Cut(cmp.Or(field.Tag.Get("cbor"), field.Tag.Get("json")), ","); cmp.Or(name, field.Name) == fmt.Sprint(key) {
			return field.Type
		}
	}
	return nil
}

// Fields returns those that a struct is encoded with, in order. Any other type has none.
func Fields(t reflect.Type) (fields []reflect.StructField) {
	if t.Kind() != reflect.Struct {
		return nil
	}
	for field := range t.Fields() {
		switch tag := cmp.Or(field.Tag.Get("cbor"), field.Tag.Get("json")); {
		case tag == "-":
		case field.Anonymous && tag == "" && field.Type.Kind() == reflect.Struct:
			fields = append(fields, Fields(field.Type)...)
		case field.IsExported():
			fields = append(fields, field)
		}
	}
	return fields
}

// IsLater reports whether a field came with a later format than its struct.
func IsLater(field reflect.StructField) bool { return field.Tag.Get("since") != "" }
