package shelf

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"sync"

	"github.com/tallyhall/tallyhall/internal/record"
)

// A Summary is what a checkpoint's seal says of the shelf. That of an empty one is zero.
type Summary struct {
	_      struct{} `cbor:",toarray"`
	Bytes  uint64   // of all rows, packed
	Digest record.Digest
}

// A sum is the LtHash of a set of rows (Bellare and Micciancio 1997, with the sizes
// of Lewi and others 2019): each row is stretched to 1,024 numbers of 16 bits, and
// these are added. A row can so be put in or taken out without reading the others.
// Finding two sets with one sum is a lattice problem of some 200 bits, whereas for
// an XOR of hashes it is only a system of linear equations.
type sum [2048]byte

// A mark says which checkpoint a shelf belongs to. It is saved with the rows.
type mark struct {
	_      struct{} `cbor:",toarray"`
	Height uint64
	Bytes  uint64
	Sum    sum
}

func (m *mark) summary() Summary {
	if m.Sum == (sum{}) {
		return Summary{Bytes: m.Bytes}
	}
	return Summary{Bytes: m.Bytes, Digest: record.Hash("shelf", m.Sum[:])}
}

func (m *mark) add(r row) {
	if r.value != nil {
		m.Bytes += r.packedBytes()
		m.Sum.add(r, false)
	}
}

func (m *mark) remove(r row) {
	if r.value != nil {
		m.Bytes -= r.packedBytes()
		m.Sum.add(r, true)
	}
}

var (
	stretches = sync.Pool{New: func() any { return new(sum) }}
	zeros     sum
)

// add stretches a row by AES in counter mode, under its SHA-256, since processors do both quickly.
func (s *sum) add(r row, negated bool) {
	stretched := stretches.Get().(*sum)
	defer stretches.Put(stretched)
	hash := sha256.New()
	hash.Write(r.appendHead(append(stretched[:0], "tallyhall shelf row\x00"...)))
	hash.Write(r.value)
	block, _ := aes.NewCipher(hash.Sum(stretched[:0])) // fails only for a key of another size
	cipher.NewCTR(block, zeros[:aes.BlockSize]).XORKeyStream(stretched[:], zeros[:])

	// Four numbers are added in each word. Their top bits are left out, so that no carry crosses over.
	// To subtract, the sum is inverted before and after: a - b = ^(^a + b).
	const tops = 0x8000_8000_8000_8000
	var invert uint64
	if negated {
		invert = ^invert
	}
	for i := 0; i < len(s); i += 8 {
		a, b := binary.LittleEndian.Uint64(s[i:])^invert, binary.LittleEndian.Uint64(stretched[i:])
		binary.LittleEndian.PutUint64(s[i:], (a&^tops+b&^tops)^(a^b)&tops^invert)
	}
}

// A packed row is the lengths of its key and value, and then both.
const lengthsBytes = 8

func (r row) packedBytes() uint64 { return uint64(lengthsBytes + len(r.key) + len(r.value)) }

// appendHead packs all but the value.
func (r row) appendHead(to []byte) []byte {
	to = binary.BigEndian.AppendUint32(to, uint32(len(r.key)))
	return append(binary.BigEndian.AppendUint32(to, uint32(len(r.value))), r.key...)
}

func cutRow(packed []byte) (_ row, rest []byte, ok bool) {
	if len(packed) < lengthsBytes {
		return row{}, nil, false
	}
	key, value := uint64(binary.BigEndian.Uint32(packed)), uint64(binary.BigEndian.Uint32(packed[4:]))
	packed = packed[lengthsBytes:]
	if key < tableBytes || value == 0 || key+value > uint64(len(packed)) {
		return row{}, nil, false
	}
	return row{packed[:key], packed[key : key+value]}, packed[key+value:], true
}
