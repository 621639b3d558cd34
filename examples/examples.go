// Package examples embeds the example templates in this directory.
package examples

import "embed"

//go:embed *.yaml
var files embed.FS

// Names lists the examples.
var Names = []string{"port_closure", "flight_delay", "wildfire_order", "outage_cause"}

// Source returns the YAML of the named example, or nil if there is none.
func Source(name string) []byte {
	source, _ := files.ReadFile(name + ".yaml")
	return source
}
