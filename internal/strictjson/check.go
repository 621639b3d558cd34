package strictjson

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
)

// MaxDepth is how deeply lists and objects may nest. Python's parser fails at about a thousand.
const MaxDepth = 64

// These keep a number within a float64. Go refuses a larger one, and other parsers read it as infinity, or fail.
const leastExponent, mostDigits = -324, 308

// Check refuses anything but one JSON value that every parser reads alike. At any depth, it refuses a member that is repeated,
// however its name is escaped, text that is not Unicode, and a number that is out of range.
func Check(data []byte) error {
	if !jsontext.Value(data).IsValid() {
		return whyInvalid(data)
	}
	return checkBounds(data)
}

func whyInvalid(data []byte) error {
	_, err := jsontext.NewDecoder(bytes.NewReader(data)).ReadValue()
	switch syntax, isSyntax := errors.AsType[*jsontext.SyntacticError](err); {
	case err == nil:
		return errors.New("something follows its end")
	case !isSyntax:
		return errors.New("it is empty")
	case errors.Is(err, jsontext.ErrDuplicateName):
		return givenTwice(syntax.JSONPointer.LastToken())
	default:
		return fmt.Errorf("it is not JSON in UTF-8, after %d bytes: %w", syntax.ByteOffset, syntax.Err)
	}
}

func givenTwice(name string) error { return fmt.Errorf("the member %.40q is given twice", name) }

// checkBounds goes through JSON that is known to be valid.
func checkBounds(data []byte) error {
	for at, depth := 0, 0; at < len(data); at++ {
		switch c := data[at]; {
		case c == '"':
			for at++; data[at] != '"'; at++ {
				if data[at] == '\\' {
					at++
				}
			}
		case c == '[', c == '{':
			if depth++; depth > MaxDepth {
				return fmt.Errorf("its lists and objects nest over %d deep", MaxDepth)
			}
		case c == ']', c == '}':
			depth--
		case isDigit(c):
			number, inRange := cutNumber(data[at:])
			if !inRange {
				return fmt.Errorf("the number %.24s is out of range", number)
			}
			at += len(number) - 1
		}
	}
	return nil
}

// cutNumber returns the number that data begins with. It judges that by its spelling,
// since working out one with a long exponent takes a thousand times as long as passing over it.
func cutNumber(data []byte) (number []byte, inRange bool) {
	whole := pastDigits(data, 0)
	end := whole
	if end < len(data) && data[end] == '.' {
		end = pastDigits(data, end+1)
	}
	if end == len(data) || data[end] != 'e' && data[end] != 'E' {
		return data[:end], whole <= mostDigits
	}
	from := end + 1
	end = pastDigits(data, from+1) // A sign or a digit comes first.
	exponent, err := strconv.ParseInt(string(data[from:end]), 10, 16)
	return data[:end], err == nil && exponent >= leastExponent && whole+int(exponent) <= mostDigits
}

func pastDigits(data []byte, at int) int {
	for at < len(data) && isDigit(data[at]) {
		at++
	}
	return at
}

func isDigit(c byte) bool { return '0' <= c && c <= '9' }
