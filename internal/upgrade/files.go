package upgrade

import (
	"cmp"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"

	"github.com/tallyhall/tallyhall/internal/api/webhook"
	"github.com/tallyhall/tallyhall/internal/durable"
	"github.com/tallyhall/tallyhall/internal/node"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/upgrade/legacy"
)

// Format 1 wrote two files beside the data in another way: the mark and the webhooks.
// Its program cannot read today's, so they stay as they are until the directory is closed to it.

// standIn is today's form of a mark of format 1. It outlasts the working copy, since it notes when its operator came to the upgrade.
func standIn(h *home.Home) string { return h.MarkFile() + ".upgrading" }

// log returns the node's log, as it is in the working copy.
func (w workingCopy) log() (order.Config, error) {
	cfg, err := node.LogConfig(w.home)
	cfg.Dir = w.path(logDir)
	if _, isOld := oldMark(w.home); isOld {
		cfg.SignStateFile = standIn(w.home)
	}
	return cfg, err
}

func oldMark(h *home.Home) (legacy.Mark, bool) {
	file, _ := os.ReadFile(h.MarkFile()) // The log says why it cannot be read.
	return legacy.ReadMark(file)
}

func makeStandIn(h *home.Home) error {
	if signed, isOld := oldMark(h); isOld {
		return order.CarrySignState(standIn(h), signed.Last.Height, signed.Time)
	}
	return nil
}

// convertFiles can be done again, and then changes nothing.
func convertFiles(h *home.Home) error {
	if _, isOld := oldMark(h); isOld {
		if err := cmp.Or(makeStandIn(h), os.Rename(standIn(h), h.MarkFile()), durable.SyncDir(h.Dir)); err != nil {
			return err
		}
	}
	if err := os.RemoveAll(filepath.Join(h.StatementsDir(), "index")); err != nil { // Format 1 has a key there that Pebble no longer takes. The node makes another.
		return err
	}
	hooks, err := os.ReadFile(h.WebhooksFile())
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil || json.Unmarshal(hooks, new([]any)) != nil { // Later formats have more than the list.
		return err
	}
	return webhook.SaveList(h.WebhooksFile(), hooks)
}
