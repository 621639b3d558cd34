package selector

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/internal/web/bound"
)

const (
	quakes  = `{"features": [{"mag": 2.5, "place": "Ness"}, {"mag": 6.4, "place": "22km NNE of Kessa"}, {"mag": null, "place": null}]}`
	weather = "# a note\ndate; rain ;station\n2026-01-01;10.9;007\n2026-01-02;;\"a;b\"\n"
	alerts  = `<?xml version="1.0" encoding="ISO-8859-1"?><rss xmlns:g="http://g.example"><item id="1"><g:level>Red</g:level><n>2</n><n>3</n></item><item><g:level>Green</g:level></item></rss>`
)

func inJSON(path string) Spec { return Spec{Format: JSON, Path: path} }
func inCSV(path string) Spec  { return Spec{Format: CSV, Path: path} }
func inXML(path string) Spec  { return Spec{Format: XML, Path: path} }

func (s Spec) optional(names ...string) Spec {
	s.Optional = Optional(strings.Join(names, "\n"))
	return s
}

func run(spec Spec, body string) (string, error) {
	s, err := Compile(spec)
	if err != nil {
		return "", err
	}
	values, _, err := s.Select([]byte(body))
	text, _ := json.Marshal(spec.Plain(values))
	return string(text), err
}

func TestAnAppealIsToldWhatASelectorLeavesOut(t *testing.T) {
	byKind := func(c Comparison) Cause {
		if c.IsEquality {
			return ByName
		}
		return ByValue
	}
	for _, c := range []story{
		{inJSON("$.features[?@.mag >= 6].mag"), quakes, "[2.5 <nil>] [2 2]"},
		{inJSON("$.features[?@.place == 'Ness' && @.mag > 3].mag"), quakes, "[2.5 6.4 <nil>] [2 4 4]"},
		{inJSON("$.features[-1].mag"), quakes, "[2.5 6.4] [1 1]"},
		{inJSON("$[0][?@ > 1]"), "[[1, 2], [0]]", "[1] [2]"},
		{inJSON("$[?@.ok != false].a.b"), `[{"ok": false}, {"ok": true, "a": {"b": 1}}]`, "[map[ok:false]] [2]"},
		{inCSV("$[?@.rain > 1].date"), weather, "[2026-01-02] [2]"},
		{inXML("//item[level = 'Red']/level"), alerts, "[Green] [4]"},
		{inXML("/a/n[. > 1][1]"), "<a><n>1</n><n>2</n><n>3</n></a>", "[1 3] [2 1]"},
		{inJSON("$[?@ > 1]"), "[" + strings.Repeat("0,", mostLeftOut) + "0]", "[] []"},
	} {
		s, _ := Compile(c.spec.Again(byKind, ByPlace, ByValue, ByName))
		_, left, err := s.Select([]byte(c.body))
		if err != nil || !left.Any() || fmt.Sprint(left.Values, left.Causes) != c.want {
			t.Errorf("%s leaves out %+v, %v; want %s", c.spec.Path, left, err, c.want)
		}
	}
	if plain := inJSON("$[?@.gauge == 1]"); plain.Again(byKind, ByValue) != plain {
		t.Error("a selector with nothing more to tell needs a fetch of its own")
	}
}

// A story wants values, which begin with a bracket, or else an [ErrOtherForm] that has these words.
type story struct {
	spec       Spec
	body, want string
}

func tell(t *testing.T, stories []story) {
	t.Helper()
	for _, c := range stories {
		got, err := run(c.spec, c.body)
		isRight := got == c.want && err == nil
		if c.want[0] != '[' {
			isRight = errors.Is(err, ErrOtherForm) && strings.Contains(err.Error(), c.want)
		}
		if !isRight {
			t.Errorf("%s of %q: got %s, %v; want %s", c.spec.Path, c.body, got, err, c.want)
		}
	}
}

func TestSelect(t *testing.T) {
	tell(t, []story{
		{inJSON(`$.features[*].mag`), quakes, `[2.5,6.4,null]`},
		{inJSON(`$['features'][?(6 < @.mag && (@["place"] != 'Ness'))].mag`), quakes, `[6.4]`},
		{inJSON(`$.features[?@.mag == null].place`), quakes, `[null]`},
		{inJSON(`$.features[?@.place == '$..[a,b]']`), quakes, `[]`},
		{inJSON(`$[?@ == 'it\'s "\u0061"']`), `["it's \"a\""]`, `["it's \"a\""]`},
		{inJSON(`$.features[-2].mag`), quakes, `[6.4]`},
		{inJSON(`$.*`), `{"d":4,"b":2,"e":5,"a":1,"c":3}`, `[1,2,3,4,5]`},
		{inCSV(`$[?@.date >= '2026-01-01']`), weather, `[{"date":"2026-01-01","rain":10.9,"station":"007"},{"date":"2026-01-02","rain":null,"station":"a;b"}]`},
		{inCSV(`$[?@.id == '72503'].mm`), "id,mm\n72503,4\n\"72503\",5\n72504,6\n", `[4,5]`},
		{inCSV(`$[?'-99' != @.mm && @.mm < 5].mm`), "id,mm\nK,-99\nK,4\n", `[4]`},
		{inCSV(`$[?@.id == 72503].mm`), "id,mm\r72503,4\r72504,5\r", `[4]`},
		{inXML(`//item[g:level='Red']`), alerts, `[{"@id":"1","level":"Red","n":["2","3"]}]`},
		{inXML(`rss/item[level = "Red" and n > '2']/@id`), alerts, `["1"]`},
		{inXML(`/rss/*[last()]/g:level/text()`), alerts, `["Green"]`},
		{inXML(`/rss/item[1]/n[. >= 2][2]`), alerts, `["3"]`},
		{inXML(`/r/item[title = 'a']/g:title`), `<r><item><g:title>b</g:title><title>a</title></item></r>`, `["b"]`},
	})
}

func TestEveryDigitIsKept(t *testing.T) {
	tell(t, []story{
		{inJSON(`$[?@.id == 9007199254740993]`), `[{"id": 9007199254740992}, {"id": 9007199254740993}]`, `[{"id":9007199254740993}]`},
		{inJSON(`$[?@ > 0.1]`), `[0.10, 1e-1, 0.100000000000000000001]`, `[0.100000000000000000001]`},
		{inCSV(`$[?@.id == 12345678901234567891].v`), "id,v\n12345678901234567890,1.1\n12345678901234567891,1.10\n", `[1.10]`},
		{inCSV(`$[?@.v == '1.10'].id`), "id,v\n1E5,1.10\n2,1.1\n", `["1E5"]`},
		{inXML(`/r/id[. = 9007199254740993]`), `<r><id>9007199254740992</id></r>`, `[]`},
	})
}

func TestSelectorsThatCannotBeCheckedAreRefused(t *testing.T) {
	for spec, instead := range map[Spec]string{
		inJSON("features"): "$[*]", inJSON("$..mag"): "$.LIST[*]", inJSON("$.days[-2:]"): "$.days[*]", inJSON("$[0,1]"): "$[*]",
		inJSON("$.days[?@.rain].rain"): "$.days[*]", inJSON("$[?@.mm >= 1 || @.snow >= 1]"): "$[*]", inJSON("$[?!(@.id == 'K')]"): "$[*]",
		inJSON("$[?@.days[?@.mm >= 1]]"): "$[*]", inJSON("$[?@.days[*].mm >= 1]"): "$[*]", inJSON("$[?@.mm > @.usual]"): "$[*]",
		inJSON("$.a[?search(@.place, 'K')]"): "$.a[*]", inJSON("$[?$.a == 1]"): "$[*]", inJSON("$[?@.wet > true]"): "$[*]", inJSON("$[?(@.a == 1]"): "$[*]",
		inXML("sum(/r/day/mm)"): "/r/day/mm", inXML("count(/rain/day)"): "/rain/day", inXML("/r/at[day[mm >= 1]]"): "/r/at",
		inXML("//day[mm >= 1 or snow >= 1]"): "//day", inXML("/r/day[not(flag = 'bad')]"): "/r/day", inXML("/r/day[contains(at, 'K')]"): "/r/day",
		inXML("//a | //b"): "//a", inXML("/a" + strings.Repeat("/(.,.)", 60)): "/a", inXML("/a/../b"): "/a", inXML("//["): "/ROOT/ITEM",
	} {
		_, err := Compile(spec)
		if refused, ok := errors.AsType[*PathError](err); !ok || refused.Instead != instead {
			t.Errorf("%s: got %#v", spec.Path, err)
		}
	}
	for _, spec := range []Spec{{Format: "yaml", Path: "$"}, inJSON("$" + strings.Repeat(".a", MaxPath)), {Format: JSON, Path: "$", Whole: Whole{Total: "$[*]"}}} {
		if _, err := Compile(spec); err == nil {
			t.Errorf("%v compiles", spec)
		}
	}
}

func TestDataThatStopsShortIsAnError(t *testing.T) {
	for spec, body := range map[Spec]string{{Format: JSON, Path: "$"}: quakes[:40], {Format: CSV, Path: "$"}: "a,b\n1,2\n3", {Format: XML, Path: "/"}: alerts[:len(alerts)-6]} {
		if got, err := run(spec, body); err == nil {
			t.Errorf("%v: got %s", spec, got)
		}
	}
}

func TestWorkIsBounded(t *testing.T) {
	deep := strings.Repeat("<a><b/><b/>", 200) + strings.Repeat("</a>", 200)
	for _, c := range []struct {
		spec Spec
		body string
		want error
	}{
		{inJSON("$[?" + strings.Repeat("@!=2&&", 150) + "@!=2]"), "[" + strings.Repeat("1,", 20_000) + "1]", ErrTooCostly},
		{inJSON("$[?" + strings.Repeat("@.a!=2&&", 100) + "@.a!=2]"), "[" + strings.Repeat("1,{},", 2000) + "1]", ErrTooCostly},
		{inXML(strings.Repeat("//a", 300)+"//b").optional("a", "b"), deep, ErrTooCostly},
		{inJSON("$"), "[" + strings.Repeat(`{"":0},`, 1<<17) + "0]", bound.ErrTooLarge},
		{inJSON("$"), strings.Repeat("[", 5000), bound.ErrTooLarge},
		{inCSV("$"), strings.Repeat("a\n", 1<<20), bound.ErrTooLarge},
		{inXML("/"), strings.Repeat("<a>", 5000), bound.ErrTooLarge},
	} {
		if _, err := run(c.spec, c.body); !errors.Is(err, c.want) {
			t.Errorf("%.40s: got %v", c.spec.Path, err)
		}
	}
}

func TestQuotedArgumentsStayText(t *testing.T) {
	const attack = `x' or '1'='1`
	for spec, body := range map[Spec]string{{Format: JSON, Path: "$.features[?@.place == %]"}: quakes, {Format: XML, Path: "//item[g:level = %]"}: alerts} {
		literal, _ := Quote(spec.Format, attack)
		spec.Path = strings.Replace(spec.Path, "%", literal, 1)
		if got, err := run(spec, body); got != "[]" || err != nil {
			t.Errorf("%v: got %s, %v", spec, got, err)
		}
	}
}

func TestMatchingNothingMustBeShown(t *testing.T) {
	for _, c := range []struct {
		spec         Spec
		empty, other string
	}{
		{inJSON("$.days[*]"), `{"days": []}`, `{"days": null, "errors": ["quota"]}`},
		{inJSON("$.days[*].mm"), `{"days": []}`, `{"days": [{"rain": 4}]}`},
		{inJSON("$[?@.mm > 0]"), `[{"mm": 0}]`, `{"error": "quota"}`},
		{inJSON("$[?@.mm > 0]"), `[{"mm": 0}]`, `[{"mm": 4}, {}]`},
		{inJSON("$[?@.mm > 0]").optional("mm"), `[{"mm": 0}, {}]`, `[{"mm": 0}, {"rain": 4}]`},
		{inJSON("$[?0 < @.rain.mm]"), `[{"rain": {"mm": 0}}]`, `[{"rain": {"inches": 1}}]`},
		{inJSON("$.days[*].rain").optional("rain", "day"), `{"days": [{"day": 1}]}`, `{}`},
		{inJSON("$.days[*]"), `{"days": [], "error": null, "errors": []}`, `{"days": [], "error_message": "quota"}`},
		{inJSON("$[?0.5 <= @.mm]"), `[{"mm": 0}, {"mm": null}]`, `[{"mm": "4"}, {"mm": null}]`},
		{inJSON("$[?@.day > '2020']"), `[{"day": "2019"}]`, `[{"date": "2021"}]`},
		{inJSON("$[?@.day > '2020']"), `[{"day": "2019-05"}]`, `[{"day": "05.2021"}]`},
		{inJSON("$[?@.id == '72503']"), `[{"id": "72504"}, {"id": null}]`, `[{"id": 72503}, {"id": "K"}]`},
		{inJSON("$[?72503 == @.id]"), `[{"id": 72504}]`, `[{"id": "72503"}]`},
		{inJSON("$[?@.wet == true]"), `[{"wet": false}]`, `[{"wet": "true"}]`},
		{inJSON("$[?@[1] >= 1]"), `[["a", 0]]`, `[["a", "4"]]`},
		{inJSON("$[?@[1] >= 1]"), `[["a", 0]]`, `[[4]]`},
		{inJSON("$[?@ >= 1]"), `[0]`, `["4"]`},
		{inJSON("$[?@.alerts[0].level == 'red']"), `[{"alerts": []}]`, `[{"alerts": []}, {"alerts": [{"grade": "red"}]}]`},
		{inJSON("$[?@.alerts[0].level > 2]"), `[{"alerts": []}]`, `[{"warnings": []}]`},
		{inJSON("$[*].days[?@.mm >= 1]"), `[{"days": [{"mm": 0}]}, {"days": []}]`, `[{"dates": [{"mm": 4}]}]`},
		{inJSON("$[0]"), `[]`, `{"error": "quota"}`},
		{inCSV("$[*]"), "day,mm\n", "Sorry, try later\n"},
		{inCSV("$[*].mm"), "day,mm\n", "day,rain\n"},
		{inCSV("$[?@.wet == true]"), "day,wet\n1,FALSE\n", "day,wet\n1,ja\n"},
		{inXML("/rain/day").optional("day", "station"), "<rain><station>7</station></rain>", "<rain><station>7</station><date>4</date></rain>"},
		{inXML("/rain/day[id = 'K' and mm >= 1]"), "<rain><day><id>K</id><mm>0</mm></day></rain>", "<rain><day><id>K</id><rain>4</rain></day></rain>"},
		{inXML("/rain/day[@id = 'K'][1 <= mm]"), `<rain><day id="K"><mm> 0 </mm></day></rain>`, `<rain><day id="K"><mm>4 mm</mm></day></rain>`},
		{inXML("/r/at[@id = 'K']/day[mm >= 1]"), `<r><at id="K"><day><mm>0</mm></day></at></r>`, `<r><at id="K"><day><rain>4</rain></day></at></r>`},
		{inXML("/r/day[mm >= 1]/date"), "<r><day><mm>0</mm><date>1</date></day></r>", "<r><day><mm>4</mm><when>1</when></day></r>"},
		{inXML("/r/day/mm[. >= 1]"), "<r><day><mm>0</mm></day></r>", "<r><day><mm>1,250</mm></day></r>"},
		{inXML("/r/day[mm/text() >= 1]"), "<r><day><mm>0</mm></day></r>", "<r><day><mm>4 mm</mm></day></r>"},
		{inXML("/r/at[@id = 'K']/alert").optional("alert", "name"), `<r><at id="K"><name>K</name></at></r>`, `<r><at id="K"><warning>Flood</warning></at></r>`},
		{inXML("/r/day[@at = 'K']/mm"), `<r><day at="L"><mm>4</mm></day></r>`, `<r><day at="K"><rain>4</rain></day></r>`},
		{inXML("/r/day[id = 'K' and mm != '<0.1']"), "<r><day><id>K</id><mm>&lt;0.1</mm></day></r>", "<r><day><id>K</id><rain>4</rain></day></r>"},
		{inXML("/r/day/mm"), "<r> </r>", "<r>quota</r>"},
		{inXML("/r/days/day"), "<r><days/></r>", "<r><error>Quota exceeded</error><days/></r>"},
		{inXML("/rss/channel/item/@mm"), "<rss><channel><title>Rain</title></channel></rss>", `<rss><channel><item rain="4"/></channel></rss>`},
		{inXML("/rss/channel/item"), "<rss><channel><title>Rain</title><atom:link/></channel></rss>", "<rss><channel><day>4</day></channel></rss>"},
		{inXML("//item[level = 'Red']/title"), `<rss version="2.0"><channel/></rss>`, "<fault>quota</fault>"},
	} {
		if got, err := run(c.spec, c.empty); err != nil || got != "[]" {
			t.Errorf("%s of %s: got %s, %v", c.spec.Path, c.empty, got, err)
		}
		if got, err := run(c.spec, c.other); !errors.Is(err, ErrOtherForm) {
			t.Errorf("%s of %s: got %s, %v", c.spec.Path, c.other, got, err)
		}
	}
}

func TestNoRowIsPassedOverForHowItIsWritten(t *testing.T) {
	wet, recent := inCSV("$[?@.mm >= 1].day"), inCSV("$[?@.day >= '2027-01-04' && @.day <= '2027-01-05'].mm")
	german := recent
	german.Dates, german.Decimal = "DMY", ","
	tell(t, []story{
		{wet, "day,mm\n1,06.4\n2,\n", "[1]"},
		{wet, "day;mm\n1;0,5\n2;1,5\n", "[2]"},
		{wet, "day,mm\n1,4\n2,NA\n", `mm "NA" is not a number (in the row {"day": 2, "mm": "NA"})`},
		{wet, "day,mm\n1,4\n2,\"1,250\"\n", "decimal"},
		{inCSV("$[?@.mm >= 1 && @.mm != 'T' && @.at == 'K'].mm"), "at,mm\nK,4\nK,T\nL,NA\n", "[4]"},
		{inCSV("$[?@.n > 1000].day"), "day;n\n1;12.000\n2;950,50\n", "[1]"},
		{inCSV("$[?@.n > 1000].day"), "day;n\n1;12.000\n2;950.50\n", "[]"},
		{inCSV("$[?@.n > 1000].day"), "day;n\n1;12.000\n2;950.50\n3;4,5\n", "decimal"},
		{inCSV("$[?@.month == 6].mm"), "month,mm\n06,4\n", "[4]"},
		{recent, "day,mm\n20270105,1\n2027/1/4,2\n5 Jan 2027,3\n2027-01-05 00:00:00,4\n2027-01-04T00:00:00+09:00,5\n2027-01-06,6\n", "[1,2,3,4,5]"},
		{recent, "day,mm\n05.01.2027,4\n", "dates: D.M.Y"},
		{recent, "day,mm\n2027,120\n", "day 2027 is not a date"},
		{german, "day;mm\n05.01.2027;1.250\n01.05.2027;9\n4/1/2027 10:00;4,5\n", "[1250,4.5]"},
		{german, "day;mm\n05.01.27;1\n", "year in full"},
		{inJSON("$[?@.at < '2027-01-04T12:00:00Z'].n"), `[{"at": "2027-01-04T13:00:00+02:00", "n": 1}, {"at": "2027-01-04T11:00:00-05:00", "n": 2}]`, "[1]"},
		{inJSON("$[?@.at > '10:00']"), `[{"at": "9:00"}]`, "not written like"},
		{inXML("/rain/day[date >= '2027-01-04']/mm"), "<rain><day><date>2027-01-05</date><mm>4</mm></day></rain>", `["4"]`},
	})
}

func TestTablesAsPeopleSaveThem(t *testing.T) {
	rain := inCSV("$[*].mm")
	titled, byBars := rain, rain
	titled.Skip, byBars.Separator = 1, '|'
	tell(t, []story{
		{rain, "sep=;\r\nday, month, year;mm\r\n1,1,2027;4\r\n", "[4]"},
		{rain, "\n,,\nday,mm,\n1,4\n  \n,\n2,5,,\n", "[4,5]"},
		{rain, "\"day, month, year\";mm\n1; \"4\"\n", "[4]"},
		{rain, "#\tnote\tmm\n1\t\t4\n", "[4]"},
		{rain, "Rain at Kessa\n\nday,mm\n1,4\n", `line 1 has "Rain at Kessa"; if the header is further down`},
		{titled, "Rain at \"Kessa\n\nday,mm\n1,4\n", "[4]"},
		{titled, "sep=;\nRain;\nday;mm\n1;4\n", "[4]"},
		{titled, "Rain\nday,mm\n1,4\n2,4,5\n", "line 4 has 3 cells"},
		{rain, "day,mm,note\n1,12,5,\n2,4,\n", "line 2 has 4 cells, and another has 3"},
		{rain, "day,mm,note,\n1,4,,\n2,12,5,,\n", "line 3 has 5 cells, and another has 4"},
		{rain, "day,mm\n1,4,\n2,5,\n", "[4,5]"},
		{rain, "Day,MM\n1,4\n", "[4]"},
		{byBars, "day, month, year|mm\n1|4\n", "[4]"},
	})
}

func TestColumnsOfOneNameAreNotTakenForOne(t *testing.T) {
	const body = "day,rain,rain,flag,flag\n1,55,2.17,a,a\n"
	tell(t, []story{
		{inCSV("$[0].rain"), body, "[[55,2.17]]"},
		{inCSV("$[?@.rain > 50].day"), body, "not of the type"},
		{inCSV("$[0]"), body, `[{"day":1,"flag":"a","rain":[55,2.17]}]`},
	})
}

// Each of these cannot be told from data whose form has changed, until its template says what it means.
func TestOddDataIsReadOnceItIsDeclared(t *testing.T) {
	const stations, days = "<r><at><name>K</name></at><at><name>L</name></at></r>", "day,mm\n2026-12-01,4\n2026,120\n"
	tell(t, []story{
		{inXML("/r/at/alert"), stations, `optional: ["alert", "name"]`},
		{inXML("/r/at/alert").optional("alert", "name"), stations, "[]"},
		{inJSON("$[?@.dry_since == false]"), `[{"dry_since": "May"}]`, "not of the type"},
		{inXML("/r/day/mm").optional("day", "title"), "<r><title>Wet days</title></r>", "[]"},
		{inXML("/r/day[mm != 'T']/mm"), "<r><day><mm>T</mm></day><day><mm>4</mm></day></r>", `["4"]`},
		{inCSV("$[?@.day >= '2026-12-01'].mm"), days, "is not a date"},
		{inCSV("$[?@.day >= '2026-12-01' && @.day != '2026'].mm"), days, "[4]"},
	})
}

func TestAFirstPageIsToldByWhatTheTemplateDeclares(t *testing.T) {
	long := func(whole Whole) Spec { return Spec{Format: JSON, Path: "$.rows[?@ > 48]", Whole: whole} }
	inFeed := Spec{Format: XML, Path: "/r/row[. > 48]", Whole: Whole{Total: "/r/@count"}}
	tell(t, []story{
		{long(Whole{Total: "$.count"}), `{"count": 2, "rows": [3, 53]}`, "[53]"},
		{long(Whole{Total: "$.count"}), `{"count": 3, "rows": [3, 53]}`, "it has 2 rows, and $.count is 3"},
		{long(Whole{Total: "$.count"}), `{"total": 3, "rows": [3, 53]}`, "count is missing"},
		{long(Whole{Next: "$.meta.after"}), `{"meta": {"after": null}, "rows": [3]}`, "[]"},
		{long(Whole{Next: "$.meta.after"}), `{"meta": {"after": "x7"}, "rows": [3]}`, "has a next"},
		{long(Whole{Under: 2}), `{"rows": [3]}`, "[]"},
		{long(Whole{Under: 2}), `{"rows": [3, 4]}`, "fill a page"},
		{long(Whole{File: true}), `{"has_more": true, "rows": [3]}`, "has a next"},
		{inFeed, `<r count="1"><row>3</row></r>`, "[]"},
		{inFeed, `<r count="2"><row>3</row></r>`, "it has 1 rows"},
	})
}

func FuzzSelect(f *testing.F) {
	f.Add(`$.features[?@.mag > 6 && @.place != 'a'].mag`, quakes)
	f.Add(`$[?@.date >= '2026-01-01'][0]`, weather)
	f.Add(`//item[g:level = 'Red'][last()]/@id`, alerts)
	f.Fuzz(func(t *testing.T, path, body string) {
		for _, spec := range []Spec{inJSON(path), inCSV(path), inXML(path)} {
			got, err := run(spec, body)
			if again, errAgain := run(spec, body); again != got || (err == nil) != (errAgain == nil) {
				t.Fatalf("got %s, %v, and then %s, %v", got, err, again, errAgain)
			}
		}
	})
}

func TestADayMeansAllOfIt(t *testing.T) {
	const rain = "at,mm\n2026-01-05T00:00:00,1\n2026-01-05T23:30:00-05:00,2\n2026-01-06T00:00:00,3\n"
	tell(t, []story{
		{inCSV(`$[?@.at == '2026-01-05'].mm`), rain, `[1,2]`},
		{inCSV(`$[?@.at <= '2026-01-05'].mm`), rain, `[1,2]`},
		{inCSV(`$[?@.at > '2026-01-05'].mm`), rain, `[3]`},
		{inCSV(`$[?@.at == '2026-01-05T00:00'].mm`), rain, `[1]`},
	})
}

func TestXPathCountsWithinEachParentAndGivesASet(t *testing.T) {
	const river, nested = `<r><g><v>1</v><v>7</v></g><g><v>2</v><v>3</v></g></r>`, `<r><g><v>1</v><g><v n="5">2</v></g><v>3</v></g></r>`
	tell(t, []story{
		{inXML(`//v[last()]`), river, `["7","3"]`},
		{inXML(`//v[1]`), river, `["1","2"]`},
		{inXML(`//v[. > 1][1]`), river, `["7","2"]`},
		{inXML(`//g//v/text()`), nested, `["1","2","3"]`},
		{inXML(`//g/v[last()]/text()`), nested, `["2","3"]`},
		{inXML(`//g//@n`), nested, `["5"]`},
	})
}

func TestARowIsNotTakenForTheHeader(t *testing.T) {
	all := Spec{Format: CSV, Path: `$[*]`, Columns: "mag"}
	tell(t, []story{
		{all, "#Id|Mag\nx|6.8\n", `[{"Id":"x","Mag":6.8}]`},
		{all, "# Shocks\n# id, mag\n\nx, 6.8\n", `[{"id":"x","mag":6.8}]`},
		{all, "#Id|Mag\n", `[]`},
		{all, "# id,mag\nid,mag\nx,6.8\n\x1a", `[{"id":"x","mag":6.8}]`},
		{inCSV(`$[*].Mag`), "#Id|Mag\nx|6.8\n", `[6.8]`},
		{all, "x|6.8\n", `no column "mag"`},
		{all, "id,mag\nx,6.8\n# ERROR: timed out\n", "line 3 has 1 cells"},
		{inCSV(`$[*].mag`), "# id,mag\nid,2027\nx,6.8\n", `no column "mag"`},
		{inCSV(`$[*].mag`), "# id,mag\nname,depth\nx,6.8\n", `no column "mag"`},
		{all, "id,size\n", `no column "mag"`},
	})
}

func TestASignOfANextPageCountsAnywhereOutsideTheRows(t *testing.T) {
	for _, sign := range []string{
		`"properties": {"exceededTransferLimit": true}`, `"links": [{"rel": "next", "href": "items?f=2"}]`, `"pagination": {"next": "/b"}`,
		`"links": {"next": {"href": "/b"}}`, `"data": {"pageInfo": {"hasNextPage": true}}`, `"meta": {"next_token": "b"}`,
		`"numberMatched": 3, "numberReturned": 1`, `"meta": {"page": 1, "total_pages": 2}`, `"next_page": 2`,
		`"number": 0, "totalPages": 3`, `"currentPage": 1, "pageCount": 3`, `"page": 2, "pages": 2`, `"incomplete_results": false, "next_cursor": "b"`,
	} {
		tell(t, []story{{inJSON(`$.rows[*]`), `{"rows": [1], ` + sign + `}`, "one page"}})
	}
	tell(t, []story{
		{inJSON(`$.rows[*].n`), `{"rows": [{"n": 1, "next": "/b"}], "links": [{"rel": "prev", "href": "/a"}], "meta": {"page": 1, "pages": 1, "next": null}}`, `[1]`},
		{inJSON(`$[1][*]`), `[{"page": 1, "pages": 3}, [1]]`, "one page"},
		{inJSON(`$.authors[*]`), `{"pages": 300, "authors": [1]}`, `[1]`},
		{inXML(`//entry`), `<feed><link rel="self" href="/a"/><link rel="next" href="/b"/><entry>1</entry></feed>`, "one page"},
		{inXML(`//item`), `<rss><channel><atom:link rel="next" href="/b"/><item>1</item></channel></rss>`, "one page"},
		{inXML(`//Key`), `<List><IsTruncated>true</IsTruncated><Key>1</Key></List>`, "one page"},
		{inXML(`//entry/n`), `<feed><entry><link rel="next" href="/b"/><n>1</n></entry></feed>`, `["1"]`},
	})
}

func TestARepeatedNameAndABareQuotationMark(t *testing.T) {
	tell(t, []story{
		{inJSON(`$[*].mag`), `[{"mag": 5.7, "mag": 6.3}]`, `two values for "mag"`},
		{inJSON(`$[*].mag`), `[{"mag": 5.7, "mag": 5.7}]`, `[5.7]`},
		{inCSV(`$[*].n`), "gauge,n\n8\" pipe,4\n", `[4]`},
		{inCSV(`$[*].n`), "n,gauge\n4,\"north\n5,south\n", `line 2`},
		{inCSV(`$[?@.at == '2026-01-05T17:00:00Z'].n`), "at,n\n2026-01-05 17:00:00+00,1\n20260105T170000Z,2\n2026-01-05 12:00:00-0500,3\n", `[1,2,3]`},
	})
}

func TestATokenForLaterIsNoNextPage(t *testing.T) {
	rows := func(whole Whole) Spec { return Spec{Format: JSON, Path: `$.rows[*]`, Whole: whole} }
	const polled = `{"rows": [1], "total": 1, "more": false, "meta": {"next_cursor": "b"}}`
	tell(t, []story{
		{rows(Whole{}), `{"rows": [1], "meta": {"has_more": false, "next_offset": 1}}`, `[1]`},
		{rows(Whole{}), `{"rows": [1], "tags": {"has_more": false}, "next_offset": 1}`, "one page"},
		{rows(Whole{}), polled, "one page"},
		{rows(Whole{Total: "$.total"}), polled, `[1]`},
		{rows(Whole{Next: "$.more"}), polled, `[1]`},
	})
}
