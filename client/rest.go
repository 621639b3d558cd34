package client

import (
	"errors"
	"math"
	"net/http"
	"strconv"
	"time"
)

// longestRest bounds how long a Retry-After is heeded.
const longestRest = time.Hour

// RetryAfter returns how long a reply asks to be left alone, in whole seconds, or 0.
func RetryAfter(header http.Header) (seconds int) {
	value := header.Get("Retry-After")
	if date, err := http.ParseTime(value); err == nil {
		return max(int(math.Ceil(time.Until(date).Seconds())), 0)
	}
	seconds, _ = strconv.Atoi(value) // Anything else asks for nothing.
	return max(seconds, 0)
}

// rests holds until when each node has asked to be left alone by one call. A node speaks only for itself, so a liar can delay nobody.
type rests map[int]time.Time

// note heeds a node that is busy or unsure.
func (r rests) note(node int, err error) {
	p, ok := errors.AsType[*Problem](err)
	if !ok || p.RetryAfterS <= 0 || isRefusal(p) {
		return
	}
	until := time.Now().Add(time.Duration(min(p.RetryAfterS, int(longestRest.Seconds()))) * time.Second)
	if until.After(r[node]) {
		r[node] = until
	}
}

// wait returns how long it is until any node may be asked.
func (t *tour) wait() time.Duration {
	wait := longestRest
	for node := 0; node < len(t.doubts) && wait > 0; node++ {
		wait = min(wait, max(time.Until(t.rests[node]), 0))
	}
	return wait
}

// next passes over the nodes that are resting, unless all are.
func (t *tour) next() int {
	node := t.step()
	for time.Now().Before(t.rests[node]) && t.wait() == 0 {
		node = t.step()
	}
	return node
}
