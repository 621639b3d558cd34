package certificate

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/contract"
)

// A Verdict is what a hearing comes to for one question.
type Verdict uint8

const (
	Open     Verdict = iota
	Passed           // a bar of seats agree
	Split            // honest validators are on both sides
	Short            // no bar was reached, and it was given up
	Repeated         // no bar was reached, and it was read again
)

// A Count is a hearing's answers, added up for one question.
type Count struct {
	_       struct{} `cbor:",toarray"`
	Verdict Verdict
	Seats   int        // on the rung that decided it,
	Bar     int        // and that rung's bar
	Sure    bool       // it passed a bar that liars reach only with the contract's risk
	Upholds bool       // the answer under appeal stands: an equivalent one passed, or none did and enough bore it out
	Leader  int        // the seat whose answer is taken
	Agreed  ballot.Set // the seats, by their places in the draw, that agree with the middle answer
}

// A Tally is a count, with what it would take to decide one that is open.
type Tally struct {
	Count
	Needs      ballot.Ladder // the rungs at which the middle answer can pass, or a sure one be borne out
	NeedsSure  bool
	Ladders    *ballot.Ladders
	Revealed   int
	SameRuling int // of those, the seats that have the middle answer's ruling, whether or not they agree with it
	// Hopeless says that everyone has been called, and that those who are missing
	// could change nothing: they cannot settle the count, or cannot overturn a sure answer.
	Hopeless bool
	// Stands says that it is open only for the sake of the missing, and passes if they never come.
	Stands bool
	// Unheard says that a bar of seats have done without a site that could change this question's ruling. It must be read again.
	Unheard bool
	// Sifting is the work that it took beyond the question's price. It depends on the votes alone.
	Sifting time.Duration

	rivals []ballot.Set // the seats for another value of each figure, where an appeal has kept the old one
}

// A Counter counts one hearing for one question, again and again as votes come.
// Neither may change in any other way meanwhile.
type Counter struct {
	q       *Question
	asCase  *contract.Case
	h       *Hearing
	roster  *Roster
	ladders *ballot.Ladders

	appealed *position     // the answer under appeal, if any
	votes    []position    // one for each of the hearing's votes so far
	alike    [][]bool      // which of them are near each, as far as that has been needed
	sifting  time.Duration // in the latest count, beyond what is free
	allowed  time.Duration // for that

	among map[*position]bool // the only votes that can agree, while a correction is being counted
}

// A position is an answer, and what it would mean for the question.
type position struct {
	answer  contract.Answer
	ruling  contract.Ruling
	earlier []contract.Ruling // that it would get as a later part of an incident
	failure error
	began   int64 // its incident, if it pays for that
	early   bool  // it is a report that comes to "too early", whatever its figures
	missed  bool  // it found nothing, and stands for the answer under appeal

	earliest, latest int64 // that its sites leave that beginning, whatever it pays

	figures []contract.Figure // in an appeal
}

// unheard is the ruling on a vote that a site which is down could change. It agrees with no answer.
var unheard = contract.Ruling{Note: "unheard"}

func (p *position) sameRuling(o *position) bool {
	return p.ruling == o.ruling && (p.failure == nil) == (o.failure == nil) && !contract.Clash(p.earlier, o.earlier)
}

// pays reports whether it would be awarded anything, under any terms that may turn out to apply.
func (p *position) pays() bool {
	return p.ruling.Award > 0 || slices.ContainsFunc(p.earlier, func(r contract.Ruling) bool { return r.Award > 0 })
}

// NewCounter returns a counter for the question's present stage.
func NewCounter(q *Question, c *contract.Case, h *Hearing, roster *Roster) *Counter {
	k := &Counter{q: q, asCase: c, h: h, roster: roster, ladders: roster.Ladders(h, c.Template(), q, q.Stage()), allowed: mostSiftingWork}
	if outcome := q.Outcome(); outcome != nil {
		k.appealed = new(k.position(outcome.Taken(c)))
	}
	return k
}

func positionOf(c *contract.Case, answer contract.Answer) position {
	p := position{answer: answer, earlier: c.Earlier(answer)}
	p.ruling, p.failure = c.Rule(answer)
	p.early = p.ruling.Notes(contract.NotYet) && c.Resolve(answer) == contract.TooEarly
	if p.pays() {
		p.began = c.Template().Beginning(answer)
	}
	return p
}

func (k *Counter) position(vote contract.Answer) position {
	answer, settled := k.asCase.Choose(vote)
	p := position{answer: answer, ruling: unheard}
	if !settled {
		return p
	}
	p = positionOf(k.asCase, answer)
	if k.q.Standing > 0 && !p.early {
		p.figures = k.asCase.Template().Figures(answer, cmp.Or(k.appealed, &p).pays())
	}
	p.earliest, p.latest = k.asCase.Template().Beginnings(vote, answer)
	if old := k.appealed; old != nil && old.began != 0 && len(old.figures) > 0 && len(p.figures) > 0 && p.earliest <= old.began && old.began <= p.latest {
		p.figures[0] = old.figures[0] // Its sites leave the old beginning open, so one of two cannot move it.
	}
	// Feeds roll over and pages vanish, so a seat that finds nothing counts for a report
	// that a sure count has seen. Liars may have made up any other.
	if k.appealed != nil && k.q.Sure && k.asCase.Reports(k.appealed.answer) && k.asCase.Misses(answer, k.appealed.answer) {
		p = *k.appealed
		p.missed = true
	}
	return p
}

// near reports whether an answer has another's ruling, and lies within its tolerance. Reports that are too early
// all come to one answer, so a figure that is still moving divides nobody.
func (k *Counter) near(centre, p *position) bool {
	return centre == p || centre.early && p.early && centre.ruling == p.ruling || centre.sameRuling(p) && k.asCase.Alike(centre.answer, p.answer)
}

// equivalent also asks that the centre would keep its ruling with the other's text. So whichever
// of the agreeing texts passes later, it never needs numbers other than those that were counted.
func (k *Counter) equivalent(centre, p *position) bool {
	if k.among != nil && !(k.among[centre] && k.among[p]) {
		return false
	}
	return k.near(centre, p) && (!k.asCase.Template().TextMatters() || centre.fits(k.asCase, p.answer))
}

func (k *Counter) voteOf(seat int) *position { return &k.votes[k.h.Seats[seat].Vote-1] }

// weights returns how many of the seats in a set gave each vote.
func (k *Counter) weights(in func(seat int) bool) []int {
	for _, answer := range k.h.Answers(k.asCase.Template())[len(k.votes):] {
		k.votes = append(k.votes, k.position(answer))
	}
	weights := make([]int, len(k.votes))
	for i := range k.h.Seats {
		if vote := k.h.Seats[i].Vote; vote > 0 && in(i) {
			weights[vote-1]++
		}
	}
	return weights
}

// middle returns the vote that is the median of those with the commonest ruling.
func (k *Counter) middle(weights []int) int {
	var commonest contract.Ruling
	byRuling := make(map[contract.Ruling]int)
	for i := range k.votes {
		ruling := k.votes[i].ruling
		byRuling[ruling] += weights[i]
		if byRuling[ruling] > byRuling[commonest] {
			commonest = ruling
		}
	}
	class, answers, classWeights := make([]int, 0, len(weights)), make([]contract.Answer, 0, len(weights)), make([]int, 0, len(weights))
	for i := range k.votes {
		if k.votes[i].ruling == commonest {
			class, classWeights, answers = append(class, i), append(classWeights, weights[i]), append(answers, k.votes[i].answer)
		}
	}
	return class[max(k.asCase.Median(answers, classWeights), 0)]
}

// Where the award reads text, a question's price allows for so many siftings. More are charged for afterward, and must not hold up a block
// for longer than those could. Each takes away a liar, so among 400 that is enough for all of them, unless a ruling is priced over 35 µs.
const (
	freeSiftings    = 3
	mostSiftingWork = 4 * time.Second
)

// widest returns the eligible vote that the most seats agree with, or a given one if as many agree with that.
// Trying every text with every answer would take too long, so it goes by numbers, and sifts out the seats whose texts mislead it.
func (k *Counter) widest(weights []int, best int, eligible func(*position) bool) int {
	weights, most := slices.Clone(weights), k.agreeing(&k.votes[best]).Len()
	for sifted := 0; sifted < freeSiftings || k.sifting < k.allowed; sifted++ {
		support := k.support(weights, eligible)
		next := slices.Index(support, slices.Max(support))
		if support[next] == 0 {
			break
		}
		if sifted >= freeSiftings {
			k.sifting += 2 * time.Duration(len(k.votes)) * k.asCase.TextWork(k.votes[next].answer)
		}
		if agree := k.agreeing(&k.votes[next]).Len(); agree > most {
			best, most = next, agree
		}
		if most >= support[next] {
			break
		}
		k.sift(weights, &k.votes[next])
	}
	return best
}

// support returns the weight that is near each eligible vote which has any itself.
func (k *Counter) support(weights []int, eligible func(*position) bool) []int {
	k.alike = append(k.alike, make([][]bool, len(k.votes)-len(k.alike))...)
	support := make([]int, len(k.votes))
	for i := range k.votes {
		if weights[i] == 0 || !eligible(&k.votes[i]) {
			continue
		}
		for j := range k.votes {
			if j == len(k.alike[i]) {
				k.alike[i] = append(k.alike[i], k.near(&k.votes[i], &k.votes[j]))
			}
			if k.alike[i][j] {
				support[i] += weights[j]
			}
		}
	}
	return support
}

// sift divides the votes by whether their texts fit an answer, and takes away the weight of the
// lighter side. On a clear question the honest seats' texts are all on one side, and are the most.
func (k *Counter) sift(weights []int, centre *position) {
	fits, weighs := make([]bool, len(weights)), map[bool]int{}
	for i, weight := range weights {
		fits[i] = weight > 0 && centre.fits(k.asCase, k.votes[i].answer)
		weighs[fits[i]] += weight
	}
	for i := range weights {
		if fits[i] != (weighs[true] >= weighs[false]) {
			weights[i] = 0
		}
	}
}

// agreeing returns the seats whose answers are equivalent to one.
func (k *Counter) agreeing(centre *position) ballot.Set {
	agrees := make([]bool, 1+len(k.votes))
	for i := range k.votes {
		agrees[1+i] = k.equivalent(centre, &k.votes[i])
	}
	return ballot.SetOf(len(k.h.Seats), func(i int) bool { return agrees[k.h.Seats[i].Vote] })
}

// Tally counts the answers that have been revealed. A count passes when a bar of
// them have the middle answer's ruling and lie within its tolerance.
//
// Liars can drag the middle aside, or hold it while honest seats have yet to reveal. So a count
// splits, or fails once everyone has been called, only if it does so around the answer with the most
// support. Whatever liars add, that is never less than the honest seats give their own.
func (k *Counter) Tally() Tally {
	weights := k.weights(func(int) bool { return true })
	if len(weights) == 0 {
		return k.around(new(position))
	}
	middle := k.middle(weights)
	k.sifting = 0
	t := k.around(&k.votes[middle])
	if t.Verdict == Split || t.Verdict == Open && len(k.h.Seats) == k.roster.Size() {
		t = k.around(&k.votes[k.widest(weights, middle, func(*position) bool { return true })])
	}
	if t.Verdict == Passed && t.Upholds {
		t = k.corrected(t)
	} else if t.Verdict == Passed {
		t = k.dated(t, weights)
	}
	t.Sifting = k.sifting
	return t
}

// Sifts reports whether the count would take more siftings than are free. It makes only the first of those.
func (k *Counter) Sifts() bool {
	k.allowed = 1
	sifts := k.Tally().Sifting > 0
	k.allowed = mostSiftingWork
	return sifts
}

// around counts those who agree with one answer.
func (k *Counter) around(centre *position) Tally {
	agreed := k.agreeing(centre)
	t := k.acrossTerms(k.hold(centre, agreed, k.needsSure(centre)), centre)
	// An answer that lies between the old one and the honest seats' upholds nothing.
	upholds := t.Verdict == Passed && k.appealed != nil && k.equivalent(centre, k.appealed) && k.hold(k.appealed, k.agreeing(k.appealed), t.Sure).Verdict == Passed
	if t.Verdict == Passed && k.appealed != nil && !upholds { // Those who found nothing count for the old answer alone.
		finders := ballot.SetOf(len(k.h.Seats), func(seat int) bool { return agreed.Has(seat) && !k.voteOf(seat).missed })
		t = k.hold(centre, finders, t.NeedsSure)
	}
	switch {
	case t.Verdict == Passed && centre.ruling == unheard:
		t.Count, t.Unheard = Count{Agreed: t.Agreed}, true
	case t.Verdict == Passed:
		t.Leader, t.Upholds = k.leader(t.Count, centre), upholds
	case k.q.Sure:
		k.bearOut(&t)
	}
	return t
}

// hold holds those who agree with one answer against the bars.
func (k *Counter) hold(centre *position, agreed ballot.Set, needsSure bool) Tally {
	t := Tally{Count: Count{Agreed: agreed}, Ladders: k.ladders}
	for seat := range k.h.Seats {
		if k.h.Seats[seat].Vote > 0 && k.voteOf(seat).sameRuling(centre) {
			t.SameRuling++
		}
	}
	t.weigh(k.h, k.roster, k.leastSeats(), needsSure)
	return t
}

// bearOut says whether a sure answer outlives an appeal in which nothing has passed. It does if more agree with
// it than liars and slips could. The missing bear out nothing, so an outage cannot have a corrected answer
// stand. Nor do liars gain by staying away: where their absence can cost an answer, so could their votes.
func (k *Counter) bearOut(t *Tally) {
	backers := k.agreeing(k.appealed)
	lacking := k.ladders.Backing - backers.Len()
	if !k.roster.spans(k.h, backers, len(k.h.Seats)) {
		lacking = max(lacking, 1)
	}
	switch {
	case lacking <= 0:
		t.Upholds, t.Hopeless = true, len(k.h.Seats) == k.roster.Size()
	case lacking <= k.roster.Size()-t.Revealed: // The missing could bear it out, so they are called and waited for, even after a split.
		t.Count, t.Hopeless = Count{Agreed: t.Agreed}, false
		t.waitFor(lacking)
	}
}

// Lacks returns how many more must agree for the last rung to pass. An open count whose bar is reached lacks a seat of another operator or family.
func (t *Tally) Lacks() int {
	lacks := t.Needs.Top().Bar - t.Agreed.Len()
	if t.Verdict == Open {
		return max(lacks, 1)
	}
	return lacks
}

// waitFor says that so many more answers could settle an open count, even if they would reach no bar.
func (t *Tally) waitFor(answers int) {
	t.Needs = slices.Clone(t.Needs)
	top := &t.Needs[len(t.Needs)-1]
	top.Bar = min(top.Bar, t.Agreed.Len()+answers)
}

// needsSure reports whether an answer needs a sure count, and not just an ordinary one, to be accepted or upheld.
func (k *Counter) needsSure(centre *position) bool {
	stage := k.q.Stage()
	return centre.pays() ||
		stage > 0 && k.q.IsSpent(k.q.Appeals[stage-1].Side, k.q.Appeals[stage-1].App) || // it is its appellant's last
		centre.failure != nil || // it ends the question, with no appeal
		k.asCase.Template().TextMatters() || // so does having no text to offer but liars'
		centre.ruling == unheard || // the next reading will wait for that site
		k.among != nil || // it would displace an answer that is equivalent
		k.q.Sure || // a sure count has gone before
		k.h.Draw.Height < k.q.Began().Height || // its seats may have been known to whoever asked
		k.q.Limits.Sure || k.asCase.Template().AuditAll
}

// leastSeats makes an appeal larger than every count that the question has passed.
func (k *Counter) leastSeats() (seats int) {
	for i := range k.q.Rounds {
		if count := &k.q.Rounds[i].Count; count.Verdict == Passed {
			seats = max(seats, count.Seats+1, 2*k.roster.Committee+1)
		}
	}
	return seats
}

// leadersTried bounds the work of finding a leader. After that, the lead goes to the middle answer.
const leadersTried = 8

// leader returns the first seat whose own answer is equivalent to a bar of those that
// agree, and has the median beginning if it pays for an incident.
func (k *Counter) leader(c Count, centre *position) (leader int) {
	weights, tried := k.weights(func(seat int) bool { return seat < c.Seats && c.Agreed.Has(seat) }), 0
	began := k.beginnings(centre).median()
	for seat := range c.Agreed.All {
		own, support := k.voteOf(seat), 0
		if own == centre {
			leader = seat
		}
		if own.began != began || k.among != nil && own != centre { // A correction is the middle one, and not whichever a liar gave first.
			continue
		}
		tried++
		for i := 0; i < len(weights) && own != centre && tried <= leadersTried; i++ {
			if weights[i] > 0 && k.equivalent(own, &k.votes[i]) {
				support += weights[i]
			}
		}
		if own == centre || support >= c.Bar {
			return seat
		}
	}
	return leader
}

// weigh holds the seats that agree against the bars.
func (t *Tally) weigh(h *Hearing, roster *Roster, leastSeats int, needsSure bool) {
	all, agreed := len(h.Seats), t.Agreed
	revealed := ballot.SetOf(all, func(i int) bool { return h.Seats[i].Vote > 0 })
	t.Revealed, t.NeedsSure, t.Needs = revealed.Len(), needsSure, t.Ladders.Plain.From(leastSeats)
	if needsSure {
		t.Needs = t.Ladders.Sure.From(leastSeats)
	}
	if all == roster.Size() {
		atBest := ballot.SetOf(all, func(i int) bool { return agreed.Has(i) || !revealed.Has(i) })
		t.Hopeless = atBest.Len() < t.Needs.Top().Bar || !roster.spans(h, atBest, all)
	}

	decide := func(l ballot.Ladder, verdict Verdict, reaches func(ballot.Rung) bool) bool {
		i := slices.IndexFunc(l, func(r ballot.Rung) bool { return r.Seats <= all && reaches(r) })
		if i >= 0 {
			t.Verdict, t.Seats, t.Bar = verdict, l[i].Seats, l[i].Bar
		}
		return i >= 0
	}
	// Where opinion is even, some small rung would pass by luck. So the answers
	// beyond a rung must not put those who agree under the floor.
	prevails := agreed.Len() >= ballot.Strictness{}.Floor(t.Revealed)
	passes := func(r ballot.Rung) bool {
		return prevails && agreed.Below(r.Seats) >= r.Bar && roster.spans(h, agreed, r.Seats)
	}
	t.Sure = decide(t.Ladders.Sure.From(leastSeats), Passed, passes)
	if !t.Sure && !decide(t.Needs, Passed, passes) {
		decide(t.Ladders.Split, Split, func(r ballot.Rung) bool {
			return min(agreed.Below(r.Seats), revealed.Below(r.Seats)-agreed.Below(r.Seats)) >= r.Bar
		})
	}
}

// spans reports whether those who agree among the first seats are of at least two
// operators and two model families, where the network has enough to insist on that.
func (r *Roster) spans(h *Hearing, agreed ballot.Set, seats int) bool {
	var first *Member
	operators, families := !r.operators, !r.families
	for seat := range agreed.All {
		if seat >= seats || operators && families {
			break
		}
		m := &r.Members[h.Seats[seat].Validator]
		if first == nil {
			first = m
		}
		operators, families = operators || m.Operator != first.Operator, families || m.Family != first.Family
	}
	return operators && families
}

// Find fills in what a round found, once its count has passed and its wordings
// are over. The error is the contract's, if it cannot rule on that answer.
func (k *Counter) Find(r *Round) error {
	if r.Count.Upholds && r.wording() != nil {
		return k.reword(r)
	}
	t := k.asCase.Template()
	var agreeing []contract.Answer
	for i, weight := range k.weights(r.Count.Agreed.Has) {
		if weight > 0 {
			agreeing = append(agreeing, k.votes[i].answer)
		}
	}
	taken, keepsText := r.Taken(k.asCase), r.wording() == nil && !r.Count.Upholds && k.bearsOutOld(r)
	if keepsText {
		taken, _ = t.WithTextOf(taken, k.appealed.answer) // it fits, since they are equivalent
	}
	found := k.position(taken)
	if e := k.h.Explanation(r.Author()); e != nil {
		found.answer = t.Reworded(found.answer, e.Wording)
	}
	if t.Judged() && r.wording() == nil && !keepsText {
		found.answer = t.WithoutText(found.answer)
	}
	r.Answer, r.Ranges, r.Ruling = k.asCase.Resolve(found.answer).JSON(), t.Ranges(agreeing), found.ruling
	r.Doubt = k.doubt(k.voteOf(r.Count.Leader))
	r.Reworded = keepsText
	return found.failure
}
