package hall

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/steering"
)

// MaxValidators bounds the numbers that a network gives out in its life.
const MaxValidators = 4096

// Config is what a network's validators agreed on, for one epoch. Durations are in nanoseconds.
type Config struct {
	Members      []Member             `json:"members"`
	Applications []record.Application `json:"applications"`
	Committee    int                  `json:"committee"`   // the fewest seats that can decide anything
	MaxAppeals   int                  `json:"max_appeals"` // for each question and side
	MaxOpen      int                  `json:"max_open"`    // questions in memory; past it the hall refuses more
	// LinkHold is for how long one question's appeals may wait for links that are down, in all. 0 means three days.
	LinkHold time.Duration `json:"link_hold,omitzero" cbor:"link_hold,omitempty"`

	// These apply to a template that names none of its own.
	AppealWindow time.Duration `json:"appeal_window"`
	Patience     time.Duration `json:"patience"`
	// MaxAge lets a recent hearing answer a new question. With a minute, `book` read 3.7 pages a question, and 7.4 on the first
	// design, which had none (journal/final-runs.md); it was not measured alone. It is 0 since such an answer can be that stale.
	// Raise it where many policies ask about one slow subject.
	MaxAge time.Duration `json:"max_age"`
	// Thrifty spares model calls: about 30 pages a question in place of 43, at the peak among 400 (journal/pages-read.md). It is off
	// since the p99 wait was 34 s in place of 27. Turn it on where the bill matters more than seconds.
	Thrifty bool `json:"thrifty"`

	Steering steering.Settings `json:"steering"`
}

// DefaultConfig returns the usual settings for a network of these members.
func DefaultConfig(members []Member) Config {
	return Config{
		Members: members, Committee: 5, MaxAppeals: 2, MaxOpen: 60_000 + 650*len(members),
		AppealWindow: 5 * time.Second, Patience: time.Hour, Steering: steering.Defaults(),
	}
}

func (c Config) accounts() accounts.Settings {
	gone := func(v record.Validator) bool { return c.Members[v].Gone }
	return accounts.Settings{Applications: c.Applications, Members: len(c.Members), Gone: gone, MaxOpen: c.MaxOpen, Window: c.AppealWindow, Patience: c.Patience}
}

// Roster returns the members, as draws and counts see them.
func (c *Config) Roster() *certificate.Roster { return certificate.NewRoster(c.Members, c.Committee) }

// Size counts the members that have not left.
func (c *Config) Size() (size int) {
	for _, m := range c.Members {
		if !m.Gone {
			size++
		}
	}
	return size
}

// Limits returns those of a question under a template.
func (c *Config) Limits(t *contract.Template) certificate.Limits {
	return certificate.Limits{
		Appeals: c.MaxAppeals, Window: *cmp.Or(t.Window, &c.AppealWindow), Patience: *cmp.Or(t.Patience, &c.Patience),
		MaxAge: *cmp.Or(t.MaxAge, &c.MaxAge), Thrifty: *cmp.Or(t.Thrifty, &c.Thrifty), Hold: c.LinkHold,
	}
}

// MaxRounds returns the most rounds that a question can have, those of its appeals included.
func (c *Config) MaxRounds() int {
	const appellants = len(certificate.Sides) + 1 // a holder has appeals of its own
	return certificate.FirstRounds + (appellants*c.MaxAppeals+certificate.MostReviews)*certificate.AppealRounds
}

const (
	mostAppeals = 8
	longestWait = 366 * 24 * time.Hour
)

// Check reports the first setting that cannot work.
func (c *Config) Check() error {
	switch {
	case c.Size() < 4:
		return fmt.Errorf("a network has 4 to 4096 validators, not %d", c.Size())
	case len(c.Members) > MaxValidators:
		return fmt.Errorf("a network has 4 to 4096 validators, those who have left included, not %d", len(c.Members))
	case c.Committee < 1:
		return errors.New("a committee needs at least one seat")
	case c.MaxOpen < 1 || c.Patience <= 0:
		return errors.New("max_open and patience must be positive")
	case c.MaxAppeals < 0 || c.MaxAppeals > mostAppeals:
		return fmt.Errorf("max_appeals must be from 0 to %d", mostAppeals)
	case min(c.AppealWindow, c.MaxAge, c.LinkHold) < 0 || max(c.AppealWindow, c.Patience, c.MaxAge, c.LinkHold) > longestWait:
		return errors.New("link_hold, appeal_window, patience and max_age cannot be negative, or over a year")
	}
	for _, app := range c.Applications {
		if err := accounts.CheckName(app.Name); err != nil {
			return err
		}
	}
	return c.Steering.Check()
}
