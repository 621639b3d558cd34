package order

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

// A past is a stopped log with two changes, neither of which touched a key.
type past struct {
	*cluster
	handovers [][]byte
	anchors   [][]byte // by height
	epochs    []Epoch
}

func newPast(t testing.TB) past {
	p := past{cluster: newCluster(t, 4).run(), anchors: [][]byte{nil}}
	for epoch := range 2 {
		p.cross(0, p.decree(epoch+1, p.all()...))
		data, _ := p.nodes[0].disk.handover(int64(epoch + 1))
		p.handovers = append(p.handovers, data)
	}
	for height := range p.nodes[0].Head() {
		anchor, _ := p.nodes[0].Anchor(height + 1)
		p.anchors = append(p.anchors, anchor)
	}
	p.epochs = p.nodes[0].Epochs()
	p.stop(p.all()...)
	return p
}

// learner starts a node that knows only the genesis, and has nobody to ask.
func (p past) learner() *inquiries {
	p.wipe(0)
	p.start(0)
	return newInquiries(p.nodes[0])
}

func handoverFrame(data []byte) frame { return newFrame(kindHandover, position{}, data) }

func TestOnlyATrueHandoverIsLearnedAndOnlyInItsTurn(t *testing.T) {
	virtual.Parallel(t, testOnlyATrueHandoverIsLearnedAndOnlyInItsTurn)
}

func testOnlyATrueHandoverIsLearnedAndOnlyInItsTurn(t *testing.T) {
	p := newPast(t)
	q := p.learner()
	forge := func(spoil func(*handover)) []byte {
		h, _ := decodeHandover(p.handovers[0])
		spoil(&h)
		return h.encode()
	}
	rival := types.Txs{append([]byte{tagChange}, p.decree(1, 0)...)}
	for name, lie := range map[string][]byte{
		"nothing":                    nil,
		"an epoch skipped":           p.handovers[1],
		"a rival under the header":   forge(func(h *handover) { h.change.Data = rival[0] }),
		"a rival with its own proof": forge(func(h *handover) { h.change = rival.Proof(0) }),
		"a rival with its own header": forge(func(h *handover) {
			h.change, h.header.DataHash = rival.Proof(0), rival.Hash()
			h.header.Commit.BlockID.Hash = h.header.Hash()
		}),
		"another height": forge(func(h *handover) { h.header.Height++; h.header.Commit.Height++ }),
		"no supermajority": forge(func(h *handover) {
			copy(h.header.Commit.Signatures, []types.CommitSig{types.NewCommitSigAbsent(), types.NewCommitSigAbsent()})
		}),
	} {
		if q.hear(handoverFrame(lie), 1) == nil || len(q.Epochs()) > 1 || q.Err() != nil {
			t.Fatalf("%s passed, or stopped the node: %v", name, q.Err())
		}
	}
	if err := q.hear(handoverFrame(p.handovers[0]), 1); err != nil {
		t.Fatal(err)
	}
	if q.hear(handoverFrame(p.handovers[0]), 2) == nil {
		t.Error("a replay passed for the next epoch")
	}
	if err := q.hear(handoverFrame(p.handovers[1]), 2); err != nil {
		t.Fatal(err)
	}
	p.cutPower(0)
	p.start(0)
	if got := p.nodes[0].Epochs(); !slices.EqualFunc(got, p.epochs, func(a, b Epoch) bool {
		return a.First == b.First && bytes.Equal(a.Document, b.Document)
	}) {
		t.Errorf("after a power loss it knows %+v", got)
	}
}

// The keys are the same throughout, so every commit passes under every roster.
func TestAnAnchorPassesOnlyOnceItsEpochsAreKnown(t *testing.T) {
	virtual.Parallel(t, testAnAnchorPassesOnlyOnceItsEpochsAreKnown)
}

func testAnAnchorPassesOnlyOnceItsEpochsAreKnown(t *testing.T) {
	p := newPast(t)
	q := p.learner()
	for known := range 3 {
		for height := uint64(1); height < uint64(len(p.anchors)); height++ {
			err := q.CheckAnchor(height, p.anchors[height])
			if beyond := known < 2 && height+epochDelay >= p.epochs[known+1].First; beyond != errors.Is(err, errUnknownEpoch) || !beyond && err != nil {
				t.Errorf("knowing %d epochs, height %d: %v", known, height, err)
			}
		}
		if known < 2 {
			_ = q.hear(handoverFrame(p.handovers[known]), int64(known+1))
		}
	}
}

func TestALogResumesFromEveryBlockAroundABoundary(t *testing.T) {
	virtual.Parallel(t, testALogResumesFromEveryBlockAroundABoundary)
}

func testALogResumesFromEveryBlockAroundABoundary(t *testing.T) {
	p := newPast(t)
	for height := p.epochs[1].First - 3; height < uint64(len(p.anchors))-1; height++ {
		if height == 0 {
			continue
		}
		q := p.learner()
		for i, data := range p.handovers {
			_ = q.hear(handoverFrame(data), int64(i+1))
		}
		p.stop(0)
		if err := join(p.configs[0], p.disks[0], int64(height), p.anchors[height]); err != nil {
			t.Fatal(err)
		}
		p.start(0)
		node := p.nodes[0]
		if _, err := node.gossip.ingest(newFrame(kindDecided, position{height: int64(height + 1)}, p.anchors[height+1])); err != nil {
			t.Fatalf("from height %d: %v", height, err)
		}
		p.block(0, height+1)
	}
}

func TestABlockHoldsOneChangeAndNoneWhileOneWaitsToBegin(t *testing.T) {
	virtual.Parallel(t, testABlockHoldsOneChangeAndNoneWhileOneWaitsToBegin)
}

func testABlockHoldsOneChangeAndNoneWhileOneWaitsToBegin(t *testing.T) {
	p := newPast(t)
	q := p.learner()
	change := func(epoch int) []byte { return append([]byte{tagChange}, p.decree(epoch, 0, 1, 2)...) }
	first := int64(p.epochs[1].First)
	if q.allowsChanges(1, [][]byte{change(1), change(1)}) || !q.allowsChanges(1, [][]byte{change(1)}) {
		t.Error("a block may hold two changes, or not even one")
	}
	_ = q.hear(handoverFrame(p.handovers[0]), 1)
	if q.allowsChanges(first-1, [][]byte{change(1)}) || q.allowsChanges(first-1, [][]byte{change(2)}) || !q.allowsChanges(first, [][]byte{change(2)}) {
		t.Error("the next change may come too early, or not at the boundary")
	}
}

func TestNumbersAndKeysAreNotUsedTwice(t *testing.T) {
	genesis := rosterByAddress(5, "test")
	m, fresh := genesis.members, rosterByAddress(1, "test").members[0]
	past := []*roster{genesis, genesis.next(1, nil, []Member{m[0], m[1], m[2], m[3], {}})}
	for name, members := range map[string][]Member{
		"nobody":            make([]Member, 5),
		"a shorter list":    m[:4],
		"a hole filled":     {m[0], m[1], m[2], m[3], fresh},
		"a key come back":   {m[0], m[1], m[2], m[3], {}, m[4]},
		"keys swapped":      {m[1], m[0], m[2], m[3], {}},
		"one key twice":     {m[0], m[1], m[2], fresh, {}, fresh},
		"a key that is cut": {m[0], m[1], m[2], {Key: fresh.Key[:8]}, {}},
	} {
		if checkMembers(members, past) == nil {
			t.Errorf("%s passed", name)
		}
	}
}

func TestTheShuffleOutlastsAChange(t *testing.T) {
	genesis := rosterByAddress(40, "test")
	members := slices.Concat(genesis.members, rosterByAddress(3, "test").members)
	members[7], members[20] = Member{}, Member{}
	r := genesis.next(100, nil, members)
	set := r.validators(r.first)
	for turn := r.first - 1; turn < r.first+200; turn++ {
		if proposer := r.index[string(set.GetProposer().Address)]; proposer != r.proposer(turn) {
			t.Fatalf("turn %d: CometBFT picks %d, and the roster %d", turn, proposer, r.proposer(turn))
		}
		set.IncrementProposerPriority(1)
	}
	stayers := func(turns []int) []int {
		return slices.DeleteFunc(slices.Clone(turns), func(i int) bool { return !r.has(i) || !genesis.has(i) })
	}
	if !slices.Equal(stayers(r.turns), stayers(genesis.turns)) || r.supermajority() != 28 {
		t.Errorf("the order went from %v to %v", genesis.turns, r.turns)
	}
}

// FuzzEpochs plays whoever answers an inquiry.
func FuzzEpochs(f *testing.F) {
	p := newPast(f)
	h, _ := decodeHandover(p.handovers[1])
	f.Add(byte(kindHandover), p.handovers[0])
	f.Add(byte(kindHandover), p.handovers[1])
	f.Add(byte(kindNewest), encode(h.header.ToProto()))
	f.Add(byte(kindNewest), encode(&cmtproto.SignedHeader{}))
	stranger := p.recruit(4) // Only one who is no member reads the newest header.
	p.start(stranger)
	q := newInquiries(p.nodes[stranger])
	f.Fuzz(func(t *testing.T, k byte, body []byte) {
		_ = q.hear(newFrame(kind(k), position{}, body), q.chain.latest().epoch+1)
		for i, e := range q.Epochs() {
			if e.First != p.epochs[i].First || !bytes.Equal(e.Document, p.epochs[i].Document) || q.Err() != nil {
				t.Fatalf("it learned %+v: %v", e, q.Err())
			}
		}
	})
}
