package pdf

import (
	"slices"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/internal/known"
)

func linesRead(pages ...string) []string {
	return strings.Split(strings.TrimRight(must(extract(request{File: file(pages...), MaxText: 4000})).Text, "\n"), "\n")
}

func unpadded(lines []string) string {
	return strings.Join(strings.Fields(strings.Join(lines, " / ")), " ")
}

func TestLinesEndWhereTheirLettersSay(t *testing.T) {
	at := func(x, y float64, r rune) letter { return letter{rune: r, room: box{x, y, x + 6, y + 12}} }
	page := layoutOf([]letter{at(0, 40, 'a'), {rune: '\n'}, at(60, 40, '1'), {rune: '\n'}, at(0, 20, 'b'), {rune: ' '}, at(0, 0, 'c'), {rune: '\n'}, at(60, 0, '3')})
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
	page := layoutOf(letters)
	if got := unpadded(edits{}.apply(page.on(page.grid))); !strings.HasPrefix(got, "5a3^1b") {
		t.Errorf("got %q", got)
	}
}

func wantProseWhole(t *testing.T, paragraphs int) {
	t.Helper()
	var page string
	for i := range 2 * paragraphs {
		x, y := float64(50+250*(i/paragraphs)), float64(700-40*(i%paragraphs))
		page += at(10, x, y, "The port of Tarn was closed to all") + at(10, x, y-12, "shipping for 53 hours on Monday.")
	}
	if got := unpadded(linesRead(page)); strings.Count(got, "all / shipping") != 2*paragraphs {
		t.Errorf("the columns are mixed: %q", got)
	}
}

func TestOneLevelBreakMakesNoTableOfProse(t *testing.T) { wantProseWhole(t, 2) }

func TestSeveralLevelBreaksMakeNoTableOfProse(t *testing.T) {
	known.Bug(t, "MARK8", "the columns are mixed")
	wantProseWhole(t, 3)
}

func TestRulesTellATableFromProse(t *testing.T) {
	known.Bug(t, "READ32", "its rows are lost")
	page := "50 696 m 500 696 l S 50 682 m 500 682 l S\n"
	for i, cell := range []string{"the container terminal", "the ferry berths at Varn", "the grain quay at Tarn", "open as usual to all ships", "open to ships with a pilot", "closed until further notice"} {
		page += at(10, float64(50+300*(i/3)), float64(700-14*(i%3)), cell)
	}
	if got := unpadded(linesRead(page)); !strings.Contains(got, "Tarn closed") {
		t.Errorf("its rows are lost: %q", got)
	}
}
