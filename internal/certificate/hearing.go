package certificate

import (
	"cmp"
	"slices"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/rules/count"
)

// A Member is what a validator declared about itself.
type Member struct {
	Operator string `json:"operator"`
	Family   string `json:"family"`         // of its model
	Gone     bool   `json:"gone,omitempty"` // it has been removed, and its number stays unused
}

// A Roster is the validators of one epoch. It never changes.
type Roster struct {
	Members   []Member
	Committee int // the fewest seats that can decide anything

	gone                ballot.Set
	operators, families bool // whether there are two of each
	reckoner            *ballot.Reckoner
	// Toy, if set, takes the place of the real bars, so that a test can try every case.
	Toy *ballot.Ladders `cbor:"-"`
}

// NewRoster returns the roster of these members.
func NewRoster(members []Member, committee int) *Roster {
	return NewRosterWith(new(ballot.Reckoner), members, committee)
}

// NewRosterWith is [NewRoster] for a caller that keeps the bars which have been worked out, for more than one.
func NewRosterWith(reckoner *ballot.Reckoner, members []Member, committee int) *Roster {
	r := &Roster{Members: members, Committee: committee, reckoner: reckoner}
	r.gone = ballot.SetOf(len(members), func(v int) bool { return members[v].Gone })
	r.operators = r.varied(func(m Member) string { return m.Operator })
	r.families = r.varied(func(m Member) string { return m.Family })
	return r
}

// Size counts the members that have not left.
func (r *Roster) Size() int { return len(r.Members) - r.gone.Len() }

// Has reports whether v is one of them.
func (r *Roster) Has(v record.Validator) bool { return int(v) < len(r.Members) && !r.Members[v].Gone }

// varied reports whether the members are of two groups or more.
func (r *Roster) varied(group func(Member) string) bool {
	groups := map[string]bool{}
	for _, m := range r.Members {
		if !m.Gone {
			groups[group(m)] = true
		}
	}
	return len(groups) > 1
}

// MayDrawLast reports whether a set is of members, and a third of them at most.
func (r *Roster) MayDrawLast(last ballot.Set) bool {
	members := ballot.SetOf(len(r.Members), func(v int) bool { return last.Has(v) && !r.gone.Has(v) })
	return members.Len() == last.Len() && last.Len() <= ballot.Liars(r.Size())
}

// Order returns the first so many validators of a draw.
func (r *Roster) Order(d Draw, seats int) []record.Validator { return r.AppendOrder(nil, d, seats) }

// AppendOrder appends what [Roster.Order] returns.
func (r *Roster) AppendOrder(to []record.Validator, d Draw, seats int) []record.Validator {
	all := ballot.AppendOrder(to, d.Seed, len(r.Members), d.Last, seats+r.gone.Len())
	if r.gone == nil {
		return all
	}
	order := slices.DeleteFunc(all[len(to):], func(v record.Validator) bool { return r.gone.Has(int(v)) })
	return all[:len(to)+min(len(order), seats)]
}

// repeatNines is how many times stricter, in powers of ten, the bars are when a stage reads
// again, by the same draw or a fresh one. All such tries together then add 1 or 2% to the liars' chance.
const repeatNines = 3

// Ladders returns the bars of a hearing under a template, for one stage of a question.
func (r *Roster) Ladders(h *Hearing, t *contract.Template, q *Question, stage int) *ballot.Ladders {
	if r.Toy != nil {
		return r.Toy
	}
	strictness := ballot.Strictness{Nines: ballot.NinesOf(t.Risk), TwoThirds: t.TwoThirds}.For(q.Earlier, stage)
	if h.Draw.Height < q.Asked.Height { // Its asker may have picked this hearing, from all that the network has held.
		strictness = strictness.For(uint64(h.ID), stage)
	}
	redrawn := slices.ContainsFunc(q.Rounds, func(r Round) bool { return r.Appeal == stage && r.Hearing.Draw.Epoch < h.Draw.Epoch })
	if h.Repeat || redrawn || q.IsReheard(h) || q.isSecondDraw(h, stage) {
		strictness.Nines += repeatNines
	}
	return r.reckoner.Ladders(ballot.Population{Validators: r.Size(), Last: h.Draw.Last.Len(), Committee: r.Committee}, strictness)
}

// bars returns those of a hearing, for a question's present stage. diverse must be [Roster.diverse] for that hearing.
func (r *Roster) bars(h *Hearing, t *contract.Template, q *Question, diverse func(ballot.Set, int) bool) count.Bars {
	return count.Bars{Ladders: r.Ladders(h, t, q, q.Stage()), Validators: r.Size(), Called: len(h.Seats), Diverse: diverse}
}

// diverse is [count.Bars.Diverse]. It asks for two operators, and for two families, wherever the roster has two.
func (r *Roster) diverse(h *Hearing, seats ballot.Set, first int) bool {
	var one *Member
	operators, families := !r.operators, !r.families
	for seat := range seats.All {
		if seat >= first {
			break
		}
		m := &r.Members[h.Seats[seat].Validator]
		one = cmp.Or(one, m)
		operators, families = operators || m.Operator != one.Operator, families || m.Family != one.Family
		if operators && families {
			return true
		}
	}
	return false
}

// A Draw is all that fixes the order in which validators are seated. Everything
// but the seal is settled in the block at Height, and nobody can know or choose
// the seal until honest validators have applied that block.
type Draw struct {
	_      struct{} `cbor:",toarray"`
	Height uint64
	Number record.HearingID // of the hearing that it was made for, so that no two draws are alike
	Epoch  uint64
	Last   ballot.Set    // those who are drawn last
	Seed   record.Digest // zero until the seal is known
	Ahead  uint64        // if it was made before its appeal was filed: the question and the stage, in place of the number
}

// SeedFrom returns the draw's seed, given that of its seal.
func (d Draw) SeedFrom(seal record.Digest) record.Digest {
	if d.Ahead != 0 {
		return record.Hash("draw ahead", seal[:], record.Number(d.Ahead))
	}
	return record.Hash("draw", seal[:], record.Number(d.Number))
}

// A Hearing is a drawn group of validators' answers on one subject, as of one moment.
type Hearing struct {
	_       struct{} `cbor:",toarray"`
	ID      record.HearingID
	Subject [16]byte
	Called  Moment
	Draw    Draw
	Repeat  bool     // its draw has read the subject before
	Offered []int    // in a hearing on wordings, the seats whose texts it weighs, or [OldText]
	Earlier *Reading // the split that it reads again, if any

	Seats    Seats         // those called so far, in the order drawn
	Votes    []record.Vote // each that was revealed, once
	Lacks    *Lacks        // nil until a seat is excused
	Accounts []Account     // by the order in which they came

	said   []Said // of the first of Votes
	packed []byte // the latest of Votes, and room for more

	encoded *encoding // if it is [Hearing.Frozen]
}

// A Seat is one validator's part in a hearing. It commits; the commitments are
// closed; and only then may it reveal.
type Seat struct {
	Validator  record.Validator
	Trouble    record.Trouble // its latest excuse
	Vote       uint16         // its place in the hearing's Votes, from 1; 0 until it is revealed
	Commitment record.Commitment
	Salt       record.Salt
	Committed  uint64 // the height of each step, or 0
	Closed     uint64
	Revealed   uint64
}

// An Account is one seat's explanation of its answer.
type Account struct {
	_           struct{} `cbor:",toarray"`
	Seat        int
	Explanation *record.Explanation
}

// Vote returns what a seat revealed, or nil.
func (h *Hearing) Vote(seat int) record.Vote {
	if n := h.Seats[seat].Vote; n > 0 {
		return h.Votes[n-1]
	}
	return nil
}

// Voter returns a validator as it commits in this hearing.
func (h *Hearing) Voter(v record.Validator) record.Voter {
	return record.Voter{Draw: h.Draw.Seed, Hearing: h.ID, Validator: v}
}

// Revealed returns the seats that have.
func (h *Hearing) Revealed() ballot.Set { return h.seats(func(int) bool { return true }) }

// seats returns those that have revealed some kind of vote, which is given by its index.
func (h *Hearing) seats(is func(vote int) bool) ballot.Set {
	return ballot.SetOf(len(h.Seats), func(seat int) bool { return h.Seats[seat].Vote > 0 && is(int(h.Seats[seat].Vote)-1) })
}

// Explanation returns what a seat gave for its answer, or nil.
func (h *Hearing) Explanation(seat int) *record.Explanation {
	for _, a := range h.Accounts {
		if a.Seat == seat {
			return a.Explanation
		}
	}
	return nil
}

// Clone returns a copy that stays as it is while the hearing goes on.
func (h *Hearing) Clone() *Hearing {
	c := *h
	c.said, c.packed, c.encoded = nil, nil, nil
	c.Seats, c.Votes, c.Accounts = slices.Clone(h.Seats), slices.Clip(h.Votes), slices.Clip(h.Accounts)
	return &c
}
