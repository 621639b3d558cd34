package selector

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"reflect"
	"slices"

	"github.com/tallyhall/tallyhall/internal/web/bound"
)

// A datum is a value of JSON, or a table, a row or a cell of CSV.
type datum struct{ any }

func decodeJSON(body []byte) (node, error) {
	if err := bound.JSON(body); err != nil {
		return nil, err
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.UseNumber()
	root, err := DecodeValue(decoder)
	if err != nil {
		return nil, fmt.Errorf("decode JSON: %w", err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return nil, errors.New("decode JSON: it goes on after its first value, but not with a row on each line")
	}
	return datum{root}, nil
}

// DecodeValue refuses an object that gives one name two values, of which Decode would keep the last.
func DecodeValue(decoder *json.Decoder) (any, error) {
	opening, err := decoder.Token()
	if _, isCompound := opening.(json.Delim); !isCompound {
		return opening, err
	}
	parts := []any{} // of an object, each name and then its value
	for decoder.More() {
		part, err := DecodeValue(decoder)
		if err != nil {
			return nil, err
		}
		parts = append(parts, part)
	}
	if _, err := decoder.Token(); err != nil || opening == json.Delim('[') {
		return parts, err
	}
	members := make(map[string]any, len(parts)/2)
	for member := range slices.Chunk(parts, 2) {
		name := member[0].(string)
		if earlier, isRepeated := members[name]; isRepeated && !reflect.DeepEqual(earlier, member[1]) {
			return nil, otherForm("an object has two values for %.40q", name)
		}
		members[name] = member[1]
	}
	return members, nil
}

func (d datum) value(*walk) any { return d.any }

func (d datum) step(s step, w *walk) (found []node, err error) {
	items, isList := d.any.([]any)
	members, isObject := d.any.(map[string]any)
	switch {
	case s.kind == byName && isObject:
		member, isThere := members[s.name]
		if !isThere {
			return nil, w.absent(s.name, slices.Sorted(maps.Keys(members)))
		}
		items = []any{member}
	case s.kind == byName && d.any == nil:
		return nil, w.absent(s.name, nil)
	case s.kind == byName:
		return nil, otherForm("%s stands where an object with %s is expected", w.sketch(d.any), s.name)
	case s.kind == each && isObject:
		items = membersOf(members)
	case !isList:
		return nil, otherForm("%s stands where a list is expected", w.sketch(d.any))
	case s.kind == byIndex:
		items, err = itemAt(items, s.index)
	}
	for _, item := range items {
		found = append(found, datum{item})
	}
	return found, err
}

// membersOf returns an object's members in the order of their names.
func membersOf(object map[string]any) (members []any) {
	for _, name := range slices.Sorted(maps.Keys(object)) {
		members = append(members, object[name])
	}
	return members
}
