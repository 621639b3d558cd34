package world

import (
	"slices"
	"strings"
	"unicode"
)

// A Level is how far an evacuation has gone.
type Level uint8

// The levels, from least to most.
const (
	NoEvacuation Level = iota
	Advisory
	Warning
	Order
)

// levels holds each level's canonical name, and then its synonyms.
var levels = [...][]string{
	{"none", "no evacuation", "all clear", "no order in place"},
	{"advisory", "evacuation advisory", "level 1", "be ready", "evacuation watch"},
	{"warning", "evacuation warning", "level 2", "be set", "voluntary evacuation"},
	{"order", "evacuation order", "level 3", "go now", "mandatory evacuation"},
}

// String returns the canonical name.
func (l Level) String() string { return levels[l][0] }

// Wording returns one of the level's synonyms, for any n.
func (l Level) Wording(n int) string { return nth(levels[l][1:], n) }

// LevelOf recognises a level's name or synonym, whatever its case and punctuation.
func LevelOf(text string) (Level, bool) {
	text = plain(text)
	for level, names := range levels {
		if slices.Contains(names, text) {
			return Level(level), true
		}
	}
	return 0, false
}

// A Cause is why a cloud region went down. It is below Causes.
type Cause uint8

// Causes is the number of causes. Each category has two, so that a right
// category does not make a right cause.
const Causes = len(causes)

// Categories lists the categories of causes.
var Categories = []string{"power", "network", "software", "hardware", "attack", "maintenance"}

// Every wording of a cause holds one of its clues, and none of another's.
var causes = [...]struct{ clues, wordings []string }{
	{[]string{"substation", "grid"}, []string{"a fire at the local substation", "loss of supply from the grid", "a substation fault that cut the mains feed", "the utility grid going dark"}},
	{[]string{"generator"}, []string{"backup generators that failed to start", "a generator failure during a transfer test", "the standby generators stalling", "a fault in the diesel generators"}},
	{[]string{"fibre", "fiber"}, []string{"a severed fibre cable", "a fiber cut by a digging crew", "damage to the backbone fibre", "roadworks slicing through a fiber link"}},
	{[]string{"bgp", "routing"}, []string{"a BGP route leak", "faulty routing announcements", "withdrawn BGP prefixes", "a routing loop between peers"}},
	{[]string{"deploy", "release"}, []string{"a faulty software deployment", "a bug in a new release", "a bad deploy of the control plane", "a defective release reaching production"}},
	{[]string{"certificate"}, []string{"an expired TLS certificate", "a certificate that nobody renewed", "the lapse of an internal certificate", "a certificate running past its end date"}},
	{[]string{"disk", "storage"}, []string{"a failed storage array", "several disks dying at once", "a broken storage controller", "a cascade of disk failures"}},
	{[]string{"cooling", "chiller"}, []string{"a breakdown of the cooling plant", "failed chillers that let servers overheat", "loss of cooling in the data hall", "a seized chiller pump"}},
	{[]string{"ddos", "denial of service"}, []string{"a DDoS attack", "a distributed denial of service", "a flood of DDoS traffic", "a botnet's denial of service campaign"}},
	{[]string{"ransom"}, []string{"a ransomware attack", "intruders encrypting systems for ransom", "a ransomware infection", "hackers holding servers to ransom"}},
	{[]string{"upgrade"}, []string{"a planned upgrade that overran", "scheduled upgrade work", "an announced platform upgrade", "a routine upgrade lasting longer than planned"}},
	{[]string{"migration"}, []string{"a scheduled database migration", "planned migration of customer data", "an announced migration window", "downtime booked for a migration"}},
}

// Category returns one of Categories.
func (c Cause) Category() string { return Categories[c/2] }

// Wording returns one of the noun phrases that describe the cause, for any n.
func (c Cause) Wording(n int) string { return nth(causes[c].wordings, n) }

// CauseOf recognises the cause that a text describes. A text that hedges between several describes none.
func CauseOf(text string) (Cause, bool) {
	if cause, ok := causeByWording[text]; ok {
		return cause, true
	}
	text = plain(text)
	found, count := Cause(0), 0
	for cause := range causes {
		for _, clue := range causes[cause].clues {
			if strings.Contains(text, clue) {
				found, count = Cause(cause), count+1
				break
			}
		}
	}
	return found, count == 1
}

// causeByWording spares the simulator the search for clues.
var causeByWording = func() map[string]Cause {
	index := map[string]Cause{}
	for cause := range causes {
		for _, wording := range causes[cause].wordings {
			for dialect := range dialects {
				index[dialects[dialect].cause(wording)] = Cause(cause)
			}
		}
	}
	return index
}()

// plain lowers a text's case, and makes one space of all that is between its words.
func plain(text string) string {
	between := func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) }
	return strings.Join(strings.FieldsFunc(strings.ToLower(text), between), " ")
}

func nth(words []string, n int) string { return words[uint(n)%uint(len(words))] }
