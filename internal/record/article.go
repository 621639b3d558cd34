package record

import (
	"cmp"
	"strconv"
	"strings"
)

// An ArticleName is what a seat says of an article that its vote rests on.
type ArticleName struct {
	Address   string
	Spoke     bool  // it has read the article's own text, and found something there
	Published int64 // in seconds, if it spoke and its site states the time; otherwise 0
}

// The first of these stands before the address of one that has not spoken, and the second between a time and an address.
const unspoken, published = "?", " "

// String returns the form in which commitments and excuses carry it.
func (a ArticleName) String() string {
	switch {
	case !a.Spoke:
		return unspoken + a.Address
	case a.Published != 0:
		return strconv.FormatInt(a.Published, 10) + published + a.Address
	}
	return a.Address
}

// ParseArticleName is the inverse of [ArticleName.String]. It takes any text for some address.
func ParseArticleName(name string) ArticleName {
	if address, isUnspoken := strings.CutPrefix(name, unspoken); isUnspoken {
		return ArticleName{Address: address}
	}
	if stated, address, isDated := strings.Cut(name, published); isDated {
		if seconds, err := strconv.ParseInt(stated, 10, 64); err == nil {
			return ArticleName{Address: address, Spoke: true, Published: seconds}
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
