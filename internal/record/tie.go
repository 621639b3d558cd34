package record

import (
	"bytes"
	"cmp"
	"encoding/json"
)

// A Tie makes a question the follow-up of one that got no answer. Its members stand among the args,
// so it is signed and sealed with them, and no other question is a byte longer.
type Tie struct {
	// Whoever asks sends RetryOf alone, or the other three.
	RetryOf  string          `json:"@retry_of,omitempty"`
	RulingOf string          `json:"@ruling_of,omitempty"`
	Version  int             `json:"@version,omitempty"` // of the policy, as the adjuster saw it
	Answer   json.RawMessage `json:"@answer,omitempty"`

	// The books add these, with the args of the question that it follows.
	Claim string `json:"@claim,omitempty"` // the first question of the chain
	AsOf  int64  `json:"@as_of,omitempty"` // when that was asked, in Unix milliseconds
}

var tieMembers = []string{"@retry_of", "@ruling_of", "@version", "@answer", "@claim", "@as_of"}

// Of returns the id of the question that is followed, or "".
func (t Tie) Of() string { return cmp.Or(t.RetryOf, t.RulingOf) }

// Encode returns args that hold the tie alone.
func (t Tie) Encode() []byte { return must(json.Marshal(t)) }

// CutTie returns args without the members of a tie, and those as an object. That is nil if there are none.
func CutTie(args []byte) (rest, tie []byte) {
	if bytes.IndexByte(args, '@') < 0 {
		return args, nil
	}
	var members map[string]json.RawMessage
	_ = json.Unmarshal(args, &members) // What is no object has no tie.
	cut := map[string]json.RawMessage{}
	for _, name := range tieMembers {
		if value, given := members[name]; given {
			cut[name] = value
			delete(members, name)
		}
	}
	if len(cut) == 0 {
		return args, nil
	}
	return must(json.Marshal(members)), must(json.Marshal(cut))
}

// TieIn returns the tie in the args of a question that was taken. It is zero if there is none.
func TieIn(args []byte) Tie {
	_, encoded := CutTie(args)
	if encoded == nil {
		return Tie{}
	}
	var tie Tie
	_ = json.Unmarshal(encoded, &tie) // The books have checked it.
	return tie
}
