// Package layouttest holds stored types to the layouts that a release gave them.
package layouttest

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/internal/upgrade/layout"
)

// Check fails unless the types are as a file describes them, but for fields that are tagged `since`. The file is what [Describe] gave at the release.
func Check(t *testing.T, file string, types map[string]reflect.Type) {
	t.Helper()
	released, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	was, is := strings.Split(string(released), "\n"), strings.Split(Describe(types), "\n")
	for i := range min(len(was), len(is)) { // Both end with an empty line, so they differ in one that both have.
		if was[i] != is[i] {
			t.Fatalf("An upgrade would misread what the release stored. Where line %d of %s has\n\t%s\nthe types now have\n\t%s\n"+
				"Tag a new field `since`, and have the upgrade fill it in unless zero is right. For any other change, the upgrade needs a copy of the old type.", i+1, file, was[i], is[i])
		}
	}
}

// Describe has a line for each field of each type, at any depth. It names no type, so those can be renamed.
func Describe(types map[string]reflect.Type) string {
	d := &description{seen: map[reflect.Type]string{}}
	for _, name := range slices.Sorted(maps.Keys(types)) {
		d.add(name, "", types[name])
	}
	return d.String()
}

type description struct {
	strings.Builder
	seen map[reflect.Type]string // where each struct was described
}

func (d *description) add(path, shape string, t reflect.Type) {
	switch t.Kind() {
	case reflect.Pointer:
		d.add(path, shape+"*", t.Elem())
	case reflect.Slice:
		d.add(path, shape+"[]", t.Elem())
	case reflect.Array:
		d.add(path, fmt.Sprintf("%s[%d]", shape, t.Len()), t.Elem())
	case reflect.Map:
		d.add(path, fmt.Sprintf("%smap[%s]", shape, t.Key().Kind()), t.Elem())
	case reflect.Struct:
		d.addStruct(path, shape, t)
	default:
		fmt.Fprintf(d, "%s %s%s\n", path, shape, t.Kind())
	}
}

func (d *description) addStruct(path, shape string, t reflect.Type) {
	if first, seen := d.seen[t]; seen {
		fmt.Fprintf(d, "%s %slike %s\n", path, shape, first)
		return
	}
	d.seen[t] = path
	options, _ := t.FieldByName("_")
	fmt.Fprintf(d, "%s %sstruct%s\n", path, shape, options.Tag.Get("cbor"))
	for _, field := range slices.DeleteFunc(layout.Fields(t), layout.IsLater) {
		tag := cmp.Or(field.Tag.Get("cbor"), field.Tag.Get("json"))
		if tag != "" {
			tag += " "
		}
		d.add(path+"."+field.Name, tag, field.Type)
	}
}
