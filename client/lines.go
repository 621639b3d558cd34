package client

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"iter"
)

// So much of a stream is read ahead, which is more than a node writes at a time. The node then need not wait for the reader.
const runBytes, runsAhead = 128 << 10, 8

// A line of an event stream is blank, or has an id, an event or an error, or else means nothing.
type line struct {
	blank    bool
	id       string
	event    *Event // has passed [checkEvent], which says nothing of its order
	previous uint64
	err      error
}

// readLines yields a stream's lines in order, until it ends or ctx does. It checks runs of them side by side.
// The caller must end ctx afterward.
func readLines(ctx context.Context, stream io.Reader, v *Verifier) iter.Seq[line] {
	runs := make(chan chan []line, runsAhead)
	queue := func(read func() []line) {
		run := make(chan []line, 1)
		select {
		case runs <- run:
			go func() { run <- read() }()
		case <-ctx.Done():
		}
	}
	go func() {
		defer close(runs)
		scanner := bufio.NewScanner(stream)
		scanner.Buffer(make([]byte, runBytes), maxEvent)
		scanner.Split(wholeLines)
		for ctx.Err() == nil && scanner.Scan() {
			text := bytes.Clone(scanner.Bytes())
			queue(func() []line { return parseLines(text, v) })
		}
		if err := scanner.Err(); err != nil {
			queue(func() []line { return []line{{err: fmt.Errorf("%w: %w", errBrokeOff, err)}} })
		}
	}()
	return func(yield func(line) bool) {
		for run := range runs {
			for _, l := range <-run {
				if ctx.Err() != nil || !yield(l) {
					return
				}
			}
		}
	}
}

// wholeLines is a [bufio.SplitFunc] that takes all the lines that have come.
func wholeLines(data []byte, atEOF bool) (int, []byte, error) {
	end := bytes.LastIndexByte(data, '\n') + 1
	if atEOF {
		end = len(data)
	}
	if end == 0 {
		return 0, nil, nil
	}
	return end, data[:end], nil
}

func parseLines(text []byte, v *Verifier) (lines []line) {
	for raw := range bytes.Lines(text) {
		raw = bytes.TrimRight(raw, "\r\n")
		l := line{blank: len(raw) == 0}
		if id, ok := bytes.CutPrefix(raw, []byte("id: ")); ok {
			l.id = string(id)
		} else if data, ok := bytes.CutPrefix(raw, []byte("data:")); ok { // An event is always one line.
			l.event = new(Event)
			if err := json.Unmarshal(data, l.event); err != nil {
				l.err = fmt.Errorf("unreadable event: %w", err)
			} else {
				l.previous, l.err = checkEvent(v, l.event)
			}
		}
		if lines = append(lines, l); l.err != nil {
			break
		}
	}
	return lines
}
