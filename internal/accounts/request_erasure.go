package accounts

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/record"
)

// A party's statements and reasons are never on the log: a few validators keep
// them. An erasure tells those validators to forget, and stays on the shelf for
// one that was away at the time.

// everyAuthor stands for all of them, in an erasure by the contract's owner.
const everyAuthor = ""

// ErasedAt returns the time, in Unix milliseconds, up to which all that author
// wrote on a question is to be forgotten; 0 if nothing is.
func (b *Books) ErasedAt(contract string, id record.QuestionID, author string) (unix int64) {
	for _, whose := range []string{author, everyAuthor} {
		if value := b.host.Shelf.Get(erasureSection.key(contract, id.String(), whose)); value != nil {
			at, _ := cutTime(value)
			unix = max(unix, at)
		}
	}
	return unix
}

// Reason returns the hash of an appeal's reason, and when that was filed, or nil. The vote record
// has them too, but each node keeps those for as long as it likes, and every keeper must judge a text alike.
func (b *Books) Reason(contract string, id record.QuestionID, author string, appeal record.Digest) (hash []byte, unix int64) {
	if value := b.host.Shelf.Get(reasonKey(contract, id, author, appeal)); value != nil {
		unix, hash = cutTime(value)
	}
	return slices.Clone(hash), unix
}

func (b *Books) noteReason(contract string, a *Appeal) {
	if len(a.Text) > 0 {
		b.host.Shelf.Put(reasonKey(contract, a.Question, a.App, a.Request), append(appendTime(nil, b.Now.Unix), a.Text...))
	}
}

func reasonKey(contract string, id record.QuestionID, author string, appeal record.Digest) []byte {
	return reasonSection.key(contract, id.String(), author, string(appeal[:]))
}

// considerErase lets a contract's owner erase every text on a question, and any other party its own.
func (b *Books) considerErase(v *requestState) (Action, *Refusal) {
	id, err := record.ParseQuestionID(string(v.Body))
	if err != nil {
		return Refuse(NotFound, "id", "%v", err)
	}
	c, refusal := b.findContract(v, v.Subject)
	if record.IsOneOff(v.Subject) {
		c, refusal = v.oneOffToErase(id)
	}
	if refusal != nil {
		return nil, refusal
	}
	if !c.IsParty(v.App) {
		return Refuse(Forbidden, "application", "%q is no party to the question's contract", v.App)
	}
	v.work += shelfWork
	if _, _, asked := v.questions.Asked(id, record.Digest{}); !asked {
		return Refuse(NotFound, "id", "no question has it")
	}
	if v.account != nil {
		refusal = b.mayBuild(v.account)
	} else if b.holderRationed(c) {
		refusal = holderRation
	}
	if refusal != nil {
		return nil, refusal
	}
	whose := v.App
	if v.App == c.Owner {
		whose = everyAuthor
	}
	return func() {
		b.chargeHolder(v, c)
		b.host.Shelf.Put(erasureSection.key(c.ID, id.String(), whose), appendTime(nil, b.Now.Unix))
	}, nil
}
