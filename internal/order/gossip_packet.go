package order

import "time"

// A write costs both ends a system call and a wake-up, however little it holds. So a frame that
// nobody is waiting for stays behind for a moment, and most often leaves with one that is in a hurry.

// laneLinger is how long the offer of a lane waits for those of the others. A stream has a whole round of votes in which to find its trees.
const laneLinger = 5 * time.Millisecond

// patienceOf returns how long a frame may wait for company.
func patienceOf(f frame) time.Duration {
	if f.kind() == kindLane {
		return laneLinger
	}
	return 0
}

// A packet is the frames that are to leave together. The zero packet is empty.
type packet struct {
	frames [][]byte
	due    time.Time
}

func (p *packet) add(f frame, patience time.Duration) {
	if due := time.Now().Add(patience); len(p.frames) == 0 || due.Before(p.due) {
		p.due = due
	}
	p.frames = append(p.frames, f)
}

// takeIfDue empties the packet, unless all its frames can still wait.
func (p *packet) takeIfDue() (frames [][]byte) {
	if !time.Now().Before(p.due) {
		frames, p.frames = p.frames, nil
	}
	return frames
}

// alarm rings when the packet is due, and never for an empty one.
func (p *packet) alarm() <-chan time.Time {
	if len(p.frames) == 0 {
		return nil
	}
	return time.After(time.Until(p.due))
}
