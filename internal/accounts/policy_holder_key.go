package accounts

import (
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"

	"github.com/tallyhall/tallyhall/internal/record"
)

// A move may give a policy's holder another key, and then does nothing else. That takes the consents that replacing
// the terms of earlier incidents does. So neither the payer nor whoever has stolen the old key can do it alone.

const notAHolderKey = "send an Ed25519 public key, in hexadecimal"

func (v *requestState) parseHolder(text string) (key ed25519.PublicKey, ok bool) {
	v.work += signatureWork
	key, err := hex.DecodeString(text)
	return key, err == nil && record.SoundKey(key)
}

func (c *Contract) holderRow() []byte { return append(holderSection.key(string(c.Holder)), c.ID...) }

func (b *Books) planNewHolderKey(v *requestState, c *Contract, m *moving) (*edit, *Refusal) {
	key, ok := v.parseHolder(m.Holder)
	m.Holder = hex.EncodeToString(key)
	e, oldRow := b.newEdit(c), c.holderRow()
	switch {
	case !ok:
		return nil, refusal(Invalid, "holder", notAHolderKey)
	case c.Holder == nil:
		return nil, refusal(Conflict, "holder", "the policy has no holder, and no party can be added")
	case v.App != c.Owner:
	case c.Holder.Equal(key):
		e.work = func() *Refusal {
			if e.label == "" || c.proposedMove().Holder != "" { // A filter that is run again leaves proposed terms alone.
				c.Proposal = nil
			}
			return nil
		}
		return e, nil
	}
	if refused := v.mayAddReader(); refused != nil {
		return nil, refused
	}
	isAgreed, refused := e.agree(v.App, m, "it gives the holder another key")
	if isAgreed {
		c.Holder = key
		e.store = func() {
			b.host.Shelf.Delete(oldRow)
			b.indexHolder(c)
			b.store(c)
		}
	}
	return e, refused
}

// proposedMove returns the one that waits for consent. It is zero if none does.
func (c *Contract) proposedMove() (proposed record.MoveBody) {
	if c.Proposal != nil {
		_ = json.Unmarshal(c.Proposal.Move, &proposed) // The books have spelled it.
	}
	return proposed
}

func (b *Books) indexHolder(c *Contract) {
	if c.Holder != nil {
		b.host.Shelf.Put(c.holderRow(), []byte{1})
	}
}
