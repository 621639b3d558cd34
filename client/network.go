package client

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

	Halted   string `json:"halted,omitempty" doc:"Why this node has stopped on purpose. It then answers all else with 503."`
	Trouble  string `json:"trouble,omitempty" doc:"Why a node that has not halted is not caught up."`
	NextStep string `json:"next_step,omitempty" doc:"What its operator should do about either."`
	Fork     *Fork  `json:"fork,omitempty" doc:"The evidence, if it has halted because the network sealed two histories."`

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

// An Application is a party that may sign requests.
type Application struct {
	Name      string `json:"name"`
	Key       []byte `json:"key" doc:"Its Ed25519 public key."`
	Allowance int    `json:"allowance" doc:"Appeals that it may lose in an hour."`
	Admin     bool   `json:"admin,omitempty" doc:"It may enrol others."`
}
