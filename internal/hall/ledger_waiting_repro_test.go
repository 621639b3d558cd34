package hall_test

import (
	"fmt"

	"github.com/tallyhall/tallyhall/internal/record"
)

// ledgerOwnPolicy gives the application "claimant" a template and a policy of its own, both named "own".
func ledgerOwnPolicy(l *ledgerHall, more string) {
	l.must("claimant", record.Publish, "", fmt.Sprintf(template, "own", "", "", everyTime+more))
	l.must("claimant", record.Create, "own", `[{"id":"own","params":{"threshold":48}}]`)
	l.pages["storm"] = `{"hours":53}`
}
