package cli

import (
	"fmt"

	"github.com/tallyhall/tallyhall/internal/epoch"
	"github.com/tallyhall/tallyhall/internal/node"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/record"
)

// version names the release, and all that decides whom and what it can work with.
func version() string {
	return fmt.Sprintf("%s (rules %d, data format %d, records %d, fingerprint %s)", node.Release(), epoch.Version, home.Format, record.Version, epoch.Fingerprint())
}
