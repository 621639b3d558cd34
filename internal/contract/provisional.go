package contract

import (
	"crypto/sha256"
	"slices"
)

// A Provisional is an answer whose ruling notes [AtLeast], with what it was an answer to.
// The note is part of the ruling, or a liar could close the policy by proposing one figure from within honest bounds.
type Provisional struct {
	_        struct{} `cbor:",toarray"`
	Question [32]byte // a digest of the params and the args
	Answer   []byte
}

// Provisional returns an answer to this question, with its ruling's terms, in a form that can be kept.
func (c *Case) Provisional(ruling Ruling, a Answer) Provisional {
	return Provisional{Question: c.digest(ruling), Answer: c.Resolve(a).JSON()}
}

func (c *Case) digest(ruling Ruling) [32]byte {
	return sha256.Sum256(c.args.appendSome(c.Terms(ruling.Terms).params.appendSome(nil, allFields), allFields))
}

// Refines reports whether an answer differs from a provisional one only in the numbers that were bounds, as far as any
// expression or the beginning can tell. So a second winner, a raised payout, a changed result and mere silence refine nothing.
func (c *Case) Refines(first Provisional, ruling Ruling, a Answer) bool {
	t := c.template
	before, err := t.ParseResult(first.Answer)
	if err != nil || first.Question != c.digest(ruling) {
		return false
	}
	before, a, ok := t.conclusive(before, c.Resolve(a))
	if !ok || c.pastDeadline() && a.body.packed == t.lapsed.body.packed {
		return false
	}
	for i := range t.rules {
		r, was := &t.rules[i], before.body.checked.values[i]
		read := slices.ContainsFunc(t.readers(), func(p *program) bool { return p.reads("answer", r.field.name) })
		if isInterval(was) || !read && i != t.began {
			continue
		}
		if agree, _ := r.agrees(c, was, a.body.checked.values[i]); !agree {
			return false
		}
	}
	return true
}
