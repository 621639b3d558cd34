package doctor

import (
	"context"
	"crypto/ed25519"
	"math/rand/v2"
	"time"

	"github.com/tallyhall/tallyhall/internal/node/home"
)

const sampledPacks = 50

func checkArchive(ctx context.Context, h *home.Home) Finding {
	const restore = "copy what is missing from a backup of the archive, or from another operator's"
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
	key := h.Keys.Signing.Public().(ed25519.PublicKey)
	marks, err := a.Marks(ctx, key)
	if err != nil {
		return found(Failure, "let the validator list the archive", "%v", err)
	}
	packs, err := a.Vouched(ctx, 0, []ed25519.PublicKey{key}, 1)
	for _, i := range rand.Perm(len(packs))[:min(len(packs), sampledPacks)] {
		if err == nil {
			err = a.Sample(ctx, packs[i])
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
	for after := range marks {
		if after >= last {
			return found(Warning, "remove that mark if it is there, and restart the validator, which writes it again", "its mark for the pack after block %d is missing or damaged", last)
		}
	}
	return found(OK, "", "%d packs of %.1f MB in all, up to block %d; a write and a read take %s", len(packs), size/1e6, last, took)
}
