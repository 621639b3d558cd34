package check

import (
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Served takes a record as a node serves it, and returns the certificate in it.
// That of a question which is still open has only its status and its position.
func (c *Checker) Served(r *client.Record) *certificate.Question {
	q := &certificate.Question{Contract: r.Contract, Position: r.Position}
	copy(q.ID[:], unhex(r.ID))
	if !r.Status.Ended() {
		q.Status = certificate.Status(slices.Index([]client.Status{client.Pending, client.Accepted}, r.Status))
		q.Accepted.Height = r.Accepted.Height
	} else if err := record.Decode(r.Encoded, q); err != nil || q.ID.String() != r.ID || q.Status.String() != string(r.Status) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.verdict.add(Verifies, "question "+r.ID, fmt.Sprintf("its record does not come with its own sealed bytes: %v", err))
		return new(certificate.Question)
	}
	c.Record(q, c.sealsIn(r))
	return q
}

func (c *Checker) sealsIn(*client.Record) Seals {
	return func(uint64) (record.Digest, bool) { return record.Digest{}, false }
}

// unhex returns nothing for bad input, which then fails to match.
func unhex(text string) []byte {
	raw, _ := hex.DecodeString(text)
	return raw
}
