package doctor

import (
	"errors"
	"io/fs"

	"github.com/tallyhall/tallyhall/internal/node/home"
)

func checkShare(h *home.Home) Finding {
	current, err := h.CurrentEpoch()
	if err != nil {
		return found(Failure, "remove epochs.json, and the node will write it again", "%v", err)
	}
	self := h.Settings.Self
	if !h.ServesIn(current) {
		return found(Failure, "destroy this directory and its backups", "these keys are no validator's in epoch %d", current.Number)
	}
	if _, err := h.ReadShare(current.Seal.Members[self]); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return found(Failure, "mend that file, or copy it from a backup", "its share of the seal's key cannot be read: %v", err)
	} else if err != nil {
		return found(Failure, "run tallyhall change join in the folder of each change that it missed, oldest first",
			"it has no share of the seal's key in epoch %d, the newest that it has seen", current.Number)
	}
	return found(OK, "", "it is validator %d, one of %d in epoch %d, and holds its share of the seal's key", self, current.Size(), current.Number)
}
