package contract

import (
	"maps"
	"sync"
	"weak"
)

// shared has the templates that nobody has published. It keeps the latest few alive, and finds any other that is still in use.
var shared = struct {
	sync.Mutex
	bySource map[string]weak.Pointer[Template]
	latest   [64]*Template
	uses     int
	sweepAt  int
}{bySource: map[string]weak.Pointer[Template]{}}

// ParseShared is [Parse], but one source has only one template at a time, as a published one has. Cases
// are compared by their templates' addresses, so with two, what a node did would depend on what it had forgotten.
func ParseShared(source []byte) (*Template, error) {
	shared.Lock()
	defer shared.Unlock()
	t := shared.bySource[string(source)].Value()
	if t == nil {
		var err error
		t, err = Parse(source)
		if err != nil {
			return nil, err
		}
		shared.bySource[string(source)] = weak.Make(t)
	}
	if shared.latest[shared.uses] != t {
		shared.uses = (shared.uses + 1) % len(shared.latest)
		shared.latest[shared.uses] = t
	}
	if len(shared.bySource) > shared.sweepAt {
		maps.DeleteFunc(shared.bySource, func(_ string, p weak.Pointer[Template]) bool { return p.Value() == nil })
		shared.sweepAt = 2*len(shared.bySource) + len(shared.latest)
	}
	return t, nil
}
