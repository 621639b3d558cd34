package epoch

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/strictjson"
)

// MaxDocument bounds a document, so that it fits in an entry of the log. One
// for 400 validators takes about a fifth of it.
const MaxDocument = 1 << 20

// maxTries is how many signatures are tried in one validator's name, which
// bounds what a hoax can cost.
const maxTries = 2

// ErrUnknownRules means that an epoch is of a version that this program cannot
// follow. A node that finds one on the log must stop.
var ErrUnknownRules = errors.New("this program does not know its rules")

// A Document is an epoch with its signatures, as a file. The envelope is the
// same under all rules, so that an old program can tell a true upgrade from a hoax.
type Document struct {
	Epoch      json.RawMessage `json:"epoch"`
	Signatures []Signature     `json:"signatures"`
}

// A Signature is one validator's consent. One whose keys are being replaced may
// give two: with the old key for the old set, and with the new for the new.
type Signature struct {
	By        record.Validator `json:"by"`
	Signature []byte           `json:"signature"`
}

// Document returns e with no signatures yet.
func (e *Epoch) Document() *Document {
	body, err := json.Marshal(e)
	if err != nil {
		panic(fmt.Sprintf("epoch: every epoch must encode: %v", err))
	}
	return &Document{Epoch: body}
}

// Digest is what validators sign. White space does not change it.
func (d *Document) Digest() record.Digest {
	var body bytes.Buffer
	json.Compact(&body, d.Epoch) // what is not JSON stays empty, which nobody signs
	return record.Hash("epoch", body.Bytes())
}

// Sign returns a validator's consent, for Signatures.
func (d *Document) Sign(by record.Validator, key ed25519.PrivateKey) Signature {
	digest := d.Digest()
	return Signature{by, ed25519.Sign(key, digest[:])}
}

// Encode returns the document's file.
func (d *Document) Encode() []byte {
	file, err := json.Marshal(d)
	if err != nil {
		panic(fmt.Sprintf("epoch: a document must hold JSON: %v", err))
	}
	return file
}

// Read returns the epoch in the file of a document, and checks no signature.
func Read(file []byte) (*Epoch, error) {
	e, _, err := read(file)
	if err != nil {
		return nil, err
	}
	return e, nil
}

// Trim returns a document's file without what whoever relayed it may have added:
// white space, repeated fields, and signatures that could not count. It changes
// neither the epoch nor who has signed it. A file that cannot be read is returned as it is.
func Trim(file []byte) []byte {
	var d Document
	e, err := Read(file)
	if err != nil || json.Unmarshal(file, &d) != nil {
		return file
	}
	tries := map[record.Validator]int{}
	d.Signatures = slices.DeleteFunc(d.Signatures, func(s Signature) bool {
		tries[s.By]++
		return tries[s.By] > maxTries || int(s.By) >= len(e.Validators) || len(s.Signature) != ed25519.SignatureSize
	})
	return d.Encode()
}

// read returns, even with [ErrUnknownRules], the fields that all rules have in
// common. They are enough to tell who has signed.
func read(file []byte) (*Epoch, []Signature, error) {
	var d Document
	var common struct {
		Version    int
		Number     uint64
		Previous   string
		Validators []Validator
	}
	if len(file) > MaxDocument {
		return nil, nil, fmt.Errorf("an epoch's document has at most %d bytes, not %d", MaxDocument, len(file))
	} else if err := cmp.Or(strictjson.UnmarshalKnown(file, &d), json.Unmarshal(d.Epoch, &common)); err != nil {
		return nil, nil, fmt.Errorf("not an epoch's document: %w", err)
	}
	e := &Epoch{Digest: d.Digest()}
	if unknown := CheckVersion(common.Version); unknown != nil {
		e.Version, e.Number, e.Previous, e.Validators = common.Version, common.Number, common.Previous, common.Validators
		return e, d.Signatures, fmt.Errorf("epoch %d: %w", e.Number, unknown)
	} else if err := strictjson.Unmarshal(d.Epoch, e); err != nil {
		return nil, nil, fmt.Errorf("not an epoch's document: %w", err)
	}
	return e, d.Signatures, nil
}

// Next checks the file of a document, and returns the epoch after e that it
// holds. It gives [ErrUnknownRules] only if both sets have signed.
func (e *Epoch) Next(file []byte) (*Epoch, error) {
	next, signatures, unknown := read(file)
	if next == nil {
		return nil, unknown
	}
	err := e.precedes(next)
	if err == nil && unknown == nil {
		err = e.Allows(next)
	}
	if err == nil {
		err = e.signed(next.Digest, signatures, "old")
	}
	if err == nil {
		err = next.signed(next.Digest, signatures, "new")
	}
	if err == nil && unknown == nil {
		err = next.canSeal()
	}
	if err != nil {
		return nil, fmt.Errorf("epoch %d is refused: %w", next.Number, err)
	}
	if unknown != nil {
		return nil, unknown
	}
	return next, nil
}

// canSeal refuses shares that would stop every node at the epoch's first block,
// and again at each replay. It is slow, and so comes after the signatures.
func (e *Epoch) canSeal() error {
	for _, v := range e.Members() {
		if err := e.Seal.Members[v].Check(); err != nil {
			return fmt.Errorf("the share of validator %d: %w", v, err)
		}
	}
	return nil
}

// signed checks that a supermajority of e signed.
func (e *Epoch) signed(digest record.Digest, signatures []Signature, set string) error {
	need := e.Supermajority()
	tries, signers := map[record.Validator]int{}, map[record.Validator]bool{}
	for _, s := range signatures {
		if tries[s.By]++; tries[s.By] > maxTries || signers[s.By] || !e.Has(s.By) {
			continue
		}
		if record.Signed(e.Validators[s.By].Key, digest, s.Signature) {
			signers[s.By] = true
		}
		if len(signers) == need {
			return nil
		}
	}
	return fmt.Errorf("%d of the %d %s validators have signed it, and it needs %d", len(signers), e.Size(), set, need)
}

// A Chain is a network's epochs, from the genesis on.
type Chain []*Epoch

// Last returns the newest epoch.
func (c Chain) Last() *Epoch { return c[len(c)-1] }

// Extend checks the documents that follow c, and returns a longer copy of it.
func (c Chain) Extend(files ...[]byte) (Chain, error) {
	c = c[:len(c):len(c)]
	for _, file := range files {
		next, err := c.Last().Next(file)
		if err != nil {
			return nil, err
		}
		c = append(c, next)
	}
	return c, nil
}
