package accounts

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/shelving"
)

// A claimant need not know that its payer has moved the policy, and the newest edition may pay less for an earlier
// loss, or not find it. So the network asks a claim that named no edition under each earlier one too, as soon
// as that could apply: its sources may not keep their reports. The payer bears that cost, and a greater award pays the difference.
//
// After a keep only the old edition can pay an earlier incident, or a later part of one. So that is asked whoever has claimed.

// A lookBack is such a claim, while it has editions left to be asked under. It lives on the shelf.
type lookBack struct {
	_           struct{} `cbor:",toarray"`
	Contract    string
	Claim       record.Submission
	Editions    []int // by the moves before each
	IsClaimants bool
}

// claimsLead is how long a claim may take to be answered, before it is asked under earlier editions all the
// same. So it usually has the earlier position, and its own result brings what all editions owe.
const claimsLead = 30 * time.Second

// LookBackSoon takes a question that has no answer yet. Its payer's new sources could keep it so for days.
func (b *Books) LookBackSoon(ask *Ask) { b.planLookBack(ask, "", 0, claimsLead) }

// LookBack takes each answer that comes to stand. That gives a beginning, in Unix seconds, or else that is 0.
// An adjuster's has been held against the earlier editions already.
func (b *Books) LookBack(ask *Ask, began int64) {
	if !ask.IsAdjusted {
		b.planLookBack(ask, "", began, 0)
	}
}

// LookBackOnAppeal takes an appeal on the claimant's side, by its number. What it brings is news to the earlier
// editions too, whose questions may be final by now, so they are asked anew. Its links go before the claim's.
func (b *Books) LookBackOnAppeal(ask Ask, number int, app string, links []string, began int64) {
	cited := slices.DeleteFunc(slices.Clone(ask.Links), func(link string) bool { return slices.Contains(links, link) })
	links = slices.Concat(links, cited)
	ask.App, ask.Links = app, links[:min(len(links), record.MaxLinks)]
	b.planLookBack(&ask, fmt.Sprint("/appeal-", number), began, 0)
}

// lookBackOf returns a question's, with no editions yet, and its name on the shelf. A ruling's asks the claim that was ruled on.
func lookBackOf(ask *Ask, keySuffix string) (name string, _ lookBack) {
	args, _ := ask.judged()
	claim := record.Submission{App: Watcher, Key: ask.ID.String() + keySuffix, Args: args, Metadata: ask.Metadata, Links: ask.Links}
	return ask.Owner + "\x00" + claim.Key, lookBack{Contract: ask.Contract, Claim: claim, IsClaimants: ask.isClaimants()}
}

// askBackSoon has the claim behind a ruling asked under some editions.
func (b *Books) askBackSoon(ruling *Ask, editions []int) {
	name, back := lookBackOf(ruling, "")
	back.Editions = editions
	b.keepLookingBack(name, &back, b.Now.Unix)
}

// planLookBack goes back from a question's own edition. That of a ruling was chosen to suit
// the adjuster's answer, so once validators are to find another, it goes through all the rest.
func (b *Books) planLookBack(ask *Ask, keySuffix string, began int64, after time.Duration) {
	isRuling := record.IsRuling(ask.Args)
	if !isRuling && ask.Edition.Moves == 0 {
		return
	} else if _, named := cutEdition(ask.Args); !isRuling && named != nil {
		return
	}
	c, from := b.Peek(ask.Contract), ask.Edition.Moves
	name, back := lookBackOf(ask, keySuffix)
	if isRuling && from < len(c.Moves) && b.Template(c.Template).parsed.PaysByIncident() {
		from = len(c.Moves)
		back.Editions = []int{from}
	}
	isClaimants := back.IsClaimants
	waiting := cmp.Or(shelving.Decode[lookBack](b.host.Shelf.Get(askBackSection.key(name))), new(lookBack)).Editions
	for moves, move := range slices.Backward(c.Moves[:from]) {
		template := b.Template(move.Template)
		if move.Earlier == record.Replace {
			break
		} else if moves == ask.Edition.Moves {
			continue
		} else if isOnlyJudge := move.Earlier == record.Keep && move.mayJudge(template.parsed, began); !template.parsed.PaysOnce() || template.parsed.Sole() && !isOnlyJudge {
			continue // It pays no difference: a second question could pay twice, or close the policy.
		} else if (template.outdated != nil || move.Outdated) && move.Earlier != record.Keep {
			continue // It gives no answer. If earlier rules let it be kept, so that no other does, the question says why.
		}
		foundEarlier := move.mayJudge(template.parsed, began) && (isClaimants || move.Earlier == record.Keep)
		if foundEarlier || isClaimants && move.isRecentAt(ask.Unix) || slices.Contains(waiting, moves) {
			back.Editions = append(back.Editions, moves)
		}
	}
	b.keepLookingBack(name, &back, b.Now.Unix+after.Milliseconds())
}

// mayJudge reports whether something that began so may be part of an incident under the edition that a move ended, which has this template.
func (m *Move) mayJudge(template *contract.Template, began int64) bool {
	return began != 0 && (began-template.IncidentAt(began).Reach()-slices.Max(template.BeginningsAt(0)))*1000 < m.Ends()
}

// isRecentAt reports whether a claimant's claim of some moment goes to the edition that a move ended too, whatever it finds.
func (m *Move) isRecentAt(unix int64) bool { return unix < m.Ends()+linger.Milliseconds() }

func (b *Books) keepLookingBack(name string, back *lookBack, at int64) {
	if len(back.Editions) > 0 {
		b.put(askBackSection.key(name), back)
		b.schedule(at, askBackChore, name)
	}
}

// askBack asks a claim under the next of its editions, with the args that this declares. One that refuses them is passed over.
func (b *Books) askBack(s *shift, name string) {
	back := shelving.Decode[lookBack](b.host.Shelf.Get(askBackSection.key(name)))
	if back == nil { // An earlier entry has seen to it.
		return
	}
	b.host.Shelf.Delete(askBackSection.key(name))
	ask, edition := &Ask{Submission: back.Claim, Sure: true, ForClaimant: back.IsClaimants}, back.Editions[0]+1
	c := b.fetch(s, back.Contract)
	args := b.Template(c.Under(c.Edition(edition - 1)).Template).parsed.CarryArgs(ask.Args)
	ask.Key, ask.Args = editionKey(ask.Key, edition), withEdition(args, edition)
	if refusal := b.open(s, c, ask); refusal == nil || refusal.Code == Invalid {
		back.Editions = back.Editions[1:]
	}
	b.keepLookingBack(name, back, b.Now.Unix+retryAfter.Milliseconds())
}
