package world

import (
	"encoding/json"
	"fmt"
	"time"
)

// A Span is when an answer says that a loss began: the first and the last moment that it allows, in Unix seconds.
// The zero Span is that of an answer which has no beginning.
type Span struct{ First, Last int64 }

// ever is the first moment of a beginning for which no date was given.
var ever = time.Date(1900, time.January, 1, 0, 0, 0, 0, time.UTC)

// Undated reports whether it has no real first moment. The lab has incidents before 1900 too, but reports those to the second.
func (s Span) Undated() bool { return s.First == ever.Unix() && s.Last > s.First }

// UnmarshalJSON reads a moment, or its bounds.
func (s *Span) UnmarshalJSON(raw []byte) error {
	var moment time.Time
	if json.Unmarshal(raw, &moment) == nil {
		*s = Span{moment.Unix(), moment.Unix()}
		return nil
	}
	var bounds map[string]time.Time
	err := json.Unmarshal(raw, &bounds)
	first, hasFirst := bounds["at_least"]
	last, hasLast := bounds["at_most"]
	if err != nil || len(bounds) != 2 || !hasFirst || !hasLast || !first.Before(last) {
		return fmt.Errorf("%s is neither a moment nor a span", raw)
	}
	*s = Span{first.Unix(), last.Unix()}
	return nil
}
