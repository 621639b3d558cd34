package client

import (
	"encoding/json"
	"time"
)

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
	Window   *OldWindow    `json:"window,omitempty" doc:"While appeals may be filed."`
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
type OldWindow struct {
	Opened Moment `json:"opened"`
	Draw   Draw   `json:"draw"`
}

// An Appeal is one acknowledged request to hear an outcome again.
type Appeal struct {
	Request    string `json:"request"`
	App        string `json:"app"`
	ReasonHash string `json:"reason_hash,omitempty"`
	Filed      Moment `json:"filed"`
	Ballot     uint64 `json:"ballot" doc:"The ballot that hears it."`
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
