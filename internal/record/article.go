package record

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"math"
	"strings"
)

// An ArticleName is what a seat says of an article that its vote rests on.
type ArticleName struct {
	Address   string
	Spoke     bool     // it has read the article's own text, and found something there
	Published int64    // in seconds, if it spoke and its site states the time; otherwise 0
	Text      TextMark // of that text, if it spoke
}

// A TextMark shows whether an article's own text has changed since it was read. The zero value says nothing of it.
type TextMark struct {
	_      struct{} `cbor:",toarray"`
	Digest [3]byte  // short, since no party writes the articles, and so none can search for a collision
	Length uint8    // in steps of 6%
}

// stepsToDouble makes a step of length 6%, and the greatest length over a megabyte.
const stepsToDouble = 12

// MarkOf returns the mark of a text.
func MarkOf(text string) TextMark {
	digest := Hash("text", []byte(text))
	steps := stepsToDouble * math.Log2(float64(len(text)+2))
	return TextMark{Digest: [3]byte(digest[:]), Length: uint8(min(steps, math.MaxUint8))}
}

// IsSameAs reports whether both are known to be of one text.
func (m TextMark) IsSameAs(other TextMark) bool { return m == other && m.Digest != [3]byte{} }

// IsShorterThan allows one step, which a small edit or another advertisement can make.
func (m TextMark) IsShorterThan(other TextMark) bool { return int(m.Length)+1 < int(other.Length) }

// Join returns a mark that stands for two readings of an article. If they differ, no text is the same as both, and one is shorter if it is shorter than either.
func (m TextMark) Join(other TextMark) TextMark {
	if m == other || m == (TextMark{}) || other == (TextMark{}) {
		return cmp.Or(m, other)
	}
	return TextMark{Length: max(m.Length, other.Length)}
}

// The first of these stands before the address of one that has not spoken, and the second before the details of one that has.
const unspoken, detailed = "?", "="

// The details are five bytes of time and a [TextMark], in base 64.
const timeBytes, detailBytes, detailLetters = 5, 9, 12

// String returns the form in which commitments and excuses carry it.
func (a ArticleName) String() string {
	switch {
	case !a.Spoke:
		return unspoken + a.Address
	case a.Published == 0 && a.Text == TextMark{}:
		return a.Address
	}
	details := binary.BigEndian.AppendUint64(nil, uint64(a.Published))[8-timeBytes:]
	details = append(append(details, a.Text.Digest[:]...), a.Text.Length)
	return detailed + base64.RawURLEncoding.EncodeToString(details) + a.Address
}

// ParseArticleName is the inverse of [ArticleName.String]. It takes any text for some address.
func ParseArticleName(name string) ArticleName {
	if address, isUnspoken := strings.CutPrefix(name, unspoken); isUnspoken {
		return ArticleName{Address: address}
	}
	if rest, isDetailed := strings.CutPrefix(name, detailed); isDetailed && len(rest) >= detailLetters {
		if details, err := base64.RawURLEncoding.DecodeString(rest[:detailLetters]); err == nil && len(details) == detailBytes {
			seconds := int64(binary.BigEndian.Uint64(details)) >> (8 * (8 - timeBytes))
			text := TextMark{Digest: [3]byte(details[timeBytes:]), Length: details[detailBytes-1]}
			return ArticleName{Address: rest[detailLetters:], Spoke: true, Published: seconds, Text: text}
		}
	}
	return ArticleName{Address: name, Spoke: true}
}

// LinksRead says which of an appeal's links a seat has read, by their places, since its vote says only that some link of a site was down.
// It goes among the names of its articles. The zero value has none.
type LinksRead string

const linksMark, isRead, isNotRead = "!", "1", "0"

// With adds a place that is later than any which it has.
func (l LinksRead) With(place int) LinksRead {
	marks := cmp.Or(string(l), linksMark)
	return LinksRead(marks + strings.Repeat(isNotRead, len(linksMark)+place-len(marks)) + isRead)
}

// Has reports whether the link in a place was read.
func (l LinksRead) Has(place int) bool {
	at := len(linksMark) + place
	return at < len(l) && l[at:at+1] == isRead
}

// IsLinksRead reports whether one of a seat's names is its [LinksRead], and no article's.
func IsLinksRead(name string) bool { return strings.HasPrefix(name, linksMark) }
