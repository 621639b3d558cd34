package record

import (
	"bytes"
	"encoding"
	"encoding/binary"
	"math"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unsafe"

	"github.com/fxamacker/cbor/v2"
)

// An appender adds the CBOR of the value at an address.
//
// Every node encodes every result, record and checkpoint, and the library walks each value by reflection. So a type
// is looked at once, and compiled to an appender that knows the offsets of its fields. Only plain shapes are compiled.
// All others go to the library, wherever in a value they are.
//
// Invariant: an appender writes the very bytes that the library would. It only reads, and only a value of its own type.
type appender func(to []byte, at unsafe.Pointer) []byte

// CBOR's major types, and its simple values.
const (
	cborUint, cborNegative, cborBytes, cborText, cborArray, cborMap = 0x00, 0x20, 0x40, 0x60, 0x80, 0xa0

	cborFalse, cborTrue, cborNull = 0xf4, 0xf5, 0xf6
)

var appenders sync.Map // by type

func appenderOf(t reflect.Type) appender {
	compiled, known := appenders.Load(t)
	if !known {
		compiled, _ = appenders.LoadOrStore(t, compile(t, nil))
	}
	return compiled.(appender)
}

// compile is told which types t lies within, since one that holds itself would have no end.
func compile(t reflect.Type, within []reflect.Type) appender {
	switch reflect.New(t).Interface().(type) {
	case *Binding:
		fields := compile(reflect.TypeFor[unlabelled](), nil)
		return func(to []byte, at unsafe.Pointer) []byte { return (*Binding)(at).Label.extend(fields(to, at), len(to)) }
	case *Encoded:
		return func(to []byte, at unsafe.Pointer) []byte { return append(to, *(*Encoded)(at)...) }
	case cbor.Marshaler:
		return byLibrary(t)
	case Packer:
		return packed(t)
	case encoding.BinaryMarshaler:
		return byLibrary(t)
	}
	if slices.Contains(within, t) {
		return byLibrary(t)
	}
	within = append(slices.Clip(within), t)
	switch t.Kind() {
	case reflect.Pointer:
		return pointerTo(compile(t.Elem(), within))
	case reflect.Array:
		items, count := itemsOf(t.Elem(), within), t.Len()
		return func(to []byte, at unsafe.Pointer) []byte { return items(to, at, count) }
	case reflect.Slice:
		return sliceOf(itemsOf(t.Elem(), within))
	case reflect.Struct:
		return structOf(t, within)
	}
	if scalar := scalars[t.Kind()]; scalar != nil {
		return scalar
	}
	return byLibrary(t)
}

var scalars = map[reflect.Kind]appender{
	reflect.Uint: unsigned[uint], reflect.Uint8: unsigned[uint8], reflect.Uint16: unsigned[uint16], reflect.Uint32: unsigned[uint32], reflect.Uint64: unsigned[uint64],
	reflect.Int: integer[int], reflect.Int8: integer[int8], reflect.Int16: integer[int16], reflect.Int32: integer[int32], reflect.Int64: integer[int64],
	reflect.Bool: func(to []byte, at unsafe.Pointer) []byte {
		if *(*bool)(at) {
			return append(to, cborTrue)
		}
		return append(to, cborFalse)
	},
	reflect.String: func(to []byte, at unsafe.Pointer) []byte {
		text := *(*string)(at)
		return append(cborHead(to, cborText, uint64(len(text))), text...)
	},
}

func cborHead(to []byte, major byte, n uint64) []byte {
	const follows = 24 // and the next three: the number is in the next 1, 2, 4 or 8 bytes
	switch {
	case n < follows:
		return append(to, major|byte(n))
	case n <= math.MaxUint8:
		return append(to, major|follows, byte(n))
	case n <= math.MaxUint16:
		return binary.BigEndian.AppendUint16(append(to, major|(follows+1)), uint16(n))
	case n <= math.MaxUint32:
		return binary.BigEndian.AppendUint32(append(to, major|(follows+2)), uint32(n))
	}
	return binary.BigEndian.AppendUint64(append(to, major|(follows+3)), n)
}

func unsigned[N uint | uint8 | uint16 | uint32 | uint64](to []byte, at unsafe.Pointer) []byte {
	return cborHead(to, cborUint, uint64(*(*N)(at)))
}

func integer[N int | int8 | int16 | int32 | int64](to []byte, at unsafe.Pointer) []byte {
	n := int64(*(*N)(at))
	if n < 0 {
		return cborHead(to, cborNegative, uint64(^n))
	}
	return cborHead(to, cborUint, uint64(n))
}

func byLibrary(t reflect.Type) appender {
	return func(to []byte, at unsafe.Pointer) []byte {
		buffer := bytes.NewBuffer(to)
		return must(buffer, encoder.MarshalToBuffer(reflect.NewAt(t, at).Interface(), buffer)).Bytes()
	}
}

// A Packer is encoded as bytes of its own making. AppendPacked must add what MarshalBinary returns.
type Packer interface {
	encoding.BinaryMarshaler
	AppendPacked(to []byte) []byte
}

func packed(t reflect.Type) appender {
	return func(to []byte, at unsafe.Pointer) []byte {
		var head [9]byte
		whole := reflect.NewAt(t, at).Interface().(Packer).AppendPacked(to)
		return slices.Insert(whole, len(to), cborHead(head[:0], cborBytes, uint64(len(whole)-len(to)))...)
	}
}

func pointerTo(target appender) appender {
	return func(to []byte, at unsafe.Pointer) []byte {
		if pointer := *(*unsafe.Pointer)(at); pointer != nil {
			return target(to, pointer)
		}
		return append(to, cborNull)
	}
}

type itemsAppender func(to []byte, first unsafe.Pointer, count int) []byte

func itemsOf(t reflect.Type, within []reflect.Type) itemsAppender {
	if t.Kind() == reflect.Uint8 {
		return func(to []byte, first unsafe.Pointer, count int) []byte {
			return append(cborHead(to, cborBytes, uint64(count)), unsafe.Slice((*byte)(first), count)...)
		}
	}
	item, size := compile(t, within), int(t.Size())
	return func(to []byte, first unsafe.Pointer, count int) []byte {
		to = cborHead(to, cborArray, uint64(count))
		for i := range count {
			to = item(to, unsafe.Add(first, i*size))
		}
		return to
	}
}

func sliceOf(items itemsAppender) appender {
	return func(to []byte, at unsafe.Pointer) []byte {
		if header := *(*[]byte)(at); header != nil { // All slices have the same.
			return items(to, unsafe.Pointer(unsafe.SliceData(header)), len(header))
		}
		return append(to, cborNull)
	}
}

type compiledField struct {
	offset uintptr
	value  appender
	key    []byte                       // in a map
	empty  func(at unsafe.Pointer) bool // likewise
}

// structOf compiles a struct that is tagged toarray, or whose fields all have keys that [mapKey] knows.
func structOf(t reflect.Type, within []reflect.Type) appender {
	marker, _ := t.FieldByName("_")
	isArray := marker.Tag.Get("cbor") == ",toarray"
	var fields []compiledField
	for f := range t.Fields() {
		tag := f.Tag.Get("cbor")
		if tag == "" {
			tag = f.Tag.Get("json")
		}
		if f.Anonymous {
			return byLibrary(t)
		} else if !f.IsExported() || tag == "-" {
			continue
		}
		field := compiledField{offset: f.Offset, value: compile(f.Type, within)}
		field.key, field.empty = mapKey(f, tag)
		if !isArray && field.empty == nil {
			return byLibrary(t)
		}
		fields = append(fields, field)
	}
	switch {
	case isArray:
		return asArray(fields)
	case fields == nil:
		return byLibrary(t) // It knows some types, such as big numbers, by their names.
	}
	return asMap(fields)
}

// mapKey knows a field with no tag, or with omitempty, keyasint or both. For any other, empty is nil.
func mapKey(f reflect.StructField, tag string) (key []byte, empty func(at unsafe.Pointer) bool) {
	name := append(cborHead(nil, cborText, uint64(len(f.Name))), f.Name...)
	switch tag {
	case "":
		return name, neverEmpty
	case ",omitempty":
		return name, emptiness(f.Type)
	}
	tag, omitted := strings.CutSuffix(tag, ",omitempty")
	digits, numbered := strings.CutSuffix(tag, ",keyasint")
	number, err := strconv.ParseUint(digits, 10, 32)
	if !numbered || err != nil {
		return nil, nil
	} else if !omitted {
		return cborHead(nil, cborUint, number), neverEmpty
	}
	return cborHead(nil, cborUint, number), emptiness(f.Type)
}

func neverEmpty(unsafe.Pointer) bool { return false }

func asArray(fields []compiledField) appender {
	return func(to []byte, at unsafe.Pointer) []byte {
		to = cborHead(to, cborArray, uint64(len(fields)))
		for i := range fields {
			to = fields[i].value(to, unsafe.Add(at, fields[i].offset))
		}
		return to
	}
}

func asMap(fields []compiledField) appender {
	slices.SortFunc(fields, func(a, b compiledField) int { return bytes.Compare(a.key, b.key) })
	return func(to []byte, at unsafe.Pointer) []byte {
		var present uint64
		for i := range fields {
			if !fields[i].empty(unsafe.Add(at, fields[i].offset)) {
				present++
			}
		}
		to = cborHead(to, cborMap, present)
		for i := range fields {
			if f := &fields[i]; !f.empty(unsafe.Add(at, f.offset)) {
				to = f.value(append(to, f.key...), unsafe.Add(at, f.offset))
			}
		}
		return to
	}
}

// emptiness returns the test by which omitempty leaves out a field, or nil if only the library knows it.
func emptiness(t reflect.Type) func(at unsafe.Pointer) bool {
	if t.PkgPath() != "" { // It may have methods that the library heeds.
		return nil
	}
	switch t.Kind() {
	case reflect.Slice:
		return func(at unsafe.Pointer) bool { return len(*(*[]byte)(at)) == 0 } // All slices have the same header.
	case reflect.String:
		return isZero[string]
	case reflect.Bool:
		return isZero[bool]
	case reflect.Int:
		return isZero[int]
	case reflect.Int64, reflect.Uint64:
		return isZero[uint64]
	case reflect.Pointer:
		return isZero[unsafe.Pointer]
	}
	return nil
}

func isZero[T comparable](at unsafe.Pointer) bool {
	var zero T
	return *(*T)(at) == zero
}
