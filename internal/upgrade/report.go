package upgrade

import (
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/upgrade/legacy"
	"github.com/tallyhall/tallyhall/internal/upgrade/stream"
)

// A Report says what a checkpoint holds, and what its operators and applications must see to.
type Report struct {
	Checkpoint   uint64 `json:"checkpoint"` // its height
	LastSeal     uint64 `json:"last_seal"`
	Applications int    `json:"applications"`
	Templates    int    `json:"templates"`
	Policies     int    `json:"policies"`
	Pending      int    `json:"pending"`
	Accepted     int    `json:"accepted"`

	Concerns []Concern `json:"concerns"`

	// What could keep the network from going quiet.
	Unsuspended []string `json:"unsuspended"` // applications
	BeingHeard  []string `json:"being_heard"` // policies that have a question or an appeal under way, and are not in quarantine

	// Closing has the policies, not in quarantine, on which an answer could become final while the APIs are closed and nobody can appeal.
	Closing []string `json:"closing"`

	// The orders that the operators must undo afterward, unless they mean them to last.
	Suspended   []string `json:"suspended"`
	Quarantined []string `json:"quarantined"`
	Closed      bool     `json:"closed"` // the whole network

	// These are for a dry run.
	Running  bool   `json:"running,omitempty"`
	NotQuiet string `json:"not_quiet,omitempty"` // why the upgrade would be refused

	faults   map[string]string // by template
	clock    time.Duration     // the log's, at the checkpoint
	canClose bool
}

// MustClose reports whether the old program can close the network, which stops every window, and has yet to.
func (r *Report) MustClose() bool { return r.canClose && !r.Closed }

// longestClosure is how long after a trial the old log may still be running with its APIs closed.
const longestClosure = 6 * time.Hour

// A Concern is a policy that its owner must know about. Most should be moved to another template.
type Concern struct {
	Policy       string `json:"policy"`
	Owner        string `json:"owner"`
	Template     string `json:"template"`
	HasClaimants bool   `json:"has_claimants"`
	NeedsMove    string `json:"needs_move,omitempty"`  // why its questions get no answer until then
	Fault        string `json:"fault,omitempty"`       // of the example or the recipe that its template was made from
	Owed         int64  `json:"owed,omitempty"`        // arrears, which no result will pay any more
	MayBeOwed    bool   `json:"may_be_owed,omitempty"` // what only a further question under the old rules could work out

	// These say how a policy that pays by the incident stands by today's rules, after all its results so far.
	OwedMore     int64 `json:"owed_more,omitempty"`      // than it has paid; later claims bring that, even repeated ones
	PaidMore     int64 `json:"paid_more,omitempty"`      // than it owes; that counts against its earlier losses, and its period's limit
	MovedThePast bool  `json:"moved_the_past,omitempty"` // a move changed a limit or a deductible whose cover had begun, and the newest now counts for all of it
}

func newReport(old *source) *Report {
	return &Report{
		Checkpoint: old.Head.Now.Height, LastSeal: old.link.Height, Concerns: []Concern{}, faults: map[string]string{}, clock: old.Head.Now.Clock,
		Closed: old.isClosed(), canClose: old.format >= legacy.Format6,
		Unsuspended: []string{}, BeingHeard: []string{}, Closing: []string{}, Suspended: []string{}, Quarantined: []string{},
	}
}

// add takes an entry that the books have just loaded.
func (r *Report) add(entry stream.Entry, books *accounts.Books) {
	switch e := entry.(type) {
	case *stream.Application:
		r.Applications++
		if books.Suspended(e.Name) {
			r.Suspended = append(r.Suspended, e.Name)
		} else if !e.Dropped {
			r.Unsuspended = append(r.Unsuspended, e.Name)
		}
	case *stream.Template:
		r.Templates++
		r.faults[e.Name] = faultOf(e.Source)
	case *stream.Policy:
		r.addPolicy(e, books)
	case *stream.Question:
		r.addQuestion(e, books)
	}
}

func (r *Report) addPolicy(p *stream.Policy, books *accounts.Books) {
	r.Policies++
	if books.Held(p.ID) {
		r.Quarantined = append(r.Quarantined, p.ID)
	}
	policy := books.Peek(p.ID)
	c := Concern{
		NeedsMove: books.NeedsMove(policy), Fault: r.faults[p.Template], Owed: p.Arrears, MayBeOwed: p.Unsettled,
		OwedMore: max(policy.Balance(), 0), PaidMore: max(-policy.Balance(), 0), MovedThePast: books.MovedThePast(policy),
	}
	if c != (Concern{}) {
		c.Policy, c.Owner, c.Template, c.HasClaimants = p.ID, p.Owner, p.Template, p.Holder != nil || len(p.Askers) > 0
		r.Concerns = append(r.Concerns, c)
	}
}

func (r *Report) addQuestion(q *stream.Question, books *accounts.Books) {
	if q.Status == "pending" {
		r.Pending++
	} else {
		r.Accepted++
	}
	if books.Held(q.Contract) {
		return
	}
	if q.Standing == 0 || isAppealed(q) {
		r.BeingHeard = appendOnce(r.BeingHeard, q.Contract)
	}
	if !r.canClose && r.leastLeft(q) < longestClosure {
		r.Closing = appendOnce(r.Closing, q.Contract)
	}
}

func isAppealed(q *stream.Question) bool {
	return slices.ContainsFunc(q.Appeals, func(a stream.Appeal) bool { return a.Result == "open" })
}

// leastLeft returns a time within which a question cannot become final.
func (r *Report) leastLeft(q *stream.Question) time.Duration {
	if q.Status == "pending" {
		return q.Limits.Window
	}
	return max(q.Since.Clock, q.Windows[0].Clock, q.Windows[1].Clock) + q.Limits.Window - r.clock
}

// appendOnce relies on a policy's questions coming together.
func appendOnce(policies []string, policy string) []string {
	if len(policies) > 0 && policies[len(policies)-1] == policy {
		return policies
	}
	return append(policies, policy)
}
