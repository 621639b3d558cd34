package statements

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

// nobody is the number of a validator that has left. Its old one may be its successor's.
const nobody = record.Validator(math.MaxUint16)

// Bequeath hands on the texts in dir, for a validator that has left. It returns once each is on
// as many other disks as it has keepers, since those of its keepers that stay may have lost theirs.
// The heirs of a question are its keepers now. They check each text against the log, as in a repair.
func Bequeath(ctx context.Context, dir string, rules Rules, heirs func(owner string, _ record.QuestionID) Roster, dial Dial, logger *slog.Logger) error {
	k := New(nobody, dir, rules, dial, logger)
	defer k.safe.close()
	defer k.links.close()
	if !k.safe.exists() {
		return nil
	}
	logger.Info("handing statements on to their keepers")
	end, err := k.safe.indexed()
	for at := int64(0); err == nil && at < end; {
		var page []held
		if page, at, err = k.safe.page(at, end, maxOffered); err == nil {
			err = k.handOn(ctx, page, heirs)
		}
	}
	return err
}

func (k *Keeper) handOn(ctx context.Context, page []held, heirs func(owner string, _ record.QuestionID) Roster) error {
	rosters, lots := map[string]Roster{}, map[string][]Entry{}
	for _, h := range page {
		if !k.erasedAfterFiling(h.Entry) { // It cannot sync any more.
			owner, err := k.rules.Owner(h.Contract)
			if err != nil {
				return err
			}
			roster := heirs(owner, h.Question)
			name := fmt.Sprint(roster.Order[:roster.Named])
			rosters[name], lots[name] = roster, append(lots[name], *h.Entry)
		}
	}
	for name, entries := range lots {
		for m := range copiesOf(entries) {
			if err := k.insist(ctx, rosters[name], m); err != nil {
				return err
			}
		}
	}
	return nil
}

// insist spreads a message until that succeeds, or ctx ends.
func (k *Keeper) insist(ctx context.Context, roster Roster, m message) error {
	const reminders = time.Minute
	for warned := time.Now(); ; {
		try, cancel := context.WithTimeout(ctx, 2*answerLimit)
		err := k.spread(try, roster, m)
		if cancel(); err == nil {
			return nil
		} else if !rest(ctx, repairEvery) {
			return ctx.Err()
		}
		if time.Since(warned) > reminders {
			k.logger.Warn("this validator has left, but still has statements to hand on; keep its node running", "error", err)
			warned = time.Now()
		}
	}
}

// Inherit takes copies from a validator that has left, and nothing else, until the link fails.
func (k *Keeper) Inherit(ctx context.Context, link Link) {
	for {
		frame, err := link.Read(maxMessage, 2*idleLink)
		var m message
		if err != nil || record.Decode(frame, &m) != nil {
			return
		}
		limited, cancel := context.WithTimeout(ctx, answerLimit)
		answer := reply{Number: m.Number, Done: k.adopt(limited, m.Copies) == nil}
		if cancel(); link.Write(record.Encode(answer)) != nil {
			return
		}
	}
}
