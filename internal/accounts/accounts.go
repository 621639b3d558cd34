// Package accounts keeps a network's books: who may sign, which templates and
// contracts there are, what each policy covers and has been paid, and how much
// of the network each application has used.
//
// It takes every request on the log, and hands asks and appeals on to the hall
// through [Questions]. It knows nothing of how a question is decided.
//
// Like the hall, it is pure: the same calls leave the same books on every node.
// Methods that only read may run together; all others must run alone.
//
// The files are grouped by prefix. Start at request.go, which takes each request.
//
//	request*.go   considering a request, refusing it, and handing asks and appeals on
//	app*.go       applications: their keys and webhooks, their share of the network, and what they spend
//	templates.go  publishing and retiring templates
//	policy*.go    making, amending, renewing and moving policies, and their history
//	oneoff*.go    questions that are asked without a policy
//	watch*.go     checking sources on a schedule, and opening claims on what the checks find
//	pay_*.go      working out what a final answer pays, given the policy's other losses and its limit
//	network_*.go  what validators ask for: emergency orders, settings, and declarations of their models
//	shelf.go      how the books lie on disk
//	snapshot.go   saving and restoring the state
//	upgrade_*.go  taking over the books of an earlier release
//	retrace.go    taking again what a network had sealed before it diverged
package accounts

import (
	"crypto/ed25519"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/shelving"
	"github.com/tallyhall/tallyhall/internal/spending"
	"github.com/tallyhall/tallyhall/internal/throttle"
)

// Now is the moment of a block.
type Now struct {
	Height uint64
	Clock  time.Duration // the hall's own time, which stands still while the log does; rations follow it
	Unix   int64         // the log's agreed time, in milliseconds; policies and keys follow it

	Tick     time.Duration // between blocks, lately
	Unsealed uint64        // the oldest height that awaits its seal, or 0
}

// Settings are what the validators agreed on, for one epoch.
type Settings struct {
	Applications []record.Application
	Members      int                         // numbers given out to validators so far
	Gone         func(record.Validator) bool // which of them have left; nil means none
	MaxOpen      int                         // questions in memory

	Window, Patience time.Duration // of a template that leaves them to the network
}

// A Host is what the books need from their node.
type Host struct {
	// Signed checks a request's signature. A node may have done the work ahead of time.
	Signed func(*record.Request, ed25519.PublicKey) bool
	// Shelf holds what need not be in memory. Its contents are part of the state, and the
	// caller checkpoints them. If it is nil, the books keep one in memory and in their snapshot.
	Shelf shelving.Shelf
	// Parse reads every template. By default that is done by a new [contract.Memory], which only these books use.
	Parse func(source []byte) (*contract.Template, error)
	// Spread does some jobs, side by side if it can, and returns when all are done. A job may call it again. It may be nil.
	Spread func(jobs int, do func(job int))
}

// Books are all that applications have set up, and all that they have used.
type Books struct {
	settings Settings
	host     Host
	state
	templates   templates
	forms       formCache
	ownShelf    *table // nil if the host has one
	recent      recent
	ahead       ahead
	request     requestState          // of the request that is being taken
	scratch     []byte                // for what is being encoded
	lastParties []string              // see [Books.compact]
	worksheets  map[string]*worksheet // by owner

	validators int // in this epoch
	carried    map[batchID]bool
	probed     map[record.Validator]time.Duration // in this block; see [Books.heeds]
	listed     map[record.Validator]int           // in this block; see [maxHookLists]
}

// state is the part of a snapshot that is small enough to encode at once.
type state struct {
	Now       Now
	Accounts  map[string]*account
	Voters    waste            // of votes for emergency orders
	Holders   waste            // of requests signed by holders, who have no accounts
	Open      int              // questions in memory
	Carried   []carried        // oldest first
	Queues    map[string]queue // those of the agenda that have entries
	Throttle  throttle.Throttle
	NextDue   int64 // nothing on the agenda is due sooner
	Checks    int   // a day, by all watches that run
	Emergency emergency
	Retired   map[string]bool `cbor:",omitempty"` // templates

	Reckonings map[string][]reckoning `cbor:",omitempty"` // each owner's line of dear claims
	TurnsOwed  time.Duration          `cbor:",omitempty"` // a debt against [takingTurns]

	Models       []Models       `cbor:",omitempty"` // by validator, of those that have named one
	ModelsDigest *record.Digest `cbor:",omitempty"`

	Unsettled []string                           // applications that have had reports of tokens, or long votes, oldest first
	Reported  map[record.Validator]record.Tokens // all that each says it has spent
	Timesheet spending.Timesheet                 // of this month; steering enters the seats
}

// New returns the books of a network on whose log nothing has happened yet.
func New(settings Settings, host Host) *Books {
	b := &Books{host: host, recent: recent{byID: map[string]*decoded{}, shortcut: shortcut{nil}}, carried: map[batchID]bool{}, probed: map[record.Validator]time.Duration{}}
	b.listed, b.worksheets = map[record.Validator]int{}, map[string]*worksheet{}
	b.state = state{Accounts: map[string]*account{}, Queues: map[string]queue{}, NextDue: never, Emergency: newEmergency(), Reported: map[record.Validator]record.Tokens{}}
	if host.Shelf == nil {
		b.ownShelf = newTable()
		b.host.Shelf = b.ownShelf
	}
	if host.Spread == nil {
		b.host.Spread = inTurn
	}
	if host.Parse == nil {
		b.host.Parse = contract.NewMemory().Parse
	}
	b.forms.byName = map[string]knownForm{}
	b.Adopt(settings)
	return b
}

func inTurn(jobs int, do func(job int)) {
	for job := range jobs {
		do(job)
	}
}

// Shelf returns the shelf that the books use, for the hall to share.
func (b *Books) Shelf() shelving.Shelf { return b.host.Shelf }

// Adopt starts an epoch.
func (b *Books) Adopt(settings Settings) {
	old := b.settings.Applications
	b.setSettings(settings)
	b.reenrol(old)
	b.recountChecks()
	b.Emergency.Votes = nil // they were cast by another set of validators
}

func (b *Books) setSettings(settings Settings) {
	b.settings, b.validators = settings, 0
	for v := range record.Validator(settings.Members) {
		if b.isMember(v) {
			b.validators++
		}
	}
}

func (b *Books) isMember(v record.Validator) bool {
	return int(v) < b.settings.Members && (b.settings.Gone == nil || !b.settings.Gone(v))
}

// Begin starts a block, and does a bounded part of the work that time alone brings.
func (b *Books) Begin(now Now, questions Questions) {
	b.recent.fetched, b.ahead.contracts = b.ahead.contracts, nil
	b.forgetIdle(recentContracts)
	elapsed := now.Clock - b.Now.Clock
	b.Now = now
	clear(b.probed)
	clear(b.listed)
	b.forgetBatches()
	b.forgetVotes()
	b.settleAccounts()
	b.dismissAbsent()
	b.workThroughAgenda(questions, elapsed)
}
