// Package scenario reads the files that describe a world and its traffic, and
// draws from their seed who lies and who fails when. scenarios/README.md is
// the specification of every key.
package scenario

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// A Scenario is a parsed file, with every default filled in. Treat it as immutable.
//
// The `is` tags name the range that Parse demands of a key.
type Scenario struct {
	Name         string             `yaml:"name"`
	Seed         int64              `yaml:"seed" is:"signed"`
	Duration     time.Duration      `yaml:"duration" is:"positive"`
	Drain        time.Duration      `yaml:"drain"`
	Cluster      Cluster            `yaml:"cluster"`
	Policies     Policies           `yaml:"policies"`
	Load         Load               `yaml:"load"`
	Appeals      Appeals            `yaml:"appeals"`
	Stories      []Story            `yaml:"stories"`
	Catastrophes []Catastrophe      `yaml:"catastrophes"`
	Web          Web                `yaml:"web"`
	Models       Models             `yaml:"models"`
	Faults       Faults             `yaml:"faults"`
	Expect       map[string]float64 `yaml:"expect"`
}

// Cluster sizes the network.
type Cluster struct {
	Validators   int           `yaml:"validators" is:"positive"`
	Committee    int           `yaml:"committee" is:"positive"`
	AppealWindow time.Duration `yaml:"appeal_window"`
	MaxAppeals   int           `yaml:"max_appeals"` // for each question and side
	// MaxAge and a Speed of thrifty are off as they are in a network. The hall's Config has their figures and journal entries.
	MaxAge   time.Duration `yaml:"max_age"`
	Patience time.Duration `yaml:"patience,omitempty" is:"positive"` // 0 if not given: see [Scenario.Patience]
	Speed    string        `yaml:"speed"`
}

// Speeds names the choices between seconds and model calls.
var Speeds = []string{"fast", "thrifty"}

// Patience is the longest that a question, or each of its appeals, may wait out faults.
func (s *Scenario) Patience() time.Duration { return cmp.Or(s.Cluster.Patience, s.Drain*3/4) }

// Policies describes the contracts that the load asks about.
type Policies struct {
	Count  int                `yaml:"count" is:"positive"`
	Places int                `yaml:"places" is:"positive"`
	Skew   float64            `yaml:"skew"`
	Kinds  map[string]float64 `yaml:"kinds"`

	Payers     int           `yaml:"payers" is:"positive"`
	Watched    float64       `yaml:"watched" is:"share"` // see [Scenario.Books]
	WatchEvery time.Duration `yaml:"watch_every"`

	// Neighbour tests fairness between payers, so set it after work on that. It is off since Payers
	// gives the usual books. Not measured; the nearest entry is journal/sharing.md.
	Neighbour float64 `yaml:"neighbour,omitempty" is:"share"` // of them, that a second application owns and asks on
}

// Kinds names the example contracts that policies are made from.
var Kinds = []string{"port_closure", "flight_delay", "wildfire_order", "outage_cause"}

// Load describes the questions outside stories.
type Load struct {
	Rate       float64 `yaml:"rate"`
	Steps      []Step  `yaml:"steps"` // sorted by time
	Payable    float64 `yaml:"payable" is:"share"`
	Borderline float64 `yaml:"borderline" is:"share"`
	Fraud      float64 `yaml:"fraud" is:"share"`
	Unique     float64 `yaml:"unique" is:"share"`
	// Targeted, Pleading and Repeat, like Wronged, Silent, Noise, Sticky and the stories, are 0 unless a scenario is about them, so
	// that a miss has one cause. None has a gain to measure; the nearest entry is journal/world.md.
	Targeted float64 `yaml:"targeted" is:"share"`
	Pleading float64 `yaml:"pleading" is:"share"`
	Repeat   float64 `yaml:"repeat" is:"share"`
	Resend   float64 `yaml:"resend" is:"share"`
	Reads    float64 `yaml:"reads"`
}

// A Step changes the rate from its time on.
type Step struct {
	At   time.Duration `yaml:"at"`
	Rate float64       `yaml:"rate"`
}

// Appeals says how often clients appeal.
type Appeals struct {
	Share   float64 `yaml:"share" is:"share"`
	Wronged float64 `yaml:"wronged" is:"share"`
	Again   float64 `yaml:"again" is:"share"`
}

// A Story is a burst of claims on a few places whose facts keep being corrected.
type Story struct {
	At           time.Duration `yaml:"at"`
	Claims       int           `yaml:"claims"`
	Over         time.Duration `yaml:"over"`
	Places       int           `yaml:"places" is:"positive"`
	Policies     int           `yaml:"policies" is:"positive"`
	Unique       float64       `yaml:"unique" is:"share"`
	Payable      float64       `yaml:"payable" is:"share"`
	ReviseEvery  time.Duration `yaml:"revise_every"`  // 0: pages follow the truth at once
	CorrectEvery time.Duration `yaml:"correct_every"` // 0: never
	SettlesAfter time.Duration `yaml:"settles_after"`
}

// Web describes the sources.
type Web struct {
	Rate        float64       `yaml:"rate" is:"positive"` // that robots.txt allows one validator
	Sources     int           `yaml:"sources" is:"positive"`
	Kilobytes   Range         `yaml:"kilobytes"` // of a page
	Sheets      int           `yaml:"sheets"`    // that each page links to, on its own site
	Latency     Latency       `yaml:"latency"`
	ReviseEvery time.Duration `yaml:"revise_every"` // 0: never
	StaleUpTo   time.Duration `yaml:"stale_up_to"`
	Errors      float64       `yaml:"errors" is:"share"`
	Misleading  float64       `yaml:"misleading" is:"share"`
	Injected    float64       `yaml:"injected" is:"share"`
	Silent      float64       `yaml:"silent" is:"share"`

	// These three are shares of all reports, where a report is what one site says of one incident. Like [Models.Vague] they are 0 unless
	// a scenario is about vague news, so that runs of the others can be compared with older ones. See journal/vague-stubs.md.
	Undated      float64 `yaml:"undated,omitempty" is:"share"`
	RoughlyDated float64 `yaml:"roughly_dated,omitempty" is:"share"`
	Approximate  float64 `yaml:"approximate,omitempty" is:"share"`
}

// A Range has both its ends.
type Range struct {
	Least int `yaml:"least" is:"positive"`
	Most  int `yaml:"most" is:"positive"`
}

// HasVagueReports reports whether any page or model may give less than a moment and an exact figure.
func (s *Scenario) HasVagueReports() bool {
	return s.Web.Undated+s.Web.RoughlyDated+s.Web.Approximate+s.Models.Vague > 0
}

// CrawlDelay is how robots.txt states the rate.
func (w *Web) CrawlDelay() time.Duration {
	return time.Duration(min(max(float64(time.Second)/w.Rate, 1), float64(longest)))
}

// Models describes the stub models.
type Models struct {
	Families  int     `yaml:"families" is:"positive"`
	Latency   Latency `yaml:"latency"`
	Slots     int     `yaml:"slots" is:"positive"`
	PerMinute int     `yaml:"per_minute"` // calls that the provider allows one validator, or 0 for no limit
	Wrong     float64 `yaml:"wrong" is:"share"`
	Hard      float64 `yaml:"hard" is:"share"`
	Ambiguous float64 `yaml:"ambiguous" is:"share"`
	Noise     float64 `yaml:"noise"` // one standard deviation, in tolerances
	Sticky    float64 `yaml:"sticky" is:"share"`
	Gullible  float64 `yaml:"gullible" is:"share"`
	Malformed float64 `yaml:"malformed" is:"share"`
	Vague     float64 `yaml:"vague,omitempty" is:"share"` // readings that give less of the date than their page does
}

// A Latency is a log-normal distribution.
type Latency struct {
	Median time.Duration `yaml:"median"`
	P99    time.Duration `yaml:"p99"`
}

// Faults describes what goes wrong with the validators themselves.
type Faults struct {
	Paused Paused `yaml:"paused"`
	// Liars, Events and Replaced are off so that each scenario names its own troubles. A Tactic holds the liars to
	// one attack, to measure it alone; without one they mix them. None has a gain to measure. See
	// journal/liars-under-hearings.md and journal/membership.md.
	Liars  map[string]float64 `yaml:"liars" is:"share"` // by Behaviour
	Events []Event            `yaml:"events"`
	Tactic Tactic             `yaml:"tactic,omitempty"`

	Replaced float64 `yaml:"replaced,omitempty" is:"share"` // by newcomers, in mid-run; see [Scenario.Leavers]
}

// Paused describes the ever-changing set of stopped validators.
type Paused struct {
	Share float64       `yaml:"share" is:"share"`
	For   time.Duration `yaml:"for"`
}

// An Event strikes a share of the validators for a while.
type Event struct {
	At    time.Duration `yaml:"at"`
	Do    Fault         `yaml:"do"`
	Share float64       `yaml:"share" is:"share"`
	For   time.Duration `yaml:"for"`
	By    time.Duration `yaml:"by,omitempty" is:"signed"`
}

// Default returns the scenario of an empty file.
func Default() *Scenario {
	const s, ms = time.Second, time.Millisecond
	return &Scenario{
		Name: "example", Seed: 1, Duration: 120 * s, Drain: 120 * s,
		Cluster: Cluster{Validators: 400, Committee: 5, AppealWindow: 5 * s, MaxAppeals: 2, Speed: "fast"},
		Policies: Policies{Count: 40000, Places: 4000, Skew: 0.9, Payers: 1, WatchEvery: 30 * s,
			Kinds: map[string]float64{"port_closure": 4, "flight_delay": 3, "wildfire_order": 2, "outage_cause": 1}},
		Load:    Load{Rate: 2000, Payable: 0.1, Borderline: 0.01, Fraud: 0.01, Unique: 1, Resend: 0.01, Reads: 2},
		Appeals: Appeals{Share: 0.05, Again: 0.25},
		Web: Web{Rate: 1000, Sources: 3, Kilobytes: Range{5, 20}, Latency: Latency{80 * ms, 600 * ms}, ReviseEvery: 60 * s, StaleUpTo: 2 * s,
			Errors: 0.01, Misleading: 0.03, Injected: 0.005},
		Models: Models{Families: 4, Latency: Latency{1 * s, 4 * s}, Slots: 384,
			Wrong: 0.03, Hard: 0.02, Ambiguous: 0.005, Gullible: 0.2, Malformed: 0.01},
		Faults: Faults{Paused: Paused{Share: 0.02, For: 5 * s}, Liars: map[string]float64{}},
		Expect: map[string]float64{
			"violations": 0, "cheaters_paid": 0, "paid_twice": 0, "underpaid": 0, "watch_missed": 0, "watch_wrong": 0,
			"wrong_share": 0.001, "wrong_share_worst_class": 0.003,
			"undetermined_share": 0.005, "undetermined_share_worst_class": 0.02,
			"contested_undetermined_share": 0.5,
		},
	}
}

var defaultStory = Story{
	At: 30 * time.Second, Claims: 30000, Over: 60 * time.Second, Places: 20, Policies: 10000, Unique: 0.5, Payable: 0.8,
	ReviseEvery: 3 * time.Second, CorrectEvery: 10 * time.Second, SettlesAfter: 30 * time.Second,
}

var defaultEvents = map[Fault]Event{
	Kill:        {At: 40 * time.Second, Share: 0.1, For: 20 * time.Second},
	Wipe:        {At: 40 * time.Second, Share: 0.02, For: 10 * time.Second},
	Rollback:    {At: 40 * time.Second, Share: 0.02, For: 10 * time.Second},
	Corrupt:     {At: 40 * time.Second, Share: 0.02, For: 10 * time.Second},
	Pause:       {At: 40 * time.Second, Share: 0.2, For: 10 * time.Second},
	Partition:   {At: 40 * time.Second, Share: 0.5, For: 20 * time.Second},
	ModelOutage: {At: 40 * time.Second, Share: 0.25, For: 30 * time.Second},
	WebOutage:   {At: 40 * time.Second, Share: 1, For: 10 * time.Second},
	ClockSkew:   {At: 40 * time.Second, Share: 0.1, For: 60 * time.Second, By: 30 * time.Second},
}

// ExpectKeys names the report's numbers, each of which a scenario may limit.
var ExpectKeys = []string{
	"seed", "validators", "rate",
	"questions", "acknowledged", "final", "undetermined", "unfinished", "refused_share",
	"violations", "fraud_claims", "cheaters_paid", "paid_twice", "underpaid", "false_outcomes",
	"targeted_claims", "targeted_stopped_share", "targeted_undetermined", "honest_benched_share",
	"wrong_share", "wrong_share_worst_class", "number_off_share",
	"undetermined_share", "undetermined_share_worst_class", "contested_undetermined_share", "ambiguous_final_share",
	"vague_claims", "vague_unresolved_share",
	"wait_p99_s", "wait_p50_s", "wait_p999_s", "wait_max_s",
	"story_wait_p99_s", "hottest_wait_p99_s", "acknowledged_wait_p99_s",
	"watch_owed", "watch_missed", "watch_wrong", "watch_last_s",
	"ack_p99_s", "accepted_p50_s", "accepted_p99_s", "rounds_mean", "rounds_max", "story_rounds_mean",
	"appeals_filed", "appeals_late_share",
	"seats_per_question", "model_calls_per_question", "pages_read_per_question", "fetches_per_question",
	"log_bytes_per_question", "cpu_cores_per_validator", "rss_mb_max",
}

// Overrides are the command line's changes to a scenario. A zero field changes nothing.
type Overrides struct {
	Validators int
	Rate       float64 // questions a second, whatever the number of validators
	Duration   time.Duration
	Seed       *int64
	Replaced   float64
}

// With returns a copy of the scenario at another size, rate, duration or seed.
func (s *Scenario) With(o Overrides) (*Scenario, error) {
	if o.Validators < 0 || o.Duration < 0 || !(o.Rate >= 0) {
		return nil, &Error{Key: "flags", Problem: "--validators, --rate and --duration must be positive"}
	}
	if !(o.Replaced >= 0 && o.Replaced <= 1) {
		return nil, &Error{Key: "flags", Problem: "--replace must be a share, such as 0.1"}
	}
	next := *s
	next.Faults.Replaced = cmp.Or(o.Replaced, s.Faults.Replaced)
	next.Load.Steps, next.Stories = slices.Clone(s.Load.Steps), slices.Clone(s.Stories)
	size := 1.0
	if o.Validators > 0 {
		size = float64(o.Validators) / float64(s.Cluster.Validators)
		next.Cluster.Validators = o.Validators
	}
	traffic := size
	next.Load.Rate *= size
	if o.Rate > 0 {
		next.Load.Rate = o.Rate
		if s.Load.Rate > 0 {
			traffic = o.Rate / s.Load.Rate
		}
	}
	next.Policies.Count = portion(s.Policies.Count, size)
	next.Policies.Places = portion(s.Policies.Places, size)
	for i := range next.Load.Steps {
		next.Load.Steps[i].Rate *= traffic
	}
	for i, story := range s.Stories {
		next.Stories[i].Claims = portion(story.Claims, traffic)
		next.Stories[i].Policies = portion(story.Policies, size)
	}
	next.Catastrophes = slices.Clone(s.Catastrophes)
	for i, c := range s.Catastrophes {
		next.Catastrophes[i].Policies, next.Catastrophes[i].Places = portion(c.Policies, size), portion(c.Places, size)
	}
	if o.Duration > 0 {
		next.Duration = o.Duration
	}
	if o.Seed != nil {
		next.Seed = *o.Seed
	}
	if err := next.checkSize(); err != nil {
		return nil, err
	}
	return &next, nil
}

// portion rounds n times factor to the nearest, but never makes nothing of something.
func portion(n int, factor float64) int {
	if n == 0 || factor == 0 {
		return 0
	}
	return max(1, int(math.Round(min(float64(n)*factor, math.MaxInt32))))
}

// KindWeights returns the weight of each of Kinds, in that order.
func (s *Scenario) KindWeights() []float64 {
	weights := make([]float64, len(Kinds))
	for i, kind := range Kinds {
		weights[i] = s.Policies.Kinds[kind]
	}
	return weights
}
