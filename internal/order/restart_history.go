package order

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cometbft/cometbft/types"
)

// ErrGivenUp means that a block or an epoch is of a history that a recovery has given up.
var ErrGivenUp = errors.New("it is of a history that a recovery has given up")

// recoveries are those that have made a history, oldest first. Each goes on from a
// higher block than the one before, since otherwise it would have given that up too.
//
// After a recovery the log goes over the same heights again, and a liar may have
// kept all that was signed at them. So every header lists the recoveries below it.
// A vote for a block thus names its history, and any decided header proves its
// recoveries to a node that took no part. Endorsements could not: operators may
// endorse a plan, and then go on by another.
type recoveries []Recovery

// then returns the history that another recovery makes of this one.
func (all recoveries) then(r Recovery) recoveries { return append(all.below(r.Height), r) }

// orLater returns whichever history was recovered last. The two are never merged: a recovery
// gives up every earlier one that it does not come after, even if its operators had forgotten that.
func (all recoveries) orLater(others recoveries) recoveries {
	if ours, theirs := all.last(), others.last(); cmp.Or(theirs.Time.Compare(ours.Time), cmp.Compare(theirs.Height, ours.Height)) > 0 {
		return others
	}
	return all
}

// told returns what is known once a decided header has been seen. The header also
// says which were planned: a release that knew no such thing may have rewritten the sign state.
func (all recoveries) told(listed recoveries) recoveries {
	all = slices.Clone(all.orLater(listed))
	for _, r := range listed {
		if i := slices.IndexFunc(all, r.is); i >= 0 {
			all[i].Planned = r.Planned
		}
	}
	return all
}

func (all recoveries) last() (r Recovery) {
	if len(all) > 0 {
		r = all[len(all)-1]
	}
	return r
}

// parting returns the height of the last block that two histories share.
func (all recoveries) parting(others recoveries) int64 {
	height := int64(math.MaxInt64)
	for _, r := range slices.Concat(all, others) {
		if all.has(r) != others.has(r) {
			height = min(height, r.Height)
		}
	}
	return height
}

// below returns those that a block at a height comes after.
func (all recoveries) below(height int64) recoveries {
	for len(all) > 0 && all[len(all)-1].Height >= height {
		all = all[:len(all)-1]
	}
	return slices.Clip(all)
}

func (all recoveries) has(r Recovery) bool { return slices.ContainsFunc(all, r.is) }

func (all recoveries) equal(others recoveries) bool {
	return slices.EqualFunc(all, others, Recovery.is)
}

func (r Recovery) is(other Recovery) bool {
	return r.Height == other.Height && r.Time.Equal(other.Time)
}

// void reports whether a vote is from a history that was given up. It can decide
// no block of this one, but would take the place of its signer's true vote.
func (all recoveries) void(height int64, signed time.Time) bool {
	return slices.ContainsFunc(all, func(r Recovery) bool { return height > r.Height && signed.Before(r.Time) })
}

// A listed recovery is a tag, a height and a time. Its length does not divide a
// digest's, so a list can be told from the digest of epochs before it.
const listedBytes = 1 + 8 + 8

const plannedTag = 'p'

func (r Recovery) tag() byte {
	if r.Planned {
		return plannedTag
	}
	return 'r'
}

func (all recoveries) list() (listed []byte) {
	for _, r := range all {
		listed = binary.BigEndian.AppendUint64(append(listed, r.tag()), uint64(r.Height))
		listed = binary.BigEndian.AppendUint64(listed, uint64(r.Time.UnixNano()))
	}
	return listed
}

// listedIn returns the recoveries that a header lists.
func listedIn(h *types.Header) recoveries {
	if len(h.AppHash)%listedBytes == 0 {
		return parseRecoveries(h.AppHash)
	}
	return parseRecoveries(h.AppHash[min(sha256.Size, len(h.AppHash)):])
}

func parseRecoveries(listed []byte) (all recoveries) {
	for ; len(listed) >= listedBytes; listed = listed[listedBytes:] {
		height, when := binary.BigEndian.Uint64(listed[1:]), binary.BigEndian.Uint64(listed[9:])
		all = append(all, Recovery{Height: int64(height), Time: time.Unix(0, int64(when)).UTC(), Planned: listed[0] == plannedTag})
	}
	return all
}

// recoveries returns all that this node knows of, whether or not its blocks have reached them.
func (c *chain) recoveries() recoveries { return *c.recovered.Load() }

// past returns what a header at a height must say of the history before it: the
// digest of the epochs decided, and the recoveries.
func (c *chain) past(height int64) []byte {
	return slices.Concat(c.after(height-1).digest, c.history(height))
}

// history returns the [Block.History] of a height.
func (c *chain) history(height int64) []byte { return c.recoveries().below(height).list() }

// checkPast refuses a header whose epochs are not those that this node knows, or
// that leaves out a recovery. It may list more than this node knows of.
func (c *chain) checkPast(h *types.Header) error {
	listed := listedIn(h)
	if !c.recoveries().orLater(listed).below(h.Height).equal(listed) {
		return ErrGivenUp
	}
	if !bytes.Equal(h.AppHash, slices.Concat(c.after(h.Height-1).digest, listed.list())) {
		return errUnknownEpoch
	}
	return nil
}

// recall adds the recoveries of a header from this node's own disk.
func (c *chain) recall(h *types.Header) { c.recovered.Store(new(c.recoveries().told(listedIn(h)))) }

// heed adds the recoveries of a header that was vouched for. It gives [ErrGivenUp]
// if this node has followed a history that one of them gave up.
func (c *chain) heed(h *types.Header) (err error) {
	c.heeding.Lock()
	defer c.heeding.Unlock()
	known := c.recoveries()
	all := known.told(listedIn(h))
	c.recovered.Store(&all)
	if all.equal(known) {
		return nil
	}
	err = all.keeps(known, max(c.disk.height(), c.latest().first-epochDelay))
	c.onRecovery(err)
	return err
}

// keeps gives [ErrGivenUp] unless this history has all of another's blocks, up to a height.
func (all recoveries) keeps(others recoveries, followed int64) error {
	if shared := all.parting(others); followed > shared {
		return fmt.Errorf("this node has the log up to block %d, and after block %d %w", followed, shared, ErrGivenUp)
	}
	return nil
}

// heed checks a header from a peer, and learns its recoveries.
func (c *Comet) heed(h *types.SignedHeader) error {
	if err := c.chain.vouch(h); err != nil {
		return err
	}
	return c.chain.heed(h.Header)
}

// Recoveries returns those that this node knows of, oldest first.
func (c *Comet) Recoveries() []Recovery { return c.chain.recoveries() }

// Recovered returns the height of the block from which the latest recovery went on, or 0.
func (c *Comet) Recovered() uint64 {
	all := c.chain.recoveries()
	if len(all) == 0 {
		return 0
	}
	return uint64(all[len(all)-1].Height)
}

// RecoveryBefore returns the time of the last recovery that a block at this height comes after, or zero.
func (c *Comet) RecoveryBefore(height uint64) time.Time {
	return c.chain.recoveries().below(int64(height)).last().Time
}

// Recovered returns the time of the last recovery before the block that was not planned, or zero.
func (b Block) Recovered() time.Time {
	return parseRecoveries([]byte(b.History)).lastUnplanned()
}

// LastRecovery returns the time of the last recovery that was not planned, or zero.
func (c *Comet) LastRecovery() time.Time { return c.chain.recoveries().lastUnplanned() }

func (rs recoveries) lastUnplanned() time.Time {
	return slices.DeleteFunc(slices.Clone(rs), func(r Recovery) bool { return r.Planned }).last().Time
}

// onRecovery acts on one that this node took no part in, or had forgotten.
func (c *Comet) onRecovery(givenUp error) {
	c.signer.onRecovery(c.chain.recoveries())
	if givenUp != nil {
		c.fail(givenUp)
	}
}
