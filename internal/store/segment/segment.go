// Package segment keeps history in files that are only ever appended to.
//
// A segment is one series' frames for one span of heights. The spans are the same on every node, and no frame refers to
// another file, so a segment can be copied, checked or dropped by itself. It is one file, or a few: a process appends only
// to files that it has made, and begins new ones after a backup. So no file is ever cut short or written twice, a backup may
// share them, and a crash leaves at worst a torn tail that nothing refers to. A frame may thus occur twice in a segment.
//
//	file   SERIES-SPAN-PART.seg: the magic line, and then frames
//	frame  length of the rest (4) | CRC-32C of what follows (4) | kind (1) | height (8) | the payload, as an S2 block
//
// Numbers are big-endian.
package segment

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"

	"github.com/tallyhall/tallyhall/internal/durable"
)

// SpanHeights is how many heights a segment covers: 25 minutes at the peak, and about an hour of an idle log.
const SpanHeights = 4096

const (
	magic       = "tallyhall segment 1\n"
	lengthBytes = 4
	sumBytes    = 4
	labelBytes  = 1 + 8
	// Readers mostly want one row after another, so they share the last few frames, unless those are large.
	cachedFrames, mostCachedBytes = 128, 128 << 10
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A Series is the segments of one lifetime.
type Series uint8

const (
	Results Series = iota // kept for good
	Records               // kept for as long as the operator wants
)

var nameFormats = [...]string{Results: "results-%08d-%d.seg", Records: "records-%08d-%d.seg"}

// A File is one part of a segment.
type File struct {
	_          struct{} `cbor:",toarray"`
	Series     Series
	Span, Part uint64
}

func (f File) String() string { return fmt.Sprintf(nameFormats[f.Series], f.Span, f.Part) }

// ParseName returns the file that has a name, if any does.
func ParseName(name string) (f File, ok bool) {
	for series, format := range nameFormats {
		if _, err := fmt.Sscanf(name, format, &f.Span, &f.Part); err == nil {
			f.Series = Series(series)
			return f, f.String() == name
		}
	}
	return f, false
}

// An Address is where a frame begins.
type Address struct {
	_      struct{} `cbor:",toarray"`
	File   File
	Offset int64
}

// A Frame is what is checked and compressed as one.
type Frame struct {
	Kind    byte
	Height  uint64
	Payload []byte
}

func (f Frame) appendTo(to []byte) []byte {
	const headBytes = lengthBytes + sumBytes + labelBytes
	to = slices.Grow(to, headBytes+s2.MaxEncodedLen(len(f.Payload)))
	whole := to[len(to):cap(to)]
	whole = whole[:headBytes+len(s2.Encode(whole[headBytes:], f.Payload))]
	summed := whole[lengthBytes+sumBytes:]
	summed[0] = f.Kind
	binary.BigEndian.PutUint64(summed[1:], f.Height)
	binary.BigEndian.PutUint32(whole, uint32(len(whole)-lengthBytes))
	binary.BigEndian.PutUint32(whole[lengthBytes:], crc32.Checksum(summed, castagnoli))
	return to[:len(to)+len(whole)]
}

// ErrTorn means that there is no whole frame at a place.
var ErrTorn = durable.Corruptf("a frame is cut short or damaged")

// FirstOffset is that of every file's first frame.
const FirstOffset = int64(len(magic))

// ReadFrame returns the frame at an offset of a file of some size, and the offset of the next.
func ReadFrame(file io.ReaderAt, size, offset int64) (_ Frame, next int64, err error) {
	summed, next, err := readSummed(file, size, offset)
	if err != nil {
		return Frame{}, 0, err
	}
	payload, err := s2.Decode(nil, summed[labelBytes:])
	return Frame{Kind: summed[0], Height: binary.BigEndian.Uint64(summed[1:]), Payload: payload}, next, err
}

// readSummed returns all of a frame that its checksum covers, once it has checked that.
func readSummed(file io.ReaderAt, size, offset int64) (summed []byte, next int64, err error) {
	var length [lengthBytes]byte
	if offset+lengthBytes > size {
		return nil, 0, ErrTorn
	}
	if _, err := file.ReadAt(length[:], offset); err != nil {
		return nil, 0, err
	}
	rest := int64(binary.BigEndian.Uint32(length[:]))
	next = offset + lengthBytes + rest
	if next > size || rest < sumBytes+labelBytes {
		return nil, 0, ErrTorn
	}
	whole := make([]byte, rest)
	if _, err := file.ReadAt(whole, offset+lengthBytes); err != nil {
		return nil, 0, err
	}
	summed = whole[sumBytes:]
	if crc32.Checksum(summed, castagnoli) != binary.BigEndian.Uint32(whole) {
		return nil, 0, ErrTorn
	}
	return summed, next, nil
}

// Read returns the payload of a frame that has been committed, and opens its file through fs. The caller must not change it.
func (d *Dir) Read(fs vfs.FS, at Address) ([]byte, error) {
	if payload, ok := d.cache.Get(at); ok {
		return payload, nil
	}
	var frame Frame
	err := d.use(fs, at, func(file io.ReaderAt, size int64) (err error) {
		frame, _, err = ReadFrame(file, size, at.Offset)
		return err
	})
	if err != nil {
		return nil, err
	}
	if len(frame.Payload) <= mostCachedBytes {
		d.cache.Add(at, frame.Payload)
	}
	return frame.Payload, nil
}

// Check holds a frame on the disk to its checksum.
func (d *Dir) Check(fs vfs.FS, at Address) error {
	return d.use(fs, at, func(file io.ReaderAt, size int64) error {
		_, _, err := readSummed(file, size, at.Offset)
		return err
	})
}

func (d *Dir) use(fs vfs.FS, at Address, read func(file io.ReaderAt, size int64) error) error {
	file, err := fs.Open(d.path(at.File))
	if errors.Is(err, os.ErrNotExist) {
		return durable.Corruptf("%s is missing", at.File)
	} else if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if err := read(file, info.Size()); err != nil {
		return fmt.Errorf("%s, at byte %d: %w", at.File, at.Offset, err)
	}
	return nil
}

// Forget drops the frames that readers share.
func (d *Dir) Forget() { d.cache.Purge() }
