// Package dossier puts an ended question's whole record in one file, which
// anyone who has the network's public key can check without a node.
//
// The seal covers the result, the result holds the digest of the encoded
// record, and all that is readable in the file follows from those bytes. So a
// file is checked by making it again from its proof and its bytes, and
// comparing. No field can be left unchecked by oversight.
package dossier

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/api/view"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

const format = "tallyhall-dossier/1"

// A Dossier is a question's result, with every round, passage and vote.
type Dossier struct {
	Format  string          `json:"format"`
	Result  client.Question `json:"result"`
	Record  *client.Record  `json:"record"`
	Encoded []byte          `json:"encoded" doc:"The bytes that the result's record_digest covers."`

	// The addresses follow from the contract, which the record only names.
	Sources map[int]string `json:"unproved_sources" doc:"Each source's address, by its index. This alone is the exporting node's word."`
}

// New makes the dossier of an encoded record. It checks nothing.
func New(proof *client.Proof, encoded []byte, sources map[int]string) (*Dossier, error) {
	var q hall.Question
	if err := record.Decode(encoded, &q); err != nil {
		return nil, fmt.Errorf("the sealed record: %w", err)
	}
	result := client.Sealed(new(q.Result(record.Hash("record", encoded))))
	result.Proof = proof
	if sources == nil {
		sources = map[int]string{}
	}
	return &Dossier{Format: format, Result: result, Record: view.Record(&q), Encoded: encoded, Sources: sources}, nil
}

// Is reports whether a file claims to be a dossier.
func Is(file []byte) bool {
	var d struct{ Format string }
	return json.Unmarshal(file, &d) == nil && d.Format == format
}

// Verify returns a file's dossier if the network sealed all of it, the sources'
// addresses aside. The file may have been respaced, but not otherwise changed.
func Verify(verifier *client.Verifier, file []byte) (*Dossier, error) {
	var claimed Dossier
	if err := json.Unmarshal(file, &claimed); err != nil {
		return nil, fmt.Errorf("%w: the file is not a dossier: %w", client.ErrBadProof, err)
	}
	if err := verifier.Result(&claimed.Result); err != nil {
		return nil, err
	}
	// Only bytes that the network vouched for are ever decoded.
	if record.Hash("record", claimed.Encoded).String() != claimed.Result.RecordDigest {
		return nil, fmt.Errorf("%w: the encoded record is not the one that was sealed", client.ErrBadProof)
	}
	sealed, err := New(claimed.Result.Proof, claimed.Encoded, claimed.Sources)
	if err != nil {
		return nil, err
	}
	again, err := json.Marshal(sealed)
	if err != nil {
		return nil, err
	}
	if err := compare(file, again); err != nil {
		return nil, fmt.Errorf("%w: %w", client.ErrBadProof, err)
	}
	return sealed, nil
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

// Story returns the record, with the sources' addresses filled in.
func (d *Dossier) Story() *client.Record {
	var q hall.Question
	_ = record.Decode(d.Encoded, &q) // New has done so once.
	story := view.Record(&q)
	view.Cite(story, d.Sources)
	return story
}
