package steering

import "testing"

func TestFurtherMarksOnOneIncidentCountForLittleButAreNotFree(t *testing.T) {
	var v Standing
	for range 1 + 10*repeatsForAMark {
		v.note(true, 7)
	}
	if v.Marked != 11 {
		t.Errorf("it has %d marks", v.Marked)
	}
}
