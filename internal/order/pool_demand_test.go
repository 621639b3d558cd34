package order

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
	"github.com/tallyhall/tallyhall/internal/order/mesh"
)

// demandOf signs a demand with a member's key.
func (c *cluster) demandOf(member int, height int64, entry []byte) frame {
	tx := entryTx(entry)
	return demandFrame(newRoster(c.configs[member]), height, demandID{member, idOf(tx)}, c.configs[member].Key, tx)
}

func (c *Comet) hear(from int, f frame) (news bool, err error) {
	return c.gossip.receive(&peer{link: &mesh.Link{Member: from}}, f)
}

func padded(size int, name ...any) []byte { return fmt.Appendf(nil, "%-*s", size, fmt.Sprint(name...)) }

// perShare is how many of a flood's entries fill a share.
const perShare = 4

// pastCensors returns the height at which an appeal lands, if the first proposers leave it out, and take only a share of the others.
// It is demanded, after those, while too few nodes run to decide the first block. So nothing depends on how fast it spreads.
func pastCensors(t *testing.T, censors int, others ...[]byte) uint64 {
	c := newCluster(t, 7)
	turns := newRoster(c.configs[0]).turns
	for _, i := range turns[:censors] {
		turnsLeft := 2 // Only so many, since the honest may not be cleared to propose yet.
		c.configs[i].Select = func(entries [][]byte) [][]byte {
			if turnsLeft--; turnsLeft < 0 {
				return entries
			}
			return slices.DeleteFunc(entries[:min(len(entries), perShare)], func(e []byte) bool { return string(e) == "appeal" })
		}
	}
	late, early, carrier := turns[:3], turns[3:], turns[6]
	c.start(early...)
	for _, entry := range append(others, []byte("appeal")) {
		if err := c.nodes[carrier].Demand(entry); err != nil {
			t.Fatal(err)
		}
	}
	for _, i := range early {
		c.await("a demand to spread", func() bool { return len(c.nodes[i].gossip.demanded(2)) > 0 })
	}
	c.start(late...)
	return c.find(carrier, "appeal").Height
}

func TestNoRunOfCensorsPutsADemandOffByMoreThanABlock(t *testing.T) {
	virtual.Parallel(t, testNoRunOfCensorsPutsADemandOffByMoreThanABlock)
}

func testNoRunOfCensorsPutsADemandOffByMoreThanABlock(t *testing.T) {
	for _, censors := range []int{2, 6} {
		if height := pastCensors(t, censors); height > 2 {
			t.Errorf("%d censors kept it out until block %d", censors, height)
		}
	}
}

// The other side has sent the same node enough appeals to use its demands of five blocks. Only a run of censors can then put one off.
func TestAnAppealBehindAFloodLandsInTheFirstHonestBlock(t *testing.T) {
	virtual.Parallel(t, testAnAppealBehindAFloodLandsInTheFirstHonestBlock)
}

func testAnAppealBehindAFloodLandsInTheFirstHonestBlock(t *testing.T) {
	const censors = 2
	if height := pastCensors(t, censors, floodOfDemands(5)...); height > censors+1 {
		t.Errorf("%d censors kept it out until block %d", censors, height)
	}
}

// The flood lands by block 2, and the appeal is then demanded, however many censors follow.
func TestCensorsGainOnlyTheBlocksWhoseDemandsAFloodHasUsed(t *testing.T) {
	virtual.Parallel(t, testCensorsGainOnlyTheBlocksWhoseDemandsAFloodHasUsed)
}

func testCensorsGainOnlyTheBlocksWhoseDemandsAFloodHasUsed(t *testing.T) {
	if height := pastCensors(t, 6, floodOfDemands(1)...); height > 4 {
		t.Errorf("they kept it out until block %d", height)
	}
}

// floodOfDemands fills a member's share of so many blocks.
func floodOfDemands(blocks int) (entries [][]byte) {
	for i := range blocks * perShare {
		entries = append(entries, padded(maxDemanded/perShare-weight(entryTx(nil)), i))
	}
	return entries
}

// One member has a backlog, and another calls as much junk urgent. The block has room for neither.
func TestAProposerTakesEachMembersUrgentEntriesFirst(t *testing.T) {
	virtual.Parallel(t, testAProposerTakesEachMembersUrgentEntriesFirst)
}

func testAProposerTakesEachMembersUrgentEntriesFirst(t *testing.T) {
	l := newLiar(t)
	members := slices.DeleteFunc([]int{0, 1, 2}, func(m int) bool { return m == l.victim.cfg.Self })
	offer := func(member int, k kind, entry []byte) {
		if err := l.victim.txForwarder.receive(&mesh.Link{Member: member}, newFrame(k, position{height: 1}, entryTx(entry))); err != nil {
			t.Fatal(err)
		}
	}
	for i := range 100 {
		offer(members[0], kindOffer, padded(1000, "vote", i))
		offer(members[1], kindUrgent, padded(1000, "junk", i))
	}
	offer(members[0], kindUrgent, []byte("appeal"))
	block := bytes.Join(entriesOf(l.victim.pool.take(10_000)), nil)
	if !bytes.Contains(block, []byte("appeal")) || bytes.Count(block, []byte("vote")) < 3 {
		t.Errorf("the block has %s", bytes.Fields(block))
	}
}

// Node 0 is several blocks from the others, there and back. They leave the appeal out whenever they are the first to propose.
func TestADistantNodesAppealGetsPastCensors(t *testing.T) {
	virtual.Test(t, testADistantNodesAppealGetsPastCensors)
}

func testADistantNodesAppealGetsPastCensors(t *testing.T) {
	const size, pace = 13, 200 * time.Millisecond
	c := newCluster(t, size)
	for i := range c.configs {
		first := false
		c.configs[i].Pace = pace
		c.configs[i].Gather = func(context.Context, uint64) { first = true }
		c.configs[i].Select = func(entries [][]byte) [][]byte {
			defer func() { first = false }()
			entries = slices.DeleteFunc(entries, func(e []byte) bool { return first && bytes.HasPrefix(e, []byte("appeal")) })
			return append(entries, []byte("busy"))
		}
	}
	c.wire()
	c.wires.distance(0, pace*5/4)
	c.run()
	for i := range 3 {
		appeal := fmt.Sprint("appeal ", i)
		if err := c.nodes[0].Demand([]byte(appeal)); err != nil {
			t.Fatal(err)
		}
		time.Sleep(c.wires.far[0])
		arrived := c.nodes[1].Head()
		if blocks := int(c.find(0, appeal).Height) - int(arrived); blocks > 3 {
			t.Fatalf("it landed %d blocks after it could have reached the others", blocks)
		}
	}
}

// pleader links a node to a peer that hears nothing, and returns how that peer demands entries at a height.
func (c *cluster) pleader(node *Comet, member int) func(height int64, entries ...[]byte) {
	p := &peer{link: &mesh.Link{Member: member}}
	node.gossip.mu.Lock()
	defer node.gossip.mu.Unlock()
	node.gossip.peers = append(node.gossip.peers, p)
	return func(height int64, entries ...[]byte) {
		for _, entry := range entries {
			if _, err := node.gossip.receive(p, c.demandOf(member, height, entry)); err != nil {
				c.t.Fatal(err)
			}
		}
	}
}

func TestWhatANodeSeconds(t *testing.T) {
	virtual.Parallel(t, testWhatANodeSeconds)
}

func testWhatANodeSeconds(t *testing.T) {
	l := newLiar(t)
	l.await("its own prevote, at which it seconds too", func() bool { return l.victim.consensus.GetRoundState().Step >= cstypes.RoundStepPrevote })
	g, far := l.victim.gossip, l.victim.chain.latest().proposer(1)
	ofLiar, ofFar := l.pleader(l.victim, l.self), l.pleader(l.victim, far)
	// seconded moves gossip alone to a height, and returns what it demands there, and their weight.
	seconded := func(height int64, meanwhile func()) (entries []string, total int) {
		g.mu.Lock()
		g.open = newHeightCache(height)
		g.mu.Unlock()
		meanwhile()
		g.mu.Lock()
		defer g.mu.Unlock()
		g.second()
		for _, d := range g.open.demands.list {
			if d.id.member == g.cfg.Self {
				entries = append(entries, string(d.tx()[1:]))
			}
		}
		return entries, g.open.demands.weights[g.cfg.Self]
	}
	expect := func(what string, height int64, meanwhile func(), want ...string) {
		t.Helper()
		if got, _ := seconded(height, meanwhile); !slices.Equal(got, want) {
			t.Errorf("%s: it seconds %q", what, got)
		}
	}
	nothing := func() {}
	expect("in time", 20, func() { ofFar(20, []byte("a")) })
	expect("made again in time", 21, func() { ofFar(21, []byte("a")) })
	expect("not made again", 22, nothing, "a")
	l.victim.pool.onBlock(22, [][]byte{entryTx([]byte("a"))})
	expect("landed", 23, func() { ofFar(21, []byte("a")) })
	expect("late", 24, func() { ofFar(20, []byte("b")) }, "b")
	expect("too old to tell", 20+recentHeights, nothing)

	for height := int64(40); ; height++ {
		entries, total := seconded(height, func() {
			for i := range 100 {
				ofLiar(height-2, padded(maxDemanded/2-weight(entryTx(nil)), height, i))
			}
			ofFar(height-2, []byte("c"))
		})
		if total > maxDemanded/2 || height > 100 {
			t.Fatalf("beside a liar's, it seconds a weight of %d at height %d", total, height)
		} else if slices.Contains(entries, "c") {
			break
		}
	}
}

// The liar does not vote, and has each node second other entries.
func TestWhatALiarHasSecondedHaltsNothing(t *testing.T) {
	virtual.Parallel(t, testWhatALiarHasSecondedHaltsNothing)
}

func testWhatALiarHasSecondedHaltsNothing(t *testing.T) {
	const liar = 3
	c := newCluster(t, 4).run()
	c.stop(liar)
	var pleas []func(int64, ...[]byte)
	for _, node := range c.nodes[:liar] {
		pleas = append(pleas, c.pleader(node, liar))
	}
	until := c.nodes[0].Head() + 12
	c.await("a dozen blocks", func() bool {
		for to, plead := range pleas {
			now := c.nodes[to].progress.get()
			if now.round >= demandRounds {
				t.Fatalf("the voters had to give up their demands\n%s", c)
			}
			c.serial++
			plead(max(1, now.height-2), padded(maxDemanded/5, "junk", c.serial))
		}
		c.append(0)
		return c.nodes[0].Head() >= until
	})
	c.agree(0, 1, 2)
}

// The liar does not vote, so every block needs each of the others.
func TestALiarsDemandsHaltNothing(t *testing.T) {
	const liar = 3
	for name, show := range map[string]func(to int, height int64) [][]byte{
		"one that only one node is shown": func(to int, height int64) (entries [][]byte) {
			return [][]byte{padded(100, height)}[:1-min(to, 1)]
		},
		"a whole share for each node": func(to int, height int64) [][]byte {
			return [][]byte{padded(maxDemanded/3, to, height, "a"), padded(maxDemanded/2, to, height, "b")}
		},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			c := newCluster(t, 4).run()
			c.stop(liar)
			until := c.nodes[0].Head() + 12
			c.await("a dozen blocks", func() bool {
				for to, node := range c.nodes[:liar] {
					now := node.progress.get()
					if now.round >= demandRounds {
						t.Fatalf("the voters had to give up their demands\n%s", c)
					}
					for _, entry := range show(to, now.height) {
						if _, err := node.hear(liar, c.demandOf(liar, now.height, entry)); err != nil {
							t.Fatal(err)
						}
					}
				}
				c.append(0)
				return c.nodes[0].Head() >= until
			})
			c.agree(0, 1, 2)
		})
	}
}

func TestWhatAVoterRequires(t *testing.T) {
	virtual.Parallel(t, testWhatAVoterRequires)
}

func testWhatAVoterRequires(t *testing.T) {
	l := newLiar(t)
	g, next, other := l.victim.gossip, position{height: 2}, l.victim.chain.latest().proposer(1)
	hear := func(member int, entry []byte) (news bool) {
		t.Helper()
		news, err := l.victim.hear(l.self, l.demandOf(member, 1, entry))
		if err != nil {
			t.Fatal(err)
		}
		return news
	}
	precommit := func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.open.demands.binding = len(g.open.demands.list)
	}
	expect := func(what string, holds bool) {
		t.Helper()
		if !holds {
			t.Error("it is not so that", what)
		}
	}
	appeal := []byte("appeal")
	expect("a demand is news once", hear(other, appeal) && !hear(other, appeal))
	expect("one that came after the vote binds nobody", g.meetsDemands(next, nil))
	precommit()
	expect("one that came before it does", !g.meetsDemands(next, nil) && g.meetsDemands(next, [][]byte{entryTx(appeal)}))
	expect("that ends with the last round", g.meetsDemands(position{2, demandRounds}, nil))

	hear(l.self, padded(maxDemanded/2, "first"))
	precommit()
	expect("a liar's binds too", !g.meetsDemands(next, [][]byte{entryTx(appeal)}) && g.meetsDemands(next, g.demanded(2)))
	expect("one past the share is passed on, and no more", hear(l.self, padded(maxDemanded/2, "second")) && !hear(l.self, []byte("third")))
	expect("it takes no room", len(g.demanded(2)) == 2)
	expect("it voids its signer's alone", g.meetsDemands(next, [][]byte{entryTx(appeal)}) && !g.meetsDemands(next, nil))

	l.victim.pool.onBlock(1, [][]byte{entryTx(appeal)})
	expect("what has landed is not owed again", g.meetsDemands(next, nil) && len(g.demanded(2)) == 1)
}

func TestBadDemandsAreJunk(t *testing.T) {
	virtual.Parallel(t, testBadDemandsAreJunk)
}

func testBadDemandsAreJunk(t *testing.T) {
	l := newLiar(t)
	good := l.demandOf(l.self, 1, []byte("appeal"))
	with := func(i int, b byte) frame {
		f := slices.Clone(good)
		f[frameHeaderBytes+i] ^= b
		return f
	}
	for name, f := range map[string]frame{
		"in another's name": with(1, 1),
		"of a stranger":     with(0, 0xff),
		"of another entry":  with(demandHeaderBytes+1, 1),
		"of no entry":       with(demandHeaderBytes, tagEntry^tagChange),
		"of another height": newFrame(kindDemand, position{height: 1}, l.demandOf(l.self, 2, []byte("appeal")).body()),
		"too long":          l.demandOf(l.self, 1, padded(maxDemanded)),
		"cut short":         good[:frameHeaderBytes+demandHeaderBytes-1],
	} {
		if _, err := l.victim.hear(l.self, f); !errors.Is(err, errJunk) {
			t.Errorf("one %s: %v", name, err)
		}
	}
	if news, err := l.victim.hear(l.self, l.demandOf(l.self, 2, []byte("early"))); news || err != nil {
		t.Errorf("one for a later height: %v, %v", news, err)
	}
}

func TestDemandsFitInAFullBlock(t *testing.T) {
	t.Parallel()
	var demanded, taken [][]byte
	for i := range demandRoom / maxDemanded {
		demanded = append(demanded, entryTx(padded(maxDemanded-weight(entryTx(nil)), i)))
	}
	for i := range 4 {
		taken = append(taken, demanded[i], entryTx(bytes.Repeat([]byte{byte(i)}, MaxEntryBytes-maxDemanded)))
	}
	change := append([]byte{tagChange}, make([]byte, MaxEntryBytes)...)
	txs := withDemanded(taken, demanded, MaxBlockBytes-len(change))
	if len(txs) != len(demanded) || !withinLimits(append(txs, change), 4) {
		t.Errorf("beside the longest change, a block has %d transactions, of which %d were demanded", len(txs), len(demanded))
	}
}

func TestStaleEntriesLoseTheirUrgencyOnlyInAFlood(t *testing.T) {
	virtual.Parallel(t, testStaleEntriesLoseTheirUrgencyOnlyInAFlood)
}

func testStaleEntriesLoseTheirUrgencyOnlyInAFlood(t *testing.T) {
	node := newLiar(t).victim
	isStale := func(entry []byte) bool { return bytes.HasPrefix(entry, []byte("stale")) }
	for i, entry := range [][]byte{padded(maxDemanded/2, "stale"), []byte("appeal"), padded(maxDemanded/2, "stale too")} {
		if err := node.Demand(entry); err != nil {
			t.Fatal(err)
		}
		node.Weed(isStale)
		if urgent, want := len(node.pool.urgent()), []int{1, 2, 1}[i]; urgent != want {
			t.Errorf("after entry %d, %d are urgent, want %d", i, urgent, want)
		}
	}
}

func TestOnlyANodeThatIsInStepKeepsADemandForTheNextHeight(t *testing.T) {
	virtual.Parallel(t, testOnlyANodeThatIsInStepKeepsADemandForTheNextHeight)
}

func testOnlyANodeThatIsInStepKeepsADemandForTheNextHeight(t *testing.T) {
	ahead := peerAt(time.Millisecond)
	ahead.at.height++
	for _, c := range []struct {
		peer  *peer
		waits bool
	}{{peerAt(time.Millisecond), true}, {peerAt(time.Second), false}, {ahead, false}} {
		s := newScript(t)
		g := s.victim.gossip
		s.propose(0, "entry")
		s.reach(0, cstypes.RoundStepPrevote)
		g.mu.Lock()
		g.peers = append(g.peers, c.peer)
		waits := g.isAboutToMoveOn()
		g.peers = nil
		g.mu.Unlock()
		if waits != c.waits {
			t.Errorf("with a peer at height %d, %v away, it waits: %v", c.peer.at.height, c.peer.shortest, waits)
		}
	}
}
