package upgrade

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"

	"github.com/tallyhall/tallyhall/internal/api/webhook"
	"github.com/tallyhall/tallyhall/internal/node"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/upgrade/legacy"
)

// Format 1 wrote two files beside the data in another way: the sign state and the webhooks.
// Its program cannot read today's, so they stay as they are until the directory is closed to it.

// logConfig is for the working copy's log. A sign state of format 1 has a stand-in there.
func (w workingCopy) logConfig() (order.Config, error) {
	cfg, err := node.LogConfig(w.home)
	cfg.Dir = w.path(logDir)
	if _, isOld := oldSignState(w.home); isOld {
		cfg.SignState = w.path("signed")
	}
	return cfg, err
}

func oldSignState(h *home.Home) (legacy.SignState, bool) {
	file, _ := os.ReadFile(h.SignStateFile()) // The log says why it cannot be read.
	return legacy.ReadSignState(file)
}

// convertFiles can be done again, and then changes nothing.
func convertFiles(h *home.Home) error {
	if signed, isOld := oldSignState(h); isOld {
		if err := order.ForgetVotes(h.SignStateFile(), signed.Time); err != nil {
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
