package epoch

import "fmt"

// The versions of the rules that this program knows. Rules are all that nodes must
// compute alike, so a change that could give another state from the same log needs a
// new version. Code that differs asks which version its block's epoch has, and keeps
// the old way too. A new field of an epoch must be left out while it is zero, or
// the releases before could not read the epochs before.
const (
	OldestVersion = 2 // the rules of version 1 paid wrongly, and were never released
	Version       = 2 // the newest, which new networks are founded with
)

// CheckVersion gives [ErrUnknownRules] for a version that this program does not know.
func CheckVersion(version int) error {
	switch {
	case version < OldestVersion:
		return fmt.Errorf("its rules are of version %d: %w, and the oldest that it knows is %d; run a release that does, or found a new network", version, ErrUnknownRules, OldestVersion)
	case version > Version:
		return fmt.Errorf("its rules are of version %d: %w, and the newest that it knows is %d; run a release that does", version, ErrUnknownRules, Version)
	}
	return nil
}
