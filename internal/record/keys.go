package record

import (
	"cmp"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
)

// A Key may sign for an application. A token is a key with fewer scopes, or an expiry.
type Key struct {
	Name    string            `json:"name,omitempty"` // for people
	Public  ed25519.PublicKey `json:"public"`
	Scopes  Scopes            `json:"scopes"`
	Expires int64             `json:"expires,omitempty"` // in Unix milliseconds; 0 for never
	Limit   *Limit            `json:"limit,omitempty"`
}

// A Limit keeps a key to some of its application's own policies. Such a key has no scope but [ScopeRead].
type Limit struct {
	Template string `json:"template,omitempty" maxLength:"128" doc:"Only policies that are now on a version of the template with this name."`
	Prefix   string `json:"prefix,omitempty" maxLength:"128" doc:"Only policies whose ids begin so."`
}

// Admits reports whether a policy is within the limit, given its template as NAME or NAME@VERSION.
func (l *Limit) Admits(id, template string) bool {
	name, _, _ := strings.Cut(template, "@")
	return strings.HasPrefix(id, l.Prefix) && name == cmp.Or(l.Template, name)
}

func (l *Limit) String() string {
	var parts []string
	if l.Template != "" {
		parts = append(parts, "on "+l.Template)
	}
	if l.Prefix != "" {
		parts = append(parts, "whose ids begin with "+l.Prefix)
	}
	return strings.Join(parts, " ")
}

// Scopes are a set of things that a key may do. In JSON they are a list of names.
type Scopes uint8

const (
	ScopeRead Scopes = 1 << iota
	ScopeAsk
	ScopeAppeal
	ScopeManage // all other writes

	AllScopes = ScopeRead | ScopeAsk | ScopeAppeal | ScopeManage
)

var scopeNames = []string{"read", "ask", "appeal", "manage"}

// ParseScopes is the inverse of [Scopes.Names].
func ParseScopes(names []string) (s Scopes, err error) {
	for _, name := range names {
		bit := slices.Index(scopeNames, name)
		if bit < 0 {
			return 0, fmt.Errorf("no scope is named %q; use %s", name, AllScopes)
		}
		s |= 1 << bit
	}
	return s, nil
}

// Has reports whether s includes all of wanted.
func (s Scopes) Has(wanted Scopes) bool { return s&wanted == wanted }

// Names lists the scopes.
func (s Scopes) Names() []string {
	names := []string{}
	for bit, name := range scopeNames {
		if s.Has(1 << bit) {
			names = append(names, name)
		}
	}
	return names
}

func (s Scopes) String() string { return strings.Join(s.Names(), ", ") }

func (s Scopes) MarshalJSON() ([]byte, error) { return json.Marshal(s.Names()) }

func (s *Scopes) UnmarshalJSON(data []byte) (err error) {
	var names []string
	if err := json.Unmarshal(data, &names); err != nil {
		return err
	}
	*s, err = ParseScopes(names)
	return err
}

// No application's name has a colon.
const holderPrefix = "holder:"

// HolderName returns the name under which a policy's holder signs, in place of an application's.
func HolderName(key ed25519.PublicKey) string { return holderPrefix + hex.EncodeToString(key) }

// IsHolder is a quicker [HolderKey], for a name that the books have taken.
func IsHolder(name string) bool { return strings.HasPrefix(name, holderPrefix) }

// HolderKey is the inverse of [HolderName]. It returns nil for any other name.
func HolderKey(name string) ed25519.PublicKey {
	digits, ok := strings.CutPrefix(name, holderPrefix)
	if !ok {
		return nil
	}
	key, err := hex.DecodeString(digits)
	if err != nil || len(key) != ed25519.PublicKeySize || HolderName(key) != name {
		return nil
	}
	return key
}
