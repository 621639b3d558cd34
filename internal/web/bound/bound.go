// Package bound refuses a document that would cost too much to decode, before it
// is decoded.
//
// A decoder's memory depends less on a document's size than on how many parts it
// has: two megabytes of `{"":0},` become a hundred. Each check here is one pass
// that allocates nothing, and counts too many parts rather than too few.
package bound

import (
	"bytes"
	"errors"
	"fmt"
)

// The largest document of each kind, in bytes, after decompression.
const (
	MaxHTML = 4 << 20
	MaxData = 8 << 20 // JSON, XML, CSV and plain text
	MaxPDF  = 8 << 20
)

// MaxDepth is how deeply a document may nest.
const MaxDepth = 256

const (
	maxValues     = 700_000 // a month of the world's earthquakes has about 550,000
	valuesInAMap  = 8       // what an empty object costs, in values
	maxTags       = 400_000
	maxAttributes = 200_000
	maxHTMLTags   = 100_000
)

// ErrTooLarge is in every error from this package.
var ErrTooLarge = errors.New("it is too large")

func atMost(limit, count int, what string) error {
	if count > limit {
		return fmt.Errorf("%w: it has over %d %s", ErrTooLarge, limit, what)
	}
	return nil
}

func count(body []byte, mark byte) int { return bytes.Count(body, []byte{mark}) }

// JSON checks a JSON document, or several in a row.
func JSON(body []byte) error {
	values, depth, deepest, quoted := 0, 0, 0, false
	for i := 0; i < len(body); i++ {
		switch c := body[i]; {
		case c == '"':
			quoted = !quoted
		case quoted && c == '\\':
			i++
		case quoted:
		case c == '{':
			values, depth = values+valuesInAMap, depth+1
		case c == '[':
			values, depth = values+1, depth+1
		case c == '}' || c == ']':
			depth--
		case c == ',':
			values++
		}
		deepest = max(deepest, depth)
	}
	return errors.Join(atMost(MaxData, len(body), "bytes"), atMost(maxValues, values, "values"), atMost(MaxDepth, deepest, "levels"))
}

// CSV checks a table whose rows will each become an object.
func CSV(body []byte, separator byte) error {
	values := count(body, separator) + valuesInAMap*count(body, '\n')
	return errors.Join(atMost(MaxData, len(body), "bytes"), atMost(maxValues, values, "values"))
}

// XML checks a document that is to become a tree. To a strict decoder, every attribute has an equals sign.
func XML(body []byte) error {
	return errors.Join(atMost(MaxData, len(body), "bytes"), atMost(maxTags, count(body, '<'), "tags"),
		atMost(maxAttributes, count(body, '='), "attributes"))
}

// HTML checks a page before it is made a tree.
func HTML(body []byte) error {
	return errors.Join(atMost(MaxHTML, len(body), "bytes"), atMost(maxHTMLTags, count(body, '<'), "tags"))
}
