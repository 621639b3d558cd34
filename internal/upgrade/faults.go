package upgrade

import (
	"strings"

	"github.com/tallyhall/tallyhall/internal/accounts"
)

// A fault is one that an example or a recipe of an earlier release had. People rename
// what they copy, so a template is known by a passage that it has, and a word of the cure that it lacks.
type fault struct{ has, lacks, harm string }

var faults = []fault{
	{`== (params.backed == "yes")`, "winner", "like the first event_market, it has a contract for each side, and both can be paid"},
	{"answer.result == params.backed", "abandoned", "like the first match_market, it has a contract for each side, of which several can be paid, and does not rule out an abandoned match"},
	{"args.inspection in state.rewarded ||", "incident:", "like the first inspection_score, it pays again for an inspection under another name, and for one outside its cover"},
	{"won or lost this contest?", "state.closed", "like the first who_won, it can pay after an outcome that paid nothing"},
	{"!rows.exists(r, r.date == params.last)", "exists_one", "like drought_cover, it takes a day that is missing, empty or marked -999 for a dry one, and counts a repeated day twice"},
	{"interval=1m&limit=1&", "where:", "like price_at_noon, it takes a later candle if there is none at the time"},
	{"interval=1h&limit=1000&", "where:", "like price_reached, it counts the hour after its end, and misses all after 1,000 hours"},
	{"at: properties.mag", "properties.type", "like earthquake_cover, it pays for explosions, quarry blasts and deleted events"},
	{"at: properties.mag", "ids:", "like earthquake_cover, it has no ids, by which an appeal tells a shock that was revised from its aftershocks"},
	{"at: properties.mag", "reviewed", "like earthquake_cover, it pays on an automatic magnitude, which may be a duplicate, far out, or false"},
	{"Has this happened, and if so when?", "period:", "like event_market, it has no period, so an event from before it opened resolves it to Yes, and a repeat after it closed turns a Yes into a No"},
	{"won or lost this contest?", "period:", "like who_won, it has no period, so a report of a later declaration can turn a Yes into a No"},
	{"By how many minutes was flight", "cancelled", "like flight_delay, its prompt does not ask for the delay on arrival, or rule out a cancelled flight"},
	{"What level of wildfire evacuation", "drill", "like wildfire_order, its prompt does not rule out a drill, or count an order that has been lifted"},
	{"and for how many hours in all?", "hours that have passed", "like port_closure, its prompt does not rule out hours that are only forecast"},
	{"What was the root cause of the outage", "suspected", "like outage_cause, its prompt does not rule out a cause that is only suspected"},
	{"What was the final result of the match", "abandoned", "like match_market, its prompt does not say whether extra time counts, or rule out an abandoned match"},
	{"What was the highest temperature recorded at", "the record", "like daily_high, its prompt does not rule out the record for that day"},
	{"at: USA_WIND", "next.time", "like hurricane_cover, it denies a direct hit if the fix there is missing, and gives no answer if a distant fix has no wind"},
}

// faultOf returns the harm that a template may have from what it was copied from, or "".
func faultOf(source []byte) string {
	text := strings.Join(strings.Fields(string(source)), " ")
	for _, f := range faults {
		if strings.Contains(text, f.has) && !strings.Contains(text, f.lacks) {
			return f.harm
		}
	}
	if accounts.LacksPeriod(source) {
		return "its award goes by when something happened, and it has no period, so a report of an earlier or a later occurrence can decide it"
	}
	return ""
}
