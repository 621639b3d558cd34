package check

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
	"sync"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/api/dossier"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// A Fetcher gets records from running nodes, as files that tallyhall export would write.
// It is safe for concurrent use.
type Fetcher struct {
	Nodes *client.Client // if it has the network's key, every whole file is also verified as tallyhall verify would

	// Lean is for a checker that knows the policies and the validators. A whole file is then
	// fetched only for a seal that has not been seen, and other records come with just their seals.
	Lean bool

	seals sync.Map // by height
}

// Fetch returns a question's file. That of one which is still open has only its Record.
func (f *Fetcher) Fetch(ctx context.Context, id string) (*dossier.Dossier, error) {
	return f.FetchWith(ctx, f.Nodes, id)
}

// FetchWith is [Fetcher.Fetch] with another application's client.
func (f *Fetcher) FetchWith(ctx context.Context, nodes *client.Client, id string) (*dossier.Dossier, error) {
	r, err := nodes.RecordWithBytes(ctx, id)
	if err != nil {
		return nil, err
	}
	d := &dossier.Dossier{Record: r, Encoded: r.Encoded, EncodedHearings: r.EncodedHearings}
	r.Encoded, r.EncodedHearings = nil, nil
	if !r.Status.Ended() || f.Lean && f.addSeals(d) {
		return d, nil
	}
	file, err := nodes.Export(ctx, id, func(verifier *client.Verifier, file []byte) (err error) {
		if verifier != nil {
			_, err = dossier.Verify(verifier, file)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	d = new(dossier.Dossier)
	err = json.Unmarshal(file, d)
	for _, proof := range d.Seals {
		f.seals.Store(proof.Height, client.Proof{Height: proof.Height, Signature: proof.Signature})
	}
	return d, err
}

// addSeals reports whether all that a record's draws need have been seen.
func (f *Fetcher) addSeals(d *dossier.Dossier) bool {
	for _, round := range d.Record.Rounds {
		proof, seen := f.seals.Load(round.Draw.Height)
		if !seen {
			return false
		}
		d.Seals = append(d.Seals, proof.(client.Proof))
	}
	return true
}

// Served takes a record as a [Fetcher] returns it, and returns the certificate in it.
// That of a question which is still open has only its status and its position.
func (c *Checker) Served(d *dossier.Dossier) *certificate.Question {
	r, q := d.Record, new(certificate.Question)
	if r == nil {
		r = new(client.Record)
	}
	var err error
	if r.Status == client.Pending || r.Status == client.Accepted {
		copy(q.ID[:], unhex(r.ID))
		q.Contract, q.Position, q.Accepted.Height = r.Contract, r.Position, r.Accepted.Height
		q.Status = certificate.Status(oneIf(r.Status == client.Accepted))
	} else {
		q, err = certificate.Decode(d.Whole())
	}
	if err != nil || q.ID.String() != r.ID || q.Status.String() != string(r.Status) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.verdict.add(Verifies, "question "+r.ID, fmt.Sprintf("its record does not come with its own sealed bytes: %v", err))
		return new(certificate.Question)
	}
	grounds := Grounds{Case: d.CaseOf, Roster: d.RosterOf}
	if c.setup.Grounds.Case != nil {
		grounds = c.setup.Grounds
	}
	c.record(q, grounds, func(height uint64) (record.Digest, bool) {
		i := slices.IndexFunc(d.Seals, func(p client.Proof) bool { return p.Height == height && len(p.Signature) == len(seal.Signature{}) })
		if i < 0 {
			return record.Digest{}, false
		}
		return seal.Signature(d.Seals[i].Signature).Seed(), true
	})
	return q
}

// unhex returns nothing for bad input, which then fails to match.
func unhex(text string) []byte {
	raw, _ := hex.DecodeString(text)
	return raw
}
