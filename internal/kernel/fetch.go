package kernel

import "unsafe"

// A read of memory that no cache has costs as much as some hundred instructions, unless it waits beside others. So the kernel
// reads what it is about to need in loops that decide nothing by it, and the processor waits for all of that at once.
// Nothing here changes any outcome. See journal/flat-kernel.md for what it gains.

// FetchedTogether is how many votes, or hearings, are worth fetching at once.
const FetchedTogether = 32

const lineBytes, mostLines = 64, 16

// fetch reads a byte of each of the first lines of memory that some rows lie in. The sum must be kept, or the compiler drops the reads.
func fetch[Row any](rows []Row) (sum byte) {
	if len(rows) == 0 {
		return 0
	}
	memory := unsafe.Slice((*byte)(unsafe.Pointer(&rows[0])), min(len(rows)*int(unsafe.Sizeof(rows[0])), mostLines*lineBytes))
	for i := 0; i < len(memory); i += lineBytes {
		sum += memory[i]
	}
	return sum + memory[len(memory)-1]
}

func fetchOne[T any](p *T) byte {
	if p == nil {
		return 0
	}
	return fetch(unsafe.Slice(p, 1))
}

// A seatRef has no hearing if its vote counts for nothing.
type seatRef struct {
	hearing *Hearing
	seat    int
}

// fetchSeats finds the seats of some votes, which are in order of their hearings.
func (k *Kernel) fetchSeats(votes []vote) (seats [FetchedTogether]seatRef) {
	for i := range votes {
		if i > 0 && votes[i].hearing == votes[i-1].hearing {
			seats[i].hearing = seats[i-1].hearing
		} else {
			seats[i].hearing = k.hearings.get(votes[i].hearing)
		}
	}
	var sum int
	for _, s := range seats[:len(votes)] {
		if h := s.hearing; h != nil {
			sum += len(h.steps) + h.counts + int(h.firstDrawn[0]) + len(h.gists) + len(h.is.Record.Seats) + len(h.is.Record.Votes) + len(h.is.Bill.Reports)
		}
	}
	for i := range votes {
		if h := seats[i].hearing; h != nil {
			seat, seated := k.seatOf(h, votes[i].from)
			seats[i].seat = seat
			if !seated {
				seats[i].hearing = nil
			}
		}
	}
	for i, s := range seats[:len(votes)] {
		if h := s.hearing; h != nil {
			sum += int(fetchOne(&h.is.Record.Seats[s.seat]) + fetchOne(&h.steps[s.seat]))
		}
		if h := s.hearing; h != nil && votes[i].kind == revealing {
			sum += int(fetch(h.is.Record.Votes))
		}
	}
	k.fetched = byte(sum)
	return seats
}

// Fetch says that steering is about to look at some hearings, of which there should be no more than [FetchedTogether].
func (k *Kernel) Fetch(hearings []*Hearing) {
	var sum byte
	for _, h := range hearings {
		sum += fetchOne(h)
	}
	for _, h := range hearings {
		sum += fetch(h.is.Record.Seats) + fetch(h.steps) + fetch(h.is.Record.Votes) + fetchOne(&h.is.Origin.Asker.Limits)
		if len(h.waiting) > 0 {
			sum += fetchOne(h.waiting[0])
		}
	}
	for _, h := range hearings {
		if len(h.waiting) > 0 {
			sum += fetchOne(h.waiting[0].counter)
		}
	}
	k.fetched = sum
}
