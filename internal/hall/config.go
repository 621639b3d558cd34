package hall

import (
	"errors"
	"fmt"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/record"
)

// MaxValidators bounds the numbers that a network gives out in its life.
const MaxValidators = 4096

// Config is what a network's validators agreed on, for one epoch.
type Config struct {
	Members      []Member             `json:"members"`
	Applications []record.Application `json:"applications"`
	Rules        Rules                `json:"rules"`
	Committee    int                  `json:"committee"`     // seats on the first rung
	AppealWindow time.Duration        `json:"appeal_window"` // in nanoseconds, like every duration here
	MaxAppeals   int                  `json:"max_appeals"`   // for each answer
	MaxRounds    int                  `json:"max_rounds"`
	MaxOpen      int                  `json:"max_open"`     // questions; past it the hall refuses more
	OutageLimit  time.Duration        `json:"outage_limit"` // how long a round waits for pages or models to come back
}

// A Member is what a validator declared about itself.
type Member struct {
	Operator string `json:"operator"`
	Family   string `json:"family"`         // of its model
	Gone     bool   `json:"gone,omitempty"` // it has been removed, and its number stays unused
}

// DefaultConfig returns the usual settings for a network of these members.
func DefaultConfig(members []Member, rules Rules) Config {
	return Config{
		Members: members, Rules: rules, Committee: 5, AppealWindow: 5 * time.Second, MaxAppeals: 2,
		MaxRounds: 12, MaxOpen: 20_000 + 500*len(members), OutageLimit: 30 * time.Second,
	}
}

func (c Config) accounts() accounts.Settings {
	gone := func(v record.Validator) bool { return c.Members[v].Gone }
	return accounts.Settings{Applications: c.Applications, Members: len(c.Members), Gone: gone, MaxOpen: c.MaxOpen}
}

// Size counts the members that have not left.
func (c *Config) Size() (n int) {
	for _, m := range c.Members {
		if !m.Gone {
			n++
		}
	}
	return n
}

// Check reports the first setting that cannot work.
func (c *Config) Check() error {
	switch {
	case c.Size() < 4:
		return fmt.Errorf("a network has 4 to 4096 validators, not %d", c.Size())
	case len(c.Members) > MaxValidators:
		return fmt.Errorf("a network has 4 to 4096 validators, those who have left included, not %d", len(c.Members))
	case c.Committee < 1:
		return errors.New("a committee needs at least one seat")
	case c.MaxRounds < 1 || c.MaxOpen < 1 || c.OutageLimit <= 0:
		return errors.New("max_rounds, max_open and outage_limit must be positive")
	case c.AppealWindow < 0 || c.MaxAppeals < 0:
		return errors.New("appeal_window and max_appeals cannot be negative")
	}
	return nil
}

// Rules are the choices that set one way of agreeing apart from another. With
// none of them made, they are the plain rules: the committee reads after the
// leader, a majority of its seats decides, and every reveal is awaited.
type Rules struct {
	Name string `json:"name"`

	Together bool `json:"together"` // the committee reads while the leader does
	Climb    bool `json:"climb"`    // bars follow the risk, and silence calls more seats
	Audit    bool `json:"audit"`    // outcomes that pay need a second, stricter ballot
	Bench    bool `json:"bench"`    // validators in poor standing are drawn last

	ReadApart bool          `json:"read_apart"` // a model call for each source, not one for all
	Lookback  time.Duration `json:"lookback"`   // voters may rely on pages that they saw this long before the question
}

// DefaultRules names the rules that a network gets unless it asks for others.
const DefaultRules = "ladder"

// RulesNamed returns one of the known sets of rules.
func RulesNamed(name string) (Rules, error) {
	rules := Rules{Name: name, Together: true, Climb: true, Audit: true, Bench: true, ReadApart: true, Lookback: 3 * time.Second}
	switch name {
	case "plain":
		rules = Rules{Name: name}
	case "ladder":
	default:
		return Rules{}, fmt.Errorf("no rules are named %q; use ladder or plain", name)
	}
	return rules, nil
}
