package home

import (
	"fmt"
	"io"
	"log/slog"
)

// A LogFormat is "text", the default, or "json".
type LogFormat string

func (f *LogFormat) UnmarshalText(text []byte) error {
	if *f = LogFormat(text); *f != "text" && *f != "json" {
		return fmt.Errorf(`%q is not a log format; use "text" or "json"`, text)
	}
	return nil
}

// Logger writes one event to a line. Each names its validator, since the lines
// of many are often gathered in one place.
func (s *Settings) Logger(w io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: s.LogLevel}
	var handler slog.Handler = slog.NewTextHandler(w, options)
	if s.LogFormat == "json" {
		handler = slog.NewJSONHandler(w, options)
	}
	return slog.New(handler).With("validator", s.Self)
}
