package contract

import (
	"crypto/sha256"
	"hash"
	"slices"

	"go.yaml.in/yaml/v3"
)

// payingKeys are those of a template that have no say in what validators find.
var payingKeys = []string{"name", "version", "about", "award", "limit", "deductible", "state", "settle", "appeal_window", "patience"}

func isFindingKey(key string) bool { return !slices.Contains(payingKeys, key) }

// digestOfKeys returns a digest of some parts of a template.
func digestOfKeys(root node, counts func(key string) bool) [32]byte {
	h := sha256.New()
	for pair := range slices.Chunk(root.yaml.Content, 2) {
		if counts(pair[0].Value) {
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

// MeansAs reports whether an answer to one case states the same facts in another: the two have one prompt and one form of answer, whatever their sources.
func (c *Case) MeansAs(other *Case) bool {
	own, err := c.Brief()
	others, otherErr := other.Brief()
	return err == nil && otherErr == nil && own.Prompt == others.Prompt && c.template.form == other.template.form
}

// IsAboutAnother reports whether two cases name different things, such as two ships: a param or an arg that both put
// into the prompt, or choose rows by, has another value. Other sources, words or times do not make it so.
func (c *Case) IsAboutAnother(other *Case) bool {
	t, o := c.template, other.template
	return namesAnother(c.scope().terms.params.names(t.params.fields, t.matterUses.params), other.scope().terms.params.names(o.params.fields, o.matterUses.params)) ||
		namesAnother(c.args.names(t.args.fields, t.matterUses.args), other.args.names(o.args.fields, o.matterUses.args))
}

// names returns the packed values of those fields in a set that say nothing of time.
func (p packedFields) names(fields []*shape, set fieldSet) map[string]string {
	values := map[string]string{}
	for i, value := range p.some(set) {
		if f := fields[i]; !f.temporal() && f.kind != zoneKind {
			values[f.name] = value
		}
	}
	return values
}

func namesAnother(own, others map[string]string) bool {
	for name, value := range own {
		if other, isInBoth := others[name]; isInBoth && other != value {
			return true
		}
	}
	return false
}

// RuleShown returns the ruling on an answer that some result shows, as if every site of this case gave it.
func (c *Case) RuleShown(doc []byte) (Ruled, error) {
	a, err := c.template.ParseResult(doc)
	if err != nil {
		return Ruled{}, err
	}
	return c.ruleOnAll(a)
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
