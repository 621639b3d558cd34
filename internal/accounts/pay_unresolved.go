package accounts

import (
	"cmp"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/shelving"
)

// The hall forgets a question when it ends. So the books note each claim that ends unresolved, for an adjuster to rule on.
// A policy need not have an adjuster yet, since the first such claim is what makes the sides look for one.

// RulableFor is how long after its end a claim can be ruled on.
const RulableFor = 366 * 24 * time.Hour

// An Unresolved is the note of such a claim. It lives on the shelf, and has one size, whatever the claim's args are.
type Unresolved struct {
	_      struct{}          `cbor:",toarray"`
	Args   [16]byte          // their mark: a ruling repeats them
	Unix   int64             // when it was asked
	Moves  int               // before the edition that it was asked under
	Found  contract.Span     // when its loss began, if a sure count or a ruling has said
	Signed contract.Span     // the same, if both sides have
	Ruling record.QuestionID // zero until it has had one, and again once a date has been signed

	AskedBack bool // its latest ruling could not speak for some other edition, which may owe more
}

// settledDate returns the date that no ruling on the claim can move, or zero.
func (u *Unresolved) settledDate() contract.Span { return cmp.Or(u.Signed, u.Found) }

func unresolvedName(policy string, id record.QuestionID) string { return policy + "\x00" + id.String() }

// Unresolved returns the note of a claim on a policy, or nil if no ruling can name it.
func (b *Books) Unresolved(policy string, id record.QuestionID) *Unresolved {
	return shelving.Decode[Unresolved](b.host.Shelf.Get(unresolvedSection.key(unresolvedName(policy, id))))
}

func (b *Books) keepUnresolved(policy string, id record.QuestionID, claim *Unresolved) {
	b.put(unresolvedSection.key(unresolvedName(policy, id)), claim)
}

// LeftUnresolved takes the news that a claim has ended so. found is when its loss surely began, or zero.
// A market is asked again and again before its time, so a claim that was only too early is noted only if there is an adjuster.
func (b *Books) LeftUnresolved(ask *Ask, found contract.Span, wasTooEarly bool) {
	if record.IsOneOff(ask.Contract) {
		return
	}
	c := b.Peek(ask.Contract)
	if wasTooEarly && c.Adjuster == "" || !b.Template(c.Template).parsed.PaysOnce() {
		return
	}
	args, unix := ask.judged()
	if found != (contract.Span{}) && found.First >= c.beginnings(b.Template(c.Template).parsed)(unix+1) { // It is a later loss, and not the claim's.
		found = contract.Span{}
	}
	b.keepUnresolved(c.ID, ask.ID, &Unresolved{Args: markOfArgs(args), Unix: unix, Moves: b.claimsMoves(ask), Found: found})
	b.schedule(b.Now.Unix+RulableFor.Milliseconds(), unresolvedChore, unresolvedName(c.ID, ask.ID))
}

// claimsMoves returns the moves before the edition that a claim was asked under. A ruling has its
// claim's, since its own edition may have been chosen to suit an answer that the next ruling corrects.
func (b *Books) claimsMoves(ask *Ask) int {
	if claim := b.ruledClaim(ask); claim != nil {
		return claim.Moves
	}
	return ask.Edition.Moves
}

// ruledClaim returns the note of the claim that a question rules on. It is nil if the question is no ruling, or the note has expired.
func (b *Books) ruledClaim(ask *Ask) *Unresolved {
	_, ruling := record.CutAdjustment(ask.Args)
	if ruling == nil {
		return nil
	}
	id, _ := record.ParseQuestionID(ruling.Claim) // It was taken.
	return b.Unresolved(ask.Contract, id)
}

// judged returns the args that a question's template sees, and the time as of which it is judged. A ruling has its claim's.
func (a *Ask) judged() (args []byte, unix int64) {
	args, ruling := record.CutAdjustment(a.Args)
	args, _ = cutEdition(args)
	if ruling != nil {
		return args, ruling.AskedAt.UnixMilli()
	}
	return args, a.Unix
}

// markOfArgs is the same however an SDK has spelled them.
func markOfArgs(args []byte) [16]byte {
	digest := record.Hash("args", sortedJSON(args))
	return [16]byte(digest[:])
}

// SpanOf returns all the beginnings that the loss behind an unresolved claim could have had, or zero if its policy does not date losses.
// That is the date which both sides have signed. Otherwise it is the cover of all editions, up to the asking, as far as a sure count left that possible.
func (b *Books) SpanOf(c *Contract, claim *Unresolved) contract.Span {
	template := b.Template(c.Template)
	t := template.parsed
	if !t.Dated() {
		return contract.Span{}
	}
	beginningFrom := c.beginnings(t)
	asked := beginningFrom(claim.Unix+1) - 1
	if signed := claim.Signed; signed != (contract.Span{}) {
		return t.SpanWithin(signed.First, min(signed.Last, asked))
	}
	var cover contract.Span
	for _, span := range c.Covers(template, len(c.History)) {
		cover = cover.Join(t.SpanWithin(beginningFrom(span.From), min(beginningFrom(span.Until)-1, asked)))
	}
	switch found := claim.Found; {
	case found == contract.Span{}:
		return cover
	case found.Meets(cover):
		return t.SpanWithin(max(found.First, cover.First), min(found.Last, cover.Last))
	}
	return contract.Span{}
}
