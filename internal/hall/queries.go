package hall

import (
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/steering"
)

// Config returns the members and settings that are now in force.
func (h *Hall) Config() Config { return h.cfg }

// Books returns the applications, templates and contracts. Callers only read them.
func (h *Hall) Books() *accounts.Books { return h.books }

// Shut reports whether the hall takes no new questions, for want of models or processors.
func (h *Hall) Shut() bool { return h.steering.Swamped() || h.clock.lagging() }

// Vet returns what the next block would say to a request, its signature aside.
func (h *Hall) Vet(r *record.Request) *accounts.Refusal { return h.books.Vet(r, intake{h}) }

// VetApart is [Hall.Vet] in two steps, of which the second may run beside Apply.
func (h *Hall) VetApart(r *record.Request) (finish func(locked func(look func())) *accounts.Refusal) {
	return h.books.VetApart(r, intake{h})
}

// Waste returns what a validator would owe for carrying a request that is not new, and in whose name.
func (h *Hall) Waste(r *record.Request) (debtor string, debt time.Duration) {
	return h.books.Waste(r, intake{h})
}

// Open returns how many questions have not ended.
func (h *Hall) Open() int { return h.Census().Pending + h.Census().Accepted }

// Validators returns a copy of each validator's presence and standing, by number.
func (h *Hall) Validators() []steering.Validator { return h.steering.Validators() }

// Pulse returns how the network is doing.
func (h *Hall) Pulse() steering.Pulse { return h.steering.Pulse() }
