package judge

import (
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// spoken holds the ballots on which a judge has proposed or committed, each with
// the dissent that it has yet to reveal, if any.
//
// A node that fell behind is handed again all that the log still lacks of it,
// including what is on its way there. A second reading might differ from the
// first, and the two would convict it.
//
// A ballot can stay open for hours, so time alone never removes one. A duty to
// reveal or to let go does, since the hall asks for nothing after that.
type spoken = simplelru.LRU[record.BallotID, *record.Dissent]

// maxSpoken bounds the ballots that the judge hears no more of, such as those
// whose proposal reached the log. Past it the oldest is forgotten, which matters
// only if its record is still on its way after this many later ones.
const maxSpoken = 1 << 16

func newSpoken() *spoken {
	s, _ := simplelru.NewLRU[record.BallotID, *record.Dissent](maxSpoken, nil) // The size is positive.
	return s
}

func (j *Judge) propose(t *task, proposal record.Proposal) {
	j.work.Records.Proposals = append(j.work.Records.Proposals, proposal)
	j.spoken.Add(t.Ballot, nil)
	j.drop(t)
}

func (j *Judge) commit(t *task, vote record.Vote, dissent *record.Dissent) {
	proposal := t.Proposal.Digest()
	commitment := record.CommitmentFor(t.Ballot, proposal, j.cfg.Self, vote, SaltFor(j.cfg.Secret, t.Ballot, proposal))
	j.work.Records.Commits = append(j.work.Records.Commits, record.Commit{Ballot: t.Ballot, Commitment: commitment})
	if dissent != nil {
		dissent.Answer = t.Case.Template().Abridge(dissent.Answer)
	}
	j.spoken.Add(t.Ballot, dissent)
	j.drop(t)
}

// reveal opens whatever this validator has on the log, by trying each vote.
// It needs no memory, so it works after a restart, even on an empty disk.
func (j *Judge) reveal(duty hall.Duty) {
	proposal := duty.Proposal.Digest()
	salt := SaltFor(j.cfg.Secret, duty.Ballot, proposal)
	dissent, _ := j.spoken.Peek(duty.Ballot)
	for _, vote := range record.Votes {
		if record.CommitmentFor(duty.Ballot, proposal, j.cfg.Self, vote, salt) == duty.Commitment {
			j.work.Records.Reveals = append(j.work.Records.Reveals, record.Reveal{Ballot: duty.Ballot, Vote: vote, Salt: salt, Dissent: dissent})
			return
		}
	}
}

// SaltFor derives the salt of a vote, so that none has to be stored.
func SaltFor(secret [32]byte, ballot record.BallotID, proposal record.Digest) record.Salt {
	d := record.Hash("salt", secret[:], record.Number(ballot), proposal[:])
	return record.Salt(d[:len(record.Salt{})])
}
