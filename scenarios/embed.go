// Package scenarios embeds the scenario files, so that tests can run them from any directory.
package scenarios

import (
	"embed"
	"io/fs"
	"strings"
)

//go:embed *.yaml
var files embed.FS

// Grid lists variations on the scenarios, for package grid.
//
//go:embed extra/grid.yml
var Grid []byte

// Source returns the scenario with the given name, such as "peak", or nil if there is none.
func Source(name string) []byte {
	source, _ := files.ReadFile(name + ".yaml")
	return source
}

// Names lists the scenarios in alphabetical order.
func Names() []string {
	names, _ := fs.Glob(files, "*.yaml")
	for i, name := range names {
		names[i] = strings.TrimSuffix(name, ".yaml")
	}
	return names
}
