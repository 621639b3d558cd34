package model

import (
	"hash/maphash"
	"regexp"
	"strings"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// Servers that speak one protocol differ in the fields that they take. What a provider takes is learned from its replies.

// The fields of OpenAI's protocol that only some servers know.
const (
	newLimit, oldLimit = "max_completion_tokens", "max_tokens" // Some models refuse the old name.
	cacheOptions       = "prompt_cache_options"
)

// A dialect is how requests depart from their protocol's usual form.
type dialect struct {
	needsOldLimit, refusesNewLimit bool
	// A provider may charge extra to write each prompt to its cache. Ours all differ, so none would ever be read from there.
	chargesForCache, refusesCacheOptions bool
}

func (d dialect) apply(fields map[string]any) {
	if limit, isSet := fields[newLimit]; isSet && (d.needsOldLimit || d.refusesNewLimit) {
		fields[oldLimit] = limit
	}
	if d.refusesNewLimit {
		delete(fields, newLimit)
	}
	if d.chargesForCache && !d.refusesCacheOptions {
		fields[cacheOptions] = map[string]any{"mode": "explicit"}
	}
}

// unknownField tells a field that a server does not know from one whose value it dislikes.
var unknownField = regexp.MustCompile(`(?i)extra.(forbidden|inputs|fields|parameters)|un(recognized|recognised|known|supported|expected)|not (supported|permitted|allowed)`)

// after returns the dialect to try once a request in this one has been rejected with some words, which may name a cause in the page or the reply.
func (d dialect) after(rejection string, namesCause bool) dialect {
	switch {
	case d.needsOldLimit && strings.Contains(rejection, oldLimit):
		d.needsOldLimit = false
	case d.chargesForCache && strings.Contains(rejection, cacheOptions):
		d.refusesCacheOptions = true
	case strings.Contains(rejection, newLimit) && unknownField.MatchString(rejection):
		d.refusesNewLimit = !d.refusesNewLimit // If it was not sent, the server is asking for it.
	case !namesCause: // Whatever was added unasked must not lock the validator out.
		d.needsOldLimit, d.refusesCacheOptions = false, d.chargesForCache
	}
	return d
}

const (
	maxSchemas = 256
	// A schema that a provider has taken is left out only once it has failed so many times in a row.
	schemaChances = 3
	schemaRest    = time.Hour
)

// habits are what is known of one provider. They are safe for concurrent use.
type habits struct {
	mu      sync.Mutex
	dialect dialect
	// Schemas are told apart, lest one template's odd schema switch structured output off for all.
	schemas *simplelru.LRU[uint64, schemaRecord]
}

type schemaRecord struct {
	chances   int
	restUntil time.Time
}

var schemaSeed = maphash.MakeSeed()

func newHabits() *habits {
	schemas, _ := simplelru.NewLRU[uint64, schemaRecord](maxSchemas, nil) // The size is positive.
	return &habits{schemas: schemas}
}

func (h *habits) current() dialect {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.dialect
}

func (h *habits) change(to func(*dialect)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	to(&h.dialect)
}

func (h *habits) takes(schema []byte) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	known, _ := h.schemas.Get(maphash.Bytes(schemaSeed, schema))
	return known.restUntil.IsZero() || time.Now().After(known.restUntil)
}

// note takes whether a request worked under its schema, or only without.
func (h *habits) note(schema []byte, worked bool) {
	key := maphash.Bytes(schemaSeed, schema)
	h.mu.Lock()
	defer h.mu.Unlock()
	switch known, _ := h.schemas.Get(key); {
	case worked:
		h.schemas.Add(key, schemaRecord{chances: schemaChances})
	case known.chances > 1:
		h.schemas.Add(key, schemaRecord{chances: known.chances - 1})
	default:
		h.schemas.Add(key, schemaRecord{restUntil: time.Now().Add(schemaRest)})
	}
}
