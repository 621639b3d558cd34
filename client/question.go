package client

import (
	"encoding/json"
	"time"
)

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

// A Record is the whole story of a question: who was asked, and what they said.
type Record struct {
	ID       string          `json:"id"`
	Request  string          `json:"request"`
	App      string          `json:"app"`
	Contract string          `json:"contract"`
	Args     json.RawMessage `json:"args"`

	Status   Status `json:"status" enum:"pending,accepted,final,undetermined"`
	Standing int    `json:"standing,omitempty" doc:"The round whose answer was last accepted, from 1."`
	Position uint64 `json:"position,omitempty"`
	Paid     int64  `json:"paid"`
	Reason   string `json:"reason,omitempty"`

	Asked    Moment  `json:"asked"`
	Accepted Moment  `json:"accepted,omitzero" required:"false"`
	Ended    Moment  `json:"ended,omitzero" required:"false"`
	Rounds   []Round `json:"rounds"`

	Encoded []byte `json:"encoded,omitempty" doc:"On request, for an ended question: the bytes that record_digest covers."`
}

// A Moment is a place on the log. The zero Moment means "not yet".
type Moment struct {
	Height uint64        `json:"height"`
	Clock  time.Duration `json:"clock_ns" doc:"The hall's own time, which stands still while the log does."`
	Time   time.Time     `json:"time" doc:"The block's time; only for people."`
}

// IsZero reports whether the moment has yet to come.
func (m Moment) IsZero() bool { return m.Height == 0 }

// A Round is one leader's turn, with all the ballots on its proposal.
type Round struct {
	Leader   int           `json:"leader"`
	Began    Moment        `json:"began"`
	Reading  time.Duration `json:"reading_ns" doc:"The hall's time when its validators began to read."`
	Proposal *Proposal     `json:"proposal,omitempty"`
	Ballots  []Ballot      `json:"ballots" doc:"The committee first."`
	Appeals  []Appeal      `json:"appeals,omitempty"`
	Accepted Moment        `json:"accepted,omitzero" required:"false"`
	Window   *Window       `json:"window,omitempty" doc:"While appeals may be filed."`
	End      string        `json:"end,omitempty" enum:"leader_silent,bad_proposal,rejected,marginal,overturned,sources_moved,outage" doc:"Why it gave way to the next round."`
	Detail   string        `json:"detail,omitempty"`
}

// A Proposal is a leader's answer, with what it relied on.
type Proposal struct {
	Answer      json.RawMessage `json:"answer"`
	AnswerBytes []byte          `json:"answer_bytes" doc:"The answer exactly as commitments bind it."`
	Award       int64           `json:"award"`
	Evidence    []Evidence      `json:"evidence"`
	At          Moment          `json:"at"`
}

// Evidence is what a leader says that one source said.
type Evidence struct {
	Source  int       `json:"source" doc:"Its index among the question's sources."`
	URL     string    `json:"url,omitempty"`
	ReadAt  time.Time `json:"read_at"`
	Passage string    `json:"passage"`
}

// A Window is a time in which an outcome may be appealed.
type Window struct {
	Opened Moment `json:"opened"`
	Draw   Draw   `json:"draw"`
}

// An Appeal is one acknowledged request to hear an outcome again.
type Appeal struct {
	Request string `json:"request"`
	App     string `json:"app"`
	Reason  string `json:"reason"`
	Filed   Moment `json:"filed"`
	Ballot  uint64 `json:"ballot" doc:"The ballot that hears it."`
}

// A Draw is all that fixes the order in which validators are seated.
type Draw struct {
	Height  uint64 `json:"height" doc:"Whose seal it uses."`
	Seed    string `json:"seed,omitempty" doc:"Absent until that seal is known."`
	Benched []int  `json:"benched,omitempty"`
	Numbers int    `json:"numbers" doc:"It is among the validators numbered below this, but for those that were gone."`
	Gone    []int  `json:"gone,omitempty"`
}

// A Ballot asks more and more validators about one proposal, until enough of
// them are of one mind.
type Ballot struct {
	ID      uint64 `json:"id"`
	Kind    string `json:"kind" enum:"committee,audit,appeal"`
	Draw    Draw   `json:"draw"`
	Ladder  []Rung `json:"ladder"`
	Seats   []Seat `json:"seats" doc:"Those called so far, in the order drawn."`
	Newest  int    `json:"newest" doc:"Seats from this index on came with the latest call."`
	Verdict string `json:"verdict" enum:"open,passed,fell,split,lapsed,moot"`
	Rung    int    `json:"rung,omitempty" doc:"The seats of the rung that decided it."`
	Called  Moment `json:"called"`
	Decided Moment `json:"decided,omitzero" required:"false"`

	Due     time.Duration `json:"due_ns,omitempty"`
	Stalled time.Duration `json:"stalled_ns,omitempty"`
}

// A Rung passes when Pass of the first Seats seats agree, and falls when Fall
// of them dissent. A Pass of 0 means that nothing can pass there.
type Rung struct {
	Seats int `json:"seats"`
	Pass  int `json:"pass"`
	Fall  int `json:"fall"`
	Rare  int `json:"rare"`
}

// A Seat is one validator's part in a ballot.
type Seat struct {
	Validator  int      `json:"validator"`
	Committed  uint64   `json:"committed,omitempty" doc:"The height at which its commitment reached the log."`
	Closed     uint64   `json:"closed,omitempty" doc:"The height at which it was first allowed to reveal."`
	Revealed   uint64   `json:"revealed,omitempty" doc:"The height at which it did."`
	Commitment string   `json:"commitment,omitempty"`
	Salt       string   `json:"salt,omitempty"`
	Vote       string   `json:"vote,omitempty" enum:"agree,differs,moved"`
	Dissent    *Dissent `json:"dissent,omitempty"`
	Trouble    string   `json:"trouble,omitempty" doc:"Why it said that it could not vote."`

	Since   time.Duration `json:"since_ns,omitempty"`
	Due     time.Duration `json:"due_ns,omitempty"`
	Overdue bool          `json:"overdue,omitempty"`
}

// A Dissent explains a vote against.
type Dissent struct {
	Field  string          `json:"field" doc:"The first field that differed, or award."`
	Answer json.RawMessage `json:"answer,omitempty" doc:"The voter's own."`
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
