package order

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

// A withholder signs for one faulty validator, with that validator's key alone. At the height of a
// change it prevotes like the others. It keeps its precommit for the block to itself, and sends one for nothing.
type withholder struct {
	*signer
	node *Comet

	mu    sync.Mutex
	block *types.Block
	kept  *cmtproto.Vote
}

func (w *withholder) SignVote(chainID string, v *cmtproto.Vote) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	signed := func(v cmtproto.Vote) *cmtproto.Vote {
		v.Signature = ed25519.Sign(w.cfg.Key, types.VoteSignBytes(chainID, &v))
		return &v
	}
	for _, b := range (&app{Comet: w.node}).heldBlocks() {
		if w.block == nil && v.Type == cmtproto.PrecommitType && b.HashesTo(v.BlockID.Hash) && slices.ContainsFunc(b.Txs, func(tx types.Tx) bool { return isChange(tx) }) {
			w.block, w.kept = b, signed(*v)
		}
	}
	switch {
	case w.block == nil:
		return w.signer.SignVote(chainID, v)
	case v.Type == cmtproto.PrevoteType:
		v.Signature = signed(*v).Signature
		return nil
	default:
		nothing := *v
		nothing.BlockID = cmtproto.BlockID{}
		go w.node.cast([]*cmtproto.Vote{signed(nothing)})
	}
	return errors.New("withheld")
}

// handover adds the precommit that was kept to the two honest ones, once it has heard those.
func (w *withholder) handover() (_ handover, ok bool) {
	w.mu.Lock()
	block, kept := w.block, w.kept
	w.mu.Unlock()
	if block == nil {
		return handover{}, false
	}
	own, _ := types.VoteFromProto(kept)
	set := types.NewVoteSet(w.node.chain.id, kept.Height, kept.Round, cmtproto.PrecommitType, w.node.chain.at(kept.Height).set)
	set.AddVote(own)
	heard := w.node.consensus.GetRoundState().Votes.Precommits(kept.Round)
	for i := range int32(heard.Size()) {
		if v := heard.GetByIndex(i); v != nil && v.BlockID.Equals(own.BlockID) {
			set.AddVote(v)
		}
	}
	if !set.HasTwoThirdsMajority() {
		return handover{}, false
	}
	return handoverOf(block, set.MakeExtendedCommit(types.ABCIParams{}).ToCommit())
}

// strandAChange has validator 3 restart, in the ordinary way, across a change that the faulty
// validator 0 hands in. If it tells, validator 0 answers one inquiry with the handover that only it can make.
func strandAChange(t *testing.T, tell bool) *cluster {
	c := newCluster(t, 4).run()
	c.stop(3)
	liar := c.nodes[0]
	c.unwatchVotes(liar) // It signs twice, and now hears of that.
	w := &withholder{signer: liar.signer, node: liar}
	liar.consensus.SetPrivValidator(w)
	if err := liar.Change(c.decree(1, c.all()...)); err != nil {
		t.Fatal(err)
	}
	var h handover
	c.await("the two honest precommits", func() (ok bool) { h, ok = w.handover(); return ok })
	liar.chain.growing.Lock() // so that the honest code in its own node makes no use of the handover
	if tell {
		if err := newInquiries(c.nodes[1]).hear(handoverFrame(h.encode()), 1); err != nil {
			t.Error(err)
		}
	}
	c.start(3)
	time.Sleep(5 * time.Second) // in which the rounds come and go, and the others ask validator 1
	liar.fail(ErrClosed)
	liar.chain.growing.Unlock()
	c.stop(0)
	return c
}

func (c *cluster) goesOn(nodes ...int) bool {
	head := c.nodes[nodes[0]].Head()
	for deadline := time.Now().Add(40 * time.Second); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if c.nodes[nodes[0]].Head() > head+epochDelay {
			return true
		}
	}
	return false
}

// Three honest validators of four are running and connected, with all of their data. One of them has had a plain restart.
func TestAHandoverWithoutItsBlockDoesNotHaltTheLog(t *testing.T) {
	t.Parallel()
	for name, tell := range map[string]bool{"control": false, "the liar shows the handover": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := strandAChange(t, tell)
			if c.goesOn(1, 2, 3) {
				return
			}
			t.Errorf("no block for 40 s:\n%s", c)
			c.stop(1, 2, 3)
			c.start(1, 2, 3)
			if c.goesOn(1, 2, 3) {
				return
			}
			t.Errorf("nor after restarting all three:\n%s", c)
			holdings, r := c.survey(1, 2, 3)
			c.recoverBy(r, holdings, 1, 2, 3)
		})
	}
}

// recoverBy is [cluster.recover], but reports each node that cannot start.
func (c *cluster) recoverBy(r Recovery, holdings []Holding, nodes ...int) {
	c.t.Helper()
	endorsements, err := c.endorse(r, holdings, nodes...)
	for _, i := range nodes {
		err = errors.Join(err, c.install(i, r, holdings, endorsements))
	}
	if err != nil {
		c.t.Fatal(err)
	}
	c.votes.Clear()
	for _, i := range nodes {
		if c.nodes[i], err = open(c.configs[i], c.disks[i]); err != nil {
			c.t.Errorf("the recovery succeeded, and node %d cannot start: %v", i, err)
		}
	}
}

// Every disk goes back to a backup from before a change, and the operators accept the loss. A handover is public, so
// anyone may have kept that of the change. A newcomer that never got a block has it, and puts it in its holding.
func TestARecoveryThatGivesUpAChangeLetsNodesStart(t *testing.T) {
	for name, shown := range map[string]bool{"control": false, "the handover is in one holding": true} {
		virtual.RunParallel(t, name, func(t *testing.T) {
			c := newCluster(t, 4).run()
			var backups []vfs.FS
			for _, i := range c.all() {
				backups = append(backups, c.image(i))
			}
			c.order(0, 1)
			c.cross(0, c.decree(1, c.all()...))
			kept, _ := c.nodes[0].disk.handover(1)
			for _, i := range c.all() {
				c.restore(i, backups[i])
			}
			holdings, r := c.survey(c.all()...)
			if shown {
				holdings = append(holdings, Holding{Member: 4, Handovers: [][]byte{kept}})
			}
			if c.recoverBy(r, holdings, c.all()...); !t.Failed() {
				c.order(c.all()...)
			}
		})
	}
}
