// Package stream is a network's book in plain terms, which no release's layout shapes.
// A reader for each old format yields one, and the hall's loader makes today's state of it.
//
// A stream is a [Head], and then entries in this order:
//
//	Application  each, by name
//	Template     each, in order of publication
//	Policy       each, followed by its open Questions, by position
//	Sweep, LookBack, Refusal, Untaken and Note, in any order
//
// It has only what cannot be worked out again. Indexes, timers, rations, validators' standing, watches'
// checks and hearings under way are left out. Results are not in it whole: their seals cover
// their bytes, so the store keeps them as they are.
//
// The stream of the latest released format has other entries: see kept.go.
//
// Times are in Unix milliseconds, but for an incident's, which are in seconds. A [time.Duration] that names a moment is on the hall's clock.
package stream

import (
	"crypto/ed25519"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/spending"
)

// An Entry is an *[Application], *[Template], *[Policy], *[Question], *[Sweep], *[LookBack], *[Refusal], *[Untaken] or *[Note];
// or else a *[KeptRow], *[KeptPolicy] or *[KeptQuestion].
type Entry any

// A Head says where a network stood.
type Head struct {
	Now      Moment
	Elapsed  Elapsed
	Ended    uint64 // the seq of the last result
	LogBytes uint64

	Epoch      []byte   // the document of the present one; empty for the genesis
	EpochFirst uint64   // its first block
	Rosters    []Roster // by epoch
	Keyed      []uint64 // by validator: the epoch in which its keys came in

	LastHearing record.HearingID
	Spent       map[record.Validator]record.Tokens // as each has reported

	// The emergency orders so far on each application and policy. An odd number means that one is in force.
	Suspensions, Quarantines map[string]uint64
	Closures                 uint64 // the same, for the orders that close and open the whole network

	Kept *KeptBooks // nil if the book is in plain terms
}

// A Moment is a place on the log. The zero Moment means "not yet".
type Moment struct {
	_      struct{} `cbor:",toarray"`
	Height uint64
	Clock  time.Duration
	Unix   int64
}

// Elapsed is how far appeal windows had run: by the clock, by proposers, and by seals.
type Elapsed struct {
	_               struct{} `cbor:",toarray"`
	Clock           time.Duration
	Spanned, Sealed uint64
}

// A Roster is the validators of one epoch, by number.
type Roster struct {
	Members   []Member
	Committee int
}

// A Member is what a validator declared about itself.
type Member struct {
	Operator string `json:"operator"`
	Family   string `json:"family"`
	Gone     bool   `json:"gone,omitempty"`
}

// An Application is one that was ever enrolled.
type Application struct {
	record.Application
	Keys    []record.Key // and tokens, oldest first
	Keepers []record.Validator
	Dropped bool
	Meter   spending.Meter
	Cap     record.Cap

	Owed      time.Duration  // when its lost appeals will have been forgiven
	Appealing map[string]int // its undecided appeals, by the payer of their questions
}

// A Template is one published version. Its source never changes, since results name its digest.
type Template struct {
	Name, Owner string
	Source      []byte
	Retired     bool
}

// A Policy is a contract, with all that it has had.
type Policy struct {
	ID, Template, Owner string
	Askers, Appellants  []string
	Holder              ed25519.PublicKey
	Public              bool
	Waiting             time.Duration // from the start of cover until it pays
	Origin              [8]byte       // of the request that made it

	History   []Revision
	Sole      *Sole    // nil if it has had no award; it means nothing unless the policy pays once
	Results   []Result // that were awarded or paid anything, in order
	Arrears   int64    // what it has earned, and no result has paid
	Unsettled bool     // it may have earned more: outcomes were yet to be settled again
	Watch     *Watch
	Moves     []Move // oldest first
	Proposal  *Proposal
	Unagreed  []Unagreed // nil if its rules kept no more than the proposal
	IsRefined bool       // it pays once, and is known to await no rest of an award that was given on bounds
	Memory    Memory

	Positions, Questions uint64        // handed out, and asked, so far
	HolderOwes           time.Duration // when its holder's ration will be whole again
	HolderOpen           int           // its holder's open questions
	OwnerAhead           bool          // its owner has a question open that the holder's would wait for
}

// A Move ended one edition of a policy, and keeps what that had.
type Move struct {
	At, From int64
	Earlier  string // keep, offer or replace
	Template string
	Params   [][]byte // by revision
	Later    [][]byte // and those of the revisions since
	Outdated bool
	Agreed   bool  // it had its claimant's consent wherever rules 4 ask for that
	Notice   int64 // when the day on which it came was over, or 0
}

// Unagreed is a move that was proposed, and not made.
type Unagreed struct {
	_      struct{} `cbor:",toarray"`
	Digest [32]byte // SHA-256 of its JSON
	Moves  int      // that the policy had had
}

// A Proposal is a move that waits for consent.
type Proposal struct {
	Move    []byte // JSON
	Waiting []string
}

// A Revision is one version of a policy's terms.
type Revision struct {
	Kind            record.Kind
	At, From, Until int64
	Params          []byte // nil if they are those before
	State           []byte // of the whole period, in the revision that begins it
	Paid            int64  // by the results under this version
}

// Sole is the one award of a policy that pays once, and what its limit withheld of that. Its results say what was paid.
type Sole struct{ Award, Withheld int64 }

// A Result is what a final answer came to.
type Result struct {
	Template     string // of its edition
	Revision     int    // from 0
	Args, Answer []byte
	Award, Paid  int64
	Note         string
	AskedAt      int64
}

// A Watch is how one policy is watched, and what has come of that.
type Watch struct {
	Every time.Duration // as its owner asked
	Args  []byte
	Pace  time.Duration // which slows after the cover; 0 if it has stopped

	// The last claim that it opened on the policy.
	Claim        record.QuestionID // zero once that has ended
	Began, Award int64
	Misses       int   // claims for as much that fell short
	Rested       int64 // another needs a finding from after this
	Sought       int64 // when the incident that those claims were for began
	IsBehind     bool  // the last was for a loss that the finding may hide

	// All of an owner's policies on one subject have the same of these.
	Finding        []byte    // the answer that a sure count last settled, as JSON
	Votes          []Sampled // that gave it, if they were kept
	Found, Checked int64
	Lapsed         bool // it found only silence, past the deadline
	Tokens         record.Tokens
	Opened         uint64 // claims, in all
}

// Sampled is a packed vote, and how many seats gave it.
type Sampled struct {
	_     struct{} `cbor:",toarray"`
	Vote  []byte
	Seats int
}

// A LookBack is a claim that is yet to be asked under earlier editions of its policy.
type LookBack struct {
	Name     string // the policy's owner, a zero byte and the claim's id
	Contract string
	Claim    record.Submission
	Editions []int // by the moves before each
}

// Untaken is a signed request that reached the log after the checkpoint, and changed nothing. Its sender may have been told so.
type Untaken struct {
	App     string
	Signer  record.KeyID
	Request record.Digest
	Until   int64
}

// A Sweep asks one question of every policy that shares a subject with the one that it names.
type Sweep struct {
	record.Submission
	Contract       string
	Cursor         string // the last policy that it has dealt with
	Asked, Skipped int
	Done           bool
	Height         uint64      // at which it was taken
	Left           []Departure // the policies that it must still ask, though they have moved to another subject since
	Stayed         string      // one that still has the subject, if any has, since the policy that it names may be among those
}

// A Departure is a policy's move away from a subject.
type Departure struct {
	Contract string
	Height   uint64
	Moves    int // before the edition that had the subject
}

// A Refusal keeps a signed request that was refused from being taken later.
type Refusal struct {
	Name          string // its application, a zero byte, the public key and the request's digest
	Until, Forget int64
	Code          uint8 // an [accounts.RefusalCode]
	Field         string
}

// A Note is a small fact that the books keep for good. Each part of its key ends with a zero byte.
type Note struct {
	Kind       NoteKind
	Key, Value []byte
}

// A NoteKind says what a note's key and value are. A time in a value is eight bytes, big-endian, with the top bit flipped.
type NoteKind int

const (
	RequestTaken NoteKind = iota // application, idempotency key: the request's digest
	AppealTaken                  // application, question, idempotency key: the appeal's digest, and its height
	Reason                       // policy, question, author, appeal: its time, and the hash of its reason
	Erasure                      // policy, question, author: its time
	RevokedKey                   // application, public key: 1
	Webhooks                     // application, validator: a [record.HookList], as JSON
)
