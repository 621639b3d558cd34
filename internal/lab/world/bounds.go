package world

import (
	"encoding/json"
	"fmt"
	"math"
)

// Bounds are the least and the most that a number of an answer may be. An end that is left out is 0, or infinite.
type Bounds struct{ Least, Most float64 }

// UnmarshalJSON reads a number, or its bounds.
func (b *Bounds) UnmarshalJSON(raw []byte) error {
	if json.Unmarshal(raw, &b.Least) == nil {
		b.Most = b.Least
		return nil
	}
	var ends map[string]float64
	err := json.Unmarshal(raw, &ends)
	*b = Bounds{0, math.Inf(1)}
	for name, end := range ends {
		switch name {
		case "at_least":
			b.Least = end
		case "over":
			b.Least = math.Nextafter(end, math.Inf(1))
		case "at_most":
			b.Most = end
		case "under":
			b.Most = math.Nextafter(end, 0)
		default:
			err = fmt.Errorf("%q is no bound", name)
		}
	}
	if err != nil || len(ends) == 0 || b.Least >= b.Most {
		return fmt.Errorf("%s is neither a number nor its bounds", raw)
	}
	return nil
}

// Precise reports whether an answer has what precise pages must give: a moment for its beginning,
// and no range that is wider than its tolerance. If not, the error says what it has instead.
func Precise(answer []byte) error {
	var precise struct {
		Hours   LeastHours
		Minutes LeastMinutes
		Began   Span
	}
	err := json.Unmarshal(answer, &precise)
	if err == nil && precise.Began.First != precise.Began.Last {
		return fmt.Errorf("its beginning is a span of %d s", precise.Began.Last-precise.Began.First)
	}
	return err
}
