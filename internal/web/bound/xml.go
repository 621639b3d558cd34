package bound

import (
	"encoding/xml"
	"errors"
	"io"
)

// An XMLDecoder forgives what feeds get wrong, such as a bare ampersand or a
// control character, but not a document that stops short. It reads UTF-8.
type XMLDecoder struct {
	decoder *xml.Decoder
	input   xmlInput
	depth   int
}

// NewXMLDecoder returns a decoder that holds one token at a time.
func NewXMLDecoder(body []byte) *XMLDecoder {
	d := &XMLDecoder{input: xmlInput{body: body}}
	d.decoder = xml.NewDecoder(&d.input)
	d.decoder.Strict, d.decoder.Entity = false, xml.HTMLEntity
	d.decoder.CharsetReader = func(_ string, decoded io.Reader) (io.Reader, error) { return decoded, nil }
	return d
}

// Token is [xml.Decoder.Token].
func (d *XMLDecoder) Token() (xml.Token, error) {
	d.input.token = int(d.decoder.InputOffset())
	token, err := d.decoder.Token()
	switch token.(type) {
	case xml.StartElement:
		d.depth++
	case xml.EndElement:
		d.depth--
	}
	if err != nil {
		return nil, err
	}
	return token, atMost(MaxDepth, d.depth, "levels")
}

// An xmlInput ends a tag that goes on too long, since every two bytes of it may be an attribute.
type xmlInput struct {
	body      []byte
	token, at int
}

func (in *xmlInput) ReadByte() (byte, error) {
	const maxTag = 64 << 10
	if in.at == len(in.body) {
		return 0, io.EOF
	}
	if in.at-in.token > maxTag && in.body[in.token] == '<' && in.body[in.token+1] != '!' {
		return 0, atMost(maxTag, in.at-in.token, "bytes in a tag")
	}
	c := in.body[in.at]
	in.at++
	if c < ' ' && c != '\n' && c != '\t' {
		return ' ', nil
	}
	return c, nil
}

// Read is never called, since the decoder prefers ReadByte.
func (in *xmlInput) Read([]byte) (int, error) { return 0, errors.ErrUnsupported }
