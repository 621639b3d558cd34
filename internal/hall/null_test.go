package hall_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/internal/record"
)

// newNullPolicy returns a stage with the policy "p", whose params all have defaults and were sent as null.
func newNullPolicy(t *testing.T) *stage {
	s := newLedgerHall(t, 4)
	s.alone = false
	source := strings.Replace(fmt.Sprintf(template, "lax", "", "", everyTime), "threshold: number", "threshold: {type: number, default: 48}", 1)
	s.must("payer", record.Publish, "", source)
	s.create("lax", "p", "null")
	return s
}

func TestAPolicyWhoseParamsAreNullCanBeChanged(t *testing.T) {
	for _, change := range []struct {
		kind          record.Kind
		subject, body string
	}{
		{record.Move, "p", `{"params":{"threshold":60},"earlier":"replace","propose":true}`},
		{record.ChangeAll, "", `{"contracts":["p"],"filter":{"params":{"threshold":48}},"move":{"params":{"threshold":60},"earlier":"replace","propose":true}}`},
	} {
		s := newNullPolicy(t)
		s.must("payer", change.kind, change.subject, change.body)
		s.must("claimant", record.Move, "p", `{"params":{"threshold":60},"earlier":"replace"}`)
		if got := string(s.hall.Books().Contract("p").Params(0)); got != `{"threshold":60}` {
			t.Errorf("after %s its params are %s", change.kind, got)
		}
	}
}

func TestAPolicyWhoseParamsAreNullCanBeAmended(t *testing.T) {
	s := newNullPolicy(t)
	s.must("payer", record.Amend, "p", `{"params":{"threshold":60}}`)
	if got := string(s.hall.Books().Contract("p").Params(1)); got != `{"threshold":60}` {
		t.Errorf("its params are %s", got)
	}
}
