package outbox

import (
	"slices"
	"time"
)

// A window is how many bytes of requests may be on their way to the log. An offer that reaches a proposer after its turn
// is lost, so an entry that is too large for this node's uplink would never arrive, and nor would the votes behind it.
// As in TCP, the window doubles while it is full and batches come back promptly, and halves when they are late.
type window struct {
	size, used int
	isFull     bool // requests were left waiting for room

	// unloaded is how long a trip to the log and back takes for other reasons than load, such as distance. No smaller window
	// would shorten that. It falls to any trip that is quicker, and rises to as much of a trip as its bytes cannot account for.
	unloaded time.Duration

	trips, longTrips trips // of all flights, and of those with a long request

	// A request that is longer than the window cannot be split. So while many wait, and their trips are slow, they are spaced out.
	spacing    time.Duration
	lastLong   time.Time // when one left
	wasCrowded bool      // others were waiting then
}

const (
	leastWindow, firstWindow, mostWindow = 16 << 10, 64 << 10, 8 << 20

	// A batch is prompt if it keeps to either bound, and late if it passes both.
	promptBlocks, promptTime = 4, 500 * time.Millisecond
	lateBlocks, lateTime     = 8, time.Second

	// Blocks that are too large for the uplinks are slow, so a batch can be long away for few of them, and an appeal's reply with it.
	// The window therefore also aims to let load add only so many times an unloaded trip, within these bounds.
	aimedDelays           = 3
	leastDelay, mostDelay = 1500 * time.Millisecond, 2500 * time.Millisecond

	// leastRate is how many bytes a second the log is taken to carry at worst: an uplink of 1 Mbit/s, and four copies of each.
	// More bytes than are light can make rounds fail, and so account for any delay.
	leastRate, mostLight = 30_000, 128 << 10

	// A receipt takes a trip that makes room for its request, that of the request, and that of the shares of its seal.
	// Past a bound that is not reckoned with, so that a request may always wait for a part of its call.
	receiptTrips, longestReceipt = 3, 8 * time.Second

	// Long requests are spaced out once their trips take so many times the aim. After one such trip the next goes alone, as a trial.
	spacedOvershoot           = 2
	trialSpacing, mostSpacing = 1500 * time.Millisecond, 20 * time.Second
)

// load is how much of a window some requests use. No one request holds up all the others.
func (w *window) load(tickets ...*ticket) (bytes int) {
	for _, t := range tickets {
		if !t.urgent {
			bytes += min(t.weight(), w.size/2)
		}
	}
	return bytes
}

func (w *window) isLong(t *ticket) bool { return t.weight() > w.size }

// isFilledBy reports whether a queue could use all the room that is left, so that its next batch gains nothing by waiting.
func (w *window) isFilledBy(q *queue) bool {
	return w.spacing == 0 && w.used < w.size && w.used+q.bytes >= w.size
}

// admit takes from a queue what there is room for. Of the rest, it leaves those whose receipts could still come in time.
func (w *window) admit(q *queue, now time.Time) (leave []*ticket) {
	mayLeave := func(t *ticket) bool { return !w.isLong(t) || now.Sub(w.lastLong) >= w.spacing }
	room := w.size - w.used
	for room > 0 {
		t := q.next(mayLeave)
		if t == nil {
			break
		}
		if w.isLong(t) {
			w.lastLong, w.wasCrowded = now, q.requests > 0
		}
		leave, room = append(leave, t), room-w.load(t)
	}
	w.isFull = room <= 0 && q.requests > 0
	trip := w.trips.lasting()
	if w.trips.earlier == 0 {
		trip = w.trips.latest // the greeting's
	}
	q.shed(now.Add(min(receiptTrips*trip, longestReceipt)))
	return leave
}

// aim is how long a trip may take before load is blamed for it.
func (w *window) aim() time.Duration {
	return w.unloaded + min(max(aimedDelays*w.unloaded, leastDelay), mostDelay)
}

// landed is learn for a flight that has come back.
func (w *window) landed(f *flight, height uint64) {
	took := time.Since(f.sent)
	w.unloaded = min(w.unloaded, took)
	if f.heaviest <= mostLight {
		w.unloaded = max(w.unloaded, took-time.Duration(f.heaviest)*time.Second/leastRate)
	}
	w.trips.add(f.sent)
	if slices.ContainsFunc(f.tickets, w.isLong) {
		w.longTrips.add(f.sent)
		w.spacing = w.nextSpacing(f)
	}
	w.learn(f, height)
}

// nextSpacing has long requests under way for less of the time, the further their trips pass the aim.
func (w *window) nextSpacing(f *flight) time.Duration {
	took, aim := w.longTrips.latest, w.aim()
	lasting := max(w.longTrips.lasting(), took-f.longestGap) // One stall slows one trip, by one gap.
	switch {
	case !w.wasCrowded || took <= promptTime:
		return 0
	case lasting > spacedOvershoot*aim || lasting > aim && w.spacing > trialSpacing:
		return min(took+time.Duration(float64(took)/float64(aim)*float64(took)), mostSpacing)
	case took > spacedOvershoot*aim:
		return max(w.spacing, trialSpacing)
	}
	return w.spacing / 2
}

// trips tell lasting slowness from one stall, which holds up every flight that is away at the time.
// They come in rounds. A round begins with the first flight back that left after the round before began.
type trips struct {
	latest         time.Duration
	first, earlier time.Duration // those that began this round and the one before
	since          time.Time
}

// add takes in a flight that has just come back.
func (t *trips) add(sent time.Time) {
	t.latest = time.Since(sent)
	if !sent.Before(t.since) {
		t.earlier, t.first, t.since = t.first, t.latest, time.Now()
	}
}

// lasting is how long trips have taken twice running.
func (t *trips) lasting() time.Duration { return min(t.latest, t.earlier) }

// learn takes in how long a flight has been away, at a height.
func (w *window) learn(f *flight, height uint64) {
	took, aim := max(time.Since(f.sent), 1), w.aim()
	factor := float64(aim) / float64(took)
	if took < aim { // Only what load has added to the trip will grow with it.
		factor = float64(aim-w.unloaded) / float64(max(took-w.unloaded, 1))
	}
	toAim := int(float64(f.load) * min(factor-1, 1))
	switch {
	case height > f.height+lateBlocks && took > lateTime:
		w.size = max(w.size-max(f.load/2, w.size/8, -toAim), leastWindow)
	case took > aim || w.isFull && (height <= f.height+promptBlocks || took <= promptTime):
		w.size = min(max(w.size+toAim, leastWindow), mostWindow)
	}
}
