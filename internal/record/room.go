package record

// A Room holds the commitments and reveals of many batches, and can then be used again. They are 3 kB for each question, and are
// not needed once their block has been applied. Its zero value is ready for use. A nil one gives each list memory of its own.
type Room struct {
	commits stock[Commit]
	reveals stock[Reveal]
	hidden  stock[byte]
}

// Reset takes back all that the room has lent.
func (r *Room) Reset() {
	r.commits.reset()
	r.reveals.reset()
	r.hidden.reset()
}

func (r *Room) forCommits(n int) []Commit {
	if r == nil {
		return make([]Commit, n)
	}
	return r.commits.take(n)
}

func (r *Room) forReveals(n int) []Reveal {
	if r == nil {
		return make([]Reveal, n)
	}
	return r.reveals.take(n)
}

func (r *Room) forHidden(n int) []byte {
	if r == nil {
		return make([]byte, n)
	}
	return r.hidden.take(n)
}

// A stock lends lists, which may hold what an earlier borrower left in them.
type stock[T any] struct {
	all    []T
	wanted int // the length that all gets at the next take
	lent   int // since the last reset; past the end of all, lists have memory of their own
}

func (s *stock[T]) take(n int) []T {
	if len(s.all) != s.wanted {
		s.all = make([]T, s.wanted)
	}
	from := s.lent
	if s.lent += n; s.lent > len(s.all) {
		return make([]T, n)
	}
	return s.all[from:s.lent:s.lent]
}

// reset plans for a block like the last. One large block does not leave it large.
func (s *stock[T]) reset() {
	const alwaysKept = 1 << 14
	if s.lent > len(s.all) || len(s.all) > max(8*s.lent, alwaysKept) {
		s.all, s.wanted = nil, s.lent+s.lent/2
	}
	s.lent = 0
}
