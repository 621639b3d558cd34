package pdf

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
)

const notice = "BT /F 12 Tf 50 760 Td (The port of Tarn closed on Monday) Tj ET\n"

// printed reads what Chromium printed from the HTML beside it.
func printed(t *testing.T, name string) Document {
	t.Helper()
	return read(t, must(os.ReadFile("testdata/"+name+".pdf")))
}

// readsAs holds what follows the notice to some words. If there are none, the file must be cut, with no digit in its text.
func readsAs(t *testing.T, name, page, want string) {
	t.Helper()
	d := read(t, file(notice+page))
	_, got, _ := strings.Cut(strings.TrimSpace(d.Text), "\n")
	if want == "" && (!d.Cut || strings.ContainsAny(got, "0123456789")) || want != "" && (d.Cut || d.HasPicture || unpadded(strings.Split(got, "\n")) != want) {
		t.Errorf("%s: got %q, cut %v", name, got, d.Cut)
	}
}

func TestARuleEndsACell(t *testing.T) {
	row := text(700, "Tarn") + at(12, 100, 700, "12")
	for name, c := range map[string][2]string{
		"a rule":                {at(12, 114.5, 700, "7") + "114 695 m 114 715 l S", "Tarn 12 7"},
		"a thin box":            {at(12, 114.5, 700, "7") + "113.6 695 .6 20 re f", "Tarn 12 7"},
		"a rule elsewhere":      {at(12, 113.35, 700, "7") + "114 595 m 114 615 l S", "Tarn 127"},
		"digits that touch it":  {at(12, 113.35, 700, "7") + "113.35 695 m 113.35 715 l S", ""},
		"a change of shading":   {"q /DeviceGray cs .9 sc 113.35 695 40 20 re f Q " + at(12, 113.35, 700, "7"), ""},
		"a narrow gap, no rule": {at(12, 114.6, 700, "7"), ""},
	} {
		readsAs(t, name, row+c[0], c[1])
	}
	sideways := read(t, file("0 1 -1 0 800 0 cm "+notice+row+at(12, 114.5, 700, "7")+"114 695 m 114 715 l S"))
	if !regexp.MustCompile(`12  +7`).MatchString(sideways.Text) {
		t.Errorf("on a page that is printed sideways, got %+v", sideways)
	}
}

func TestAHeadingStandsOverTheFiguresOfItsRuledColumn(t *testing.T) {
	const walls = "45 670 m 45 715 l 150 670 m 150 715 l 300 670 m 300 715 l 450 670 m 450 715 l S"
	lines := linesRead(text(700, "Port") + at(12, 155, 700, "High") + at(12, 305, 700, "Low") + text(680, "Tarn") + at(12, 282, 680, "54") + walls)
	if over, figure := strings.Index(lines[0], "High"), strings.Index(lines[1], "54"); figure < over || figure > over+len("High") {
		t.Errorf("got\n%s", strings.Join(lines, "\n"))
	}
}

// singly draws each letter by itself, as a browser does. All but the space must be as wide as a digit.
func singly(x, y, spacing float64, words string) (drawn string) {
	for _, r := range words {
		if r == ' ' {
			x += 3.336 + spacing
			continue
		}
		drawn, x = drawn+at(12, x, y, string(r)), x+6.672+spacing
	}
	return drawn
}

func TestAShadowDoublesNoLetter(t *testing.T) {
	const words = "open 112 pound"
	for _, offset := range [][2]float64{{.75, -.75}, {1.5, -1.5}, {1.5, 0}, {0, -2}, {-.75, .75}} {
		readsAs(t, fmt.Sprint(offset), singly(50+offset[0], 700+offset[1], 0, words)+singly(50, 700, 0, words), words)
	}
	for _, offset := range [][2]float64{{4, 0}, {6, -.75}, {3.5, -3.5}} {
		readsAs(t, fmt.Sprint(offset), singly(50+offset[0], 700+offset[1], 0, words)+singly(50, 700, 0, words), "")
	}
	readsAs(t, "letters that are close", "-1 Tc "+text(700, "till 1100"), "till 1100")
	readsAs(t, "letters that lean", "BT /F 12 Tf 1 0 .25 1 50 700 Tm (staff will fill 1100) Tj ET", "staff will fill 1100")
}

func TestASpacedFigureIsNotReadAsSeveral(t *testing.T) {
	label := text(700, "Hours:")
	readsAs(t, "spaced alone", label+singly(89, 700, 2.4, "53"), "")
	readsAs(t, "as wide as a space", label+singly(89, 700, 3.3, "53")+at(12, 112.3, 700, "hours"), "")
	readsAs(t, "spaced as its words are", singly(50, 700, 2.4, "open 53"), "")
	readsAs(t, "plain spaces", text(700, "Berths 1 2 3 and 2 500 000"), "Berths 1 2 3 and 2 500 000")
}

func TestWhatIsDrawnInAFigureIsNotPassedOver(t *testing.T) {
	for name, c := range map[string][2]string{
		"a minus":         {at(12, 60, 700, "12") + "52 703.5 6 .8 re f", ""},
		"a point":         {text(700, "5") + at(12, 60, 700, "3") + "57.6 700 1.4 1.4 re f", ""},
		"a fraction":      {text(700, "5") + at(8, 58, 706, "1") + at(8, 58, 697, "2") + "57.5 704 5.5 .5 re f", ""},
		"a drop capital":  {at(36, 50, 685, "5") + at(12, 71, 700, "3 hours it was") + at(12, 71, 685, "shut"), ""},
		"a large initial": {at(24, 50, 700, "5") + at(12, 63.4, 700, "3 hours"), ""},
		"a raised digit":  {"BT /F 12 Tf 50 700 Td (31) Tj 4 Ts (2) Tj ET", "31^2"},
		"small decimals":  {text(700, "5.") + at(8, 60, 700, "25"), "5.25"},
		"an underline":    {text(700, "5 ships") + "50 698 6.6 .6 re f", "5 ships"},
		"a bullet":        {at(12, 60, 700, "12 ships") + "50 702 4 4 re f", "12 ships"},
		"a sum":           {text(700, "12") + text(684, "31") + "50 696 14 .5 re f", "12 / 31"},
	} {
		readsAs(t, name, c[0], c[1])
	}
}

func TestAFontsOwnRaisedDigitJoinsNoFigure(t *testing.T) {
	digit := func(x float64, r rune, bottom, top float64) letter {
		return letter{box: box{x, bottom, x + 6, top}, rune: r, room: box{x, 0, x + 6, 14}}
	}
	for want, second := range map[string]letter{"1^2": digit(6, '2', 7, 12), "12": digit(6, '2', 3, 11), "15": digit(6, '5', 1, 9)} {
		page := layoutOf([]letter{digit(0, '1', 3, 11), second}, unruled)
		if got := unpadded(edits{}.apply(page.on(page.grid))); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestADrawnChoiceIsNotPassedOver(t *testing.T) {
	options := at(12, 66, 700, "Hours closed: 53") + at(12, 66, 680, "Open as usual")
	const first, second = " 50 699 10 10 re ", " 50 679 10 10 re "
	for name, drawn := range map[string]string{
		"empty and filled":   first + "S" + second + "f",
		"none chosen":        first + "S" + second + "S",
		"one within another": first + "f" + second + "f 1 g 52 681 6 6 re f",
		"two colours":        "1 0 0 rg" + first + "f 0 1 0 rg" + second + "f",
		"small ones":         "54 702 4 4 re S 54 682 4 4 re f",
		"a mark in a column": "300 699 8 8 re f",
	} {
		if d := read(t, file(notice+options+drawn)); !d.HasPicture || !d.Cut || strings.Contains(d.Text, "53") || !strings.Contains(d.Rest, "Hours closed: 53\n") {
			t.Errorf("%s: got %+v", name, d)
		}
	}
	if d := printed(t, "radio"); !d.HasPicture || strings.Contains(d.Text, "53") {
		t.Errorf("radio buttons: got %+v", d)
	}
	for name, drawn := range map[string]string{
		"bullets that are alike": first + "f" + second + "f",
		"a list within a list":   "44 702 4 4 re f 56 682 4 4 re S",
		"blank cells":            "300 695 16 16 re 316 695 16 16 re 332 695 16 16 re S",
	} {
		readsAs(t, name, options+drawn, "Hours closed: 53 / Open as usual")
	}
	readsAs(t, "a field's box", options+first+"S|<</Subtype/Widget/FT/Btn/T(n)/AS/Off/Rect[50 699 60 709]>>", "[ ] Hours closed: 53 / Open as usual")
}

func TestFiguresAmongLeftwardWordsKeepTheirOrder(t *testing.T) {
	for _, first := range []rune{'ج', 'א'} {
		inScript := strings.NewReplacer("a", string(first), "b", string(first+1), "c", string(first+2))
		for shown, want := range map[string]string{
			"cba 000 500 2 cb":            "bc 2 500 000 abc",
			"cba 2 500 000 cb":            "bc 2 500 000 abc",
			"cba 000 500 cb":              "bc 500 000 abc",
			"cba -$5 cb":                  "bc -$5 abc",
			"cba 500 250 cb":              "",
			"cba 1 - 3 cb":                "",
			"cb MAERSK LINE 5 ba MSC cba": "",
		} {
			d := readShown(first, "cba cba cba cba cba", shown)
			if _, got, _ := strings.Cut(d.Text, "\n"); strings.TrimSpace(got) != inScript.Replace(want) || d.Cut != (want == "") {
				t.Errorf("%s: got %+v", shown, d)
			}
		}
		if d := readShown(first, "THE PORTS", "HOURS: 12 cba ,53 cb IN TOTO"); !d.Cut || strings.Contains(d.Text, "12") {
			t.Errorf("a figure between two directions: got %+v", d)
		}
	}
}

func TestANarrowArabicTableIsNotTakenForVerticalWriting(t *testing.T) {
	const want = "السفن الساعات الميناء / 12 53 بورسعيد / 3 السويس / 9 31 دمياط / 7 12 العقبة / 2026/01/05"
	if got := unpadded(strings.Split(strings.TrimSpace(printed(t, "arabic-table").Text), "\n")); got != want {
		t.Errorf("got %q", got)
	}
}

func TestALateColumnJoinsEveryRowThoughCellsWrap(t *testing.T) {
	if got := printed(t, "sticky").Text; !regexp.MustCompile(`Tarn.* 106.*\n.*\n *Ulm +120.*\n *Varn +135 +137`).MatchString(got) {
		t.Errorf("got\n%s", got)
	}
	// Cells that are centred on their rows, so that no name is level with a value.
	cell := func(x, y float64, first, second string) string { return at(10, x, y+6, first) + at(10, x, y-6, second) }
	page := cell(150, 700, "12", "hours") + cell(250, 700, "7", "ships") + cell(150, 670, "53", "hours") + cell(250, 670, "9", "ships") + text(620, "Signed") +
		at(10, 50, 700, "Ulm") + at(10, 50, 670, "Tarn")
	readsAs(t, "centred", page, "Ulm / 12 7 / hours ships / Tarn / 53 9 / hours ships / Signed")
}

func TestARowBeginsWithItsName(t *testing.T) {
	first := at(10, 50, 700, "Ulm") + at(10, 150, 700, "Open")
	tall := at(10, 150, 680, "Closed for 53 hours") + at(10, 150, 668, "by the gale") + at(10, 150, 656, "on Monday")
	const want = "Ulm Open / Tarn / Closed for 53 hours / by the gale / on Monday"
	readsAs(t, "in the middle", first+at(10, 50, 668, "Tarn")+tall, want)
	readsAs(t, "on the rule below", first+at(10, 50, 656, "Tarn")+tall+"45 693 m 300 693 l 45 650 m 300 650 l S", want)
	readsAs(t, "at the foot", first+at(10, 50, 656, "Tarn")+tall, want)
	readsAs(t, "under a title", first+at(10, 110, 680, "Last year")+at(10, 50, 668, "Tarn")+at(10, 150, 668, "Shut"), "Ulm Open / Last year / Tarn Shut")
	readsAs(t, "after a row of the name above", first+at(10, 150, 680, "Shut")+at(10, 50, 660, "Tarn")+at(10, 150, 660, "Open"), "Ulm Open / Shut / Tarn Open")
}

func TestASlantedHeadingMayLeanAcrossARule(t *testing.T) {
	page := underHeadings + turnedAt(45, 157, 620, "Hours closed") + turnedAt(45, 207, 620, "Ships") + "180 590 m 180 680 l 45 640 m 300 640 l S"
	if d := read(t, file(page)); !strings.Contains(d.Text, "Hours closed") || !strings.Contains(d.Text, "Ships") {
		t.Errorf("got %+v", d)
	}
}

func TestASidewaysParagraphOnAnUprightPageCannotReport(t *testing.T) {
	readsAs(t, "two lines", turnedAt(-90, 100, 600, "Closed for")+turnedAt(-90, 88, 600, "only 53 hours"), "")
	readsAs(t, "a note in the margin", turnedAt(90, 30, 400, "Form 12 of 2026"), "Form 12 of 2026")
}

func TestNarrowLettersAreNoShadows(t *testing.T) {
	const words = "Berth iii will reopen in Hawaii, as ii jj ll will"
	for name, page := range map[string]string{
		"plain":   text(700, words),
		"tight":   "-.5 Tc " + text(700, words),
		"leaning": "BT /F 12 Tf 1 0 .25 1 50 700 Tm (" + words + ") Tj ET",
	} {
		readsAs(t, name, page, words)
	}
	readsAs(t, "very tight", "-1 Tc "+text(700, "Hawaii will"), "Hawaii will")
}

func TestAnOutlinePartsNoFigure(t *testing.T) {
	if got := printed(t, "outlined").Text; got != "Hours closed: 1250 in all\n" {
		t.Errorf("got %q", got)
	}
}

func TestAHeadingIsMovedOnlyOverAllOfItsTablesValues(t *testing.T) {
	table := func(y, heading, first, last float64) string {
		row := func(y, x float64, name, value string) string { return at(12, 50, y, name) + at(12, x, y, value) }
		return row(y, heading, "Day", "High") + row(y-20, first, "5th", "60") + row(y-40, last, "Mean", "55") +
			fmt.Sprintf("45 %g m 45 %[2]g l 150 %[1]g m 150 %[2]g l 300 %[1]g m 300 %[2]g l S\n", y-45, y+15)
	}
	for name, page := range map[string]string{
		"the last is set left":  table(700, 270, 282, 155),
		"the last is set right": table(700, 155, 155, 282),
		"another table":         table(700, 155, 282, 282) + text(630, "Last year") + table(600, 155, 155, 155),
	} {
		lines := linesRead(page)
		if over, figure := strings.Index(lines[0], "High"), strings.Index(lines[1], "60"); figure < over || figure > over+len("High") {
			t.Errorf("%s: got\n%s", name, strings.Join(lines, "\n"))
		}
	}
}

func narrowRow(y float64, name string, cells ...string) string {
	drawn := at(12, 50, y, name)
	for i, cell := range cells {
		drawn += at(12, 100+11.9*float64(i), y, cell)
	}
	return drawn
}

func TestNarrowCellsAreNotJoinedOrDoubted(t *testing.T) {
	readsAs(t, "letters", narrowRow(700, "Ulm", "O", "O", "O", "O", "C"), "Ulm O O O O C")
	figures := narrowRow(686, "Tarn", "3", "1", "0") + narrowRow(672, "Ulm", "2", "1", "1")
	readsAs(t, "under initials", narrowRow(700, "Team", "P", "D", "L")+figures, "Team P D L / Tarn 3 1 0 / Ulm 2 1 1")
	if d := read(t, file(notice+narrowRow(700, "Port", "HOURS")+figures)); !d.Cut || strings.Contains(d.Text, "1") {
		t.Errorf("spaced figures under one heading: got %+v", d)
	}
}

func TestADottedLineIsNoSign(t *testing.T) {
	repeated := func(count int, x, y, right, up float64, size string) (drawn string) {
		for i := range count {
			drawn += fmt.Sprintf("%g %g %s re f\n", x+right*float64(i), y+up*float64(i), size)
		}
		return drawn
	}
	figure := at(12, 100, 700, "53")
	readsAs(t, "a leader", figure+repeated(9, 98, 700, -3, 0, "1.5 1.5"), "53")
	readsAs(t, "a dashed leader", figure+repeated(9, 94, 703.5, -7, 0, "4.5 1.5"), "53")
	readsAs(t, "a dashed border", figure+repeated(5, 98, 696, 0, 3.75, ".75 2.25"), "53")
	readsAs(t, "a colon", figure+at(12, 90, 700, "4")+repeated(2, 97.6, 700, 0, 4.5, "1.4 1.4"), "")
	readsAs(t, "minuses in a row", at(12, 100, 700, "5")+at(12, 117, 700, "3")+at(12, 134, 700, "2")+repeated(3, 93, 703.5, 17, 0, "6 .8"), "")
}

func TestAColouredBulletOrABlankCellIsNoChoice(t *testing.T) {
	items := at(12, 66, 700, "Hours closed: 53") + at(12, 66, 680, "Ships held: 7")
	readsAs(t, "a red item", items+"54 702 4 4 re f 1 0 0 rg 54 682 4 4 re f", "Hours closed: 53 / Ships held: 7")
	cells := at(12, 105, 700, "3") + at(12, 126, 700, "1") + at(12, 105, 679, "2") + "100 696 16 16 re 121 696 16 16 re 100 675 16 16 re 121 675 16 16 re S "
	readsAs(t, "cells that stand apart", cells, "3 1 / 2")
	for name, page := range map[string]string{
		"a mark in such a cell": cells + "125 679 8 8 re f",
		"a box under a cross":   items + at(10, 52, 700, "X") + "50 696 12 12 re 50 679 12 12 re S",
	} {
		if d := read(t, file(notice+page)); !d.HasPicture {
			t.Errorf("%s: got %+v", name, d)
		}
	}
}

func TestAnOutlinedLigatureKeepsItsLetters(t *testing.T) {
	if got := printed(t, "ligature").Text; got != "The staff left for 53 hours\n" {
		t.Errorf("got %q", got)
	}
}
