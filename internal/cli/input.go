package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/tallyhall/tallyhall/internal/strictjson"
)

// readInput reads a file, or standard input for "-".
func readInput(name string) ([]byte, error) {
	if name == "-" {
		return io.ReadAll(os.Stdin)
	}
	return os.ReadFile(name)
}

// openInput is readInput for a file that may be large.
func openInput(name string) (io.ReadCloser, error) {
	if name == "-" {
		return io.NopCloser(os.Stdin), nil
	}
	return os.Open(name)
}

// readJSON is readInput for a file of JSON.
func readJSON(name string) ([]byte, error) {
	file, err := readInput(name)
	return strictjson.WithoutMark(file), err
}

// jsonArgument reads JSON that is given in place, or as @FILE.
func jsonArgument(name, text string) (data []byte, err error) {
	data = []byte(text)
	if file, ok := strings.CutPrefix(text, "@"); ok {
		if data, err = readJSON(file); err != nil {
			return nil, err
		}
	}
	if !json.Valid(data) {
		return nil, exitError{exitUsage, fmt.Errorf(`%s must be JSON, such as '{"name": "value"}', or @FILE`, name)}
	}
	return data, nil
}

func parseFile[T any](file string, parse func([]byte) (T, error)) (parsed T, err error) {
	source, err := os.ReadFile(file)
	if err != nil {
		return parsed, err
	}
	if parsed, err = parse(source); err != nil {
		return parsed, fmt.Errorf("%s: %w", file, err)
	}
	return parsed, nil
}
