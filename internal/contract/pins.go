package contract

import (
	"slices"
	"strings"

	"github.com/tallyhall/tallyhall/internal/web/source"
)

// PinNote begins the note that names the digest of a pinned source.
const PinNote = "sha256:"

// NotePins adds to a result's notes the digest of each document that the case's sources are pinned to.
func (c *Case) NotePins(notes string) string {
	if !c.mayPin() {
		return notes
	}
	b, _ := c.Brief() // One that fails has no sources.
	for _, address := range b.Sources {
		if digest, pinned := source.Pin(address); pinned && !strings.Contains(notes, digest) {
			notes += "," + PinNote + digest
		}
	}
	return strings.TrimPrefix(notes, ",")
}

// mayPin spares most cases their brief. The # of a pin can come only from the template or its params.
func (c *Case) mayPin() bool {
	return c.template.mentionsPins || strings.Contains(string(c.cover[c.current].Terms.params), "#")
}

// copiesOf lists the other sources that are pinned to the same bytes as one is, a line each.
func (b Brief) copiesOf(address string) string {
	digest, pinned := source.Pin(address)
	if !pinned {
		return ""
	}
	return strings.Join(slices.DeleteFunc(slices.Clone(b.Sources), func(other string) bool {
		theirs, _ := source.Pin(other)
		return theirs != digest || other == address
	}), "\n")
}

func hasBadPin(address string) bool {
	digest, pinned := source.Pin(address)
	return pinned && !source.IsDigest(digest)
}

func notADigest(text string) *Error {
	return &Error{Problem: quote(text) + " is not a SHA-256", Fix: "give its 64 hexadecimal digits, as sha256sum prints them"}
}
