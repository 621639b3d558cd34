package accounts

import (
	"maps"
	"sync"
	"weak"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A formCache has the templates of one-off questions, by name. It is no part of the state. It keeps the latest few alive, and finds any other that is still in use.
//
// Invariant: a name has only one parsed template at a time, as a published one has. Cases are compared
// by their templates' addresses, so with two, what a node did would depend on what it had forgotten.
type formCache struct {
	mu      sync.Mutex
	byName  map[string]knownForm
	latest  [64]*contract.Template
	newest  int // among those
	sweepAt int
}

type knownForm struct {
	source []byte
	digest record.Digest
	parsed weak.Pointer[contract.Template]
}

// formTemplate parses outside the lock, so that the hall never waits for a request that is being vetted.
func (b *Books) formTemplate(name string) (*Template, error) {
	if t := b.forms.use(name, nil, nil); t != nil {
		return t, nil
	}
	source := formNamed(name).source()
	parsed, err := b.host.Parse(source)
	if err != nil {
		return nil, err
	}
	return b.forms.use(name, source, parsed), nil
}

// use returns the template that has a name. If there is none, the one that is given gets the name, unless that is nil.
func (f *formCache) use(name string, source []byte, given *contract.Template) *Template {
	f.mu.Lock()
	defer f.mu.Unlock()
	known := f.byName[name]
	parsed := known.parsed.Value()
	if parsed == nil && given == nil {
		return nil
	} else if parsed == nil {
		known, parsed = knownForm{source, record.TemplateDigest(source), weak.Make(given)}, given
		f.byName[name] = known
		f.sweep()
	}
	if f.latest[f.newest] != parsed {
		f.newest = (f.newest + 1) % len(f.latest)
		f.latest[f.newest] = parsed
	}
	return &Template{Name: name, Source: known.source, digest: known.digest, parsed: parsed}
}

func (f *formCache) sweep() {
	if len(f.byName) > f.sweepAt {
		maps.DeleteFunc(f.byName, func(_ string, known knownForm) bool { return known.parsed.Value() == nil })
		f.sweepAt = 2*len(f.byName) + len(f.latest)
	}
}
