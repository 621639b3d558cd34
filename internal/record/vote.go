package record

import "time"

// A Proposal is a leader's answer, with what it relied on.
type Proposal struct {
	_        struct{} `cbor:",toarray"`
	Ballot   BallotID // of the round's committee
	Answer   []byte   // JSON, which may be abridged by its template
	Evidence []Evidence
}

// Evidence is what a leader says that one source said. It helps people and
// voters to find the place, and is never taken on trust.
type Evidence struct {
	_       struct{} `cbor:",toarray"`
	Source  uint8    // index among the question's sources
	ReadAt  int64    // Unix milliseconds, by the leader's clock
	Passage string
}

// The most that a proposal or a dissent may hold.
const (
	MaxAnswer   = 2 << 10
	MaxEvidence = 16
	MaxPassage  = 400
)

// A Vote is a seat's judgment of a proposal.
type Vote uint8

const (
	Agree   Vote = iota + 1
	Differs      // the voter's reading of the sources does not support the proposal
	Moved        // as Differs, but the voter saw the sources change, so nobody is to blame
)

// Votes lists every vote. There are so few that a voter who has lost its
// memory can find which one it committed to by trying them all.
var Votes = [...]Vote{Agree, Differs, Moved}

// Dissents reports whether v is a vote against.
func (v Vote) Dissents() bool { return v == Differs || v == Moved }

func (v Vote) String() string {
	switch v {
	case Agree:
		return "agree"
	case Differs:
		return "differs"
	case Moved:
		return "moved"
	}
	return "none"
}

// A Salt keeps a vote from being guessed from its commitment.
type Salt [16]byte

// A Commitment hides a vote until it is revealed.
type Commitment [16]byte

// ProposalDigest identifies one answer to one question.
func ProposalDigest(question QuestionID, answer []byte) Digest {
	return Hash("proposal", question[:], answer)
}

// CommitmentFor binds voter, ballot, proposal and vote. Since it names the
// voter, a copy of another member's commitment can never be opened.
func CommitmentFor(ballot BallotID, proposal Digest, voter Validator, vote Vote, salt Salt) Commitment {
	d := Hash("commitment", Number(ballot), proposal[:], Number(voter), []byte{byte(vote)}, salt[:])
	return Commitment(d[:len(Commitment{})])
}

// A Commit puts a seat's commitment on the log.
type Commit struct {
	_          struct{} `cbor:",toarray"`
	Ballot     BallotID
	Commitment Commitment
}

// A Reveal opens a commitment.
type Reveal struct {
	_       struct{} `cbor:",toarray"`
	Ballot  BallotID
	Vote    Vote
	Salt    Salt
	Dissent *Dissent // absent for agreement, or if the voter restarted since it committed
}

// A Dissent explains a vote against.
type Dissent struct {
	_      struct{} `cbor:",toarray"`
	Field  string   // the first field that differed, or "award"
	Answer []byte   // the voter's own; on the log it may be abridged, like a proposal's
}

// A Trouble is why a validator cannot do a duty yet.
type Trouble uint8

const (
	NoPages  Trouble = iota + 1 // too few sources could be fetched
	NoModel                     // the model could not be reached
	Busy                        // the queue for the model is far too long
	NotQuiet                    // the contract waits for quiet sources, and they keep changing

	// Churning is an alert, and no excuse: its sender goes on to vote. The pages
	// are changing so fast that an audit will come too late to see them as they are.
	Churning
)

func (t Trouble) String() string {
	switch t {
	case NoPages:
		return "the sources could not be fetched"
	case NoModel:
		return "the models could not be reached"
	case Busy:
		return "the models were too busy"
	case NotQuiet:
		return "the sources kept changing"
	}
	return "none"
}

// UnableEvery is how often a validator in trouble says so.
const UnableEvery = 2 * time.Second

// An Unable is neither agreement nor dissent. Its sender keeps trying, and
// repeats it for as long as the trouble lasts.
type Unable struct {
	_       struct{} `cbor:",toarray"`
	Ballot  BallotID
	Trouble Trouble
}
