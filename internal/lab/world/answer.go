package world

import (
	"strconv"
	"strings"
)

// The answers that every template allows.
const (
	TooEarly        = "too_early"
	SourcesConflict = "sources_conflict"
)

// An Answer is a conclusion and the way it is put. Equal answers have equal
// JSON, so a caller may parse each only once.
type Answer struct {
	Section      Section
	Inconclusive string // "", TooEarly or SourcesConflict
	Value        Value
	Hedge        Hedge
	Identity     Identity
	Dialect      uint8 // a family's formats; 0 is the plainest
	Wording      uint8
}

// wordings is how many ways a model has of putting a text.
const wordings = 4

// A dialect is one family's way of writing values.
type dialect struct {
	yes, no string
	number  func(n float64, unit string) string
	level   func(string) string
	cause   func(string) string
}

var dialects = [...]dialect{
	{
		yes: `true`, no: `false`,
		number: func(n float64, _ string) string { return decimal(n) },
		level:  func(s string) string { return s },
		cause:  func(s string) string { return s },
	},
	{
		yes: `"yes"`, no: `"no"`,
		number: func(n float64, unit string) string { return `"` + decimal(n) + " " + unit + `"` },
		level:  capitalise,
		cause:  func(s string) string { return capitalise(s) + "." },
	},
	{
		yes: `true`, no: `false`,
		number: func(n float64, _ string) string { return strconv.FormatFloat(n, 'f', 2, 64) },
		level:  strings.ToUpper,
		cause:  func(s string) string { return "The outage was caused by " + s + "." },
	},
	{
		yes: `"true"`, no: `"false"`,
		number: func(n float64, _ string) string { return `"` + thousands(n) + `"` },
		level:  func(s string) string { return capitalise(s) + "." },
		cause:  func(s string) string { return "Reports blame " + s },
	},
}

var summaries = map[bool][]string{
	true:  {"The port was shut to all traffic.", "Shipping was suspended.", "No vessels could enter or leave.", "The harbour master closed the port."},
	false: {"The port stayed open.", "Shipping carried on as usual.", "Vessels came and went.", "No closure was ordered."},
}

// JSON writes the answer in the schema of its section's example contract.
func (a Answer) JSON() []byte {
	d, v, n := &dialects[int(a.Dialect)%len(dialects)], a.Value, int(a.Wording)
	if a.Inconclusive != "" {
		return join(`{"inconclusive":"`, a.Inconclusive, `"}`)
	}
	opening := "{"
	if id := a.Identity; id != (Identity{}) {
		opening = `{"began":` + id.Dating.json(id.Beginning()) + `,"notice":"` + strconv.FormatInt(id.Notice, 10) + `",`
	}
	number := d.number
	if a.Hedge != Exactly && v.Number() > 0 {
		number = func(n float64, unit string) string { return `"` + a.Hedge.Words() + decimal(n) + " " + unit + `"` }
	}
	switch a.Section {
	case Port:
		closed := d.no
		if v.Closed {
			closed = d.yes
		}
		return join(opening, `"closed":`, closed, `,"hours":`, number(v.Hours, "hours"), `,"summary":"`, nth(summaries[v.Closed], n), `"}`)
	case Flight:
		return join(opening, `"minutes":`, number(v.Minutes, "minutes"), `}`)
	case Wildfire:
		return join(opening, `"level":"`, d.level(v.Level.Wording(n)), `"}`)
	}
	return join(opening, `"category":"`, v.Cause.Category(), `","cause":"`, d.cause(v.Cause.Wording(n)), `"}`)
}

func join(parts ...string) []byte {
	text := make([]byte, 0, 192)
	for _, part := range parts {
		text = append(text, part...)
	}
	return text
}

func decimal(n float64) string { return strconv.FormatFloat(n, 'f', -1, 64) }

func thousands(n float64) string {
	text := decimal(n)
	whole, _, _ := strings.Cut(text, ".")
	for i := len(whole) - 3; i > 0; i -= 3 {
		text = text[:i] + "," + text[i:]
	}
	return text
}

func capitalise(s string) string { return strings.ToUpper(s[:1]) + s[1:] }
