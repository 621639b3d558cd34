// Package knob switches trials on, by KNOBS=name=number,... in the environment.
package knob

import (
	"os"
	"strconv"
	"strings"
)

// Get returns a knob's number, or the usual one.
func Get(name string, usual int) int {
	for k := range strings.SplitSeq(os.Getenv("KNOBS"), ",") {
		if n, v, _ := strings.Cut(k, "="); n == name {
			i, _ := strconv.Atoi(v)
			return i
		}
	}
	return usual
}
