// Package config holds what an operator's settings are written with.
package config

import (
	"cmp"
	"fmt"
	"time"
)

// A Duration is written like "30s" or "720h".
type Duration time.Duration

// Or returns the duration, or a default if it is not set.
func (d Duration) Or(usual time.Duration) time.Duration { return cmp.Or(time.Duration(d), usual) }

func (d Duration) MarshalText() ([]byte, error) { return []byte(time.Duration(d).String()), nil }

func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	if err != nil || parsed <= 0 {
		return fmt.Errorf(`%q is not a positive duration; write it like "30s" or "720h"`, text)
	}
	*d = Duration(parsed)
	return nil
}
