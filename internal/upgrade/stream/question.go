package stream

import (
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

// A Question is the story of one submission so far. A stream has those that are open,
// and the vote record of one that has ended is read into the same form.
type Question struct {
	ID              record.QuestionID
	Request         record.Digest
	Contract, Owner string
	Version         int // of the policy's terms, when it was asked
	Submission      record.Submission
	Edition         Edition
	Limits          Limits
	Hold            time.Duration // for which its appeals may wait for links; 0 for the default
	Earlier         uint64        // questions on its policy
	Joint           bool          // the claimant's side is a holder and applications too
	Begun           []int64       // the beginnings of its policy's incidents that outlast their terms

	Status   string // pending, accepted, final or undetermined
	Position uint64
	Rounds   []Round // those that are over
	Appeals  []Appeal
	Tokens   record.Tokens

	Standing int       // the round whose answer stands, from 1
	Sure     bool      // a sure count gave or upheld that answer
	Since    Moment    // when it came to stand
	Windows  [2]Moment // when the payer's and the claimant's opened; zero if it is used

	Read, SurelyRead uint16 // by bit, the named pages that its hearings may have found, and that they did

	// Only one that is open has these, from rules 4 on.
	Seen     []Article        // by the seats of its appeals, in hearings that left no round
	Beside   []string         // the marks of the rows that were seen beside its answer's
	Informed record.HearingID // no verdict on a twin from before this hearing calls for a review of it
	Refuting *Refuting

	Asked, Accepted, Ended Moment
	Reheard                Moment // after an earlier upgrade

	// Only one that has ended has these.
	Rules               int // under which it did, or 0 before rules 4
	Bound               record.Binding
	Paid                int64
	Note, Cause, Reason string
}

// Refuting is a try in a hold that left no answer, and showed the count that the hold keeps to be wrong.
type Refuting struct {
	Round
	Cause, Reason string
}

// An Edition is the one of its policy that a question was asked under.
type Edition struct {
	_           struct{} `cbor:",toarray"`
	Moves       int
	From, Until int64
}

// Limits were fixed when a question was asked.
type Limits struct {
	_                struct{} `cbor:",toarray"`
	Window           time.Duration
	Appeals          int
	Patience, MaxAge time.Duration
	Thrifty, Sure    bool
	Check            bool
}

// A Round is one hearing, as it was counted.
type Round struct {
	Appeal int // which it heard, from 1; 0 for the first answer
	Hearing
	Wordings []Hearing
	Decided  Moment
	Articles []Article
	Carried  bool   // it was counted under still earlier rules than those that stored it
	Without  string // the worst link that it did without: missing, down or ""

	// What it found, if it passed.
	Answer, Ranges []byte // canonical JSON
	Ruling
	Gone bool // it bore out an answer that too few sites still report

	Placing        *Placing // nil if its rules kept only
	Earlier, Later int64    // the seconds by which its incident's beginning is in doubt
}

// A Ruling is what an answer is worth.
type Ruling struct {
	Award, High int64
	Terms       int // the revision that applied, from 0
	Note        string
}

// A Placing is what appeals and settlement need of an answer.
type Placing struct {
	Began    [2]int64 // the earliest and the latest, in Unix seconds
	Reported bool
	Rulings  []Ruling // under each of the earlier terms that could apply, and then its own
}

// A Hearing is a draw, what its seats said, and how that was counted.
type Hearing struct {
	ID       record.HearingID
	Subject  [16]byte
	Called   Moment
	Draw     Draw
	Repeat   bool
	Offered  []int // the seats whose texts it weighed
	Seats    []Seat
	Votes    [][]byte // packed; none from before rules 3, which today's cannot read
	Lacks    *Lacks
	Accounts []Account
	Count
}

// A Count is how a hearing ended.
type Count struct {
	Verdict       string // open, passed, split, short or repeated
	Rung, Bar     int
	Sure, Upholds bool
	Leader        int    // a seat
	Agreed        []byte // the seats, by bit
}

// An Account is what one seat gave beside its vote.
type Account struct {
	Seat     int
	Wording  []byte
	Passages []Passage
	Gaps     []Gap
}

// Lacks are the sites for which a hearing's seats excused themselves.
type Lacks struct {
	_       struct{} `cbor:",toarray"`
	Excuses int
	Sites   []struct {
		_    struct{} `cbor:",toarray"`
		Gap  Gap
		Lead int
	}
}

// A Gap is why a seat could not hear a site.
type Gap struct {
	_               struct{} `cbor:",toarray"`
	Site            uint8
	Cause           record.Cause
	Address, Detail string
}

// A Draw fixed the order in which validators were seated.
type Draw struct {
	_      struct{} `cbor:",toarray"`
	Height uint64
	Number record.HearingID
	Epoch  uint64
	Last   []byte // those drawn last, by bit
	Seed   record.Digest
}

// A Seat is one validator's part in a hearing.
type Seat struct {
	Validator                   record.Validator
	Trouble                     record.Trouble
	Committed, Closed, Revealed uint64 // heights, or 0
	Vote                        uint16 // its place in the hearing's Votes, from 1; or 0
	Commitment, Salt            []byte
}

// A Passage is what a seat quoted of one source.
type Passage struct {
	_       struct{} `cbor:",toarray"`
	Source  uint8
	Address string // of the article, unless it is the source's own
	ReadAt  int64
	Text    string
	Cut     bool
}

// An Article is one that the seats named.
type Article struct {
	Address   string
	Relied    bool  // an honest seat is known to be among them
	Spoke     bool  // its own text said something
	Published int64 // in Unix seconds, or 0
}

// An Appeal is one that was acknowledged.
type Appeal struct {
	Request        record.Digest
	App            string
	Claimant       bool // or else the payer's
	Text           []byte
	Links          []string
	Filed, Decided Moment
	Elapsed        Elapsed // when it was filed
	Result         string  // open, lost, won or lapsed

	// If it was held for a link:
	HeldSince Moment
	HeldUntil time.Duration
	Untried   time.Duration // it lasts so much longer, since its tries could not be made
	Kept      *Round        // the count without the link, unless that has come to stand
}
