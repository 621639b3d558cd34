package record

import (
	"crypto/ed25519"
	"encoding/json"
)

// A Policy asks for one contract to be made from a template. The application
// that creates a contract may always ask and appeal on it.
type Policy struct {
	ID         string          `json:"id"`
	Params     json.RawMessage `json:"params"`
	Askers     []string        `json:"askers,omitempty"`     // other applications that may ask and appeal
	Appellants []string        `json:"appellants,omitempty"` // other applications that may only appeal
}

// An Application is a party that may sign requests.
type Application struct {
	Name      string            `json:"name"`
	Key       ed25519.PublicKey `json:"key"`
	Allowance int               `json:"allowance"`       // appeals that it may lose in an hour
	Admin     bool              `json:"admin,omitempty"` // it may enrol others
}
