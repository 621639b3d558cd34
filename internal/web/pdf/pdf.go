// Package pdf reads the text of a PDF with PDFium, compiled to WebAssembly.
//
// A hostile file can keep any PDF reader busy, and WebAssembly that can be
// interrupted is several times slower. So each file is read by a child process,
// which is killed at the deadline and takes its memory with it. The child is this
// same program: importing the package is all that it takes to play that part.
package pdf

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallyhall/tallyhall/internal/web/bound"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// Timeout is for one file, once PDFium has started.
const Timeout = 30 * time.Second

// A Document is what was read from a file.
type Document struct {
	Title, Text      string
	Rest             string // the lines that it would gain from annotations which may be out of sight, or a reader's
	Created, Changed source.Stamp
	HasPicture       bool // which may show words that are not read
	Cut              bool // pages were left unread or had little but pictures, or a field's value is in doubt
}

type request struct {
	File    []byte
	MaxText int
}

type reply struct {
	Document
	Error string
}

// Is reports whether a file is a PDF.
func Is(file []byte) bool { return bytes.HasPrefix(bytes.TrimSpace(file), []byte("%PDF-")) }

// Prepare waits until a child is ready for the next [Read]. It may have to compile PDFium, which takes minutes on a busy machine.
func Prepare(ctx context.Context) error {
	child, err := awaitChild(ctx)
	if err == nil {
		turn <- child
	}
	return err
}

// Read returns a file's text, and stops at the first page that takes it past maxText bytes.
func Read(ctx context.Context, file []byte, maxText int) (Document, error) {
	const tail = 2048
	if len(file) > bound.MaxPDF {
		return Document{}, bound.ErrTooLarge
	}
	if !bytes.Contains(file[max(0, len(file)-tail):], []byte("%%EOF")) {
		return Document{}, errors.New("the PDF stops short")
	}
	child, err := awaitChild(ctx)
	if err != nil {
		return Document{}, fmt.Errorf("read PDF: %w", err)
	}
	defer func() { turn <- nil }()
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	answer, err := child.ask(ctx, request{File: file, MaxText: maxText})
	if err != nil {
		return Document{}, fmt.Errorf("read PDF: %w", err)
	}
	if answer.Error != "" {
		return Document{}, fmt.Errorf("read PDF: %s", answer.Error)
	}
	return answer.Document, nil
}
