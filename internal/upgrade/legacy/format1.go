package legacy

import (
	"bytes"
	"encoding/json"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/upgrade/stream"
)

// Most that format 1 lacks is rightly left zero. The rest is here.

// Level returns a stored level as format 4 and today's have it. No seal of format 1 covered notices, so their chain is empty.
func (f Format) Level(stored []byte) ([]byte, error) {
	if f != Format1 {
		return stored, nil
	}
	var total record.Total
	leaves, err := record.DecodeFirst(stored, &total)
	return bytes.Join([][]byte{record.Encode(total), leaves}, make([]byte, len(record.Digest{}))), err
}

// complete fills in an event of format 1, whose beginnings were never in doubt. It did not note which of
// them had been paid what, so each end that a beginning has moved is taken to have had the whole award.
func (e *event) complete() {
	e.Early = stream.Beginnings{Anchor: e.Anchor, First: e.First, Last: e.Last}
	e.Late = e.Early
	for end, began := range [...]int64{e.First, e.Last} {
		if began != e.Anchor {
			e.Edges[end] = e.Award
		}
	}
}

// A claim is what format 1 had in place of a [member]. Its watches kept their pace until they stopped.
type claim struct {
	_            struct{} `cbor:",toarray"`
	Found        skipped
	Question     record.QuestionID
	Began, Award int64
}

func (s *streaming) memberOf(value []byte, every time.Duration) *member {
	if s.format != Format1 || value == nil {
		return decode[member](s, value)
	}
	c := decode[claim](s, value)
	return &member{Every: every, Question: c.Question, Began: c.Began, Award: c.Award}
}

// A SignState is how far a validator had voted, by a file `signed` of format 1.
type SignState struct {
	Last   struct{ Height uint64 }
	Time   time.Time
	Votes  [][]byte // the newest few
	Locked bool     // it had precommitted a block at that height
}

// ReadSignState returns the last whole line of such a file. The lines of later formats end with a sum, and so are no JSON.
func ReadSignState(file []byte) (m SignState, ok bool) {
	whole := file[:max(0, bytes.LastIndexByte(file, '\n'))]
	err := json.Unmarshal(whole[bytes.LastIndexByte(whole, '\n')+1:], &m)
	return m, err == nil
}
