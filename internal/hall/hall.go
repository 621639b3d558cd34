package hall

import (
	"crypto/ed25519"
	"fmt"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A Host is what a hall needs from the node that runs it. None of it may
// change what the hall decides.
type Host struct {
	Archive Archive
	// Serves says whose duties to report; nil means nobody's.
	Serves func(record.Validator) bool
	// Signed checks a request's signature; nil means [record.Request.SignedBy].
	// A node may have done the work ahead of time.
	Signed func(*record.Request, ed25519.PublicKey) bool
}

// A Hall holds all open questions and all contracts. Apply must not run at the
// same time as any other method; the others may run together.
type Hall struct {
	cfg   Config
	host  Host
	books *accounts.Books
	state

	// All that follows can be rebuilt from the state.
	live     []*Ballot // the open ballots, by id, and some that have just been decided
	ballots  register
	tables   map[int]*ballot.Table // by the number drawn last
	spread   spread
	gone     ballot.Set // the numbers of those who have left
	out      Effects    // of the block being applied
	prepared Prepared   // the same
	tally    ballot.Tally
	warmer   warmer
}

// state is all that a snapshot holds.
type state struct {
	At         Moment
	Pace       pace
	NewestSeal Seal
	Unsealed   []Moment // oldest first
	LastBallot record.BallotID
	Turns      []turn       // the latest proposers, newest first
	Windows    []openWindow // oldest first

	Readings  map[string]*readings // by template
	Dockets   map[string]*docket   // of the contracts that have open questions
	Questions map[record.QuestionID]*Question

	Members    []Standing
	Bench      ballot.Set
	Rolls      []roll // who is drawn last, from the newest seal's height on
	Reviewed   Clock
	Swamped    Clock // when the network last was
	Straggling int   // blocks running in which too many have been far behind the log
}

// New returns the hall of a network on whose log nothing has happened yet.
func New(network record.Network, cfg Config, host Host) (*Hall, error) {
	if err := cfg.Check(); err != nil {
		return nil, err
	}
	if host.Serves == nil {
		host.Serves = func(record.Validator) bool { return false }
	}
	if host.Signed == nil {
		host.Signed = func(r *record.Request, key ed25519.PublicKey) bool { return r.SignedBy(network, key) }
	}
	h := &Hall{
		host: host,
		state: state{
			Pace:       firstPace(),
			NewestSeal: Seal{Seed: record.Digest(network)},
			Readings:   make(map[string]*readings),
			Dockets:    make(map[string]*docket),
			Questions:  make(map[record.QuestionID]*Question),
			Members:    make([]Standing, len(cfg.Members)),
		},
	}
	h.adopt(cfg)
	h.books = accounts.New(cfg.accounts(), accounts.Host{Signed: host.Signed})
	return h, nil
}

// Apply takes the next block. Its records all count before any deadline is
// looked at, and where a vote stands within the block changes no verdict.
func (h *Hall) Apply(block Block) Effects {
	if block.Height != h.At.Height+1 {
		panic(fmt.Sprintf("hall: blocks must come in order: got %d after %d", block.Height, h.At.Height))
	}
	elapsed := h.tick(block)
	h.out, h.prepared = Effects{Now: h.At}, block.Prepared
	if block.Change != nil {
		h.onChange(block.Change)
	}
	h.noteTurn(block.Proposer)
	h.callRoll(block, elapsed)
	for _, seal := range block.Seals {
		h.onSeal(seal)
	}
	h.books.Begin(accounts.Now{Height: h.At.Height, Clock: h.At.Clock, Unix: h.At.Unix}, intake{h})
	for _, batch := range block.Batches {
		h.onBatch(batch)
	}
	h.weighLoad()
	h.countStragglers()
	h.findIdlers()
	h.steerBallots()
	h.closeWindows()
	h.reviewStanding()
	h.keepRoll()
	h.noteUnsealed()
	h.Pace.endBlock(h.cfg.OutageLimit)

	out := h.out
	h.out, h.prepared = Effects{}, Prepared{}
	return out
}

func (h *Hall) onBatch(batch record.Verified) {
	if int(batch.From) >= len(h.Members) || h.gone.Has(int(batch.From)) {
		return
	}
	for _, reply := range h.books.Take(batch, intake{h}) {
		h.out.NeedsSeal = h.out.NeedsSeal || reply.Refusal == nil
		h.out.Replies = append(h.out.Replies, reply)
	}
	h.warmVotes(batch.Batch)
	for _, reveal := range batch.Reveals {
		h.onReveal(batch.From, reveal)
	}
	if !h.fromThisLife(batch) {
		return
	}
	for i := range batch.Proposals {
		h.onProposal(batch.From, &batch.Proposals[i])
	}
	for _, commit := range batch.Commits {
		h.onCommit(batch.From, commit)
	}
	for _, unable := range batch.Unables {
		h.onUnable(batch.From, unable)
	}
}

func (h *Hall) changed(q *Question) { h.out.Changed = append(h.out.Changed, q) }
