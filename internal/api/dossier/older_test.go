package dossier

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/record"
)

// The release of rules 5 exported testdata/rules-5.json from this network.
const (
	network   = "5a98750c013fa6e783fdc747bec4ededff488377b297b3dfc97ea42cf238d61f"
	publicKey = "8fa83b6502d911669e053e51a4506a0ae11a823693ff1c1414efb8a11ad0146a0786d53caa17e0e76500467e5af167a1183e788c583ed25d36375a052017a31126c78147e5c828b5640dd3f2ccf480dae867d64ec4efc2d1ca793039d11de22d"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// No rule is mended here, so the test changes the record in their place: its count is then not what today's rules give.
func TestARecordOfRules5OutlastsAMendedCount(t *testing.T) {
	file, verifier := must(os.ReadFile("testdata/rules-5.json")), must(client.NewVerifier(network, publicKey))
	if d, err := Verify(verifier, file); err != nil || d.Older() {
		t.Fatalf("it was not counted again: %v", err)
	}

	var d Dossier
	if err := json.Unmarshal(file, &d); err != nil {
		t.Fatal(err)
	}
	q := must(certificate.Decode(d.Whole()))
	seeds := must(d.seeds(verifier, SealsNeeded(q)))
	known := certificate.Context{Case: must(d.CaseOf(q)), Roster: d.RosterOf, Seal: func(height uint64) (record.Digest, bool) { return seeds[height], true }}

	q.Rounds[0].Count.Bar++
	if isRecounted, err := check(d.Whole(), q, 5, nil, known); isRecounted || err != nil {
		t.Errorf("under rules 5 it is counted again: %v, with %v", isRecounted, err)
	}
	if _, err := check(d.Whole(), q, record.Rules, nil, known); err == nil {
		t.Error("today's rules may not seal such a count")
	}
	q.Rounds[0].Hearing.Seats[0].Validator++
	if _, err := check(d.Whole(), q, 5, nil, known); err == nil {
		t.Error("its draw was not checked")
	}
}
