package kernel

import (
	"testing"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/throttle"
)

// A node calls Expect with no lock, while others foresee appeals. Those look at dockets, so what was read ahead must stay out of their sight.
func TestWhatIsReadAheadIsOutOfSightUntilItsBlock(t *testing.T) {
	k := New(Host{}, certificate.NewRoster(make([]certificate.Member, 4), 3))
	f, read := k.openFolder("asked"), &docket{Head: 1, Last: 3}
	k.Expect(&DueShelf{asked: []askedDocket{{f, read}}, byContract: map[string]*dueDocket{"due": {docket: read}}})
	if f.knowsShelf || k.readAhead.byContract != nil {
		t.Error("it has changed what others may be reading")
	}
	k.Begin(certificate.Moment{Height: 1, Clock: 1}, throttle.Log{})
	if f.onShelf != read || k.readAhead.byContract["due"] == nil {
		t.Error("the block has not been given it")
	}
}
