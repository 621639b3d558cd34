package contract

import (
	"strconv"
	"strings"
	"time"
)

const day = 24 * time.Hour

// parseDuration reads Go's notation, with whole days before it if need be: 90m, 7d, 1d12h.
func parseDuration(text string) (time.Duration, bool) {
	count, rest, found := strings.Cut(text, "d")
	if !found {
		d, err := time.ParseDuration(text)
		return d, err == nil
	}
	days, err := strconv.ParseUint(count, 10, 16)
	if err != nil || rest == "" {
		return time.Duration(days) * day, err == nil
	}
	d, err := time.ParseDuration(rest)
	return time.Duration(days)*day + d, err == nil && d >= 0 && d < day
}
