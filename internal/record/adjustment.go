package record

import (
	"bytes"
	"encoding/json"
	"time"
)

// RulingArg is the arg that makes a question an adjuster's ruling. It stands beside the args of the claim that
// is ruled on, so it is signed and sealed with them, and no other question is a byte longer.
const RulingArg = "@ruling"

// NoteAdjusted marks a result whose answer is an adjuster's word, and no count of validators.
const NoteAdjusted = "adjusted"

// An Adjustment is the value of a [RulingArg].
type Adjustment struct {
	Claim   string          `json:"claim"`    // the id of the unresolved claim
	AskedAt time.Time       `json:"asked_at"` // when that was asked. The ruling is judged as of then
	Answer  json.RawMessage `json:"answer"`   // the facts, as a result shows them
}

// A LossDate is when both sides of a policy say that the loss behind an unresolved claim began.
type LossDate struct {
	Claim string `json:"claim" pattern:"^[0-9a-f]{32}$" doc:"The id of the unresolved claim."`
	Began string `json:"began" maxLength:"64" example:"2027-01-04T06:00:00Z" doc:"A time in RFC 3339, or a day."`
}

// CutArg returns args without one member, and that member's value. The value is nil if they have none.
// A name that is spelled with escapes is left in, and so is refused like any other that a template does not declare.
func CutArg(args []byte, name string) (rest, value []byte) {
	if !bytes.Contains(args, []byte(name)) {
		return args, nil
	}
	var members map[string]json.RawMessage
	if json.Unmarshal(args, &members) != nil || members[name] == nil {
		return args, nil
	}
	value = members[name]
	delete(members, name)
	return must(json.Marshal(members)), value
}

// CutAdjustment returns the args of a question that was taken, without its [RulingArg], and that if it has one.
func CutAdjustment(args []byte) (rest []byte, _ *Adjustment) {
	rest, value := CutArg(args, RulingArg)
	if value == nil {
		return args, nil
	}
	given := new(Adjustment)
	_ = json.Unmarshal(value, given) // The books have read it.
	return rest, given
}

// IsRuling reports whether a question with these args is an adjuster's.
func IsRuling(args []byte) bool {
	_, value := CutArg(args, RulingArg)
	return value != nil
}
