package stream

import "github.com/tallyhall/tallyhall/internal/record"

// A Memory is what a policy's hearings have learned, and its later claims must heed. Rules before 4 kept none.
// Each span in it is an earliest and a latest time, in Unix seconds. A mark is the start of a hash.
type Memory struct {
	Pages      []byte // the marks of the named pages that were there, four bytes each, the newest first
	Articles   []Recalled
	Overturned record.HearingID // the latest that had been called when an appeal last took away what an answer gave, or 0
	Verdicts   []Verdicts
}

// Recalled is an article that one of a policy's hearings relied on.
type Recalled struct {
	_         struct{} `cbor:",toarray"`
	Address   string   // or "", if it stands for some that had no room
	IsPrimary bool     // it is a page of the primary source
	Opposes   bool     // it speaks against paying more
	Pays      bool     // its hearing paid something
	Overturns bool     // its hearing paid less than the one before
	Spoke     bool     // its own text said something
	Prompt    [8]byte  // the mark of the prompt that it answered
	Words     [8]byte  // the mark of the words that it was sought by, in lower case and joined by spaces
	ByOwner   bool     // only the owner's questions have relied on it
	Unix      int64    // when its hearing ended, in milliseconds

	Began      [2]int64 // the incidents that its hearings found
	Dates      [2]int64 // the dates of the questions that found none
	Superseded [2]int64 // what its site published in this span was not read
}

// Verdicts are those on one group of claims that may be for the same loss, the newest first.
type Verdicts struct {
	Prompt []byte // the mark of the prompt that those claims share, or empty if the group is the whole policy
	All    []Verdict
}

// A Verdict is what an appeal put in the place of an answer.
type Verdict struct {
	_           struct{}         `cbor:",toarray"`
	Hearing     record.HearingID // the latest that had been called by then
	Fell, Began [2]int64         // the beginning of the old answer, and of the new
	Award       int64
	Answer      [8]byte // its mark
}
