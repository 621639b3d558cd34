package shelf

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"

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

// Four numbers are added in each word. Their top bits are left out of the addition, so that no carry crosses over.
const topBits = 0x8000_8000_8000_8000

func (m *mark) add(r row) {
	if r.value != nil {
		m.Bytes += r.packedBytes()
		m.Sum.combine(r, func(a, b uint64) uint64 { return (a&^topBits + b&^topBits) ^ (a^b)&topBits })
	}
}

func (m *mark) remove(r row) {
	if r.value != nil {
		m.Bytes -= r.packedBytes()
		m.Sum.combine(r, func(a, b uint64) uint64 { return ((a | topBits) - b&^topBits) ^ (a^^b)&topBits })
	}
}

// combine stretches a row by AES in counter mode, under its SHA-256, since processors do both quickly.
func (s *sum) combine(r row, operation func(a, b uint64) uint64) {
	hash := sha256.New()
	hash.Write(r.appendHead([]byte("tallyhall shelf row\x00")))
	hash.Write(r.value)
	block, _ := aes.NewCipher(hash.Sum(nil)) // fails only for a key of another size
	var stretched sum
	cipher.NewCTR(block, make([]byte, aes.BlockSize)).XORKeyStream(stretched[:], stretched[:])
	for i := 0; i < len(s); i += 8 {
		binary.LittleEndian.PutUint64(s[i:], operation(binary.LittleEndian.Uint64(s[i:]), binary.LittleEndian.Uint64(stretched[i:])))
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
