package layout_test

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/upgrade/layout"
	"github.com/tallyhall/tallyhall/internal/upgrade/layout/layouttest"
)

type (
	before struct {
		_          struct{} `cbor:",toarray"`
		Paid, Owed int
	}
	tagged struct {
		_     struct{} `cbor:",toarray"`
		Paid  int
		Since int `since:"8"`
		Owed  int
	}
	untagged struct {
		_                 struct{} `cbor:",toarray"`
		Paid, Since, Owed int
	}
	swapped struct {
		_          struct{} `cbor:",toarray"`
		Owed, Paid int
	}

	inner[T any] struct {
		Numbered T `cbor:"1,keyasint"`
	}
	book[T any] struct {
		inner[T]
		ByName map[string]*T
		List   []T
	}
)

func bookOf[T any](entry T) book[T] {
	return book[T]{inner[T]{entry}, map[string]*T{"kessa": &entry}, []T{entry}}
}

func TestOnlyATaggedFieldIsPaddedInWhereverItIs(t *testing.T) {
	stored := record.Encode(bookOf(before{Paid: 1, Owed: 2}))
	if now, err := layout.Rewrite(stored, reflect.TypeFor[book[tagged]]()); !bytes.Equal(now, record.Encode(bookOf(tagged{Paid: 1, Owed: 2}))) {
		t.Errorf("got %x, %v", now, err)
	}
	if err := layout.Decode(stored, new(book[untagged])); err == nil {
		t.Error("it guessed which field is new")
	}
}

func TestADescriptionShowsEveryChangeButATaggedField(t *testing.T) {
	describe := func(v any) string { return layouttest.Describe(map[string]reflect.Type{"book": reflect.TypeOf(v)}) }
	released := describe(book[before]{})
	if describe(book[tagged]{}) != released || describe(book[untagged]{}) == released || describe(book[swapped]{}) == released {
		t.Errorf("the release is described as\n%s", released)
	}
}
