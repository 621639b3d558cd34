package contract

import (
	"archive/zip"
	_ "embed"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
)

// zoneinfo is release 2026f of the IANA time zone database, which is in the public domain,
// as Go packs it. The standard library would prefer the machine's copy, and those differ.
// Results depend on this file, so replacing it changes the protocol.
//
//go:embed zoneinfo.zip
var zoneinfo string

// zones loads each zone when it is first used.
var zones = sync.OnceValue(func() map[string]func() *time.Location {
	const damaged = "contract: the embedded time zones are damaged: "
	archive, err := zip.NewReader(strings.NewReader(zoneinfo), int64(len(zoneinfo)))
	if err != nil {
		panic(damaged + err.Error())
	}
	byName := make(map[string]func() *time.Location)
	for _, file := range archive.File {
		byName[file.Name] = sync.OnceValue(func() *time.Location {
			data, _ := fs.ReadFile(archive, file.Name) // A failure shows below.
			zone, err := time.LoadLocationFromTZData(file.Name, data)
			if err != nil {
				panic(damaged + err.Error())
			}
			return zone
		})
	}
	return byName
})

// findZone returns the zone with a name such as America/New_York or UTC, or nil.
func findZone(name string) *time.Location {
	if load := zones()[name]; load != nil {
		return load()
	}
	return nil
}

// LoadZone is [time.LoadLocation] on the embedded zones, so that it needs none on the machine.
func LoadZone(name string) (*time.Location, error) {
	if zone := findZone(name); zone != nil {
		return zone, nil
	}
	return nil, fmt.Errorf("no time zone is named %.64q; give one like Europe/Paris", name)
}

// ZoneNames returns the name of every zone, in order.
var ZoneNames = sync.OnceValue(func() []string { return slices.Sorted(maps.Keys(zones())) })
