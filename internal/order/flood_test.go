package order

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"golang.org/x/time/rate"
)

// The members that come first offer entries which fill a block to the byte.
func TestAFewMembersCannotFillABlock(t *testing.T) {
	const members, liars = 40, 8
	p := newPool(0, members, 1)
	for member := 1; member < members; member++ {
		size := 100
		if member <= liars {
			size = MaxBlockBytes/liars - 1
		}
		if err := p.add(member, 1, entryTx(bytes.Repeat([]byte{byte(member)}, size)), false); err != nil {
			t.Fatal(err)
		}
	}
	small := slices.DeleteFunc(p.take(MaxBlockBytes), func(tx []byte) bool { return len(tx) > 1000 })
	if want := members - 1 - liars; len(small) != want {
		t.Errorf("the block has %d of the %d honest entries", len(small), want)
	}
}

func TestAFloodOfOffersIsDroppedUnchecked(t *testing.T) {
	checks := 0
	c := &txForwarder{
		Comet:  &Comet{cfg: Config{Check: func([]byte) error { checks++; return nil }}},
		offers: []*rate.Limiter{rate.NewLimiter(0, offerBurst), rate.NewLimiter(0, offerBurst)},
	}
	for range 100_000 {
		c.admissible(0, entryTx([]byte("junk")))
	}
	if checks > maxQueued || !c.admissible(1, entryTx([]byte("honest"))) {
		t.Errorf("%d offers were checked, or another member's was not", checks)
	}
}

func FuzzDecided(f *testing.F) {
	f.Add([]byte{0, 0, 0, 2, 0x0a, 0, 0x08, 1})
	f.Fuzz(func(_ *testing.T, data []byte) {
		cheapToDecode(data)
		_, _ = decodeDecided(data)
	})
}

// floodEverywhere sends the same long appeals to every honest member: a backlog, and more before each block. The
// liars fill their shares with junk. It returns how many honest blocks that are under half full of new ones pass an
// appeal by that member 0 gets after the backlog. Members learn what has been filed a block late.
func floodEverywhere(members, backlog, each int) (passed int) {
	const size, limit = 4000, 40
	room, honest := MaxBlockBytes*members/400, members-(members-1)/3
	entry := func(appeal, member int) []byte {
		return append(binary.BigEndian.AppendUint64([]byte{tagEntry}, uint64(appeal<<32|member)), make([]byte, size)...)
	}
	appealIn := func(tx []byte) int { return int(binary.BigEndian.Uint32(tx[1:])) }
	const ours, junk = 0, 1
	pools, sent := make([]*pool, honest), junk
	for i := range pools {
		pools[i] = newPool(0, 1, 1)
	}
	flood := func(appeals int) {
		for range appeals {
			sent++
			for i, p := range pools {
				_ = p.add(0, 0, entry(sent, i), true) // A full queue refuses the rest.
			}
		}
	}
	flood(backlog)
	for _, p := range pools {
		p.onBlock(1, nil)
	}
	_ = pools[0].add(0, 0, entry(ours, 0), true) // If not, it never lands.

	filedAt := map[int]int64{}
	for height := int64(2); passed < limit; height++ {
		flood(each)
		proposer := newPool(members, members+1, height)
		for i, p := range pools {
			for _, w := range p.own(4 * room / members) {
				_ = proposer.add(i, height, w.tx, w.urgent)
			}
		}
		for i := range 10 * (members - honest) {
			_ = proposer.add(honest+i/10, height, entry(junk, i), true)
		}
		block, fresh := proposer.take(room), 0
		for _, tx := range block {
			if filedAt[appealIn(tx)] == 0 {
				filedAt[appealIn(tx)], fresh = height, fresh+weight(tx)
			}
		}
		if filedAt[ours] > 0 {
			break
		} else if fresh < room/2 {
			passed++
		}
		for _, p := range pools {
			stale := map[txID]bool{}
			for _, w := range p.urgent() {
				stale[w.id] = filedAt[appealIn(w.tx)] > 0 && filedAt[appealIn(w.tx)] < height
			}
			p.demote(stale)
			p.onBlock(height, block)
		}
	}
	return passed
}

// In one order, each block would file two or three of them.
func TestCopiesOfAFloodAtEveryMemberSoonClear(t *testing.T) {
	t.Parallel()
	if passed := floodEverywhere(100, 120, 5); passed > 15 {
		t.Errorf("%d blocks passed the appeal by", passed)
	}
}
