package client

import (
	"cmp"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

// HeaderChallenge asks for an [OpenProof]. It has 16 random bytes, in hexadecimal.
const HeaderChallenge = "Tallyhall-Challenge"

// An OpenProof shows how a question stood at a sealed height, and that this was after its reader chose a challenge.
type OpenProof struct {
	Entry      Proof  `json:"entry" doc:"Of the question, or that there is none."`
	Time       Proof  `json:"time" doc:"Of the time at the same height, from which its deadlines follow."`
	Since      Proof  `json:"since" doc:"Of the digest of challenges, at that height or before."`
	Challenges []byte `json:"challenges" doc:"Some readers' challenges, of 16 bytes each."`
}

// answers checks that the proof has a challenge.
func (p *OpenProof) answers(challenge record.Challenge) error {
	for given := range slices.Chunk(p.Challenges, len(challenge)) {
		if slices.Equal(given, challenge[:]) {
			return nil
		}
	}
	return fmt.Errorf("%w: the proof is for another read", ErrBadProof)
}

// Entered shows an open question, given the payer's window and the claimant's as dates.
func Entered(e *record.Entry, windows [2]record.Window) Question {
	q := Sealed(&e.State)
	q.Status, q.Outcome, q.EndedAt, q.Terms, q.RecordDigest = Pending, "", time.Time{}, "", ""
	q.Disputed, q.AppealsHeard, q.Overturns = e.Disputed, e.Heard, e.Overturns
	if len(q.Answer) == 0 {
		return q
	}
	payer, claimant := windows[0], windows[1]
	q.Status, q.Windows = Accepted, &Windows{Payer: Window{deadline(payer.Until), payer.Left}, Claimant: Window{deadline(claimant.Until), claimant.Left}}
	q.AppealableUntil = deadline(max(payer.Until, claimant.Until))
	q.Appealable = !q.AppealableUntil.IsZero()
	return q
}

func deadline(unixMilli int64) time.Time {
	if unixMilli == 0 {
		return time.Time{}
	}
	return record.Instant(unixMilli)
}

// Proving returns q as a proof has it, without checking the seals. It keeps only how q's hearing is getting on, which no proof covers.
func (q *Question) Proving(p *OpenProof) (Question, error) {
	var entered, read record.Statement
	if record.Decode(p.Entry.Statement, &entered) != nil || record.Decode(p.Time.Statement, &read) != nil {
		return Question{}, fmt.Errorf("%w: a statement cannot be read", ErrBadProof)
	}
	return q.proving(p, entered.Entry, read.Reading)
}

func (q *Question) proving(p *OpenProof, e *record.Entry, at *record.Reading) (Question, error) {
	if e == nil || at == nil {
		return Question{}, fmt.Errorf("%w: the proof is not of an open question", ErrBadProof)
	}
	proved := Entered(e, [2]record.Window{at.Window(e.Windows[0]), at.Window(e.Windows[1])})
	proved.Rounds, proved.Tokens, proved.Parked, proved.WaitsBehind, proved.OpenProof = q.Rounds, q.Tokens, q.Parked, q.WaitsBehind, p
	return proved, nil
}

// Open checks every field of an open question against its proof, but for Rounds, Tokens, Parked and WaitsBehind.
// That shows that it once stood so. Only whoever chose one of the proof's challenges can tell since when.
func (v *Verifier) Open(q *Question) error {
	p := q.OpenProof
	if p == nil {
		return fmt.Errorf("%w: the question has no proof", ErrBadProof)
	}
	entered, read, err := v.opened(p)
	if err != nil {
		return err
	}
	proved, err := q.proving(p, entered.Entry, read.Reading)
	if err != nil {
		return err
	}
	q.withholdAmbiguous(&proved)
	return sameFields(q, &proved)
}

// opened returns the statements of a proof's entry and time, if those are no older than its challenges.
func (v *Verifier) opened(p *OpenProof) (entered, read record.Statement, err error) {
	since, err := v.Statement(p.Since)
	if err != nil {
		return entered, read, err
	}
	if since.Challenges == nil || *since.Challenges != record.ChallengesDigest(p.Challenges) || p.Since.Height > p.Entry.Height || p.Time.Height != p.Entry.Height {
		return entered, read, fmt.Errorf("%w: the proof is older than its challenges", ErrBadProof)
	}
	if entered, err = v.Statement(p.Entry); err != nil {
		return entered, read, err
	}
	read, err = v.Statement(p.Time)
	return entered, read, err
}

func (w *Windows) equal(other *Windows) bool {
	if w == nil || other == nil {
		return w == other
	}
	return sameFields(&w.Payer, &other.Payer) == nil && sameFields(&w.Claimant, &other.Claimant) == nil
}

// challenge has a read ask for an [OpenProof], and check any that comes.
func (c *Client) challenge(k *call[Question]) {
	var challenge record.Challenge
	rand.Read(challenge[:])
	k.header = http.Header{HeaderChallenge: {hex.EncodeToString(challenge[:])}}
	check := k.check
	k.check = func(q *Question) (proved bool, err error) {
		proved, err = check(q)
		if err != nil || q.OpenProof == nil {
			return proved, err
		}
		err = cmp.Or(q.OpenProof.answers(challenge), c.verifier.Open(q))
		return err == nil, err
	}
	k.refusal = func(p *Problem) (proved bool, err error) {
		if p.OpenProof == nil {
			return false, nil
		}
		return true, c.verifier.unknown(p, k.ID, challenge)
	}
}
