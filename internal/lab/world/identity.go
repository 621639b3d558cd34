package world

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/dice"
)

// An Identity is what an incident's pages say that tells it from all others,
// whichever of its names they were found under. The zero Identity is unknown.
type Identity struct {
	Notice int64 // the number of the official notice
	Began  int64 // in Unix seconds; in a vague report, the start of its period
	Dating Dating
}

// The latest incident at every place began on one day, and each earlier one a few days before the next.
var (
	LatestDay = time.Date(2025, time.June, 1, 0, 0, 0, 0, time.UTC)
	// Dawn is before every incident, so that cover which begins then takes in all.
	Dawn = time.Date(1, time.January, 2, 0, 0, 0, 0, time.UTC)
)

const (
	daysApart = 4
	// MaxSerial is how many incidents fit between Dawn and LatestDay. Further ones differ only in their notices.
	MaxSerial = 180_000
	// unnumbered is how far back, in incidents, one with a name made up by hand may lie.
	unnumbered = 2000
)

// Identity returns the incident's notice number and beginning.
func (i Incident) Identity() Identity {
	roll, before := i.roll(dice.New(0).For("identities")), i.Serial%MaxSerial
	if i.Serial == 0 && i.Name != Latest {
		before = roll.Nth(0).Between(1, unnumbered)
	}
	hour := dice.New(0).For(i.Place).Below(24)
	return Identity{
		Notice: 1e13 + int64(uint64(roll)%9e13),
		Began:  LatestDay.AddDate(0, 0, -daysApart*before).Add(time.Duration(hour) * time.Hour).Unix(),
	}
}

// Beginning returns Began as a time.
func (id Identity) Beginning() time.Time { return time.Unix(id.Began, 0).UTC() }

const (
	serialMark  = "-no"
	aliasPrefix = "aka-"
)

// Slug returns the incident's usual name in an address, or in a question's arguments.
func (i Incident) Slug() string {
	if i.Serial == 0 {
		return i.Name
	}
	return i.Name + serialMark + strconv.Itoa(i.Serial)
}

// Alias returns a second name, under which the sites serve the same reports.
func (i Incident) Alias() string { return aliasPrefix + reversed(i.Slug()) }

// Named returns the incident that a slug or an alias stands for.
func Named(section Section, place, slug string) Incident {
	if rest, ok := strings.CutPrefix(slug, aliasPrefix); ok {
		slug = reversed(rest)
	}
	if name, digits, ok := strings.Cut(slug, serialMark); ok {
		if serial, err := strconv.Atoi(digits); err == nil && serial > 0 {
			return Incident{section, place, name, serial}
		}
	}
	return Incident{Section: section, Place: place, Name: slug}
}

func reversed(text string) string {
	letters := []byte(text)
	slices.Reverse(letters)
	return string(letters)
}
