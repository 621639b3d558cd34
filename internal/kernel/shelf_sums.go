package kernel

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/shelving"
)

// The questions on the shelf are added up by class: for each height of asking, for each 16 heights, and so on up to 4,096. So a total
// reads no question, and a list goes straight to the heights that have a class which it wants. Nothing is decided by these sums.
const (
	sumTable  = "ks" // level, the heights' high bits, class → [Sum]
	sumLevels = 4
	sumBits   = 4 // of a height, for each level
)

// A Class is what open questions must have in common to be added up together. It does not change while a question is on the shelf.
type Class struct {
	_                               struct{} `cbor:",toarray"`
	Owner, Template, Currency       string
	Asker                           string // or "" for any holder
	Note                            string // of the answer that stands
	Accepted, Awarded, Inconclusive bool
	Disputed, Parked                bool
}

// A Sum adds up some open questions. Its bounds may be wider than need be, since they do not shrink when a question leaves.
type Sum struct {
	_                     struct{} `cbor:",toarray"`
	Count                 int
	Awarded               record.Amount
	Tokens                record.Tokens
	FirstAsked, LastAsked int64             // in Unix milliseconds
	Closes                certificate.Clock // no window that is open closes sooner
}

var noSum = Sum{FirstAsked: math.MaxInt64, LastAsked: math.MinInt64, Closes: math.MaxInt64}

// Add takes in some more questions.
func (s *Sum) Add(more *Sum) {
	s.Count, s.Awarded, s.Tokens = s.Count+more.Count, s.Awarded.Plus(more.Awarded), s.Tokens.Plus(more.Tokens)
	s.FirstAsked, s.LastAsked, s.Closes = min(s.FirstAsked, more.FirstAsked), max(s.LastAsked, more.LastAsked), min(s.Closes, more.Closes)
}

// classOf returns the zero class for a watch's check, which is in no list.
func (k *View) classOf(q *Question) (c Class) {
	r := &q.state.Record
	if r.Limits.Check {
		return c
	}
	c.Owner, c.Disputed = r.Owner, r.Disputed()
	c.Template, c.Currency = k.host.Books.Label(r)
	if !record.IsHolder(r.Submission.App) {
		c.Asker = r.Submission.App
	}
	c.Parked = r.Held() != nil || q.state.Waits != 0 && (q.hearing == nil || q.hearing.WasParked())
	if r.Status == certificate.Accepted {
		outcome := r.Outcome()
		c.Accepted, c.Awarded, c.Note, c.Inconclusive = true, outcome.Ruling.Award > 0, r.Notes(), contract.IsInconclusive(outcome.Answer)
	}
	return c
}

// sum returns what a question adds to its class, or with a sign of -1 what it takes away by leaving.
func (q *Question) sum(sign int) Sum {
	r, s := &q.state.Record, noSum
	s.Count, s.Tokens = sign, record.Tokens{Input: uint64(sign) * r.Tokens.Input, Output: uint64(sign) * r.Tokens.Output}
	if r.Status == certificate.Accepted {
		s.Awarded = record.AmountOf(int64(sign) * r.Outcome().Ruling.Award)
	}
	if sign < 0 {
		return s
	}
	s.FirstAsked, s.LastAsked = r.Asked.Unix, r.Asked.Unix
	for _, opened := range r.Windows {
		if !opened.IsZero() {
			s.Closes = min(s.Closes, opened.Clock+r.Limits.Window)
		}
	}
	return s
}

// A classTag is in the address of each question of a class, so that those of one height lie together.
type classTag [8]byte

func tagOf(class []byte) classTag {
	digest := record.Hash("class", class)
	return classTag(digest[:])
}

// changedSums are what the present block adds to the table. They are written once, at its end.
type changedSums struct {
	classes map[Class]*encodedClass
	places  map[cell]int
	changes []change
}

type encodedClass struct {
	bytes []byte
	tag   classTag
}

type cell struct {
	class  *encodedClass
	level  int
	bucket uint64
}

type change struct {
	cell
	Sum
}

// countOnShelf notes that a question goes on the shelf, or with a sign of -1 that it comes off. It returns the question's stub.
func (k *Kernel) countOnShelf(q *Question, sign int) Stub {
	s, r, class := &k.sums, &q.state.Record, k.classOf(q)
	if s.classes == nil {
		s.classes, s.places = map[Class]*encodedClass{}, map[cell]int{}
	}
	encoded := s.classes[class]
	if encoded == nil {
		encoded = &encodedClass{bytes: record.Encode(&class)}
		encoded.tag, s.classes[class] = tagOf(encoded.bytes), encoded
	}
	if !r.Limits.Check {
		sum := q.sum(sign)
		s.add(cell{encoded, 0, r.Asked.Height}, &sum)
	}
	k.state.Census.Shelved += sign
	return Stub{r.ID, r.Asked.Height, r.Position, encoded.tag}
}

func (s *changedSums) add(at cell, sum *Sum) {
	if place, known := s.places[at]; known {
		s.changes[place].Add(sum)
		return
	}
	s.places[at], s.changes = len(s.changes), append(s.changes, change{at, *sum})
}

// writeSums takes the changes level by level, since each adds one for the level above to the end of the list.
func (k *Kernel) writeSums() {
	s := &k.sums
	for i := 0; i < len(s.changes); i++ {
		c := s.changes[i]
		if c.level+1 < sumLevels {
			s.add(cell{c.class, c.level + 1, c.bucket >> sumBits}, &c.Sum)
		}
		key := append(sumKey(c.level, c.bucket), c.class.bytes...)
		if was := shelving.Decode[Sum](k.host.Shelf.Get(key)); was != nil {
			c.Add(was)
		}
		if c.Count == 0 {
			k.host.Shelf.Delete(key)
		} else {
			k.host.Shelf.Put(key, record.Encode(&c.Sum))
		}
	}
	s.changes = emptied(s.changes)
	clear(s.classes)
	clear(s.places)
}

// sumKey puts the newest heights first.
func sumKey(level int, bucket uint64) []byte {
	return binary.BigEndian.AppendUint64(append([]byte(sumTable), byte(level)), ^bucket)
}

// A Search reads the shelf from a height of asking downward.
type Search struct {
	From uint64
	// Enters is asked about the sum of a class over some heights. If it agrees, it is asked about the parts of that, down to single heights.
	Enters func(*Class, *Sum) bool
	// Visit takes the questions of one height, in the classes that were entered there, in order of id.
	Visit func(height uint64, questions []Shelved) (more bool)
}

// A Shelved is a question that has yet to be decoded.
type Shelved struct {
	ID  record.QuestionID
	row []byte
}

// Search stops early if Visit returns false.
func (k *View) Search(s Search) {
	if k.state.Census.Shelved > 0 {
		k.searchLevel(&s, sumLevels-1, math.MaxUint64, 0, nil)
	}
}

// An entered is a class that a search has entered, and how many questions it has in the bucket.
type entered struct {
	class *Class
	count int
}

// searchLevel reads the buckets from one down to another. Below the top level, it looks only at the classes that were entered above.
func (k *View) searchLevel(s *Search, level int, highest, lowest uint64, above map[string]entered) (more bool) {
	type bucket struct {
		number  uint64
		entered map[string]entered
	}
	var buckets []bucket
	start := sumKey(level, min(highest, s.From>>(sumBits*level)))
	for key, value := range shelving.Under(k.host.Shelf, start[:len(sumTable)+1], start[len(sumTable)+1:]) {
		number, encoded := ^binary.BigEndian.Uint64(key), key[8:]
		if number < lowest {
			break
		}
		class := above[string(encoded)].class
		if above == nil {
			class = shelving.Decode[Class](encoded)
		}
		if class == nil {
			continue
		}
		sum := shelving.Decode[Sum](value)
		if !s.Enters(class, sum) {
			continue
		}
		if len(buckets) == 0 || buckets[len(buckets)-1].number != number {
			buckets = append(buckets, bucket{number, map[string]entered{}})
		}
		buckets[len(buckets)-1].entered[string(encoded)] = entered{class, sum.Count}
	}
	for _, b := range buckets {
		if level == 0 {
			more = s.Visit(b.number, k.shelvedAt(b.number, b.entered))
		} else {
			more = k.searchLevel(s, level-1, (b.number+1)<<sumBits-1, b.number<<sumBits, b.entered)
		}
		if !more {
			return false
		}
	}
	return true
}

// shelvedAt stops at the last question of each class. The next row could lie beyond the markers of millions that have ended.
func (k *View) shelvedAt(height uint64, classes map[string]entered) (found []Shelved) {
	for class, e := range classes {
		all := len(found) + e.count
		address := Stub{Asked: height, class: tagOf([]byte(class))}.address()
		for id, row := range shelving.Under(k.host.Shelf, questionKey(address[:idAt]), nil) {
			found = append(found, Shelved{record.QuestionID(id), row})
			if len(found) == all {
				break
			}
		}
	}
	slices.SortFunc(found, func(a, b Shelved) int { return bytes.Compare(a.ID[:], b.ID[:]) })
	return found
}

// Mentions is a quick test, which is true at least if the question has a text for its asker, its key or the start of its contract's id.
func (s Shelved) Mentions(text string) bool { return bytes.Contains(s.row, []byte(text)) }

// InClasses returns a test of whether a stub is in one of the wanted classes. That is good until the next block.
func (k *View) InClasses(wanted func(*Class, *Sum) bool) func(Stub) bool {
	tags := map[classTag]bool{}
	k.Search(Search{From: math.MaxUint64, Enters: func(c *Class, s *Sum) bool {
		if wanted(c, s) {
			tags[tagOf(record.Encode(c))] = true
		}
		return false
	}})
	return func(s Stub) bool { return tags[s.class] }
}

// A Classed is an open question, with its class and its own sum. Its record must be neither changed nor kept.
type Classed struct {
	*certificate.Question
	Class Class
	Sum   Sum
}

func (k *View) classed(q *Question) Classed { return Classed{&q.state.Record, k.classOf(q), q.sum(1)} }

// Decode reads a question that a search has found.
func (k *View) Decode(s Shelved) Classed {
	return k.classed(&Question{state: *shelving.Decode[questionState](s.row)})
}

// ClassedInMemory is [View.InMemory] with classes, and without the watches' checks.
func (k *View) ClassedInMemory(yield func(Classed) bool) {
	for _, q := range k.questions {
		if !q.undated && !q.state.Record.Limits.Check && !yield(k.classed(q)) {
			return
		}
	}
}
