package legacy

import (
	"bytes"
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/upgrade/stream"
)

// Most that format 1 lacks is rightly left zero. The rest is here.

// Level returns a stored level as format 4 and today's have it. No seal of format 1 covered notices, so their chain is empty.
func Level(format int, stored []byte) ([]byte, error) {
	if format != Format1 {
		return stored, nil
	}
	var total record.Total
	leaves, err := record.DecodeFirst(stored, &total)
	return bytes.Join([][]byte{record.Encode(total), leaves}, make([]byte, len(record.Digest{}))), err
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

// counts1 has, by policy, what later formats count as they go.
type counts1 map[string]*count1

type count1 struct {
	asked    uint64
	ofHolder int // open questions
}

func (c counts1) of(policy string) *count1 {
	if c[policy] == nil {
		c[policy] = new(count1)
	}
	return c[policy]
}

// eachOpen visits the open questions, without the checks of watches.
func (s *streaming) eachOpen(visit func(*stream.Question)) {
	unlessCheck := func(q *stream.Question) {
		if s.err == nil && !q.Limits.Check {
			visit(q)
		}
	}
	for _, policy := range slices.Sorted(maps.Keys(s.questions)) {
		for _, q := range s.questions[policy] {
			unlessCheck(q)
		}
	}
	s.scan("kp", func(_, address []byte) {
		q, err := s.shelvedQuestion(s.shelf.Get(append([]byte("qq"), address...))).plain()
		s.err = cmp.Or(s.err, err)
		unlessCheck(q)
	})
}

// count adds an open question to the counters that its end will take it from.
func (s *streaming) count(q *stream.Question) {
	counted, payer := s.counts.of(q.Contract), q.Submission.App
	counted.asked++
	switch {
	case payer == "tallyhall:watch":
		payer = q.Owner + "/watches"
	case s.accounts[payer] == nil:
		payer = q.Owner + "/holders"
		counted.ofHolder++
	}
	for _, appeal := range q.Appeals {
		if a := s.accounts[appeal.App]; a != nil && appeal.Result == "open" {
			if a.Appealing == nil {
				a.Appealing = map[string]int{}
			}
			a.Appealing[payer]++
		}
	}
}

// A Mark is how far a validator had voted, by a file `signed` of format 1.
type Mark struct {
	Last   struct{ Height int64 }
	Time   time.Time
	Votes  [][]byte // the newest few
	Locked bool     // it had precommitted a block at that height

	Recoveries json.RawMessage // that it took part in, as today's marks list them
}

// ReadMark returns the last whole line of such a file. The lines of later formats end with a sum, and so are no JSON.
func ReadMark(file []byte) (m Mark, ok bool) {
	whole := file[:max(0, bytes.LastIndexByte(file, '\n'))]
	err := json.Unmarshal(whole[bytes.LastIndexByte(whole, '\n')+1:], &m)
	return m, err == nil
}
