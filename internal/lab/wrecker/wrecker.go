// Package wrecker makes a validator attack the log and its peers. It is for
// tests and the lab: nothing in a validator imports it.
//
// A wrecker runs beside an ordinary node with the same key, and opens links of
// its own. It knows the log as any attacker could, by the bytes on its links.
// Junk gets it banned, so it sends junk to half of its victims. The others get
// only what is well formed: two blocks and two votes for one step, blocks dated
// in the year 9999, and as many useless requests as they will read.
package wrecker

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/types"

	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/order/mesh"
)

// The kinds of frame that a wrecker writes or reads.
const (
	kindStatus   = 1
	kindProposal = 2
	kindPart     = 3
	kindPull     = 4
	kindVote     = 5
	kindPolka    = 6
	kindWant     = 7
	kindDecided  = 8
	kindOffer    = 10
)

const (
	headerBytes = 1 + 8 + 4 // a kind, a height and a round
	largest     = 9 << 20

	maxVictims = 12
	redial     = 500 * time.Millisecond
	beat       = 100 * time.Millisecond
)

// A Wrecker attacks with one validator's key.
type Wrecker struct {
	cfg   order.Config
	mesh  *mesh.Mesh
	begun func() bool
	acts  atomic.Int64

	set   *types.ValidatorSet
	index int32 // the wrecker's own, in set

	mu      sync.Mutex
	victims map[int]*victim // those that are linked, and get no junk
}

type victim struct {
	link    *mesh.Link
	writing sync.Mutex
	height  atomic.Int64 // where it last said that it was
}

// Start attacks from when begun says so until ctx ends. It changes cfg, with
// which the caller must then open the wrecker's own node.
func Start(ctx context.Context, cfg *order.Config, begun func() bool) (*Wrecker, error) {
	m, err := mesh.Listen("127.0.0.1:0", cfg.Key) // Nobody calls there.
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { m.Close() })
	var members []mesh.Member
	for number, member := range cfg.Members {
		members = append(members, mesh.Member{Number: number, Key: member.Key, Addr: member.Addr})
	}
	m.SetMembers(members)

	w := &Wrecker{cfg: *cfg, mesh: m, begun: begun, victims: map[int]*victim{}}
	w.set = w.validators()
	w.index, _ = w.set.GetByAddress(w.address())
	cfg.Clock = absurdTime
	cfg.Gather = w.takeTurn // It is called just before the node's own proposal.
	for i := range min(maxVictims, len(members)-1) {
		go w.hound(ctx, (cfg.Self+1+i)%len(members), i%2 == 1)
	}
	return w, nil
}

// Acts counts what the wrecker has sent that an honest validator would not.
func (w *Wrecker) Acts() int64 { return w.acts.Load() }

var endOfTime = time.Date(9999, 12, 31, 23, 59, 59, 999_999_999, time.UTC)

func absurdTime() time.Time {
	times := []time.Time{{}, time.Unix(0, 0), time.Now().AddDate(584, 0, 0), endOfTime}
	return times[rand.N(len(times))]
}

func frame(kind byte, height int64, body []byte) []byte {
	f := binary.BigEndian.AppendUint64([]byte{kind}, uint64(height))
	return append(append(f, 0, 0, 0, 0), body...) // in round 0
}

func heightOf(f []byte) int64 { return int64(binary.BigEndian.Uint64(f[1:])) }

func (w *Wrecker) send(v *victim, frames ...[]byte) error {
	v.writing.Lock()
	defer v.writing.Unlock()
	w.acts.Add(1)
	return v.link.Write(frames...)
}

// hound attacks one member, and calls it again whenever it hangs up.
func (w *Wrecker) hound(ctx context.Context, member int, withJunk bool) {
	for ; ctx.Err() == nil; time.Sleep(redial) {
		if !w.begun() {
			continue
		}
		link, err := w.mesh.Dial(ctx, member, w.cfg.Service("gossip"))
		if err == nil {
			w.attack(&victim{link: link}, withJunk)
		}
	}
}

func (w *Wrecker) attack(v *victim, withJunk bool) {
	defer v.link.Close()
	go v.listen()
	if !withJunk {
		w.mu.Lock()
		w.victims[v.link.Member] = v
		w.mu.Unlock()
	}
	for {
		time.Sleep(beat)
		height := v.height.Load()
		frames := [][]byte{frame(kindStatus, height, []byte{1})}
		switch {
		case height == 0:
		case withJunk:
			go w.offerJunk(v.link.Context(), v.link.Member, height)
			frames = append(frames, w.junk(height)...)
		default:
			frames = append(append(frames, w.doubleVotes(height)...), useless(height)...)
		}
		if w.send(v, frames...) != nil {
			return
		}
	}
}

func (v *victim) listen() {
	defer v.link.Close()
	for {
		f, err := v.link.Read(largest, 0)
		if err != nil {
			return
		}
		if len(f) >= headerBytes && f[0] == kindStatus {
			v.height.Store(heightOf(f))
		}
	}
}
