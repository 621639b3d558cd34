// Package dossier puts an ended question's whole record in one file, which
// anyone who has the network's public key can check without a node.
//
// The seal covers the result. The result holds the digests of the encoded record
// and of its grounds, and all that is readable in the file follows from those. So
// a file is checked by making it again and comparing, and no field can be left
// unchecked by oversight. Then its draws, bars, commitments, counts and windows
// are worked out afresh, so that even the seal is not taken on trust for those.
package dossier

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/api/view"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

const format = "tallyhall-dossier/2"

// A Dossier is a question's result, with every round, passage and vote.
type Dossier struct {
	Format      string          `json:"format"`
	Result      client.Question `json:"result"`
	Record      *client.Record  `json:"record"`
	Transcripts []Transcript    `json:"transcripts,omitempty" doc:"For a payout or an appeal: the prompts and the pages behind its passages."`
	Grounds
	Seals   []client.Proof `json:"seals" doc:"Of each height that seeded one of its draws, lowest first."`
	Encoded []byte         `json:"encoded" doc:"The bytes that the result's record_digest covers."`

	EncodedHearings []byte `json:"encoded_hearings,omitempty" doc:"The hearings that those bytes name by their digests, joined."`

	older, isRecounted bool
	rules              int // under which its question ended
}

// Older reports whether a dossier that has been verified has rounds that were counted under rules that are gone, and so rest on its seal alone.
func (d *Dossier) Older() bool { return d.older }

// New makes the dossier of an ended question, from its record as it was sealed and as that decodes. It checks nothing.
func New(proof *client.Proof, q *certificate.Question, encoded []byte, c *contract.Case, grounds Grounds, seals []client.Proof) *Dossier {
	head, hearings := Cut(encoded)
	result := client.Sealed(new(view.Result(q, record.RecordDigest(head))))
	result.Proof, result.Quotes = proof, view.Quotes(q, c)
	d := &Dossier{Format: format, Result: result, Record: view.Record(q, c), Grounds: grounds, Seals: append([]client.Proof{}, seals...), Encoded: head, EncodedHearings: hearings}
	d.Transcripts = transcriptsOf(q)
	d.nameModels()
	return d
}

// Cut returns the head and the hearings of a whole record that is known to be sound.
func Cut(whole []byte) (head, hearings []byte) {
	head, _, _ = record.SplitRecord(whole)
	return head, whole[len(head):]
}

// Whole is the inverse of [Cut].
func (d *Dossier) Whole() []byte { return slices.Concat(d.Encoded, d.EncodedHearings) }

// SealsNeeded returns the heights whose seals seeded a question's draws, lowest first.
func SealsNeeded(q *certificate.Question) (heights []uint64) {
	for _, r := range q.Counted() {
		if draw := r.Hearing.Draw; draw.Seed != (record.Digest{}) {
			heights = append(heights, draw.Height)
		}
	}
	slices.Sort(heights)
	return slices.Compact(heights)
}

// Is reports whether a file claims to be a dossier.
func Is(file []byte) bool {
	var d struct{ Format string }
	return json.Unmarshal(file, &d) == nil && d.Format == format
}

// Verify returns a file's dossier if the network sealed all of it, and its result
// follows from its votes. The file may have been respaced, but not otherwise changed.
func Verify(verifier *client.Verifier, file []byte) (*Dossier, error) {
	var claimed Dossier
	if err := json.Unmarshal(file, &claimed); err != nil {
		return nil, fmt.Errorf("%w: the file is not a dossier: %w", client.ErrBadProof, err)
	}
	if err := verifier.Result(&claimed.Result); err != nil {
		return nil, err
	} else if claimed.Result.IsAmbiguous() {
		return nil, client.ErrAmbiguous
	}
	sealed, err := claimed.remake(verifier)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", client.ErrBadProof, err)
	}
	again, err := json.Marshal(sealed)
	if err != nil {
		return nil, err
	}
	if !sealed.isRecounted {
		again, _ = withoutRulings(again, sealed.rules) // It has just been encoded.
		file, err = withoutRulings(file, sealed.rules)
	}
	if err := cmp.Or(err, compare(file, again)); err != nil {
		return nil, fmt.Errorf("%w: %w", client.ErrBadProof, err)
	}
	return sealed, nil
}

// remake decodes, parses and runs only what the network has vouched for.
func (d *Dossier) remake(verifier *client.Verifier) (*Dossier, error) {
	statement, err := verifier.Statement(*d.Result.Proof)
	if err != nil {
		return nil, err
	}
	if !statement.Result.Covers(d.Whole()) {
		return nil, errors.New("the encoded record is not the one that was sealed")
	} else if err := d.Grounds.check(&statement); err != nil {
		return nil, err
	}
	q, rules, checkable, err := decode(d.Whole())
	if err != nil {
		return nil, errors.New("the record that was sealed is of a version that this program does not know")
	}
	asked, err := d.CaseOf(q)
	if err != nil {
		return nil, fmt.Errorf("the question does not fit its template: %w", err)
	}
	seeds, err := d.seeds(verifier, SealsNeeded(q))
	if err != nil {
		return nil, err
	}
	seed := func(height uint64) (record.Digest, bool) { return seeds[height], seeds[height] != record.Digest{} }
	isRecounted, err := check(d.Whole(), q, rules, checkable, certificate.Context{Case: asked, Roster: d.RosterOf, Seal: seed})
	if err != nil {
		return nil, fmt.Errorf("the network sealed a record that breaks its own rules: %w", err)
	}
	sealed := New(d.Result.Proof, q, d.Whole(), asked, d.Grounds, d.Seals)
	for _, t := range d.Transcripts {
		if t.Shown != nil && !sealed.Add(t.Shown) {
			return nil, fmt.Errorf("the transcript %.32s is not what a seat gave", t.Digest)
		}
	}
	sealed.rules, sealed.isRecounted = rules, isRecounted
	sealed.older = !isRecounted || slices.ContainsFunc(q.Rounds, func(r certificate.Round) bool { return r.Carried })
	return sealed, nil
}

func (d *Dossier) seeds(verifier *client.Verifier, heights []uint64) (map[uint64]record.Digest, error) {
	if !slices.EqualFunc(d.Seals, heights, func(p client.Proof, height uint64) bool { return p.Height == height }) {
		return nil, fmt.Errorf("its draws need the seals of the heights %v", heights)
	}
	seeds := map[uint64]record.Digest{}
	for _, proof := range d.Seals {
		if _, err := verifier.Statement(proof); err != nil {
			return nil, fmt.Errorf("the seal of height %d: %w", proof.Height, err)
		}
		seeds[proof.Height] = seal.Signature(proof.Signature).Seed()
	}
	return seeds, nil
}

// compare goes token by token, which leaves no room for an added key, or for a
// repeated one that two parsers would read differently.
func compare(file, sealed []byte) error {
	says, should := json.NewDecoder(bytes.NewReader(file)), json.NewDecoder(bytes.NewReader(sealed))
	says.UseNumber()
	should.UseNumber()
	for {
		got, err := says.Token()
		want, _ := should.Token()
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case got != want:
			line := 1 + bytes.Count(file[:says.InputOffset()], []byte("\n"))
			return fmt.Errorf("line %d says %.80q where the sealed record says %.80q", line, fmt.Sprint(got), fmt.Sprint(want))
		}
	}
}
