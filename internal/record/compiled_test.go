package record_test

import (
	"bytes"
	"math/big"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/record"
)

// oddities has each shape that is left to the library, within one that is not.
type oddities struct {
	_        struct{} `cbor:",toarray"`
	Next     *oddities
	When     time.Time
	Large    *big.Int
	Share    float64
	ByName   map[string]int16
	Anything any
	Named    struct{ Z, Long int8 }
	Embeds   struct{ record.Link }
	Numbered struct {
		Late  *int32 `cbor:"300,keyasint,omitempty"`
		Early bool   `cbor:"2,keyasint,omitempty"`
	}
	Small   []record.Trouble
	Pairs   [][2]uint16
	Raw     cbor.RawMessage `cbor:"-"`
	Unsaid  int             `json:"-"`
	Renamed string          `json:"other,omitempty"`
}

// scramble gives every exported field a value, of any width, and leaves some empty.
func scramble(v reflect.Value, random *rand.Rand, depth int) {
	if !v.CanSet() || random.IntN(12) < depth {
		return
	}
	switch number := int64(random.Uint64()) >> random.IntN(64); {
	case v.CanInt():
		v.SetInt(number)
	case v.CanUint():
		v.SetUint(uint64(number))
	case v.CanFloat():
		v.SetFloat(float64(number) / 8)
	}
	switch v.Kind() {
	case reflect.Bool:
		v.SetBool(true)
	case reflect.String:
		v.SetString(strings.Repeat("é\xff", random.IntN(100)))
	case reflect.Map:
		v.Set(reflect.MakeMap(v.Type()))
	case reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		scramble(v.Elem(), random, depth)
	case reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), random.IntN(4), 4))
		fallthrough
	case reflect.Array:
		for i := range v.Len() {
			scramble(v.Index(i), random, depth)
		}
	case reflect.Struct:
		for i := range v.NumField() {
			scramble(v.Field(i), random, depth+1)
		}
	}
}

func TestCompiledEncodingsAreTheLibrarys(t *testing.T) {
	library, _ := cbor.CoreDetEncOptions().EncMode()
	random := rand.New(rand.NewPCG(1, 2))
	for _, kind := range []any{oddities{}, record.Statement{}, record.Notice{}, certificate.Question{}, accounts.Contract{}, []record.Digest{}, int64(0), new(string)} {
		for range 2000 {
			v := reflect.New(reflect.TypeOf(kind))
			scramble(v.Elem(), random, 0)
			want, err := library.Marshal(v.Interface())
			byValue, byPointer := record.Encode(v.Elem().Interface()), record.AppendEncoded([]byte{7}, v.Interface())
			if err != nil || !bytes.Equal(byValue, want) || !bytes.Equal(byPointer, append([]byte{7}, want...)) {
				t.Fatalf("%+v is\n%x or\n%x, and not\n%x: %v", v, byValue, byPointer, want, err)
			}
		}
	}
}

// BenchmarkBudgetOfEncoding fails if what every question leaves is encoded with any allocation. scripts/check runs it.
func BenchmarkBudgetOfEncoding(b *testing.B) {
	random, buffer := rand.New(rand.NewPCG(3, 4)), make([]byte, 0, 1<<20)
	for b.Loop() {
		for _, v := range []any{new(record.Statement), new(record.Notice), new(certificate.Question)} {
			for range 50 {
				scramble(reflect.ValueOf(v).Elem(), random, 0)
				if n := testing.AllocsPerRun(3, func() { record.AppendEncoded(buffer, v) }); n > 0 {
					b.Fatalf("a %T takes %v allocations; is one of its structs embedded, or not tagged toarray?", v, n)
				}
			}
		}
	}
}
