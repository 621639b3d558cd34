package steering

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Only so many hearings may be under way, and the rest wait in their payers' lines. Three rules
// give each a turn, whatever anyone asks afterward:
//
//   - A payer may always have its equal share of the room, and more while there is any.
//   - No new hearing passes an older one of the same payer that is due. A holder's is as old as its policy has been idle,
//     and some of the holders' turns go by other orders: see [Steering.serve].
//   - In each block, a line whose payer has room, and has paid for its last turns, moves by at least one.
//
// The wait costs no patience, and nor does one in the models' queues, so it is the door that keeps it short: see [Steering.Crowded].

// A lane is what steering knows of a payer that has hearings, under way or parked.
type lane struct {
	_       struct{} `cbor:",toarray"`
	Live    int      // those that are under way
	Stay    Clock    // for how long they have lately been, on average
	Rate    int      // at which they have lately left, in an hour, less the repeats, wordings and appeals that followed them
	Lasting int64    // the same over a longer memory, in a thousand hours
	Left    int      // how many have in this block
	Next    Clock    // the place of the first that is due and still parked, or 0
	Owed    int      // turns that new hearings have given up to older ones, in this block
	Senior  bool     // the odd turn went by seniority, the last time
	Turns   int      // since one went by recency
	Cramped bool     // that first one waits for memory
	Owes    bool     // as the block began, so that lines which share a ration do not starve each other
	Calls   callQueue
}

const (
	resumeOver   = 24 * time.Second // while the models have a queue, as many as may be live are resumed in no less time
	firstStay    = 10 * time.Second
	stayMemory   = 64 // hearings
	rateMemory   = 10 * time.Second
	longMemory   = 2 * time.Minute
	saturatedFor = 30 * time.Second // after the models' queue has gone, if it grew to half a reading
	// longestQueue is the longest that a new question is let wait for its turn, however patient it is.
	longestQueue = 10 * time.Minute
	latestEvery  = 10 // turns of a holders' line
)

func (s *Steering) lane(payer string) *lane {
	if s.is.Lanes[payer] == nil {
		s.is.Lanes[payer] = &lane{Stay: firstStay}
	}
	return s.is.Lanes[payer]
}

// settleRate ends a block. An outage says nothing of how fast the network can work.
func (l *lane) settleRate(elapsed Clock, outage bool) {
	if !outage {
		l.Rate += int((int64(l.Left)*time.Hour.Milliseconds() - int64(l.Rate)*elapsed.Milliseconds()) / rateMemory.Milliseconds())
		l.Lasting += (int64(l.Left)*1000*time.Hour.Milliseconds() - l.Lasting*elapsed.Milliseconds()) / longMemory.Milliseconds()
	}
	l.Left = 0
}

func (s *Steering) mostLive() int { return s.settings.MostLive * s.k.Roster().Size() }

func (s *Steering) share(capacity int) int { return max(capacity/len(s.is.Lanes), 1) }

// room is how many more hearings a payer may have under way.
func (s *Steering) room(l *lane, capacity int) int {
	return max(capacity-s.is.Live, s.share(capacity)-l.Live)
}

// admit lets a hearing be under way, in a payer's name.
func (s *Steering) admit(h *kernel.Hearing, p *plan, payer string) {
	l := s.lane(payer)
	p.Payer, p.Entered = payer, s.now.Clock
	l.Live, l.Left = l.Live+1, l.Left-oneIf(isSequel(h) && !h.WasParked())
	s.is.Live++
}

// isSequel reports whether a hearing's questions have had one before.
func isSequel(h *kernel.Hearing) bool {
	return h.Appeal() || h.OnWordings() || h.Waiting()[0].Repeats() > 0
}

// dismiss frees the room of a hearing, if it has any.
func (s *Steering) dismiss(p *plan) {
	if p.Payer == "" {
		return
	}
	l := s.lane(p.Payer)
	l.Stay += (s.now.Clock - p.Entered - l.Stay) / stayMemory
	l.Live, l.Left = l.Live-1, l.Left+1
	s.is.Live--
	p.Payer, p.InLine = "", false
}

// park puts a hearing aside. It has not ended, so it adds nothing to its lane's rate, by which the door would take more.
func (s *Steering) park(h *kernel.Hearing, p *plan, due Clock, why record.Trouble) {
	if p.Payer != "" {
		s.lane(p.Payer).Left--
	}
	s.k.Park(h, due, why)
}

// takeOn finds room for a hearing that questions wait on, or else parks it and reports false. It is under way
// in the name of one of their payers, so nobody can keep another's room by joining its hearings.
func (s *Steering) takeOn(h *kernel.Hearing, p *plan, waiting []*kernel.Question) bool {
	if slices.ContainsFunc(waiting, func(q *kernel.Question) bool { return s.k.WaitsAs(q) == p.Payer }) {
		return true
	}
	s.dismiss(p)
	first := slices.IndexFunc(waiting, func(q *kernel.Question) bool { return h.Seats() > 0 || s.mayStart(h, q) })
	if first >= 0 {
		s.admit(h, p, s.k.WaitsAs(waiting[first]))
		return true
	}
	l := s.lane(s.k.WaitsAs(waiting[0]))
	l.Next = min(cmp.Or(l.Next, never), waiting[0].Since())
	l.Owed += oneIf(!s.shortHanded())
	s.k.Park(h, s.now.Clock, record.Slow)
	return false
}

func (s *Steering) mayStart(h *kernel.Hearing, q *kernel.Question) bool {
	l := s.lane(s.k.WaitsAs(q))
	first := l.Next == 0 || q.Since() < l.Next
	if h.Appeal() && first || h.OnWordings() || q.Repeats() > 0 {
		// What has begun goes ahead of new questions. But holders' appeals have no ration to bound them, so an appeal keeps its question's place.
		return s.room(l, 2*s.mostLive()) > 0
	}
	return s.room(l, s.mostLive()) > 0 && first && !s.shortHanded()
}

// shortHanded reports whether too few are present to decide anything, and those have a queue.
func (s *Steering) shortHanded() bool {
	return s.is.Present < ballot.Strictness{}.Floor(s.k.Roster().Size()) && s.pressed()
}

// resume serves the lines, and first those of the payers that have least under way.
// While the network cannot work, it takes up only what has run out of patience.
func (s *Steering) resume() {
	elapsed, by := min(s.now.Clock-s.is.Resumed, time.Second), kernel.ByTurn
	s.is.Resumed = s.now.Clock
	s.earnCredit(elapsed)
	if s.dark() {
		s.k.NoteOutage()
		by = kernel.ByDeadline
	}
	// A queue that lasts makes readings seem long, so it need not keep up with them.
	if s.is.Pressure > s.slowestReading()/2 || s.pressed() && s.now.Clock < s.is.Saturated {
		s.is.Saturated = s.now.Clock + saturatedFor
	}
	if s.now.Clock >= s.is.Saturated {
		s.is.Idle = s.now.Clock
	}
	lines, lined := s.k.Lines(), map[string]bool{}
	for _, line := range lines {
		s.lane(line.Payer)
		lined[line.Payer] = true
	}
	maps.DeleteFunc(s.is.Lanes, func(payer string, l *lane) bool { return l.Live == 0 && !lined[payer] })
	for payer, l := range s.is.Lanes {
		l.Next, l.Cramped, l.Owes = 0, false, s.k.Owes(payer)
		l.settleRate(elapsed, s.dark())
	}
	slices.SortStableFunc(lines, func(a, b kernel.Line) int { return s.lane(a.Payer).Live - s.lane(b.Payer).Live })
	for _, line := range lines {
		s.serve(line, by, elapsed)
	}
	for _, line := range lines {
		s.lane(line.Payer).Owed = 0
	}
	if len(lines) > 0 && s.now.Clock >= s.is.Demanded+soonestRetry {
		s.is.Demanded = s.now.Clock
		s.k.Demand() // on a quiet log, those who have come back have no other way to show it
	}
}

func (s *Steering) serve(line kernel.Line, by kernel.Order, elapsed Clock) {
	l := s.lane(line.Payer)
	most := min(s.room(l, s.mostLive()), s.pace(l, elapsed)+l.Owed) * oneIf(!l.Owes && !l.Cramped) // or the rear could keep taking the memory that the front waits for
	// Holders are never refused for their line, so it may be hours long. A few turns are for the
	// latest claim, which no backlog then keeps waiting, however old its policies: only later claims can.
	if most > 0 && by == kernel.ByTurn && s.k.HasRecent(line) {
		turns := l.Turns + most
		l.Turns = turns % latestEvery
		most -= len(s.bringBack(line, kernel.ByRecency, turns/latestEvery).Resumed)
	}
	// Every other turn of the rest is for the oldest policy that is due another try. So
	// newer policies cannot keep it waiting, and older ones cannot take all the turns with their tries.
	if most > 0 && by == kernel.ByTurn && s.k.HasSeniors(line) {
		l.Senior = !l.Senior
		most -= len(s.bringBack(line, kernel.BySeniority, (most+oneIf(l.Senior))/2).Resumed)
	}
	turn := s.bringBack(line, by, most)
	l.Next, l.Cramped = cmp.Or(l.Next, turn.Next), l.Cramped || turn.Cramped
}

func (s *Steering) bringBack(line kernel.Line, by kernel.Order, most int) kernel.Turn {
	turn := s.k.Resume(line, by, most)
	for _, h := range turn.Resumed {
		p := s.plans.of(h)
		s.admit(h, p, line.Payer)
		s.plans.keep(h, p)
	}
	return turn
}

// pace is by how many hearings a line may shorten in a block: as many as the budget could soon pay for. For the
// busiest payers it falls as the models' queue grows, since more hearings would only wait there instead.
func (s *Steering) pace(l *lane, elapsed Clock) int {
	pace := max(int(burst/s.creditTime(l))-l.Calls.len(), 0)
	if s.pressed() && s.busiest(l) {
		reading, most := s.slowestReading(), Clock(s.mostLive())*elapsed/resumeOver
		pace = min(pace, int(most*max(reading-s.is.Pressure, 0)/reading))
	}
	return pace + 1
}

// busiest reports whether a payer has at least an equal share of what is under way.
func (s *Steering) busiest(l *lane) bool { return l.Live*len(s.is.Lanes) >= s.is.Live }

// Crowded reports whether a payer's new question should be refused, since it would wait for
// too much of its patience, or take memory that an older one waits for.
func (s *Steering) Crowded(payer string, patience Clock) bool {
	l := s.is.Lanes[payer]
	if l == nil {
		return false
	}
	return l.Cramped || s.expectedWait(payer, l) > longestWait(patience) || s.creditWait(payer, l) > longestCreditWait(patience)
}

func longestWait(patience Clock) Clock { return min(patience/2, longestQueue) }

// What a hearing costs shows only afterward, so the door prices each as a dear one: it needs a sure count, or as many seats
// as its lane's have lately taken. Each seat holds a slot for each of its sites, for as long as a whole reading takes.
const (
	dearSeats, usualSites = 24, 3
	// Unless a site or an operator allows more, a validator fetches one of the site's pages this often.
	usualSiteTurn = 500 * time.Millisecond
	// A few hearings that end together say nothing of a rate. These are 16 in each memory.
	leastTellingRate, leastLastingRate = 16 * int(time.Hour/rateMemory), 16 * int(time.Hour/longMemory)
	// A little is taken however short the patience, and no more than untimedQueue while the time of a reading is a guess.
	shortestQueue, untimedQueue = 30 * time.Second, 2 * time.Minute
)

// Overbooked reports whether a payer has more hearings than the network is known to be able to end in time, either by the
// rate at which it has lately ended them, or by its slots and its sites. A burst, or what an outage stores up, is in before any queue shows it.
func (s *Steering) Overbooked(payer, template string, patience Clock) bool {
	l, within := cmp.Or(s.is.Lanes[payer], new(lane)), max(longestWait(patience), shortestQueue)
	all, reading, validators := s.inHand(payer, l), firstReading, s.k.Roster().Size()
	_, isTelling := l.rate()
	keepsUp := isTelling && l.timeFor(all) <= within
	if s.is.Slots == 0 || keepsUp {
		return false
	}
	seats := max(min(dearSeats, validators), l.Calls.Seats/(l.Calls.Starts+1))
	if all > 2*s.mostLive() && usualSiteTurn*Clock(all*seats/validators) > within { // Up to that many show their rate as they end.
		return true
	}
	if g := s.is.Reading[template]; g != nil && !g.isGuess() {
		reading = max(reading, g.Usual)
	} else {
		within = min(within, untimedQueue)
	}
	others := min(s.is.Live-l.Live, all*len(s.is.Lanes)) // The models serve the applications in turn.
	each := reading * Clock(seats*usualSites) / Clock(validators*s.is.Slots)
	// Among many hearings, the cheap make up for one that is read again and again, and so is its appeal. Where only a few fit, they do not.
	// So room is left for that, though never over two thirds of it.
	spare := min(each*Clock(2*(1+s.settings.Repeats)), 2*within/3)
	return each*Clock(all+others) > within-spare
}

// inHand counts a payer's hearings that are under way, or wait only for their draws or their turns.
func (s *Steering) inHand(payer string, l *lane) int {
	return l.Live + s.k.Queued(payer) + s.k.Undrawn(payer)
}

// rate returns how many hearings leave in an hour, and whether enough have left to tell. A small network shows that only over minutes.
// It could not be judged by its slots instead, since a queue makes its readings seem long until well after the queue has gone.
func (l *lane) rate() (_ int, isTelling bool) {
	if lasting := int(l.Lasting / 1000); l.Rate <= leastTellingRate && lasting > leastLastingRate {
		return min(lasting, leastTellingRate), true
	}
	return l.Rate, l.Rate > leastTellingRate
}

// timeFor is how long some hearings take to leave, at the lane's rate.
func (l *lane) timeFor(hearings int) Clock {
	rate, _ := l.rate()
	return min(time.Hour/Clock(max(rate, 1)), longestQueue) * Clock(hearings)
}

// expectedWait is how long a payer's line will take. While the models work as fast as they can, hearings that are under
// way wait too. It is then how long all that the payer has will take. Until they have done so for a while, its rate shows only what was asked of them.
func (s *Steering) expectedWait(payer string, l *lane) (wait Clock) {
	if !s.dark() { // An outage alone is no reason to refuse.
		wait = l.Stay * Clock(s.k.Queued(payer)) / Clock(max(l.Live, s.share(s.mostLive())))
	}
	if all := s.inHand(payer, l); s.now.Clock > s.is.Idle+rateMemory && s.busiest(l) && all > s.k.Roster().Size() {
		wait = max(wait, l.timeFor(all))
	}
	return wait
}
