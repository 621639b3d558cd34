package contract

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"time"
	"unicode/utf8"

	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"
)

// A packed answer starts with one byte: 0 if the checked fields follow, in the
// order that the template declares them, or else 1 + an index into inconclusives.
var inconclusives = []Answer{TooEarly, SourcesConflict, NothingReported}

var errUnpackable = &Error{Field: "answer", Problem: "is not a packed answer of this template"}

// Pack returns an answer's checked fields alone, in at most
// [MaxAnswer] bytes. Answers that the rules see alike give the same bytes, but text
// that a model compares keeps its words. It is nil if a does not fit the template.
func (t *Template) Pack(a Answer) []byte {
	a, err := t.adopt(a)
	if err != nil {
		return nil
	}
	if i := slices.Index(inconclusives, a); i >= 0 {
		return []byte{byte(1 + i)}
	}
	return []byte(a.body.packed)
}

// Whatever is handed to a function that calls itself must lie on the heap.
var scratches = sync.Pool{New: func() any { return new([1 << 10]byte) }}

// encode works out an answer's texts from its values. They share one allocation.
func (b *answerBody) encode(withJSON bool) {
	t := b.template
	scratch := scratches.Get().(*[1 << 10]byte)
	defer scratches.Put(scratch)
	all, class := append(scratch[:0], 0), make([]byte, 1, 32)
	stated, facts, weighed := make([]byte, 0, 32), make([]byte, 0, 32), make([]byte, 0, 32)
	for i := range t.rules {
		r, start := &t.rules[i], len(all)
		switch {
		case r.kind == uncheckedRule || !r.applies(&b.checked):
		case r.judged() && b.worded.values[i] == nil:
			all = append(all, 0)
		case r.judged():
			all = r.field.pack(append(all, 1), b.worded.values[i])
		case r.kind == synonymsRule:
			all = binary.AppendUvarint(all, uint64(slices.Index(r.names, string(b.checked.values[i].(types.String)))))
		default:
			all = r.field.pack(all, b.checked.values[i])
		}
		field := all[start:]
		if !r.judged() {
			stated = append(stated, field...)
		}
		if r.exact() && !r.spans() {
			class = append(class, field...)
		}
		if r.exact() && !r.ranked() {
			facts = append(facts, field...)
		}
		if t.awardReads&(1<<i) != 0 {
			weighed = append(binary.AppendUvarint(weighed, uint64(len(field))), field...)
		}
	}
	packed := len(all)
	all = append(append(append(append(all, class...), stated...), facts...), weighed...)
	if withJSON {
		all = appendJSON(all, &b.worded)
	}
	texts := unpacker{rest: string(all)}
	b.packed = texts.take(packed)
	b.setClass(texts.take(len(class)))
	b.stated, b.facts, b.weighed = texts.take(len(stated)), texts.take(len(facts)), texts.take(len(weighed))
	b.json, b.dated = texts.rest, t.began >= 0 && b.worded.get(t.began) != nil
	b.figures, b.shortWeighed = b.fewFigures[:0], shortKey(b.weighed)
	for _, i := range t.ranked {
		n := spanOf(b.checked.values[i])
		b.figures = append(b.figures, plainSpan{n.low, n.high})
	}
	if b.dated {
		n := spanOf(b.checked.values[t.began])
		b.began = Span{First: int64(n.low), Last: int64(n.high)}
	}
}

func (s *shape) pack(b []byte, v ref.Val) []byte {
	if s.takesBounds && s.temporal() {
		return packSpan(b, spanOf(v))
	}
	switch v := v.(type) {
	case types.Bool:
		if v {
			return append(b, 1)
		}
		return append(b, 0)
	case types.Int, types.Double:
		return packNumber(b, asFloat(v))
	case interval:
		b = binary.AppendVarint(b, int64(v.form())<<2|irregular)
		for _, bound := range v.bounds() {
			b = packNumber(b, bound)
		}
	case types.Timestamp, types.Duration:
		return binary.AppendVarint(b, int64(asFloat(v)))
	case types.String:
		if s.kind == choiceKind {
			return append(b, byte(slices.Index(s.choices, string(v))))
		}
		return appendCounted(b, string(v))
	case *object:
		var given fieldSet
		for i := range s.fields {
			if v.has(i) {
				given |= 1 << i
			}
		}
		b = binary.AppendUvarint(b, uint64(given))
		for i, f := range s.fields {
			if given&(1<<i) != 0 {
				b = f.pack(b, v.values[i])
			}
		}
	case traits.Lister:
		b = binary.AppendUvarint(b, uint64(length(v)))
		for _, item := range items(v) {
			b = s.item.pack(b, item)
		}
	}
	return b
}

// A number is packed as its digits, with the count of decimals in the two low
// bits, so that 53.5 takes two bytes. Otherwise those bits are irregular, and the
// rest is the form of an interval, whose bounds follow; or 0, and 64 bits follow.
const irregular = 3

var decimalScales = [irregular]float64{1, 10, 100}

func packNumber(b []byte, f float64) []byte {
	for decimals, scale := range decimalScales {
		if digits := math.Round(f * scale); math.Abs(digits) <= maxMagnitude && digits/scale == f {
			return binary.AppendVarint(b, int64(digits)<<2|int64(decimals))
		}
	}
	return binary.BigEndian.AppendUint64(binary.AppendVarint(b, irregular), math.Float64bits(f))
}

// Unpack is the inverse of [Template.Pack]. It refuses any bytes that Pack would not write.
func (t *Template) Unpack(b []byte) (Answer, error) {
	switch {
	case len(b) == 0 || len(b) > MaxAnswer:
		return Answer{}, errUnpackable
	case len(b) == 1 && b[0] > 0 && int(b[0]) <= len(inconclusives):
		return inconclusives[b[0]-1], nil
	}
	u := unpacker{rest: string(b[1:])}
	a := t.unpackFields(&u, true)
	if u.failed || a.body.packed != string(b) {
		return Answer{}, errUnpackable
	}
	return a, nil
}

// unpackFields reads a conclusive answer, with its free text or without.
func (t *Template) unpackFields(u *unpacker, withText bool) Answer {
	worded, start := t.blankResult(new([smallFields]ref.Val)), u.rest
	for i := range t.rules {
		switch r := &t.rules[i]; {
		case r.kind == uncheckedRule, !r.applies(worded):
		case r.judged() && !withText:
		case r.judged() && u.take(1)[0] == 0:
		case r.kind == synonymsRule:
			worded.values[i] = types.String(r.names[u.count(len(r.names)-1)])
		default:
			worded.values[i] = u.value(t.result.fields[i])
		}
	}
	if u.failed {
		return Answer{}
	}
	stated := start[:len(start)-len(u.rest)]
	// With its text, the same bytes would mean another answer. A short one's JSON cannot be too long.
	isShort := !withText && t.answersAreSmall && len(stated) <= longestStatement
	if a, known := t.memory.statements.find(t, stated); known && isShort {
		return a
	}
	a, err := t.checkWith(worded, !isShort)
	// Other bytes may give a value that packs alike. Were that kept, it would stand for the honest statement too.
	u.failed = err != nil || !withText && a.body.stated != stated
	if !u.failed && isShort {
		t.memory.statements.keep(a)
	}
	return a
}

// blankResult returns an answer's object with no values. They lie in room if they fit.
func (t *Template) blankResult(room *[smallFields]ref.Val) *object {
	return &object{t.result, append(room[:0], make([]ref.Val, len(t.rules))...)}
}

// An unpacker reads packed values. Once it has failed, it gives harmless ones.
type unpacker struct {
	rest    string
	trusted bool // the bytes are our own, so bounds need no second check
	failed  bool
}

func (u *unpacker) take(n int) string {
	if n > len(u.rest) {
		u.failed, u.rest = true, ""
		return string(make([]byte, 8))
	}
	taken := u.rest[:n]
	u.rest = u.rest[n:]
	return taken
}

func (u *unpacker) unsigned() uint64 {
	if u.rest != "" && u.rest[0] < 0x80 {
		return uint64(u.take(1)[0])
	}
	v, n := binary.Uvarint([]byte(u.rest[:min(len(u.rest), binary.MaxVarintLen64)]))
	u.failed = u.failed || n <= 0
	u.rest = u.rest[max(n, 0):]
	return v
}

func (u *unpacker) signed() int64 {
	v := u.unsigned()
	return int64(v>>1) ^ -int64(v&1)
}

func (u *unpacker) count(most int) int {
	n := u.unsigned()
	if n > uint64(most) {
		u.failed = true
		return 0
	}
	return int(n)
}

func (u *unpacker) value(s *shape) ref.Val {
	if u.failed {
		return nil
	}
	v := u.read(s)
	u.failed = u.failed || v == nil || !u.trusted && s.admit(v) != nil
	return v
}

func (u *unpacker) read(s *shape) ref.Val {
	if s.takesBounds && s.temporal() {
		return s.fromInterval(u.span())
	}
	switch s.kind {
	case boolKind:
		return types.Bool(u.take(1)[0] == 1)
	case intKind, numberKind:
		head := u.signed()
		if head&3 == irregular && head != irregular {
			return s.fromInterval(u.interval(head >> 2))
		}
		return s.number(u.number(head))
	case timeKind:
		return timestamp(time.Unix(u.signed(), 0))
	case durationKind:
		seconds := u.signed()
		if seconds < 0 || seconds > int64(maxDuration/time.Second) { // It could overflow, and so come back into range.
			return nil
		}
		return types.Duration{Duration: time.Duration(seconds) * time.Second}
	case choiceKind:
		return types.String(s.choices[int(u.take(1)[0])%len(s.choices)])
	case objectKind:
		o, given := newObject(s), u.unsigned()
		for i, f := range s.fields {
			if given&(1<<i) != 0 || f.fallback == nil {
				o.values[i] = u.value(f)
			}
		}
		return o
	case listKind:
		values := make([]ref.Val, u.count(min(int(s.max), len(u.rest))))
		for i := range values {
			values[i] = u.value(s.item)
		}
		return newList(values)
	}
	text := u.take(u.count(len(u.rest)))
	u.failed = u.failed || !u.trusted && !utf8.ValidString(text)
	return types.String(text)
}

func (u *unpacker) number(head int64) float64 {
	if head&3 == irregular {
		return math.Float64frombits(binary.BigEndian.Uint64([]byte(u.take(8))))
	}
	return float64(head>>2) / decimalScales[head&3]
}

func (u *unpacker) interval(form int64) interval {
	n := anyNumber
	if form&1 != 0 {
		n.low = u.number(u.signed())
	}
	if form&2 != 0 {
		n.high = u.number(u.signed())
	}
	n.over, n.under = form&4 != 0, form&8 != 0
	return n
}

// resultShape is the answer's shape as a result may have it: text that is unchecked
// or judged may be left out, and normalised text may have lost its punctuation.
func (t *Template) resultShape() *shape {
	result := *t.answer
	result.fields = slices.Clone(result.fields)
	for i, r := range t.rules {
		f := *r.field
		f.optional = f.optional || r.kind == uncheckedRule || r.judged()
		if r.kind == normalisedRule {
			f.min = 0
		}
		result.fields[i] = &f
	}
	return &result
}

// ParseResult is the inverse of [Answer.JSON], for any answer that can be a result.
func (t *Template) ParseResult(doc []byte) (Answer, error) {
	for _, a := range inconclusives {
		if string(doc) == a.String() {
			return a, nil
		}
	}
	return t.memory.results.recallSmall(t, doc, func() (Answer, error) {
		worded, err := decode(t.result, doc, maxReply)
		if err != nil {
			return Answer{}, err
		}
		return t.check(worded)
	})
}

// WithoutText returns an answer without the fields that only a model can compare.
func (t *Template) WithoutText(a Answer) Answer {
	if !t.HasText(a) {
		return a
	}
	return t.rewrite(a, func(r *rule, _ int, v ref.Val) ref.Val {
		if r.judged() {
			return nil
		}
		return v
	})
}

// HasText reports whether an answer has any text that only a model can compare.
func (t *Template) HasText(a Answer) bool {
	a, err := t.adopt(a)
	for i := 0; err == nil && i < len(a.body.worded.values); i++ {
		if t.rules[i].judged() && a.body.worded.values[i] != nil {
			return true
		}
	}
	return false
}

// WithTextOf returns a with the text of another answer, where only a model can compare that. It reports false if the two make no answer.
func (t *Template) WithTextOf(a, other Answer) (Answer, bool) {
	other, err := t.adopt(other)
	if err != nil || other.Inconclusive() != "" || a.Inconclusive() != "" {
		return a, err == nil
	}
	joined := t.rewrite(a, func(r *rule, i int, v ref.Val) ref.Val {
		if r.judged() {
			return other.body.worded.values[i]
		}
		return v
	})
	return joined, joined != a
}

// Reworded returns a with its unchecked fields taken from wording, which is an
// answer's JSON, abridged or not. It returns a itself if wording does not fit.
func (t *Template) Reworded(a Answer, wording []byte) Answer {
	if len(bytes.TrimSpace(wording)) == 0 || !t.hasUnchecked() {
		return a
	}
	both := append(appendCounted(make([]byte, 0, 512), a.String()), wording...)
	a, _ = t.memory.rewordings.recallSmall(t, both, func() (Answer, error) { return t.reword(a, wording), nil })
	return a
}

func (t *Template) reword(a Answer, wording []byte) Answer {
	words, err := t.ParseAbridged(wording)
	if err != nil || words.Inconclusive() != "" {
		return a
	}
	return t.rewrite(a, func(r *rule, i int, v ref.Val) ref.Val {
		if r.kind == uncheckedRule {
			return words.body.worded.values[i]
		}
		return v
	})
}

// rewrite returns a with each field changed, or a itself if that makes no answer.
func (t *Template) rewrite(a Answer, change func(r *rule, i int, v ref.Val) ref.Val) Answer {
	adopted, err := t.adopt(a)
	if err != nil || adopted.Inconclusive() != "" {
		return a
	}
	worded := t.blankResult(new([smallFields]ref.Val))
	for i, v := range adopted.body.worded.values {
		worded.values[i] = change(&t.rules[i], i, v)
	}
	changed, err := t.check(worded)
	if err != nil {
		return a
	}
	return changed
}
