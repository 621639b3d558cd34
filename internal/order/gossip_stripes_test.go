package order

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
	"github.com/tallyhall/tallyhall/internal/order/mesh"
)

// fakePeers links a node to peers at the first height, whose frames the test must fetch.
func fakePeers(node *Comet, count int) (peers []*peer) {
	node.gossip.mu.Lock()
	defer node.gossip.mu.Unlock()
	for range count {
		peers = append(peers, &peer{link: &mesh.Link{}, at: position{height: 1}})
	}
	node.gossip.peers = append(node.gossip.peers, peers...)
	return peers
}

// sentTo returns the parts that a node now sends a peer, pulls from it, and offers it.
func sentTo(node *Comet, p *peer) map[kind]stripe {
	sent := map[kind]stripe{}
	frames, _ := node.gossip.outgoing(p)
	for _, f := range frames {
		switch k := frame(f).kind(); k {
		case kindPart:
			part, _, _ := decodePart(f)
			sent[k] = sent[k].with(onePart(part.Index))
		case kindPull, kindSupply:
			sent[k] = sent[k].with(stripeIn(f))
		default:
		}
	}
	return sent
}

func (s script) from(p *peer, k kind, body []byte) {
	_, err := s.victim.gossip.receive(p, newFrame(k, position{height: 1}, body))
	s.must(err)
}

func TestAProposerSendsEachPartToOnePeer(t *testing.T) {
	virtual.Parallel(t, testAProposerSendsEachPartToOnePeer)
}

func testAProposerSendsEachPartToOnePeer(t *testing.T) {
	c := newCluster(t, 4)
	first := newRoster(c.configs[0]).proposer(0)
	ready := make(chan struct{})
	c.configs[first].Select = func([][]byte) [][]byte { <-ready; return [][]byte{make([]byte, 1e6)} }
	c.start(first)
	node := c.nodes[first]
	peers := fakePeers(node, 6)
	node.signer.clearAbove(0)
	close(ready)
	c.await("its block", func() bool { return node.consensus.GetRoundState().ProposalBlock != nil })
	var all stripe
	for _, p := range peers {
		sent := sentTo(node, p)
		if parts := sent[kindPart]; parts.empty() || parts.without(all) != parts || sent[kindSupply] != parts {
			t.Errorf("after %08b, a peer is sent %08b and offered %08b", all, parts, sent[kindSupply])
		}
		all = all.with(sent[kindPart])
	}
	if all != firstParts(16) {
		t.Errorf("together they are sent %08b", all)
	}
}

func TestAPartIsPulledOncePassedOnAtOnceAndSoughtElsewhereIfWithheld(t *testing.T) {
	virtual.Parallel(t, testAPartIsPulledOncePassedOnAtOnceAndSoughtElsewhereIfWithheld)
}

func testAPartIsPulledOncePassedOnAtOnceAndSoughtElsewhereIfWithheld(t *testing.T) {
	s := script{newLiar(t, func(cfg *Config) { cfg.Pace = patience })}
	peers := fakePeers(s.victim, 3)
	honest, withholder, child := peers[0], peers[1], peers[2]
	parts, id := s.makeBlock(strings.Repeat("x", 100<<10))
	part := func(i int) []byte { message, _ := parts.GetPart(i).ToProto(); return encode(message) }
	first, second, both := onePart(0), onePart(1), firstParts(2)
	s.victim.progress.mu.Lock()
	s.victim.progress.now.proposeLimit = 100 * patience // so that no pause ends by itself
	s.victim.progress.mu.Unlock()

	s.from(honest, kindProposal, s.proposal(id))
	s.from(honest, kindSupply, first[:])
	s.from(withholder, kindSupply, both[:])
	if a, b := sentTo(s.victim, honest)[kindPull], sentTo(s.victim, withholder)[kindPull]; a != first || b != second {
		t.Errorf("it pulls %08b and %08b", a, b)
	}
	if offered := sentTo(s.victim, child)[kindSupply]; offered != both {
		t.Errorf("ahead of the data, it offers %08b", offered)
	}

	s.from(child, kindPull, both[:])
	s.from(honest, kindPart, part(0))
	if sent := sentTo(s.victim, child)[kindPart]; sent != first {
		t.Errorf("with one part of two, it passes on %08b", sent)
	}

	s.victim.progress.mu.Lock()
	s.victim.progress.now.proposeLimit = 0
	s.victim.progress.mu.Unlock()
	s.from(honest, kindWhole, nil)
	if pulled := sentTo(s.victim, honest)[kindPull]; pulled != second {
		t.Errorf("after a pause it pulls %08b", pulled)
	}
	s.from(honest, kindPart, part(1))
	if sent := sentTo(s.victim, child)[kindPart]; sent != second {
		t.Errorf("then it passes on %08b", sent)
	}
	s.await("the block", func() bool { return s.victim.consensus.GetRoundState().ProposalBlock.HashesTo(id.Hash) })
}

// Each of these decodes to the same entries, and so has the same hash.
func TestEntriesHaveOneEncoding(t *testing.T) {
	virtual.Parallel(t, testEntriesHaveOneEncoding)
}

func testEntriesHaveOneEncoding(t *testing.T) {
	l := newLiar(t)
	parts, _ := l.makeBlock("entry")
	raw := appendParts(nil, parts)
	field := func(number protowire.Number, value []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), value)
	}
	longLength := func(f []byte) []byte { return slices.Concat([]byte{f[0], f[1] | 0x80, 0}, f[2:]) }
	longTag := func(f []byte) []byte { return slices.Concat([]byte{f[0] | 0x80, 0}, f[1:]) }
	stamp, entry := field(1, l.stamp), field(1, entryTx([]byte("entry")))
	plain := field(2, slices.Concat(stamp, entry))
	if !bytes.Contains(raw, plain) || l.victim.gossip.decodeProposed(1, raw) == nil {
		t.Fatal("the plain encoding is refused")
	}
	for name, data := range map[string][]byte{
		"a long length for all":   longLength(plain),
		"a long tag for all":      longTag(plain),
		"a long length for one":   field(2, slices.Concat(stamp, longLength(entry))),
		"a long tag for one":      field(2, slices.Concat(stamp, longTag(entry))),
		"an unknown field":        field(2, slices.Concat(stamp, entry, field(9, nil))),
		"two lists":               slices.Concat(field(2, stamp), field(2, entry)),
		"an empty list before it": slices.Concat(field(2, nil), plain),
		"an empty list after it":  slices.Concat(plain, field(2, nil)),
	} {
		var block cmtproto.Block
		other := bytes.Replace(raw, plain, data, 1)
		if err := block.Unmarshal(other); err != nil || !bytes.Equal(encode(&block), raw) {
			t.Errorf("%s is not the same block: %v", name, err)
		}
		if l.victim.gossip.decodeProposed(1, other) != nil {
			t.Errorf("%s passes", name)
		}
	}
}
