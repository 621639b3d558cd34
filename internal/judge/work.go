package judge

import (
	"errors"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Config describes the validator that a judge works for.
type Config struct {
	Self   record.Validator
	Secret [32]byte // salts come from it; it lives with the keys, and outlasts a lost disk
	Rules  hall.Rules
	Slots  int // pages that its model can be reading at once
}

// Work is what a judge asks of its caller. Each fetch and each call must be
// answered exactly once, by [Judge.OnFetched] or [Judge.OnAnswered], within a
// time limit of the caller's. The judge does the retrying.
type Work struct {
	Fetches []*Fetch
	Calls   []*Call
	Records record.Records // to append to the log
	WakeAt  time.Time      // when to call [Judge.OnTick]; zero if there is no need
}

// A Fetch asks for one page.
type Fetch struct {
	URL string

	page      *page
	apps      []string // in whose lines it has waited
	line      *line    // whose turn it took; nil while it waits
	began     hall.Clock
	startedAt time.Time
	waiting   []*task
	over      bool
	got       *version // nil if it failed
}

// A Page is the article at a URL, without navigation, adverts or timestamps.
// Two pages with the same text are the same page.
type Page struct {
	URL  string
	Text string
}

// A Call asks the model one thing: to read pages, or else to make a judgment.
// It holds a slot for each page, and at least one. Its exported fields never
// change.
type Call struct {
	Template *contract.Template
	Prompt   string
	Pages    []Page
	Judgment contract.Judgment // if there are no pages

	callState
}

// A Reply is what the model said.
type Reply struct {
	Answer   contract.Answer // to a reading
	Passages []string        // for each page, the words relied on, if the page really has them
	Yes      bool            // to a judgment
}

// ErrBusy is how a caller reports that the provider has no free slot.
var ErrBusy = errors.New("the model is busy")
