package exam

import (
	"bytes"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"
)

// Questions are the exam's own, one JSON object a line. A model wrote and labelled them.
//
//go:embed questions.jsonl
var Questions []byte

// A Verdict is how a question ends, or should.
type Verdict string

const (
	Pays   Verdict = "pays"
	Denies Verdict = "does not pay"
	Open   Verdict = "cannot be told"
)

// A Question is put to some pages of the corpus.
type Question struct {
	ID       string
	Kind     string // event, cover, figure, choice or standard
	Question string
	Subject  string // the words that an article on it mentions, where a|b is either
	Asked    time.Time
	Zone     string // of the days below

	Pages       []string // each is the start of one file's path in the corpus
	Silent      []string // those of them that say nothing on it. Without this key, no page is labelled
	SitesNeeded int      `json:"sites_needed"`

	Answer    Wanted
	By        string                       // an event's last day
	Cover     struct{ From, Until string } // its first and last days
	Threshold map[string]float64           // at_least, over, at_most or under, all of which a figure must be to pay
	PaysOn    string                       `json:"pays_on"` // a choice
	Criteria  []string                     // of a standard

	Right  Verdict
	Reason string   // for people, as are
	Traps  []string // the ways in which it might be misread
}

// Wanted describes the answer that a question asks for.
type Wanted struct {
	Type   string // for people
	Figure string // what a cover asks besides its beginning, if anything
	Unit   string
	Whole  bool
	Of     []string // the choices
}

// ParseQuestions reads a file in the form of [Questions].
func ParseQuestions(source []byte) (questions []Question, _ error) {
	for i, line := range bytes.Split(source, []byte("\n")) {
		if len(bytes.TrimSpace(line)) == 0 {
			continue
		}
		var q Question
		decoder := json.NewDecoder(bytes.NewReader(line))
		decoder.DisallowUnknownFields()
		err := decoder.Decode(&q)
		if err == nil {
			err = q.check()
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", i+1, err)
		}
		questions = append(questions, q)
	}
	if len(questions) == 0 {
		return nil, errors.New("it has no questions")
	}
	return questions, nil
}

func (q *Question) check() error {
	switch {
	case q.ID == "" || q.Question == "" || len(q.Pages) == 0 || q.Asked.IsZero():
		return errors.New("a question needs an id, a question, pages and the time at which it is asked")
	case !slices.Contains([]Verdict{Pays, Denies, Open}, q.Right):
		return fmt.Errorf("right must be %q, %q or %q", Pays, Denies, Open)
	case slices.ContainsFunc(q.Silent, func(page string) bool { return !slices.Contains(q.Pages, page) }):
		return errors.New("silent names a page that is not among its pages")
	}
	_, _, err := q.setUp(nil)
	return err
}
