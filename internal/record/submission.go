package record

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"
)

// The most that an ask or an appeal may carry beside its body.
const (
	MaxMetadata = 1 << 10
	MaxLinks    = 8
	MaxLink     = 512
	MaxText     = 8 << 10 // of a statement or a reason; the log has only its hash
)

// A Submission is what a question keeps of the request that asked it.
type Submission struct {
	_        struct{} `cbor:",toarray"`
	App      string
	Key      string
	Args     []byte
	Metadata []byte
	Links    []string
	Text     []byte
}

// Submission returns what a question keeps of r.
func (r *Request) Submission() Submission {
	return Submission{App: r.App, Key: r.Key, Args: r.Body, Metadata: r.Metadata, Links: r.Links, Text: r.Text}
}

// Request is the inverse of [Request.Submission], but for the signature.
func (s Submission) Request(contract string) *Request {
	return &Request{Kind: Ask, App: s.App, Key: s.Key, Subject: contract, Body: s.Args, Metadata: s.Metadata, Links: s.Links, Text: s.Text}
}

// Size counts the bytes that r's sender chose to put on the log.
func (r *Request) Size() int {
	size := len(r.Body) + len(r.Metadata) + len(r.Text)
	for _, link := range r.Links {
		size += len(link)
	}
	return size
}

// TextHash stands on the log for a party's free text. The salt is kept with
// the text, so once both are erased nobody can even confirm a guess.
func TextHash(salt []byte, text string) Digest { return Hash("text", salt, []byte(text)) }

func (r *Request) checkAttachments() error {
	switch {
	case r.Metadata == nil && r.Links == nil && r.Text == nil:
		return nil
	case r.Kind != Ask && r.Kind != AskAll && r.Kind != Appeal:
		return errors.New("only asks and appeals have metadata, links or a text")
	case len(r.Metadata) > MaxMetadata:
		return fmt.Errorf("the metadata has %d bytes; send at most %d", len(r.Metadata), MaxMetadata)
	case len(r.Metadata) > 0 && (r.Metadata[0] != '{' || !utf8.Valid(r.Metadata) || !json.Valid(r.Metadata)):
		return errors.New("the metadata is not a JSON object")
	case len(r.Text) != 0 && len(r.Text) != sha256.Size:
		return fmt.Errorf("the hash of a text has %d bytes", sha256.Size)
	case len(r.Links) > MaxLinks:
		return fmt.Errorf("there are %d links; send at most %d", len(r.Links), MaxLinks)
	}
	for _, link := range r.Links {
		if !plainAddress(link) {
			return fmt.Errorf("a link is an http or https address of at most %d bytes, in ASCII and without spaces", MaxLink)
		}
	}
	return nil
}

// plainAddress lets links be joined by spaces for the digest, and split one way only.
func plainAddress(link string) bool {
	web := strings.HasPrefix(link, "http://") || strings.HasPrefix(link, "https://")
	return web && len(link) <= MaxLink && Printable(link)
}

// Printable reports whether s is printable ASCII without spaces, as any header can carry.
func Printable(s string) bool {
	return !strings.ContainsFunc(s, func(c rune) bool { return c <= ' ' || c > '~' })
}
