package contract

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/internal/web/selector"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// mapped returns the answer that a case makes of a file, or else the error.
func mapped(c *Case, body string) string {
	values, _, err := must(selector.Compile(must(c.Brief()).Request(0).Select)).Select([]byte(body))
	if err != nil {
		return err.Error()
	}
	answer, err := c.Map(0, values)
	if err != nil {
		return err.Error()
	}
	return answer.String()
}

func TestDataIsMappedWithNoModel(t *testing.T) {
	c := editedCase("quorum: authority", "prompt:", "answer: {n: number, when: time}", "equivalence: {n: exact, when: exact}", "award: 1", `sources:
  - data: '"https://quakes.example/week.json"'
    select: $.features[?@.net == {{ "u" + "s" }}]
    row: {mag: {type: number, default: 0}, time: {type: time, unit: milliseconds}, depth: {type: number, at: where.2}}
    where: row.depth < 100.0
    sort: -row.mag
    answer: {n: "rows[0].mag", when: "rows[0].time"}`)
	quake := func(mag, depth string) string {
		return `{"net":"us","mag":` + mag + `,"time":1798761600999,"where":[0,0,` + depth + `]}`
	}
	for features, want := range map[string]string{
		strings.Repeat(quake("5", "1")+",", 5000) + quake(`"6.4"`, "9") + "," + quake("null", "1") + "," + quake("7", "600"): `{"n":6.4,"when":"2027-01-01T00:00:00Z"}`,
		quake("7", "600"):        `{"inconclusive":"nothing_reported"}`,
		quake(`"strong"`, "600"): `{"inconclusive":"nothing_reported"}`,
		quake("7", "null"):       "rows[0].depth: is empty",
		quake("null", "1"):       `{"n":0,"when":"2027-01-01T00:00:00Z"}`,
		quake(`"6,400"`, "1"):    `rows[0].mag: "6,400" has a mark that may be of thousands or of decimals`,
		quake(`"6,400.5"`, "1"):  `{"n":6400.5,"when":"2027-01-01T00:00:00Z"}`,
		quake(`"strong"`, "10"):  `rows[0].mag: "strong" is not of type number (in the row {"mag": "strong", "net": "us", "time": 1798761600999})`,

		strings.Replace(quake("7", "1"), "mag", "magnitude", 1):                     "rows[0].mag: is missing",
		quake("5", "1") + "," + strings.Replace(quake("7", "1"), `"mag":7,`, "", 1): "rows[1].mag: is missing",
	} {
		if got := mapped(c, `{"features":[`+features+`]}`); !strings.HasPrefix(got, want) {
			t.Errorf("got %s\nwant %s", got, want)
		}
	}
	if got := must(c.Rule(NothingReported)); got.Note != OneAuthority {
		t.Errorf("got %+v", got)
	}
}

func TestNoRowIsMisreadForItsForm(t *testing.T) {
	for _, c := range []struct{ optional, rows, want string }{
		{"", `{"rain":null},{"rain":""},{"rain":[]},{"rain":{"mm":4}}`, `{"n":4}`},
		{"", `{"rain":{"mm":4}},{"rain":{}}`, "rows[1].mm: is missing"},
		{"rain, mm", `{"rain":{"mm":4}},{"rain":{}},{}`, `{"n":4}`},
		{"rain, mm", `{"rain":{"mm":4}},{"rain":{"amount":150}}`, "rows[1].mm: is missing"},
		{"rain, mm", `{"rain":{"mm":4,"amount":4}},{"rain":{"amount":150}}`, "rows[1].mm: is missing"},
		{"rain, mm", `{"rain":{"mm":4}},{"rain":150}`, "rows[1].mm: is missing"},
		{"", `{"note":"gauge down"},{"rain":{"mm":150}}`, `optional: ["rain", "note"]`},
		{"rain, note", `{"note":"gauge down"},{"rain":{"mm":150}}`, `{"n":150}`},
	} {
		k := editedCase(`sources: [{data: params.sites, select: "$[*]", optional: [` + c.optional + `], row: {mm: {type: int, at: rain.mm, default: 0}}, answer: {n: "sum(rows.map(r, r.mm))"}}]`)
		if got := mapped(k, "["+c.rows+"]"); !strings.Contains(got, c.want) {
			t.Errorf("%s, with [%s] optional: got %s", c.rows, c.optional, got)
		}
	}
}

func TestAValueIsReadAsItsFieldAndItsSourceDeclare(t *testing.T) {
	for _, c := range []struct{ keys, field, body, want string }{
		{"format: csv", "text", "v,w\n1.10,1", `"1.10"`},
		{"format: csv", "text", "v,w\n12345678901234567891,1", `"12345678901234567891"`},
		{"format: csv, decimal: ',', dates: D.M.Y", "text", "v;w\n1.250;1", `"1.250"`},
		{"format: json", "text", `[{"v": 9007199254740993}]`, `"9007199254740993"`},
		{"format: json", "int", `[{"v": 9007199254740993}]`, "is not of type int"},
		{"format: json", "int", `[{"v": 4.0000000000000000001}]`, "is not of type int"},
		{"format: csv", "text", "v,w\nZ\ufffdrich,1", "encoding: "},
		{"format: csv", "number", "v;w\n12.000;1", `decimal: ","`},
		{"format: json", "{type: list, of: number}", `[{"v": ["12,500"]}]`, `decimal: ","`},
		{"format: csv, decimal: ','", "number", "v;w\n12.000;1", "12000"},
		{"format: csv, decimal: .", "number", "v;w\n12.000;1", "12"},
		{"format: csv, decimal: ','", "number", "v;w\n12.5;1", "is not a number whose"},
		{"format: json, decimal: ','", "number", `[{"v": 12.125}]`, "12.125"},
		{"format: csv", "number", "v;w\n12,500;1\n0,5;1", "12.5"},
		{"format: csv", "number", "v;w\n-$1,250.50;1", "-1250.5"},
		{"format: csv", "{type: number, unit: mm}", "v;w\n4,5 mm;1", "4.5"},
		{"format: csv", "{type: number, unit: mm}", "v;w\n4,5 in;1", "is not of type number"},
		{"format: csv", "number", "v;w\n0.5s;1", "a unit or a flag"},
		{"format: csv", "number", "v;w\n<0.1;1", "is not a number"},
		{"format: csv", "{type: number, min: 0}", "v;w\n-999;1", "out of range at -999"},
		{"format: csv", "date", "v;w\n02.01.2012;1", "dates: D.M.Y"},
		{"format: csv, dates: D.M.Y, skip: 1", "date", "Rain\nv;w\n02.01.2012;1", `"2012-01-02"`},
		{"format: csv, dates: MM/DD/YYYY", "time", "v;w\n2/1/2012 3:04 PM;1", `"2012-02-01T15:04:00Z"`},
		{"format: csv", "int", "V;W\n4;1", "4"},
		{"format: json", "{type: time, unit: milliseconds}", `[{"v": 1798761600}]`, "may count seconds"},
		{"format: xml", "{type: int, at: 'g:v'}", "<r><g:v>4</g:v><v>5</v></r>", "4"},
		{"format: xml", "{type: list, of: int}", "<r><g:v>4</g:v></r>", "[4]"},
	} {
		path, kind := "$[*]", c.field
		if strings.Contains(c.keys, "xml") {
			path, kind = "/r", strings.Replace(kind, ", at: 'g:v'", "", 1)
		}
		k := editedCase("answer: {n: "+kind+"}", "equivalence: {n: exact}", "award: 1",
			fmt.Sprintf(`sources: [{data: params.sites, select: %q, %s, row: {v: %s}, answer: {n: "rows[0].v"}}]`, path, c.keys, c.field))
		got := mapped(k, c.body)
		if isRefused := got[0] != '{' && strings.Contains(c.want, " ") && strings.Contains(got, c.want); !isRefused && got != `{"n":`+c.want+`}` {
			t.Errorf("%q as %s, with %s: got %s, want %s", c.body, c.field, c.keys, got, c.want)
		}
	}
}

func TestAStoredSelectorThatIsRefusedSaysWhatToWrite(t *testing.T) {
	template := must(Parse(edited(`sources: [{data: params.sites, select: "$.days[?@.mm > {{ 1 }} || @.snow > 1]"}]`)))
	if bad := template.CheckSelectors(); bad == nil || bad.Field != "sources[0].select" || !strings.Contains(bad.Fix, "select: $.days[*],") {
		t.Errorf("got %v", bad)
	}
}

func TestASitesKeysReachAllOfItsPages(t *testing.T) {
	template := must(Parse(edited("params: {box: text}", "quorum: 2",
		`articles: {pattern: '["/news/*", "https://news.c.example/*"]', words: '"kessa"', from: '"2027-01-01"'}`, `sources:
  - {pages: '"https://a.example/board"', own: table}
  - index: '["https://a.example/feed", "https://b.example/feed"]'
    own: '{{ site == "a.example" ? "" : params.box }}'
    ignore: .posts
    date: feed
    encoding: latin2`)))
	ask := func(box string) *Case { return must(must(template.Bind([]byte(`{"box":"` + box + `"}`))).Ask(nil)) }
	b := must(ask(".story").Brief())
	if page, list := b.Request(0), b.Request(1); page.Own != "table" || list != (source.Request{URL: b.Sources[1], List: true, Encoding: "latin2"}) {
		t.Errorf("got %+v and %+v", page, list)
	}
	for address, own := range map[string]string{"https://a.example/news/1": "", "https://www.b.example/news/1": ".story", "https://news.c.example/1": ".story"} {
		if got := b.ArticleRequest(address); got != (source.Request{URL: address, Own: own, Ignore: ".posts", Date: "feed", Encoding: "latin2"}) {
			t.Errorf("got %+v", got)
		}
	}
	if must(ask(".story").Subject()).Key == must(ask("body").Subject()).Key {
		t.Error("questions that read different parts of a page share a hearing")
	}
}

func TestACellIsExactlyAsDeclared(t *testing.T) {
	for _, c := range []struct{ unit, cell, want string }{
		{"degrees", "86.5W", "-86.5"}, {"degrees", "18.5°S", "-18.5"}, {"degrees", "18.5 N", "18.5"}, {"degrees", "-18.5S", ""}, {"degrees", "18.5X", ""},
		{"degrees", "86.5 West", ""}, {"degrees", "80F", ""}, {"degrees", "8s", ""},
		{"kelvin", "280 K", "280"}, {"mm", "0.5K", ""}, {"mm", "0.5k", ""}, {"mm", "4 mm", "4"}, {"m", "4M", ""}, {"hours", "4D", ""}, {"hours", "90 min", "1.5"},
		{"dollars", "₹500", ""}, {"dollars", "450¢", ""}, {"dollars", "₪5", ""}, {"dollars", "$5", "5"}, {"rupees", "₹500", "500"}, {"celsius", "5°C", "5"},
	} {
		got := mapped(caseOfOneField("csv", "{type: number, unit: "+c.unit+"}"), "day,n\n1,"+c.cell+"\n")
		if isRefused := strings.HasPrefix(got, "rows[0].n"); isRefused != (c.want == "") || !isRefused && got != `{"n":`+c.want+`}` {
			t.Errorf("%s in %s: got %s, want %q", c.cell, c.unit, got, c.want)
		}
	}
}

func TestATimeInDataKeepsItsHourAndItsDay(t *testing.T) {
	for _, c := range []struct{ kind, cell, want string }{
		{"time", "2026-01-05T24:00:00Z", `"2026-01-06T00:00:00Z"}`}, {"date", "2026-01-05T24:00:00Z", `"2026-01-05"}`},
		{"time", "202601051200", `"2026-01-05T12:00:00Z"}`}, {"time", "5 Jan 2026 22:00:00 EST", `"2026-01-06T03:00:00Z"}`},
		{"time", "2026-01-05 12:00 CST", "needs an offset"},
	} {
		if got := mapped(editedCase("quorum: authority", "prompt:", "answer: {n: "+c.kind+"}", "equivalence: {n: exact}", "award: 1",
			`sources: [{data: '"https://a.example/f"', format: csv, select: "$[*]", row: {n: `+c.kind+`}, answer: {n: "rows[0].n"}}]`), "day,n\n1,"+c.cell+"\n"); !strings.Contains(got, c.want) {
			t.Errorf("%s as a %s: got %s", c.cell, c.kind, got)
		}
	}
}

func TestWhereFindsANameHoweverItsAccentsAreEncoded(t *testing.T) {
	spellings := []string{"M\u00e1laga", "Ma\u0301laga"}
	for i := range 4 {
		sought, cell := spellings[i/2], spellings[i%2]
		for _, where := range []string{`row.port == "` + sought + `"`, "row.port in params.ports"} {
			template := must(Parse(edited("params: {ports: {type: list, of: text}}", "quorum: authority", "prompt:", "answer: {n: int}", "equivalence: {n: exact}", "award: 1",
				`sources: [{data: '"https://a.example/f"', format: csv, select: "$[*]", row: {port: text}, where: '`+where+`', answer: {n: "size(rows)"}}]`)))
			c := must(must(template.Bind([]byte(`{"ports":["` + sought + `"]}`))).Ask(nil))
			if got := mapped(c, "port,mm\nMalaga,1\n"+cell+",80\n"); got != `{"n":1}` {
				t.Errorf("%+q under %+q: got %s", cell, where, got)
			}
		}
	}
}

func TestANameMayHaveADot(t *testing.T) {
	for _, c := range [][3]string{{"csv", "PM2.5", "day,PM2.5\n1,212\n"}, {"json", "[air, PM2.5]", `[{"air": {"PM2.5": 212}}]`}} {
		if got := mapped(caseOfOneField(c[0], "{type: number, at: "+c[1]+"}"), c[2]); got != `{"n":212}` {
			t.Errorf("%s: got %s", c[0], got)
		}
	}
}

func caseOfOneField(format, field string) *Case {
	return editedCase("quorum: authority", "prompt:", "answer: {n: number}", "equivalence: {n: exact}", "award: 1",
		`sources: [{data: '"https://a.example/f"', format: `+format+`, select: "$[*]", row: {n: `+field+`}, answer: {n: "rows[0].n"}}]`)
}
