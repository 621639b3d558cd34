package legacy

import (
	"hash/crc32"
	"os"
	"reflect"
	"testing"

	"github.com/tallyhall/tallyhall/internal/upgrade/layout"
	"github.com/tallyhall/tallyhall/internal/upgrade/stream"
)

// The release of rules 4 encoded each sample from its own type, with every field filled in from the field's name.
// So a layout that lacks a field does not decode, and one that has two in the wrong order gets the wrong values.
func TestTheLayoutsOfFormat6AreThoseOfItsRelease(t *testing.T) {
	layouts := map[string]any{
		"contract": new(contract6), "event": new(event6), "member": new(member6), "subject": new(subject6), "watch": new(watch5),
		"question": new(openQuestion6), "recalled": new(stream.Recalled), "verdict": new(stream.Verdict),
	}
	for name, into := range layouts {
		sample, err := os.ReadFile("testdata/format6/" + name + ".cbor")
		if err == nil {
			err = layout.Decode(sample, into)
		}
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		checkFilled(t, name, "", reflect.ValueOf(into))
	}
}

// checkFilled holds a value to its field's name. A string is that name, and a number or a flag comes from its checksum.
func checkFilled(t *testing.T, path, name string, v reflect.Value) {
	number, holds := crc32.ChecksumIEEE([]byte(name))%100+1, true
	switch kind := v.Kind(); {
	case kind == reflect.Pointer:
		checkFilled(t, path, name, v.Elem())
	case kind == reflect.Struct:
		for field, value := range v.Fields() {
			if field.Name == "is" { // It is padded.
				checkFilled(t, path, name, value)
			} else if field.IsExported() || field.Anonymous {
				checkFilled(t, path+"."+field.Name, nameInRelease(field), value)
			}
		}
	case v.Type() == reflect.TypeFor[[2]int64](): // It was a span.
		checkFilled(t, path, "First", v.Index(0))
		checkFilled(t, path, "Last", v.Index(1))
	case kind == reflect.Slice || kind == reflect.Array:
		if name != "Seats" { // Those are packed, and the sample has none.
			checkFilled(t, path, name, v.Index(0))
		}
	case kind == reflect.String:
		holds = v.String() == name
	case kind == reflect.Bool:
		holds = v.Bool() == (number%2 == 1)
	case v.CanInt():
		holds = v.Int() == int64(number)
	default:
		holds = v.Uint() == uint64(number)
	}
	if !holds {
		t.Errorf("%s has %v, which is another field's", path, v)
	}
}

func nameInRelease(field reflect.StructField) string {
	if field.Name == "Text" && field.Type.Kind() == reflect.String {
		return "Passage"
	}
	return field.Name
}
