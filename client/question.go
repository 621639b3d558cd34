package client

import "encoding/json"

// A Status only ever moves forward, whichever node is asked.
type Status string

const (
	Pending      Status = "pending"      // no answer has passed its committee
	Accepted     Status = "accepted"     // an answer has, and may still be overturned
	Final        Status = "final"        // the answer will never change
	Undetermined Status = "undetermined" // there will never be an answer
)

// Ended reports whether nothing more can happen.
func (s Status) Ended() bool { return s == Final || s == Undetermined }

// A Question is where one submission stands.
//
// Once it has ended, its Proof vouches for every field that is set. Until then
// it is one node's report, which nobody should pay out on.
type Question struct {
	ID       string `json:"id"`
	Contract string `json:"contract"`
	Request  string `json:"request" doc:"The digest of the request that asked it."`
	Status   Status `json:"status" enum:"pending,accepted,final,undetermined"`
	Rounds   int    `json:"rounds" doc:"How many leaders have been tried."`

	Position uint64          `json:"position,omitempty" doc:"Its place on its contract, from 1. Outcomes become final in this order."`
	Answer   json.RawMessage `json:"answer,omitempty" doc:"Present while accepted, and when final."`
	Award    int64           `json:"award" doc:"What the answer is worth."`
	Paid     int64           `json:"paid" doc:"What settling paid of the award; 0 until final."`

	Disputed     bool    `json:"disputed" doc:"The answer is under appeal, or was overturned and awaits its replacement."`
	Appealable   bool    `json:"appealable,omitempty" doc:"An appeal filed now would be heard."`
	AppealsHeard int     `json:"appeals_heard,omitempty" doc:"Appeals decided on the answer shown. Once the question has ended, see its record."`
	Overturns    int     `json:"overturns,omitempty" doc:"Accepted answers that have since been replaced. Once the question has ended, see its record."`
	WaitsBehind  *Behind `json:"waits_behind,omitempty" doc:"The outcome on the same contract that must end first."`

	Reason       string   `json:"reason,omitempty" doc:"Why it is undetermined."`
	RecordDigest string   `json:"record_digest,omitempty" doc:"Of its vote record, once it has ended."`
	Proof        *Proof   `json:"proof,omitempty" doc:"Of the result, once it has ended."`
	Receipt      *Receipt `json:"receipt,omitempty" doc:"In the reply to a submission or an appeal."`
}

// Behind names the question that another waits for.
type Behind struct {
	ID       string `json:"id"`
	Position uint64 `json:"position,omitempty"`
	Disputed bool   `json:"disputed"`
}

// An Until is what a read may wait for.
type Until string

const (
	Now           Until = ""
	UntilAccepted Until = "accepted" // or ended
	UntilHeard    Until = "heard"    // accepted and not disputed, or ended
	UntilFinal    Until = "final"    // or undetermined
)

// Reached reports whether a wait for until is over.
func (q *Question) Reached(until Until) bool {
	switch until {
	case UntilAccepted:
		return q.Status != Pending
	case UntilHeard:
		return q.Status != Pending && !q.Disputed
	case UntilFinal:
		return q.Status.Ended()
	}
	return true
}

// A Page is a stretch of one node's history, in the order that questions ended.
type Page struct {
	Ended []Entry `json:"ended"`
	Next  uint64  `json:"next" doc:"Pass it as after to read on. An empty page is the end, for now."`
}

// An Entry is one ended question. Its Seq is the same at every node.
type Entry struct {
	Seq      uint64   `json:"seq" doc:"From 1."`
	Question Question `json:"question"`
	Record   *Record  `json:"record,omitempty"`
}

// A Detail says how much a [Page] tells of each question.
type Detail string

const (
	Results Detail = "results" // no proofs and no records; record_digest still covers every vote
	Proofs  Detail = "proofs"
	Records Detail = "records" // with proofs
)
