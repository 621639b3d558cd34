package record

import "time"

// A Statement is something that a seal can prove: the leaves under a sealed
// root are encoded statements. Exactly one field is set, but for those that come with it.
type Statement struct {
	Receipt *Digest `cbor:"1,keyasint,omitempty"` // the hall took the request with this digest
	Result  *Result `cbor:"2,keyasint,omitempty"`
	Link    *Link   `cbor:"3,keyasint,omitempty"`
	State   *Digest `cbor:"4,keyasint,omitempty"` // of a checkpoint taken a little earlier
	Total   *Total  `cbor:"5,keyasint,omitempty"`

	// These are in the tree of open questions.
	Entry      *Entry      `cbor:"14,keyasint,omitempty"` // how one stood at this height
	Reading    *Reading    `cbor:"15,keyasint,omitempty"`
	Challenges *Digest     `cbor:"16,keyasint,omitempty"` // this block had a [ChallengesDigest]
	Unknown    *QuestionID `cbor:"17,keyasint,omitempty"` // none with this id had been asked by this height
	Refusal    *Refusal    `cbor:"18,keyasint,omitempty"`

	// Seq comes with a Result, and numbers all results in order, from 1.
	Seq uint64 `cbor:"6,keyasint,omitempty"`
	// Skipped comes with the first Result after a recovery, and is how many numbers were passed over just
	// before it. No others are, so a reader that follows the results can tell that none was left out.
	Skipped uint64 `cbor:"13,keyasint,omitempty"`
	// Previous comes with a Result too, and is the Seq of the last one on a
	// contract of the same owner, or 0. It serves a reader who may see no others.
	Previous uint64 `cbor:"8,keyasint,omitempty"`
	// Grounds does too: the digest of the terms and the rosters that its record is checked against.
	Grounds *Digest `cbor:"9,keyasint,omitempty"`
	// Quotes comes with the final Result of a one-off question.
	Quotes []Quote `cbor:"21,keyasint,omitempty"`
	// Bound comes with the Receipt for a template, for contracts, or for a question.
	Bound *Binding `cbor:"7,keyasint,omitempty"`
	// Owner comes with the Receipt for an ask or an appeal whose question is open, and is that of the contract.
	Owner string `cbor:"19,keyasint,omitempty"`
	// Until comes with a Receipt, unless that is about a question that has ended, and is when the signature of the copy that was taken
	// expires. Accepted says how the question then stood. Its signer can thus tell that this is news of its own call.
	Until    int64 `cbor:"11,keyasint,omitempty"`
	Accepted bool  `cbor:"12,keyasint,omitempty"`
	// Period comes with the Receipt for a request to seal one.
	Period *Period `cbor:"20,keyasint,omitempty"`
	// Notices comes with a Total, if there have been any since the last sealed height: see [ChainNotice].
	Notices *Digest `cbor:"10,keyasint,omitempty"`
}

// A Refusal says that a request is never taken under one signature.
type Refusal struct {
	_         struct{} `cbor:",toarray"`
	Request   Digest
	Signature []byte
	Status    int // and Code, as the API tells it
	Code      string
}

// A Result is how a question ended.
type Result struct {
	_        struct{} `cbor:",toarray"`
	Question QuestionID
	Request  Digest // of the request that asked it
	Contract string
	Final    bool   // otherwise undetermined
	Reason   string // why it is undetermined
	Position uint64 // from 1; 0 if it was never accepted
	Answer   []byte // canonical JSON; only if final
	Award    int64
	Paid     int64 // what settling paid of the award
	Rounds   int
	Record   Digest // of the whole vote record

	// A result outlives its record, so it holds all that books are kept by.
	Asked   Submission
	Bound   Binding
	Owner   string // of the contract
	AskedAt int64  // in Unix milliseconds, by the log's time
	EndedAt int64
	Ranges  []byte // canonical JSON: the least and most of each number among those who agreed
	Note    string // codes for why less is due than the answer alone suggests, joined by commas
	Cause   string // a code for its Reason
	Tokens  Tokens // that its hearings cost
}

// A Binding says which rules applied, so that no node can pass off one template
// or one policy's terms as another.
type Binding struct {
	_        struct{} `cbor:",toarray"`
	Template string
	Terms    Digest // a [TermsDigest] for a question, and otherwise the [TemplateDigest]

	// Only a question's has these. A payer may sign a cover that begins before the
	// policy was made, and whoever is handed a proof should be able to see that.
	Version           int   // of the policy's terms, from 1
	MadeAt, CoverFrom int64 // in Unix milliseconds
	Label             Label `cbor:"-" json:",omitempty"` // label.go encodes it
}

// TemplateDigest identifies a template by its source.
func TemplateDigest(source []byte) Digest { return Hash("template", source) }

// TermsDigest identifies a template with its parameters, as they were signed.
func TermsDigest(template Digest, params []byte) Digest { return Hash("terms", template[:], params) }

// Rank orders a contract's results: by position, and after all of those, the
// ones that never had a position, by their sequence numbers.
func (r *Result) Rank(seq uint64) uint64 {
	if r.Position == 0 {
		return 1<<63 + seq
	}
	return r.Position
}

// A Link names the sealed height before this one, so that one seal vouches
// for all earlier history, with nothing left out.
type Link struct {
	_      struct{} `cbor:",toarray"`
	Height uint64
	Root   Digest
}

// A Total counts the results under a root. Other leaves are kept only as
// digests, so without it a node could pass a result off as one of those.
type Total struct {
	_     struct{} `cbor:",toarray"`
	Ended uint64   // the Seq of the last result, at this height or before
	Unix  int64    // the block's time in milliseconds
}

// seqsPerMilli is more results than any network ends in a millisecond, on average. It keeps a seq to 15 digits.
const seqsPerMilli = 100

// SpentSeqs returns a seq that no result can have passed before a recovery, or 0 if there was none.
//
// A recovery may have given up results that were served, and nothing that is left need show it. If their numbers were used
// again, a reader who came back with one would skip other results. It may have given up other recoveries too, so only its time will do.
func SpentSeqs(recovered time.Time) uint64 {
	return uint64(max(0, recovered.UnixMilli())) * seqsPerMilli
}

// Instant keeps a liar's timestamp within the years that JSON can show.
func Instant(unixMilli int64) time.Time {
	const endOf9999 = 253_402_300_799_999
	return time.UnixMilli(min(max(unixMilli, 0), endOf9999)).UTC()
}
