package record

import (
	"encoding/binary"
	"math/bits"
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

// lendText returns bytes that the caller must copy.
func (u *unpacker) lendText() []byte {
	if !u.flag() {
		return nil
	}
	size := int(min(u.small(usualTextBits), uint64(mostCharacters*u.size))) + 1
	if u.characters += size; !u.require(u.needs() <= u.size) {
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
	said := u.said
	for len(said) < end {
		next, left := u.peek(), widest
		c := codeAtStartOf[next%(1<<longestCode)]
		for ; c.symbol > backReference && left >= longestCode && len(said) < end; c = codeAtStartOf[next%(1<<longestCode)] {
			said, next, left = append(said, c.symbol), next>>(c.length%64), left-int(c.length)
		}
		if u.taken += widest - left; left < widest {
			continue
		}
		if u.taken += int(c.length); c.symbol == escape {
			said = append(said, byte(u.read(8)))
			continue
		}
		length := shortestRepeat + int(u.read(repeatBits))
		if !u.require(len(said) > 0 && len(said)+length <= end) {
			break
		}
		distance := 1 + int(u.read(distanceBits(len(said))))
		if !u.require(distance <= len(said)) {
			break
		}
		for range length { // A stretch may overlap its own copy.
			said = append(said, said[len(said)-distance])
		}
	}
	u.said = said
}
