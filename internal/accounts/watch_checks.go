package accounts

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/shelving"
)

// Watcher is the application in whose name watches ask. Nobody can enrol it, so
// nobody can take one of its keys first.
const Watcher = "tallyhall:watch"

const (
	// A check waits out faults for one turn of its schedule, within these bounds.
	minCheckPatience, maxCheckPatience = 30 * time.Second, 5 * time.Minute
	// abandonAfter gives up on a check that has been kept waiting.
	abandonAfter = 2 * maxCheckPatience

	// A subject on which validators keep splitting is checked half as often each time, within
	// these bounds. Such a hearing is the costliest, and each is a chance to pay by luck.
	maxDoublings, longestRest = 6, time.Hour
)

// A subject is checked once for all the applications that watch it, which take turns at asking and paying.
// It lives on the shelf. Times are in Unix milliseconds.
//
// Invariant: an application is spared a check only by an answer that is as recent as its own schedule would have
// brought, or by a check under way, for [maxCheckPatience] at most. So none can blind another by spoiling its own turn.
// And once its own period has had an answer that left no doubt, it pays for no sure check but one that it asks for.
// It is told a finding only by a check that its own schedule called for, or the claims on it would show a rival's pace.
type subject struct {
	_       struct{} `cbor:",toarray"`
	Key     [16]byte
	Sharers []sharer // in the order of joining

	Due     int64
	Rests   int64 // until when, after a split
	Served  int64 // when the latest check to give an answer began
	Settled int64 // when the latest began that called for no sure check

	Finding finding
	News    int // how often that has changed
	Doubt   doubt
	Drift   drift
}

// A sharer is one application's part in the checks of a subject.
type sharer struct {
	_      struct{} `cbor:",toarray"`
	Owner  string
	Every  time.Duration
	Checks int // a day, that it answers for

	Joined  int64
	Checked int64 // when its latest period first had an answer. It is shown no other check, which would tell it a rival's pace.

	Awaits bool // that answer is yet to be heard surely
	News   int  // the subject's, as of the finding that it was last told

	Asked     int64  // when it last had a turn
	CheckedOn string // the policy on which it asked then, whose quarantine would hold the check
	Checking  bool   // that is under way
	Failed    int64  // when its last check to be heard gave no answer; 0 if it did
	Overtaken bool   // another has had to ask while its check was under way
	Trouble   string // why it has no answer from the latest check; "" if it has
	Recheck   int64  // when the finding is to be heard surely again, for a claim that fell short of it; or 0

	Tokens record.Tokens // that its checks have cost

	Wants  int64 `since:"8"` // a check from then on, besides those of its schedule: see watch_moments.go
	Looked int64 `since:"8"` // when the latest check began that it awaited, and that left no doubt
}

func (b *Books) subject(key [16]byte) *subject {
	return shelving.Decode[subject](b.host.Shelf.Get(subjectSection.key(string(key[:]))))
}

func (b *Books) keepSubject(u *subject) {
	if key := subjectSection.key(string(u.Key[:])); len(u.Sharers) == 0 {
		b.host.Shelf.Delete(key)
	} else {
		b.put(key, u)
	}
}

// work is the price of reading and writing it.
func (u *subject) work() time.Duration { return time.Duration(len(u.Sharers)) * lookupWork }

// sharer returns an application's, or nil. A nil subject has none.
func (u *subject) sharer(owner string) *sharer {
	for i := 0; u != nil && i < len(u.Sharers); i++ {
		if u.Sharers[i].Owner == owner {
			return &u.Sharers[i]
		}
	}
	return nil
}

// share has a watch's subject checked at the watch's pace, or not on its account if it has no policies left.
func (b *Books) share(w *watch) {
	u := cmp.Or(b.subject(w.Subject), &subject{Key: w.Subject})
	if u.sharer(w.Owner) == nil {
		u.Sharers = append(u.Sharers, sharer{Owner: w.Owner, Joined: b.Now.Unix, Asked: b.Now.Unix})
	}
	u.sharer(w.Owner).Every = w.Every
	b.divideChecks(u)
	u.Sharers = slices.DeleteFunc(u.Sharers, func(own sharer) bool { return own.Every == 0 })
	if len(u.Sharers) > 0 {
		b.scheduleCheck(u, min(u.nextSlot(b.Now.Unix), cmp.Or(u.Due, never)))
	}
	b.keepSubject(u)
}

// slot returns the latest moment, up to some time, at which a schedule has a check. Subjects are spread over the period by their keys.
func (u *subject) slot(every time.Duration, at int64) int64 {
	period, phase := every.Milliseconds(), int64(binary.BigEndian.Uint32(u.Key[:]))
	return at - ((at+phase)%period+period)%period
}

// calledAt returns when a sharer last called for a check, up to some time.
func (u *subject) calledAt(own *sharer, at int64) int64 {
	if own.Wants > at {
		return u.slot(own.Every, at)
	}
	return max(u.slot(own.Every, at), own.Wants)
}

func (u *subject) nextSlot(now int64) int64 {
	next := int64(never)
	for _, s := range u.Sharers {
		next = min(next, u.nextSlotOf(s.Every, now))
	}
	return next
}

func (u *subject) nextSlotOf(every time.Duration, now int64) int64 {
	return u.slot(every, max(now, u.Rests)) + every.Milliseconds()
}

// scheduleCheck keeps a subject that is shared out of any one application's queue, which that could fill.
func (b *Books) scheduleCheck(u *subject, at int64) {
	var owner string
	if len(u.Sharers) == 1 {
		owner = u.Sharers[0].Owner
	}
	u.Due = at
	b.schedule(at, checkChore, watchName(owner, u.Key))
}

func (b *Books) check(s *shift, name string, at int64) {
	_, key, _ := strings.Cut(name, "\x00")
	u := b.subject([16]byte([]byte(key)))
	if u == nil || u.Due != at {
		return
	}
	s.work += u.work()
	next, unserved := min(u.nextSlot(b.Now.Unix), u.nextTry(b.Now.Unix)), b.unserved(u)
	asker := slices.IndexFunc(unserved, func(own *sharer) bool { return b.openCheck(s, u, own) })
	if asker >= 0 && asker < len(unserved)-1 {
		next = min(next, b.Now.Unix+maxCheckPatience.Milliseconds())
	}
	b.scheduleCheck(u, next)
	b.keepSubject(u)
}

// unserved returns the sharers that are due a check and have none under way, in the order of their turns.
func (b *Books) unserved(u *subject) (due []*sharer) {
	for i := range u.Sharers {
		own := &u.Sharers[i]
		switch slot := u.calledAt(own, b.Now.Unix); {
		case max(u.Served, own.Asked) >= max(slot, u.Doubt.Confirm):
		case max(u.Settled, own.Joined) >= slot && !b.wantsRecheck(*own):
		case !own.Checking || b.Held(own.CheckedOn) || b.Now.Unix > own.Asked+abandonAfter.Milliseconds():
			due = append(due, own)
		default:
			own.Overtaken = true
		}
	}
	slices.SortStableFunc(due, func(x, y *sharer) int { return cmp.Compare(b.turn(u, x), b.turn(u, y)) })
	return due
}

// turn orders the sharers. One asks for some checks running, and then whoever has gone longest without.
// Any whose last check was of no use is passed over for an hour. One that wants the finding heard again goes first.
func (b *Books) turn(u *subject, own *sharer) int64 {
	const checksRunning = 16
	switch {
	case own.Failed != 0 || own.Overtaken:
		return own.Asked + longestRest.Milliseconds()
	case b.wantsRecheck(*own):
		return -1
	case own.CheckedOn != "" && own.Asked >= u.slot(checksRunning*own.Every, b.Now.Unix):
		return 0
	}
	return own.Asked
}

// openCheck asks a subject's question on one of an application's policies, and reports whether it could.
func (b *Books) openCheck(s *shift, u *subject, own *sharer) bool {
	owner := b.Accounts[own.Owner]
	if owner.Cap.PauseWatches && b.cappedUntil(owner, 0) != 0 {
		own.Trouble = "the check was refused: " + b.atCap(owner).Error()
		return false
	}
	c := b.policyToAsk(s, u, own)
	refused := b.open(s, c, &Ask{
		Submission: record.Submission{App: Watcher, Key: fmt.Sprintf("%x/%d", u.Key, b.Now.Height), Args: c.scheduleOn(u.Key).Args},
		Check:      true, Sure: u.Doubt.Confirm != 0,
		Patience: min(max(own.Every, minCheckPatience), maxCheckPatience), Yield: own.yield(b.Now.Unix),
	})
	if refused != nil {
		own.Trouble = "the check was refused: " + refused.Error()
		return false
	}
	own.Asked, own.CheckedOn, own.Checking, own.Overtaken = b.Now.Unix, c.ID, true, false
	return true
}

// policyToAsk returns the same as last time if it can, which is likely to be in memory, and otherwise the first that is not quarantined.
func (b *Books) policyToAsk(s *shift, u *subject, own *sharer) *Contract {
	if own.CheckedOn != "" && !b.Held(own.CheckedOn) {
		if c := b.fetch(s, own.CheckedOn); c.scheduleOn(u.Key) != nil {
			return c
		}
	}
	members := b.members(own.Owner, u.Key, len(b.Emergency.Contracts)+1)
	return b.fetch(s, members[max(slices.IndexFunc(members, func(id string) bool { return !b.Held(id) }), 0)])
}

// yield keeps watches on sites that hang from crowding out the others. One whose last check failed joins only a line that is
// half as long at most, and shorter the more lately it had its turn. So the failing take turns, and one that has recovered is found.
func (own *sharer) yield(now int64) Yield {
	if own.Failed == 0 {
		return 0
	}
	return Yield(max(100-50*(now-own.Failed)/longestRest.Milliseconds(), 50))
}

// A Finding is what came of a check.
type Finding struct {
	Answer  contract.Answer // zero if there was none
	Votes   []record.Vote   // of the seats that agreed with it
	Lapsed  bool            // they found only silence
	Sure    bool            // it was asked as a sure check, and so had readings of its own
	Split   bool            // there was none because the validators disagreed,
	Fault   bool            // or because of a fault. Any other cause lies in the policy on which it was asked.
	Trouble string          // why there was none, in words for the watch's owner
	Tokens  record.Tokens
}

// Checked takes the end of a check. One that finds nothing new writes nothing for any policy or application.
func (b *Books) Checked(ask *Ask, found Finding) {
	name, _, _ := strings.Cut(ask.Key, "/")
	key, _ := hex.DecodeString(name) // [Books.openCheck] wrote it.
	u := b.subject([16]byte(key))
	own := u.sharer(ask.Owner)
	if own == nil || own.Asked != ask.Unix {
		return // it was abandoned, or its policies have all gone
	}
	own.Checking, own.Failed, own.Tokens = false, 0, own.Tokens.Plus(found.Tokens)
	switch {
	case u.Served > ask.Unix:
	case found.Answer.IsZero():
		own.Failed, own.Trouble = b.Now.Unix, found.Trouble
		b.noteFailure(u, found)
	default:
		for _, served := range append(u.awaiting(ask.Unix), own) {
			served.Checked, served.Trouble, served.Awaits = b.Now.Unix, "", true
		}
		u.Served, u.Rests, u.Doubt.Splits = ask.Unix, 0, 0
		b.weigh(u, ask.Case, found)
		if u.Doubt.Confirm == 0 {
			u.Settled = ask.Unix
			b.tellNews(u, found.Answer.Inconclusive() == "")
		}
	}
	b.keepSubject(u)
}

func (b *Books) noteFailure(u *subject, found Finding) {
	if found.Split || found.Fault {
		for _, other := range u.awaiting(b.Now.Unix) {
			other.Trouble = found.Trouble
		}
	}
	if found.Split {
		every := slices.MinFunc(u.Sharers, func(x, y sharer) int { return cmp.Compare(x.Every, y.Every) }).Every
		u.Rests = b.Now.Unix + (min(every<<min(u.Doubt.Splits, maxDoublings), longestRest) - every).Milliseconds()
		u.Doubt.Splits++
		b.scheduleCheck(u, u.nextSlot(b.Now.Unix))
	}
}

// awaiting returns the sharers whose own schedules called for a check by some time, and that have had no answer since.
func (u *subject) awaiting(at int64) (sharers []*sharer) {
	for i := range u.Sharers {
		if own := &u.Sharers[i]; own.Trouble != "" || u.calledAt(own, at) > max(own.Joined, u.Served) {
			sharers = append(sharers, own)
		}
	}
	return sharers
}
