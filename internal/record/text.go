package record

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"
)

// SaltSize is the length of a text's salt.
const SaltSize = 16

// maxCharacters is the most in a text. The log has only a hash, so it would take a longer one that the API had refused.
const maxCharacters = MaxText / utf8.UTFMax

// A Text is a party's own words: a statement beside a question, or the reason
// for an appeal. People read it, and no model does. Only its hash is on the log.
type Text struct {
	_     struct{} `cbor:",toarray"`
	Salt  []byte
	Words string
}

// NewText salts the words that go with r. The salt follows from the signer's
// secret, so that sending them again, to any node, makes the same request.
func NewText(words string, r *Request, key ed25519.PrivateKey) Text {
	if words == "" {
		return Text{}
	}
	salt := Hash("salt", key.Seed(), []byte{byte(r.Kind)}, []byte(r.Key), []byte(r.Subject))
	return Text{Salt: salt[:SaltSize], Words: words}
}

// Hash is what [Request.Text] holds: nil if there are no words.
func (t Text) Hash() []byte {
	if t.Words == "" {
		return nil
	}
	hash := TextHash(t.Salt, t.Words)
	return hash[:]
}

// Check reports whether the text is within its bounds.
func (t Text) Check() error {
	switch {
	case utf8.RuneCountInString(t.Words) > maxCharacters || !utf8.ValidString(t.Words):
		return fmt.Errorf("send at most %d characters of UTF-8", maxCharacters)
	case t.Words != "" && len(t.Salt) != SaltSize:
		return fmt.Errorf("a signed request must send its salt too: %d random bytes, in hexadecimal", SaltSize)
	}
	return nil
}

// LiftStatement takes the member "statement" out of a compact JSON object, and
// leaves the other members byte for byte as they were.
func LiftStatement(args []byte) (rest []byte, statement string, err error) {
	if !bytes.Contains(args, []byte(`"statement"`)) && !bytes.Contains(args, []byte(`\u`)) {
		return args, "", nil
	}
	decoder := json.NewDecoder(bytes.NewReader(args))
	if opening, _ := decoder.Token(); opening != json.Delim('{') {
		return args, "", nil
	}
	var kept [][]byte
	var isLifted bool
	for decoder.More() {
		from := decoder.InputOffset()
		name, nameErr := decoder.Token()
		var value json.RawMessage
		if err := errors.Join(nameErr, decoder.Decode(&value)); err != nil {
			return nil, "", err
		}
		if name != "statement" {
			kept = append(kept, bytes.TrimPrefix(args[from:decoder.InputOffset()], []byte(",")))
			continue
		} else if isLifted {
			return nil, "", errors.New("it is given twice")
		} else if !utf8.Valid(value) || json.Unmarshal(value, &statement) != nil {
			return nil, "", errors.New("a statement is a string, in UTF-8")
		}
		isLifted = true
	}
	return slices.Concat([]byte("{"), bytes.Join(kept, []byte(",")), []byte("}")), statement, nil
}
