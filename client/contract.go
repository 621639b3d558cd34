package client

import (
	"encoding/json"
	"time"
)

// A Template is one version of a published kind of contract. Its name is bound
// to its source for good.
type Template struct {
	Name       string   `json:"name" doc:"NAME for the first version, and NAME@VERSION for the others."`
	Versions   []string `json:"versions,omitempty" doc:"The names of all its versions that this node knows, oldest first."`
	Owner      string   `json:"owner"`
	Source     string   `json:"source" doc:"YAML."`
	Risk       float64  `json:"risk" doc:"The risk of a false payout that it asks for."`
	Reach      Reach    `json:"reach" doc:"What a network of this size really reaches for it."`
	Capacity   string   `json:"capacity,omitempty" doc:"What a site can carry on this network, in words."`
	About      string   `json:"about,omitempty" doc:"Its promise, in its author's words."`
	Args       []Arg    `json:"args,omitempty" doc:"What a question on it may bring."`
	Answer     []Arg    `json:"answer,omitempty" doc:"The fields of its answer, which an adjuster fills in."`
	TakesLinks bool     `json:"takes_links,omitempty" doc:"The parties may add articles for validators to read."`
	Retired    bool     `json:"retired,omitempty" doc:"No policy can be made from it, or moved to it."`
	Warnings   []string `json:"warnings,omitempty"`
	Receipt    *Receipt `json:"receipt,omitempty" doc:"In the reply to publishing it."`
}

// A Policy asks for one contract to be made from a template. The application
// that creates a contract may always ask and appeal on it.
type Policy struct {
	ID         string          `json:"id"`
	Params     json.RawMessage `json:"params"`
	Askers     []string        `json:"askers,omitempty" doc:"Other applications that may ask and appeal."`
	Appellants []string        `json:"appellants,omitempty" doc:"Other applications that may only appeal."`
	Holder     string          `json:"holder,omitempty" pattern:"^[0-9a-f]{64}$" doc:"A public key, which may read, ask and appeal without being enrolled."`
	Adjuster   string          `json:"adjuster,omitempty" maxLength:"128" doc:"An application on neither side, which may read the policy and rule on its unresolved claims."`
	// Public lets anyone check the contract's answers with no key, as a market's traders must. It is off since claims
	// are private. Not measured; the nearest entry is journal/access.md.
	Public bool      `json:"public,omitempty" doc:"Anyone may read it and its questions."`
	Cover  Cover     `json:"cover,omitzero" required:"false"`
	Watch  *Schedule `json:"watch,omitempty"`

	Currency string          `json:"currency,omitempty" pattern:"^[A-Z][A-Z0-9]{2,7}$" doc:"Of its amounts, such as EUR. Totals keep currencies apart. It never changes."`
	Metadata json.RawMessage `json:"metadata,omitempty" doc:"A JSON object of up to 1 KiB, which comes back with each of its questions. It never changes, and goes on the log, so it should hold nothing personal."`
}

// A Contract is a template with its parameters filled in, and what it
// remembers from one outcome to the next.
type Contract struct {
	ID         string          `json:"id"`
	Template   string          `json:"template"`
	Owner      string          `json:"owner"`
	Params     json.RawMessage `json:"params"`
	State      json.RawMessage `json:"state"`
	Currency   string          `json:"currency,omitempty"`
	Metadata   json.RawMessage `json:"metadata,omitempty"`
	CoverLeft  *int64          `json:"cover_left,omitempty" doc:"The most that an incident could still be paid under the present terms. Absent if they have no limit."`
	Askers     []string        `json:"askers,omitempty"`
	Appellants []string        `json:"appellants,omitempty"`
	Adjuster   string          `json:"adjuster,omitempty" doc:"The application that may rule on its unresolved claims."`
	Positions  uint64          `json:"positions" doc:"Outcomes accepted so far."`
	Docket     []string        `json:"docket" doc:"The oldest accepted outcomes that have yet to end, at most 100."`

	Status      PolicyStatus  `json:"status" enum:"upcoming,waiting,active,expired,cancelled" doc:"Whatever it is, a claim can be made: an incident is judged by the terms in force when it began."`
	Version     int           `json:"version" doc:"The length of its history. params and state are those in force now."`
	MadeAt      time.Time     `json:"made_at"`
	CoversFrom  time.Time     `json:"covers_from,omitzero" required:"false" doc:"With a waiting period: when the first one ends, and incidents begin to be covered."`
	Cover       Cover         `json:"cover" doc:"From its first start to its latest end."`
	Lapses      []Span        `json:"lapses,omitempty" doc:"The gaps in that, with the waiting period after each."`
	Holder      string        `json:"holder,omitempty"`
	Public      bool          `json:"public"`
	Editions    []Edition     `json:"editions,omitempty" doc:"Oldest first. Absent if it has never moved."`
	Proposed    *ProposedMove `json:"proposed,omitempty"`
	NeedsMove   string        `json:"needs_move,omitempty" doc:"Why its questions end undetermined, until it is moved. Its cover goes on."`
	Owed        int64         `json:"owed,omitempty" doc:"Arrears from before an upgrade. No result pays them, so the payer must settle them itself."`
	Quarantined bool          `json:"quarantined,omitempty" doc:"The validators hold its questions, and take no new ones."`
	Watch       *Watch        `json:"watch,omitempty"`
}

// Rights are what a reader may do on a contract, with the key that it reads with. Its caps and allowances may still refuse that.
type Rights struct {
	MayAsk    bool    `json:"may_ask"`
	MayAppeal bool    `json:"may_appeal" doc:"The question that was named, now."`
	MayRule   bool    `json:"may_rule,omitempty" doc:"The reader is the policy's adjuster."`
	Side      string  `json:"side,omitempty" enum:"payer,claimant" doc:"Absent for one who is no party."`
	Window    *Window `json:"window,omitempty" doc:"The reader's share of its side's window, if the question that was named is accepted. A holder and the applications on its side each have their own appeals."`
}
