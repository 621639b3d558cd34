package replica

import (
	"sync"
	"sync/atomic"

	"github.com/tallyhall/tallyhall/internal/record"
)

// spares are a few things that take megabytes each, and serve one block after another. A [sync.Pool] would
// keep some for each core, drop those that a collection finds idle, and have them grow again.
type spares[T any] chan *T

func (s spares[T]) take() *T {
	select {
	case spare := <-s:
		return spare
	default:
		return new(T)
	}
}

func (s spares[T]) leave(spare *T) {
	select {
	case s <- spare:
	default:
	}
}

// blocksUnderWay is how many blocks a node that keeps up has at once: one is proposed, one decided, and one being kept.
const blocksUnderWay = 3

// Release says that a caller has done with the commitments and reveals of a block, which it got from
// [Inspector.Preview], [Inspector.Inspect] or [Replica.InspectLate]. Once all such callers have, the batches no longer have any,
// and their memory serves another block. A block that is never released is merely garbage.
func (b *Block) Release() {
	if b.holders.Add(-1) != 0 {
		return
	}
	for _, batch := range b.Batches {
		batch.Commits, batch.Reveals = nil, nil
	}
	for _, room := range b.rooms {
		room.Reset()
		b.spareRooms.leave(room)
	}
	b.rooms = nil
}

// lent is the memory that holds a block's votes.
type lent struct {
	holders    atomic.Int32
	rooms      []*record.Room
	spareRooms spares[record.Room]
	taking     sync.Mutex
}

func (l *lent) takeRoom() *record.Room {
	l.taking.Lock()
	defer l.taking.Unlock()
	l.rooms = append(l.rooms, l.spareRooms.take())
	return l.rooms[len(l.rooms)-1]
}
