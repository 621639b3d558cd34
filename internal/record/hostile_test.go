package record

import (
	"bytes"
	"slices"
	"strings"
	"testing"
)

// forged returns a batch that has the stream of bits and the plain bytes which write gives it, and no zeros after those.
func forged(write func(p *packer)) []byte {
	p := new(packer)
	p.flag(false)
	p.text("")
	write(p)
	p.load = load{}
	return p.appendTo(nil, 0)
}

// These are a batch's lists, in order.
const (
	ofRequests, ofCommits, ofReveals = 0, 2, 3
	lists                            = 11
)

// withList has one list that write gives, and the others empty.
func withList(place int, write func(p *packer)) []byte {
	return forged(func(p *packer) {
		for i := range lists {
			if i == place {
				write(p)
			} else {
				p.count(0, 0)
			}
		}
	})
}

// If one byte could stand for a whole record, it would cost every node the work of one.
func TestARecordCostsItsSenderMoreThanAByte(t *testing.T) {
	const records = 200_000
	for place := range lists {
		for _, filler := range []byte{0, 1, 0xf6, 0xff} {
			packed := withList(place, func(p *packer) {
				p.count(records, 0)
				for range records {
					p.fixed(filler)
					p.write(uint64(filler), 8)
				}
			})
			if batch := unpack(packed); batch != nil {
				t.Errorf("list %d: got %d records", place, batch.Len())
			}
		}
	}
}

func TestTextCostsItsSenderAByteForTwoCharacters(t *testing.T) {
	texts := slices.Repeat([]string{strings.Repeat("a", longestCoded)}, 20)
	packed := withPassages(texts...).pack(nil)
	if len(packed) != len(texts)*longestCoded/2 || unpack(packed) == nil {
		t.Errorf("it takes %d bytes", len(packed))
	}
	if unpack(packed[:len(packed)-1]) != nil || unpack(append(packed, 0)) != nil || unpack(append(packed[:len(packed)-1], 1)) != nil {
		t.Error("it is read with other padding")
	}
}

func TestMalformedBatches(t *testing.T) {
	empty := new(Batch).pack(nil)
	unsigned := &Batch{Records: Records{Requests: []Request{{Body: make([]byte, 100)}}}}
	withRepeat := func(after string, length, distance int) []byte { // in the name of an application that has spent nothing
		return withList(lists-1, func(p *packer) {
			p.count(1, 0)
			p.flag(true)
			p.small(uint64(len(after)+shortestRepeat-1), usualTextBits)
			p.flag(true)
			p.said = []byte(after)
			p.encode(0)
			p.write(uint64(codeOf[backReference].bits), int(codeOf[backReference].length))
			p.write(uint64(length-shortestRepeat), repeatBits)
			p.write(uint64(distance-1), 2)
			p.fixed(0, 0, 0)
		})
	}
	if b := unpack(withRepeat("abc", shortestRepeat, 3)); b == nil || b.Spent[0].App != "abcabcab" {
		t.Fatalf("a sound repeat gives %+v", b)
	}
	for name, packed := range map[string][]byte{
		"a sender beyond all":          slices.Concat([]byte{Version, 0x80, 0x80, 0x04}, empty[2:]),
		"bytes after the end":          append(slices.Clone(empty), 0),
		"too few bits":                 empty[:len(empty)-1],
		"plain bytes left over":        withList(ofRequests, func(p *packer) { p.count(0, 0); p.fixed(0) }),
		"a number that never ends":     append([]byte{Version}, bytes.Repeat([]byte{0xff}, 20)...),
		"a count that never ends":      withList(ofReveals, func(p *packer) { p.write(0, 100) }),
		"a request with no signature":  unsigned.pack(nil),
		"a list longer than the world": withList(ofCommits, func(p *packer) { p.small(1<<63, 0) }),
		"a repeat of nothing":          withRepeat("", shortestRepeat, 1),
		"a repeat from too far back":   withRepeat("abc", shortestRepeat, 4),
		"a repeat past the text's end": withRepeat("abc", shortestRepeat+1, 3),
	} {
		if b := unpack(packed); b != nil {
			t.Errorf("%s: got %+v", name, b)
		}
	}
}

func FuzzWhatUnpacksComesBackAlike(f *testing.F) {
	for _, b := range []*Batch{fullBatch(), usualBatch()} {
		packed := b.pack(nil)
		for i := range packed {
			spoilt := slices.Clone(packed)
			spoilt[i] ^= 1 << (i % 8)
			f.Add(spoilt)
		}
	}
	f.Fuzz(func(t *testing.T, packed []byte) {
		b := unpack(packed)
		if b == nil {
			return
		}
		if again := unpack(b.pack(nil)); again == nil || again.Len() != b.Len() || b.Len()*leastRecord > len(packed) {
			t.Errorf("%d bytes give %+v, and then %+v", len(packed), b, again)
		}
	})
}
