package record

// An Entry is an open question as the sealed tree has it. It has nothing that changes without a [Notice],
// so it stays true from one of those to the next.
type Entry struct {
	_ struct{} `cbor:",toarray"`
	// State is what its result would hold, but for its rounds and tokens. It has an Answer once one is accepted.
	State            Result
	Disputed         bool
	Heard, Overturns int // appeals
	Windows          [2]Opening
}

// An Opening is a [Window] by the network's own clock, which a [Reading] turns into a date.
type Opening struct {
	_      struct{} `cbor:",toarray"`
	Height uint64   // at which it opened; 0 if it has not, or has been used
	Ends   int64    // in milliseconds
	Left   int      // appeals
}

// A Reading is the time at a sealed height, and how far windows had run.
type Reading struct {
	_           struct{} `cbor:",toarray"`
	Unix, Clock int64    // in milliseconds
	// A window has passed if it opened by this height, and ended by this clock.
	PassedHeight uint64
	PassedClock  int64
}

// Window returns when an opening is expected to close, if the log does not stop.
func (r *Reading) Window(o Opening) Window {
	passed := o.Height <= r.PassedHeight && o.Ends <= r.PassedClock
	if o.Height == 0 || passed {
		return Window{Left: o.Left}
	}
	return Window{Until: r.Unix + max(o.Ends-r.Clock, 0), Left: o.Left}
}

// A Challenge is a reader's random value. A height whose seal covers it came after the read began.
type Challenge [16]byte

// ChallengesDigest is what a validator puts on the log for its readers' challenges, which are joined.
func ChallengesDigest(joined []byte) Digest { return Hash("challenges", joined) }
