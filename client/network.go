package client

import (
	"encoding/json"
	"fmt"
	"strings"
)

// NodeStatus is what a node says of itself and its network.
type NodeStatus struct {
	Network   string `json:"network" doc:"The network's id, which every signature covers."`
	PublicKey string `json:"public_key" doc:"The key that proofs are checked against. Get it from the founders, not from a node that you doubt."`
	Validator int    `json:"validator" doc:"This node's place among the validators."`

	Height     uint64 `json:"height"`
	CaughtUp   bool   `json:"caught_up"`
	Overloaded bool   `json:"overloaded" doc:"New questions are being refused with 429."`
	Open       int    `json:"open" doc:"Questions that have not ended."`
	Ended      uint64 `json:"ended"`

	Epoch         uint64  `json:"epoch" doc:"How many times the validators or the settings below have changed."`
	Validators    int     `json:"validators"`
	Rules         string  `json:"rules"`
	Committee     int     `json:"committee"`
	MaxRounds     int     `json:"max_rounds"`
	MaxAppeals    int     `json:"max_appeals"`
	AppealWindowS float64 `json:"appeal_window_s"`
	LeastRisk     float64 `json:"least_risk" doc:"The least risk of a false outcome that a network of this size can reach."`
}

// A Validator is one member of the network, with its standing.
type Validator struct {
	Index      int          `json:"index" doc:"Its number, for good. Those who have left leave gaps."`
	Name       string       `json:"name,omitempty"`
	Key        []byte       `json:"key" doc:"Its Ed25519 public key."`
	Operator   string       `json:"operator"`
	Family     string       `json:"family" doc:"Of its model."`
	Joining    bool         `json:"joining" doc:"It is new, and is drawn last until it has caught up."`
	Benched    bool         `json:"benched" doc:"It is drawn last."`
	Absent     bool         `json:"absent"`
	Agreed     uint64       `json:"agreed"`
	Lost       uint64       `json:"lost"`
	Missed     uint64       `json:"missed"`
	Misconduct []Misconduct `json:"misconduct,omitempty"`
}

// Misconduct is something that no honest validator does, with the evidence.
type Misconduct struct {
	Kind     string `json:"kind"`
	Height   uint64 `json:"height"`
	Ballot   uint64 `json:"ballot,omitempty"`
	Evidence []byte `json:"evidence,omitempty"`
}

// A Template is one version of a published kind of contract. Its name is bound
// to its source for good.
type Template struct {
	Name     string   `json:"name" doc:"NAME for the first version, and NAME@VERSION for the others."`
	Versions []string `json:"versions,omitempty" doc:"The names of all its versions that this node knows, oldest first."`
	Owner    string   `json:"owner"`
	Source   string   `json:"source" doc:"YAML."`
	Risk     float64  `json:"risk" doc:"The risk of a false payout that it asks for."`
	Warnings []string `json:"warnings,omitempty"`
	Receipt  *Receipt `json:"receipt,omitempty" doc:"In the reply to publishing it."`
}

// A Policy asks for one contract to be made from a template. The application
// that creates a contract may always ask and appeal on it.
type Policy struct {
	ID         string          `json:"id"`
	Params     json.RawMessage `json:"params"`
	Askers     []string        `json:"askers,omitempty" doc:"Other applications that may ask and appeal."`
	Appellants []string        `json:"appellants,omitempty" doc:"Other applications that may only appeal."`
}

// A Contract is a template with its parameters filled in, and what it
// remembers from one outcome to the next.
type Contract struct {
	ID         string          `json:"id"`
	Template   string          `json:"template"`
	Owner      string          `json:"owner"`
	Params     json.RawMessage `json:"params"`
	State      json.RawMessage `json:"state"`
	Askers     []string        `json:"askers,omitempty"`
	Appellants []string        `json:"appellants,omitempty"`
	Positions  uint64          `json:"positions" doc:"Outcomes accepted so far."`
	Docket     []string        `json:"docket" doc:"The oldest accepted outcomes that have yet to end, at most 100."`
}

// An Application is a party that may sign requests.
type Application struct {
	Name      string `json:"name"`
	Key       []byte `json:"key" doc:"Its Ed25519 public key."`
	Allowance int    `json:"allowance" doc:"Appeals that it may lose in an hour."`
	Admin     bool   `json:"admin,omitempty" doc:"It may enrol others."`
}

// An Acknowledgement is the reply to a write that has nothing else to show.
type Acknowledgement struct {
	Receipt *Receipt `json:"receipt"`
}

// A Problem is a node's refusal, as an RFC 9457 document.
type Problem struct {
	Type   string  `json:"type,omitempty"`
	Title  string  `json:"title"`
	Status int     `json:"status"`
	Detail string  `json:"detail,omitempty"`
	Errors []Fault `json:"errors,omitempty"`
}

// A Fault is one thing wrong with a request.
type Fault struct {
	Location string `json:"location,omitempty" doc:"The field at fault."`
	Line     int    `json:"line,omitempty" doc:"In a template."`
	Message  string `json:"message" doc:"The problem and its fix."`
}

func (p *Problem) Error() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d %s: %s", p.Status, p.Title, p.Detail)
	for _, fault := range p.Errors {
		if !strings.Contains(p.Detail, fault.Message) {
			fmt.Fprintf(&text, "\n  %s: %s", fault.Location, fault.Message)
		}
	}
	return text.String()
}
