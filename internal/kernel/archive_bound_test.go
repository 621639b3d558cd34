package kernel_test

import (
	"testing"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/kernel"
)

func TestAnArchiveThatIsTooLongToSearchOpposesEveryReport(t *testing.T) {
	got, anyTime := kernel.FromOverfullArchive(shelf{}), contract.Span{First: 1 << 40, Last: 1 << 40}
	if len(got) != 1 || !got[0].IsForgotten() || !got[0].Opposes || !got[0].Dates.Meets(anyTime) {
		t.Errorf("a claim is given %v", got)
	}
}
