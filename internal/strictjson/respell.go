package strictjson

import (
	"bytes"
	"encoding/json"
)

// Respell writes JSON that earlier rules took so that [Check] takes it, as Go reads it: the last of two members
// wins, and half of a surrogate pair becomes U+FFFD. What Check takes already is returned byte for byte.
// The result is nil if no spelling will do, as for a number that is too large.
func Respell(data []byte) []byte {
	if Check(data) == nil {
		return data
	}
	var value any
	var respelled bytes.Buffer
	decoder, encoder := json.NewDecoder(bytes.NewReader(data)), json.NewEncoder(&respelled)
	decoder.UseNumber()
	encoder.SetEscapeHTML(false)
	if decoder.Decode(&value) != nil || encoder.Encode(withPlainNumbers(value)) != nil || Check(respelled.Bytes()) != nil {
		return nil
	}
	return bytes.TrimSpace(respelled.Bytes())
}

// withPlainNumbers works out the numbers whose spelling is out of range, such as 1e-999. The others keep all their digits.
func withPlainNumbers(value any) any {
	switch value := value.(type) {
	case map[string]any:
		for name, member := range value {
			value[name] = withPlainNumbers(member)
		}
	case []any:
		for i, item := range value {
			value[i] = withPlainNumbers(item)
		}
	case json.Number:
		if plain, err := value.Float64(); err == nil && checkBounds([]byte(value)) != nil {
			return plain
		}
	}
	return value
}

// RespellClaim returns the args and metadata of an old claim, for a new question that takes it up.
// Metadata that has no spelling is left out. Such args stay as they are, since without them it would be another claim.
func RespellClaim(args, metadata []byte) (_, _ []byte) {
	if respelled := Respell(args); respelled != nil {
		args = respelled
	}
	return args, Respell(metadata)
}
