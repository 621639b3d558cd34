package accounts

import (
	"bytes"
	"cmp"
	"fmt"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/shelving"
)

const (
	// maxSweeps bounds one application's sweeps that are under way.
	maxSweeps = 100
	// policiesAtOnce is the most that one sweep asks in a block.
	policiesAtOnce = 1000
	// sweepsReachBack is how long after its cover has ended a policy is still
	// included, since an incident may be reported well after it began.
	sweepsReachBack = 30 * 24 * time.Hour
)

// A Sweep asks one question of every policy that an application has on a
// subject, some hundreds in each block. The key of each question is the sweep's,
// a slash, and the policy's id, with # and a height if that was used for another. It lives on the shelf.
type Sweep struct {
	record.Submission
	Contract string // the policy that named the subject
	Topic    string
	Cursor   string // the last policy that it has dealt with
	Asked    int
	Skipped  int // policies that are quarantined, or long expired
	Done     bool
	Height   uint64 // at which it was taken
	Unix     int64  `since:"8"` // and when. Its claims have this date, however long they wait to be opened.
}

// A departure takes the place of a policy's row under a topic that it left while a sweep was under way. That sweep still asks it.
type departure struct {
	_      struct{} `cbor:",toarray"`
	Height uint64
	Moves  int // before the edition that had the topic
}

// onTopic is the row of a policy under its present topic.
var onTopic = []byte{1}

func (b *Books) changeTopic(before *Contract, left, joined string) {
	if key := append(topicSection.key(left), before.ID...); b.Accounts[before.Owner].Sweeps > 0 {
		b.put(key, departure{Height: b.Now.Height, Moves: len(before.Moves)})
	} else {
		b.host.Shelf.Delete(key)
	}
	b.host.Shelf.Put(append(topicSection.key(joined), before.ID...), onTopic)
}

// argsFor returns those of a sweep's question on a policy, given its row under the topic. isIncluded is false if it had left by then.
func (sweep *Sweep) argsFor(c *Contract, row []byte) (args []byte, isIncluded bool) {
	if bytes.Equal(row, onTopic) {
		return sweep.Args, true
	}
	left, args := shelving.Decode[departure](row), sweep.Args
	if !c.Withdrawn(c.Edition(left.Moves)) {
		args = withEdition(sweep.Args, left.Moves+1)
	}
	return args, left.Height >= sweep.Height
}

// topicOf names all that an owner's policies must share, for the same args to have the same subject.
func topicOf(owner string, template *Template, terms *contract.Terms) string {
	topic := terms.Topic()
	digest := record.Hash("topic", []byte(owner), template.digest[:], topic[:])
	return string(digest[:16])
}

// Sweep returns a copy of the sweep that an application started under a key, or nil.
func (b *Books) Sweep(app, key string) *Sweep {
	return shelving.Decode[Sweep](b.host.Shelf.Get(sweepSection.key(app, key)))
}

func (b *Books) considerAskAll(v *requestState) (Action, *Refusal) {
	c, refusal := b.ownContract(v)
	switch {
	case refusal != nil:
		return nil, refusal
	case v.Text != nil:
		return Refuse(Invalid, "statement", "a statement belongs to one claim; leave it out")
	case v.account.Sweeps >= maxSweeps:
		return Refuse(Full, "application", "it has %d such requests under way; retry when some are done", maxSweeps)
	}
	if refusal := b.withinCap(v.account); refusal != nil {
		return nil, refusal
	}
	template := b.Template(c.Template)
	return v.costly(func() (Action, *Refusal) {
		v.work += time.Duration(contract.Weight(v.Body)) * byteWork
		terms, err := v.bind(template, c.Params(len(c.History)-1))
		if err == nil {
			_, err = terms.Ask(v.Body)
		}
		if err != nil {
			return Refuse(Invalid, "args", "%v", err)
		}
		sweep := Sweep{Submission: v.Submission(), Contract: c.ID, Topic: topicOf(c.Owner, template, terms), Height: b.Now.Height, Unix: b.Now.Unix}
		return func() {
			v.account.Sweeps++
			b.put(sweepSection.key(v.App, v.Key), sweep)
			b.schedule(b.Now.Unix, askAllChore, v.App+"\x00"+v.Key)
		}, nil
	})
}

func (b *Books) askMore(s *shift, name string) {
	key := sweepSection.key(name)
	sweep := shelving.Decode[Sweep](b.host.Shelf.Get(key))
	defer b.put(key, sweep)
	sweep.Unix = cmp.Or(sweep.Unix, b.Now.Unix) // Earlier rules did not keep it.
	policies := b.page(topicSection.key(sweep.Topic), sweep.Cursor, policiesAtOnce)
	s.work += time.Duration(len(policies)) * lookupWork
	for _, policy := range policies {
		if s.over() {
			b.schedule(b.Now.Unix, askAllChore, name)
			return
		}
		if b.askOne(s, sweep, b.fetch(s, string(policy.Key)), policy.Value) != nil {
			b.putOff(s, askAllChore, name)
			return
		}
		sweep.Cursor = string(policy.Key)
	}
	if len(policies) == policiesAtOnce {
		b.schedule(b.Now.Unix, askAllChore, name)
		return
	}
	sweep.Done = true
	b.Accounts[sweep.App].Sweeps--
}

// askOne returns a refusal only if it is to be tried again.
func (b *Books) askOne(s *shift, sweep *Sweep, c *Contract, row []byte) *Refusal {
	args, isIncluded := sweep.argsFor(c, row)
	if !isIncluded {
		return nil
	}
	if b.Held(c.ID) || c.End() < sweep.Unix-sweepsReachBack.Milliseconds() {
		s.work += shelfWork
		sweep.Skipped++
		return nil
	}
	edition, _ := c.editionFor(args) // If there is none, the claim is refused.
	ask := &Ask{Submission: sweep.Submission, AsOf: c.notBeforeEdition(edition.Moves, sweep.Unix)}
	ask.Key, ask.Args = ask.Key+"/"+c.ID, args
	if b.keyIsTaken(s, c, ask) {
		ask.Key += fmt.Sprint("#", b.Now.Height)
		s.work += shelfWork
		if b.keyIsTaken(s, c, ask) {
			return refusal(Conflict, "Idempotency-Key", "it was used for another question")
		}
	}
	switch refusal := b.open(s, c, ask); {
	case refusal == nil:
		sweep.Asked++
	case refusal.Code == Invalid, refusal == ownerAhead, refusal == ledgerFull, refusal == ledgerBusy:
		sweep.Skipped++
	default:
		return refusal
	}
	return nil
}

// keyIsTaken reports whether a question's key was used for another.
func (b *Books) keyIsTaken(s *shift, c *Contract, ask *Ask) bool {
	same, _, asked := s.questions.Asked(ask.id(), ask.Submission.Request(c.ID).Digest())
	return asked && !same
}
