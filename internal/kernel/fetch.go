package kernel

// A read of memory that no cache has costs as much as some hundred instructions, unless it waits beside others. So the kernel
// reads what it is about to need in loops that decide nothing by it, and the processor waits for all of that at once.
// Nothing here changes any outcome. See journal/flat-kernel.md for what it gains.

// fetchedTogether is how many votes are worth fetching at once.
const fetchedTogether = 32

// A seatRef has no hearing if its vote counts for nothing.
type seatRef struct {
	hearing *Hearing
	seat    int
}

// fetchSeats finds the seats of some votes, which are in order of their hearings. It passes over the kinds after the last.
func (k *View) fetchSeats(votes []vote, last voteKind, fetched *int) (seats [fetchedTogether]seatRef) {
	for i := range votes {
		switch {
		case votes[i].kind > last:
		case i > 0 && votes[i].hearing == votes[i-1].hearing && seats[i-1].hearing != nil:
			seats[i].hearing = seats[i-1].hearing
		default:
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
	for _, s := range seats[:len(votes)] {
		if h := s.hearing; h != nil {
			sum += int(h.is.Record.Seats[s.seat].Vote) + int(h.steps[s.seat].since)
		}
	}
	*fetched = sum
	return seats
}
