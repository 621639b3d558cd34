package steering

import (
	"errors"
	"time"
)

// Settings are steering's numbers. They are part of an epoch's settings, so operators can
// change them without a new release. Where a rule can be switched off, zero does it.
// journal/steering.md says what each is worth.
type Settings struct {
	// Deadline is how long a seat is waited for, in percent of the time that its step usually takes.
	Deadline int `json:"deadline"`
	// Grace is how long after a seal a validator that has not signed it counts as absent, in percent of a step.
	Grace int `json:"grace"`
	// Caution is the margin by which a call should be enough, in tenths of a standard deviation.
	Caution int `json:"caution"`
	// Spare is the percent of seats, the slowest, that a fast contract's hearing should be able to do without.
	// HotSpare is the same on the few busiest contracts, and AppealSpare for an appeal that holds up over BusyDocket other answers.
	Spare       int `json:"spare"`
	HotSpare    int `json:"hot_spare"`
	AppealSpare int `json:"appeal_spare"`
	BusyDocket  int `json:"busy_docket"`
	// LeanAbove is the size of call above which seats read no more sites than they must, as spare seats always do.
	LeanAbove int `json:"lean_above"`
	// RecallPayouts is how long an answer that paid is remembered, so that a question on
	// the same pages, which it would also pay, can start with enough seats for a sure count.
	RecallPayouts time.Duration `json:"recall_payouts"`
	// Repeats is how often a draw reads again when its sites were out of step, or its count would fail.
	Repeats int `json:"repeats"`
	// BenchShare is the percent of its seats on which a validator must be marked, to be benched.
	BenchShare int `json:"bench_share"`
	// FirstSpell is its first time on the bench. Each return doubles it.
	FirstSpell time.Duration `json:"first_spell"`
	// MostLive is how many hearings may be under way, for each validator. Any more wait on disk.
	MostLive int `json:"most_live"`
	// MostBacklog is the pressure at which new questions are refused, in percent of the usual time to read.
	MostBacklog int `json:"most_backlog"`
	// The budget of seats a second is PaceShare percent of the middle validator's stated pace, and at most MostSeats.
	// For either, zero means the usual one. journal/a-budget-of-seats.md says how they were chosen.
	PaceShare int `json:"pace_share,omitzero" cbor:"pace_share,omitempty"`
	MostSeats int `json:"most_seats,omitzero" cbor:"most_seats,omitempty"`
}

const usualPaceShare, usualMostSeats = 50, 200_000

// Defaults returns the settings that the scenarios were measured with.
func Defaults() Settings {
	return Settings{
		Deadline: 250, Grace: 100, Caution: 5, Spare: 4, HotSpare: 8, LeanAbove: 40, AppealSpare: 25, BusyDocket: 8, RecallPayouts: 20 * time.Second,
		Repeats: 4, BenchShare: 5, FirstSpell: time.Minute, MostLive: 150, MostBacklog: 500,
	}
}

// Check reports the first setting that cannot work.
func (s Settings) Check() error {
	const most = 10_000
	switch {
	case s.Deadline < 100 || s.Deadline > most:
		return errors.New("steering.deadline must be from 100 to 10000 percent")
	case min(s.Grace, s.MostBacklog, s.Caution, s.BusyDocket, s.Repeats) < 0 || max(s.Grace, s.MostBacklog) > most || s.Caution > 50:
		return errors.New("steering's numbers cannot be negative; grace and most_backlog are at most 10000, and caution at most 50")
	case min(s.Spare, s.HotSpare, s.AppealSpare, s.BenchShare) < 0 || max(s.Spare, s.HotSpare, s.AppealSpare, s.BenchShare) > 30:
		return errors.New("steering.spare, hot_spare, appeal_spare and bench_share must be from 0 to 30 percent")
	case min(s.RecallPayouts, s.FirstSpell) < 0 || max(s.RecallPayouts, s.FirstSpell) > time.Hour:
		return errors.New("steering.recall_payouts and first_spell must be from 0 to an hour")
	case s.MostLive < 1 || s.MostLive > most:
		return errors.New("steering.most_live must be from 1 to 10000")
	case min(s.PaceShare, s.MostSeats) < 0 || s.PaceShare > most || s.MostSeats > most*most:
		return errors.New("steering.pace_share must be from 0 to 10000 percent, and most_seats from 0 to 100000000")
	}
	return nil
}

func percent(of Clock, n int) Clock { return of * Clock(n) / 100 }
