package accounts

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/rules/ledger"
	"github.com/tallyhall/tallyhall/internal/shelving"
)

// A claim that names no edition is a claim on the whole policy, and it is usually settled before the network's second claim
// under an earlier edition. So its result is left unresolved while that edition may owe more. docs/reference/moves.md gives the rule in words.
//
// Invariant: nothing here changes a sum, a ledger or a policy's state. It decides only a note.

// mostOpenAnswers bounds an [editionNews], and the work on each claim that reads it.
const mostOpenAnswers = 4

// An editionNews is what an earlier edition has said about the claims with some args. It lives on the shelf.
type editionNews struct {
	_        struct{}     `cbor:",toarray"`
	Open     []openAnswer // the latest that stand, and are yet to be settled
	Ended    int64        // when the latest of its questions to have ended was asked, in Unix milliseconds
	Resolved int64        // the same, of those that did not end unresolved

	Awaited record.Digest // the latest answer that was left unresolved for it,
	Since   int64         // and when the first claim with that answer was asked
	Expires int64
}

type openAnswer struct {
	_        struct{} `cbor:",toarray"`
	Question record.QuestionID
	Answer   []byte
}

func editionNewsName(ask *Ask) string {
	args, _ := ask.judged()
	mark := record.Hash("edition", record.Encode([]any{ask.Edition.Moves, markOfArgs(args)}))
	return ask.Contract + "\x00" + string(mark[:16])
}

func (b *Books) editionNews(name string) *editionNews {
	return cmp.Or(shelving.Decode[editionNews](b.host.Shelf.Get(editionNewsSection.key(name))), new(editionNews))
}

func (b *Books) keepEditionNews(name string, news *editionNews) {
	if news.Expires == 0 { // To forget it can only leave a claim unresolved once more.
		news.Expires = b.Now.Unix + RulableFor.Milliseconds()
		b.schedule(news.Expires, editionNewsChore, name)
	}
	b.put(editionNewsSection.key(name), news)
}

// tellEditionNews drops a question's open answer and makes some other change, if the question is under an edition that has ended.
func (b *Books) tellEditionNews(ask *Ask, change func(*editionNews)) {
	if record.IsOneOff(ask.Contract) {
		return
	}
	if c := b.Peek(ask.Contract); ask.Edition.Moves >= len(c.Moves) || !b.Template(c.Template).parsed.PaysByIncident() {
		return
	}
	name := editionNewsName(ask)
	news := b.editionNews(name)
	news.Open = slices.DeleteFunc(news.Open, func(a openAnswer) bool { return a.Question == ask.ID })
	change(news)
	b.keepEditionNews(name, news)
}

// EditionAnswered takes each answer that comes to stand.
func (b *Books) EditionAnswered(ask *Ask, answer []byte) {
	b.tellEditionNews(ask, func(news *editionNews) {
		news.Open = append(news.Open[max(len(news.Open)+1-mostOpenAnswers, 0):], openAnswer{Question: ask.ID, Answer: answer})
	})
}

// EditionEnded takes each question that has ended, and whether its outcome is other than unresolved.
func (b *Books) EditionEnded(ask *Ask, isResolved bool) {
	b.tellEditionNews(ask, func(news *editionNews) {
		if news.Ended = max(news.Ended, ask.Unix); isResolved {
			news.Resolved = max(news.Resolved, ask.Unix)
		}
	})
}

// An inquiry asks whether earlier editions may owe more on a claim that has just been settled.
type inquiry struct {
	*claim
	policy   *Contract
	answer   record.Digest
	isDenied bool
	tried    int              // editions
	losses   []ledger.Finding // that they would enter, on the answers so far
	cost     requestState     // only its work is used
}

// awaitsEarlierEdition reports whether the validators' answer to a claim, which has been paid, leaves open what an earlier edition owes.
func (b *Books) awaitsEarlierEdition(c *Contract, cl *claim) (awaits bool, _ time.Duration) {
	if cl.Edition.Moves == 0 || cl.IsAdjusted || record.IsUnsettled(cl.found.Shown.JSON(), cl.ruling.Note) {
		return false, 0
	} else if _, named := cutEdition(cl.Args); named != nil && !record.IsRuling(cl.Args) {
		return false, 0
	}
	in := &inquiry{claim: cl, policy: c, answer: record.Hash("answer", cl.found.Shown.JSON()), isDenied: cl.ledger == nil}
	var names []string
	for _, old := range b.earlierAsks(c, cl) {
		names = append(names, editionNewsName(old))
		awaits = awaits || b.inquire(in, old, b.editionNews(names[len(names)-1]))
	}
	if awaits = awaits || b.wouldPayMore(in); awaits {
		for _, name := range names {
			if news := b.editionNews(name); news.Awaited != in.answer {
				news.Awaited, news.Since = in.answer, cl.Unix
				b.keepEditionNews(name, news)
			}
		}
	}
	in.cost.work += time.Duration(len(names)) * (3*shelfWork + time.Duration(len(cl.Args))*byteWork)
	b.chargeLedger(&cl.Ask, in.cost.work)
	return awaits, in.cost.work
}

func (a *Ask) isClaimants() bool { return a.App != a.Owner && a.App != Watcher }

// earlierAsks returns a claim as it would be asked under each earlier edition that it may concern, the latest first.
func (b *Books) earlierAsks(c *Contract, cl *claim) (asks []*Ask) {
	args, unix := cl.judged()
	for moves, move := range slices.Backward(c.Moves[:cl.Edition.Moves]) {
		if move.Earlier == record.Replace {
			break
		}
		template := b.Template(move.Template)
		if template.outdated != nil || move.Outdated || !template.parsed.PaysByIncident() {
			continue
		}
		if move.mayJudge(template.parsed, cl.found.Began.First) || cl.isClaimants() && move.isRecentAt(cl.Unix) {
			asked := record.Submission{Args: template.parsed.CarryArgs(args), Links: cl.Links}
			asks = append(asks, &Ask{Contract: c.ID, Submission: asked, Unix: unix, Seen: cl.Seen, Version: len(c.History), Edition: c.Edition(moves)})
		}
	}
	return asks
}

// inquire gathers the losses that one earlier edition would enter. It reports whether that edition must be heard before anyone can tell.
func (b *Books) inquire(in *inquiry, old *Ask, news *editionNews) (mustBeHeard bool) {
	since := in.Unix
	if news.Awaited == in.answer { // It is a retry, and has found nothing new.
		since = min(since, news.Since)
	}
	since -= claimsLead.Milliseconds() // A retry may go to the old edition just before the new.
	hasResolved := news.Resolved >= since
	if in.tried++; in.tried > mostEditionsInASpan || hasResolved && len(news.Open) == 0 {
		return !hasResolved
	}
	under := in.policy.Under(old.Edition)
	template := b.Template(under.Template).parsed
	in.cost.work += time.Duration(len(in.policy.History)) * (template.Work.Policy + (2+mostOpenAnswers)*template.Work.Question)
	old.Begun = b.begun(&in.cost, under, template)
	var err error
	if old.Case, err = in.policy.Case(template, old); err != nil { // It would refuse the claim.
		return false
	}
	for _, open := range news.Open {
		b.suppose(in, old, open.Answer)
	}
	if hasResolved {
		return false
	}
	if in.isDenied && in.isClaimants() && len(news.Open) == 0 && news.Ended < since && !in.Case.FindsAs(old.Case) {
		return true // Its sources may report what the new ones do not, and have yet to have their turn.
	}
	if began := in.found.Began.First; began != 0 && !in.policy.Moves[old.Edition.Moves].mayJudge(template, began) {
		return false
	}
	return !in.Case.MeansAs(old.Case) || !b.suppose(in, old, in.found.Shown.JSON())
}

// suppose gathers the loss that an answer would be under an earlier edition. It reports whether that answer is exact enough there.
func (b *Books) suppose(in *inquiry, old *Ask, answer []byte) bool {
	if record.IsInconclusive(answer) {
		return false
	}
	ruled, err := old.Case.RuleShown(answer)
	if err != nil {
		return false
	}
	f, work, _ := b.lossOn(in.policy, old, ruled) // Terms that fail count for nothing.
	in.cost.work, in.losses = in.cost.work+work, append(in.losses, f)
	return !record.IsUnsettled(answer, ruled.Ruling.Note)
}

// wouldPayMore reports whether any loss that was gathered would be paid, or might be with a better date. So might one that is too dear to work out.
func (b *Books) wouldPayMore(in *inquiry) (would bool) {
	if len(in.losses) == 0 {
		return false
	}
	l, own := b.ledgerOf(in.policy), int64(0)
	if in.basis.Ledger != nil {
		own = in.basis.Ledger.Worth
	}
	isDone := l.Within(stepsAtOnce, func() {
		would = slices.ContainsFunc(in.losses, func(f ledger.Finding) bool {
			if entries := l.EntriesOf(f); len(entries) > 0 && len(l.Lacks(f)) == 0 {
				return false
			}
			p := l.Claim(f)
			return p.Paid > 0 || p.InDoubt && greatestWorth(f) > own
		})
	})
	in.cost.work += ledgerWork(l)
	return would || !isDone
}

func greatestWorth(f ledger.Finding) (worth int64) {
	for _, value := range f.Values {
		worth = max(worth, value.Worth)
	}
	return worth
}
