package contract

import (
	"fmt"
	"math"
	"strconv"
	"time"

	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"
)

// appendJSON writes v in canonical form: compact, with sorted keys, the
// shortest numbers that read back exactly, and only the escapes that JSON needs.
func appendJSON(b []byte, v ref.Val) []byte {
	switch v := v.(type) {
	case types.Bool:
		return strconv.AppendBool(b, bool(v))
	case types.Int:
		return strconv.AppendInt(b, int64(v), 10)
	case types.Double:
		return appendNumber(b, float64(v))
	case types.String:
		return appendText(b, string(v))
	case types.Timestamp:
		return append(v.UTC().AppendFormat(append(b, '"'), time.RFC3339), '"')
	case types.Duration:
		return appendText(b, v.Duration.Truncate(time.Second).String())
	case interval:
		return v.appendJSON(b)
	case *object:
		b = append(b, '{')
		for _, i := range v.shape.sorted {
			if v.values[i] != nil {
				b = append(appendText(comma(b), v.shape.fields[i].name), ':')
				b = appendJSON(b, v.values[i])
			}
		}
		return append(b, '}')
	case traits.Lister:
		b = append(b, '[')
		for _, item := range items(v) {
			b = appendJSON(comma(b), item)
		}
		return append(b, ']')
	}
	return append(b, "null"...)
}

// comma separates the next member from the last, unless it is the first.
func comma(b []byte) []byte {
	if last := b[len(b)-1]; last == '{' || last == '[' {
		return b
	}
	return append(b, ',')
}

func appendNumber(b []byte, f float64) []byte {
	switch size := math.Abs(f); {
	case size <= maxMagnitude && isWhole(f):
		return strconv.AppendInt(b, int64(f), 10)
	case size <= maxMagnitude && size >= 1e-6:
		return strconv.AppendFloat(b, f, 'f', -1, 64)
	}
	return strconv.AppendFloat(b, f, 'e', -1, 64)
}

func appendText(b []byte, text string) []byte {
	b = append(b, '"')
	plain := 0
	for plain < len(text) && text[plain] >= ' ' && text[plain] != '"' && text[plain] != '\\' {
		plain++
	}
	b = append(b, text[:plain]...)
	for _, c := range []byte(text[plain:]) {
		switch {
		case c == '"' || c == '\\':
			b = append(b, '\\', c)
		case c == '\n':
			b = append(b, `\n`...)
		case c < ' ':
			b = fmt.Appendf(b, `\u%04x`, c)
		default:
			b = append(b, c)
		}
	}
	return append(b, '"')
}
