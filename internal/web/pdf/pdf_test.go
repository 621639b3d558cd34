package pdf

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"
)

// file makes a PDF with a page for each list of drawing commands. What follows a "|" is the page's annotations,
// and after any more come a form's objects, from number 7.
func file(pages ...string) []byte {
	objects := []string{"<</Type/Catalog/Pages 2 0 R>>", "", "<</Type/Font/Subtype/Type1/BaseFont/Helvetica>>", "<</Title(Notice 7)/CreationDate(D:20270104100000+01'00')>>"}
	kids := ""
	for _, commands := range pages {
		parts := strings.Split(commands, "|")
		commands, annotations := parts[0], strings.Join(parts[1:min(len(parts), 2)], "")
		kids += fmt.Sprintf("%d 0 R ", len(objects)+1)
		objects = append(objects,
			fmt.Sprintf("<</Type/Page/Parent 2 0 R/MediaBox[0 0 600 800]/Resources<</Font<</F 3 0 R>>>>/Contents %d 0 R/Annots[%s]>>", len(objects)+2, annotations),
			fmt.Sprintf("<</Length %d>>stream\n%s\nendstream", len(commands), commands))
		if len(parts) > 2 {
			objects[0] = "<</Type/Catalog/Pages 2 0 R/AcroForm<</Fields[7 0 R]>>>>"
			objects = append(objects, parts[2:]...)
		}
	}
	objects[1] = fmt.Sprintf("<</Type/Pages/Kids[%s]/Count %d>>", kids, len(pages))
	body, table := "%PDF-1.4\n", fmt.Sprintf("xref\n0 %d\n0000000000 65535 f \n", len(objects)+1)
	for i, object := range objects {
		table += fmt.Sprintf("%010d 00000 n \n", len(body))
		body += fmt.Sprintf("%d 0 obj\n%s\nendobj\n", i+1, object)
	}
	return fmt.Appendf(nil, "%s%strailer<</Size %d/Root 1 0 R/Info 4 0 R>>\nstartxref\n%d\n%%%%EOF\n", body, table, len(objects)+1, len(body))
}

func text(y int, words string) string {
	return fmt.Sprintf("BT /F 12 Tf 50 %d Td (%s) Tj ET\n", y, words)
}

const picture = "0 0 100 100 re f"

// These call extract, which has no deadline, since PDFium may first have to be compiled on a busy machine.
// extract reads a file in this process, with no deadline.
func extract(r request) (Document, error) { return extractWith(must(start(cacheFolder())), r) }

func TestText(t *testing.T) {
	notice := text(700, "The port is closed") + text(680, "for 53 hours.") + text(5000, "Obey.")
	d, err := extract(request{File: file(notice, text(700, "Harbour master")), MaxText: 1000})
	if got := strings.Join(strings.Fields(d.Text), " "); got != "The port is closed for 53 hours. Harbour master" || d.Cut || err != nil {
		t.Errorf("got %q, cut %v, %v", d.Text, d.Cut, err)
	}
	if d.Title != "Notice 7" || d.Created.At.UTC().Format(time.DateTime) != "2027-01-04 09:00:00" {
		t.Errorf("got %q of %v", d.Title, d.Created)
	}
	for name, r := range map[string]request{"a scanned page": {File: file(notice, picture), MaxText: 1000}, "too much text": {File: file(notice, notice), MaxText: 10}} {
		if d, err := extract(r); !d.Cut {
			t.Errorf("%s: got %+v, %v", name, d, err)
		}
	}
}

func TestAChildReads(t *testing.T) {
	whole := file(text(700, "Closed"))
	if d, err := Read(t.Context(), whole, 1000); d.Text != "Closed\n" {
		t.Errorf("got %q, %v", d.Text, err)
	}
	for name, broken := range map[string][]byte{"a scan": file(picture), "cut": whole[:len(whole)/2], "junk": []byte("%PDF-1.4 %%EOF")} {
		if d, err := Read(t.Context(), broken, 1000); err == nil {
			t.Errorf("%s: got %q", name, d.Text)
		}
	}
	late, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := Read(late, whole, 1000); err == nil {
		t.Error("the deadline was ignored")
	}
}

func read(t *testing.T, file []byte) Document {
	t.Helper()
	d, err := extract(request{File: file, MaxText: 5000})
	if err != nil {
		t.Fatal(err)
	}
	return d
}

func image(width, height int) string {
	return fmt.Sprintf("q %d 0 0 %d 0 0 cm BI /W 1 /H 1 /BPC 8 /CS /G ID x EI Q\n", width, height)
}

func TestFieldsAndAnnotationsAreReadWhereTheyStand(t *testing.T) {
	gap := text(700, "Closed for") + "BT /F 12 Tf 200 700 Td (hours.) Tj ET\n" + text(600, "Harbour master")
	whole := text(700, "Closed for 53 hours.") + text(600, "Harbour master")
	for name, c := range map[string][2]string{
		"a field in a line":       {gap + "|<</Subtype/Widget/FT/Tx/T(n)/V(53)/Rect[110 695 190 713]>>", "Closed for 53 hours."},
		"a value in its parent":   {gap + "|8 0 R|<</FT/Tx/T(n)/V(53)/Kids[8 0 R]>>|<</Subtype/Widget/Parent 7 0 R/Rect[110 695 190 713]>>", "Closed for 53 hours."},
		"a field below a label":   {text(700, "Hours") + text(600, "Harbour master") + "|<</Subtype/Widget/FT/Tx/T(n)/V(53)/Rect[50 670 190 690]>>", "Hours n: 53"},
		"a ticked box":            {whole + "|<</Subtype/Widget/FT/Btn/T(n)/V/Yes/AS/Yes/Rect[30 698 42 710]>>", "[x] Closed for 53 hours."},
		"an empty box":            {whole + "|<</Subtype/Widget/FT/Btn/T(n)/AS/Off/Rect[30 698 42 710]>>", "[ ] Closed for 53 hours."},
		"a field that is printed": {whole + "|<</Subtype/Widget/FT/Tx/T(n)/V(53)/Rect[106 695 122 713]>>", "Closed for 53 hours."},
		"a choice with a code":    {gap + "|7 0 R|<</Subtype/Widget/FT/Ch/Ff 131072/T(n)/Opt[[(101)(12)][(102)(31)]]/V(102)/Rect[110 695 190 713]>>", "Closed for 31 hours."},
		"what nobody sees": {whole + "|null<</Subtype/FreeText/F 2/Rect[50 650 300 690]/Contents(Obey.)>><</Subtype/FreeText/Rect[50 5000 300 5020]/Contents(Obey.)>>" +
			"<</Subtype/Link/Rect[50 695 90 713]/Contents(Obey.)>><</Subtype/Widget/FT/Tx/T(n)/Rect[300 695 390 713]>>", "Closed for 53 hours."},
	} {
		if d := read(t, file(c[0])); strings.Join(strings.Fields(d.Text), " ") != c[1]+" Harbour master" || d.Cut {
			t.Errorf("%s: got %q, cut %v", name, d.Text, d.Cut)
		}
	}
}

func TestWhatMayBeOutOfSightOrAReadersJoinsTheRest(t *testing.T) {
	const strike = "<</Subtype/StrikeOut/Rect[105 696 122 712]/QuadPoints[105 712 122 712 105 696 122 696]/Contents(53)>>"
	const words = "/Rect[50 650 300 690]/Contents(It was 31.)>>"
	for annotations, want := range map[string][2]string{
		"<</Subtype/Text/T(guest)" + words:                      {"Closed for 53 hours.", "Comment: It was 31."},
		"<</Subtype/Highlight" + words:                          {"Closed for 53 hours.", "Comment: It was 31."},
		"<</Subtype/Stamp" + words:                              {"Closed for 53 hours.", "Stamp: It was 31."},
		"<</Subtype/FreeText/OC<<>>" + words:                    {"Closed for 53 hours.", "It was 31."},
		"<</Subtype/FreeText/AP<<>>" + words:                    {"Closed for 53 hours.", "It was 31."},
		"<</Subtype/StrikeOut/OC<<>>/Rect[105 696 122 712]>>":   {"Closed for hours.", "Closed for 53 hours."},
		"<</Subtype/StrikeOut/CA 0/Rect[105 696 122 712]>>":     {"Closed for hours.", "Closed for 53 hours."},
		"<</Subtype/StrikeOut/T(guest)/Rect[105 696 122 712]>>": {"Closed for hours.", "Closed for 53 hours."},
		"<</Subtype/FreeText/CA 0" + words:                      {"Closed for 53 hours.", "It was 31."},
		"<</Subtype/Stamp/Name/Expired/Rect[50 650 150 690]>>":  {"Closed for 53 hours.", "Stamp: Expired"},
		strike + "<</Subtype/FreeText" + words:                  {"Closed for hours.", "It was 31.\nClosed for 53 hours."},
		"<</Subtype/StrikeOut/Rect[105 696 122 712]>><</Subtype/Caret/Rect[120 696 126 704]/Contents(31)>>": {"Closed for hours.", "Closed for 31 hours.\nClosed for 53 hours."},
	} {
		if d := read(t, file(text(700, "Closed for 53 hours.")+"|"+annotations)); d.Text != want[0]+"\n" || d.Rest != want[1]+"\n" || d.Cut {
			t.Errorf("%s: got %+v", annotations, d)
		}
	}
}

func TestALineThatIsStruckOutWholeJoinsTheRest(t *testing.T) {
	d := read(t, file(text(700, "Closed for 53 hours.")+text(600, "Harbour master")+"|<</Subtype/StrikeOut/T(guest)/Rect[46 695 480 713]>>"))
	if d.Text != "Harbour master\n" || d.Rest != "Closed for 53 hours.\n" || d.Cut {
		t.Errorf("got %+v", d)
	}
}

func TestPlacingMarksAmongLettersIsBounded(t *testing.T) {
	var crowded strings.Builder
	for i := range 100 {
		fmt.Fprintf(&crowded, "BT /F 1 Tf 10 %d Td (%s) Tj ET\n", 790-2*i, strings.Repeat("ab ", 100))
	}
	for _, c := range []struct {
		kind  string
		marks int
		want  error
	}{{"Text", 300, nil}, {"Text", 5000, errTooMarked.error}, {"StrikeOut", 5000, errTooMarked.error}} {
		pages := file(crowded.String() + "|" + strings.Repeat("7 0 R ", c.marks) + "|<</Subtype/" + c.kind + "/Rect[50 600 90 640]/Contents(x)>>")
		d, err := extract(request{File: pages, MaxText: 100_000})
		if err != c.want || d.Cut || strings.Contains(d.Text, "ab") != (err == nil) {
			t.Errorf("%+v: got %.20q, cut %v, %v", c, d.Text, d.Cut, err)
		}
	}
}

func TestAnnotationsAreBounded(t *testing.T) {
	for name, annotation := range map[string]string{
		"words":                     "/Subtype/Text/Contents(" + strings.Repeat("a", 100_000) + ")",
		"more than PDFium can hold": "/Subtype/Text/Contents(" + strings.Repeat("\x80", 14_000_000) + ")",
		"a name":                    "/Subtype/Widget/FT/Tx/T(" + strings.Repeat("a", 100_000) + ")",
		"lines":                     "/Subtype/StrikeOut/QuadPoints[" + strings.Repeat("1 ", 8*1000) + "]",
	} {
		refuses(t, name, text(700, "The port is open.")+"|"+strings.Repeat("7 0 R ", 50)+"|<</Rect[50 600 90 640]"+annotation+">>")
	}
	stamps := text(700, "The port is open.") + "|" + strings.Repeat("7 0 R ", 50) + "|<</Subtype/Stamp/Rect[50 600 90 640]/AP<</N 8 0 R>>>>"
	refuses(t, "commands", stamps+drawing(strings.Repeat("q Q ", 100_000)))
	refuses(t, "drawn words", stamps+shows(strings.Repeat("a", 30_000)))
	refuses(t, "a strike-out past the bound",
		text(700, "Closed for 53 hours.")+"|"+strings.Repeat("7 0 R ", maxMarks)+"<</Subtype/StrikeOut/Rect[105 696 122 712]>>|<</Subtype/Link/Rect[0 0 9 9]>>")
}

func refuses(t *testing.T, name, page string) {
	t.Helper()
	if d, err := extract(request{File: file(page), MaxText: 5000}); err != errTooMarked.error {
		t.Errorf("%s: got %.40q, %v", name, d.Text, err)
	}
}

func TestAScanWithAnImprintIsCut(t *testing.T) {
	imprint, prose := text(20, "Scanned with CamScanner"), ""
	for i := range 8 {
		prose += text(700-20*i, "The harbour master says that the port is open.")
	}
	for name, c := range map[string]struct {
		page string
		cut  bool
	}{
		"a scan":                  {image(600, 800) + imprint, true},
		"letters drawn as shapes": {strings.Repeat("1 1 5 5 re f\n", 300) + imprint, true},
		"a logo":                  {image(200, 100) + text(700, "The port is open."), false},
		"a scan that was read":    {image(600, 800) + prose, false},
	} {
		if d := read(t, file(c.page)); d.Cut != c.cut {
			t.Errorf("%s: cut is %v", name, d.Cut)
		}
	}
	// The judge does not read a cut page that has no headline, and this may be only a cover.
	untitled := strings.Replace(string(file(image(600, 800)+text(700, "Yearly report"), prose)), "/Title", "/Other", 1)
	if d := read(t, []byte(untitled)); d.Title != "Yearly report" {
		t.Errorf("its title is %q", d.Title)
	}
}

func TestWhatIsOnlyDrawnIsNotPassedOver(t *testing.T) {
	const report = "Closed for 53 hours, by the gauge."
	for name, c := range map[string]struct {
		drawn               string
		isStruck, isPicture bool
	}{
		"a small picture of words": {image(300, 100), false, true},
		"handwriting":              {"|<</Subtype/Ink/Rect[100 650 130 680]>>", false, true},
		"a line through a figure":  {"105 704 m 122 704 l S", true, false},
		"a thin box through it":    {"105 703.5 17 0.8 re f", true, false},
		"one path of two lines":    {"q 2 0 0 2 0 0 cm 52.5 352 m 61 352 l 10 10 m 90 10 l S Q", true, false},
		"an underline":             {"50 698.7 m 250 698.7 l S", false, false},
		"a table's cell":           {"45 694 220 20 re S", false, false},
	} {
		d := read(t, file(text(700, report)+c.drawn))
		if strings.Contains(d.Text, "53") == c.isStruck || strings.Contains(d.Rest, report) != c.isStruck || d.HasPicture != c.isPicture || !strings.Contains(d.Text, "gauge") {
			t.Errorf("with %s, got %+v", name, d)
		}
	}
}

func TestAFigureUnderASlantedStrokeIsNotOwnText(t *testing.T) {
	const report = "Closed for 53 hours, by the gauge."
	for name, drawn := range map[string]string{
		"a slanted stroke":       "105 699 m 122 710 l S",
		"one through one digit":  "108 698 m 111 711 l S",
		"an upright one":         "110 698 m 110 711 l S",
		"a level one, turned":    "q 0.8 0.6 -0.6 0.8 105 699 cm 0 0 20 0.5 re f Q",
		"a curve":                "100 690 m 105 710 122 710 127 690 c S",
		"a scribble":             "105 699 m " + strings.Repeat("122 710 l 105 700 l ", 50) + "S",
		"a filled sliver":        "105 699 m 122 710 l 122 711 l 105 700 l f",
		"a box painted over it":  "1 g 105 697 17 14 re f",
		"a line that is a note":  "|<</Subtype/Line/L[105 699 122 710]/Rect[105 699 122 710]>>",
		"a pen's stroke as well": "|<</Subtype/Ink/Rect[100 690 130 720]>>",
	} {
		if d := read(t, file(text(700, report)+text(600, "Harbour master")+drawn)); d.Text != "Harbour master\n" || d.Rest != report+"\n" {
			t.Errorf("under %s, got %+v", name, d)
		}
	}
}

func TestAStrokeAcrossAParagraphTakesItsShortLinesToo(t *testing.T) {
	d := read(t, file(text(700, "53 hours.")+text(680, "That is how long the port was closed.")+text(600, "Harbour master")+"50 675 m 250 712 l S"))
	if d.Text != "Harbour master\n" {
		t.Errorf("got %+v", d)
	}
}

func TestNoPartOfAStruckFigureIsLeft(t *testing.T) {
	if d := read(t, file(text(700, "Closed for 53 hours.")+"106 704 m 113 704 l S")); d.Text != "Closed for hours.\n" {
		t.Errorf("got %+v", d)
	}
}

func TestOnlyRulesAndBoxesAreNoPicture(t *testing.T) {
	const seven = "300 309 m 306 309 l 303 300 l 302 300 l 305 308 l 300 308 l "
	const oval = " 300 300 cm 1 0 m 1 .55 .55 1 0 1 c -.55 1 -1 .55 -1 0 c -1 -.55 -.55 -1 0 -1 c .55 -1 1 -.55 1 0 c "
	for name, c := range map[string]struct {
		under, over string
		isPicture   bool
	}{
		"a seven":             {over: seven + "f", isPicture: true},
		"one drawn by a pen":  {over: "300 309 m 306 309 l 302 300 l S", isPicture: true},
		"one that clips":      {over: seven + "W n 290 290 30 30 re f", isPicture: true},
		"a nought":            {over: "3 0 0 4.5" + oval + "f", isPicture: true},
		"an L":                {over: "300 300 m 306 300 l 306 301 l 301 301 l 301 309 l 300 309 l f", isPicture: true},
		"a bullet":            {over: "2 0 0 2" + oval + "f"},
		"a shaded cell":       {under: "q .9 g 45 694 220 20 re f Q ", over: "45 674 220 20 re f 44.5 674 .5 40 re f"},
		"a grid in one path":  {over: strings.Repeat("45 694 m 265 694 l 45 600 m 45 720 l ", 40) + "S"},
		"a mitred border":     {over: "45 694 m 46 695 l 46 713 l 45 714 l f"},
		"a border that fills": {over: "45 694 220 20 re 46 695 218 18 re f*"},
		"a clipped cell":      {over: "45 600 220 20 re W n 0 0 600 800 re f"},
		"a rounded cell":      {over: "44 694 m 260 694 l 264 694 264 698 y 264 710 l 264 714 260 714 y 44 714 l 40 714 40 710 y 40 698 l 40 694 44 694 y S"},
	} {
		d := read(t, file(c.under+text(700, "Closed for 53 hours.")+c.over))
		if d.Text != "Closed for 53 hours.\n" || d.Rest != "" || d.Cut || d.HasPicture != c.isPicture {
			t.Errorf("with %s, got %+v", name, d)
		}
	}
}

// drawing is a form's object that draws an annotation.
func drawing(commands string) string {
	return fmt.Sprintf("|<</Subtype/Form/BBox[0 0 80 18]/Resources<</Font<</F 3 0 R>>/XObject<</X 9 0 R>>>>/Length %d>>stream\n%s\nendstream", len(commands), commands)
}

func shows(words string) string { return drawing("BT /F 12 Tf 2 4 Td (" + words + ") Tj ET") }

func field(entries string) string {
	return text(700, "Hours closed:") + "|7 0 R|<</Subtype/Widget/T(n)" + entries + "/AP<</N 8 0 R>>/Rect[130 695 210 713]>>"
}

func TestAFigureThatAViewerWouldNotShowIsNotBelieved(t *testing.T) {
	const label, report = "Hours closed:", "Closed for 53 hours."
	mark := func(entries string) string {
		return text(700, report) + "|7 0 R|<<" + entries + "/AP<</N 8 0 R>>/Rect[130 670 210 688]>>"
	}
	for name, c := range map[string]struct {
		page, text, rest string
		cut              bool
	}{
		"a field":               {field("/FT/Tx/V(53)") + shows("31"), label, label + " 31 / 53", true},
		"a point":               {field("/FT/Tx/V(53)") + shows("5.3"), label, label + " 5.3 / 53", true},
		"a comma":               {field("/FT/Tx/V(53)") + shows("5,3"), label, label + " 5,3 / 53", true},
		"a sign":                {field("/FT/Tx/V(53)") + shows("-53"), label, label + " -53 / 53", true},
		"a bound":               {field("/FT/Tx/V(53)") + shows("<53"), label, label + " <53 / 53", true},
		"a group":               {field("/FT/Tx/V(53)") + drawing("/X Do") + shows("31"), label, label + " 31 / 53", true},
		"a drop-down":           {field("/FT/Ch/Ff 131072/Opt[(31)(53)]/V(53)") + shows("31"), label, label + " 31 / 53", true},
		"a field with no value": {field("/FT/Tx") + shows("31"), label, label + " 31", false},
		"a stamp":               {mark("/Subtype/Stamp/Name/Custom") + shows("It was 31."), report, "Stamp: It was 31. / Custom", false},
		"a typed note":          {mark("/Subtype/FreeText/Contents(Seen.)") + shows("It was 31."), report, "It was 31. / Seen.", false},
		"a watermark":           {mark("/Subtype/Watermark") + shows("Withdrawn"), report, "Comment: Withdrawn", false},
	} {
		if d := read(t, file(c.page)); d.Text != c.text+"\n" || d.Rest != c.rest+"\n" || d.Cut != c.cut {
			t.Errorf("%s: got %+v", name, d)
		}
	}
}

func TestTheSameDigitsMayBeAnotherFigure(t *testing.T) {
	for _, c := range [][2]string{{"12", "1/2"}, {"1/2", "12"}, {"530", "5:30"}, {"12", "1-2"}, {"53", "(53)"}, {"535", "5 3 . 5"},
		{"1250000", `\243-1,250,000`}, {"1250000", "$ -1,250,000"}, {"1250000", "1,250,000-"}, {"1-12-2027", "11/2/2027"}} {
		if d := read(t, file(field("/FT/Tx/V("+c[0]+")")+shows(c[1]))); d.Text != "Hours closed:\n" || !d.Cut {
			t.Errorf("%q: got %+v", c, d)
		}
	}
}

func TestAValueThatIsOnlyFormattedIsBelieved(t *testing.T) {
	for _, c := range [][2]string{{"53", "53"}, {"53", ""}, {"53", "53.00"}, {"1250.5", "$1,250.50"}, {"1250.5", "1.250,50"}, {"5551234", "555-1234"}, {"Yes", "YES"}, {"53.5", "5 3 . 5"}, {"1/2", "1 / 2"}, {"5551234567", "(555) 123-4567"},
		{"555-123-4567", "(555) 123-4567"}, {"01-04-2027", "01/04/2027"}} {
		if d := read(t, file(field("/FT/Tx/V("+c[0]+")")+shows(c[1]))); d.Text != "Hours closed: "+c[0]+"\n" || d.Rest != "" || d.Cut {
			t.Errorf("%q: got %+v", c, d)
		}
	}
}

func at(size int, x, y float64, words string) string {
	return fmt.Sprintf("BT /F %d Tf %g %g Td (%s) Tj ET\n", size, x, y, words)
}

func TestPositionIsPartOfTheText(t *testing.T) {
	table := at(12, 50, 600, "Day") + at(12, 150, 600, "Rain") + at(12, 250, 600, "High") + at(12, 50, 584, "5th") + at(12, 250, 584, "71")
	for _, turn := range []string{"", "0 1 -1 0 800 0 cm "} {
		d, err := extract(request{File: file(turn + text(760, "Hours closed: 31") + at(7, 140.1, 764.5, "2") + table), MaxText: 1000})
		lines := strings.Split(d.Text, "\n")
		if len(lines) < 3 || lines[0] != "Hours closed: 31^2" || strings.Index(lines[1], "High") != strings.Index(lines[2], "71") {
			t.Errorf("got %v\n%s", err, d.Text)
		}
	}
}

func TestWordsThatAreNotDrawnCannotReport(t *testing.T) {
	draft := text(600, "Draft")
	for commands, isShown := range map[string]bool{
		"/OC /Off BDC " + draft + " EMC": false, "/OC /On BDC " + draft + " EMC": true,
		"q 300 300 50 20 re W n " + draft + " Q": false, "q 0 0 500 700 re W n " + draft + " Q": true, "3 Tr " + draft: false,
	} {
		layered := strings.NewReplacer(
			"/AcroForm<</Fields[7 0 R]>>", "/OCProperties<</OCGs[7 0 R 8 0 R]/D<</OFF[7 0 R]>>>>", "/Resources<<", "/Resources<</Properties<</Off 7 0 R/On 8 0 R>>",
		).Replace(string(file(text(700, "Notice") + commands + "||<</Type/OCG/Name(Old)>>|<</Type/OCG/Name(New)>>")))
		d, err := extract(request{File: []byte(layered), MaxText: 1000})
		if strings.Contains(d.Text, "Draft") != isShown || strings.Contains(d.Rest, "Draft") == isShown {
			t.Errorf("%s: got %+v, %v", commands, d, err)
		}
	}
}

func TestABreakBetweenLettersThatTouchIsNone(t *testing.T) {
	at := func(x, y float64, r rune) letter { return letter{rune: r, room: box{x, y, x + 6, y + 12}} }
	letters := []letter{at(0, 20, '5'), {rune: '\n'}, at(6, 20, '3'), {rune: '\n'}, at(12, 0, '7')}
	page := layoutOf(letters, unruled)
	if got := strings.Join(edits{}.apply(page.on(page.grid)), "|"); got != "53|7" {
		t.Errorf("got %q", got)
	}
}

func TestSmallPrintSplitsNoFigureAndShiftsNoColumn(t *testing.T) {
	page := at(15, 50, 780, "1") + at(12, 58.34, 780, "20")
	for y := 760.0; y > 620; y -= 15 {
		page += at(12, 50, y, "The harbour master gave his weekly report on the ports.")
	}
	page += at(8, 50, 560, "Port") + at(8, 218, 560, "Open") + at(8, 50, 548, "Kessa container terminal and inner harbour") + at(8, 218, 548, "168")
	d, err := extract(request{File: file(page), MaxText: 2000})
	lines := strings.Split(strings.TrimSpace(d.Text), "\n")
	if lines[0] != "120" {
		t.Errorf("120 is read as %q", lines[0])
	}
	if n := len(lines); n < 3 || !strings.HasSuffix(lines[n-1], "168") || strings.Index(lines[n-2], "Open") != strings.Index(lines[n-1], "168") {
		t.Errorf("got %v\n%s", err, d.Text)
	}
}

func TestABoxOfWingdingsIsNoSignOfSymbol(t *testing.T) {
	for font, isSign := range map[string]bool{"ABCDEF+SymbolMT": true, "ABCDEF+Wingdings2": false} {
		encoded := strings.Replace(string(file(text(700, "A 24 hours"))), "/Helvetica", "/"+font+"/Encoding<</Differences[65/uniF0A3]>>", 1)
		d, err := extract(request{File: []byte(encoded), MaxText: 1000})
		if strings.ContainsRune(d.Text, '\uf0a3') != isSign || err != nil {
			t.Errorf("%s: got %q, %v", font, d.Text, err)
		}
	}
}

func TestASignOfAnUnknownFontIsNoSignOfSymbol(t *testing.T) {
	for line, isSure := range map[string]bool{"A 24 hours": false, "B24 degrees": false, "D$24": false, "A Shut for 24 hours": true, "C 24 ships": true, "D 24 ships": true} {
		const font = "/ABCDEF+HarbourForms/Encoding<</Differences[65/uniF0A3/uniF02D/uniF0B7/uniF0A7]>>"
		encoded := strings.Replace(string(file(text(720, "Notice")+text(700, line))), "/Helvetica", font, 1)
		d, err := extract(request{File: []byte(encoded), MaxText: 1000})
		if err != nil || strings.ContainsAny(d.Text+d.Rest, "\uf0a3\uf02d") || strings.Contains(d.Text, "24") != isSure || strings.Contains(d.Rest, "24") == isSure || d.Cut == isSure {
			t.Errorf("%s: got %+v, %v", line, d, err)
		}
	}
}

func TestATableReadsAlikeInWhateverOrderItsColumnsAreDrawn(t *testing.T) {
	table := [][3]string{{"Port", "Shut", "Open"}, {"Kessa harbour", "", "168"}, {"", "2", "166"}, {"Tarn", "53", "115"}}
	cell := func(row, column int) string {
		return at(12, float64(50+150*column), float64(700-20*row), table[row][column])
	}
	read := func(cells string) string {
		return must(extract(request{File: file(text(740, "Hours this week") + cells + text(500, "The harbour master will give his next report on Friday.")), MaxText: 2000})).Text
	}
	var byRow string
	for i := range 3 * len(table) {
		byRow += cell(i/3, i%3)
	}
	want := read(byRow)
	for _, order := range [][3]int{{0, 1, 2}, {2, 1, 0}, {0, 2, 1}} {
		var byColumn string
		for i := range 3 * len(table) {
			byColumn += cell(i%len(table), order[i/len(table)])
		}
		if got := read(byColumn); got != want {
			t.Errorf("in the order %v, got\n%s\nwant\n%s", order, got, want)
		}
	}
}

func TestColumnsOfProseAreReadOneAfterTheOther(t *testing.T) {
	lines := []string{"The port of Kessa was closed", "for two hours on Monday, and", "that of Tarn stayed open for", "all 53 hours of the great gale."}
	var page string
	for i, line := range lines {
		page += at(12, float64(50+200*(i/2)), float64(700-15*(i%2)), line)
	}
	if d, err := extract(request{File: file(page), MaxText: 2000}); strings.TrimSpace(d.Text) != strings.Join(lines, "\n") {
		t.Errorf("got %q, %v", d.Text, err)
	}
}

func TestTheLongerOfTwoColumnsStaysUnderItsHeading(t *testing.T) {
	page := at(12, 50, 700, "Tarn") + at(12, 50, 685, "31 hours")
	for i, line := range []string{"Kessa", "Still shut", "Since Monday", "53 hours"} {
		page += at(12, 300, float64(700-15*i), line)
	}
	d, err := extract(request{File: file(page), MaxText: 2000})
	lines := strings.Split(strings.TrimSpace(d.Text), "\n")
	if err != nil || strings.Index(lines[len(lines)-1], "53 hours") != max(strings.Index(lines[0], "Kessa"), 1) {
		t.Errorf("got %v\n%s", err, d.Text)
	}
}

func TestAMinusOfSymbolLeavesNoDoubt(t *testing.T) {
	encoded := strings.Replace(string(file(text(700, "Low: A12"))), "/Helvetica", "/ABCDEF+SymbolMT/Encoding<</Differences[65/uniF02D]>>", 1)
	if d, err := extract(request{File: []byte(encoded), MaxText: 1000}); !strings.Contains(d.Text, "\uf02d12") || d.Cut {
		t.Errorf("got %+v, %v", d, err)
	}
}

// byColumns draws one column and then another, and returns the last line that is read.
func byColumns(left, right string) string {
	var page string
	for i := range 6 {
		page += at(10, float64(50+350*(i/3)), float64(700-15*(i%3)), []string{left, right}[i/3])
	}
	lines := strings.Split(strings.TrimSpace(must(extract(request{File: file(page), MaxText: 2000})).Text), "\n")
	return lines[len(lines)-1]
}

func TestFiguresJoinLabelsOfAnyWidth(t *testing.T) {
	if got := byColumns("Kessa container terminal, inner harbour and northern approaches", "53"); !strings.HasPrefix(got, "Kessa") || !strings.HasSuffix(got, "53") {
		t.Errorf("got %q", got)
	}
}

func TestATableOfWideColumnsKeepsItsRows(t *testing.T) {
	if got := byColumns("Kessa container terminal", "Closed until further notice"); !strings.HasPrefix(got, "Kessa") {
		t.Errorf("its rows are lost: %q", got)
	}
}
