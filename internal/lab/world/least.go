package world

import (
	"encoding/json"
	"fmt"
)

// Least reads a number of an answer. Sites that divide evenly give a range, and every example's award rises with its number, so the low end counts.
type Least float64

func (n *Least) UnmarshalJSON(raw []byte) error {
	var tie struct {
		Low  *float64 `json:"at_least"`
		High *float64 `json:"at_most"`
	}
	if json.Unmarshal(raw, &tie) != nil {
		return json.Unmarshal(raw, (*float64)(n))
	}
	if tie.Low == nil || tie.High == nil {
		return fmt.Errorf("%s is neither a number nor a range", raw)
	}
	if *tie.High > 1.25**tie.Low+15 {
		return fmt.Errorf("%s is wider than any example's tolerance", raw)
	}
	*n = Least(*tie.Low)
	return nil
}
