package replica

import (
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// Newest proves the highest sealed height, for a peer to hold against its own
// history. It returns nil if there is none.
func (r *Replica) Newest() (*seal.Proof, error) {
	height, err := r.store.LastSealed()
	if err != nil || height == 0 {
		return nil, err
	}
	return r.proveLink(height)
}

// Contradict returns the evidence, if these proofs from elsewhere contradict each
// other or this replica's history. It can say nothing of heights that it has not reached.
func (r *Replica) Contradict(proofs ...seal.Proof) (*seal.Fork, error) {
	for i, theirs := range proofs {
		for _, earlier := range proofs[:i] {
			if fork := (seal.Fork{One: earlier, Other: theirs}); r.verifier.Forked(fork) {
				return &fork, nil
			}
		}
		height, err := r.store.ForClients().NextSealed(theirs.Height)
		if err != nil {
			return nil, err
		} else if height == 0 {
			continue
		}
		ours, err := r.proveLink(height)
		if err != nil {
			return nil, err
		}
		if fork := (seal.Fork{One: *ours, Other: theirs}); r.verifier.Forked(fork) {
			return &fork, nil
		}
	}
	return nil, nil
}

// proveLink proves which sealed height came before this one.
func (r *Replica) proveLink(height uint64) (*seal.Proof, error) {
	from := r.store.ForClients()
	link, _, err := sealedBefore(from, height)
	if err != nil {
		return nil, err
	}
	return r.prove(from, height, 0, record.Encode(record.Statement{Link: &link}))
}

// IsGenuine reports whether the network has sealed a proof.
func (r *Replica) IsGenuine(proof seal.Proof) bool {
	_, err := r.verifier.Verify(proof)
	return err == nil
}
