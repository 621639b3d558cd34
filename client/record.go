package client

import (
	"encoding/json"
	"time"
)

// A Record is the whole story of a question: who was drawn, and what each answered.
type Record struct {
	ID       string          `json:"id"`
	Request  string          `json:"request"`
	App      string          `json:"app"`
	Key      string          `json:"key"`
	Contract string          `json:"contract"`
	Args     json.RawMessage `json:"args"`
	Limits   Limits          `json:"limits"`

	Status   Status `json:"status" enum:"pending,accepted,final,undetermined"`
	Standing int    `json:"standing,omitempty" doc:"The round whose answer stands, from 1."`
	Sure     bool   `json:"sure" doc:"A sure count gave or upheld that answer."`
	Position uint64 `json:"position,omitempty"`
	Paid     int64  `json:"paid"`
	Note     string `json:"note,omitempty" doc:"Why less was paid than awarded."`
	Cause    string `json:"cause,omitempty" enum:"disagreement,contract_failed,fault,needs_move,beginning_in_doubt,refuted"`
	Reason   string `json:"reason,omitempty"`

	Asked    Moment   `json:"asked"`
	Accepted Moment   `json:"accepted,omitzero" required:"false"`
	Ended    Moment   `json:"ended,omitzero" required:"false"`
	Rounds   []Round  `json:"rounds" doc:"Oldest first. The last may be under way."`
	Appeals  []Appeal `json:"appeals" doc:"In the order that they were filed, and are heard."`

	Summary *Summary `json:"summary,omitempty" doc:"Absent from an export, and from history."`
	Encoded []byte   `json:"encoded,omitempty" doc:"On request, for an ended question: the bytes that record_digest covers."`

	EncodedHearings []byte `json:"encoded_hearings,omitempty" doc:"With encoded: the hearings that it names by their digests, joined."`
}

// Limits are fixed when a question is asked, by its template or else by the network.
type Limits struct {
	WindowS   float64 `json:"appeal_window_s"`
	Appeals   int     `json:"appeals" doc:"For each side."`
	PatienceS float64 `json:"patience_s" doc:"How long the first answer, and each appeal, may wait out a fault."`
	MaxAgeS   float64 `json:"max_age_s" doc:"Of a hearing that it may share."`
}

// A Moment is a place on the log. The zero Moment means "not yet".
type Moment struct {
	Height uint64        `json:"height"`
	Clock  time.Duration `json:"clock_ns" doc:"The network's own time, which stands still while the log does. Windows go by it."`
	Time   time.Time     `json:"time" doc:"The block's time."`
}

// IsZero reports whether the moment has yet to come.
func (m Moment) IsZero() bool { return m.Height == 0 }

// A Round is one hearing, counted under this question's own terms.
type Round struct {
	Appeal int `json:"appeal,omitempty" doc:"The appeal that it heard, from 1. Absent if it sought the first answer."`
	Hearing
	Shared bool `json:"shared,omitempty" doc:"Its hearing was called before this question was asked."`

	Proposal *Proposal  `json:"proposal,omitempty" doc:"The leader's answer, once that is revealed."`
	Evidence []Evidence `json:"evidence" doc:"What the leader says that it relied on, or else what a seat that agrees does."`
	Gaps     []Gap      `json:"gaps,omitempty" doc:"The sites that gave the leader neither a report nor silence, or those for which the seats waited."`
	Upholds  bool       `json:"upholds,omitempty" doc:"Its answer is equivalent to the one under appeal."`
	Wordings []Hearing  `json:"wordings,omitempty" doc:"Hearings by the same draw, on text that only a model can compare."`
	Decided  Moment     `json:"decided,omitzero" required:"false"`
}

// A Hearing is a drawn group of validators' answers, and how they added up.
type Hearing struct {
	Number  uint64 `json:"hearing"`
	Called  Moment `json:"called"`
	Draw    Draw   `json:"draw"`
	Repeat  bool   `json:"repeat,omitempty" doc:"Its draw had read the sources before."`
	Offered []int  `json:"offered,omitempty" doc:"On wordings: the validators whose texts it weighed. -1 stands for the text under appeal."`

	Leader      int    `json:"leader" doc:"The first validator drawn, unless the lead passed on to the next whose answer reached the bar; -1 until the draw is known."`
	Seats       []Seat `json:"seats" doc:"Those called so far, in the order drawn."`
	Commitments int    `json:"commitments" doc:"How many seats have committed to an answer."`
	Reveals     int    `json:"reveals" doc:"How many have revealed it."`
	Agreed      int    `json:"agreed" doc:"How many of those agree with the middle answer; 0 until there is a verdict."`

	Verdict string `json:"verdict" enum:"open,passed,split,short,repeated,adjusted" doc:"adjusted: an adjuster gave the answer, and no seat was called. split: honest validators were on both sides. short: no bar was reached. repeated: no bar was reached, so the same draw read again."`
	Rung    int    `json:"rung,omitempty" doc:"It was decided among the first so many seats,"`
	Bar     int    `json:"bar,omitempty" doc:"of which so many had to agree."`
	Sure    bool   `json:"sure,omitempty" doc:"It passed a bar that a third of liars reach only with the contract's risk."`
}

// A Proposal is a leader's answer, and what it means for the question.
type Proposal struct {
	Answer json.RawMessage `json:"answer"`
	Ranges json.RawMessage `json:"ranges,omitempty" doc:"If it passed: the min and the max of each number among those who agreed."`
	Award  int64           `json:"award"`
	Note   string          `json:"note,omitempty"`
}

// A Gap is a site that was not heard, or a link of one that was not read, as validators tell it.
type Gap struct {
	Site   string `json:"site"`
	Status string `json:"status" enum:"unheard,unclear" doc:"Only a site that is unheard is waited for."`
	URL    string `json:"url" doc:"The page at fault."`
	Cause  string `json:"cause" doc:"A stable code, such as page_down, model_refused or disputed. The manual of judging lists them."`
	Reason string `json:"reason" doc:"The same in words, which may quote the page."`
}

func (g Gap) String() string { return g.Site + " is " + g.Status + ": " + g.URL + ": " + g.Reason }

// Evidence is what a validator says that one source said.
type Evidence struct {
	Validator int       `json:"validator"` // -1 if no seat gave a passage, and only an address that the seats named is known
	Source    int       `json:"source" doc:"Its index among the question's sources."`
	URL       string    `json:"url,omitempty"`
	ReadAt    time.Time `json:"read_at"`
	Passage   string    `json:"passage"`
	Cut       bool      `json:"cut,omitempty" doc:"The model was not shown all of the page."`
}

// Reviewer is the App of an appeal that the network has filed itself, since another question on the same loss has lost one.
const Reviewer = "tallyhall:review"

// An Appeal is one side's acknowledged request to hear a question again.
type Appeal struct {
	Request    string   `json:"request"`
	App        string   `json:"app"`
	Side       string   `json:"side" enum:"payer,claimant"`
	ReasonHash string   `json:"reason_hash,omitempty" doc:"The parties can read the reason itself at /statements."`
	Links      []string `json:"links,omitempty"`
	Filed      Moment   `json:"filed"`
	Result     string   `json:"result" enum:"open,won,lost,lapsed" doc:"For the appellant. won: its hearing gave another answer. lost: it bore the answer out. lapsed: it reached no count."`
	Decided    Moment   `json:"decided,omitzero" required:"false"`
	Hold       *Hold    `json:"hold,omitempty" doc:"Its wait for a link that could not be read."`
}

// A Hold is an appeal's wait for a link that could change the payment. The appeal was first counted without the link.
type Hold struct {
	Since Moment  `json:"since"`
	ForS  float64 `json:"for_s" doc:"How long it may last. Another appeal on the question ends it, and has the rest."`
	Kept  *Round  `json:"kept,omitempty" doc:"In a record: the count without the link, unless that came to stand, and so is among the rounds."`
}

// A Draw is all that fixes the order in which validators are seated.
type Draw struct {
	Height uint64 `json:"height" doc:"Whose seal it uses."`
	Epoch  uint64 `json:"epoch" doc:"Whose validators it is among."`
	Seed   string `json:"seed,omitempty" doc:"Absent until that seal is known."`
	Last   []int  `json:"last,omitempty" doc:"The validators that are drawn last, as benched or away."`
}

// A Seat is one validator's part in a hearing. It commits to its own answer, the
// commitments are closed, and only then may it reveal.
type Seat struct {
	Validator  int    `json:"validator"`
	Model      string `json:"model,omitempty" doc:"Only in an export: the model that its validator had named when it committed."`
	Committed  uint64 `json:"committed,omitempty" doc:"The height at which its commitment reached the log."`
	Closed     uint64 `json:"closed,omitempty" doc:"The height at which it was first allowed to reveal."`
	Revealed   uint64 `json:"revealed,omitempty" doc:"The height at which it did."`
	Commitment string `json:"commitment,omitempty"`
	Salt       string `json:"salt,omitempty"`
	Vote       []byte `json:"vote,omitempty" doc:"Its answer, packed as the commitment binds it. On wordings, a bit for each text."`

	Answer  json.RawMessage `json:"answer,omitempty" doc:"The same, readable. It has only the fields that are compared."`
	Award   int64           `json:"award,omitempty" doc:"What that answer would be worth."`
	Agrees  bool            `json:"agrees,omitempty" doc:"With the middle answer, once there is a verdict."`
	Trouble string          `json:"trouble,omitempty" doc:"Why it said that it could not answer yet."`
}
