package web

import (
	"testing"

	"github.com/tallyhall/tallyhall/internal/web/selector"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

func TestLinesOfJSONAreAListOfRows(t *testing.T) {
	const row, plain, lines = `{"mag":6}`, "text/plain", "application/x-ndjson"
	for _, c := range []struct{ kind, body, want string }{
		{plain, row + "\r\n\r\n" + row + "\n", row + "\n" + row},
		{lines, row + "\n", row},
		{plain, row + "\n", "6"},
		{lines, "\n", ""},
		{lines, row + "\n" + `{"exception":"timeout"}`, ""},
		{plain, `{"errors":3}` + "\n  \n" + `{"errors":1}`, `{"errors":3}` + "\n" + `{"errors":1}`},
		{lines, `{"error":"timeout"}`, ""},
		{lines, row + "\n" + row[:8], ""},
		{lines, row + "\n" + `{"error":"timeout"}`, ""},
		{lines, row + "\n" + `{"has_more":true}`, ""},
		{plain, "[" + row + "]\n" + row, ""},
	} {
		page := Parse(source.Request{Select: selector.Spec{Format: selector.JSON, Path: "$[*]"}}, []byte(c.body), c.kind)
		if page.Text != c.want {
			t.Errorf("%q as %s: got %q, %v", c.body, c.kind, page.Text, page.Err())
		}
	}
}

func TestAnEmptyElementOfXHTMLSwallowsNothing(t *testing.T) {
	const markup = `<html xmlns="http://www.w3.org/1999/xhtml"><head><title/><script src="a.js"/></head><body><p>Kessa is shut.</p><textarea/>` +
		`<script>//<![CDATA[` + "\n" + `write("<script/>Varn is shut.")//]]></script><p><![CDATA[Tarn is open.]]></p></body></html>`
	if page := Parse(source.Request{}, []byte(markup), "application/xhtml+xml"); page.Text != "Kessa is shut.\nTarn is open." {
		t.Errorf("got %q, %v", page.Text, page.Err())
	}
}

func TestADayInASelectorHasAllTheHoursThatNameIt(t *testing.T) {
	const rows = "at,mm\n2026-01-04T24:00,1\n202601051200,2\n5 Jan 2026 23:00 EST,3\n2026-01-05T24:00,4\n2026-01-06T00:00,5\n"
	request := source.Request{Select: selector.Spec{Format: selector.CSV, Path: "$[?@.at == '2026-01-05'].mm"}}
	if page := Parse(request, []byte(rows), "text/csv"); page.Text != "2\n3\n4" {
		t.Errorf("got %q, %v", page.Text, page.Err())
	}
}

func TestANameMatchesHoweverItsAccentsAreEncoded(t *testing.T) {
	spellings := []string{"M\u00e1laga", "Ma\u0301laga"}
	for i, sought := range spellings {
		request := source.Request{Select: selector.Spec{Format: selector.CSV, Path: "$[?@.port == '" + sought + "'].mm"}}
		if page := Parse(request, []byte("port,mm\nMalaga,1\n"+spellings[1-i]+",80\n"), "text/csv"); page.Text != "80" {
			t.Errorf("%+q: got %q, %v", sought, page.Text, page.Err())
		}
	}
}

func TestOneLineOfJSONIsARecordToASelectorThatNamesAMember(t *testing.T) {
	for _, path := range []string{"$.mm", "$['mm']", "$[0].mm", "$[?@.mm > 1].mm"} {
		if page := Parse(source.Request{Select: selector.Spec{Format: selector.JSON, Path: path}}, []byte(`{"mm":9}`), "application/x-ndjson"); page.Text != "9" {
			t.Errorf("%s: got %q, %v", path, page.Text, page.Err())
		}
	}
}
