package home

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/tallyhall/tallyhall/internal/durable"
	"github.com/tallyhall/tallyhall/internal/strictjson"
)

// WritePrivate writes a JSON file that only its owner can read.
func WritePrivate(path string, v any) error {
	file, err := json.MarshalIndent(v, "", "\t")
	if err != nil {
		return err
	}
	return durable.Replace(path, append(file, '\n'), 0o600)
}

// ReadPrivate reads a JSON file, unless others could have read it too.
func ReadPrivate(path string, v any) error {
	file, err := readPrivate(path)
	if err != nil {
		return err
	}
	if err := strictjson.Unmarshal(strictjson.WithoutMark(file), v); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

var errOpenToOthers = errors.New("holds secrets, and is open to other users; run chmod 600 on it")

func readPrivate(path string) ([]byte, error) {
	if info, err := os.Stat(path); err == nil && info.Mode().Perm()&0o077 != 0 {
		return nil, fmt.Errorf("%s %w", path, errOpenToOthers)
	}
	return os.ReadFile(path)
}
