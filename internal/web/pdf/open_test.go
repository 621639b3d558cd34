package pdf

import (
	"testing"

	"github.com/tallyhall/tallyhall/internal/known"
)

// Open bugs in which a file that a person reads with no doubt is cut or unclear.

func TestScoresUnderNumberedHeadingsAreRead(t *testing.T) {
	known.Bug(t, "TWIG5", "cut true")
	page := narrowRow(700, "Inning", "1", "2", "3") + narrowRow(686, "Tarn", "3", "1", "0") + narrowRow(672, "Ulm", "2", "1", "1")
	readsAs(t, "innings", page, "Inning 1 2 3 / Tarn 3 1 0 / Ulm 2 1 1")
}

func TestALegendMakesNoFileUnclear(t *testing.T) {
	known.Bug(t, "LEFT12", "it is unclear")
	legend := at(12, 66, 500, "Ships") + at(12, 66, 480, "Barges") + "1 0 0 rg 50 499 10 10 re f 0 1 0 rg 50 479 10 10 re f"
	if d := read(t, file(notice+text(700, "Hours closed: 53")+legend)); d.HasPicture {
		t.Errorf("it is unclear: %+v", d)
	}
}

func TestASidewaysParagraphIsRead(t *testing.T) {
	known.Bug(t, "LEFT12", "cut true")
	readsAs(t, "sideways", turnedAt(-90, 100, 600, "Closed for")+turnedAt(-90, 88, 600, "only 53 hours"), "Closed for / only 53 hours")
}
