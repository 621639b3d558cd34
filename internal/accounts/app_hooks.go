package accounts

import (
	"bytes"
	"strconv"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/strictjson"
)

// maxHookLists bounds what one validator has read in a block. They take no ration
// of its own, or an application could use up the one that its emergency votes need.
const maxHookLists = 32

// HookList returns a validator's latest for an application. Its serial is 0 if there is none.
func (b *Books) HookList(v record.Validator, app string) (list record.HookList) {
	_ = strictjson.Unmarshal(b.host.Shelf.Get(hookKey(v, app)), &list) // It was read before it was kept.
	return list
}

func hookKey(v record.Validator, app string) []byte {
	return hookSection.key(app, strconv.Itoa(int(v)))
}

// hearErrand hears a list of webhooks or a period, which a validator writes for a client. It needs no signature but that of the batch.
func (b *Books) hearErrand(carrier record.Validator, v *requestState) (Action, *Refusal) {
	if b.listed[carrier] >= maxHookLists {
		return nil, unheeded
	}
	b.listed[carrier]++
	if v.Kind == record.SealPeriod {
		return b.considerPeriod(v)
	}
	return b.considerHookList(v, func(lister record.Validator) bool { return lister == carrier })
}

func (b *Books) considerHookList(v *requestState, mayList func(record.Validator) bool) (Action, *Refusal) {
	var list record.HookList
	if v.Check() != nil || strictjson.Unmarshal(v.Body, &list) != nil {
		return Refuse(Invalid, "body", "send a JSON object with a validator, an application, a serial and its webhooks")
	}
	switch key := hookKey(list.Validator, list.App); {
	case !mayList(list.Validator):
		return Refuse(Unsigned, "validator", "only validator %d can list its webhooks", list.Validator)
	case b.Accounts[list.App] == nil:
		return Refuse(NotFound, "app", "no application is named %.128q", list.App)
	case bytes.Equal(b.host.Shelf.Get(key), v.Body):
		return nil, nil
	case list.Serial != b.HookList(list.Validator, list.App).Serial+1: // With a leap, a thief of the key could use up the serials.
		return Refuse(Conflict, "serial", "it is not one above that of the last list")
	default:
		return func() { b.host.Shelf.Put(key, bytes.Clone(v.Body)) }, nil
	}
}
