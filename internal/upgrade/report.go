package upgrade

import (
	"reflect"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/hall"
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

	Mended []string `json:"mended,omitempty"` // how this release's rules treat it differently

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

// addLoaded takes an entry that the hall has just loaded.
func (r *Report) addLoaded(entry stream.Entry, h *hall.Hall) {
	if kept, isQuestion := entry.(*stream.KeptQuestion); !isQuestion {
		r.add(entry, h.Books())
	} else if q := h.Look(kept.ID); !q.Limits.Check {
		r.addQuestion(h.Books(), q.Contract, q.Accepted.IsZero(), q.Outcome() == nil || q.Disputed())
	}
}

func (r *Report) add(entry stream.Entry, books *accounts.Books) {
	switch e := entry.(type) {
	case *stream.Policy:
		policy := books.Peek(e.ID)
		r.addPolicy(books, policy, Concern{
			Owed: e.Arrears, MayBeOwed: e.Unsettled,
			OwedMore: max(policy.Balance(), 0), PaidMore: max(-policy.Balance(), 0), MovedThePast: books.MovedThePast(policy),
		})
	case *stream.KeptPolicy:
		r.addPolicy(books, books.Peek(e.ID), Concern{})
	case *stream.Question:
		r.addQuestion(books, e.Contract, e.Status == "pending", e.Standing == 0 || isAppealed(e))
		if !r.canClose && !books.Held(e.Contract) && r.leastLeft(e) < longestClosure {
			r.Closing = appendOnce(r.Closing, e.Contract)
		}
	}
}

// addPolicy is given what only the policy's old format can say of it.
func (r *Report) addPolicy(books *accounts.Books, p *accounts.Contract, c Concern) {
	r.Policies++
	if books.Held(p.ID) {
		r.Quarantined = append(r.Quarantined, p.ID)
	}
	if _, known := r.faults[p.Template]; !known {
		r.faults[p.Template] = faultOf(books.Template(p.Template).Source)
	}
	c.NeedsMove, c.Fault, c.Mended = books.NeedsMove(p), r.faults[p.Template], noticesFor(books, p)
	if !reflect.ValueOf(c).IsZero() {
		c.Policy, c.Owner, c.Template, c.HasClaimants = p.ID, p.Owner, p.Template, hasClaimants(p)
		r.Concerns = append(r.Concerns, c)
	}
}

func hasClaimants(p *accounts.Contract) bool { return p.Holder != nil || len(p.Askers) > 0 }

func (r *Report) addQuestion(books *accounts.Books, policy string, isPending, isBeingHeard bool) {
	if isPending {
		r.Pending++
	} else {
		r.Accepted++
	}
	if isBeingHeard && !books.Held(policy) {
		r.BeingHeard = appendOnce(r.BeingHeard, policy)
	}
}

// finish follows the last entry.
func (r *Report) finish(books *accounts.Books) {
	r.Applications, r.Templates = len(books.Applications()), len(books.Templates())
	for _, name := range books.Applications() {
		if _, isEnrolled := books.Application(name); books.Suspended(name) {
			r.Suspended = append(r.Suspended, name)
		} else if isEnrolled {
			r.Unsuspended = append(r.Unsuspended, name)
		}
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
