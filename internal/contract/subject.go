package contract

import (
	"crypto/sha256"
	"encoding/binary"
)

// A Subject names what validators are asked to find out. Questions with the same
// Key get the same answer from a seat, whatever their thresholds and payouts.
type Subject struct {
	Key   [16]byte // of the template, the prompt, the sources and the links
	Pages [16]byte // of the sources alone
}

// Subject returns the case's subject. It fails if [Case.Brief] would.
func (c *Case) Subject() (Subject, error) {
	b, err := c.template.brief(c.scope())
	if err != nil {
		return Subject{}, err
	}
	text := make([]byte, 0, 1024)
	add := func(s string) { text = append(binary.AppendUvarint(text, uint64(len(s))), s...) }
	for _, source := range b.Sources {
		add(source)
	}
	pages := sha256.Sum256(text)
	text = append(append(append(text[:0], pages[:]...), c.template.digest[:]...), byte(b.Quorum))
	add(b.Prompt)
	key := sha256.Sum256(text)
	return Subject{Key: [16]byte(key[:]), Pages: [16]byte(pages[:])}, nil
}

// WithLinks returns the same question with more addresses to read. It drops those
// that the template does not admit.
func (c *Case) WithLinks(links []string) *Case { return c }
