package client

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// ErrBadProof means that a reply claims something that the network did not seal.
var ErrBadProof = errors.New("not proved")

// A Proof shows that a majority of the validators vouched for a statement: it
// is a Merkle path to a root, and their joint signature of that root.
type Proof = seal.Proof

// A Receipt proves that the network took a request. For a question or an appeal
// it spells the request out, so that it speaks for itself.
type Receipt struct {
	Request string `json:"request" doc:"The digest of the request."`
	Kind    string `json:"kind" doc:"ask, appeal, publish, create and so on."`
	App     string `json:"app"`

	Key      string   `json:"key,omitempty"`
	Subject  string   `json:"subject,omitempty" doc:"The contract asked, or the question appealed."`
	Body     string   `json:"body,omitempty" doc:"The arguments, as they were signed."`
	Metadata string   `json:"metadata,omitempty" doc:"As it was signed."`
	Links    []string `json:"links,omitempty"`
	TextHash string   `json:"text_hash,omitempty" doc:"The salted hash of the statement or the reason."`

	Template string `json:"template,omitempty" doc:"The template that was published, or that applies."`
	Terms    string `json:"terms,omitempty" doc:"The digest of its source, and for a question of the contract's parameters too."`
	Proof    Proof  `json:"proof"`
}

// ReceiptFor shows the proof that r was taken.
func ReceiptFor(r *record.Request, proof Proof) *Receipt {
	receipt := &Receipt{Request: r.Digest().String(), Kind: r.Kind.String(), App: r.App, Proof: proof}
	if r.Kind == record.Ask || r.Kind == record.Appeal {
		receipt.Key, receipt.Subject, receipt.Body = r.Key, r.Subject, string(r.Body)
		receipt.Metadata, receipt.Links, receipt.TextHash = string(r.Metadata), r.Links, hex.EncodeToString(r.Text)
	}
	if sealed := receipt.sealed(); sealed.Bound != nil {
		receipt.Template, receipt.Terms = sealed.Bound.Template, sealed.Bound.Terms.String()
	}
	return receipt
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

// Statement returns whatever a proof proves.
func (v *Verifier) Statement(proof Proof) (record.Statement, error) {
	statement, err := v.seals.Verify(proof)
	if err != nil {
		err = fmt.Errorf("%w: %w", ErrBadProof, err)
	}
	return statement, err
}

// Result checks every field of an ended question against its proof, the
// receipt aside. Its JSON may have been reformatted, but not changed. If it has no
// Outcome, as in a file that an earlier release saved, it is given the proved one. So it is with Quotes.
// The args of a one-off question that has two meanings are replaced: see [AmbiguousArg].
func (v *Verifier) Result(q *Question) error {
	_, err := v.result(q)
	return err
}

func (v *Verifier) result(q *Question) (*record.Statement, error) {
	if q.Proof == nil {
		return nil, fmt.Errorf("%w: the question has no proof", ErrBadProof)
	}
	statement, err := v.Statement(*q.Proof)
	if err != nil {
		return nil, err
	} else if statement.Result == nil {
		return nil, fmt.Errorf("%w: the proof is not of a result", ErrBadProof)
	}
	sealed := Sealed(statement.Result)
	sealed.Proof, sealed.Receipt, sealed.Quotes = q.Proof, q.Receipt, statement.Quotes
	q.withholdAmbiguous(&sealed)
	if q.Quotes == nil {
		q.Quotes = sealed.Quotes
	}
	if q.Outcome == "" {
		q.Outcome = sealed.Outcome
	}
	return &statement, sameFields(q, &sealed)
}

// sameFields walks two structs, so that no field is left unchecked by oversight.
func sameFields[T any](said, sealed *T) error {
	a, b := reflect.ValueOf(said).Elem(), reflect.ValueOf(sealed).Elem()
	for i := range a.NumField() {
		var same bool
		switch field := a.Field(i).Addr().Interface().(type) {
		case *json.RawMessage:
			same = sameJSON(*field, b.Field(i).Bytes())
		case *time.Time:
			same = field.Equal(b.Field(i).Interface().(time.Time))
		case *[]string:
			same = slices.Equal(*field, b.Field(i).Interface().([]string))
		case *[]Quote:
			same = slices.Equal(*field, b.Field(i).Interface().([]Quote))
		case **Windows:
			same = (*field).equal(b.Field(i).Interface().(*Windows))
		case *Proof:
			same = true // It is what the other was made from.
		default:
			same = a.Field(i).Equal(b.Field(i))
		}
		if !same {
			name, _, _ := strings.Cut(a.Type().Field(i).Tag.Get("json"), ",")
			return fmt.Errorf("%w: %s is not what the network sealed", ErrBadProof, name)
		}
	}
	return nil
}

// Entry checks an ended question as Result does, and its Seq too.
func (v *Verifier) Entry(e *Entry) error {
	statement, err := v.result(&e.Question)
	if err == nil && statement.Seq != e.Seq {
		return fmt.Errorf("%w: seq is not what the network sealed", ErrBadProof)
	}
	return err
}

// Receipt checks that the network took the request that r describes.
func (v *Verifier) Receipt(r *Receipt) error {
	statement, err := v.Statement(r.Proof)
	if err != nil {
		return err
	}
	if statement.Receipt == nil || statement.Receipt.String() != r.Request {
		return fmt.Errorf("%w: the proof is not of this receipt", ErrBadProof)
	}
	if isAmbiguous(r.Subject, []byte(r.Body)) && r.Kind == record.Ask.String() {
		return ErrAmbiguous
	}
	described := record.Request{App: r.App, Key: r.Key, Subject: r.Subject, Body: []byte(r.Body), Metadata: []byte(r.Metadata), Links: r.Links}
	described.Kind = map[string]record.Kind{"ask": record.Ask, "appeal": record.Appeal}[r.Kind]
	described.Text, _ = hex.DecodeString(r.TextHash) // If it is not hexadecimal, the digest differs.
	sealed := ReceiptFor(&described, r.Proof)
	if described.Kind == 0 { // The receipt spells nothing out, so only its holder can tell what it is for.
		sealed.Request, sealed.Kind = r.Request, r.Kind
	}
	return sameFields(r, sealed)
}

// Acknowledgement checks that q's receipt holds, and is for asking or
// appealing q. It says nothing about q's status or answer.
func (v *Verifier) Acknowledgement(q *Question) error {
	r := q.Receipt
	if r == nil {
		return fmt.Errorf("%w: the question has no receipt", ErrBadProof)
	}
	asks := r.Kind == record.Ask.String() && q.ID == QuestionID(r.App, r.Key) && q.Contract == r.Subject && q.Request == r.Request &&
		q.App == r.App && q.Key == r.Key && sameJSON(q.Args, []byte(r.Body)) && sameJSON(q.Metadata, []byte(r.Metadata)) &&
		slices.Equal(q.Links, r.Links) && q.StatementHash == r.TextHash
	appeals := r.Kind == record.Appeal.String() && q.ID == r.Subject
	if !asks && !appeals {
		return fmt.Errorf("%w: the receipt is for another question", ErrBadProof)
	}
	if err := v.Receipt(r); err != nil {
		return err
	}
	if cmp.Or(r.sealed().Owner, q.Owner) != q.Owner || cmp.Or(r.Template, q.Template) != q.Template {
		return fmt.Errorf("%w: the receipt is for another owner or template", ErrBadProof)
	}
	return nil
}

// sealed returns what a receipt's proof says, without checking it.
func (r *Receipt) sealed() (statement record.Statement) {
	_ = record.Decode(r.Proof.Statement, &statement) // What cannot be read says nothing.
	return statement
}

// Template checks that t's receipt holds, and binds its name to its owner and its source.
func (v *Verifier) Template(t *Template) error {
	if err := t.checkBinding(); err != nil {
		return err
	}
	return v.Receipt(t.Receipt)
}

func (t *Template) checkBinding() error {
	published := record.Request{Kind: record.Publish, App: t.Owner, Body: []byte(t.Source)}
	if r := t.Receipt; r == nil || r.Request != published.Digest().String() || t.Name != r.Template || r.Terms != record.TemplateDigest([]byte(t.Source)).String() {
		return fmt.Errorf("%w: there is no receipt for this template", ErrBadProof)
	}
	return nil
}

// CheckOpen makes sure that q is pending or accepted, and claims nothing that only a result has.
func (q *Question) CheckOpen() error {
	switch {
	case q.Status != Pending && q.Status != Accepted:
		return fmt.Errorf("%w: unknown status %q", ErrBadProof, q.Status)
	case q.Paid != 0 || q.Proof != nil || q.Outcome != "":
		return fmt.Errorf("%w: a question that is %s has no outcome, payment or proof", ErrBadProof, q.Status)
	}
	return nil
}

// TermsDigest returns what [Question.Terms] is on a contract that was made from
// this template's source, with these parameters.
func TermsDigest(source []byte, params json.RawMessage) string {
	signed, _ := json.Marshal(params) // as Create sends them
	return record.TermsDigest(record.TemplateDigest(source), signed).String()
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
