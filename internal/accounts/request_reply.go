package accounts

import (
	"fmt"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

// A Reply says what became of a request. A repeat of one that was taken is
// taken again, to no further effect, and so earns a receipt of its own.
type Reply struct {
	Request  record.Digest
	Kind     record.Kind
	Question record.QuestionID // for Ask, Appeal and Erase
	Bound    record.Binding    // what a Publish, a Create or a new Ask that was taken is bound to
	Period   *record.Period    // that was to be sealed
	Owner    string            // of the contract, for an Ask or an Appeal that was taken, if its question is open
	Until    int64             // of a request that was taken, unless its question has ended
	Accepted bool              // whether its question has an answer
	Refusal  *Refusal          // nil if it was taken
	Spent    []byte            // its signature, if a seal is to prove the refusal
}

// Receipt returns what is sealed for a request that was taken.
func (r *Reply) Receipt() record.Statement {
	receipt := record.Statement{Receipt: &r.Request, Owner: r.Owner, Until: r.Until, Accepted: r.Accepted, Period: r.Period}
	if r.Bound.Template != "" {
		receipt.Bound = &r.Bound
	}
	return receipt
}

// An Action is what taking a request does; nil if it has all been done before.
// Working it out alters nothing, so a refusal never leaves half of one behind.
type Action func()

// A Refusal is why a request changed nothing.
type Refusal struct {
	Code   RefusalCode
	Field  string // the part of the request at fault
	Detail string // the problem and its fix

	RetryAfter time.Duration // until a cap, or a bar on appeals, lifts by itself
	Covers     int64         // if the books have noted a refusal: the latest expiry of the signatures that this holds for

	// Unsettled is set by [Books.Vet] if a later block could still take the request.
	// Carrying it to the log settles that, one way or the other, and its carrier then owes Debt.
	Unsettled bool
	Debt      time.Duration
	lasting   bool // no later block could
	passing   bool // one could, though few with its code are like that
}

func (r *Refusal) Error() string { return r.Field + ": " + r.Detail }

// A RefusalCode sorts refusals by what the sender can do about them.
type RefusalCode uint8

const (
	Unsigned  RefusalCode = iota + 1 // a carrier can cause this one, so it says nothing about the true request
	Forbidden                        // the application may not do this
	NotFound
	Invalid
	Conflict // the key or name is taken by something different
	TooLate  // no appeal can be heard now
	NoAllowance
	Full      // the application or the network has no room for now
	Capped    // the application has spent what it lets itself
	Overtaken // the answer that an appeal names has been replaced, and so never stands again
)

// Refuse returns a refusal in the form that considering a request does.
func Refuse(code RefusalCode, field, format string, args ...any) (Action, *Refusal) {
	return nil, refusal(code, field, format, args...)
}

func refusal(code RefusalCode, field, format string, args ...any) *Refusal {
	return &Refusal{Code: code, Field: field, Detail: fmt.Sprintf(format, args...)}
}

var (
	forged = refusal(Unsigned, "signature", "it was not made by this application's key, for this network")
	// A carrier can spoil a request and keep its digest, as by adding an empty link.
	malformed = refusal(Unsigned, "signature", "it was not checked, since this copy of the request is malformed")

	unknownKey = refusal(Unsigned, "signature", "its key is not this application's, has expired or was revoked")
	expired    = refusal(Unsigned, "signature", "it has expired; check your clock, and sign again")
	spent      = refusal(Unsigned, "signature", "it has been refused before; sign again")
	unheeded   = refusal(Unsigned, "signature", "it was not checked, since this validator has carried too much to no effect; send it to another")
	rationed   = refusal(Full, "application", "it has used its share of the network's time; retry in a few seconds")
	hoarding   = refusal(Forbidden, "application", "its templates and contracts take all the room that one application may have")
)
