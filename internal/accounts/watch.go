package accounts

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"iter"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/shelving"
	"github.com/tallyhall/tallyhall/internal/strictjson"
)

// The bounds of a schedule.
const (
	MinEvery = 5 * time.Second
	MaxEvery = 7 * 24 * time.Hour
)

const secondsADay = 24 * 60 * 60

// maxChecks is how many checks a day one application may answer for. The whole network may have four times as many.
func (b *Books) maxChecks() int {
	const least, perValidator, most = 100, 10, 500 // a second
	return min(max(perValidator*b.validators, least), most) * secondsADay
}

// An incident may be reported any time after it began, so a watch never lets a policy go by itself. It keeps to the schedule for linger
// after the cover, and for as long again after each finding on an incident that began in time, up to longestLinger. Then it halves its
// pace again and again, so all the later checks together are about as many as those of one linger.
const (
	linger        = 30 * 24 * time.Hour
	longestLinger = 365 * 24 * time.Hour
	slowestPace   = 4 * longestLinger
)

// anyDay is when a watch's subject is taken to be asked, so that it is the same whenever a policy joins.
var anyDay = time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)

// A Schedule is how one policy is watched.
type Schedule struct {
	_       struct{} `cbor:",toarray"`
	Every   time.Duration
	Args    []byte
	Subject [16]byte
	Class   class // zero until the policy is stored

	Older   []Schedule // of its earlier editions, the latest first: see watch_editions.go
	Edition int        // that one of those is for, from 1, which its args name too
}

// A watch is all of an application's policies that share a subject. It lives on the shelf.
//
//	check ──news──▶ sure check ──▶ finding ──▶ a claim on each policy that it would pay
//
// watch_checks.go and watch_findings.go have the first steps, which applications share, and watch_claims.go the last.
type watch struct {
	_        struct{} `cbor:",toarray"`
	Owner    string
	Subject  [16]byte
	Policies int
	Every    time.Duration // the quickest pace of any of them,
	Quickest int           // and how many have that. Each other pace has a row of its own, since every policy may ask for another.

	HasFinding bool
	Claims     progress
}

// A Watch is one as its owner sees it. Times are in Unix milliseconds.
type Watch struct {
	watch
	Due     int64
	Checked int64         // when a check last gave an answer
	Trouble string        // why the latest one gave none; "" if it did
	Tokens  record.Tokens // that its owner's turns at checking have cost
	Finding []byte        // the answer that a sure count last settled, as JSON
	Found   int64         // when
}

// checksADay leaves out a watch that has slowed beyond MaxEvery. It was counted for a linger at least, so there cannot be many.
func checksADay(every time.Duration) int {
	if every == 0 || every > MaxEvery {
		return 0
	}
	return int((secondsADay*time.Second + every - 1) / every)
}

func watchName(owner string, subject [16]byte) string { return owner + "\x00" + string(subject[:]) }

func (w *watch) name() string { return watchName(w.Owner, w.Subject) }

func (b *Books) watch(name string) *watch {
	return shelving.Decode[watch](b.host.Shelf.Get(watchSection.key(name)))
}

func (b *Books) watchOf(c watched) *watch { return b.watch(watchName(c.Owner, c.Watch.Subject)) }

func (b *Books) keepWatch(w *watch) { b.put(watchSection.key(w.name()), w) }

func (b *Books) show(w *watch) *Watch {
	u := b.subject(w.Subject)
	own, found := u.sharer(w.Owner), b.findingOf(w.Owner, w.Subject)
	return &Watch{
		watch: *w, Due: u.nextSlotOf(own.Every, b.Now.Unix), Checked: max(own.Checked, found.Told),
		Trouble: own.Trouble, Tokens: own.Tokens, Finding: found.Answer, Found: found.Told,
	}
}

// WatchOf returns the watch that a contract shares, or nil if it has none or has left it.
func (b *Books) WatchOf(c *Contract) *Watch {
	if b.member(c.asNewest()) == nil {
		return nil
	}
	return b.show(b.watchOf(c.asNewest()))
}

// Watches yields an application's watches, by subject, from one in hexadecimal on.
func (b *Books) Watches(owner, from string) iter.Seq[*Watch] {
	start, _ := hex.DecodeString(from) // As much of it as is sound will do.
	read := func(_, value []byte) *Watch { return b.show(shelving.Decode[watch](value)) }
	return shelving.List(b.host.Shelf, watchSection.key(owner), start, read)
}

// scheduleOf checks what an application asks for. It is costly.
func (v *requestState) scheduleOf(wanted *record.Schedule, template *Template, terms *contract.Terms) (*Schedule, *Refusal) {
	every, ok := contract.ParseDuration(wanted.Every)
	if !ok || every < MinEvery || every > MaxEvery || every%time.Second != 0 {
		return nil, refusal(Invalid, "watch.every", `write whole seconds, from %v to 7d, like "1m"`, MinEvery)
	}
	if !template.parsed.PaysOnce() {
		return nil, refusal(Invalid, "watch", "%s does not pay an incident once, so a watch would claim it again and again", template.Name)
	}
	s := &Schedule{Every: every, Args: []byte("{}")}
	var compact bytes.Buffer
	if json.Compact(&compact, wanted.Args) == nil && compact.String() != "null" {
		s.Args = compact.Bytes()
	}
	v.work += template.parsed.Work.Question + 2*shelfWork + time.Duration(contract.Weight(s.Args))*byteWork
	var err error
	s.Subject, err = subjectOf(terms, s.Args)
	if err != nil {
		return nil, refusal(Invalid, "watch.args", "%v", err)
	}
	if over := len(merge(s.Args, template.parsed.SpanArgs(anyDay, anyDay))) - contract.MaxArgs; over > 0 {
		return nil, refusal(Invalid, "watch.args", "they leave no room to look behind a finding, with the args that incident names; make them %d bytes shorter", over)
	}
	return s, nil
}

// subjectOf lets policies share a watch only if silence means the same to them at the same time, and their subjects never part.
func subjectOf(terms *contract.Terms, args []byte) (key [16]byte, _ error) {
	asCase, err := contract.Cover{{Terms: terms}}.Ask(args, anyDay)
	if err != nil {
		return key, err
	}
	subject, err := asCase.Subject()
	if err != nil {
		return key, err
	}
	times := appendTime(appendTime(nil, asCase.Earliest().Unix()), asCase.Deadline().Unix())
	digest := record.Hash("watch", subject.Key[:], append(times, asCase.Course()...))
	return [16]byte(digest[:]), nil
}

// followCancellation keeps a policy on the subject of its newest terms, or its answers would pass for another subject's. Earlier
// rules let a move give it revisions that differ in that, and a cancellation can bring an earlier one back.
func (b *Books) followCancellation(c *Contract) {
	last := len(c.History) - 1
	if c.Watch == nil || len(c.Moves) == 0 || c.History[last].Kind != record.Cancel || c.History[last].Params == nil {
		return
	}
	template := b.Template(c.Template).parsed
	terms := c.termsOf(template, last)
	if c.termsOf(template, last-1).ChangedFixed(terms) == "" {
		return
	}
	key, err := subjectOf(terms, c.Watch.Args)
	left := b.leave(c.asNewest())
	if err != nil {
		for _, older := range c.asOlder() {
			b.leave(older)
		}
		c.Watch = nil
		return
	}
	c.Watch = &Schedule{Every: c.Watch.Every, Args: c.Watch.Args, Subject: key, Class: c.asNewest().class(), Older: c.Watch.Older}
	if left != nil {
		b.enter(c.asNewest(), &member{Every: left.Every})
	}
}

// roomToWatch refuses schedules that would flood the network. It needs the
// subjects, and so is known only after the costly part of a request.
func (b *Books) roomToWatch(owner *account, contracts ...*Contract) *Refusal {
	added, shortest := 0, map[[16]byte]time.Duration{}
	for _, policy := range contracts {
		for _, c := range policy.asWatched() {
			shortest[c.Watch.Subject] = min(cmp.Or(shortest[c.Watch.Subject], MaxEvery), c.Watch.Every)
		}
	}
	for key, every := range shortest {
		if w := b.watch(watchName(owner.Name, key)); w == nil || every < w.Every {
			added += b.subject(key).moreChecks(owner.Name, every)
		}
	}
	if room := min(b.maxChecks()-owner.Checks, 4*b.maxChecks()-b.Checks); added > max(room, 0) {
		r := refusal(Invalid, "watch.every", "this would add %d checks a day, and the application has room for %d; check less often", added, max(room, 0))
		r.passing = true
		return r
	}
	return nil
}

func (b *Books) considerWatch(v *requestState) (Action, *Refusal) {
	c, refusal := b.ownContract(v)
	if refusal != nil {
		return nil, refusal
	}
	var wanted *record.Schedule
	if err := strictjson.Unmarshal(v.Body, &wanted); err != nil {
		return Refuse(Invalid, "body", `send a JSON object like {"every": "1m"}, or null to stop: %v`, err)
	}
	if wanted != nil && c.End() <= b.Now.Unix {
		return Refuse(Conflict, "contract", "its cover ended at %s; renew it first", timeText(c.End()))
	}
	if wanted != nil && v.account.Kept+len(wanted.Args) > maxKept {
		return nil, hoarding
	}
	template, before := b.Template(c.Template), *c
	return v.costly(func() (Action, *Refusal) {
		c.Watch = nil
		if wanted != nil {
			terms, err := v.bind(template, c.Params(len(c.History)-1))
			if err != nil {
				return Refuse(Invalid, "params", "%v", err)
			}
			c.Watch, refusal = v.scheduleOf(wanted, template, terms)
			if refusal != nil {
				return nil, refusal
			}
			b.watchOlder(v, c)
		}
		v.lastly = func() *Refusal { return b.roomToWatch(v.account, c) }
		return func() { b.changeWatch(&before, c) }, nil
	})
}

// changeWatch keeps what a watch knows of a policy, if only its schedule changes.
func (b *Books) changeWatch(before, c *Contract) {
	b.reschedule(before, c)
	b.storeWatched(c)
	b.slowOlder(c)
}

func (b *Books) isOnSchedule(c watched) bool {
	return c.end() > b.Now.Unix || b.onScheduleUntil(c) > b.Now.Unix
}

// onScheduleUntil returns when the checks of a watched policy are to slow or stop, as things stand.
func (b *Books) onScheduleUntil(c watched) int64 {
	template, end := b.Template(c.template()).parsed, c.end()
	if end == never || !template.Dated() {
		return end
	}
	latest := end
	if found := b.findingOf(c.Owner, c.Watch.Subject); found.Told > end {
		finding, _ := template.ParseResult(found.Answer) // the watch wrote it
		in := template.IncidentAt(template.Span(finding).First)
		ahead := slices.Max(template.BeginningsAt(0)) // A date may begin so long before it does in UTC.
		if in.Began != 0 && (in.Began-ahead)*1000 < end || c.Ledger != nil && len(b.ledgerOf(c.Contract).Near(in.Began, in.Began)) > 0 {
			latest = found.Told
		}
	}
	return max(min(latest+linger.Milliseconds(), end+longestLinger.Milliseconds()), c.History[0].At+linger.Milliseconds())
}

// slow sets the pace of a policy whose cover has ended, and has it looked at when that is next to change. Each pace lasts for
// a check at least. It never quickens, since the room may be gone. If cover goes by the time of asking, only one last check can bring anything.
func (b *Books) slow(c watched) {
	m := b.member(c)
	if m == nil {
		return
	} else if !b.Template(c.template()).parsed.Dated() {
		b.beginLastLook(c, m)
		return
	}
	every, until := c.Watch.Every, b.onScheduleUntil(c)
	for until <= b.Now.Unix {
		every = min(2*every, slowestPace)
		until += max(every, linger).Milliseconds()
	}
	b.setPace(c, m, max(every, m.Every))
	b.put(c.memberKey(), m)
	b.schedule(until, expireChore, c.ID)
}

// recount adds a policy to a watch's count or takes one away, and keeps the watch while it has any.
func (b *Books) recount(w *watch, every time.Duration, n int) {
	before := w.Every
	w.Policies += n
	b.countPace(w, every, n)
	if w.Every != before {
		b.share(w)
	}
	if w.Policies == 0 {
		b.host.Shelf.Delete(watchSection.key(w.name()))
		b.host.Shelf.Delete(findingSection.key(w.name()))
		return
	}
	b.keepWatch(w)
}

func (b *Books) countPace(w *watch, every time.Duration, n int) {
	key := func(every time.Duration) []byte { return appendTime(everySection.key(w.name()), int64(every)) }
	switch {
	case every == w.Every || w.Every == 0:
		w.Every, w.Quickest = every, w.Quickest+n
	case every < w.Every:
		b.put(key(w.Every), w.Quickest)
		w.Every, w.Quickest = every, n
	default:
		n += *cmp.Or(shelving.Decode[int](b.host.Shelf.Get(key(every))), new(0))
		if n > 0 {
			b.put(key(every), n)
		} else {
			b.host.Shelf.Delete(key(every))
		}
	}
	if w.Quickest > 0 {
		return
	}
	w.Every = 0
	for _, next := range b.page(everySection.key(w.name()), string(appendTime(nil, int64(every))), 1) {
		pace, _ := cutTime(next.Key)
		w.Every, w.Quickest = time.Duration(pace), *shelving.Decode[int](next.Value)
		b.host.Shelf.Delete(key(w.Every))
	}
}

// checksOf is how many checks a day a sharer at some pace answers for. Those at one pace take turns.
func (u *subject) checksOf(every time.Duration, joining int) int {
	alike := joining
	for i := 0; u != nil && i < len(u.Sharers); i++ {
		if u.Sharers[i].Every == every {
			alike++
		}
	}
	return (checksADay(every) + alike - 1) / alike
}

// moreChecks is how many more an application would answer for at a quicker pace. The subject may be nil.
func (u *subject) moreChecks(owner string, every time.Duration) int {
	if own := u.sharer(owner); own != nil {
		return u.checksOf(every, 1) - own.Checks
	}
	return u.checksOf(every, 1)
}

// divideChecks has each of a subject's sharers answer for its part of the checks. One that has no pace is leaving.
func (b *Books) divideChecks(u *subject) {
	byPace := map[time.Duration]int{}
	for i := range u.Sharers {
		own := &u.Sharers[i]
		if _, isKnown := byPace[own.Every]; !isKnown {
			byPace[own.Every] = u.checksOf(own.Every, 0)
		}
		owner, added := b.Accounts[own.Owner], byPace[own.Every]-own.Checks
		own.Checks, owner.Checks = own.Checks+added, owner.Checks+added
		if b.runs(owner) {
			b.Checks += added
		}
	}
}

// runs reports whether an application's checks are made. Those of any other take none of the network's room.
func (b *Books) runs(a *account) bool { return !a.Dropped && !b.Suspended(a.Name) }

func (b *Books) recountChecks() {
	b.Checks = 0
	for _, a := range b.Accounts {
		if b.runs(a) {
			b.Checks += a.Checks
		}
	}
}
