package record

// A Standing is where an open question is, at one moment.
type Standing struct {
	_ struct{} `cbor:",toarray"`
	// State is what its result would hold. It has an Answer once one is accepted.
	State            Result
	Disputed         bool
	Heard, Overturns int // appeals
	Windows          [2]Window

	Trouble      Trouble // if it is parked: why,
	Since, Until int64   // since when, and until when at most, in Unix milliseconds
}

// A Window is one side's chance to appeal: first the payer's, then the claimant's.
type Window struct {
	_     struct{} `cbor:",toarray"`
	Until int64    // in Unix milliseconds; 0 while it is closed
	Left  int      // appeals
}

// A Notice tells of a step that a question took before its end. Notices follow
// from the log, so every node makes the same ones. The next seal covers them all
// together, so that a snapshot can bring them, but none has a proof of its own.
type Notice struct {
	_        struct{} `cbor:",toarray"`
	Kind     string
	Side     string // of the appeal that it is about, if any
	Unix     int64  // in milliseconds
	Standing Standing
}

// ChainNotice adds a notice's digest to those before it. The chain of none is zero.
func ChainNotice(chain, notice Digest) Digest { return Hash("notices", chain[:], notice[:]) }
