package runner

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/internal/judge"
	"github.com/tallyhall/tallyhall/internal/web/pdf"
)

// quoting returns what is made in the end of a reply that its model repeats, and why it was first sent back, if it was.
func quoting(page, quote string) (last judge.Reply, first error) {
	call, text := reading(page), fmt.Sprintf(`{"answer": %s, "quote": %q}`, fields, quote)
	if last, first = parseReading(text, call); first != nil {
		call.Repair = first.Error()
		last, _ = parseReading(text, call)
	}
	return last, first
}

// inTheEnd returns the words that are taken for a quote which its model stands by.
func inTheEnd(page, quote string) string {
	reply, _ := quoting(page, quote)
	return strings.ReplaceAll(reply.Passage, " … ", " ")
}

func TestEachParagraphInAPDFsColumnsCanBeQuoted(t *testing.T) {
	const paragraphs = 3
	for _, inCase := range []func(string) string{strings.Clone, strings.ToUpper} {
		var drawn string
		var quotes []string
		for i := range 2 * paragraphs {
			first, second := inCase(fmt.Sprintf("The port of T%crn was closed to all", "aeiouy"[i])), inCase(fmt.Sprintf("shipping for %d hours on Monday.", 51+i))
			drawn += fmt.Sprintf("BT /F 10 Tf %d %d Td (%s) Tj 0 -12 Td (%s) Tj ET\n", 50+250*(i/paragraphs), 700-40*(i%paragraphs), first, second)
			quotes = append(quotes, first+" "+strings.TrimSuffix(second, "."))
		}
		d, err := pdf.Read(t.Context(), fmt.Appendf(nil, `%%PDF-1.4
1 0 obj <</Type/Catalog/Pages 2 0 R>> endobj
2 0 obj <</Type/Pages/Kids[3 0 R]/Count 1>> endobj
3 0 obj <</Type/Page/Parent 2 0 R/MediaBox[0 0 600 800]/Resources<</Font<</F<</Type/Font/Subtype/Type1/BaseFont/Helvetica>>>>>>/Contents 4 0 R>> endobj
4 0 obj <</Length %d>> stream
%sendstream endobj
trailer <</Root 1 0 R>>
%%%%EOF`, len(drawn), drawn), 4000)
		for _, quote := range quotes {
			if inTheEnd(d.Text, quote) != quote {
				t.Errorf("%q is refused on %q, %v", quote, d.Text, err)
			}
		}
	}
}

func TestAQuoteMayFollowAColumn(t *testing.T) {
	const page = `Notices to mariners from the harbour masters of the north coast
The port of Tarn was closed to all     THE PORT OF ÖRM WAS CLOSED TO ALL
shipping for 53 hours on Monday.       SHIPPING FOR 12 HOURS ON MONDAY.
   The port of Varn was open to all    The port of Ulm was closed to some
shipping.                              shipping for 31 hours, and then for
                                       7 more.`
	for quote, isThere := range map[string]bool{
		"The port of Tarn was closed to all shipping for 53 hours": true,
		"ÖRM WAS CLOSED TO ALL SHIPPING FOR 12 HOURS":              true,
		"Varn was open to all shipping":                            true,
		"closed to some shipping for 31 hours, and then for 7":     true,
		"Tarn was closed to all shipping for 12 hours":             false,
		"Tarn was closed to all shipping for 5":                    false,
		"Varn was open to all shipping for 31 hours":               false,
	} {
		if got := inTheEnd(page, quote); isThere && got != quote || !isThere && got != "" {
			t.Errorf("%q: got %q", quote, got)
		}
	}
}

func TestAQuotePassesOverTheCellsOfOtherColumns(t *testing.T) {
	const quote, head = "The port was closed for 53 hours", "Port   State                 Ships\n"
	for _, page := range []string{
		head + "Tarn   The port was          4\n       closed for 53 hours",
		head + "       The port was\nTarn   closed for 53         4\n       hours",
		head + "Tarn   The port              4\n       was closed\n       for 53\n       hours",
		"The port was closed   Pilotage\nfor 53 hours after    Pilots were told to stay\nthe gale.             ashore.",
	} {
		if got := inTheEnd(page, quote); got != quote {
			t.Errorf("%q finds %q", page, got)
		}
	}
}

func TestAQuoteJoinsNoRowsOfFigures(t *testing.T) {
	const page = "Item             Value\nHours closed     0\n53 mph gusts     2\nShips waiting    4"
	if got := inTheEnd(page, "Hours closed: 53"); got != "" {
		t.Errorf("found %q", got)
	}
}

func TestAQuotePassesOverNoDenialThatLooksLikeAColumn(t *testing.T) {
	for page, quote := range map[string]string{
		"The master said that  the old\nharbour of Tarn was   at no time\nclosed for 53 hours.": "Tarn was closed for 53 hours",
		"Item             Value\nHours closed     None\n53 mph gusts     2":                     "Hours closed: 53",
	} {
		if passage(page, []string{quote}) != "" {
			t.Errorf("a false quote is found on %q", page)
		}
	}
}

func TestAModelIsShownTheCellsThatItsQuotePassesOver(t *testing.T) {
	const page = "The master said that  the old\nharbour of Tarn was   at no time\nclosed for 53 hours."
	const quote = "Tarn was closed for 53 hours"
	reply, fault := quoting(page, quote)
	if fault == nil || !strings.Contains(fault.Error(), `"at no time"`) || reply.Passage != "Tarn was … closed for 53 hours" {
		t.Errorf("the model is told %v, and if it stands by its quote the record has %q", fault, reply.Passage)
	}
	call := reading(page)
	if call.Repair = "it has no JSON object"; verdictOn(call, fields, quote) != refused {
		t.Error("the quote is taken from a model that was not shown those words")
	}
}

func TestATrueQuoteOfACellOrOfPartOfARowIsFound(t *testing.T) {
	for page, quote := range map[string]string{
		"Port,Day,Hours,Ships\nTarn,2026-01-05,53,4":                                    "Tarn,2026-01-05,53",
		"Port   State        Ships\nTarn   Closed       4\n       for 53\n       hours": "Closed for 53 hours",
	} {
		if inTheEnd(page, quote) != quote {
			t.Errorf("%q is not found on %q", quote, page)
		}
	}
	for _, page := range []string{"Port,Day,Hours\nTarn,2026-01-05,53,4", "Tarn, Ulm, Varn, Örm\nTarn,2026-01-05,53,4", "Port,Day,Hours,Ships\nTarn,2026-01-05,53.5,4"} {
		if got := inTheEnd(page, "Tarn,2026-01-05,53"); got != "" {
			t.Errorf("%q is found on %q", got, page)
		}
	}
}

func TestAQuotePassesOverNoWordThatOnlyStandsApart(t *testing.T) {
	const quote = "Tarn was closed for 53 hours"
	for _, page := range []string{
		"The harbour of Tarn\nwas             not\nclosed for 53 hours.",
		"Tarn     was     not\nclosed     for    53\nhours.",
		"The port of Tarn was       not\nclosed for 53 hours.",
		"The port of Tarn was       not\nclosed for 53 hours        today.",
		"The port of Tarn was  not at any time\nclosed for 53 hours.",
		"       The port of Tarn was\nnot    closed for 53 hours.",
		"The port of Tarn was   not   The port of Ulm was\nclosed for 53 hours.         open all day.",
		"It is said on the quay today that\nThe port of Tarn was       not\nclosed for 53 hours.",
		"The master said that  the\nharbour of Tarn was   not\nclosed for 53 hours.",
		"The master said that  THE\nharbour of Tarn was   NOT\nclosed for 53 hours.",
		"It is said on the quay today that\nall is well.\nThe port of Tarn was       not\nclosed for 53 hours.",
	} {
		if got := inTheEnd(page, quote); got != "" {
			t.Errorf("%q is found on %q", got, page)
		}
	}
}
