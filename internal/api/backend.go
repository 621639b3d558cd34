package api

import (
	"context"
	"errors"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/epoch"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
	"github.com/tallyhall/tallyhall/internal/sums"
)

// A Backend is the validator behind the API. Its methods are called from many
// goroutines. Any error from it means "this node cannot be sure", and becomes a 503.
type Backend interface {
	// Submit appends a request whose signature has been checked, and returns
	// once the hall has refused it, or has taken it and its receipt is sealed.
	// It passes over a [accounts.Unsigned] refusal, which only shows that some other
	// carrier spoiled a copy of the request.
	Submit(context.Context, *record.Request) (seal.Proof, *accounts.Refusal, error)

	// Sync returns once this node has applied every block that was ordered
	// before the call: a nonce made after the call has come back on the log.
	Sync(context.Context) error

	// SyncAsOf returns once this node has applied all that was acknowledged before a moment. That takes
	// no block, so it works on a halted log too, if enough validators say that they have got no further.
	SyncAsOf(context.Context, time.Time) error

	// Challenge is Sync with a reader's challenge for the nonce. It returns what can prove a question to that reader.
	// While no seals are being made, it returns [ErrNoProof] at once.
	Challenge(context.Context, record.Challenge, record.QuestionID) (Prover, error)

	// ProveRecent waits for the proof of a refusal. It returns nil if no recent block has that.
	ProveRecent(context.Context, record.Statement) (*seal.Proof, error)

	// Read lends the hall, and keeps it still until read returns. A question
	// that the hall has forgotten must already be known to Ended.
	Read(read func(*hall.Hall))

	// Ended returns a question that has ended, or nil. Its vote record may be on a slow disk, and is read only if asked for.
	Ended(id record.QuestionID, withRecord bool) (*Ended, error)

	// Watch returns a channel that receives, without ever blocking its sender,
	// after the question has appeared, changed or ended, and after its result
	// has been sealed. Signals may merge, and a needless one is harmless.
	Watch(record.QuestionID) (changed <-chan struct{}, stop func())

	// History returns up to limit questions whose results are sealed, in the
	// order that they ended, from the first whose Seq is above after. It reads their
	// vote records only if asked to.
	History(after uint64, limit int, records bool) ([]Ended, error)

	// HistoryOf is History for a reader of the results on an application's contracts, and of what it asked. It takes no longer however
	// many others there are, but may return a few: always the first that follows after and, short of the limit, the last that is sealed.
	HistoryOf(app string, after uint64, limit int) ([]Ended, error)

	// UneventfulUntil returns the last of the sealed results that follow seq before any event of an application, or
	// else seq. Those are the results and the notices, on its contracts and of the questions that it asked.
	UneventfulUntil(app string, seq uint64) (uint64, error)

	// Notices visits the notices of one block after another, for as long as visit
	// returns true. A block's place is the Seq of the last result before it,
	// and its height. It begins with the first whose place is not before the given one,
	// and leaves out the log's newest block, which a recovery could give up.
	Notices(ended, height uint64, visit func(ended, height uint64, notices []record.Notice) bool) error

	// Lacking returns the first height, from such a place on, up to which notices
	// may be missing, or 0. They may come later, or never.
	Lacking(ended, height uint64) (uint64, error)

	// RecoveryBefore returns the time of the last recovery that a block at this
	// height comes after, or zero. It may be called inside Notices.
	RecoveryBefore(height uint64) time.Time

	// LastRecovery returns the time of the last recovery that was not planned, or zero.
	LastRecovery() time.Time

	// WatchHistory is like Watch, and receives after History or Notices has grown.
	WatchHistory() (grown <-chan struct{}, stop func())

	// Before visits the results that come before seq, newest first, for as long
	// as visit returns true. Those that are not sealed yet are included.
	// With an owner, it visits only those on that owner's contracts.
	Before(owner string, seq uint64, visit func(seq uint64, r *record.Result) bool) error

	// Among is like Before, but visits the results with some rising seqs. It passes over a seq that none has.
	Among(seqs []uint64, visit func(seq uint64, r *record.Result) bool) error

	// Sums returns the index of the results by class. It may not know of the newest.
	Sums() *sums.View

	// SeqsOfApp returns those of the first so many results on an application's contracts, and of what it asked. A few others may be among them.
	SeqsOfApp(app string, most int) ([]uint64, error)

	// SeqsOnContract returns those of the first so many of a contract's results.
	SeqsOnContract(contract string, most int) ([]uint64, error)

	// EndedBy returns a seq that no result of this height or an earlier one is above, and that every later one is. The hall must have reached the height.
	EndedBy(height uint64) (uint64, error)

	// OnContract is like Before, but visits one contract's results in the order
	// of their [record.Result.Rank], from above the given one, or downward from below it.
	OnContract(contract string, rank uint64, downward bool, visit func(rank uint64, r *record.Result) bool) error

	// ProveAt proves again a statement of the block at height. It returns nil
	// if that height is not sealed yet, and an error if it has no such statement.
	ProveAt(height uint64, statement record.Statement) (*seal.Proof, error)

	// SealAt proves something under the seal of a height, which seeded its draws. It
	// returns nil if that height is not sealed.
	SealAt(height uint64) (*seal.Proof, error)

	// Epoch returns the epoch that the hall is in. It may be called inside Read.
	Epoch() *epoch.Epoch

	// Began returns the document and first height of that epoch or an earlier one.
	Began(number uint64) (document []byte, first uint64, ok bool)

	// HandIn offers the log a document that has been checked, and returns once an
	// epoch of its number has begun. That may be a rival's.
	HandIn(ctx context.Context, number uint64, document []byte) error

	// Health is cheap, and may be called for every request.
	Health() Health
}

// A Prover waits for the proofs about one question that are newer than its reader's challenge.
type Prover interface {
	// Open proves how the question stands now. It returns nil if that is not open.
	Open(context.Context) (*client.OpenProof, error)
	// Unknown proves that it has never been asked.
	Unknown(context.Context) (*client.OpenProof, error)
}

// ErrNoProof means that a node can for now give only its own word.
var ErrNoProof = errors.New("no proof can be made for now")

// An Ended is a question as the archive keeps it.
type Ended struct {
	Seq     uint64      // as in [record.Statement]
	Encoded []byte      // of the [certificate.Question]; nil once this node no longer keeps it
	Proof   *seal.Proof // of its result; nil until that is sealed
}

// Health is how a node is doing.
type Health struct {
	CaughtUp     bool
	LacksHistory bool          // it votes, but has yet to fetch some old results
	Unheard      bool          // the log has long taken nothing that this node sends
	Overloaded   bool          // new questions should be refused
	Hogs         []string      // if set, only those of these applications
	Backlog      time.Duration // how long new work would queue
	Ended        uint64        // the Seq of the last result
	Forgone      uint64        // up to this height, over two thirds of the validators lack the notices that this one does
}
