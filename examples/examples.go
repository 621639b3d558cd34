// Package examples embeds the example templates in this directory, with the
// cases and the saved pages that `tallyhall contract try` runs them on.
package examples

import (
	"embed"
	"io/fs"
	"slices"
	"strings"
)

//go:embed *.yaml cases pages
var files embed.FS

// Names lists the insurance examples, whose news the simulated world writes.
var Names = []string{"port_closure", "flight_delay", "wildfire_order", "outage_cause"}

// All adds the examples from elsewhere, which have only their saved pages.
var All = slices.Concat(Names, []string{"port_reports", "earthquake_cover", "hurricane_cover", "event_market", "match_market", "bounty", "inspection_score"})

// Pages holds the saved pages, as HOST/SECTION/…. Each example has a section.
var Pages, _ = fs.Sub(files, "pages")

// Source returns the YAML of the named example, or nil if there is none.
func Source(name string) []byte {
	source, _ := files.ReadFile(name + ".yaml")
	return source
}

// Cases returns the YAML of the cases that the named example is tried on.
func Cases(name string) []byte {
	cases, _ := files.ReadFile("cases/" + name + ".yaml")
	return cases
}

// Reads reports whether one of [Pages] is in an example's section, which is the first word of its name.
func Reads(name, page string) bool {
	section, _, _ := strings.Cut(name, "_")
	_, path, _ := strings.Cut(page, "/")
	return strings.HasPrefix(path, section+"/")
}
