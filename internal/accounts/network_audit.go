package accounts

import (
	"cmp"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/strictjson"
)

// considerPeriod changes nothing: its receipt is all that is wanted. The node that seals that fills in the last result.
func (b *Books) considerPeriod(v *requestState) (Action, *Refusal) {
	p := new(record.Period)
	if strictjson.Unmarshal(v.Body, p) != nil || b.Accounts[p.Owner] == nil {
		return Refuse(Invalid, "body", "send the period of an enrolled application")
	}
	p.Until = cmp.Or(p.Until, b.Now.Unix)
	switch {
	case p.Until > b.Now.Unix:
		return Refuse(Invalid, "until", "the period has not ended, since the log's time is %s; give it no end, to audit it so far", timeText(b.Now.Unix))
	case p.From < 0 || p.From >= p.Until:
		return Refuse(Invalid, "from", "a period begins before it ends, and no earlier than 1970")
	}
	v.period = p
	return nil, nil
}
