package model

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
)

const maxFrames = 256

// A frame is the body of a request on either side of its material. It is the same for all calls about one template.
type frame struct {
	schema        json.RawMessage
	before, after []byte
}

type frameKey struct {
	instructions string
	dialect      dialect
}

func (p *provider) bodyOf(r Request, in dialect) (*bytes.Buffer, error) {
	const escapes = 128 // bytes, which most material stays within
	f, err := p.frameOf(r, in)
	if err != nil {
		return nil, err
	}
	body := bytes.NewBuffer(make([]byte, 0, len(f.before)+len(r.Material)+escapes+len(f.after)))
	body.Write(f.before)
	err = writeJSON(body, r.Material)
	body.Write(f.after)
	return body, err
}

func (p *provider) frameOf(r Request, in dialect) (frame, error) {
	key := frameKey{r.Instructions, in}
	f, isKnown := p.frames.Get(key)
	if isKnown && bytes.Equal(f.schema, r.Schema) {
		return f, nil
	}
	r.Material = rand.Text() // which nothing else in the body can have
	fields := p.protocol.encode(&p.cfg, r)
	in.apply(fields)
	overlay(fields, p.cfg.Parameters)
	var body bytes.Buffer
	if err := writeJSON(&body, fields); err != nil {
		return frame{}, err
	}
	f.schema = r.Schema
	f.before, f.after, _ = bytes.Cut(body.Bytes(), []byte(`"`+r.Material+`"`))
	p.frames.Add(key, f)
	return f, nil
}

func writeJSON(to *bytes.Buffer, value any) error {
	encoder := json.NewEncoder(to)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(value); err != nil {
		return err
	}
	to.Truncate(to.Len() - len("\n"))
	return nil
}

// overlay lays an operator's parameters over a request's. Objects are merged, and a null removes a field.
func overlay(fields, parameters map[string]any) {
	for name, value := range parameters {
		ours, isObject := fields[name].(map[string]any)
		theirs, bothAre := value.(map[string]any)
		switch {
		case value == nil:
			delete(fields, name)
		case isObject && bothAre:
			overlay(ours, theirs)
		default:
			fields[name] = value
		}
	}
}
