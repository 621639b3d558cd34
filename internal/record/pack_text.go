package record

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"unsafe"
)

// Passages, wordings, names and arguments are a quarter of the log, and each is too short for a general compressor. So a text is
// its length, and then its characters in a fixed prefix code that suits English and JSON. Where it repeats a stretch of the
// batch's texts so far, it refers back to that. A text that is long, or would gain nothing, stays as it is among the plain bytes.
const (
	usualTextBits = 4       // of a length
	longestCoded  = 1 << 10 // text

	escape, backReference = 0x00, 0x01 // these symbols are followed by any byte, and by a stretch's length and distance

	shortestRepeat, repeatBits = 5, 4
	longestRepeat              = shortestRepeat + 1<<repeatBits - 1
	farthestRepeat             = 1 << 12
)

// symbolsByLength has those whose codes take so many bits. No code is left over.
var symbolsByLength = [...]string{
	3: " ",
	4: "eta",
	5: "oinsrhldc\x01",
	6: "umfpgwyb\"\x00",
	7: "vk0123456789-.,",
	8: "jxqz:/{}T",
	9: "ABCDEFGHIJKLMNOPQRSUVWXYZ_'[]()=&?",
}

const longestCode = len(symbolsByLength) - 1

type code struct {
	bits   uint16
	symbol byte
	length uint8 // 0 if the symbol has no code
}

var codeOf, codeAtStartOf = func() (bySymbol [256]code, byStart [1 << longestCode]code) {
	var next uint16
	for length, symbols := range symbolsByLength {
		for _, symbol := range []byte(symbols) {
			c := code{bits.Reverse16(next) >> (16 - length), symbol, uint8(length)}
			for start := int(c.bits); start < len(byStart); start += 1 << length {
				byStart[start] = c
			}
			bySymbol[symbol], next = c, next+1
		}
		next *= 2
	}
	return bySymbol, byStart
}()

// distanceBits is enough to reach back from the end of so many characters.
func distanceBits(characters int) int { return bits.Len(uint(min(characters, farthestRepeat) - 1)) }

func (p *packer) text(text string) { packText(p, text) }
func (p *packer) bytes(b []byte)   { packText(p, b) }

func packText[Text string | []byte](p *packer, text Text) {
	p.characters += len(text)
	if !p.flag(len(text) > 0) {
		return
	}
	p.small(uint64(len(text)-1), usualTextBits)
	if len(text) <= longestCoded {
		before, from := p.bitWriter, len(p.said)
		p.said = append(p.said, text...)
		p.flag(true)
		if p.encode(from); p.size()-before.size() <= 8*len(text) {
			return
		}
		p.bitWriter = before
		p.flag(false)
	}
	p.plain = append(p.plain, text...)
}

// encode writes what has been said from some place on.
func (p *packer) encode(at int) {
	symbol := func(s byte) { p.write(uint64(codeOf[s].bits), int(codeOf[s].length)) }
	for at < len(p.said) {
		c := p.said[at]
		switch distance, length := p.findRepeat(at); {
		case length >= shortestRepeat:
			symbol(backReference)
			p.write(uint64(length-shortestRepeat), repeatBits)
			p.write(uint64(distance-1), distanceBits(at))
			at += length
			continue
		case c > backReference && codeOf[c].length > 0:
			symbol(c)
		default:
			symbol(escape)
			p.write(uint64(c), 8)
		}
		at++
	}
}

// findRepeat looks for what follows a place at the last one that began with the same four characters, or with others of that hash.
func (p *packer) findRepeat(at int) (distance, length int) {
	if at+shortestRepeat > len(p.said) {
		return 0, 0
	}
	const mixer = 0x9e3779b1
	last := &p.places[binary.LittleEndian.Uint32(p.said[at:])*mixer>>(32-placeBits)]
	distance, *last = int(uint16(at)-*last), uint16(at)
	if distance == 0 || distance > min(at, farthestRepeat) {
		return 0, 0
	}
	for length < longestRepeat && at+length < len(p.said) && p.said[at+length] == p.said[at+length-distance] {
		length++
	}
	return distance, length
}

const placeBits = 10

func (u *unpacker) text() string  { return string(u.lendText()) }
func (u *unpacker) bytes() []byte { return append([]byte(nil), u.lendText()...) }

// Together copies some lent texts into one allocation, and puts the copies in their places. They are then one thing to the collector, and come into a cache at once.
func Together(texts ...[]byte) {
	size := 0
	for _, text := range texts {
		size += len(text)
	}
	room := make([]byte, 0, size)
	for i, text := range texts {
		if len(text) > 0 {
			room = append(room[len(room):], text...)
			texts[i] = slices.Clip(room)
		}
	}
}

// AsString takes over bytes that will never change.
func AsString(own []byte) string { return unsafe.String(unsafe.SliceData(own), len(own)) }

// lendText returns bytes that the caller must copy.
func (u *unpacker) lendText() []byte {
	if !u.flag() {
		return nil
	}
	size := int(min(u.small(usualTextBits), uint64(mostCharacters*u.total))) + 1
	if u.characters += size; !u.require(u.needs() <= u.total) {
		return nil
	} else if size > longestCoded {
		return u.take(size)
	}
	from := len(u.said)
	if u.flag() {
		u.decode(from + size)
	} else {
		u.said = append(u.said, u.take(size)...)
	}
	return u.said[from:]
}

// decode adds to what has been said, until that has so many characters.
func (u *unpacker) decode(end int) {
	at := len(u.said)
	u.said = slices.Grow(u.said, end-at)[:end]
	for at = u.decodePlain(at); at < end; at = u.decodePlain(at) {
		c := codeAtStartOf[u.peek()%(1<<longestCode)]
		if u.taken += uint(c.length); c.symbol == escape {
			u.said[at], at = byte(u.read(8)), at+1
			continue
		}
		length, distance := shortestRepeat+int(u.read(repeatBits)), 1+int(u.read(uint(distanceBits(max(at, 1)))))
		if !u.require(at+length <= end && distance <= at) {
			return
		}
		to, from := u.said[at:at+length], u.said[at-distance:][:length]
		for i := range to { // A stretch may overlap its own copy.
			to[i] = from[i]
		}
		at += length
	}
}

// decodePlain fills in what has been said from some place on, up to the first symbol that is no character. It returns how far it has come.
func (u *unpacker) decodePlain(at int) int {
	said := u.said
	for at < len(said) {
		next, taken := u.peek(), uint(0)
		for last := min(at+widest/longestCode, len(said)); at < last; at++ {
			c := &codeAtStartOf[next>>(taken%64)%(1<<longestCode)]
			if c.symbol <= backReference {
				u.taken += taken
				return at
			}
			said[at], taken = c.symbol, taken+uint(c.length)
		}
		u.taken += taken
	}
	return at
}
