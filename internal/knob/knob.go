package knob

import (
	"os"
	"strconv"
	"strings"
)

func Get(name string, otherwise int) int {
	for _, pair := range strings.Split(os.Getenv("KNOBS"), ",") {
		if k, v, _ := strings.Cut(pair, "="); k == name {
			n, _ := strconv.Atoi(v)
			return n
		}
	}
	return otherwise
}
