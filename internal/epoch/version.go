package epoch

import (
	_ "embed"
	"fmt"
	"strings"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Rules are all that nodes must compute alike. A program runs one version of them, and a
// network goes from one to the next by an upgrade, for which it stops.
//
// A genesis and an epoch outlast the version that they were signed under. So a new field of
// either must be left out while it is zero, and no field may ever be taken away.
const (
	Version       = record.Rules // the rules that this program runs
	Released      = 5            // the newest that a release has run; their behaviour may never change
	OldestVersion = 1            // the oldest that a network can have been founded with, and upgraded since
)

//go:embed behaviour.txt
var behaviour string

// Behaviour is the digest of what these rules make of a recorded log. TestRulesMatchTheirFingerprint keeps it true.
func Behaviour() string { return strings.TrimSpace(behaviour) }

// Fingerprint names the rules that this program runs, and the tables that it was built with. Nodes talk only to peers that have the same.
func Fingerprint() string { return fingerprintWith(contract.Tables()) }

func fingerprintWith(tables []string) string {
	digest := record.Hash("rules", record.Number(Version), record.Number(record.Version), []byte(Behaviour()), record.Encode(tables))
	return fmt.Sprintf("%d-%x", Version, digest[:6])
}

// CheckVersion gives [ErrUnknownRules] for a document of a version that this program cannot read.
func CheckVersion(version int) error {
	switch {
	case version < OldestVersion:
		return fmt.Errorf("its rules are of version %d: %w, and the oldest that it knows is %d; run a release that does", version, ErrUnknownRules, OldestVersion)
	case version > Version:
		return fmt.Errorf("its rules are of version %d: %w, and the newest that it knows is %d; run a release that does", version, ErrUnknownRules, Version)
	}
	return nil
}
