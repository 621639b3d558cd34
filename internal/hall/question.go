package hall

import (
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Clock is the hall's own time. It stands still while the log does.
type Clock = time.Duration

// A Moment is a place on the log. The zero Moment means "not yet".
type Moment struct {
	_      struct{} `cbor:",toarray"`
	Height uint64
	Clock  Clock
	Unix   int64 // the block's time in milliseconds; only for people
}

// IsZero reports whether the moment has yet to come.
func (m Moment) IsZero() bool { return m.Height == 0 }

// A Status only ever moves forward.
type Status uint8

const (
	Pending Status = iota
	Accepted
	Final
	Undetermined
)

func (s Status) String() string {
	return [...]string{"pending", "accepted", "final", "undetermined"}[s]
}

// Ended reports whether nothing more can happen.
func (s Status) Ended() bool { return s >= Final }

// A Question is the whole story of one submission. Its exported fields are
// both the hall's working state and, once it has ended, its vote record.
type Question struct {
	_        struct{} `cbor:",toarray"`
	ID       record.QuestionID
	Request  record.Digest
	App      string
	Contract string
	Args     []byte
	Ask      accounts.Ask
	Bound    record.Binding

	Status       Status
	Rounds       []*Round
	OutcomeRound int    // the round whose answer was last accepted, from 1
	Position     uint64 // on its contract, from 1; kept even if the answer is overturned
	Paid         int64
	Reason       string // why it is undetermined

	Asked, Accepted, Ended Moment
	Promised               Clock // the appeal window, if it was shortened while the question was open

	contract *docket
	asCase   *contract.Case
}

// Outcome returns the proposal that was last accepted, or nil.
func (q *Question) Outcome() *Proposal {
	if q.OutcomeRound == 0 {
		return nil
	}
	return q.Rounds[q.OutcomeRound-1].Proposal
}

// Disputed reports whether an accepted outcome is under appeal, or has been
// overturned and awaits the answer that replaces it.
func (q *Question) Disputed() bool {
	return q.Status == Accepted && (q.OutcomeRound != len(q.Rounds) || q.round().open(AppealBallot) != nil)
}

// Appealable reports whether an appeal that reached the hall now would be heard.
func (q *Question) Appealable() bool {
	if q.Status != Accepted || q.OutcomeRound != len(q.Rounds) {
		return false
	}
	return q.round().Window != nil || q.round().open(AppealBallot) != nil
}

// Result summarises an ended question, given the digest of its encoding.
func (q *Question) Result(encoded record.Digest) record.Result {
	result := record.Result{
		Question: q.ID, Request: q.Request, Contract: q.Contract, Final: q.Status == Final,
		Reason: q.Reason, Position: q.Position, Paid: q.Paid, Rounds: len(q.Rounds), Record: encoded,
		Asked: q.Ask.Submission, Bound: q.Bound, Owner: q.Ask.Owner, AskedAt: q.Asked.Unix, EndedAt: q.Ended.Unix,
	}
	if result.Final {
		result.Answer, result.Award = q.Outcome().Answer, q.Outcome().Award
	}
	return result
}

func (q *Question) round() *Round { return q.Rounds[len(q.Rounds)-1] }

// A Round is one leader's turn, with all the ballots on its proposal.
type Round struct {
	_        struct{} `cbor:",toarray"`
	Leader   record.Validator
	Began    Moment
	Reading  Clock // since when its validators have been reading; a leader drawn from the committee has a head start
	Proposal *Proposal
	Ballots  []*Ballot // the committee first
	Appeals  []Appeal
	Accepted Moment
	Window   *Window // while appeals may be filed
	End      RoundEnd
	Detail   string // more about End, for people
}

// open returns the undecided ballot of that kind, or nil.
func (r *Round) open(kind BallotKind) *Ballot {
	for _, b := range r.Ballots {
		if b.Kind == kind && b.Verdict == ballot.Open {
			return b
		}
	}
	return nil
}

// A RoundEnd says why a round gave way to the next.
type RoundEnd uint8

const (
	Current      RoundEnd = iota // it did not
	LeaderSilent                 // no proposal came in time
	BadProposal                  // the contract could not make an award of it
	Rejected                     // the committee did not pass it
	Marginal                     // its committee found it at the edge of what they read
	Overturned                   // an audit or an appeal went against it
	SourcesMoved                 // the pages changed under it; nobody is to blame
	Outage                       // its validators could not work, for too long
)

func (e RoundEnd) String() string {
	return [...]string{"", "leader_silent", "bad_proposal", "rejected", "marginal", "overturned", "sources_moved", "outage"}[e]
}

// A Proposal is a leader's answer as the hall took it. It never changes.
type Proposal struct {
	_        struct{} `cbor:",toarray"`
	Answer   []byte
	Award    int64
	Evidence []record.Evidence
	At       Moment

	parsed contract.Answer
	digest record.Digest
}

// Parsed returns the answer. Like Digest, it is for proposals that came from
// the hall, and not for ones decoded from a stored record.
func (p *Proposal) Parsed() contract.Answer { return p.parsed }

// Digest is what commitments bind.
func (p *Proposal) Digest() record.Digest { return p.digest }

// A Window is a time in which an outcome may be appealed. What decides the
// appeal's seats is fixed when it opens, so the appellant's timing steers
// nothing, and the seal is usually there before the appeal is.
type Window struct {
	_      struct{} `cbor:",toarray"`
	Opened Moment
	Draw   Draw
}

// An Appeal is one acknowledged request to hear an outcome again.
type Appeal struct {
	_       struct{} `cbor:",toarray"`
	Request record.Digest
	App     string
	Text    []byte
	Filed   Moment
	Ballot  record.BallotID // appeals filed during a hearing join it
}

// A BallotKind says why a ballot was called. All kinds run alike.
type BallotKind uint8

const (
	CommitteeBallot BallotKind = iota
	AuditBallot
	AppealBallot
)

func (k BallotKind) String() string { return [...]string{"committee", "audit", "appeal"}[k] }

// A Draw is all that fixes the order in which validators are seated.
type Draw struct {
	_       struct{}      `cbor:",toarray"`
	Height  uint64        // whose seal it uses
	Seed    record.Digest // zero until that seal is known
	Last    ballot.Set    // those who are drawn last: see [Hall.keepRoll]
	Numbers int           // validators were numbered below this,
	Gone    ballot.Set    // and these had left
}

// A Ballot asks more and more validators about one proposal, until enough of
// them are of one mind.
type Ballot struct {
	_       struct{} `cbor:",toarray"`
	ID      record.BallotID
	Kind    BallotKind
	Draw    Draw
	Ladder  ballot.Ladder // the rungs that may decide it
	Seats   Seats         // those called so far, in the order drawn
	Newest  int           // Seats[Newest:] came with the latest call
	Verdict ballot.Verdict
	Rung    int // the seats of the rung that decided it

	Called, Decided Moment

	Due      Clock // for the proposal, while there is none
	Compared int   // Seats[:Compared] have been looked at for idlers
	Extended bool  // its slow seats have had a second chance
	Hastened bool  // they need none, since the others were quick
	Alerted  bool  // a seat has said that its pages churn
	Stalled  Clock // since when it has been unable to go on, or 0

	question *Question
	round    *Round
	seated   []record.Validator // as in Seats, but quick to search: every vote on the log is looked up
	asked    Clock              // as in its question
	alarm    Clock              // when the hall will next look at it unasked
	touched  bool
	matter   *Matter
}

// A Seat is one validator's part in a ballot. It commits; the hall closes the
// commitments that it has; and only then may those seats reveal. A commitment
// that misses a close waits for the next, if the ballot goes on that long.
type Seat struct {
	Validator  record.Validator
	Committed  uint64 // the height of each step, or 0
	Closed     uint64
	Revealed   uint64
	Commitment record.Commitment
	Salt       record.Salt
	Vote       record.Vote
	Dissent    *record.Dissent
	Trouble    record.Trouble
	Since      Clock // when its present step began
	Due        Clock // when the ballot stops expecting that step; 0 if it expects none
	Overdue    bool  // a late vote still counts, but others are called in its place
	Withheld   bool  // it is overdue to reveal, and was seen to have had the time
}
