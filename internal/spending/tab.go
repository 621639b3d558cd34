package spending

import (
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/tallyhall/tallyhall/internal/record"
)

const (
	// ReportEvery is how long a report waits for other records to travel with. It waits twice as long at most.
	ReportEvery = time.Second

	// maxHearings bounds those that are remembered, since a seat may have to reveal twice. Forgetting one takes nothing off an application's meter.
	maxHearings = 1 << 14
)

// A Tab is one validator's count of what its model spends. It is not safe for concurrent use.
type Tab struct {
	hearings *simplelru.LRU[record.HearingID, seat]
	apps     map[string]*total
	owed     []*total  // those that have grown since they were reported
	owedAt   time.Time // when the first of them did
}

// A seat counts the calls for one hearing.
type seat struct {
	spent        record.Tokens
	begun, ended uint64
	formerly     record.HearingID // see [Tab.Renumber]
}

// expected allows for the calls that are still under way, since a seat votes as soon as it has heard enough.
func (s seat) expected() record.Tokens { return scaled(s.spent, s.begun, max(s.ended, 1)) }

type total struct {
	record.Spent
	owed bool
}

// NewTab returns an empty one.
func NewTab() *Tab {
	hearings, _ := simplelru.NewLRU[record.HearingID, seat](maxHearings, nil) // The size is positive.
	return &Tab{hearings: hearings, apps: map[string]*total{}}
}

// Begin notes that a call is under way.
func (t *Tab) Begin(hearing record.HearingID) {
	s, _ := t.hearings.Peek(hearing)
	s.begun++
	t.hearings.Add(hearing, s)
}

// Renumber has a hearing's reveal report the calls that were begun under another number too.
func (t *Tab) Renumber(from, to record.HearingID) {
	s, _ := t.hearings.Peek(to)
	s.formerly = from
	t.hearings.Add(to, s)
}

// Spend counts a call that has ended, whatever came of it. The clock is the network's.
func (t *Tab) Spend(now time.Time, clock time.Duration, hearing record.HearingID, payer string, spent record.Tokens) {
	if s, awaited := t.hearings.Peek(hearing); awaited {
		t.hearings.Add(hearing, seat{s.spent.Plus(spent), s.begun, s.ended + 1, s.formerly})
	}
	if payer == "" || spent.Sum() == 0 {
		return
	}
	app := t.apps[payer]
	if app == nil {
		app = &total{Spent: record.Spent{App: payer, Since: clock}}
		t.apps[payer] = app
	}
	app.Tokens = app.Tokens.Plus(spent)
	if len(t.owed) == 0 {
		t.owedAt = now
	}
	if !app.owed {
		app.owed, t.owed = true, append(t.owed, app)
	}
}

// Report adds to some records what each of their reveals cost, and the totals that are due.
// Tokens go with a reveal, and not a commitment, where they would hint at the hidden answer.
func (t *Tab) Report(now time.Time, records *record.Records) {
	for i := range records.Reveals {
		reveal := &records.Reveals[i]
		s, _ := t.hearings.Peek(reveal.Hearing)
		reveal.Tokens = s.expected()
		if early, _ := t.hearings.Peek(s.formerly); s.formerly != 0 {
			reveal.Tokens = reveal.Tokens.Plus(early.expected())
		}
	}
	if waited := now.Sub(t.owedAt); waited < ReportEvery || waited < 2*ReportEvery && records.Len() == 0 {
		return
	}
	for _, app := range t.owed {
		app.owed, records.Spent = false, append(records.Spent, app.Spent)
	}
	t.owed = t.owed[:0]
}

// Due returns when Report must next be called, or the zero time.
func (t *Tab) Due() time.Time {
	if len(t.owed) == 0 {
		return time.Time{}
	}
	return t.owedAt.Add(2 * ReportEvery)
}
