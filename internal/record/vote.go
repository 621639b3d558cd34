package record

import (
	"slices"
	"time"
)

// A Vote is a seat's own answer, as its template packs it. In a hearing on
// wordings it is one byte, with a bit set for each offered text that the seat accepts.
type Vote []byte

// The most that a vote or an explanation may hold.
const (
	MaxVote     = 2<<10 - 1
	MaxWording  = 2 << 10
	MaxEvidence = 16
	MaxAddress  = 2000
	MaxPassage  = 400
	MaxArticles = 4 << 10 // bytes, of all the addresses that a vote names
)

// A Reveal opens a commitment.
type Reveal struct {
	_           struct{} `cbor:",toarray"`
	Hearing     HearingID
	Salt        Salt
	Read        Sources      // the named pages that the seat found to exist, so that an appeal doubts a 404 for them
	Explanation *Explanation // if it was asked for, and the seat still has it
	Tokens      Tokens       // that its model spent on this hearing, which the log rounds; they decide nothing either
}

// Sources are some of a subject's, with a bit for each.
type Sources uint16

// MaxSources is how many a subject may have.
const MaxSources = 16

// Has reports whether the source of an index is among them.
func (s Sources) Has(source int) bool { return s>>source&1 != 0 }

// An Explanation is what a seat says that it relied on. It helps people
// to find the place, and decides nothing.
type Explanation struct {
	_        struct{} `cbor:",toarray"`
	Wording  []byte   // the answer as abridged JSON, for the fields that no rule checks
	Evidence []Evidence
	Gaps     []Gap

	Transcript *TranscriptDigest // of the pages behind the evidence, if the vote may pay or is on an appeal
}

// Evidence is what one source said.
type Evidence struct {
	_       struct{} `cbor:",toarray"`
	Source  uint8    // index among the subject's sources
	Address string   // of the article, unless it is the source's own
	ReadAt  int64    // Unix milliseconds, by the seat's clock
	Passage string
	Cut     bool // the model was not shown all of it
}

// HasEvidence reports whether there is an explanation, and it has any.
func (e *Explanation) HasEvidence() bool { return e != nil && len(e.Evidence) > 0 }

// Fits reports whether an explanation is within the bounds.
func (e *Explanation) Fits() bool {
	for _, evidence := range e.Evidence {
		if len(evidence.Address) > MaxAddress || len(evidence.Passage) > MaxPassage {
			return false
		}
	}
	return len(e.Wording) <= MaxWording && len(e.Evidence) <= MaxEvidence && GapsFit(e.Gaps)
}

// Excess returns by how many bytes an explanation is longer than any usual one.
func (e *Explanation) Excess() int {
	const usual = 4 << 10
	size := len(e.Wording)
	for _, evidence := range e.Evidence {
		size += len(evidence.Address) + len(evidence.Passage)
	}
	for _, gap := range e.Gaps {
		size += len(gap.Address) + len(gap.Detail)
	}
	return size - usual
}

// Shortened returns an explanation that has no excess. Its last passages go first, then the words of its gaps, and then its last sources.
func (e *Explanation) Shortened() *Explanation {
	if e.Excess() <= 0 {
		return e
	}
	short := &Explanation{Wording: e.Wording, Evidence: slices.Clone(e.Evidence), Gaps: slices.Clone(e.Gaps), Transcript: e.Transcript}
	for i := len(short.Evidence) - 1; i >= 0 && short.Excess() > 0; i-- {
		short.Evidence[i].Passage = ""
	}
	for i := len(short.Gaps) - 1; i >= 0 && short.Excess() > 0; i-- {
		short.Gaps[i].Address, short.Gaps[i].Detail = "", ""
	}
	for short.Excess() > 0 {
		short.Evidence = slices.Delete(short.Evidence, len(short.Evidence)-1, len(short.Evidence))
	}
	return short
}

// A Trouble is why a validator cannot vote yet.
type Trouble uint8

const (
	Well     Trouble = iota
	NoPages          // too few sources could be read
	NoModel          // the model could not be reached
	Nonsense         // the model was reached, but gave no reading
	Slow             // it is still at work, for far longer than usual
	Offline          // it has dropped off the log; others say this, and not itself
	Troubles         // how many there are
)

func (t Trouble) String() string {
	return [...]string{
		"none", "the sources could not be read", "the models could not be reached", "the models refused some pages, or made no sense of them",
		"the models or the sources were too slow", "validators were offline", "unknown",
	}[min(t, Troubles)]
}

// HealthEvery is how often a validator repeats its health, unless it is well
// and has no backlog. A report that is not repeated lapses.
const HealthEvery = 2 * time.Second

// LongTask is how long a validator may work on one seat before it must report a backlog, however short its queue.
const LongTask = 20 * time.Second

// Labouring is the backlog that it then reports, if its model has no queue.
const Labouring = time.Millisecond

// InLine is the backlog that it reports while seats wait for a site's rate. That is a queue, but it delays no other work.
const InLine = 2 * Labouring

// Health is the state of a validator, whatever the subject.
type Health struct {
	_       struct{} `cbor:",toarray"`
	Trouble Trouble
	Backlog time.Duration // how long new work would wait for its model; sent in whole milliseconds
	Slots   uint16        // calls that its model can take at once, or 0 if it does not say
	Pace    uint32        // seats that it can apply a second, likewise
}

// An Excuse is trouble with one subject alone. Unless it is [Slow], its sender
// stops trying until it is called again.
type Excuse struct {
	_       struct{} `cbor:",toarray"`
	Hearing HearingID
	Trouble Trouble
	Gaps    []Gap
	// Articles are those in which an appeal's seat has found anything. They may have left their lists by its next try.
	Articles []string
}

// Fits reports whether an excuse is within the bounds, and names each article once.
func (e Excuse) Fits() bool {
	size := 0
	for i, address := range e.Articles {
		size += len(address)
		if i == MaxEvidence || slices.Contains(e.Articles[:i], address) {
			return false
		}
	}
	return size <= MaxArticles && GapsFit(e.Gaps)
}
