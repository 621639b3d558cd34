package hall

import (
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A Block is one step of the log, as the hall needs it.
type Block struct {
	Height   uint64
	Time     time.Time     // by its proposer's clock, and not before any of its batches was sent
	Lag      time.Duration // behind Time, of the voters' median clock, which no proposer can move
	Proposer record.Validator
	Batches  []record.Verified // the hall ignores their shares and nonces
	// Undated counts the last of those batches, which came in this very block. Their questions get their dates from the next.
	Undated int
	Seals   []Seal // those that this block's shares completed, lowest first
	// BadShares names validators whose shares in this block proved false.
	BadShares []record.Validator
	Change    *Change // if an epoch begins with this block

	Votes *kernel.Votes // those of its batches, once it has been read
}

// Read does the part of a block's work that needs no state. It may run beside [Hall.Apply], which otherwise does it.
// The batches' votes must then stay as they are.
func (b *Block) Read() { b.Votes = kernel.ReadVotes(b.Batches) }

func (b *Block) requests() (n int) {
	for _, batch := range b.Batches {
		n += len(batch.Requests)
	}
	return n
}

// A Seal is, to the hall, a number that nobody could know or choose before
// honest validators had applied the block at Height.
type Seal struct {
	Height uint64
	Seed   record.Digest
}

// A Change is the start of an epoch: new members, new settings, or both. It comes
// before all else in its block. Open questions keep the limits that they were asked under.
type Change struct {
	Config  Config             // must pass [Config.Check], and keep every member's number
	NewKeys []record.Validator // those who stay, but whose keys were replaced
}

// Effects are what applying a block asks of the caller: Duties, Notices, the
// questions that have Ended, and whether this height NeedsSeal.
type Effects struct {
	Now     certificate.Moment
	Replies []accounts.Reply // one for each request, in order; none for a repeated batch
	kernel.Effects
}

// An Archive remembers the questions that the hall has forgotten.
type Archive interface {
	// Ended reports whether a question ended in a block that the hall has finished, and whether the
	// request with this digest asked it. It must not guess: if it cannot tell, it panics.
	Ended(id record.QuestionID, request record.Digest) (same, ok bool)
}

// A Member is what a validator declared about itself.
type Member = certificate.Member
