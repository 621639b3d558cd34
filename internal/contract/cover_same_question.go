package contract

import (
	"crypto/sha256"
	"hash"
	"slices"

	"go.yaml.in/yaml/v3"
)

// payingKeys are those of a template that have no say in what validators find.
var payingKeys = []string{"name", "version", "about", "award", "limit", "deductible", "state", "settle", "appeal_window", "patience"}

// findingDigest returns a digest of all of a template but for its payingKeys.
func findingDigest(root node) [32]byte {
	h := sha256.New()
	for pair := range slices.Chunk(root.yaml.Content, 2) {
		if !slices.Contains(payingKeys, pair[0].Value) {
			hashYAML(h, pair...)
		}
	}
	return [32]byte(h.Sum(nil))
}

func hashYAML(h hash.Hash, nodes ...*yaml.Node) {
	for _, n := range nodes {
		h.Write(appendCounted(appendCounted([]byte{byte(n.Kind)}, n.Tag), n.Value))
		hashYAML(h, n.Content...)
		h.Write([]byte{0})
	}
}

// FindsAs reports whether an answer to one case is surely the answer to another: the two differ only in what they pay.
func (c *Case) FindsAs(other *Case) bool {
	own, err := c.subjectUnder(&c.template.finds)
	others, otherErr := other.subjectUnder(&other.template.finds)
	return err == nil && otherErr == nil && own.Key == others.Key
}

// SureAwards returns the least that an answer is awarded under each version of the terms that covers any of a span. Some may be nothing.
func (c *Case) SureAwards(a Answer, began Span) (rulings []Ruling) {
	a, err := c.template.adopt(a)
	during, _ := c.cover.during(c.onClock(began.First), c.onClock(began.Last), nil)
	for _, period := range during {
		r := Ruling{Terms: period}
		if err == nil {
			r.Award = c.worthUnder(period, a).Least
		}
		rulings = append(rulings, r)
	}
	return rulings
}
