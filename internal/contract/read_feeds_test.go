package contract_test

import (
	"bytes"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/examples"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/web/selector"
)

// These tests hold the examples and recipes against what their real feeds are documented to send.

const silent, unclear = "silent", "unclear"

// outcomeOnFeed returns the award that a template makes of a file, or why there is none.
func outcomeOnFeed(source []byte, params, body string) string {
	return outcomeOfArgsOnFeed(source, params, "", body)
}

func outcomeOfArgsOnFeed(source []byte, params, args, body string) string {
	terms := must(must(contract.Parse(source)).Bind([]byte(params)))
	c := must(contract.Cover{{Terms: terms}}.Ask([]byte(args), time.Date(2029, 1, 1, 0, 0, 0, 0, time.UTC)))
	values, _, err := must(selector.Compile(must(c.Brief()).Request(0).Select)).Select([]byte(body))
	if err != nil {
		return unclear
	}
	answer, err := c.Map(0, values)
	switch {
	case err != nil:
		return unclear
	case c.Resolve(answer).Inconclusive() != "":
		return silent
	}
	return fmt.Sprint(must(c.Award(answer)))
}

// droughtWithNoFlags is the recipe as its page says to edit it for a file that has no flags.
func droughtWithNoFlags(t *testing.T) []byte {
	return regexp.MustCompile(`.*# flags\n`).ReplaceAll(recipe(t, "drought_cover"), nil)
}

// droughtOfTheReference is the recipe with the sources that docs/CONTRACTS.md shows under "Data".
func droughtOfTheReference(t *testing.T) []byte {
	shown := regexp.MustCompile("(?s)### Data\n.*?```yaml\n(.*?)```").FindSubmatch(must(os.ReadFile("../../docs/CONTRACTS.md")))[1]
	source := regexp.MustCompile(`sources:\n( .*\n)+`).ReplaceAllLiteral(recipe(t, "drought_cover"), shown)
	return bytes.Replace(source, []byte("params: {"), []byte("params: {station: {type: slug, default: K}, "), 1)
}

// withColumns adds columns to a CSV file, with the same cells in each row.
func withColumns(file, names, cells string) string {
	header, rows, _ := strings.Cut(file, "\n")
	return header + "," + names + "\n" + strings.ReplaceAll(rows, "\n", ","+cells+"\n")
}

func TestTheDroughtRecipePaysOnlyForDaysThatWereMeasured(t *testing.T) {
	day := func(i int) string { return time.Date(2027, 1, 1+i, 0, 0, 0, 0, time.UTC).Format(time.DateOnly) }
	file := func(days int, rain ...string) string {
		rows := "date,precipitation\n"
		for i := range days {
			rows += day(i) + "," + rain[i*len(rain)/days] + "\n"
		}
		return rows
	}
	ninth := func(row string) string { return strings.Replace(file(30, "10"), day(8)+",10\n", row, 1) }
	for name, c := range map[string]struct {
		days       int
		body, want string
	}{
		"a wet month":                     {30, file(40, "10"), "0"},
		"a dry one":                       {30, file(40, "9"), "1200"},
		"a dry year":                      {366, file(366, "0.5"), "4680"},
		"tenths that come to exactly 250": {100, file(100, "1.1", "3.9"), "2000"},
		"the last day is yet to come":     {30, file(29, "10"), silent},
		"a day is left out":               {30, ninth(""), silent},
		"another stands in its place":     {30, ninth(day(7) + ",0\n"), silent},
		"a day is given twice":            {30, file(30, "9") + day(8) + ",90\n", silent},
		"a day is empty":                  {30, ninth(day(8) + ",\n"), unclear},
		"a day is -999":                   {30, ninth(day(8) + ",-999\n"), unclear},
		"a day is 999.9":                  {30, ninth(day(8) + ",999.9\n"), unclear},
		"a day is M":                      {30, ninth(day(8) + ",M\n"), unclear},
		"a 0 is flagged M":                {2, flagged("M"), silent},
		"a 0 is flagged missing":          {2, flagged("missing"), silent},
		"a 0 is presumed":                 {2, flagged(`"P,,7"`), silent},
		"a 0 is not flagged":              {2, flagged(""), "400"},
		"a 0 is a trace":                  {2, flagged("T"), "400"},
		"a later day is missing":          {30, file(30, "9") + day(30) + ",-999\n", "1200"},
	} {
		params := `{"file":"http://met.example/a.csv","first":"2027-01-01","last":"` + day(c.days-1) + `","trigger":300,"per_millimetre":40,"limit":8000}`
		check := func(which string, source []byte, body string) {
			if got := outcomeOnFeed(source, params, body); got != c.want {
				t.Errorf("%s, in %s: got %s, want %s", name, which, got, c.want)
			}
		}
		if !strings.Contains(c.body, "quality") {
			check("a file with no flags", recipe(t, "drought_cover"), c.body)
			check("a wide file with no flags", droughtWithNoFlags(t), withColumns(c.body, "humidity", "80"))
			c.body = withColumns(c.body, "quality", "")
		}
		wide := withColumns(c.body, "station,humidity", "K,80")
		check("the recipe", recipe(t, "drought_cover"), c.body)
		check("a wide file", recipe(t, "drought_cover"), wide)
		check("the reference", droughtOfTheReference(t), wide)
	}
}

func flagged(flag string) string {
	return "date,precipitation,quality\n2027-01-01,290,\n2027-01-02,0.0," + flag + "\n"
}

func TestTheDroughtRecipeRefusesAFileWhoseFlagsAreRenamed(t *testing.T) {
	const params = `{"file":"http://met.example/a.csv","first":"2027-01-01","last":"2027-01-02","trigger":300,"per_millimetre":40,"limit":8000}`
	if outcomeOnFeed(recipe(t, "drought_cover"), params, strings.Replace(flagged("M"), "quality", "qc", 1)) != unclear {
		t.Error("a column that may be a flag is passed over")
	}
}

func TestTheDroughtRecipePaysOnNoForecast(t *testing.T) {
	const params = `{"file":"http://met.example/a.csv","first":"2029-01-02","last":"2029-01-02","trigger":300,"per_millimetre":40,"limit":8000}`
	terms := must(must(contract.Parse(recipe(t, "drought_cover"))).Bind([]byte(params)))
	if c := must(contract.Cover{{Terms: terms}}.Ask(nil, time.Date(2029, 1, 1, 0, 0, 0, 0, time.UTC))); !c.TooSoon() {
		t.Error("a claim is heard before its season has ended")
	}
}

func TestThePriceRecipesReadOnlyTheirOwnCandles(t *testing.T) {
	candle := func(opened, price string) string {
		return fmt.Sprintf(`[%d,"1",%q,"1",%[2]q]`, must(time.Parse(time.RFC3339, opened)).UnixMilli(), price)
	}
	const noon, may = `{"symbol":"s","day":"2027-01-20","low":100,"high":110}`, `{"symbol":"s","start":"2027-05-01T00:00:00Z","end":"2027-06-01T00:00:00Z","target":100}`
	var earlier string
	for hour := range 31*24 - 1 {
		earlier += candle(time.Date(2027, 5, 1, hour, 0, 0, 0, time.UTC).Format(time.RFC3339), "99") + ","
	}
	for _, c := range []struct{ recipe, params, candles, want string }{
		{"price_at_noon", noon, candle("2027-01-20T12:00:00-05:00", "105.125"), "100"},
		{"price_at_noon", noon, candle("2027-01-20T13:00:00-05:00", "105.125"), silent},
		{"price_reached", may, candle("2027-05-31T23:00:00Z", "100.000"), "100"},
		{"price_reached", may, candle("2027-05-31T23:00:00Z", "99"), silent},
		{"price_at_noon", noon, candle("2027-01-20T12:00:00-05:00", "0"), unclear},
		{"price_reached", may, earlier + candle("2027-05-31T23:00:00Z", "99") + "," + candle("2027-06-01T00:00:00Z", "101"), "0"},
	} {
		if got := outcomeOnFeed(recipe(t, c.recipe), c.params, "["+c.candles+"]"); got != c.want {
			t.Errorf("%s of %s: got %s, want %s", c.recipe, c.candles, got, c.want)
		}
	}
	for end, isTaken := range map[string]bool{"2027-05-31T23:59": true, "2027-05-31T23:30": false, "2027-07-01T00:00": false} {
		if _, err := must(contract.Parse(recipe(t, "price_reached"))).Bind([]byte(strings.Replace(may, "2027-06-01T00:00", end, 1))); (err == nil) != isTaken {
			t.Errorf("a market until %s: got %v", end, err)
		}
	}
}

func TestTheEarthquakeExamplePaysOnlyForEarthquakes(t *testing.T) {
	for properties, want := range map[string]string{
		`"mag":6.3,"type":"earthquake","status":"reviewed"`:        "1000",
		`"mag":6.3,"place":"Kessa"`:                                "1000",
		`"mag":6.3,"type":"nuclear explosion","status":"reviewed"`: silent,
		`"mag":6.3,"type":"quarry blast","status":"reviewed"`:      silent,
		`"mag":6.3,"type":"earthquake","status":"deleted"`:         silent,
		`"mag":6.3,"type":"earthquake","status":"DELETED"`:         silent,
		`"mag":99,"type":"earthquake","status":"automatic"`:        unclear,
		`"mag":null,"type":"earthquake","status":"automatic"`:      silent,
		`"mag":6.3,"eventType":"explosion"`:                        unclear,
	} {
		feed := `{"features":[{"properties":{"time":1798761600000,` + properties + `},"geometry":{"coordinates":[10,10,0]}}]}`
		const params = `{"feed":"http://agency.example/week.json","tiers":[{"magnitude":6,"payout":1000}]}`
		if got := outcomeOnFeed(examples.Source("earthquake_cover"), params, feed); got != want {
			t.Errorf("%s: got %s, want %s", properties, got, want)
		}
	}
}

func TestTheEarthquakeExamplePaysOnlyOnReviewedFigures(t *testing.T) {
	shock := func(magnitude float64, seconds int, status string) string {
		return fmt.Sprintf(`{"properties":{"time":%d000,"mag":%v,"status":%q},"geometry":{"coordinates":[10,10,0]}}`, 1798761600+seconds, magnitude, status)
	}
	const anHour = 3600
	reviewed := shock(6.6, 0, "reviewed")
	for name, c := range map[string]struct {
		shocks []string
		want   string
	}{
		"a stronger duplicate":            {[]string{shock(7, 2, "automatic"), reviewed}, "5000"},
		"an earlier duplicate":            {[]string{reviewed, shock(7.2, -40, "AUTOMATIC")}, "5000"},
		"a duplicate of a weak shock":     {[]string{shock(6.1, 2, "automatic"), shock(5.7, 0, "reviewed")}, "0"},
		"a duplicate that comes first":    {[]string{shock(7, 2, "automatic")}, silent},
		"a status that is not known":      {[]string{shock(7, 2, "preliminary")}, silent},
		"a strong shock awaits review":    {[]string{shock(4, 0, "reviewed"), shock(7, anHour, "automatic")}, silent},
		"one just after a foreshock":      {[]string{shock(4, 0, "reviewed"), shock(7, 60, "automatic")}, silent},
		"a weak aftershock awaits review": {[]string{reviewed, shock(5, anHour, "automatic")}, "5000"},
		"both have been reviewed":         {[]string{reviewed, shock(7, anHour, "reviewed")}, "20000"},
	} {
		const params = `{"feed":"http://agency.example/week.json","tiers":[{"magnitude":6,"payout":5000},{"magnitude":7,"payout":20000}]}`
		if got := outcomeOnFeed(examples.Source("earthquake_cover"), params, `{"features":[`+strings.Join(c.shocks, ",")+`]}`); got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}

// The reviewed shock is owed whatever becomes of the other, and a later claim could bring the difference.
func TestAShockThatAwaitsReviewDelaysNoOtherThatIsOwed(t *testing.T) {
	known.Bug(t, "QUAKE1", "got "+silent)
	const (
		params = `{"feed":"http://agency.example/week.json","tiers":[{"magnitude":6,"payout":5000},{"magnitude":7,"payout":20000}]}`
		shock  = `{"properties":{"time":%d,"mag":%v,"status":%q},"geometry":{"coordinates":[10,10,0]}}`
	)
	feed := fmt.Sprintf(`{"features":[`+shock+`,`+shock+`]}`, 1798761600000, 6.6, "reviewed", 1798765200000, 6.7, "automatic")
	if got := outcomeOnFeed(examples.Source("earthquake_cover"), params, feed); got != "5000" {
		t.Errorf("got %s, want 5000", got)
	}
}

func TestTheEarthquakeExampleTakesLongitudesPast180(t *testing.T) {
	for place, want := range map[string]string{"181,10": "1000", "-179,10": "1000", "191,10": silent, "999,10": unclear, "-179,181": unclear} {
		feed := `{"features":[{"properties":{"time":1798761600000,"mag":7.4},"geometry":{"coordinates":[` + place + `]}}]}`
		const params = `{"feed":"http://agency.example/week.json","east":-170,"tiers":[{"magnitude":6,"payout":1000}]}`
		if got := outcomeOnFeed(examples.Source("earthquake_cover"), params, feed); got != want {
			t.Errorf("at %s: got %s, want %s", place, got, want)
		}
	}
}
