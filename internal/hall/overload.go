package hall

import (
	"time"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A node whose own queue is long refuses new questions. That is not enough: a
// lying node refuses nothing, and a burst is on the log before any queue shows
// it. What follows keeps such a load from holding questions open without end.

// Shut reports whether the hall takes no new questions, for want of models or processors.
func (h *Hall) Shut() bool { return h.swamped() || h.sealsFarBehind() || h.Straggling > usualSealing }

// weighLoad finds whether the network is swamped: more validators than could
// be lying have just said that they are far behind with their work.
func (h *Hall) weighLoad() {
	busy := 0
	for v := range h.Members {
		if at := h.Members[v].BusyAt; at > 0 && h.At.Clock-at <= record.UnableEvery {
			busy++
		}
	}
	if busy > ballot.Liars(h.validators()) {
		h.Swamped = h.At.Clock
	}
}

func (h *Hall) swamped() bool { return h.Swamped > 0 && h.At.Clock-h.Swamped <= record.UnableEvery }

// Every node applies every vote, so a network can also run short of processors,
// and fall behind its own log. More seats would then make it worse. A seal needs
// over half of the validators to have applied its block, so its delay shows how
// far behind the middle of the network is. Liars who hold back their shares can
// stretch it only to the pace of the slowest quarter of the honest.

// usualSealing is the most blocks that a seal takes in a network that keeps up.
const usualSealing = 6

// noteUnsealed ends each block.
func (h *Hall) noteUnsealed() {
	for len(h.Unsealed) > 0 && h.Unsealed[0].Height <= h.NewestSeal.Height {
		h.Unsealed = h.Unsealed[1:]
	}
	if h.out.NeedsSeal {
		h.Unsealed = append(h.Unsealed, h.At)
	}
}

// headroom is how much further the clock may run before the network catches up.
// No deadline or window should run out while most have yet to see it begin.
func (h *Hall) headroom() Clock {
	if len(h.Unsealed) == 0 || !h.cfg.Rules.Climb {
		return time.Hour
	}
	return h.Unsealed[0].Clock + max(usualSealing*h.Pace.Tick, time.Second) - h.At.Clock
}

// sealsFarBehind reports whether the network is so far behind that it takes no new questions.
func (h *Hall) sealsFarBehind() bool {
	if len(h.Unsealed) == 0 || !h.cfg.Rules.Climb {
		return false
	}
	blocks := h.At.Height - h.Unsealed[0].Height
	return blocks > 2*usualSealing && Clock(blocks)*h.Pace.Tick > hiccup
}

// countStragglers finds whether too many are far behind, though the middle of the
// network is not. Only a third can be drawn last, so the rest fill seats and miss
// them, and the seats called in their place keep them from ever catching up. A
// pause lets them. It takes over two fifths, so that a third of liars who feign
// it, and the few who are always paused, cannot shut the hall. It must
// also last, since after a quiet spell all seem far behind until their shares come.
func (h *Hall) countStragglers() {
	far := 0
	for v := range h.Members {
		if s := &h.Members[v]; !h.gone.Has(v) && s.lags() && s.Heard+usualSealing < h.NewestSeal.Height {
			far++
		}
	}
	// With nothing to seal, those who have caught up have no way to show it.
	sealing := len(h.Unsealed) > 0 || h.since(h.NewestSeal.Height) <= hiccup
	if h.Straggling++; !h.cfg.Rules.Climb || !sealing || 5*far <= 2*h.validators() {
		h.Straggling = 0
	}
}

// queued reports whether a ballot is only waiting its turn in a swamped
// network. Another leader, or more seats, would wait in the same queues.
func (h *Hall) queued(b *Ballot) bool {
	busy := 0
	for i := range b.Seats {
		if b.Seats[i].Trouble == record.Busy {
			busy++
		}
	}
	return h.swamped() && 3*busy > len(b.Seats)
}
