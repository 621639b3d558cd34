package upgrade

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
	"github.com/tallyhall/tallyhall/internal/store"
	"github.com/tallyhall/tallyhall/internal/upgrade/legacy"
)

// A stop is quiet if the checkpoint is the whole state, and every seal that the old rules called for is stored. The
// upgrade's seal links to the last of those. Were there a later one, even of a refusal alone, the two would prove a fork.

// checkOwnLog copies the log to where cfg has it, and returns its blocks after the checkpoint, unless they show that the stop was not quiet.
func (old *source) checkOwnLog(work workingCopy, cfg order.Config) (order.Tail, error) {
	if err := copyTree(work.home.LogDir(), cfg.Dir); err != nil {
		return nil, err
	}
	checkpoint := old.Head.Now.Height
	tail, err := order.TailOf(cfg, checkpoint+1)
	if err != nil {
		return nil, err
	}
	return tail, old.checkQuiet(work.home, cfg, checkpoint+uint64(len(tail)), []order.Tail{tail})
}

// checkQuiet refuses a stop at a height if it was not quiet, and notes the requests that were refused until then.
func (old *source) checkQuiet(h *home.Home, cfg order.Config, height uint64, tails []order.Tail) error {
	if old.format >= legacy.Format7 && !old.isClosed() {
		return fmt.Errorf("%w: at its checkpoint of block %d, the network was not closed", ErrNotQuiet, old.Head.Now.Height)
	}
	documents, err := order.Documents(cfg)
	if err != nil {
		return err
	} else if uint64(len(documents)) != old.epoch.Number {
		return old.notQuiet("a change of the network was decided")
	}
	stored, err := old.storedAfter()
	if err != nil {
		return err
	}
	after := aftermath{source: old, network: h.Network, signers: map[uint64]validators{}, carriers: validators{}}
	old.untaken = nil
	if err := order.ReadClosed(cfg, old.Head.Now.Height+1, height, tails, after.read); err != nil {
		return err
	}
	// Format 1 acted on a block before that was on the disk, but never before its vote for it was.
	if signed, isOld := oldMark(h); stored == "" && isOld && signed.Locked && uint64(signed.Last.Height) > height {
		if found, err := order.ReadLocked(cfg, signed.Votes, after.read); !found {
			return cmp.Or(err, old.notQuiet(fmt.Sprintf("this node voted for block %d, which may have been decided and then lost", signed.Last.Height)))
		}
	}
	what := cmp.Or(stored, after.unstored())
	if what == "" {
		return nil
	}
	if len(after.carriers) > 0 {
		what += fmt.Sprintf("; validators %v carried requests, so their APIs may have been open", slices.Sorted(maps.Keys(after.carriers)))
	}
	return old.notQuiet(what)
}

func (old *source) notQuiet(what string) error {
	return fmt.Errorf("%w: after its checkpoint of block %d, %s", ErrNotQuiet, old.Head.Now.Height, what)
}

// storedAfter names the first thing that the node has stored since the checkpoint, and that a client could have seen.
// A seal that only drew a hearing or called the roll covers nothing, and does no harm once it is complete.
func (old *source) storedAfter() (what string, _ error) {
	always := 2 // the link and the total
	if old.format >= legacy.Format5 {
		always++ // and the tree of open questions
	}
	err := old.store.Notices(old.Head.Ended, old.Head.Now.Height+1, func(n store.Notices) bool {
		what = fmt.Sprintf("a question took a step in block %d", n.Height)
		return false
	})
	if err != nil || what != "" {
		return what, err
	}
	for height := old.Head.Now.Height; height < old.link.Height; {
		next, nextErr := old.store.NextSealed(height + 1)
		level, levelErr := old.store.Level(next)
		if err := cmp.Or(nextErr, levelErr); err != nil {
			return "", err
		}
		height = next
		covered := len(level.Leaves) - always
		if height == old.vouched {
			covered--
		}
		if covered > 0 {
			return fmt.Sprintf("block %d brought a request, a result or another checkpoint", height), nil
		}
	}
	last, err := old.store.LastApplied()
	if last > old.link.Height {
		what = unstoredSeal(last)
	}
	return what, err
}

func unstoredSeal(height uint64) string {
	return fmt.Sprintf("block %d called for a seal, which this node has not stored", height)
}

type validators map[record.Validator]bool

// An aftermath is what the log has after the checkpoint. A node that is killed loses what it had lately
// stored. But nothing is acknowledged or final without a seal, and the shares of every seal are on the log.
// That holds up to format 6. Format 7 also serves seals that were flooded ahead of the log. So its network must
// have been closed, where only a vote can end a claim, and no vote may have come for one since the last seal.
type aftermath struct {
	*source
	network  record.Network
	signers  map[uint64]validators // by height, from the last stored seal on
	carriers validators            // of what clients sent
	asked    uint64                // the last block with any such thing, or with such a vote
}

func (a *aftermath) read(b order.Block) {
	keys := a.epoch.Keys()
	for _, entry := range b.Entries {
		e := legacy.ReadEntry(a.format, entry, a.network.In(b.History), keys)
		if !a.isClosed() {
			a.noteUntaken(e.Requests)
		}
		if a.callsForSeal(e) {
			a.carriers[e.From], a.asked = true, b.Height
		}
		if e.Votes && a.IsHearing {
			a.asked = b.Height
		}
		for _, height := range e.Heights {
			if height < a.link.Height || height >= b.Height {
				continue
			}
			if a.signers[height] == nil {
				a.signers[height] = validators{}
			}
			a.signers[height][e.From] = true
		}
	}
}

// callsForSeal reports whether an entry has anything that a client sent. A closed network passes over all but each validator's first vote to open it.
func (old *source) callsForSeal(e legacy.Entry) bool {
	if !old.isClosed() {
		return e.Reads || slices.ContainsFunc(e.Requests, func(r record.Request) bool { return r.Until != 0 })
	}
	vote := record.OrderBody{Validator: e.From, Action: record.Reopen, Target: record.WholeNetwork, Serial: old.Head.Closures}
	isVote := func(r record.Request) bool {
		return r.Kind == record.Order && bytes.Equal(r.Body, vote.Encode()) && r.Check() == nil
	}
	return slices.ContainsFunc(e.Requests, isVote) && !slices.Contains(old.Votes, vote)
}

// unstored names the first thing by which the log and the store differ.
func (a *aftermath) unstored() string {
	for _, height := range slices.Sorted(maps.Keys(a.signers)) {
		if height > a.link.Height && len(a.signers[height]) > ballot.Liars(a.epoch.Size()) {
			return unstoredSeal(height)
		}
	}
	if a.format >= legacy.Format5 && a.asked > a.link.Height { // Rules from 3 on seal refusals and reads, and the shares may have left.
		return unstoredSeal(a.asked)
	}
	if len(a.signers[a.link.Height]) < seal.Threshold(a.epoch.Size()) {
		return "this node's log does not reach its last seal"
	}
	return ""
}

// noteUntaken takes requests from after the checkpoint. In a quiet stop none changed anything, and the checkpoint lacks their refusals.
func (old *source) noteUntaken(requests []record.Request) {
	for _, r := range requests {
		if r.Until != 0 && r.Check() == nil {
			old.untaken = append(old.untaken, r)
		}
	}
}
