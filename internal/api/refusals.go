package api

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/api/view"
	"github.com/tallyhall/tallyhall/internal/record"
)

// withRefusalProof adds its proof to a final refusal of a signed write, if the sender asks for one. The log must
// refuse a copy for that, which is far less than asking a third of the nodes. Without a proof it is still this node's word.
func (s *server) withRefusalProof(ctx context.Context, r *record.Request, err error) error {
	v := visitOf(ctx)
	p, refused := errors.AsType[*problem](err)
	wanted := v.caller.secret == nil && r.Bundle == nil && v.request.Header.Get(client.HeaderProve) == client.ProveRefusal
	if refused && wanted && r.Until <= s.logDate() {
		p.DateProof = s.proveDate(ctx, r)
		return p
	}
	if !refused || !wanted || p.cause == nil || !p.cause.Provable(r) {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, syncLimit)
	defer cancel()
	statement := record.Statement{Refusal: new(view.Refusal(r.Digest(), r.Signature, p.cause))}
	proof, failure := s.backend.ProveRecent(ctx, statement)
	carried := p.cause.Covers != 0 // Another copy would get no proof, if the books would now take it but for their note.
	if proof == nil && failure == nil && !carried && s.affords(r, nil) {
		if _, _, failure := s.backend.Submit(ctx, r); failure == nil {
			proof, _ = s.backend.ProveRecent(ctx, statement)
		}
	}
	if proof != nil {
		p.Proof = proof
		v.unsealed.Store(false)
	}
	return p
}

// proveDate returns a proof of the log's date, or nil. It takes that from a read which the sender of r could have made, or that strangers can afford.
func (s *server) proveDate(ctx context.Context, r *record.Request) *client.Proof {
	var challenge record.Challenge
	var id record.QuestionID
	rand.Read(challenge[:])
	rand.Read(id[:])
	prove := Prover.Unknown
	if !visitOf(ctx).enrolled() && !s.affordsStrangersLook() { // See [readOptions.provesUnknown].
		id, _ = record.ParseQuestionID(r.Subject) // If it names no open question, there is no proof.
		prove = Prover.Open
	}
	ctx, cancel := context.WithTimeout(ctx, syncLimit)
	defer cancel()
	prover, err := s.backend.Challenge(ctx, challenge, id)
	if err != nil {
		return nil
	}
	if proof, _ := prove(prover, ctx); proof != nil {
		return &proof.Time
	}
	return nil
}

// affordsStrangersLook allows holders a few looks while the log's date is far ahead, which none of them can bring about.
func (s *server) affordsStrangersLook() bool {
	const debt = 100 * time.Millisecond
	return time.Until(time.UnixMilli(s.logDate())) > maxSkew && s.waste.charge(strangers, debt, time.Now())
}
