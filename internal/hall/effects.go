package hall

import (
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A Block is one step of the log, as the hall needs it.
type Block struct {
	Height   uint64
	Time     time.Time
	Proposer record.Validator
	Batches  []record.Verified // the hall ignores their shares and nonces
	Seals    []Seal            // those that this block's shares completed, lowest first
	// BadShares names validators whose shares in this block proved false.
	BadShares []record.Validator
	// Prepared, if set, is what [Hall.Prepare] made of these batches after the last block.
	Prepared Prepared
	Change   *Change // if an epoch begins with this block
}

// A Seal is, to the hall, a number that nobody could know or choose before
// honest validators had applied the block at Height.
type Seal struct {
	Height uint64
	Seed   record.Digest
}

// Effects are what applying a block asks of the caller. The questions in them
// belong to the hall until they have ended, so read them before the next Apply.
type Effects struct {
	Now     Moment
	Replies []Reply         // one for each request, in order; none for a repeated batch
	Duties  []Duty          // in order, for the validators that this hall serves
	Changed []*Question     // open questions whose round, status, answer or appeals changed; may repeat
	Ended   []*Question     // in order; the hall has forgotten them, so archive them before the next Apply
	Notices []record.Notice // in order, for applications to follow

	// NeedsSeal is set when a receipt, a result or a draw depends on the seal
	// of this height. Every node must then sign it.
	NeedsSeal bool
}

// What became of a request is the books' to say.
type (
	Reply       = accounts.Reply
	Refusal     = accounts.Refusal
	RefusalCode = accounts.RefusalCode
)

const (
	Unsigned    = accounts.Unsigned
	Forbidden   = accounts.Forbidden
	NotFound    = accounts.NotFound
	Invalid     = accounts.Invalid
	Conflict    = accounts.Conflict
	TooLate     = accounts.TooLate
	NoAllowance = accounts.NoAllowance
	Full        = accounts.Full
)

// A Duty is work that the hall hands to one validator.
type Duty struct {
	Kind DutyKind
	To   record.Validator
	From record.Validator // for Watch: who gave the alert
	*Matter
	Commitment record.Commitment // for Reveal: what the validator has on the log
}

// A DutyKind says what to do about a matter.
type DutyKind uint8

const (
	Lead    DutyKind = iota // read and propose
	Sit                     // read, and commit once there is a proposal; repeated when it arrives
	Reveal                  // open the commitment
	Release                 // the ballot needs nothing more
	Watch                   // keep up with its pages, in case of being called
)

func (k DutyKind) String() string { return [...]string{"lead", "sit", "reveal", "release", "watch"}[k] }

// A Matter describes a ballot to those who work on it. It never changes, so
// it may be shared between goroutines.
type Matter struct {
	Ballot   record.BallotID
	Class    BallotKind
	Question record.QuestionID
	App      string
	Contract string
	Args     []byte
	Case     *contract.Case
	Leader   record.Validator
	Proposal *Proposal // nil until the leader has made it
	Draw     Draw      // see [Hall.Foresee]
	Ladder   ballot.Ladder

	Asked  Clock // when the question reached the log
	Began  Clock // when this round's reading began
	Tried  int   // proposals on the question before this round's
	Upset  int   // of those, how many were appealed, and then fell or lapsed
	Docket int   // outcomes that were waiting on its contract
	Urgent bool  // a second saved is worth spare model calls
}

// An Archive remembers the questions that the hall has forgotten.
type Archive interface {
	// Ended returns the digest of the request that asked a question, and the
	// height at which it ended. It must not guess: if it cannot tell, it panics.
	Ended(record.QuestionID) (request record.Digest, height uint64, ok bool)
}
