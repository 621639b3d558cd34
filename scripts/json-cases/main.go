// Command json-cases prints random JSON that earlier rules could seal, with what each document means to the strict reader.
// The SDKs' tests check that their parsers get past every one, and give the same meaning to each that the reader takes.
//
//	go run ./scripts/json-cases SEED COUNT
package main

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/tallyhall/tallyhall/internal/strictjson"
)

var (
	texts = strings.Fields(`a A \u0061 s ſ k \u212a é e\u0301 😀 \ud83d\ude00 \uD83D \ude00 \ufffd � \u0000 \\ \" \/ / \u2028 __proto__ 0 1e999 :1234567890123456 [ {`)

	numbers = append(strings.Fields(`0 -0 1 1.0 1e0 0.1 1E+2 9007199254740993 -9223372036854775809 9.9e307 1e308 1e999 5e-324 2e-324 1e-999 0e99999999999999999999`),
		strings.Repeat("9", 308), strings.Repeat("9", 309), strings.Repeat("9", 5000), "0."+strings.Repeat("0", 1200)+"1", "1."+strings.Repeat("3", 5000))
)

type writer struct{ *rand.Rand }

func (w writer) pick(from ...string) string { return from[w.IntN(len(from))] }

func (w writer) text() string { return `"` + w.pick(texts...) + w.pick("", "", w.pick(texts...)) + `"` }

func (w writer) some(item func() string) string {
	items := make([]string, w.IntN(4))
	for i := range items {
		items[i] = item()
	}
	return strings.Join(items, w.pick(",", " ,\n"))
}

func (w writer) object(room int) string {
	return "{" + w.some(func() string { return w.text() + w.pick(":", "\t: ") + w.value(room-1) }) + "}"
}

func (w writer) value(room int) string {
	switch kind := w.IntN(20); {
	case kind < 4 && room > 0:
		return w.object(room)
	case kind < 7 && room > 0:
		return "[" + w.some(func() string { return w.value(room - 1) }) + "]"
	case kind == 7:
		depth := strictjson.MaxDepth - w.IntN(4)
		return strings.Repeat("[", depth) + w.value(0) + strings.Repeat("]", depth)
	case kind < 12:
		return w.pick(numbers...)
	case kind < 14:
		return w.pick("true", "false", "null")
	}
	return w.text()
}

// document may have a byte changed, and may hide a very deep member behind a later one.
func (w writer) document() []byte {
	document := []byte(w.object(3))
	switch w.IntN(20) {
	case 0:
		return fmt.Appendf(nil, `{"a":%s%s%s,"a":1}`, strings.Repeat("[", 3000), document, strings.Repeat("]", 3000))
	case 1, 2, 3, 4:
		document[w.IntN(len(document))] = byte(w.IntN(256))
	}
	return document
}

// meaning spells the next value in one way, with every member that the text has.
func meaning(decoder *json.Decoder) string {
	token, err := decoder.Token()
	if err != nil {
		log.Fatalf("Go cannot read what the strict reader takes: %v", err)
	}
	switch value := token.(type) {
	case string:
		return fmt.Sprintf("s%x", value)
	case float64:
		return fmt.Sprintf("n%016x", math.Float64bits(value+0)) // The sum has no negative zero.
	case json.Delim:
		var parts []string
		for decoder.More() {
			part := meaning(decoder)
			if value == '{' {
				part += ":" + meaning(decoder)
			}
			parts = append(parts, part)
		}
		if value == '{' {
			slices.Sort(parts)
		}
		closing, _ := decoder.Token() // The document is valid.
		return fmt.Sprintf("%v%s%v", value, strings.Join(parts, ","), closing)
	case bool:
		return strconv.FormatBool(value)
	}
	return "null"
}

func main() {
	flag.Parse()
	count, err := strconv.Atoi(flag.Arg(1))
	if err != nil {
		log.Fatal("give a seed and a count")
	}
	w := writer{rand.New(rand.NewChaCha8(sha256.Sum256([]byte(flag.Arg(0)))))}
	for count > 0 {
		document, means := w.document(), "refused"
		if strictjson.Check(document) == nil {
			means = meaning(json.NewDecoder(bytes.NewReader(document)))
		} else if !json.Valid(document) || !utf8.Valid(document) {
			continue
		}
		fmt.Printf("%x %s\n", document, means)
		count--
	}
}
