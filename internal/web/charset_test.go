package web

import (
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/internal/web/selector"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

func TestDataIsNotReadInAWrongEncoding(t *testing.T) {
	const (
		refused  = ""
		inUTF8   = `[{"port": "Gdańsk", "hours": 53}, {"port": "Oslo", "hours": 3}]`
		inLatin2 = "[{\"port\": \"Gda\xf1sk\", \"hours\": 53}, {\"port\": \"Oslo\", \"hours\": 3}]"
		inBoth   = "[{\"port\": \"Gda\xf1sk\", \"note\": \"Łódź\", \"hours\": 53}]"
		inGBK    = "[{\"port\": \"\xcc\xa8\xc9\xbd\", \"hours\": 53}]" // It is valid UTF-8 too.
		byName   = `$[?@.port == 'Gdańsk'].hours`
	)
	for name, c := range map[string]struct{ contentType, declared, body, path, want string }{
		"UTF-8 that is labelled Latin-1":      {"application/json; charset=ISO-8859-1", "", inUTF8, byName, "53"},
		"or anything else, which may be true": {"application/json; charset=GBK", "", inUTF8, byName, refused},
		"until the template says":             {"application/json; charset=GBK", "utf-8", inUTF8, byName, "53"},
		"GBK that is valid UTF-8 too":         {"application/json; charset=GBK", "", inGBK, `$[?@.port == '台山'].hours`, refused},
		"and is declared":                     {"application/json; charset=GBK", "gbk", inGBK, `$[?@.port == '台山'].hours`, "53"},
		"Latin-2 that is labelled UTF-8":      {"application/json; charset=utf-8", "", inLatin2, byName, refused},
		"or not at all":                       {"application/json", "", inLatin2, byName, refused},
		"the name has an escape":              {"application/json", "", inLatin2, `$[?@.port == 'Gda\u0144sk'].hours`, refused},
		"the name is compared later":          {"application/json", "", inLatin2, "$[*]", refused},
		"a model is to read it":               {"application/json", "", inLatin2, "", refused},
		"a stray byte is in the name":         {"application/json", "", inBoth, "$[*].port", refused},
		"control: the label is true":          {"application/json; charset=ISO-8859-2", "", inLatin2, byName, "53"},
		"control: only ASCII is wanted":       {"application/json", "", inLatin2, `$[?@.port == 'Oslo'].hours`, "3"},
		"CSV in UTF-8, labelled Latin-1":      {"text/csv; charset=ISO-8859-1", "", "port,hours\nGdańsk,53\n", byName, "53"},
		"CSV in UTF-8, labelled Latin-2":      {"text/csv; charset=ISO-8859-2", "", "port,hours\nGdańsk,53\n", byName, refused},
		"CSV in Latin-2, with no label":       {"text/csv", "", "port,hours\nGda\xf1sk,53\n", byName, refused},
		"CSV in Latin-2, declared":            {"text/csv", "latin2", "port,hours\nGda\xf1sk,53\n", byName, "53"},
		"control: CSV in UTF-16, so marked":   {"text/csv", "", "\xff\xfep\x00o\x00r\x00t\x00\n\x00D\x01\n\x00", "$[*].port", `"ń"`},
	} {
		request := source.Request{Encoding: c.declared}
		if c.path != "" {
			request.Select = selector.Spec{Format: selector.JSON, Path: c.path}
		}
		if c.contentType[:4] == "text" {
			request.Select.Format = selector.CSV
		}
		page := Parse(request, []byte(c.body), c.contentType)
		if page.Cut {
			page.Text = refused // No model is shown it.
		}
		if page.Text != c.want || strings.Contains(page.Detail+page.Unread, "encoding: ") != (c.want == refused) {
			t.Errorf("%s: got %q, %v; want %q", name, page.Text, page.Err(), c.want)
		}
	}
}

// Its rows can be mapped, but not by a cell that is damaged, and no model is shown them.
func TestOnlyTheCellsOfATableThatAreInDoubtAreLost(t *testing.T) {
	request := source.Request{Select: selector.Spec{Format: selector.CSV, Path: "$[?@.date >= '2020-01-01']"}}
	for _, cell := range []string{"Z\xfcrich", "12.000"} {
		page := Parse(request, []byte("date,other,precipitation\n2020-01-13,"+cell+",53\n"), "text/csv")
		if page.Err() != nil || !page.Cut || !strings.Contains(selector.Sketch(page.Values[0]), `"precipitation": 53`) {
			t.Errorf("got %v, %v, and cut is %t", page.Values, page.Err(), page.Cut)
		}
	}
}

func TestAPageIsDecodedByItsLabelAlone(t *testing.T) {
	for _, c := range []struct{ declared, body, want string }{
		{"", "<p>Ferm\xe9", ""},
		{"windows-1252", "<p>Ferm\xe9", "Fermé"},
		{"", "<meta charset=latin1><p>Ferm\xe9", "Fermé"},
		{"", "<script>a='\xe9'</script><p>Fermé", "Fermé"},
		{"", "<p>Ferm\ufffd by its own fault", "Ferm\ufffd by its own fault"},
	} {
		page := Parse(source.Request{Encoding: c.declared}, []byte(c.body), "text/html")
		if page.Text != c.want || (page.Reason == source.OtherForm) != (c.want == "") {
			t.Errorf("%q: got %q, %v", c.body, page.Text, page.Err())
		}
	}
}

func TestALabelThatNamesNoEncodingIsNone(t *testing.T) {
	for body, want := range map[string]string{"<p>Fermé": "Fermé", "<meta charset=none><meta charset=latin1><p>Ferm\xe9": "Fermé", "<p>Ferm\xe9": ""} {
		page := Parse(source.Request{}, []byte(body), "text/html; charset=none")
		if page.Text != want || strings.Contains(page.Detail, "encoding: ") != (want == "") {
			t.Errorf("%q: got %q, %v", body, page.Text, page.Err())
		}
	}
}
