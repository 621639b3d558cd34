package record

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
)

// Every node receives, stores and decodes the whole log, so a batch has an encoding of its own:
//
//	version, sender, height, the count of the plain bytes, those, and then a stream of bits
//
// What is random, such as a salt, lies among the plain bytes, as do large numbers, which are varints. Counts, flags, small numbers and
// texts are in the stream of bits. Each list is its length and its records. A hearing or a time is given as a step from the one before.
//
// If a bit could stand for a whole record, it would cost every node the work of one. So a batch has at least some bytes for
// each record, and one for every two characters of text. Zeros make up the rest, which a usual batch never needs.
const (
	mostCharacters = 2 // for a byte

	leastRequest = 32
	leastRecord  = 4
	leastAddress = len("http://")
)

// A load is what a batch has asked of its readers so far.
type load struct{ records, characters int }

func (l *load) needs() int { return max(l.records, (l.characters+mostCharacters-1)/mostCharacters) }

// A cursor holds what the next steps are taken from.
type cursor struct {
	hearing HearingID
	height  uint64 // of the batch
	unix    int64
}

type packer struct {
	plain []byte
	bitWriter
	load
	cursor

	said   []byte                 // the short texts so far
	places [1 << placeBits]uint16 // see [packer.findRepeat]
}

func (p *packer) number(n uint64) { p.plain = binary.AppendUvarint(p.plain, n) }
func (p *packer) fixed(b ...byte) { p.plain = append(p.plain, b...) }

// random writes bytes that no code would shorten.
func (p *packer) random(b []byte) {
	if p.flag(len(b) > 0) {
		p.number(uint64(len(b)))
		p.fixed(b...)
	}
}

func packStep[N ~uint64 | ~int64](p *packer, last *N, n N) {
	p.number(zigzag(int64(n - *last)))
	*last = n
}

// nearHeight writes one that is probably about the batch's.
func (p *packer) nearHeight(height uint64) { p.small(zigzag(int64(height-p.height)), 0) }

// packList writes records that each count for at least so many bytes.
func packList[T any](p *packer, list []T, least int, pack func(*T)) {
	p.count(len(list), least)
	for i := range list {
		pack(&list[i])
	}
}

func (p *packer) count(records, least int) {
	p.small(uint64(records), 0)
	p.records += records * least
}

// pack appends the batch to data.
func (b *Batch) pack(data []byte) []byte {
	p := &packer{cursor: cursor{height: b.Height}}
	p.flag(b.Hello)
	p.text(b.Model)
	p.requests(b.Requests)
	packList(p, b.Health, leastRecord, func(r *Health) {
		p.fixed(byte(r.Trouble))
		p.number(uint64(min(max(r.Backlog.Milliseconds(), 0), math.MaxInt32)))
		p.number(uint64(r.Slots))
		p.number(uint64(r.Pace))
	})
	p.commits(b.Commits)
	p.reveals(b.Reveals)
	packList(p, b.Excuses, leastRecord, func(r *Excuse) {
		packStep(p, &p.hearing, r.Hearing)
		p.fixed(byte(r.Trouble))
		p.gaps(r.Gaps)
		p.addresses(r.Articles)
	})
	for _, shares := range [...][]Share{b.Shares, b.Seals} {
		packList(p, shares, leastRecord, func(r *Share) {
			p.nearHeight(r.Height)
			p.random(r.Signature)
		})
	}
	packList(p, b.Nonces, len(Nonce{}), func(r *Nonce) { p.fixed(r[:]...) })
	packList(p, b.Challenges, len(Digest{}), func(r *Digest) { p.fixed(r[:]...) })
	packList(p, b.Looks, len(QuestionID{}), func(r *QuestionID) { p.fixed(r[:]...) })
	packList(p, b.Spent, leastRecord, func(r *Spent) {
		p.text(r.App)
		p.number(uint64(r.Since))
		p.number(r.Tokens.Input)
		p.number(r.Tokens.Output)
	})
	return p.appendTo(data, b.From)
}

func (p *packer) appendTo(data []byte, from Validator) []byte {
	start := len(data)
	data = append(data, Version)
	for _, n := range [...]uint64{uint64(from), p.height, uint64(len(p.plain))} {
		data = binary.AppendUvarint(data, n)
	}
	p.write(0, (8-p.held)%8)
	data = append(append(data, p.plain...), p.full...)
	return append(data, make([]byte, max(p.needs()-(len(data)-start), 0))...)
}

// packByHearing writes the count of some records and their hearings, and returns them in that order. Those of one hearing keep theirs.
func packByHearing[T any](p *packer, list []T, least int, hearing func(T) HearingID) []T {
	if p.count(len(list), least); len(list) == 0 {
		return nil
	}
	list = slices.Clone(list)
	slices.SortStableFunc(list, func(a, b T) int { return cmp.Compare(hearing(a), hearing(b)) })
	packStep(p, &p.hearing, hearing(list[0]))
	steps := make([]uint64, len(list)-1)
	for i := range steps {
		steps[i] = uint64(hearing(list[i+1]) - hearing(list[i]))
	}
	p.column(steps)
	return list
}

// column writes numbers of about the same size.
func (p *packer) column(numbers []uint64) {
	if len(numbers) == 0 {
		return
	}
	expected := bestFit(numbers)
	p.write(uint64(expected), expectedBits)
	for _, n := range numbers {
		p.small(n, expected)
	}
}

// packAlike writes one field of some records, as their median and how far each is from that.
func packAlike[T any](p *packer, list []T, field func(*T) uint16) {
	numbers := make([]uint64, len(list))
	for i := range list {
		numbers[i] = uint64(field(&list[i]))
	}
	median := slices.Sorted(slices.Values(numbers))[len(list)/2]
	for i, n := range numbers {
		numbers[i] = zigzag(int64(n - median))
	}
	p.number(median)
	p.column(numbers)
}

func (p *packer) commits(list []Commit) {
	for _, r := range packByHearing(p, list, leastHidden, func(r Commit) HearingID { return r.Hearing }) {
		if !p.flag(len(r.Hidden) != leastHidden || len(r.Articles) > 0 || r.Hint != nil) {
			p.fixed(r.Hidden...)
			continue
		}
		if beyond := len(r.Hidden) - leastHidden; p.flag(beyond >= 0 && beyond%hiddenStep == 0) {
			p.small(uint64(beyond/hiddenStep), 0)
			p.fixed(r.Hidden...)
		} else {
			p.random(r.Hidden) // No salt opens it.
		}
		p.random(r.Articles)
		if p.flag(r.Hint != nil) {
			p.flag(r.Hint.Pays)
			p.bytes(r.Hint.Text)
		}
	}
}

func (p *packer) reveals(list []Reveal) {
	list = packByHearing(p, list, len(Salt{}), func(r Reveal) HearingID { return r.Hearing })
	if len(list) == 0 {
		return
	}
	for _, r := range list {
		p.fixed(r.Salt[:]...)
	}
	packAlike(p, list, func(r *Reveal) uint16 { return uint16(r.Read) })
	packAlike(p, list, func(r *Reveal) uint16 { return uint16(roughly(r.Tokens.Input)) })
	packAlike(p, list, func(r *Reveal) uint16 { return uint16(roughly(r.Tokens.Output)) })
	for _, r := range list {
		if p.flag(r.Explanation != nil) {
			p.explanation(r.Explanation)
		}
	}
}

func (p *packer) explanation(e *Explanation) {
	p.records += leastRecord
	p.bytes(e.Wording)
	packList(p, e.Evidence, leastRecord, func(e *Evidence) {
		p.small(uint64(e.Source), 1)
		p.text(e.Address)
		packStep(p, &p.unix, e.ReadAt)
		p.text(e.Passage)
		p.flag(e.Cut)
	})
	p.gaps(e.Gaps)
	if p.flag(e.Transcript != nil) {
		p.fixed(e.Transcript[:]...)
	}
}

func (p *packer) addresses(list []string) {
	packList(p, list, leastAddress, func(address *string) { p.text(*address) })
}
