package record

// A Notice tells of a step that a question took before its end. Notices follow
// from the log, so every node makes the same ones, but no seal covers them.
type Notice struct {
	_    struct{} `cbor:",toarray"`
	Kind NoticeKind
	Unix int64 // in milliseconds
	// State is the question as that step left it. Its Final is never set, but it
	// has an Answer once one is accepted.
	State    Result
	Disputed bool
	// The ends of the payer's window and the claimant's, or 0.
	Windows [2]int64
	// Why is the side that appealed, or else what a parked question waits for.
	Why string
}

// A NoticeKind says which step it was.
type NoticeKind uint8

const (
	NoticeAccepted NoticeKind = iota + 1
	NoticeAppealed
	NoticeUpheld
	NoticeOverturned
	NoticeParked
)

func (k NoticeKind) String() string {
	return [...]string{"", "accepted", "appealed", "upheld", "overturned", "parked"}[k]
}
