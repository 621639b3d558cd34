package backtest

import (
	"context"
	"errors"
	"fmt"
)

// What a validator does for one back-test. The counts are for each version.
const (
	maxReadings = 10_000     // claims times topics
	maxClaims   = 10_000_000 // claims times policies
	maxRows     = 50_000     // years times policies
	maxText     = 32 << 20   // bytes, of hearings, of gaps and of the report's files

	entryBytes = 256 // about what a hearing or a gap takes besides its words
)

// ErrTooLarge is wrapped by the error of a back-test that only the command can run.
var ErrTooLarge = errors.New("use `tallyhall contract backtest`, which has no such limit")

func tooLarge(format string, args ...any) error {
	return fmt.Errorf("%s; %w", fmt.Sprintf(format, args...), ErrTooLarge)
}

// bounds keep a back-test from crowding out a validator's log. Nil bounds allow anything.
//
// A run with bounds has only its caller's goroutine.
type bounds struct {
	stop context.CancelCauseFunc
	text int
}

// admit refuses what is plainly too much, before any page is read.
func (b *bounds) admit(claims, topics, policies int) error {
	switch {
	case b == nil:
	case claims*topics > maxReadings:
		return tooLarge("%d claims on %d distinct subjects are over a node's %d readings", claims, topics, maxReadings)
	case claims*policies > maxClaims:
		return tooLarge("%d claims on each of %d policies are over a node's %d", claims, policies, maxClaims)
	}
	return nil
}

func (b *bounds) admitRows(policies, years int) error {
	if b != nil && policies*years > maxRows {
		return tooLarge("%d policies in %d years are over a node's %d rows", policies, years, maxRows)
	}
	return nil
}

// hold counts bytes that are kept, and stops the run once they are too many.
func (b *bounds) hold(bytes int) (fits bool) {
	if b == nil {
		return true
	}
	b.text += bytes
	if b.text > maxText {
		b.stop(tooLarge("its report is over a node's %d MiB", maxText>>20))
	}
	return b.text <= maxText
}
