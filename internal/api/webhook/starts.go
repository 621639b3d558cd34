package webhook

import (
	"fmt"
	"strconv"
	"strings"
)

// A start is where a hook was last made or replayed from. The ledger has it, so that an old file's cursor skips nothing.
type start struct {
	Serial uint64 `json:"serial"` // of the [Note] that first had it
	After  string `json:"after"`
}

// listing is what a [Note] has of a hook.
func listing(settings string, from start) string {
	return fmt.Sprintf("%s %d %s", settings, from.Serial, from.After)
}

func (n Note) listed(name string) (settings string, from start, isListed bool) {
	text, isListed := n.Hooks[digest(name)]
	settings, text, _ = strings.Cut(text, " ")
	text, from.After, _ = strings.Cut(text, " ")
	from.Serial, _ = strconv.ParseUint(text, 10, 64) // One that an upgrade has carried has none.
	return settings, from, isListed
}

// restart moves the cursors of those of app's hooks that a note has a later start for. The caller holds the lock.
// Only a replay that is pending takes a hook past a recovery, since any other may be from before it.
func (b *Board) restart(app string, note Note) error {
	for _, old := range b.hooks {
		if _, from, _ := note.listed(old.Name); old.App == app && !old.Gone && from.Serial > old.Start.Serial {
			h := old.clone()
			h.Start, h.Through = from, from.After
			if p := h.Pending; p != nil && p.To == nil && p.Serial == from.Serial {
				h.Passed, h.Pending = p.Passed, nil
			}
			if err := b.replace(old, append(b.without(old), h)); err != nil {
				return err
			}
		}
	}
	return nil
}
