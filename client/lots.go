package client

import (
	"cmp"
	"time"
)

// Large requests share the client's uplink. If too many go at once, each is cut off at the replyLimit before any has arrived.
const (
	quickLot = replyLimit / 10 // one that is done so soon makes room for another
	slowLot  = 4 * quickLot    // one that takes so long halves the room
)

// eachLot begins with one lot at a time, and goes up to most while they are quick.
// It starts no more after a failure. It lets those under way end, so that their fate is known.
func eachLot[Lot any](lots []Lot, most int, do func(Lot) error) (failure error) {
	type outcome struct {
		took time.Duration
		err  error
	}
	outcomes := make(chan outcome)
	for room, open := 1, 0; ; open-- {
		for ; open < room && len(lots) > 0 && failure == nil; open, lots = open+1, lots[1:] {
			l, began := lots[0], time.Now()
			go func() {
				err := do(l)
				outcomes <- outcome{time.Since(began), err}
			}()
		}
		if open == 0 {
			return failure
		}
		o := <-outcomes
		failure = cmp.Or(failure, o.err)
		switch {
		case o.took < quickLot:
			room = min(room+1, most)
		case o.took > slowLot:
			room = max(room/2, 1)
		}
	}
}
