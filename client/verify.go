package client

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// ErrBadProof means that a reply claims something that the network did not seal.
var ErrBadProof = errors.New("not proved")

// A Proof shows that a majority of the validators vouched for a statement: it
// is a Merkle path to a root, and their joint signature of that root.
type Proof = seal.Proof

// A Receipt proves that the network took a request. Key, Subject and Body are
// given for questions and appeals, so that a receipt speaks for itself.
type Receipt struct {
	Request string `json:"request" doc:"The digest of the request."`
	Kind    string `json:"kind" enum:"ask,appeal,publish,create,enrol"`
	App     string `json:"app"`
	Key     string `json:"key,omitempty"`
	Subject string `json:"subject,omitempty" doc:"The contract asked, or the question appealed."`
	Body    string `json:"body,omitempty" doc:"The arguments, or the reason."`
	Proof   Proof  `json:"proof"`
}

// An Acknowledgement is the reply to a write that has nothing else to show.
type Acknowledgement struct {
	Receipt *Receipt `json:"receipt"`
}

// A Verifier checks proofs offline, and notices a [Fork] among recent ones. It is safe for concurrent use.
type Verifier struct{ seals *seal.Witness }

// NewVerifier takes a network's id and public key, in hexadecimal.
func NewVerifier(network, publicKey string) (*Verifier, error) {
	id, err := parseNetwork(network)
	if err != nil {
		return nil, err
	}
	var key seal.PublicKey
	if err := key.UnmarshalText([]byte(publicKey)); err != nil {
		return nil, fmt.Errorf("client: the network's public key: %w", err)
	}
	seals, err := seal.NewVerifier(id, key)
	if err != nil {
		return nil, fmt.Errorf("client: the network's public key: %w", err)
	}
	return &Verifier{seal.NewWitness(seals)}, nil
}

// Result checks every field of an ended question against its proof, the
// receipt aside. The answer may have been reformatted, but not changed.
func (v *Verifier) Result(q *Question) error {
	if q.Proof == nil {
		return fmt.Errorf("%w: the question has no proof", ErrBadProof)
	}
	statement, err := v.seals.Verify(*q.Proof)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrBadProof, err)
	}
	sealed := statement.Result
	if sealed == nil {
		return fmt.Errorf("%w: the proof is not of a result", ErrBadProof)
	}
	status := Undetermined
	if sealed.Final {
		status = Final
	}
	for _, field := range []struct {
		name string
		same bool
	}{
		{"id", q.ID == sealed.Question.String()},
		{"contract", q.Contract == sealed.Contract},
		{"request", q.Request == sealed.Request.String()},
		{"status", q.Status == status},
		{"rounds", q.Rounds == sealed.Rounds},
		{"position", q.Position == sealed.Position},
		{"answer", sameJSON(q.Answer, sealed.Answer)},
		{"award", q.Award == sealed.Award},
		{"paid", q.Paid == sealed.Paid},
		{"reason", q.Reason == sealed.Reason},
		{"record_digest", q.RecordDigest == sealed.Record.String()},
		{"disputed", !q.Disputed},
		{"appealable", !q.Appealable},
		{"appeals_heard", q.AppealsHeard == 0},
		{"overturns", q.Overturns == 0},
		{"waits_behind", q.WaitsBehind == nil},
	} {
		if !field.same {
			return fmt.Errorf("%w: %s is not what the network sealed", ErrBadProof, field.name)
		}
	}
	return nil
}

// Entry checks an ended question as Result does, and its Seq too.
func (v *Verifier) Entry(e *Entry) error {
	if err := v.Result(&e.Question); err != nil {
		return err
	}
	var sealed record.Statement
	if record.Decode(e.Question.Proof.Statement, &sealed) != nil || sealed.Seq != e.Seq {
		return fmt.Errorf("%w: seq is not what the network sealed", ErrBadProof)
	}
	return nil
}

// Receipt checks that the network took the request that r describes.
func (v *Verifier) Receipt(r *Receipt) error {
	statement, err := v.seals.Verify(r.Proof)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrBadProof, err)
	}
	if statement.Receipt == nil || statement.Receipt.String() != r.Request {
		return fmt.Errorf("%w: the proof is not of this receipt", ErrBadProof)
	}
	for _, kind := range []record.Kind{record.Ask, record.Appeal} {
		if r.Kind == kind.String() {
			described := record.Request{Kind: kind, App: r.App, Key: r.Key, Subject: r.Subject, Body: []byte(r.Body)}
			if described.Digest() != *statement.Receipt {
				return fmt.Errorf("%w: the receipt describes another request", ErrBadProof)
			}
			return nil
		}
	}
	if r.Key != "" || r.Subject != "" || r.Body != "" {
		return fmt.Errorf("%w: a receipt of kind %q describes no request", ErrBadProof, r.Kind)
	}
	return nil
}

// Acknowledgement checks that q's receipt holds, and is for asking or
// appealing q. It says nothing about q's status or answer.
func (v *Verifier) Acknowledgement(q *Question) error {
	r := q.Receipt
	if r == nil {
		return fmt.Errorf("%w: the question has no receipt", ErrBadProof)
	}
	asks := r.Kind == record.Ask.String() && q.ID == QuestionID(r.App, r.Key) && q.Contract == r.Subject && q.Request == r.Request
	appeals := r.Kind == record.Appeal.String() && q.ID == r.Subject
	if !asks && !appeals {
		return fmt.Errorf("%w: the receipt is for another question", ErrBadProof)
	}
	return v.Receipt(r)
}

func recordDigest(encoded []byte) string { return record.Hash("record", encoded).String() }

// sameJSON forgives spacing and escapes, and nothing else. Comparing tokens
// rather than values leaves no room for a repeated key that two parsers would
// read differently.
func sameJSON(a, b []byte) bool {
	if bytes.Equal(a, b) {
		return true
	}
	return json.Valid(a) && json.Valid(b) && reflect.DeepEqual(tokens(a), tokens(b))
}

func tokens(data []byte) (all []json.Token) {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	for {
		token, err := decoder.Token()
		if err != nil {
			return all
		}
		all = append(all, token)
	}
}
