package control

import "github.com/tallyhall/tallyhall/client"

// Bills are what each application had of each validator, in a month of UTC.
type Bills struct {
	Month  string `json:"month"`
	Closed bool   `json:"closed"` // The month has ended.
	Rows   []Bill `json:"rows"`
}

// A Bill is one validator's work for one application.
type Bill struct {
	Application string        `json:"application"`
	Index       int           `json:"index"`
	Name        string        `json:"name,omitempty"`
	Operator    string        `json:"operator"`
	Seats       uint64        `json:"seats"`
	Billed      client.Tokens `json:"billed"`
	Reported    client.Tokens `json:"reported"`
}
