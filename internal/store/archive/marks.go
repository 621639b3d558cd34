package archive

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhall/tallyhall/internal/record"
)

// A mark is a signature, and then the [Pack] that it is of.
const maxMarkBytes = 1 << 10

func marksOf(key ed25519.PublicKey) string { return fmt.Sprintf("marks/%x", []byte(key[:8])) }

func markName(key ed25519.PublicKey, after uint64) string {
	return fmt.Sprintf("%s/%012d", marksOf(key), after)
}

func (a *Archive) signed(pack []byte) []byte {
	digest := record.Hash("archived pack", a.network[:], pack)
	return digest[:]
}

// Mark leaves a validator's word that a pack has the true history.
func (a *Archive) Mark(ctx context.Context, key ed25519.PrivateKey, p *Pack) error {
	encoded := record.Encode(p)
	return a.putBytes(ctx, markName(key.Public().(ed25519.PublicKey), p.After), append(ed25519.Sign(key, a.signed(encoded)), encoded...))
}

// IsClosed is so of the files of an operator who lets no other read them. They count as none, and stop nobody.
func IsClosed(err error) bool { return errors.Is(err, fs.ErrPermission) }

// Marked returns the pack that follows a height, by the word of one key, or nil.
func (a *Archive) Marked(ctx context.Context, key ed25519.PublicKey, after uint64) (*Pack, error) {
	mark, err := a.get(ctx, markName(key, after), 0, maxMarkBytes)
	if IsLost(err) || IsClosed(err) {
		return nil, nil
	} else if err != nil || len(mark) < ed25519.SignatureSize {
		return nil, err
	}
	p, encoded := new(Pack), mark[ed25519.SignatureSize:]
	if !ed25519.Verify(key, a.signed(encoded), mark[:ed25519.SignatureSize]) || record.Decode(encoded, p) != nil || p.After != after || p.Last <= after {
		return nil, nil
	}
	return p, nil
}

// Marks returns the heights after which a key seems to have marked a pack.
func (a *Archive) Marks(ctx context.Context, key ed25519.PublicKey) (map[uint64]bool, error) {
	names, err := a.list(ctx, marksOf(key))
	if IsClosed(err) {
		return nil, nil
	}
	heights := map[uint64]bool{}
	for _, name := range names {
		if after, err := strconv.ParseUint(name, 10, 64); err == nil {
			heights[after] = true
		}
	}
	return heights, err
}

// Vouched returns the packs that follow a height with no gap, each marked by so many of these keys.
func (a *Archive) Vouched(ctx context.Context, after uint64, keys []ed25519.PublicKey, needed int) (chain []*Pack, _ error) {
	signers := map[uint64][]ed25519.PublicKey{}
	for _, key := range keys {
		heights, err := a.Marks(ctx, key)
		if err != nil {
			return nil, err
		}
		for height := range heights {
			if height >= after {
				signers[height] = append(signers[height], key)
			}
		}
	}
	var mu sync.Mutex
	packs := map[uint64]*Pack{}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(readers)
	for height, keys := range signers {
		reads.Go(func() error {
			p, err := a.agreed(ctx, height, keys, needed)
			mu.Lock()
			defer mu.Unlock()
			packs[height] = p
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	for p := packs[after]; p != nil; p = packs[p.Last] {
		chain = append(chain, p)
	}
	return chain, nil
}

func (a *Archive) agreed(ctx context.Context, after uint64, keys []ed25519.PublicKey, needed int) (*Pack, error) {
	marks := map[string]int{}
	for _, key := range keys {
		p, err := a.Marked(ctx, key, after)
		if err != nil {
			return nil, err
		} else if p == nil {
			continue
		}
		whole := string(record.Encode(p))
		marks[whole]++
		if marks[whole] >= needed {
			return p, nil
		}
	}
	return nil, nil
}
