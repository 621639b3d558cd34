package client

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// An EventType names a step in a question's life.
type EventType string

const (
	EventAccepted     EventType = "question.accepted"     // it has an answer, and the windows for appeals are open
	EventAppealed     EventType = "question.appealed"     // a side has appealed
	EventUpheld       EventType = "question.upheld"       // an appeal is decided, and the answer stands
	EventOverturned   EventType = "question.overturned"   // an appeal is decided, and has replaced the answer
	EventParked       EventType = "question.parked"       // it waits for pages, models or votes
	EventFinal        EventType = "question.final"        // proved
	EventUndetermined EventType = "question.undetermined" // proved
)

// IsResult reports whether the step is a question's end.
func (t EventType) IsResult() bool { return t == EventFinal || t == EventUndetermined }

// An Event is one step in a question's life. Only its end is proved.
type Event struct {
	ID       string    `json:"id" doc:"The same at every node. Pass it as after to read on. A result's is its seq."`
	Type     EventType `json:"type" enum:"question.accepted,question.appealed,question.upheld,question.overturned,question.parked,question.final,question.undetermined"`
	At       time.Time `json:"at" doc:"By the log's time."`
	Seq      uint64    `json:"seq,omitempty" doc:"Of a result: its number among all results, in order from 1. A recovery leaves a gap, so that none is used twice."`
	Side     string    `json:"side,omitempty" enum:"payer,claimant" doc:"Of an appeal."`
	Question Question  `json:"question" doc:"As this step left it."`

	MissedAfter string `json:"missed_after,omitempty" doc:"If set, the node lacks some events after the one with this id, and has gone on without them. They may lie beyond this event too. None is a result. Read from there again, later or at another node."`
}

// ResultEvent returns the event of a question's end.
func ResultEvent(seq uint64, q Question) Event {
	return Event{ID: strconv.FormatUint(seq, 10), Type: EventType("question." + q.Status), At: q.EndedAt, Seq: seq, Question: q}
}

// Event checks that an event is that of its question. If it is a result, it checks its proof too.
func (v *Verifier) Event(e *Event) error {
	_, err := checkEvent(v, e)
	return err
}

// checkEvent lets nothing pass for a result that is not proved, if there is a
// verifier. For a result it returns the seq of the same owner's last one.
func checkEvent(v *Verifier, e *Event) (previous uint64, err error) {
	q := &e.Question
	if q.Receipt != nil || q.OpenProof != nil {
		return 0, fmt.Errorf("%w: an event has no receipt, and no proof of an open question", ErrBadProof)
	}
	if !q.Status.Ended() {
		if e.Type.IsResult() || e.Seq != 0 {
			return 0, fmt.Errorf("%w: a question that is %s has no result", ErrBadProof, q.Status)
		}
		if !strings.Contains(e.ID, "-") {
			return 0, fmt.Errorf("%w: an event that is no result has the id of one", ErrBadProof)
		}
		return 0, q.CheckOpen()
	}
	seq := e.Seq
	if v != nil {
		statement, err := v.result(q)
		if err != nil {
			return 0, err
		}
		seq, previous = statement.Seq, statement.Previous
	}
	if sealed := ResultEvent(seq, *q); e.ID != sealed.ID || e.Seq != seq || e.Type != sealed.Type || !e.At.Equal(sealed.At) || e.Side != "" {
		return 0, fmt.Errorf("%w: the event is not that of its result", ErrBadProof)
	}
	return previous, nil
}
