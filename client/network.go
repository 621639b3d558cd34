package client

// NodeStatus is what a node says of itself and its network.
type NodeStatus struct {
	Network   string `json:"network" doc:"The network's id, which every signature covers."`
	PublicKey string `json:"public_key" doc:"The key that proofs are checked against. Get it from the founders, not from a node that you doubt."`
	Validator int    `json:"validator" doc:"This node's place among the validators."`
	Release   string `json:"release,omitempty" doc:"Of the program that it runs."`

	Height     uint64 `json:"height"`
	CaughtUp   bool   `json:"caught_up"`
	Overloaded bool   `json:"overloaded" doc:"New questions are being refused with 429."`
	Closed     bool   `json:"closed,omitempty" doc:"The validators have closed the network, as for an upgrade. Every write gets 503 until they open it."`
	Open       int    `json:"open" doc:"Questions that have not ended."`
	Ended      uint64 `json:"ended" doc:"The seq of the newest result. Until a recovery, that is how many questions have ended."`

	Halted   string `json:"halted,omitempty" doc:"Why this node has stopped on purpose. It then answers all else with 503."`
	Trouble  string `json:"trouble,omitempty" doc:"Why a node that has not halted is not caught up."`
	NextStep string `json:"next_step,omitempty" doc:"What its operator should do about either."`
	Fork     *Fork  `json:"fork,omitempty" doc:"The evidence, if it has halted because the network sealed two histories."`

	Epoch         uint64  `json:"epoch" doc:"How many times the validators or the settings below have changed."`
	Validators    int     `json:"validators"`
	Committee     int     `json:"committee"`
	MaxRounds     int     `json:"max_rounds" doc:"The most that a question can have, those of its appeals included."`
	MaxAppeals    int     `json:"max_appeals" doc:"For each side."`
	AppealWindowS float64 `json:"appeal_window_s" doc:"Of a template that names none."`
	PatienceS     float64 `json:"patience_s" doc:"The same."`
	LeastRisk     float64 `json:"least_risk" doc:"The least risk of a false payout that a network of this size can reach."`
	Reach         Reach   `json:"reach" doc:"What it reaches for a template that asks for the usual risk, 1e-9."`
}

// A Reach is the worst that a third of the validators can do by lying. A network
// that is too small for a template's risk reaches less than was asked.
type Reach struct {
	FalsePayout  float64 `json:"false_payout" doc:"The chance that an award which is not owed is paid, and that a wrong no survives the claimant's last appeal."`
	WrongNo      float64 `json:"wrong_no" doc:"The chance that a clear claim gets a wrong no, which its claimant can appeal."`
	Undetermined float64 `json:"undetermined" doc:"The chance that a clear claim gets no answer."`
}

// A Validator is one member of the network, with its standing.
type Validator struct {
	Index    int    `json:"index" doc:"Its number, for good. Those who have left leave gaps."`
	Name     string `json:"name,omitempty"`
	Key      []byte `json:"key" doc:"Its Ed25519 public key."`
	Operator string `json:"operator"`
	Family   string `json:"family" doc:"Of its model."`

	Absent      bool   `json:"absent" doc:"It is off the log, or well behind."`
	Unreachable bool   `json:"unreachable,omitempty" doc:"The log stands still, and it does not answer this node."`
	Trouble     string `json:"trouble,omitempty" doc:"Why it says that it cannot work."`
	Benched     bool   `json:"benched" doc:"It is drawn last, for having been marked far more often than others."`
	Sat         uint64 `json:"sat" doc:"Its seats in hearings that passed."`
	Marked      uint64 `json:"marked" doc:"Those in which its answer was outside the tolerance, or it gave none."`
	FalseShares uint64 `json:"false_shares,omitempty" doc:"Its shares of seals that proved false, which no honest validator's do."`
	Tokens      Tokens `json:"tokens" doc:"All that it says its model has spent for applications. It is that validator's own word."`
}

// An Application is a party that may sign requests.
type Application struct {
	Name      string `json:"name"`
	Key       []byte `json:"key" doc:"Its Ed25519 public key."`
	Allowance int    `json:"allowance" doc:"Appeals that it may lose in an hour."`
	// Admin lets it enrol others. It is off since a thief of its key could too: give it only to whoever
	// runs enrolment. Not measured; see journal/membership.md.
	Admin bool `json:"admin,omitempty" doc:"It may enrol others."`
}
