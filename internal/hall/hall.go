// Package hall is the state machine that every node runs over the same log. Blocks
// go in; duties and results come out. It has no clock, goroutine, disk or socket of
// its own, and map order never shapes what it does.
//
// It is only the frame. Package accounts takes the requests, package kernel takes
// the votes and decides, and package steering chooses the moves between.
//
//	hall.go      the order in which a block is applied, and what callers may ask between blocks
//	effects.go   what goes in and comes out
//	config.go    what the validators agreed on
//	clock.go     the network's own time
//	books.go     how the books and the kernel see each other, and what the books are told after a block
//	fetch.go     fetching questions from memory before they are shown
//	flood.go     telling when appeals may have been crowded out of a block
//	foresee.go   the duties of an appeal that has yet to reach the log
//	snapshot.go  saving and restoring the state
//	load.go      filling a hall from an upgrade's stream
//	retrace.go   bringing it up to what a network has sealed, without counting votes
package hall

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/steering"
)

// A Host is what a hall needs from the node that runs it. None of it may
// change what the hall decides.
type Host struct {
	accounts.Host
	Archive Archive
	Serves  func(record.Validator) bool // whose duties to report

	Reckoner *ballot.Reckoner // keeps the bars. By default a hall has its own.
}

func (h Host) withDefaults() Host {
	if h.Reckoner == nil {
		h.Reckoner = new(ballot.Reckoner)
	}
	return h
}

// A Hall holds all open questions and all contracts. Apply must not run at the
// same time as any other method; the others may run together.
type Hall struct {
	*view
	cfg      Config
	host     Host
	clock    clock
	books    *accounts.Books
	kernel   *kernel.Kernel
	steering *steering.Steering
	undated  bool // the batch that is being taken came in this very block
	appealed int  // the weight of the appeals that this block has filed
}

// A view answers all that callers ask about questions and hearings. Under this name, they cannot replace it.
type view = kernel.View

// New returns the hall of a network on whose log nothing has happened yet.
func New(cfg Config, host Host) (*Hall, error) {
	if err := cfg.Check(); err != nil {
		return nil, err
	}
	return around(accounts.New(cfg.accounts(), host.Host), cfg, host), nil
}

// around returns a hall that has some books, and no question.
func around(books *accounts.Books, cfg Config, host Host) *Hall {
	h := &Hall{cfg: cfg, host: host.withDefaults(), books: books, clock: clock{Tick: firstTick, Beat: firstTick}}
	h.kernel = kernel.New(h.kernelHost(), h.newRoster())
	h.view, h.steering = &h.kernel.View, steering.New(h.kernel, cfg.Steering)
	h.steering.Timesheet = &h.books.Timesheet
	return h
}

func (h *Hall) kernelHost() kernel.Host {
	return kernel.Host{Books: ledger{h.books}, Shelf: h.books.Shelf(), Serves: h.host.Serves, Reckoner: h.host.Reckoner}
}

func (h *Hall) newRoster() *certificate.Roster {
	return certificate.NewRosterWith(h.host.Reckoner, h.cfg.Members, h.cfg.Committee)
}

// Rehearse counts the votes of a block that has been read, and will probably be the next. Only one may run at a time.
func (h *Hall) Rehearse(votes *kernel.Votes, workers kernel.Workers) {
	h.kernel.Rehearse(votes, workers)
}

// Apply takes the next block. Its records all count before any deadline is
// looked at, and where a vote stands within the block changes no verdict.
func (h *Hall) Apply(block Block) Effects {
	if block.Votes == nil {
		block.Read()
		defer block.Votes.Release()
	}
	h.clock.Stopped = h.books.IsClosed()
	now := h.clock.tick(block)
	h.kernel.Begin(now, h.clock.forThrottle(now.Clock-h.Now().Clock))
	if block.Change != nil {
		h.change(block.Change)
	}
	for _, seal := range block.Seals {
		h.clock.sealed(seal.Height)
		h.kernel.Seal(seal.Height, seal.Seed)
		h.steering.Sealed(seal.Height)
	}
	for _, v := range block.BadShares {
		h.steering.Convict(v)
	}
	out := Effects{Now: now, Replies: slices.Grow([]accounts.Reply(nil), block.requests())}
	h.books.Begin(h.clock.forBooks(), intake{h})
	h.books.TurnTimesheet(h.steering.Agreed)
	h.kernel.Date()
	h.kernel.Rehear()
	for i, batch := range block.Batches {
		h.undated = i >= len(block.Batches)-block.Undated
		if h.Roster().Has(batch.From) {
			out.Replies = append(out.Replies, h.books.Take(batch, intake{h})...)
			h.steering.Hear(batch.Batch)
		}
	}
	h.undated = false
	h.noteFlood()
	h.kernel.Take(block.Votes)
	h.steering.Steer()
	out.Effects = h.kernel.End(block.Proposer)

	h.tellAppeals(out.Notices, out.Ended)
	h.tellBooks(out.Notices, out.Checked, out.Ended)
	for _, reply := range out.Replies {
		out.NeedsSeal = out.NeedsSeal || reply.Refusal == nil
	}
	if out.NeedsSeal {
		h.clock.Unsealed = append(h.clock.Unsealed, now)
	}
	return out
}

func (h *Hall) change(c *Change) {
	if err := c.Config.Check(); err != nil || len(c.Config.Members) < len(h.cfg.Members) {
		panic(fmt.Sprintf("hall: a change must be sound, and keep the numbers: %v", err))
	}
	h.cfg = c.Config
	h.books.Adopt(h.cfg.accounts())
	h.kernel.Change(h.newRoster(), c.NewKeys)
	h.steering.Change(h.cfg.Steering, c.NewKeys)
}

// Config returns the members and settings that are now in force.
func (h *Hall) Config() Config { return h.cfg }

// Books returns the applications, templates and contracts. Callers only read them.
func (h *Hall) Books() *accounts.Books { return h.books }

// Shut reports whether the hall refuses new questions: everyone's for want of processors, or the busiest applications' for want of models.
func (h *Hall) Shut() bool { return h.steering.Swamped() || h.clock.lagging() }

// Vet returns what the next block would say to a request, its signature aside. See [forecast] for where it is stricter.
func (h *Hall) Vet(r *record.Request) *accounts.Refusal { return h.books.Vet(r, forecast{intake{h}}) }

// VetApart is [Hall.Vet] in two steps, of which the second may run beside Apply.
func (h *Hall) VetApart(r *record.Request) (finish func(locked func(look func())) *accounts.Refusal) {
	return h.books.VetApart(r, forecast{intake{h}})
}

// Waste returns what a validator would owe for carrying a request that is not new.
func (h *Hall) Waste(r *record.Request) time.Duration {
	return h.books.Waste(r, intake{h})
}

// ForeseeDraws returns the duties that a seal will probably bring, before the log has it. It must not run beside Rehearse.
func (h *Hall) ForeseeDraws(height uint64, seed record.Digest) []kernel.Duty {
	return h.steering.ForeseeDraws(height, seed)
}

// Open returns how many questions have not ended.
func (h *Hall) Open() int { return h.Census().Pending + h.Census().Accepted }

// Validators returns a copy of each validator's presence and standing, by number.
func (h *Hall) Validators() []steering.Validator { return h.steering.Validators() }

// Pulse returns how the network is doing.
func (h *Hall) Pulse() steering.Pulse { return h.steering.Pulse() }
