package record

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"strings"
)

// A Label is what a policy's owner keeps its books by: a currency's code, and then a JSON object. Either may be absent.
// No rule reads it, and it never changes. It comes back with every question on the policy.
type Label string

var currencyCode = regexp.MustCompile(`^[A-Z][A-Z0-9]{2,7}$`)

// NewLabel checks a policy's currency and metadata. With an error, it names the one at fault.
func NewLabel(currency string, metadata json.RawMessage) (_ Label, field string, _ error) {
	if currency != "" && !currencyCode.MatchString(currency) {
		return "", "currency", fmt.Errorf("%.20q is not a currency's code; write one like EUR, with 3 to 8 capitals or digits", currency)
	}
	if len(metadata) == 0 || string(metadata) == "null" {
		return Label(currency), "", nil
	}
	var object bytes.Buffer
	if json.Compact(&object, metadata) != nil || object.Bytes()[0] != '{' {
		return "", "metadata", errors.New("it is not a JSON object")
	}
	text := unescaped.Replace(object.String())
	if len(text) > MaxMetadata {
		return "", "metadata", fmt.Errorf("it has %d bytes as JSON; send at most %d", len(text), MaxMetadata)
	}
	return Label(currency + text), "", nil
}

// unescaped undoes what Go's encoder does for HTML, so that an export in CSV shows "Smith & Sons" as it was typed.
var unescaped = strings.NewReplacer(`\\`, `\\`, `\u0026`, "&", `\u003c`, "<", `\u003e`, ">")

// Currency returns its code, or "".
func (l Label) Currency() string {
	currency, _, _ := strings.Cut(string(l), "{")
	return currency
}

// Parts is the inverse of [NewLabel].
func (l Label) Parts() (currency string, metadata json.RawMessage) {
	currency = l.Currency()
	if len(currency) < len(l) {
		metadata = json.RawMessage(l[len(currency):])
	}
	return currency, metadata
}

// A [Binding] is encoded as an array, which ends with its label only if it has one.
type unlabelled Binding

const labelledHead = cborArray | 6

// extend adds the label to the binding that ends an encoding, given where that begins.
func (l Label) extend(encoded []byte, binding int) []byte {
	if l == "" {
		return encoded
	}
	encoded[binding] = labelledHead
	return append(cborHead(encoded, cborText, uint64(len(l))), l...)
}

// MarshalCBOR serves the types that are not compiled.
func (b *Binding) MarshalCBOR() ([]byte, error) { return Encode(b), nil }

// UnmarshalCBOR is given one whole item.
func (b *Binding) UnmarshalCBOR(data []byte) error {
	*b = Binding{}
	if data[0] != labelledHead {
		return Decode(data, (*unlabelled)(b))
	}
	label, err := DecodeFirst(append([]byte{labelledHead - 1}, data[1:]...), (*unlabelled)(b))
	if err != nil {
		return err
	}
	return Decode(label, &b.Label)
}
