package world

import (
	"encoding/json"
	"fmt"
)

// LeastHours and LeastMinutes read a number of an answer. Sites that divide evenly give a range, and every example's award rises
// with its number, so the low end counts. Sites that are further apart than the field's tolerance conflict, so no range is wider.
type (
	LeastHours   float64
	LeastMinutes float64
)

func (n *LeastHours) UnmarshalJSON(raw []byte) error {
	return readLeast(raw, HoursTolerance, (*float64)(n))
}

func (n *LeastMinutes) UnmarshalJSON(raw []byte) error {
	return readLeast(raw, MinutesTolerance, (*float64)(n))
}

func readLeast(raw []byte, tolerance float64, n *float64) error {
	const rounding = 1e-9 // 4.4 - 2.4 is over 2
	if json.Unmarshal(raw, n) == nil {
		return nil
	}
	var bounds map[string]*float64
	err := json.Unmarshal(raw, &bounds)
	low, high := bounds["at_least"], bounds["at_most"]
	switch {
	case err != nil || len(bounds) != 2 || low == nil || high == nil || *low >= *high:
		return fmt.Errorf("%s is neither a number nor a range", raw)
	case *high-*low > tolerance+rounding:
		return fmt.Errorf("%s is wider than the tolerance of %v", raw, tolerance)
	}
	*n = *low
	return nil
}
