package accounts

import (
	"reflect"
	"testing"

	"github.com/tallyhall/tallyhall/internal/upgrade/layout/layouttest"
)

func TestStoredTypesStillReadFormat7(t *testing.T) {
	types := map[string]reflect.Type{"books": reflect.TypeFor[preamble](), "template": reflect.TypeFor[Template](), "tally": reflect.TypeFor[tally]()}
	for s, rowType := range rowTypes {
		types["a"+string(s)] = rowType
	}
	layouttest.Check(t, "testdata/format7.layout", types)
}
