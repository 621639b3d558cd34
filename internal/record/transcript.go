package record

import (
	"encoding/hex"
	"strings"
)

const (
	// MaxTranscript bounds an encoded [Transcript].
	MaxTranscript = 512 << 10
	// MaxModel bounds the name of a validator's model.
	MaxModel = 200
)

// A Transcript is what a seat showed its model, of the pages that it quotes. The log has only its digest.
type Transcript struct {
	_            struct{}    `cbor:",toarray"`
	Instructions string      `json:"instructions,omitempty" doc:"What the model was told before each page. Absent if no model read any."`
	Pages        []ShownPage `json:"pages"`
}

// A ShownPage is what one call to a model had, besides its instructions. Data that a rule reads has only its address and its text.
type ShownPage struct {
	_        struct{} `cbor:",toarray"`
	URL      string   `json:"url" doc:"After redirects."`
	Question string   `json:"question,omitempty"`
	Note     string   `json:"note,omitempty" doc:"What the model was told about the page."`
	Text     string   `json:"text,omitempty"`
	Withheld string   `json:"withheld,omitempty" enum:"key,length" doc:"Why there is no text. key: the validator has a key for that site. length: the pages together were too long."`
}

// Why a page's text is left out.
const (
	WithheldForKey    = "key"
	WithheldForLength = "length"
)

// A TranscriptDigest names a transcript.
type TranscriptDigest [16]byte

func (d TranscriptDigest) String() string { return hex.EncodeToString(d[:]) }

// DigestOfTranscript returns that of an encoded one.
func DigestOfTranscript(encoded []byte) TranscriptDigest {
	whole := Hash("transcript", encoded)
	return TranscriptDigest(whole[:len(TranscriptDigest{})])
}

// Fit makes a transcript's texts valid UTF-8, as JSON needs, leaves out the longest until the rest fit, and
// returns its encoding. That is nil if it is too long even without them.
func (t *Transcript) Fit() []byte {
	for i := range t.Pages {
		p := &t.Pages[i]
		for _, text := range []*string{&p.URL, &p.Question, &p.Note, &p.Text} {
			*text = strings.ToValidUTF8(*text, "\uFFFD")
		}
	}
	for {
		encoded := Encode(t)
		if len(encoded) <= MaxTranscript {
			return encoded
		}
		longest := new(ShownPage)
		for i := range t.Pages {
			if len(t.Pages[i].Text) > len(longest.Text) {
				longest = &t.Pages[i]
			}
		}
		if longest.Text == "" {
			return nil
		}
		longest.Text, longest.Withheld = "", WithheldForLength
	}
}

// OpenTranscript decodes one, or returns nil if it is not the one with that digest, in its one proper encoding.
func OpenTranscript(encoded []byte, digest TranscriptDigest) *Transcript {
	t := new(Transcript)
	if len(encoded) > MaxTranscript || DigestOfTranscript(encoded) != digest || Decode(encoded, t) != nil || DigestOfTranscript(t.Fit()) != digest {
		return nil
	}
	return t
}
