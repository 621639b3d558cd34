package judge

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/evidence"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A ballot is the vote that a task would cast now, and what can be told of it without any policy's terms.
type ballot struct {
	vote      contract.Vote
	event     contract.Event
	backers   []*site // of the event, if it is a report
	conflicts bool    // the sites would make no event in a first hearing, whatever the unheard said
}

func (t *task) ballot() (b ballot) {
	b.vote.Voices = make([]contract.Voice, len(t.sites))
	for i, s := range t.sites {
		b.vote.Voices[i] = s.voice.inVote()
	}
	for t.Case.Template().PackVote(b.vote) == nil {
		t.dropLongest(b.vote)
	}
	b.event = t.Case.Event(b.vote, t.Appeal)
	b.conflicts = b.event.Answer == contract.SourcesConflict
	if t.Appeal {
		b.conflicts = t.Case.Event(b.vote, false).Answer == contract.SourcesConflict
		b.event.Settled = b.event.Settled && !t.Waits(b.vote) // The old report can make sites unclear.
	}
	for _, i := range b.event.Backers {
		b.backers = append(b.backers, t.sites[i])
		for _, p := range t.sites[i].voice.stating {
			if p.mapped != nil {
				b.vote.Beside = append(b.vote.Beside, p.mapped.beside...)
			}
		}
	}
	return b
}

// dropLongest takes the site with the longest statements for unheard, but first those that differ from most.
func (t *task) dropLongest(vote contract.Vote) {
	sizes := make([]int, len(t.sites))
	for i, voice := range vote.Voices {
		for _, said := range voice.Statements {
			sizes[i] += len(t.Case.Template().Pack(said))
		}
	}
	odd := slices.Clone(sizes)
	for _, i := range t.Case.Event(vote, t.Appeal).Backers {
		odd[i] = 0
	}
	if slices.Max(odd) > 0 {
		sizes = odd
	}
	longest := slices.Index(sizes, slices.Max(sizes))
	v := &t.sites[longest].voice
	v.fail(v.statements[0].page, evidence.Fault{Cause: record.TooLong})
	vote.Voices[longest] = v.inVote()
}

// isEnough reports whether the sites that are yet to be read may be skipped. The count takes one that lacks a link for unheard.
// Honest seats must mark the same rows to be believed, so one that has any skips no site.
func (b ballot) isEnough() bool {
	return b.event.Settled && b.vote.Without() == contract.NoLink && b.vote.Beside == nil
}

func (v *voice) inVote() (voted contract.Voice) {
	switch v.state {
	case reports:
		doubts := make([]contract.Answer, len(v.statements)-1)
		for i, doubt := range v.statements[1:] {
			doubts[i] = doubt.answer
		}
		voted = contract.Saying(v.statements[0].answer, doubts...)
	case silent:
		voted.Kind = contract.Silent
	case unclear:
		voted = contract.Voice{Kind: contract.Unclear, Cause: uint8(v.fault.Cause)}
	case unavailable:
		return contract.Voice{Kind: contract.Unheard, Cause: uint8(v.fault.Cause)}
	default:
		return contract.Voice{Kind: contract.Unheard, Cause: uint8(record.NotNeeded)}
	}
	voted.Without = v.link
	return voted
}

// mustWait reports whether a vote would be of no use without the sites that are unavailable. A first reading may
// serve policies that do not need them, so it votes. One that does need them is read again, and that reading waits.
func (j *Judge) mustWait(t *task, b ballot) bool {
	switch {
	case b.event.Answer.IsZero():
		return true
	case b.event.Settled, !t.Repeat && !t.Appeal:
		return false
	}
	return !t.MayDoWithout(j.clock) || !t.Takes(b.vote)
}
