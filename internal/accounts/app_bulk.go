package accounts

import (
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

// An application's own site can make every seat's answer long, and every node must carry
// and keep those bytes. But a liar can make its own vote long on anyone's question. So an
// application has a debt with each validator for that one's long votes, and is refused new
// questions only while over a third of those debts are past their grace.
const (
	bulkByteWork = time.Microsecond // so one application has a megabyte a second, from all validators together
	bulkGrace    = 30 * time.Second
)

// bulk is what an application owes for the bytes of long votes.
type bulk struct {
	BulkDebts []time.Duration // by validator
	BulkDebt  time.Duration   // the largest that liars cannot have caused, when the account was last settled
}

var bulky = refusal(Full, "application", "the answers to its questions are so long that it has used its share of the log; retry later")

func (b *Books) carrying() ration { return ration{parts: 1, in: b.validators, grace: bulkGrace} }

// longVotesWork is a price that holds questions to the ration for bytes, if each has eight hearings of the longest votes and their explanations.
func (b *Books) longVotesWork() time.Duration {
	const hearings, explanations = 8, 128 << 10
	bytes := hearings * (b.validators*(record.MaxVote+record.MaxArticles) + explanations)
	return time.Duration(bytes) * bulkByteWork * time.Duration(asking.parts) / time.Duration(asking.in)
}

// PayBytes charges a share for the bytes by which a validator's vote is longer than usual.
func (b *Books) PayBytes(payer string, v record.Validator, excess int) {
	a := b.shareOf(payer)
	if lacking := b.settings.Members - len(a.BulkDebts); lacking > 0 {
		a.BulkDebts = append(a.BulkDebts, make([]time.Duration, lacking)...)
	}
	a.BulkDebts[v] = b.carrying().charge(a.BulkDebts[v], b.Now.Clock, time.Duration(excess)*bulkByteWork)
	b.unsettle(b.accountOf(payer))
}

func (b *Books) settleBulk(a *share) {
	var debts []time.Duration
	for v, debt := range a.BulkDebts {
		if debt > b.Now.Clock && b.isMember(record.Validator(v)) {
			debts = append(debts, debt)
		}
	}
	a.BulkDebt = 0
	if len(debts) > b.liars() {
		slices.Sort(debts)
		a.BulkDebt = debts[len(debts)-1-b.liars()]
	}
}
