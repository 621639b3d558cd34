package runner_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/known"
)

// These stories run from pages to a ruling, with a model that names each period rightly. They are of March 2020, in New York.

const onNamedPages = `
name: vague
params: {pages: {type: list, of: url}}
sources: params.pages
prompt: Was the port of Kessa closed? If so, when, and for how long?
`

// vagueMarket closes with March.
const vagueMarket = onNamedPages + `quorum: 2
answer: {happened: bool, when: {type: time, only_if: happened, tense: past}}
equivalence: {happened: exact, when: {within: 24h}}
deadline: {at: 'at("2020-03-31", "23:59:59", "America/New_York") + days(2)', answer: {happened: false}}
award: 'answer.happened && answer.when <= at("2020-03-31", "23:59:59", "America/New_York") ? 100 : 0'
pays: once`

// vagueCover is bought on 10 March.
const vagueCover = onNamedPages + `quorum: 2
answer: {happened: bool, when: {type: time, only_if: happened}, hours: {type: number, min: 0, unit: hours, only_if: happened}}
equivalence: {happened: exact, when: {within: 36h}, hours: {within: 2%}}
combine: {hours: largest}
incident: {began: when, within: 7d}
award: 'answer.happened && answer.hours >= 48.0 ? 100 : 0'`

const vagueWork = onNamedPages + `quorum: authority
reads: work
answer: {happened: bool}
equivalence: {happened: exact}
award: 'answer.happened ? 100 : 0'
pays: once`

const (
	pays, denies, staysOpen = "pays", "denies", "stays open"

	gale              = "The port of Kessa was closed to shipping by a gale."
	theDay            = "2020-03-15 -04:00"
	early, afterClose = "2020-03-20T09:00:00Z", "2020-04-02T09:00:00Z"
	noDate            = "none"
)

// A telling is one page, and what a model makes of it.
type telling struct {
	site, when, hours  string
	published, changed string
	aside              string // what a model makes of a reader's post beside the article, if there is one
	isOnlyAside        bool
	text, quote, reply string
}

func (p telling) on(sites ...string) (pages []telling) {
	for _, p.site = range sites {
		pages = append(pages, p)
	}
	return pages
}

func (p telling) twice() []telling { return p.on("times", "tribune") }

func (p telling) markup() string {
	head, own, aside := "", cmp.Or(p.text, gale), ""
	if p.published != noDate {
		head = fmt.Sprintf(`<meta property="article:published_time" content=%q>`, cmp.Or(p.published, early))
	}
	if p.changed != "" {
		head += fmt.Sprintf(`<meta property="article:modified_time" content=%q>`, p.changed)
	}
	if p.isOnlyAside {
		own = "The fish market has a new roof."
	}
	if p.aside != "" {
		aside = "<aside><p>" + gale + " I live there.</p></aside>"
	}
	return "<!doctype html><html><head>" + head + "</head><body><article><h1>News of the harbour</h1><p>" + own + "</p>" + filler + "</article>" + aside + "</body></html>"
}

func (p telling) read(text string) string {
	isAside := strings.Contains(text, "I live there")
	switch {
	case isAside && p.aside == "disputed":
		return `{"answer": "disputed", "quote": ""}`
	case isAside != p.isOnlyAside:
		return `{"answer": "not_reported", "quote": ""}`
	}
	answer := map[string]any{"happened": true, "when": nil, "hours": cmp.Or(p.hours, "53")}
	if p.when != "" {
		answer["when"] = p.when
	}
	return fmt.Sprintf(`{"answer": %s, "quote": %q}`, cmp.Or(p.reply, string(must(json.Marshal(answer)))), cmp.Or(p.quote, gale))
}

// resultOf has a seat read some pages, and tells what its vote comes to on 5 April.
func resultOf(t *testing.T, template string, pages []telling) string {
	s, byAddress, addresses := newSeat(t, template), map[string]telling{}, []string{}
	for i, p := range pages {
		address := s.serve(fmt.Sprintf("%s/kessa-%d", p.site, i), serving("text/html", p.markup()))
		byAddress[address], addresses = p, append(addresses, address)
	}
	s.thinkSo(func(text, material string) (string, error) {
		for address, p := range byAddress {
			if strings.Contains(material, address) {
				return p.read(text), nil
			}
		}
		return "", fmt.Errorf("no address is in %q", material)
	})
	params := string(must(json.Marshal(map[string]any{"pages": addresses})))
	if s.hear(hearing{params: params}) == waits {
		return staysOpen
	}
	cover := contract.Cover{{From: time.Date(2020, 3, 10, 4, 0, 0, 0, time.UTC), Terms: must(s.template.Bind([]byte(params)))}}
	c := must(cover.Ask([]byte("{}"), time.Date(2020, 4, 5, 12, 0, 0, 0, time.UTC)))
	ruled := must(c.RuleVote(s.vote, nil, true))
	switch {
	case ruled.Ruling.Award > 0:
		return pays
	case ruled.Waits, c.Resolve(ruled.Answer).Inconclusive() != "", ruled.Ruling.Notes(contract.AcrossThreshold), ruled.Ruling.Notes(contract.NotWorkedOut):
		return staysOpen
	}
	return denies
}

type vagueStory struct {
	pages []telling
	want  string
}

func tell(t *testing.T, template string, stories map[string]vagueStory) {
	for name, story := range stories {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if got := resultOf(t, template, story.pages); got != story.want {
				t.Errorf("it %s, want that it %s", got, story.want)
			}
		})
	}
}

func TestAMarketTakesAVagueReportForWhatItProves(t *testing.T) {
	t.Parallel()
	tell(t, vagueMarket, map[string]vagueStory{
		"undated, and published before the close":  {telling{}.twice(), pays},
		"undated, and published after it":          {telling{published: afterClose}.twice(), staysOpen},
		"undated, and changed after it":            {telling{changed: afterClose}.twice(), staysOpen},
		"undated, on pages with no date":           {telling{published: noDate}.twice(), staysOpen},
		"undated, with follow-ups after the close": {append(telling{}.twice(), telling{published: afterClose}.twice()...), pays},
		"dated, and later undated on other sites":  {append(telling{when: theDay}.twice(), telling{published: afterClose}.on("post", "herald")...), pays},
		"the closing day, in its own zone":         {telling{when: "2020-03-31 -04:00", published: afterClose}.twice(), pays},
		"the closing day, in Los Angeles":          {telling{when: "2020-03-31 -07:00", published: afterClose}.twice(), staysOpen},
		"the day after, in Tokyo":                  {telling{when: "2020-04-01 +09:00", published: afterClose}.twice(), staysOpen},
		"the day after, in its own zone":           {telling{when: "2020-04-01 -04:00", published: afterClose}.twice(), denies},
		"this morning, on the closing day":         {telling{when: "2020-03-31", published: "2020-03-31T23:50:00-04:00"}.twice(), pays},
		"this month, before the close":             {telling{when: "2020-03"}.twice(), pays},
		"this year, after it":                      {telling{when: "2020", published: afterClose}.twice(), staysOpen},
		"dated after its own page, and the close":  {telling{when: "2020-04-04"}.twice(), staysOpen},
		"dated after its own page, and in time":    {telling{when: "2020-03-25"}.twice(), staysOpen},
		"undated, and only in a sidebar":           {telling{aside: "reports", isOnlyAside: true}.twice(), staysOpen},
		"undated, and denied beside the article":   {telling{aside: "disputed"}.twice(), staysOpen},
		"undated, with an invented quote":          {telling{quote: "The port is shut."}.twice(), staysOpen},
		"half an answer":                           {telling{reply: `{"happened": null, "when": "2020-03-15"}`}.twice(), staysOpen},
		"silence":                                  {telling{isOnlyAside: true}.twice(), denies},
	})
}

func TestACoverTakesAVagueReportForWhatItProves(t *testing.T) {
	t.Parallel()
	dated, elsewhere := telling{when: theDay}.twice(), telling{when: theDay}.on("post", "herald")
	beside := func(pages []telling, more ...telling) []telling { return append(more, pages...) }
	tell(t, vagueCover, map[string]vagueStory{
		"undated":                                  {telling{}.twice(), staysOpen},
		"undated, on pages older than the cover":   {telling{published: "2020-03-05T09:00:00Z"}.twice(), denies},
		"in the week in which it was bought":       {telling{when: "week of 2020-03-09"}.twice(), staysOpen},
		"in the week after":                        {telling{when: "week of 2020-03-16"}.twice(), pays},
		"on the day on which it was bought":        {telling{when: "2020-03-10 -04:00"}.twice(), pays},
		"on that day in Tokyo":                     {telling{when: "2020-03-10 +09:00"}.twice(), staysOpen},
		"on that day somewhere":                    {telling{when: "2020-03-10"}.twice(), staysOpen},
		"one site dated, and two not":              {beside(telling{}.twice(), elsewhere[0]), staysOpen},
		"two dated, and two not":                   {beside(elsewhere, telling{}.twice()...), pays},
		"two dated, and two by the month":          {beside(elsewhere, telling{when: "2020-03"}.twice()...), pays},
		"two dated, and two undated that say less": {beside(elsewhere, telling{hours: "31"}.twice()...), pays},
		"two undated, and two dated that say less": {beside(telling{when: theDay, hours: "31"}.on("post", "herald"), telling{}.twice()...), staysOpen},
		"two incidents, and an undated site": {
			[]telling{{site: "times", when: "2020-03-11 -04:00"}, {site: "tribune", when: "2020-03-19 -04:00"}, {site: "post"}}, staysOpen,
		},
		"dated, with undated follow-ups":           {beside(dated, telling{published: afterClose}.twice()...), pays},
		"by the week, with undated follow-ups":     {beside(telling{when: "week of 2020-03-16"}.twice(), telling{published: afterClose}.twice()...), pays},
		"dated, and undated follow-ups say less":   {beside(dated, telling{published: afterClose, hours: "31"}.twice()...), staysOpen},
		"dated, and undated follow-ups say more":   {beside(telling{when: theDay, hours: "31"}.twice(), telling{published: afterClose}.twice()...), staysOpen},
		"a short one, and a later one by its week": {beside(telling{when: theDay, hours: "3"}.twice(), telling{when: "week of 2020-03-30", published: afterClose}.twice()...), pays},
		"nearly five days":                         {telling{when: theDay, hours: "nearly 5 days"}.twice(), pays},
		"nearly two days":                          {telling{when: theDay, hours: "nearly 2 days"}.twice(), denies},
		"nearly 50 hours":                          {telling{when: theDay, hours: "nearly 50"}.twice(), staysOpen},
	})
}

const beforeCover, didNotHappen = "2020-02-03T09:00:00Z", `{"happened": false}`

// agreeingCover needs its sites to agree on the hours.
var agreeingCover = strings.Replace(vagueCover, "combine: {hours: largest}\n", "", 1)

func TestNoFigureIsPaidUnderTheDateOfOtherSites(t *testing.T) {
	t.Parallel()
	thisYear := telling{when: "2020"}.twice()
	tell(t, vagueCover, map[string]vagueStory{
		"they give a day":      {append(telling{when: theDay, hours: "31"}.on("post", "herald", "star"), thisYear...), staysOpen},
		"they give a week":     {append(telling{when: "week of 2020-03-16", hours: "31"}.on("post", "herald", "star"), thisYear...), staysOpen},
		"one of them is false": {[]telling{{site: "post", when: theDay, hours: "31"}, {site: "herald", when: theDay}, thisYear[0]}, staysOpen},
	})
}

func TestNoVagueReportIsDeniedUnderAnOlderDate(t *testing.T) {
	t.Parallel()
	short := telling{when: "2020-02-02 -05:00", hours: "3", published: beforeCover}
	tell(t, agreeingCover, map[string]vagueStory{
		"a short closure before the cover": {append(short.twice(), telling{}.twice()...), staysOpen},
		"and then one of this year":        {append(short.twice(), telling{when: "2020"}.twice()...), staysOpen},
		"on other sites":                   {append(short.twice(), telling{}.on("post", "herald", "star")...), staysOpen},
		"one that is undated too":          {append(telling{hours: "3", published: beforeCover}.twice(), telling{}.twice()...), staysOpen},
		"one that was as long":             {append(telling{when: short.when, published: beforeCover}.twice(), telling{}.twice()...), staysOpen},
		"both are short":                   {append(short.twice(), telling{hours: "31"}.twice()...), denies},
		"a later article recalls 2019":     {append(telling{when: theDay}.twice(), telling{when: "2019", hours: "3", published: afterClose}.twice()...), staysOpen},
		"a change that states no offset":   {telling{published: "2020-03-09T23:00:00-04:00", changed: "2020-03-10T02:00:00"}.twice(), staysOpen},
	})
}

func TestOnlyAPageFromBeforeAVagueEventIsPassedOver(t *testing.T) {
	t.Parallel()
	lastWeek := telling{when: "week of 2020-03-16", published: afterClose}.twice()
	tell(t, agreeingCover, map[string]vagueStory{
		"the port stayed open in February": {append(telling{reply: didNotHappen, published: beforeCover}.twice(), lastWeek...), pays},
		"it stayed open in that week":      {append(telling{reply: didNotHappen}.twice(), lastWeek...), staysOpen},
	})
}

func TestAReportWithNoTimeDecidesNoPeriodAgainstOneThatHas(t *testing.T) {
	t.Parallel()
	inMarch := vagueMarket + "\nperiod: {of: when, from: '\"2020-03-10\"', until: '\"2020-03-31\"', zone: '\"America/New_York\"'}"
	calledOff, inFebruary := telling{reply: didNotHappen, published: afterClose}.twice(), "2020-02-02 -05:00"
	tell(t, inMarch, map[string]vagueStory{
		"the next one is called off": {append(telling{when: theDay}.twice(), calledOff...), staysOpen},
		"after an undated report":    {append(telling{}.twice(), calledOff...), staysOpen},
		"it is only called off":      {calledOff, denies},
	})
	tell(t, strings.Replace(inMarch, "period: {", "period: {never_before: 'true', ", 1), map[string]vagueStory{
		"it happens only once":          {telling{}.twice(), pays},
		"but it happened in February":   {append(telling{when: inFebruary, published: beforeCover}.twice(), telling{}.twice()...), staysOpen},
		"as a later article gives away": {append(telling{when: inFebruary, published: afterClose}.twice(), telling{}.twice()...), staysOpen},
	})
}

// The closure began on the cover's first day, in New York. The follow-ups name that day, and no place.
func TestAPlainDayHidesNoCloserDate(t *testing.T) {
	t.Parallel()
	const between = "2020-03-25T09:00:00Z"
	followUp, first := telling{when: "2020-03-10", published: afterClose}, telling{when: "2020-03-10 -04:00"}
	atNine := telling{when: "2020-03-10T09:00:00Z", text: gale + " That was at 09:00 UTC."}
	story := func(pages ...telling) (all []telling) {
		for _, p := range pages {
			all = append(all, p.twice()...)
		}
		return all
	}
	tell(t, agreeingCover, map[string]vagueStory{
		"the first article names the place": {story(first, followUp), pays},
		"or the hour":                       {story(atNine, followUp), pays},
		"behind two follow-ups":             {story(first, telling{when: followUp.when, published: between}, followUp), pays},
		"the closure had not ended then":    {story(telling{when: first.when, hours: "20"}, followUp), pays},
		"its figure has been corrected":     {story(first, telling{when: followUp.when, hours: "31", published: afterClose}), denies},
		"it gave another day":               {story(telling{when: theDay}, followUp), staysOpen},
		"its date was corrected in between": {story(first, telling{when: "2020-03-09 -04:00", published: between}, followUp), staysOpen},
		"it was withdrawn in between":       {story(first, telling{reply: `"disputed"`, published: between}, followUp), staysOpen},
		"only one site had it":              {append(first.on("times"), followUp.twice()...), staysOpen},
	})
}

// The hearing is another policy's. This one's cover begins at 4:00 on the day that the follow-ups give.
func TestADayWithAZoneHidesNoHourFromAPolicyThatSharesTheHearing(t *testing.T) {
	known.Bug(t, "VAGUE10", "it stays open")
	first := telling{when: "2020-03-10T09:00:00Z", text: gale + " That was at 09:00 UTC."}
	if got := resultOf(t, agreeingCover, append(first.twice(), telling{when: "2020-03-10 +00:00", published: afterClose}.twice()...)); got != pays {
		t.Errorf("it %s", got)
	}
}

func TestWorkFailsByOmissionButPassesOnlyOnAPassage(t *testing.T) {
	t.Parallel()
	const criterion = "Was the port of Kessa closed?"
	tell(t, vagueWork, map[string]vagueStory{
		"it fails":  {telling{reply: `{"happened": false}`, quote: criterion}.on("times"), denies},
		"it passes": {telling{reply: `{"happened": true}`, quote: criterion}.on("times"), staysOpen},
	})
}
