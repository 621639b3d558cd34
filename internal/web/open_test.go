package web

import (
	"testing"

	"github.com/tallyhall/tallyhall/internal/known"
)

// Open bugs in which a page that a person reads with no doubt is cut.

func TestTicksForBulletsCutNoPage(t *testing.T) {
	known.Bug(t, "LEFT12", "cut true")
	holdsOrIsCut(t, `ul{list-style-type:"✓ "}`, `<ul><li>Varn was shut for 53 hours<li>Ulm was open</ul>`, "Varn was shut for 53 hours")
}

func TestAFigureWithAPartInAnUnstyledTagCutsNoPage(t *testing.T) {
	known.Bug(t, "LEFT12", "cut true")
	holdsOrIsCut(t, "", `<p>Varn: <data value=53>5</data>3 hours`, "Varn: 53 hours")
}

func TestAGridInACellCutsNoPage(t *testing.T) {
	known.Bug(t, "LEFT12", "cut true")
	const table = `<table><tr><th>Port<th>High<tr><td>Tarn<br>Ulm<br>Varn<td><div class=v><div>70</div><div>54</div></div><div>60</div></table>`
	holdsOrIsCut(t, `.v{display:grid}`, table, "Varn | 70 ↵ 54 ↵ 60")
}
