// Package strictjson reads JSON that has one meaning, and in which nothing goes unread. So a misspelt
// setting is not silently ignored, and what was signed is the same to Go, Python, JavaScript and a person.
//
// Go alone matches names in any case, lets the last of two members win, and replaces text that is
// not Unicode. Other parsers differ in each of those, and in how large a number or how deep a list they take.
package strictjson

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
)

// WithoutMark drops the byte-order mark with which some editors begin a file.
func WithoutMark(file []byte) []byte { return bytes.TrimPrefix(file, []byte("\ufeff")) }

// Unmarshal is like [json.Unmarshal], but refuses whatever [Check] or [CheckNames] does, and a member that v has no field for.
func Unmarshal(data []byte, v any) error {
	if err := Check(data); err != nil {
		return err
	}
	return UnmarshalPlain(data, v)
}

// UnmarshalPlain is [Unmarshal] without [Check], for a reply of the API. That keeps
// some members as their senders wrote them, perhaps under rules that were less strict.
func UnmarshalPlain(data []byte, v any) error {
	if err := UnmarshalKnown(data, v); err != nil {
		return err
	}
	return CheckNames(data, v)
}

// UnmarshalKnown refuses only a member that v has no field for. It is for an unsigned wrapper that is written afresh before it is kept.
func UnmarshalKnown(data []byte, v any) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(v); err != nil {
		return err
	}
	if _, err := decoder.Token(); err != io.EOF {
		return errors.New("something follows its end")
	}
	return nil
}
