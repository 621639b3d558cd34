// Package strictjson reads JSON in which nothing may go unread, so that a
// misspelt setting is not silently ignored, and a signed file has no room for
// what its signers never saw.
package strictjson

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
)

// WithoutMark drops the byte-order mark with which some editors begin a file.
func WithoutMark(file []byte) []byte { return bytes.TrimPrefix(file, []byte("\ufeff")) }

// Unmarshal is like [json.Unmarshal], but refuses a key that v has no field for.
func Unmarshal(data []byte, v any) error {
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
