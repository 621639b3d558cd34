package shelf

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/sha"
	"github.com/tallyhall/tallyhall/internal/store/lthash"
)

// A Summary is what a checkpoint's seal says of the shelf. That of an empty one is zero.
type Summary struct {
	_      struct{} `cbor:",toarray"`
	Bytes  uint64   // of all rows, packed
	Digest record.Digest
}

// A mark says which checkpoint a shelf belongs to. It is saved with the rows.
type mark struct {
	_      struct{} `cbor:",toarray"`
	Height uint64
	Bytes  uint64
	Sum    lthash.Sum
}

// markBytes is more than a mark takes in a batch, with the batch's head.
const markBytes = len(lthash.Sum{}) + 128

func (m *mark) summary() Summary {
	if m.Sum == (lthash.Sum{}) {
		return Summary{Bytes: m.Bytes}
	}
	return Summary{Bytes: m.Bytes, Digest: record.Hash("shelf", m.Sum[:])}
}

func (m *mark) add(r row) {
	if r.value != nil {
		m.Bytes += r.packedBytes()
		m.Sum.Add(r.digest())
	}
}

func (m *mark) remove(r row) {
	if r.value != nil {
		m.Bytes -= r.packedBytes()
		m.Sum.Remove(r.digest())
	}
}

func (r row) digest() [sha256.Size]byte {
	var head [2*sha256.BlockSize + sha.Room]byte
	return sha.Sum(r.appendHead(append(head[:0], "tallyhall shelf row\x00"...)), r.value)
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
