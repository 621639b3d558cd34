package contract

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"cel.dev/cel-go/common/types"
)

// Terms are a template with its parameters fixed: one version of one policy.
type Terms struct {
	template *Template
	params   packedFields
}

// Bind checks params, a JSON object, and fixes them as one policy's terms.
func (t *Template) Bind(params []byte) (*Terms, error) {
	terms, err := t.Rebind(params)
	if err != nil {
		return nil, err
	}
	s := &scope{terms: terms}
	for _, r := range t.requires {
		holds, err := r.holds.eval(s)
		if err != nil {
			return nil, err
		}
		if holds != types.True {
			return nil, &Error{Field: "params", Problem: "a requirement is not met", Fix: r.text}
		}
	}
	if t.pay == nil { // Params that a spelled-out deductible cannot take may have been stored, and must still bind.
		if _, err := terms.Deductible(); err != nil {
			return nil, err
		}
	}
	return terms, nil
}

// Rebind is [Template.Bind] for params that have passed it before. It evaluates nothing.
func (t *Template) Rebind(params []byte) (*Terms, error) {
	p, err := decode(t.params, params, MaxParams)
	if err != nil {
		return nil, err
	}
	return &Terms{template: t, params: packFields(p)}, nil
}

// Packed returns the params as the terms hold them.
func (t *Terms) Packed() string { return string(t.params) }

// HeldIn returns the same terms, given a copy of [Terms.Packed]. Whoever keeps many can so keep each beside its other bytes.
func (t *Terms) HeldIn(packed string) Terms {
	if packed != t.Packed() {
		panic("contract: terms must keep their params")
	}
	return Terms{t.template, packedFields(packed)}
}

// Template returns the template that the terms were made from.
func (t *Terms) Template() *Template { return t.template }

// JSON returns the params in canonical form, without those that have their default.
func (t *Terms) JSON() []byte {
	params := newObject(t.template.params)
	t.params.unpack(params, allFields)
	return appendJSON(nil, params)
}

// InitialState returns the policy's state before any outcome, as canonical JSON.
func (t *Terms) InitialState() ([]byte, error) {
	return advance(newObject(t.template.state), t.template.initial, &scope{terms: t})
}

// Topic is a digest of the template, and of the params that say what is asked and where.
// Policies with one topic have the same subject for the same args.
func (t *Terms) Topic() [16]byte {
	digest := sha256.Sum256(t.params.appendSome(slices.Clone(t.template.digest[:]), t.template.subjectUses.params))
	return [16]byte(digest[:])
}

// MayBecome checks an amendment or a renewal. It may not change what is asked, where, or from when, since questions
// about earlier incidents would then be asked in the new way, and it would reach backward.
func (t *Terms) MayBecome(next *Terms) error {
	if t.template.digest != next.template.digest {
		return &Error{Field: "template", Problem: "cannot be amended", Fix: "move the policy instead"}
	}
	if name := t.ChangedFixed(next); name != "" {
		return &Error{Field: "params." + name, Problem: "says what is asked, where or when, so it cannot be amended", Fix: "move the policy instead"}
	}
	return nil
}

// ChangedFixed names a param that says what is asked, where or when, and has another value in next. It is "" if none does.
func (t *Terms) ChangedFixed(next *Terms) string {
	return t.firstChanged(next, t.template.fixedParams())
}

// fixedParams returns those that say what is asked, where or when.
func (t *Template) fixedParams() fieldSet {
	if t.Dated() || t.PaysOnce() { // Otherwise terms go by when a question is asked, and no watch goes by these times.
		return t.subjectUses.params | usesOf(t.earliest, t.deadline).params
	}
	return t.subjectUses.params
}

// firstChanged names the first of some params that other terms give another value, if any.
func (t *Terms) firstChanged(next *Terms, among fieldSet) string {
	for i, f := range t.template.params.fields {
		if !t.params.equalIn(next.params, among&(1<<i)) {
			return f.name
		}
	}
	return ""
}

// A Period is a stretch of cover under one version of a policy's terms.
type Period struct {
	From, Until time.Time // Until is not included, and is zero if there is no end
	Terms       *Terms
}

// A Cover is a policy's periods, oldest first. They do not overlap, but may leave gaps.
type Cover []Period

// at returns the period that holds t. If none does, it is the last before t, or the first.
func (c Cover) at(t time.Time) (period int, covered bool) {
	for i, p := range slices.Backward(c) {
		if !t.Before(p.From) {
			return i, p.Until.IsZero() || t.Before(p.Until)
		}
	}
	return 0, false
}

// isEndless reports whether there is just one period, which has no end.
func (c Cover) isEndless() bool { return len(c) == 1 && c[0].Until.IsZero() }

// A Case is one question on one policy. It holds no state, so the cases of a
// policy can be judged in any order.
type Case struct {
	template *Template
	cover    Cover
	current  int32         // the period when it was asked
	known    atomic.Uint32 // its [panel], once that has been worked out
	asked    time.Time
	args     packedFields
	links    []string       // sorted
	subject  *MarkedSubject // if it was drafted; a copy has none
	begun    *[]int64       // see [Case.WithBegun]
	awarded  awarded        // under its first terms
}

// Ask checks a question's args, a JSON object. It evaluates nothing. The case keeps c,
// which must not be changed afterward.
func (c Cover) Ask(args []byte, asked time.Time) (*Case, error) {
	if len(c) == 0 {
		return nil, &Error{Field: "cover", Problem: "has no period"}
	}
	t := c[0].Terms.template
	a, err := decode(t.args, args, MaxArgs)
	if err != nil {
		return nil, err
	}
	current, _ := c.at(asked)
	return &Case{template: t, cover: c, current: int32(current), asked: asked.UTC(), args: packFields(a)}, nil
}

// Ask is [Cover.Ask] for terms that have always been in force, at no time in particular.
func (t *Terms) Ask(args []byte) (*Case, error) { return Cover{{Terms: t}}.Ask(args, time.Time{}) }

// Template returns the template that governs the case.
func (c *Case) Template() *Template { return c.template }

func (c *Case) copy() *Case {
	copied := &Case{template: c.template, cover: c.cover, current: c.current, asked: c.asked, args: c.args, links: c.links, begun: c.begun}
	copied.known.Store(c.known.Load())
	return copied
}

func (c *Case) scope() *scope { return &scope{terms: c.cover[c.current].Terms, question: c} }

// packedFields holds params or args at about the size of their values. Each field is
// its length and then its bytes, and is empty if it has its default. An expression
// unpacks the fields that it reads, and nothing keeps them.
type packedFields string

// A fieldSet has a bit for each field of an object.
type fieldSet uint32

const allFields fieldSet = 1<<maxFields - 1

func packFields(o *object) packedFields {
	scratch := scratches.Get().(*[1 << 10]byte)
	defer scratches.Put(scratch)
	all, one := make([]byte, 0, 256), scratch[:]
	for i, f := range o.shape.fields {
		one = one[:0]
		if o.has(i) {
			one = f.pack(one, o.values[i])
		}
		all = append(binary.AppendUvarint(all, uint64(len(one))), one...)
	}
	return packedFields(all)
}

// some yields the index and the bytes of each field in a set.
func (p packedFields) some(set fieldSet) iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		u := unpacker{rest: string(p)}
		for i := 0; u.rest != "" && set>>i != 0; i++ {
			field := u.take(u.count(len(u.rest)))
			if set&(1<<i) != 0 && !yield(i, field) {
				return
			}
		}
	}
}

func (p packedFields) field(i int) (field string) {
	for u := (unpacker{rest: string(p)}); i >= 0; i-- {
		field = u.take(int(u.unsigned()))
	}
	return field
}

func (p packedFields) equalIn(other packedFields, set fieldSet) bool {
	for i, field := range p.some(set) {
		if field != other.field(i) {
			return false
		}
	}
	return true
}

func (p packedFields) unpack(into *object, set fieldSet) {
	for i, field := range p.some(set) {
		if field != "" && into.values[i] == nil {
			u := unpacker{rest: field, trusted: true}
			into.values[i] = u.value(into.shape.fields[i])
		}
	}
}

func (p packedFields) appendSome(b []byte, set fieldSet) []byte {
	for _, field := range p.some(set) {
		b = appendCounted(b, field)
	}
	return b
}

func appendCounted(b []byte, text string) []byte {
	return append(binary.AppendUvarint(b, uint64(len(text))), text...)
}
