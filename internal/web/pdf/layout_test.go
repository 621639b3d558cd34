package pdf

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
)

var unruled graphics

func linesRead(pages ...string) []string {
	return strings.Split(strings.TrimRight(must(extract(request{File: file(pages...), MaxText: 4000})).Text, "\n"), "\n")
}

func unpadded(lines []string) string {
	return strings.Join(strings.Fields(strings.Join(lines, " / ")), " ")
}

func TestLinesEndWhereTheirLettersSay(t *testing.T) {
	at := func(x, y float64, r rune) letter { return letter{rune: r, room: box{x, y, x + 6, y + 12}} }
	page := layoutOf([]letter{at(0, 40, 'a'), {rune: '\n'}, at(60, 40, '1'), {rune: '\n'}, at(0, 20, 'b'), {rune: ' '}, at(0, 0, 'c'), {rune: '\n'}, at(60, 0, '3')}, unruled)
	if got := unpadded(edits{}.apply(page.on(page.grid))); got != "a 1 / b / c 3" {
		t.Errorf("got %q", got)
	}
}

func TestAColumnKeepsItsPlaceOnTheNextPage(t *testing.T) {
	row := func(x, y float64, cells ...string) (drawn string) {
		for i, cell := range cells {
			drawn += at(10, x+70*float64(i), y, cell)
		}
		return drawn
	}
	first := at(12, 50, 780, "Daily climate report for Tarn") + row(100, 740, "Date", "High", "Low") + row(100, 725, "3 May", "63", "43")
	for _, left := range []float64{100, 40} { // as on a facing page
		lines := linesRead(first, row(left, 780, "4 May", "64", "44")+row(left, 765, "5 May", "", "54"))
		if strings.Index(lines[1], "Low") != strings.Index(lines[4], "54") {
			t.Errorf("got\n%s", strings.Join(lines, "\n"))
		}
	}
}

func TestAValueThatIsDrawnLateStaysWithItsLabel(t *testing.T) {
	for want, page := range map[string]string{
		"Ships: 53 / Hours:":                     text(700, "Ships:") + text(680, "Hours:") + at(12, 130, 701, "53"),
		"Ships: ______ 53 / Hours: ______":       text(700, "Ships: ______") + text(680, "Hours: ______") + at(12, 95, 701, "53"),
		"Ships: ______ 53 Hours: ______ / Tarn":  text(700, "Ships: ______ Hours: ______") + text(680, "Tarn") + at(12, 95, 701, "53"),
		"Shut for 53 hours. / Tarn":              text(700, "Shut for") + at(12, 115, 700, "hours.") + text(680, "Tarn") + at(12, 97, 700, "53"),
		"Title / Ships: 2 / Berths: 53 / Hours:": text(700, "Ships:") + text(680, "Berths:") + text(660, "Hours:") + text(750, "Title") + at(12, 130, 680, "53") + at(12, 130, 700, "2"),
	} {
		if got := unpadded(linesRead(page)); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestWideCellsOfSeveralLinesKeepTheirRows(t *testing.T) {
	cell := func(x, y float64, first, second string) string { return at(10, x, y, first) + at(10, x, y-12, second) }
	lines := linesRead(cell(50, 700, "The container terminal at Kessa and", "the whole of its inner harbour") + cell(50, 660, "The ferry berths at the port of Varn", "and the northern approaches") +
		cell(50, 620, "The grain quay at the port of Tarn", "and the southern breakwater") +
		cell(300, 700, "Open as usual to all ships that have", "a pilot on board at all times") + cell(300, 620, "Closed until further notice because", "of the damage done by the gale"))
	if !slices.ContainsFunc(lines, func(l string) bool { return strings.Contains(l, "Tarn") && strings.Contains(l, "Closed") }) {
		t.Errorf("got\n%s", strings.Join(lines, "\n"))
	}
}

func TestWideCellsInLowerCaseKeepTheirRows(t *testing.T) {
	var page string
	for i, cell := range []string{"the container terminal", "the ferry berths at Varn", "the grain quay and the southern breakwater", "open as usual to all ships", "", "closed until further notice"} {
		page += at(10, float64(50+300*(i/3)), float64(700-12*(i%3)), cell)
	}
	if got := unpadded(linesRead(page)); !strings.Contains(got, "breakwater closed") {
		t.Errorf("got %q", got)
	}
}

func TestARowDoesNotOvertakeAWrappedCell(t *testing.T) {
	page := at(10, 50, 700, "Kessa") + at(10, 50, 688, "outer") + at(10, 50, 676, "basin") + at(10, 150, 694, "Shut for") + at(10, 150, 682, "53 hours") +
		at(10, 250, 700, "Pilots") + at(10, 250, 688, "stayed") + at(10, 250, 676, "ashore") + at(10, 50, 650, "Tarn")
	if got := unpadded(linesRead(page)); !strings.HasSuffix(got, "53 hours / Tarn") {
		t.Errorf("got %q", got)
	}
}

func TestRaisedLettersStayInTheirLine(t *testing.T) {
	var letters []letter
	for i, r := range "5a31b" {
		x, raised := 6*float64(i), float64(i%2)
		letters = append(letters, letter{rune: r, room: box{x, 5 * raised, x + 6, 12 + 3*raised}}, letter{rune: '\n'})
	}
	page := layoutOf(letters, unruled)
	if got := unpadded(edits{}.apply(page.on(page.grid))); !strings.HasPrefix(got, "5a3^1b") {
		t.Errorf("got %q", got)
	}
}

func TestOneLevelBreakMakesNoTableOfProse(t *testing.T) {
	const paragraphs = 2
	var page string
	for i := range 2 * paragraphs {
		x, y := float64(50+250*(i/paragraphs)), float64(700-40*(i%paragraphs))
		page += at(10, x, y, "The port of Tarn was closed to all") + at(10, x, y-12, "shipping for 53 hours on Monday.")
	}
	if got := unpadded(linesRead(page)); strings.Count(got, "all / shipping") != 2*paragraphs {
		t.Errorf("the columns are mixed: %q", got)
	}
}

func TestRulesTellATableFromProse(t *testing.T) {
	for page, isTable := range map[string]bool{
		"50 696 m 500 696 l S 50 682 m 500 682 l S\n":                                             true,
		"50 696 m 340 696 l S 50 682 m 340 682 l S 340 696 m 500 696 l S 340 682 m 500 682 l S\n": true,
		"0.9 g 45 682 455 14 re f 0 g\n":                                                          true,
		"50 712 m 500 712 l S 50 665 m 500 665 l S 50 698 m 120 698 l S\n":                        false,
	} {
		for i, cell := range []string{"the container terminal", "the ferry berths at Varn", "the grain quay at Tarn", "open as usual to all ships", "open to ships with a pilot", "closed until further notice"} {
			page += at(10, float64(50+300*(i/3)), float64(700-14*(i%3)), cell)
		}
		if got := unpadded(linesRead(page)); strings.Contains(got, "Tarn closed") != isTable {
			t.Errorf("%.50q: got %q", page, got)
		}
	}
}

func turnedAt(degrees, x, y float64, words string) string {
	sin, cos := math.Sincos(degrees * math.Pi / 180)
	return fmt.Sprintf("BT /F 10 Tf %.4f %.4f %.4f %.4f %g %g Tm (%s) Tj ET\n", cos, sin, -sin, cos, x, y, words)
}

var underHeadings = text(780, "Report of the harbour master for the week that ended on Monday") + at(10, 50, 620, "Port") + at(10, 50, 600, "Kessa") + at(10, 200, 600, "53")

func TestATurnedHeadingStandsOverItsColumn(t *testing.T) {
	for _, headings := range []string{
		turnedAt(90, 159, 620, "Hours closed") + turnedAt(90, 209, 620, "Ships"),
		turnedAt(90, 159, 620, "Hours") + turnedAt(90, 171, 620, "closed") + turnedAt(90, 209, 620, "Ships"),
		turnedAt(-90, 152, 680, "Hours closed") + turnedAt(-90, 202, 645, "Ships"),
		turnedAt(45, 157, 620, "Hours closed") + turnedAt(45, 207, 620, "Ships"),
	} {
		lines := linesRead(underHeadings + at(10, 50, 585, "Tarn") + at(10, 150, 585, "12") + text(550, "Signed") + headings)
		place := func(words string) (line, column int) {
			line = slices.IndexFunc(lines, func(l string) bool { return strings.Contains(l, words) })
			return line, strings.Index(lines[max(line, 0)], words)
		}
		for heading, value := range map[string]string{"Hours closed": "12", "Ships": "53"} {
			above, column := place(heading)
			if below, want := place(value); above >= below || max(column-want, want-column) > 1 {
				t.Errorf("got\n%s", strings.Join(lines, "\n"))
			}
		}
	}
}

func TestThePiecesOfATurnedLineAreReadInOrder(t *testing.T) {
	page := underHeadings + turnedAt(90, 209, 661.7, "elay") + text(550, "Signed") + turnedAt(90, 209, 617, "Hours of d")
	if got := unpadded(linesRead(page)); !strings.Contains(got, "Hours of delay / Kessa") {
		t.Errorf("got %q", got)
	}
}

func TestFiguresThatCrowdUnderTurnedHeadingsAreNotRead(t *testing.T) {
	page := underHeadings + at(10, 216, 600, "12") + turnedAt(90, 209, 620, "Ships") + turnedAt(90, 225, 620, "Hours")
	if d, err := extract(request{File: file(page), MaxText: 4000}); err == nil {
		t.Errorf("got\n%s", d.Text)
	}
}

func TestATurnedTableOnAnUprightPageCannotReport(t *testing.T) {
	page := text(780, "Report of the harbour master for the week that ended on Monday") +
		turnedAt(90, 100, 300, "Port") + turnedAt(90, 100, 400, "Hours") + turnedAt(90, 100, 500, "Ships") + turnedAt(90, 115, 300, "Kessa") + turnedAt(90, 115, 500, "53")
	if d := must(extract(request{File: file(page), MaxText: 4000})); !d.Cut || strings.Contains(d.Text, "53") || !strings.Contains(d.Rest, "53") {
		t.Errorf("got %+v", d)
	}
}

// readShown reads lines that are given from left to right, in a font whose a, b and c are three letters from another script.
func readShown(first rune, lines ...string) Document {
	font := fmt.Sprintf("/Helvetica/Encoding<</Differences[97/uni%04X/uni%04X/uni%04X]>>/FirstChar 32/LastChar 122/Widths[%s]", first, first+1, first+2, strings.Repeat("600 ", 91))
	var page string
	for i, line := range lines {
		for j, cell := range strings.Split(line, "\t") {
			page += at(10, float64(50+100*j), float64(700-20*i), cell)
		}
	}
	return must(extract(request{File: []byte(strings.Replace(string(file(page)), "/Helvetica", font, 1)), MaxText: 4000}))
}

func TestALineIsReadInTheDirectionOfItsScript(t *testing.T) {
	for _, first := range []rune{'ج', 'א'} {
		inScript := strings.NewReplacer("a", string(first), "b", string(first+1), "c", string(first+2))
		for shown, want := range map[string]string{
			".cba 53 cb":                 "bc 53 abc.",
			"cba 31 ba 12 cb":            "bc 12 ab 31 abc",
			"cba %4.5 cb":                "bc 4.5% abc",
			"cba 12- cb":                 "bc -12 abc",
			"cba -12 cb":                 "bc -12 abc",
			"cba 2026-01-05 cb":          "bc 2026-01-05 abc",
			"cba 1 250 cb":               "bc 1 250 abc",
			"cba cba (ba) NEW PORT cbba": "abbc NEW PORT (ab) abc abc",
			"THE PORT (cba ba) SHUT 53":  "THE PORT (ab abc) SHUT 53",
		} {
			if got := readShown(first, shown).Text; got != inScript.Replace(want)+"\n" {
				t.Errorf("%s: got %q", shown, got)
			}
		}
		table := strings.Split(readShown(first, "ba\tcb\tca", "7\t\tcba").Text, "\n")
		if !strings.HasPrefix(table[0], inScript.Replace("ab  ")) || !strings.HasPrefix(table[1], "7  ") {
			t.Errorf("a blank cell closed up: %q", table)
		}
		if d := readShown(first, "cba", "cba 5> cb"); !d.Cut || strings.Contains(d.Text, "5") {
			t.Errorf("a sign that may be mirrored: got %+v", d)
		}
	}
}
