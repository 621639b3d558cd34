package book

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"

	"github.com/tallyhall/tallyhall/internal/contract"
)

const cover = `name: cover
params:
  sites: {type: list, of: url, min: 2}
  town: {type: text, max: 40}
  payout: int
  zone: {type: zone, default: UTC}
  mm: {type: number, default: 1}
  roofed: {type: bool, default: false}
  since: {type: time, default: "2020-01-01T00:00:00Z"}
  built: {type: date, default: "2020-01-01"}
sources: params.sites
prompt: Did it rain in {{ params.town }}?
answer: {rained: bool}
equivalence: {rained: exact}
award: "answer.rained ? params.payout : 0"
`

const clean = `id,cover_from,cover_until,sites,town,payout,zone,mm,roofed,currency,metadata.broker
007,2026-02-01,2026-12-31,http://a.example http://b.example,Zürich,25000,UTC,-2.5,true,EUR,0042
`

const policy = `[{"id":"007","params":{"sites":["http://a.example","http://b.example"],"town":"Zürich","payout":25000,"zone":"UTC","mm":-2.5,"roofed":true},` +
	`"cover":{"starts":"2026-02-01","ends":"2026-12-31"},"currency":"EUR","metadata":{"broker":"0042"}}]`

type format = Format

func read(t testing.TB, file string, f format) (*Book, error) {
	template, err := contract.Parse([]byte(cover))
	if err != nil {
		t.Fatal(err)
	}
	b, err := Read([]byte(file), template, f)
	if err == nil {
		err = b.Err()
	}
	return b, err
}

func with(oldNew ...string) string { return strings.NewReplacer(oldNew...).Replace(clean) }

func in(e encoding.Encoding, text string) string {
	encoded, _ := e.NewEncoder().String(text)
	return encoded
}

func TestEachWayOfSavingABookGivesTheSamePolicies(t *testing.T) {
	for file, f := range map[string]format{
		clean: {}, "\ufeff" + with("\n", "\r\n"): {}, with("\n", "\r"): {}, with(",", "\t"): {}, with(",", " , "): {}, with("\n", ",\n,,,\n \n"): {},
		"sep=;\n" + with(",", ";"): {},
		"Book of 12\" gauges, by town\nExported;8 Jan\n\n" + with(",", ";"):                                                     {},
		with("id,cover_from", "ID,Cover From", "true", "YES", "EUR", "eur", "UTC", "utc", "metadata.broker", "Metadata.Broker"): {},
		with("id,cover_from", "cover_from,id", "007,2026-02-01", "2026-02-01,007"):                                              {},
		with("25000", "25000.00", "2026-02-01", "1 Feb 2026", "2026-12-31", "12/31/2026"):                                       {},
		with("25000", "25\u00a0000", "2026-02-01", "2026-02-01 00:00:00", "2026-12-31", "31.12.2026"):                           {},
		with("http://a.example http://b.example", `"[""http://a.example"", ""http://b.example""]"`):                             {},
		in(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), with(",", "\t")):                                                {},

		with("25000", "2.5000E+04", "-2.5", "-2.50E+00"): {},

		in(charmap.Windows1252, clean): {Encoding: "windows-1252"},

		with("25000", `"25,000"`, "2026-02-01", "2/1/2026"): {Decimal: ".", Dates: "M/D/Y"},

		with(",", ";", "25000", "25.000", "2.5", "2,5", "2026-02-01", "01.02.2026"): {Decimal: ",", Dates: "D.M.Y"},

		with("id,", "Policy no,Notes,", "007,", "007,late,", "metadata.broker", "Broker"): {Columns: map[string]string{"policy no": "id", "Notes": "ignore", "Broker": "metadata"}},
	} {
		b, err := read(t, file, f)
		if err != nil {
			t.Errorf("%q: %v", file, err)
		} else if got := encode(b.Policies); string(got) != policy {
			t.Errorf("%q gives %s", file, got)
		}
	}
}

func TestAFaultNamesItsRowColumnAndCause(t *testing.T) {
	header, row, _ := strings.Cut(clean, "\n")
	for _, c := range [][2]string{
		{with("2026-02-01", "01/02/2026"), `row 2, column cover_from: "01/02/2026" is ambiguous`},
		{with("2026-02-01", "01/02/26"), `column cover_from: "01/02/26" does not give its year in full`},
		{with("2026-02-01", "2026-02-30"), `column cover_from: "2026-02-30" is not a date`},
		{with("2026-02-01", "2026-02-01 09:00"), "does not say in which zone"},
		{with("2026-12-31", "2026-12-31 00:00"), "that day may be covered or not"},
		{with("25000", `"1,000"`), `row 2, column payout: "1,000" is ambiguous`},
		{with("25000", "25000.00") + strings.NewReplacer("007", "8", "25000", "25.000").Replace(row), `row 3, column payout: "25.000" is ambiguous`},
		{with("25000", "2500.50"), "is not a whole number"},
		{with("25000", "1.23457E+11"), "how a spreadsheet rounds"},
		{with("25000", "€25000"), "is not a number"},
		{with("25000", "25,000"), `row 2, column 12: "0042" is under no heading`},
		{with("25000", ""), "row 2, column payout: it is empty"},
		{with(" http://b", ";http://b"), "part its items by spaces"},
		{with("Zürich", `Z"rich`), "row 2, column town: a quotation mark"},
		{with(",EUR,0042", ""), "row 2, column currency: the row ends before it"},
		{with("0042", strings.Repeat("x", 1024)), "row 2: its metadata has 1037 bytes"},
		{in(charmap.Windows1252, clean), "row 2, column town: its text is in another encoding"},
		{"Title\n\n" + with("0042", "\"two\nlines\"") + row, `row 5, column id: row 4 has the id "007" too`},
		{with("cover_until", "cover_untill"), "row 1, column cover_untill: the template has no such param"},
		{with("zone", "Town"), "row 1, column Town: the column town gives town too"},
		{with("town,", "", "Zürich,", ""), "row 1: the header has no column town"},
		{with("25000", "2.5E+04"), "how a spreadsheet rounds"},
		{with("2026-02-01", "46054"), "format the column as dates"},
		{clean + "Total,,,,,25000,,,,,\n", `row 3, column id: "Total" begins a row of totals`},
		{"\ufeff\r\n", "it is empty"},
		{header, "no rows below its header"},
		{row, "is a header, with the columns id, sites, town, payout"},
	} {
		if _, err := read(t, c[0], format{}); err == nil || !strings.Contains(err.Error(), c[1]) {
			t.Errorf("%.300q\nwant %s\n got %v", c[0], c[1], err)
		}
	}
}

func TestRejectedRowsHoldNoFormulaAndCanBeImportedOnceMended(t *testing.T) {
	b, _ := read(t, with(",", ";", "0042", "=1+1", "UTC", "Mars"), format{})
	b.Refuse(0, `contracts[0].params: params.zone: "Mars" is not a time zone`)
	var file bytes.Buffer
	if err := b.WriteRejected(&file); err != nil {
		t.Fatal(err)
	}
	if text := file.String(); !strings.Contains(text, "\n"+`2;"zone: ""Mars"" is not a time zone";007;`) || !strings.HasSuffix(text, ";-2.5;true;EUR;'=1+1\n") {
		t.Fatalf("the rejected rows are %s", text)
	}
	mended, err := read(t, strings.Replace(file.String(), ";Mars;", ";UTC;", 1), format{})
	if err != nil || string(encode(mended.Policies)) != strings.Replace(policy, "0042", "=1+1", 1) {
		t.Errorf("mended, they give %+v: %v", mended, err)
	}
}

func FuzzRead(f *testing.F) {
	f.Add(clean)
	f.Add("Title\nsep=;\n" + with(",", ";", "roofed", "since", "true", "2026-01-01 10:00+01:00", "metadata.broker", "metadata", "0042", "{}"))
	f.Fuzz(func(t *testing.T, file string) {
		b, _ := read(t, file, format{})
		if b == nil {
			return
		}
		_, err := json.Marshal(b.Policies)
		if err != nil || len(b.Policies)+len(b.Rejected()) != b.Rows || b.WriteRejected(new(bytes.Buffer)) != nil {
			t.Errorf("not every row is a policy or rejected: %+v, %v", b, err)
		}
	})
}

// The unquoted 2,5 has pushed every later cell one column on, and the empty last one out of the table.
func TestASplitCellIsRefusedThoughTheLastColumnIsEmpty(t *testing.T) {
	const rows = "id,sites,town,payout,mm,metadata.note\n1,http://a.example,Bern,5,2,\n2,http://a.example,Bern,5,2,5,\n"
	if _, err := read(t, rows, format{}); err == nil || !strings.Contains(err.Error(), "row 3, column 7: the row has 7 cells") {
		t.Errorf("it gives %v", err)
	}
}

func TestAPolicyAboveTheHeaderIsNotTakenForATitle(t *testing.T) {
	header, row, _ := strings.Cut(clean, "\n")
	for _, above := range []string{
		row, "A title\n" + row, "#" + row, strings.Replace(row, "25000", "lots", 1),
		"008,,,http://a.example http://b.example,Bern,5,,,,,\n", "008,,,http://a.example http://b.example,Bern,$5,,,,,\n",
		"008,,,\"http://a.example\nhttp://b.example\",Bern,5,,,,,\n",
	} {
		file := above + header + "\n" + strings.Replace(row, "007", "009", 1)
		if _, err := read(t, file, format{}); err == nil || !strings.Contains(err.Error(), "above the header") {
			t.Errorf("%q gives %v", file, err)
		}
	}
	if _, err := read(t, "Renewals,8 Jan,,\nid,cover_until,payout,town\n007,2027-12-31,,\n", format{Partial: true}); err != nil {
		t.Errorf("a title over a narrow file gives %v", err)
	}
}

func TestAListWithTwoReadingsIsRefused(t *testing.T) {
	template, err := contract.Parse([]byte(strings.Replace(cover, "params:\n", "params:\n  tiers: {type: list, of: number}\n  words: {type: list, of: {type: text, max: 20}}\n", 1)))
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct{ column, cell, decimal, want string }{
		{"tiers", "100 200 300", "", "[100,200,300]"},
		{"tiers", "0 0.5", "", "[0,0.5]"},
		{"tiers", "1,5 2,5", ",", "[1.5,2.5]"},
		{"tiers", "1,000 2,500", ".", "[1000,2500]"},
		{"tiers", "100\u00a0200\u00a0300", "", ""},
		{"words", `[""a,b""]`, "", `["a,b"]`},
		{"tiers", "100,200,300", "", ""},
		{"tiers", "100,200,300", ".", ""},
		{"tiers", "24,48,120", "", ""},
		{"tiers", "1 000 2 500", "", ""},
		{"words", "a,b", "", ""},
		{"words", "a|b c", "", `["a|b","c"]`},
		{"words", "地震、津波", "", ""},
	} {
		b, err := Read([]byte("id,"+c.column+"\n007,\""+c.cell+"\"\n"), template, format{Decimal: c.decimal, Partial: true})
		if err != nil {
			t.Fatal(err)
		} else if got := string(encode(b.Policies)); (c.want == "") != (b.Err() != nil) || !strings.Contains(got, c.want) {
			t.Errorf("%q gives %s, and %v", c.cell, got, b.Err())
		}
	}
}
