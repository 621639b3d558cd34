package kernel

import (
	"maps"
	"reflect"
	"testing"

	"github.com/tallyhall/tallyhall/internal/upgrade/layout/layouttest"
)

// A question's state holds its record, so this covers the sealed records of rules 5 too.
func TestStoredTypesStillReadFormat7(t *testing.T) {
	types := maps.Clone(memoryTypes)
	types["question"] = reflect.TypeFor[questionState]()
	layouttest.Check(t, "testdata/format7.layout", types)
}
