package doctor

import (
	"context"
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"os"
	"time"

	"github.com/tallyhall/tallyhall/internal/node/control"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/store"
	"github.com/tallyhall/tallyhall/internal/store/archive"
)

const sampledPacks = 50

func checkArchive(ctx context.Context, h *home.Home) Finding {
	const restore = "copy what is missing from a backup of the archive, or from another operator's"
	const mayList = "let the validator list the archive"
	a, err := h.OpenArchive("doctor")
	if err != nil {
		return found(Failure, "correct archive in the settings", "%v", err)
	}
	began := time.Now()
	if err := a.Probe(ctx); err != nil {
		return found(Failure, "see that the archive exists and has room, and that the validator may read and write it", "%v", err)
	}
	took := since(began)
	if h.Genesis == nil {
		return found(OK, "", "a write and a read take %s", took)
	}
	dropped, err := droppedPacks(ctx, h)
	if err != nil {
		return found(Warning, "try again once the node is running", "which packs the archive must have cannot be told: %v", err)
	}
	if missing, err := a.Missing(ctx, dropped); err != nil {
		return found(Failure, mayList, "%v", err)
	} else if len(missing) > 0 {
		return found(Failure, restore, "it lacks %d of the %d packs whose history has left this validator's disk, beginning with %s", len(missing), len(dropped), missing[0])
	}
	key := h.Keys.Signing.Public().(ed25519.PublicKey)
	marks, err := a.Marks(ctx, key)
	if err != nil {
		return found(Failure, mayList, "%v", err)
	}
	packs, err := a.Vouched(ctx, 0, []ed25519.PublicKey{key}, 1)
	needed := append(dropped, packs[min(len(dropped), len(packs)):]...)
	for _, i := range rand.Perm(len(needed))[:min(len(needed), sampledPacks)] {
		if err == nil {
			err = a.Sample(ctx, needed[i])
		}
	}
	var last uint64
	var size float64
	for _, p := range packs {
		last, size = p.Last, size+float64(p.Size())
	}
	if err != nil {
		return found(Failure, restore, "%v", err)
	}
	isUnmarked := len(packs) < len(dropped)
	for after := range marks {
		isUnmarked = isUnmarked || after >= last
	}
	if isUnmarked {
		return found(Warning, "remove that mark if it is there, and restart the validator, which writes it again", "its mark for the pack after block %d is missing or damaged", last)
	}
	return found(OK, "", "%d packs of %.1f MB in all, up to block %d; a write and a read take %s", len(packs), size/1e6, last, took)
}

// droppedPacks asks the node, or reads its store if it is stopped or has halted. An archive cannot itself show what it has lost.
func droppedPacks(ctx context.Context, h *home.Home) ([]*archive.Pack, error) {
	packs, err := control.Call[[]*archive.Pack](ctx, h.Dir, control.DroppedPacks, struct{}{})
	if err == nil {
		return packs, nil
	} else if _, err := os.Lstat(h.StoreDir()); errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err := h.MatchFormat(); err != nil {
		return nil, err
	}
	err = store.Examine(h.StoreDir(), func(s *store.Store) (err error) {
		packs, err = s.DroppedPacks()
		return err
	})
	return packs, err
}
