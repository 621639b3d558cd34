package accounts

import (
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/shelving"
)

// An award reaches a policy's events only when it is final, and a window may outlast the reports. So a watch goes on
// from each answer as soon as that is accepted. This only chooses what it asks, and settling still pays each incident once.

// A standing answer is an accepted one that awards something, on a watched policy. It lives on the shelf until its question ends.
type standing struct {
	_     struct{} `cbor:",toarray"`
	Began int64
	Award int64 // 0 unless the network asked. A party's answer spares the watch no claim, since that party need not defend it. Nor does one that may end in doubt.
}

// mostWeighed bounds the events, and the standing answers, that a finding is held against.
const mostWeighed = 16

func standingKey(ask *Ask, began int64) []byte {
	return append(appendTime(standingSection.key(ask.Contract), began), ask.ID[:]...)
}

// standingAround returns a policy's standing answers that began within reach of an incident, oldest first.
func (b *Books) standingAround(policy string, in contract.Incident) (answers []standing) {
	for _, value := range shelving.Under(b.host.Shelf, standingSection.key(policy), appendTime(nil, in.Began-in.Reach())) {
		s := shelving.Decode[standing](value)
		if s.Began > in.Began+in.Reach() || len(answers) == mostWeighed {
			break
		}
		answers = append(answers, *s)
	}
	return answers
}

// awardedAround returns the hours of a policy's losses, as far from a finding as it may hide another.
func (b *Books) awardedAround(c *Contract, in contract.Incident) (had []contract.Awarded) {
	const hidden = int64(contract.HidesFor / time.Second)
	entries := b.ledgerOf(c).Near(in.Began-hidden, in.Began+hidden)
	for _, e := range entries[:min(len(entries), mostWeighed)] {
		had = append(had, contract.Awarded{
			Span: contract.Span{First: e.Hi - in.Within, Last: e.Lo + in.Within}, Began: e.Lo, Lends: !e.Joined,
			Award: func(contract.Ruling) int64 { return e.Value.Award },
		})
	}
	return had
}

// standingAward returns the most that the network's own standing answers award an incident.
func (b *Books) standingAward(policy string, in contract.Incident) (most int64) {
	in.Within = 0 // Which event another beginning will be part of is not known yet.
	for _, s := range b.standingAround(policy, in) {
		most = max(most, s.Award)
	}
	return most
}

// IsWatched reports whether a policy asks for a watch.
func (b *Books) IsWatched(policy string) bool { return b.Peek(policy).Watch != nil }

// Stands takes an answer on a watched policy that has been accepted, or has overturned another. The ask must have its case.
func (b *Books) Stands(ask *Ask, found contract.Ruled) {
	c, template := b.Peek(ask.Contract), ask.Case.Template()
	if b.member(c.asNewest()) == nil {
		return
	}
	award := b.Rule(ask, found).Award
	isKept := award > 0 && template.PaysByIncident()
	if isKept {
		s := standing{Began: found.Began.First}
		if ask.App == Watcher && !b.InDoubt(c.ID, ask.Case, found) {
			s.Award = award
		}
		b.put(standingKey(ask, s.Began), s)
	}
	if _, m := b.claimant(ask); m != nil && !m.isContent(ask.Case, found, award) {
		b.claimEnded(ask, answered)
	}
	if isKept {
		b.reconsiderWhere(c, (*member).mayBeDueMore)
	}
}

// isContent reports whether the answer to a member's claim leaves nothing more to ask while it stands.
func (m *member) isContent(asCase *contract.Case, found contract.Ruled, award int64) bool {
	template := asCase.Template()
	if template.Sole() { // One that awards nothing may have been opened to close a market.
		return award > 0 || m.Award == 0 && !template.Spans() && found.Ruling.Decides() && asCase.Resolve(found.Answer).Inconclusive() == ""
	}
	return m.Plain && award >= m.Award && m.isNear(template, found.Began.First)
}

// Fell takes the news that an answer which gave some beginning stands no longer: its question has ended, or has another.
func (b *Books) Fell(ask *Ask, began int64) {
	key := standingKey(ask, began)
	if b.host.Shelf.Get(key) == nil {
		return
	}
	b.host.Shelf.Delete(key)
	b.reconsiderWhere(b.Peek(ask.Contract), (*member).mayBeDueMore)
}
