package strictjson

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// CheckNames refuses a member that is repeated, or that Go would take for a field of v though it is in another case.
// That includes "ſources" for "sources". It does not look into a value that v keeps as text, or that decodes itself.
func CheckNames(data []byte, v any) error {
	decoder := jsontext.NewDecoder(bytes.NewBuffer(data), jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	return (&walk{Decoder: decoder}).value(reflect.TypeOf(v))
}

// A walk goes through a document beside the type that it is decoded into.
type walk struct {
	*jsontext.Decoder
	fields map[reflect.Type][]field // of the structs that it has met
}

type field struct {
	name string
	of   reflect.Type
}

func (w *walk) value(t reflect.Type) error {
	for t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	next, kind := w.PeekKind(), t.Kind()
	isObject := next == '{' && (kind == reflect.Struct || kind == reflect.Map)
	isList := next == '[' && (kind == reflect.Slice || kind == reflect.Array)
	if !isObject && !isList || reflect.PointerTo(t).Implements(reflect.TypeFor[json.Unmarshaler]()) {
		return w.SkipValue()
	}
	_, err := w.ReadToken()
	if isObject && err == nil {
		err = w.members(t)
	}
	for isList && err == nil && w.PeekKind() != ']' {
		err = w.value(t.Elem())
	}
	if err == nil {
		_, err = w.ReadToken()
	}
	return err
}

func (w *walk) members(t reflect.Type) error {
	for seen := map[string]bool{}; w.PeekKind() != '}'; {
		token, err := w.ReadToken()
		if err != nil {
			return err
		}
		name := token.String()
		if seen[name] {
			return givenTwice(name)
		}
		seen[name] = true
		member, err := w.typeOf(t, name)
		if err == nil {
			err = w.value(member)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// typeOf returns the type of one member of a map or a struct.
func (w *walk) typeOf(t reflect.Type, name string) (reflect.Type, error) {
	if t.Kind() == reflect.Map {
		return t.Elem(), nil
	}
	fields := w.fieldsOf(t)
	if i := slices.IndexFunc(fields, func(f field) bool { return f.name == name }); i >= 0 {
		return fields[i].of, nil
	}
	if i := slices.IndexFunc(fields, func(f field) bool { return strings.EqualFold(f.name, name) }); i >= 0 {
		return nil, fmt.Errorf("the member %q is in the wrong case; write %q", name, fields[i].name)
	}
	return reflect.TypeFor[any](), nil
}

// fieldsOf returns those that JSON fills.
func (w *walk) fieldsOf(t reflect.Type) []field {
	fields, isKnown := w.fields[t]
	if isKnown {
		return fields
	}
	for _, f := range reflect.VisibleFields(t) {
		name, _, _ := strings.Cut(f.Tag.Get("json"), ",")
		if f.IsExported() && name != "-" && (name != "" || !f.Anonymous) {
			fields = append(fields, field{cmp.Or(name, f.Name), f.Type})
		}
	}
	if w.fields == nil {
		w.fields = map[reflect.Type][]field{}
	}
	w.fields[t] = fields
	return fields
}
