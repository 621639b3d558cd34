// Package wrecker makes a validator attack the log and its peers. It is for
// tests and the lab: nothing in a validator imports it.
//
// A wrecker runs beside an ordinary node with the same key, and opens links of
// its own. It knows the log as any attacker could, by the bytes on its links.
// Junk gets it banned, so it sends junk to half of its victims. The others get
// only what is well formed: two blocks and two votes for one step, blocks that are
// dated in the year 9999 or are costly to decode, and many useless requests.
package wrecker

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/order/mesh"
)

const (
	maxVictims = 12
	redial     = 500 * time.Millisecond
	beat       = 100 * time.Millisecond
)

// A Wrecker attacks with one validator's key.
type Wrecker struct {
	// Begun says whether it is time to attack.
	Begun func() bool
	// Acts counts what it has sent that an honest validator would not.
	Acts *atomic.Int64

	cfg   order.Config
	mesh  *mesh.Mesh
	set   *types.ValidatorSet
	index int32 // the wrecker's own, in set

	victims sync.Map // a *peer for each member that gets no junk
}

// Start attacks until ctx ends. It changes cfg, with which the caller must then
// open the wrecker's own node.
func (w *Wrecker) Start(ctx context.Context, cfg *order.Config) (err error) {
	if w.mesh, err = mesh.Listen("127.0.0.1:0", cfg.Key); err != nil { // Nobody calls there.
		return err
	}
	context.AfterFunc(ctx, func() { w.mesh.Close() })
	var members []mesh.Member
	for number, member := range cfg.Members {
		members = append(members, mesh.Member{Number: number, Key: member.Key, Addr: member.Addr})
	}
	w.mesh.SetMembers(members)

	w.cfg = *cfg
	w.set = w.validators()
	w.index, _ = w.set.GetByAddress(w.address())
	cfg.Clock = absurdTime
	cfg.Gather = func(_ context.Context, height uint64) { w.takeTurn(ctx, int64(height)) } // just before the node's own proposal
	for i := range min(maxVictims, len(members)-1) {
		go w.hound(ctx, (cfg.Self+1+i)%len(members), i%2 == 1)
	}
	return nil
}

var endOfTime = time.Date(9999, 12, 31, 23, 59, 59, 999_999_999, time.UTC)

func absurdTime() time.Time {
	times := []time.Time{{}, time.Unix(0, 0), time.Now().AddDate(584, 0, 0), endOfTime}
	return times[rand.N(len(times))]
}

func (w *Wrecker) strike(victim *peer, messages ...message) {
	w.Acts.Add(1)
	victim.send(messages...)
}

// hound attacks one member, and calls it again whenever it hangs up.
func (w *Wrecker) hound(ctx context.Context, member int, withJunk bool) {
	for ; ctx.Err() == nil; time.Sleep(redial) {
		if !w.Begun() {
			continue
		}
		var height atomic.Int64 // where the victim last said that it was
		victim, err := w.call(ctx, member, func(m message) {
			var said cmtcons.Message
			if m.channel == consensus.StateChannel && said.Unmarshal(m.data) == nil && said.GetNewRoundStep() != nil {
				height.Store(said.GetNewRoundStep().Height)
			}
		})
		if err != nil {
			continue
		}
		if !withJunk {
			w.victims.Store(member, victim)
		}
		for ; victim.link.Context().Err() == nil; time.Sleep(beat) {
			w.attack(victim, height.Load(), withJunk)
		}
	}
}

func (w *Wrecker) attack(victim *peer, height int64, withJunk bool) {
	switch {
	case height == 0:
	case !withJunk:
		w.strike(victim, append(w.doubleVotes(height), useless(height)...)...)
	case rand.N(4) == 0:
		w.breakFrames(victim.link.Context(), victim.link.Member)
	default:
		w.strike(victim, w.junk(height)...)
	}
}
