package kernel

import (
	"iter"
	"slices"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/prefetch"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Roster returns the validators of the present epoch.
func (k *View) Roster() *certificate.Roster { return k.state.Rosters[k.epoch()] }

// RosterOf returns the validators of an epoch, or nil if it has not begun.
func (k *View) RosterOf(epoch uint64) *certificate.Roster {
	if epoch > k.epoch() {
		return nil
	}
	return k.state.Rosters[epoch]
}

// Now returns the moment of the latest block.
func (k *View) Now() certificate.Moment { return k.state.Now }

// A Census counts the questions that have not ended.
type Census struct {
	Pending, Accepted int // each is one of the two
	Disputed          int // the accepted that are under appeal
	Checks            int // watches' checks, which are neither
	Shelved, Parked   int // those on disk, and those of them that wait for a hearing
}

func (k *Kernel) dispute(q *Question, disputed bool) {
	switch {
	case disputed && !q.state.Disputed:
		k.state.Census.Disputed++
	case !disputed && q.state.Disputed:
		k.state.Census.Disputed--
	}
	q.state.Disputed = disputed
}

// Census returns the present one. Like every reader, it passes over the questions that have yet to get their dates.
func (k *View) Census() Census {
	census := k.state.Census
	census.Pending -= len(k.state.Undated)
	return census
}

// Touched returns, in order, the hearings to which something has happened since it was last called. The list is good until the next call.
func (k *Kernel) Touched() []*Hearing {
	clear(k.told)
	k.touched, k.told = k.told[:0], k.touched
	for i, h := range k.told {
		prefetch.Line(ahead(k.told, i))
		h.touched = false
	}
	return k.told
}

// Hearing returns a hearing that is in memory, or nil. It is good only until the next block.
func (k *View) Hearing(id record.HearingID) *Hearing { return k.hearings.get(id) }

// Hearings returns those in memory, oldest first.
func (k *View) Hearings() []*Hearing { return slices.Collect(k.hearings.all) }

// Undrawn counts the hearings that a payer has called, and that await their seals.
func (k *Kernel) Undrawn(payer string) int { return k.undrawnOf[payer] }

// IsOfEarlierEpoch reports whether a hearing's draw is. Only then can any of its seats be void.
func (k *Kernel) IsOfEarlierEpoch(h *Hearing) bool { return h.epoch != k.epoch() }

// Void reports whether a validator has lost its say in a hearing.
func (k *Kernel) Void(h *Hearing, v record.Validator) bool { return k.void(v, h.epoch) }

// Held reports whether a question's contract is in quarantine.
func (k *View) Held(q *Question) bool { return k.host.Books.Held(q.state.Record.Contract) }

// Docket returns how many positions are open on a question's contract, gaps included.
func (k *Kernel) Docket(q *Question) int {
	if d := k.peekDocket(q.folder); d != nil {
		return int(d.Last - d.Head + 1)
	}
	return 0
}

// ID returns the hearing's number.
func (h *Hearing) ID() record.HearingID { return h.id }

// InMemory reports whether the hearing has yet to leave it.
func (h *Hearing) InMemory() bool { return h.inMemory }

// Slot returns a small number that no other hearing in memory has, or has had in this block. It differs from node to node.
func (h *Hearing) Slot() int { return h.slot }

// Called returns when it was.
func (h *Hearing) Called() certificate.Moment { return h.state.Record.Called }

// Drawn reports whether its seal has come.
func (h *Hearing) Drawn() bool { return h.isDrawn }

// Validators counts those who could be seated.
func (h *Hearing) Validators() int { return int(h.validators) }

// Order returns the first so many validators of its draw. The caller must not change them.
func (h *Hearing) Order(seats int) []record.Validator {
	seats = min(seats, h.Validators())
	if seats > len(h.order) {
		return h.roster.Order(h.state.Record.Draw, seats)
	}
	return h.order[:seats:seats]
}

// Appeal reports whether it hears one.
func (h *Hearing) Appeal() bool { return h.isAppeal }

// OnWordings reports whether it weighs texts, and not the subject itself.
func (h *Hearing) OnWordings() bool { return h.onWordings }

// Judged reports whether its template has a text that a model compares.
func (h *Hearing) Judged() bool { return h.template.Judged() }

// Subject returns what it is about.
func (h *Hearing) Subject() contract.Subject { return h.state.Origin.Subject }

// Template returns the name of its template.
func (h *Hearing) Template() string { return h.template.Name }

// Limits returns those of the question that called it.
func (h *Hearing) Limits() certificate.Limits { return h.state.Origin.Asker.Limits }

// Opener returns the question that it was called for.
func (h *Hearing) Opener() record.QuestionID { return h.state.Origin.Asker.ID }

// Sharing reports whether later questions may join it, and how many questions have.
func (h *Hearing) Sharing() (shared bool, joined int) { return h.state.Shared, h.state.Joined }

// WasParked reports whether it ever was.
func (h *Hearing) WasParked() bool { return !h.state.Parked.IsZero() }

// Waiting returns the questions that it has yet to decide. The caller must not change the list, and any move may.
func (h *Hearing) Waiting() []*Question { return slices.Clip(h.waiting) }

// Awaited reports whether there are any.
func (h *Hearing) Awaited() bool { return len(h.waiting) > 0 }

// Seats counts those that have been called.
func (h *Hearing) Seats() int { return len(h.steps) }

// A Seat is a copy of where one seat stands. With over four fields, the compiler would not keep it in registers.
type Seat struct {
	Validator record.Validator
	Trouble   record.Trouble
	Stage     Stage
	Since     certificate.Clock // when it was asked for its present step
}

// Committed reports whether it has.
func (s Seat) Committed() bool { return s.Stage >= Committed }

// Closed reports whether its commitment has been.
func (s Seat) Closed() bool { return s.Stage >= Closed }

// Revealed reports whether it has.
func (s Seat) Revealed() bool { return s.Stage == Revealed }

// Seat returns one of those that have been called.
func (h *Hearing) Seat(i int) Seat {
	step := &h.steps[i]
	return Seat{h.order[i], step.trouble, step.stage, step.since}
}

// ClosedAt returns the height at which a seat's commitment was closed, or 0.
func (h *Hearing) ClosedAt(seat int) uint64 { return h.state.Record.Seats[seat].Closed }

// Vote returns what a seat revealed, or nil. The caller must not change it.
func (h *Hearing) Vote(seat int) record.Vote { return h.state.Record.Vote(seat) }

// Mixed reports whether a seat that has revealed found its sites out of step, as they are while a correction passes through them.
func (h *Hearing) Mixed(seat int) bool { return !h.OnWordings() && h.gists[h.voteOf(seat)].mixed }

// LacksTexts returns how many more of some seats could have their texts offered, if they explained their votes.
func (h *Hearing) LacksTexts(seats ballot.Set) int {
	if !h.template.Judged() {
		return 0
	}
	lacks := certificate.MostOffered
	for _, a := range h.state.Record.Accounts {
		if seats.Has(a.Seat) {
			lacks--
		}
	}
	return lacks
}

// WeighsOldText reports whether it is on the text of an answer under appeal.
func (h *Hearing) WeighsOldText() bool { return h.state.Record.WeighsOldText() }

// Accused reports whether a seat has been said to withhold, in this hearing or in an earlier reading by its draw.
func (h *Hearing) Accused(seat int) bool { return h.state.Withheld.Has(seat) }

// Explained reports whether any of some seats has explained its answer, with evidence if that rests on any.
func (h *Hearing) Explained(seats ballot.Set) bool {
	return slices.ContainsFunc(h.state.Record.Accounts, func(a certificate.Account) bool {
		if !seats.Has(a.Seat) {
			return false
		}
		return a.Explanation.HasEvidence() || !h.reported(a.Seat)
	})
}

// reported reports whether a seat's answer rests on what some source said.
func (h *Hearing) reported(seat int) bool {
	return !h.OnWordings() && h.gists[h.voteOf(seat)].speaks && h.answer(h.voteOf(seat)).Inconclusive() == ""
}

// Strays returns the seats whose answers are outside the tolerance of the median,
// whatever their rulings. On wordings, they are those that differ from the most about the first text.
func (h *Hearing) Strays() ballot.Set {
	if h.OnWordings() {
		return h.straysOnText()
	}
	const usual = 16 // votes, which need no allocation
	r, c := &h.state.Record, h.asked
	kinds, answers, weights := make([]int, 0, usual), make([]contract.Answer, 0, usual), make([]int, 0, usual)
	for vote, said := range r.Said(h.template) {
		if said.Twin < vote {
			kinds = append(kinds, kinds[said.Twin])
		} else {
			kinds, answers, weights = append(kinds, len(answers)), append(answers, h.answer(vote)), append(weights, 0)
		}
	}
	if allAlike(c, answers) { // Then it does not matter which is the median.
		return nil
	}
	for seat := range r.Seats {
		if vote := h.voteOf(seat); vote >= 0 {
			weights[kinds[vote]]++
		}
	}
	median, strays := c.Median(answers, weights), make([]bool, 0, usual)
	for i := range answers {
		strays = append(strays, i != median && !c.Alike(answers[median], answers[i]))
	}
	return ballot.SetOf(len(r.Seats), func(seat int) bool { return h.voteOf(seat) >= 0 && strays[kinds[h.voteOf(seat)]] })
}

// allAlike reports whether there are only a few answers, and each is within the tolerance of every other.
func allAlike(c *contract.Case, answers []contract.Answer) bool {
	const few = 5
	for i, a := range answers {
		if len(answers) > few || slices.ContainsFunc(answers[:i], func(b contract.Answer) bool { return !c.Alike(a, b) || !c.Alike(b, a) }) {
			return false
		}
	}
	return true
}

func (h *Hearing) straysOnText() ballot.Set {
	r := &h.state.Record
	revealed, sides := r.Revealed(), [2]int{}
	sideOf := func(seat int) byte { return r.Vote(seat)[0] & 1 }
	for seat := range revealed.All {
		sides[sideOf(seat)]++
	}
	return ballot.SetOf(len(r.Seats), func(seat int) bool {
		isRefused := seat == r.Offered[0] && sides[0] > sides[1] // Its author stands by the first text, whatever it has voted.
		isOutvoted := revealed.Has(seat) && sides[sideOf(seat)] < sides[1-sideOf(seat)]
		return isRefused || isOutvoted
	})
}

// Asked returns a copy of the question's record, and the question under its terms.
func (q *Question) Asked() (*certificate.Question, *contract.Case) { return q.copy(), q.asked }

// FirstOffer reports whether it waits on a hearing on one text, which another will follow if that does not pass.
func (q *Question) FirstOffer() bool {
	return q.state.Passed != nil && len(q.state.Passed.Wordings) == 0
}

// Ladders returns its bars on the hearing that it waits on.
func (q *Question) Ladders() *ballot.Ladders {
	h, r := q.hearing, &q.state.Record
	return h.roster.Ladders(&h.state.Record, h.template, r, r.Stage())
}

// IsCheck reports whether it is a watch's check, which leaves no record.
func (q *Question) IsCheck() bool { return q.state.Record.Limits.Check }

// Since returns its place in its payer's line: when it was asked, less any head start. It is never 0.
func (q *Question) Since() certificate.Clock {
	return max(q.state.Record.Asked.Clock-q.state.HeadStart, 1)
}

// Pays reports whether a vote would be awarded anything on this question.
func (q *Question) Pays(vote record.Vote) bool { return pays(q.asked, vote) }

func pays(c *contract.Case, vote record.Vote) bool {
	voices, err := c.Template().UnpackVote(vote)
	if err != nil {
		return false
	}
	ruled, _ := c.RuleVote(voices, nil, false) // What the contract fails on pays nothing.
	return ruled.Pays()
}

// Repeats counts how often the question's present stage has been read again. A try in a hold starts afresh.
func (q *Question) Repeats() (n int) {
	if q.state.Record.Held() != nil {
		return 0
	}
	rounds := q.state.Record.Rounds
	for n < len(rounds) && rounds[len(rounds)-1-n].Count.Verdict == certificate.Repeated {
		n++
	}
	return n
}

// LastCalled returns when the reading before the present one was called. There must have been one.
func (q *Question) LastCalled() certificate.Clock {
	rounds := q.state.Record.Rounds
	return rounds[len(rounds)-1].Hearing.Called.Clock
}

// Unheard counts the latest readings of the present stage in which a seat was called, and said
// nothing at all. It leaves out those that gave it no time to speak after some moment.
func (q *Question) Unheard(seat int, after certificate.Clock) (n int) {
	rounds := q.state.Record.Rounds
	for _, r := range slices.Backward(rounds[len(rounds)-q.Repeats():]) {
		if seats := r.Hearing.Seats; seat >= len(seats) || seats[seat].Committed > 0 || seats[seat].Trouble != record.Well {
			break
		}
		if r.Decided.Clock >= max(r.Hearing.Called.Clock, after)+record.LongTask {
			n++
		}
	}
	return n
}

// Began returns when the question's present stage did.
func (q *Question) Began() certificate.Clock { return q.state.Record.Began().Clock }

// Spare counts the readings that may still follow its present one.
func (q *Question) Spare() int { return q.state.Record.RoundsLeft() - 1 }

// A Trend is what a question's readings show of its pages, taken together.
// Validators who really differ do so in much the same way each time.
type Trend struct {
	// Seats were called to the latest reading, and New are those of them whose reports have trebled their support since the one before.
	Seats, New int
	// Conflicts are when the readings were called in which over a third of the seats found that the sources conflict.
	Conflicts []certificate.Moment
	// Witnessed is set if more found so in the latest than could be lying.
	Witnessed bool
}

// Moving reports whether the pages have changed between the last two readings, by the word of over a third of the seats.
// Those that have not answered count too, or the liars would be a third of the rest.
func (t Trend) Moving() bool { return 3*t.New > t.Seats }

// Trend compares the question's readings. The present one counts once it has seats.
func (q *Question) Trend() (t Trend) {
	earlier, latest := new(certificate.Hearing), new(certificate.Hearing)
	add := func(h *certificate.Hearing) {
		earlier, latest = latest, h
		conflicting := q.sample(h, len(h.Seats)).support(q.asked, contract.SourcesConflict)
		t.Witnessed = conflicting > ballot.Liars(q.hearing.Validators())
		if 3*conflicting > len(h.Seats) {
			t.Conflicts = append(t.Conflicts, h.Called)
		}
	}
	for _, r := range q.state.Record.Rounds {
		add(r.Hearing)
	}
	if q.hearing.Seats() > 0 && !q.hearing.OnWordings() {
		add(&q.hearing.state.Record)
	}
	t.Seats = len(latest.Seats)
	t.New = q.sample(latest, t.Seats).trebled(q.asked, q.sample(earlier, sampledSeats), q.sample(latest, sampledSeats))
	return t
}

// A sample is the first seats of a reading that have revealed. A draw is in random order, so a few show what support a report has.
type sample struct {
	answers []contract.Answer
	giving  map[int]int // seats, by answer
	seats   int
}

const sampledSeats = 24

func (q *Question) sample(h *certificate.Hearing, most int) sample {
	votes := h.Said(q.asked.Template())
	s := sample{answers: make([]contract.Answer, len(votes)), giving: map[int]int{}}
	for i := 0; i < len(h.Seats) && s.seats < most; i++ {
		vote := int(h.Seats[i].Vote) - 1
		if vote < 0 {
			continue
		}
		if s.giving[vote] == 0 {
			s.answers[vote] = q.hearing.rule(votes[vote].Vote).Answer
		}
		if !s.answers[vote].IsZero() {
			s.giving[vote]++
			s.seats++
		}
	}
	return s
}

func (s sample) support(c *contract.Case, answer contract.Answer) (n int) {
	for vote, seats := range s.giving {
		if c.Alike(answer, s.answers[vote]) {
			n += seats
		}
	}
	return n
}

// trebled counts the seats whose reports have trebled their support from one sample to another.
func (s sample) trebled(c *contract.Case, from, to sample) (n int) {
	for vote, seats := range s.giving {
		if a := s.answers[vote]; a.Inconclusive() == "" && to.support(c, a)*from.seats >= 3*from.support(c, a)*to.seats {
			n += seats
		}
	}
	return n
}

// An Open is a copy of a question that has not ended, with what it waits for.
// A round that is under way is the last of its rounds, and has no verdict or has wordings to come.
type Open struct {
	*certificate.Question
	Parked  certificate.Moment // since when its present hearing has been, on and off; zero if never
	Trouble record.Trouble     // why
	Gaps    []record.Gap       // and for which sites
	// KeptWaiting is how much of its present stage has used up no patience.
	KeptWaiting certificate.Clock
	// Behind is the first question of its contract's docket, if that is another.
	Behind record.QuestionID
}

// Request returns the digest of the request that asked a question, if that is open or
// has ended in this very block. It also returns the contract of one that is open.
func (k *Kernel) Request(id record.QuestionID) (request record.Digest, contract string, known bool) {
	if q := k.peek(id); q != nil {
		return q.state.Record.Request, q.state.Record.Contract, true
	}
	if i := slices.IndexFunc(k.out.Ended, func(q *certificate.Question) bool { return q.ID == id }); i >= 0 {
		return k.out.Ended[i].Request, "", true
	}
	return record.Digest{}, "", false
}

// Record returns a copy of an open question's record, without any round that is under way; or nil.
func (k *View) Record(id record.QuestionID) *certificate.Question {
	if q := k.peek(id); q != nil {
		return q.copy()
	}
	return nil
}

// Look is [View.Record] for a caller that neither changes it, nor keeps it past the next block.
func (k *View) Look(id record.QuestionID) *certificate.Question {
	if q := k.peek(id); q != nil {
		return &q.state.Record
	}
	return nil
}

// Stands returns the owner of an open question, or else "", and whether it has an answer.
func (k *View) Stands(id record.QuestionID) (owner string, accepted bool) {
	q := k.peek(id)
	if q == nil {
		return "", false
	}
	return q.state.Record.Owner, q.state.Record.Status == certificate.Accepted
}

// Question returns a copy of one that has not ended, or nil.
func (k *View) Question(id record.QuestionID) *Open {
	q := k.peek(id)
	if q == nil || q.state.Record.Limits.Check || q.undated {
		return nil
	}
	o := &Open{Question: q.copy(), KeptWaiting: q.state.KeptWaiting}
	f := k.folderOf(q)
	if d := k.peekDocket(f); o.Position > 0 && o.Position > d.Head {
		if head := k.peekAt(f, d.Head); head != nil {
			o.Behind = head.state.Record.ID
		}
	}
	if q.state.Waits == 0 {
		return o
	}
	if q.hearing == nil {
		o.KeptWaiting += k.keptWaiting(q)
	}
	var h *hearingState
	if live := k.hearings.get(q.state.Waits); live != nil {
		h = &live.state
	} else {
		h = &k.parked(q.state.Waits).restore(nil).state
	}
	o.Parked, o.Trouble, o.Gaps = h.Parked, h.Trouble, h.Record.Lacks.Gaps()
	round := certificate.Round{Appeal: o.Stage(), Hearing: h.Record.Clone()}
	if q.state.Passed != nil {
		underWay := certificate.Wording{Hearing: round.Hearing}
		round = *q.state.Passed
		round.Wordings = append(slices.Clip(round.Wordings), underWay)
	}
	o.Rounds = append(o.Rounds, round)
	return o
}

// OnDocket yields the records of a contract's open questions that have positions, in order. The caller must
// neither change nor keep them. It looks no further than nearPlaces, since there may be millions of gaps.
func (k *View) OnDocket(contract string) iter.Seq[*certificate.Question] {
	return func(yield func(*certificate.Question) bool) {
		f := k.peekFolder(contract)
		d := k.peekDocket(f)
		if d == nil {
			return
		}
		for position := d.Head; position <= min(d.Last, d.Head+nearPlaces); position++ {
			if q := k.peekAt(f, position); q != nil && !yield(&q.state.Record) {
				return
			}
		}
	}
}

// InMemory yields the record of each open question that is not on the shelf, in
// no order. The caller must neither change nor keep them.
func (k *View) InMemory(yield func(*certificate.Question) bool) {
	for _, q := range k.questions {
		if !q.undated && !yield(&q.state.Record) {
			return
		}
	}
}
