package ids

import (
	"crypto/aes"
	"crypto/subtle"
	"encoding/binary"

	"github.com/tallyhall/tallyhall/internal/record"
)

// A Value is a result's seq, and a tag of the request that asked it. With that the hall tells a repeat from
// a reused key, though the result is in the archive.
//
// The tag is far too short to be a hash, since an asker could search for two requests that share one, and have a receipt sealed
// for the second. So it is a MAC under this node's secret. An asker can then only guess, on the log, with one chance in 2^46 for each node.
// A node that it misled would disagree with all the others, and stop.
type Value [12]byte

// seqBits will do for the numbers that follow a recovery until the year 2326.
const seqBits, tagBits = 50, 8*len(Value{}) - 50

func newValue(seq, tag uint64) (v Value) {
	if seq>>seqBits != 0 {
		panic("ids: a seq has over 50 bits")
	}
	binary.BigEndian.PutUint64(v[:], seq<<(64-seqBits)|tag>>32)
	binary.BigEndian.PutUint32(v[8:], uint32(tag))
	return v
}

// Seq is 0 for a question that is not there.
func (v Value) Seq() uint64 { return binary.BigEndian.Uint64(v[:]) >> (64 - seqBits) }

// Tag returns it padded with zeros, so that it is no request's digest.
func (v Value) Tag() record.Digest { return padded(binary.BigEndian.Uint64(v[4:]) % (1 << tagBits)) }

// Tag returns the [Value.Tag] of what a request asked.
func (x *Index) Tag(request record.Digest) record.Digest {
	return padded(x.tag(request, new([aes.BlockSize]byte)))
}

func padded(tag uint64) (d record.Digest) {
	binary.BigEndian.PutUint64(d[:], tag)
	return d
}

// tag is a CBC-MAC, which is sound for messages of one length.
func (x *Index) tag(request record.Digest, block *[aes.BlockSize]byte) uint64 {
	copy(block[:], request[:])
	x.cipher.Encrypt(block[:], block[:])
	subtle.XORBytes(block[:], block[:], request[aes.BlockSize:])
	x.cipher.Encrypt(block[:], block[:])
	return binary.BigEndian.Uint64(block[:]) >> (64 - tagBits)
}
