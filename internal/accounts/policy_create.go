package accounts

import (
	"cmp"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/strictjson"
)

const (
	maxParties = 2_048 // applications named on one contract
	lastYear   = 9999
	maxWaiting = 10 * 365 * 24 * time.Hour
)

const idRule = "use up to 128 letters, digits, dots, dashes, underscores and slashes, and begin with a letter or a digit; " +
	"a number of any other form can go in the metadata"

var validID = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._/-]{0,127}$`)

// A draft is a policy as it was sent.
type draft struct {
	record.Policy
	index  int // in its request
	origin [8]byte
	madeAt int64  // if it has its contract already
	topic  string // known once its params are bound
}

func (d *draft) refusal(code RefusalCode, field, format string, args ...any) *Refusal {
	return refusal(code, fmt.Sprintf("contracts[%d].%s", d.index, field), format, args...)
}

func (b *Books) considerCreate(v *requestState) (Action, *Refusal) {
	template := b.Published(v.Subject)
	if template == nil {
		return Refuse(NotFound, "template", "none is named %q; publish it first", v.Subject)
	}
	barred := b.mayBuild(v.account)
	if building.exhausted(v.account.Building, b.Now.Clock) {
		return nil, barred
	}
	v.bound = template.binding()
	drafts, earlier, refusal := b.newPolicies(v, template)
	if len(drafts) == 0 && refusal == nil { // A repeat is acknowledged during a suspension too.
		return nil, nil
	}
	if refusal = cmp.Or(barred, b.mayAdopt(template), refusal); refusal != nil {
		return nil, refusal
	}
	now, room := b.Now.Unix, maxKept-v.account.Kept
	return v.costly(func() (Action, *Refusal) {
		// A request costs no less once part of it has been made, or one that was refused as too costly could be taken then.
		for i := 0; i < len(earlier) && v.work <= maxCreateWork; i++ {
			v.work += policyWork
			_, _ = earlier[i].contract(v, template, earlier[i].madeAt) // It was sound then.
		}
		made := make([]*Contract, len(drafts))
		for i := range drafts {
			v.work += policyWork
			c, refusal := drafts[i].contract(v, template, now)
			if refusal != nil {
				return nil, refusal
			}
			if v.work > maxCreateWork {
				return nil, tooCostly(earlier, "this template's are costly to make; leave out any that are made, and send at most %d at a time", max(i, 1))
			}
			made[i], room = c, room-contractBytes(c.ID, record.Encode(c))-c.toReserve(template)
		}
		if room < 0 {
			return nil, hoarding
		}
		v.lastly = func() *Refusal { return b.roomToWatch(v.account, made...) }
		return func() {
			for i, c := range made {
				if c.Holder != nil {
					c.HolderOwes = b.Now.Clock
				}
				b.storeRevised(c)
				b.index(c, drafts[i].topic)
			}
		}, nil
	})
}

// index lets a new contract be found by its topic, its owner, its holder and its readers.
func (b *Books) index(c *Contract, topic string) {
	b.host.Shelf.Put(append(topicSection.key(topic), c.ID...), onTopic)
	b.host.Shelf.Put(append(ownerSection.key(c.Owner), c.ID...), present)
	b.indexHolder(c)
	b.noteReaders(c)
}

// newPolicies reads a request's policies, and sets apart those that were made before.
func (b *Books) newPolicies(v *requestState, template *Template) (drafts, made []draft, _ *Refusal) {
	v.work += time.Duration(len(v.Body)) * byteWork
	var policies []record.Policy
	if err := strictjson.Unmarshal(v.Body, &policies); err != nil {
		if b.wereMade(v, template) {
			return nil, nil, nil
		}
		return nil, nil, refusal(Invalid, "contracts", "send a JSON array of objects, each with an id and params: %v", err)
	}
	origins := make(map[string][8]byte, len(policies))
	for i, p := range policies {
		d := draft{Policy: p, index: i, origin: originOf(v.App, template.Name, p)}
		if !validID.MatchString(p.ID) {
			return nil, nil, d.refusal(Invalid, "id", idRule)
		}
		if p.Public && !v.key.Scopes.Has(record.ScopeRead) && b.stored(p.ID) == nil {
			return nil, nil, blindPublisher()
		}
		if p.Adjuster != "" && b.stored(p.ID) == nil {
			if refused := b.checkEnrolled(p.Adjuster); refused != nil {
				return nil, nil, d.refusal(refused.Code, refused.Field, "%s", refused.Detail)
			}
		}
		earlier, taken := origins[p.ID]
		if encoded := b.stored(p.ID); encoded != nil {
			v.work += time.Duration(len(encoded)) * heldByteWork
			c := b.decodeContract(p.ID, encoded)
			d.madeAt = c.History[0].At
			earlier, taken, made = c.Origin, true, append(made, d)
		}
		if taken && earlier != d.origin {
			return nil, nil, d.refusal(Conflict, "id", "another contract is named %q; choose a new id", p.ID)
		}
		if v.work > maxCreateWork {
			return nil, nil, tooCostly(made, "send at most %d of these at a time", i)
		}
		if !taken {
			origins[p.ID], drafts = d.origin, append(drafts, d)
		}
	}
	return drafts, made, nil
}

func blindPublisher() *Refusal {
	return refusal(Forbidden, "key", "it cannot make public what it may not read")
}

// mayAddReader keeps a key from giving anyone a right to read that it lacks itself. A consent counts, since the last one makes the change.
func (v *requestState) mayAddReader() *Refusal {
	if v.key.Scopes.Has(record.ScopeRead) {
		return nil
	}
	return refusal(Forbidden, "key", "it cannot let another read what it may not read itself; use one with the scope read too")
}

// tooCostly refuses a request for its price. That can fall if it repeats contracts, which are priced by their size.
func tooCostly(repeated []draft, format string, most int) *Refusal {
	r := refusal(Invalid, "contracts", format, most)
	r.passing = len(repeated) > 0
	return r
}

// originOf can be short: whoever made two collide would only fool itself.
func originOf(owner, template string, p record.Policy) [8]byte {
	encoded, _ := json.Marshal(p) // it has just been decoded
	digest := record.Hash("policy", []byte(owner), []byte(template), encoded)
	return [8]byte(digest[:])
}

func (d *draft) contract(v *requestState, template *Template, now int64) (*Contract, *Refusal) {
	c := &Contract{ID: d.ID, Template: template.Name, Owner: v.App, Askers: d.Askers, Appellants: d.Appellants, Public: d.Public, Origin: d.origin}
	if len(d.Askers)+len(d.Appellants) > maxParties {
		return nil, d.refusal(Invalid, "askers", "name at most %d applications", maxParties)
	}
	for _, name := range slices.Concat(d.Askers, d.Appellants) {
		if !validName.MatchString(name) {
			return nil, d.refusal(Invalid, "askers", "%.128q is not an application's name", name)
		}
	}
	if d.Holder != "" {
		key, ok := v.parseHolder(d.Holder)
		if !ok {
			return nil, d.refusal(Invalid, "holder", notAHolderKey)
		}
		c.Holder = key
	}
	if d.Adjuster != "" {
		if refused := c.mayName(d.Adjuster, template); refused != nil {
			return nil, d.refusal(refused.Code, "adjuster", "%s", refused.Detail)
		}
		c.Adjuster = d.Adjuster
	}
	label, field, err := record.NewLabel(d.Currency, d.Metadata)
	if err != nil {
		return nil, d.refusal(Invalid, field, "%v", err)
	}
	c.Label = label
	if d.Cover.Waiting != "" {
		waiting, ok := contract.ParseDuration(d.Cover.Waiting)
		if !ok || waiting < 0 || waiting > maxWaiting {
			return nil, d.refusal(Invalid, "cover.waiting", `write a duration of up to ten years, like "72h" or "14d"`)
		}
		c.Waiting = waiting
	}
	if d.Params == nil { // In a history that would mean "as before", and there is nothing before.
		d.Params = []byte("{}")
	}
	terms, err := v.bind(template, d.Params)
	if err != nil {
		return nil, d.refusal(Invalid, "params", "%v", err)
	}
	days := calendarOf(terms, now)
	from, until, refused := days.resolve(edge{d.Cover.From, d.Cover.Starts}, edge{d.Cover.Until, d.Cover.Ends})
	if refused != nil {
		return nil, d.refusal(refused.Code, "cover."+refused.Field, "%s", refused.Detail)
	}
	first := Revision{Kind: record.Create, At: now, From: days.onADay(unixOr(from, now)), Until: days.onADay(unixOr(until, never)), Params: d.Params}
	if from := time.UnixMilli(first.From).UTC(); !from.After(time.Time{}) || from.Year() > lastYear {
		return nil, d.refusal(Invalid, "cover.from", "give a time between the years 1 and %d", lastYear)
	}
	if first.Until <= days.afterWaiting(first.From, c.Waiting) {
		refused = d.refusal(Invalid, "cover.until", "the cover would end before it begins; give a later end, or an earlier cover.from")
		refused.passing = isFromNow(d.Cover.Ends)
		return nil, refused
	}
	if err := first.open(terms); err != nil {
		return nil, d.refusal(Invalid, "params", "%v", err)
	}
	c.History, d.topic = []Revision{first}, topicOf(c.Owner, template, terms)
	if d.Watch != nil {
		c.Watch, refused = v.scheduleOf(d.Watch, template, terms)
		if refused != nil {
			return nil, d.refusal(refused.Code, refused.Field, "%s", refused.Detail)
		}
	}
	return c, nil
}
