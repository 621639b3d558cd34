package accounts

import (
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/shelving"
)

// A claimant need not know that its payer has moved the policy, and the newest edition may pay less for an earlier
// loss, or not find it. So when a claim that named no edition has ended, the network asks it again under each
// earlier one that could apply. The payer bears that cost, and a greater award pays the difference.

// A lookBack is such a claim, while it has editions left to be asked under. It lives on the shelf.
type lookBack struct {
	_        struct{} `cbor:",toarray"`
	Contract string
	Claim    record.Submission
	Editions []int // by the moves before each
}

// LookBack takes the end of a question on a policy that had moved. Its answer gave a beginning, in Unix seconds, or else that is 0.
func (b *Books) LookBack(ask *Ask, began int64) {
	c := b.Peek(ask.Contract)
	if !c.looksBack(ask) {
		return
	}
	back := lookBack{Contract: c.ID, Claim: record.Submission{App: Watcher, Key: ask.ID.String(), Args: ask.Args, Metadata: ask.Metadata, Links: ask.Links}}
	oldest := b.oldestEdition(ask)
	for moves, move := range b.editionsBefore(c, ask.Edition.Moves) {
		foundEarlier := began != 0 && (began-slices.Max(b.Template(move.Template).parsed.BeginningsAt(0)))*1000 < move.From
		if foundEarlier || moves >= oldest || asOf(ask.Args, ask.Unix) < move.From+linger.Milliseconds() {
			back.Editions = append(back.Editions, moves)
		}
	}
	b.keepLookingBack(c.Owner+"\x00"+ask.ID.String(), &back, b.Now.Unix)
}

// editionsBefore yields the earlier ones that a claimant may still choose, newest first, each with the move that ended it.
func (b *Books) editionsBefore(c *Contract, edition int) iter.Seq2[int, Move] {
	return func(yield func(int, Move) bool) {
		for moves, move := range slices.Backward(c.Moves[:edition]) {
			template := b.Template(move.Template)
			switch {
			case move.Earlier == record.Replace:
				return
			case template.outdated != nil || template.parsed.WhyMovesNeedConsent() != "": // It gives no answer, or the claimant agreed to leave it.
			case !yield(moves, move):
				return
			}
		}
	}
}

// lookedBackFrom returns the id of the claim that a question asks again under an earlier edition, or "".
func lookedBackFrom(s record.Submission) string {
	if s.App != Watcher {
		return ""
	} else if _, edition := cutEdition(s.Args); edition == nil {
		return ""
	}
	claim, _, _ := strings.Cut(s.Key, "/")
	return claim
}

// looksBack reports whether a question may be a claimant's that did not choose its edition. A retry is, whoever asked it.
func (c *Contract) looksBack(ask *Ask) bool {
	if ask.App == Watcher {
		return false
	} else if record.TieIn(ask.Args).RetryOf != "" {
		return len(c.claimants()) > 0
	}
	_, named := cutEdition(ask.Args)
	return named == nil && ask.App != ask.Owner
}

func (b *Books) keepLookingBack(name string, back *lookBack, at int64) {
	if len(back.Editions) > 0 {
		b.put(askBackSection.key(name), back)
		b.schedule(at, askBackChore, name)
	}
}

// askBack asks a claim under the next of its editions. One that does not take its args is passed over.
func (b *Books) askBack(s *shift, name string) {
	back := shelving.Decode[lookBack](b.host.Shelf.Get(askBackSection.key(name)))
	b.host.Shelf.Delete(askBackSection.key(name))
	ask, edition := &Ask{Submission: back.Claim, Sure: true}, back.Editions[0]+1
	ask.Key, ask.Args = fmt.Sprintf("%s/edition-%d", ask.Key, edition), withEdition(ask.Args, back.Editions[0])
	if refusal := b.open(s, b.fetch(s, back.Contract), ask); refusal == nil || refusal.Code == Invalid {
		back.Editions = back.Editions[1:]
	}
	b.keepLookingBack(name, back, b.Now.Unix+retryAfter.Milliseconds())
}
