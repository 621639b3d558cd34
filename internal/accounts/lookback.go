package accounts

import (
	"fmt"
	"slices"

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
	if _, named := cutEdition(ask.Args); named != nil || ask.App == ask.Owner || ask.App == Watcher {
		return
	}
	c := b.Peek(ask.Contract)
	back := lookBack{Contract: c.ID, Claim: record.Submission{App: Watcher, Key: ask.ID.String(), Args: ask.Args, Metadata: ask.Metadata, Links: ask.Links}}
	for moves, move := range slices.Backward(c.Moves[:ask.Edition.Moves]) {
		template := b.Template(move.Template)
		if move.Earlier == record.Replace {
			break
		} else if template.outdated != nil || !template.parsed.PaysByIncident() {
			continue // It gives no answer, or pays no difference: a second question could pay twice, or close the policy.
		}
		foundEarlier := began != 0 && (began-slices.Max(template.parsed.BeginningsAt(0)))*1000 < move.From
		if foundEarlier || ask.Unix < move.From+linger.Milliseconds() {
			back.Editions = append(back.Editions, moves)
		}
	}
	b.keepLookingBack(c.Owner+"\x00"+ask.ID.String(), &back, b.Now.Unix)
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
	ask.Key, ask.Args = fmt.Sprintf("%s/edition-%d", ask.Key, edition), merge(ask.Args, fmt.Appendf(nil, `{%q:%d}`, EditionArg, edition))
	if refusal := b.open(s, b.fetch(s, back.Contract), ask); refusal == nil || refusal.Code == Invalid {
		back.Editions = back.Editions[1:]
	}
	b.keepLookingBack(name, back, b.Now.Unix+retryAfter.Milliseconds())
}
