package legacy

import (
	"cmp"
	"encoding/hex"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/upgrade/stream"
)

type contract struct {
	_                    struct{} `cbor:",toarray"`
	Template, Owner      string
	Askers, Appellants   []string
	Holder               []byte
	Public               bool
	Waiting              time.Duration
	History              []revision
	Watch                *schedule
	Positions            uint64
	Questions            uint64 `since:"4"`
	HolderOwes           time.Duration
	HolderOpen, Reserved int `since:"4"`
	Origin               [8]byte
}

type revision struct {
	_                              struct{} `cbor:",toarray"`
	Kind                           record.Kind
	At, From, Until                int64
	Params, State                  []byte
	InOrder, Short, Earned, Replay skipped `since:"4"`
	Arrears                        int64   `since:"4"`
	Behind                         bool    `since:"4"`
}

type event struct {
	_                   struct{} `cbor:",toarray"`
	Anchor, First, Last int64
	Award               int64
	Paid                int64    `since:"4"`
	Edges               [2]int64 `since:"4"`
	Early, Late         skipped  `since:"4"`
	Doubted             bool     `since:"4"`
}

type schedule struct {
	_       struct{} `cbor:",toarray"`
	Every   time.Duration
	Args    []byte
	Subject [16]byte
}

type member struct {
	_               struct{} `cbor:",toarray"`
	Every           time.Duration
	Question        record.QuestionID
	Began, Award    int64
	Misses, Unasked int
	Rested, Review  int64
}

type watch struct {
	Finding        []byte
	Found, Checked int64
	Lapsed         bool
	Tokens         record.Tokens
	Claims         struct{ Opened uint64 }
}

func (s *streaming) givePolicy(id string, value []byte) {
	read := s.policy
	switch s.format {
	case Format5:
		read = s.policy5
	case Format6:
		read = s.policy6
	}
	p := read(id, value)
	if s.err != nil {
		return
	}
	p.Results, p.Questions = s.results[id], p.Questions-s.notices[id]
	s.give(p)
	s.giveQuestions(id)
}

func (s *streaming) policy(id string, value []byte) *stream.Policy {
	c := decode[contract](s, value)
	if s.err != nil {
		return nil
	}
	p := &stream.Policy{
		ID: id, Template: c.Template, Owner: c.Owner, Askers: c.Askers, Appellants: c.Appellants, Holder: c.Holder, Public: c.Public,
		Waiting: c.Waiting, Origin: c.Origin, Arrears: c.History[0].Arrears, Watch: s.watchOf(id, c),
		Positions: c.Positions, Questions: c.Questions, HolderOwes: c.HolderOwes, HolderOpen: c.HolderOpen,
	}
	if s.format == Format1 {
		p.Questions, p.HolderOpen = s.counts.of(id).asked, s.counts.of(id).ofHolder
	}
	for i, r := range c.History {
		p.History = append(p.History, stream.Revision{Kind: r.Kind, At: r.At, From: r.From, Until: r.Until, Params: r.Params, Paid: s.paid[version{id, i + 1}]})
		p.Unsettled = p.Unsettled || r.Behind
		if r.State != nil { // Each amended limit had a state of its own, and the last of a period has all its outcomes.
			p.History[c.periodOf(i)].State = r.State
		}
	}
	if e := soleEvent[event](s, id); e != nil {
		p.Sole = &stream.Sole{Award: e.Award}
	}
	return p
}

// soleEvent returns a policy's incident if it has just one, as a policy that pays once does. Others are paid by their results.
func soleEvent[T any](s *streaming, id string) (only *T) {
	count := 0
	s.scan("ai"+id+"\x00", func(_, value []byte) { only, count = decode[T](s, value), count+1 })
	if count != 1 {
		return nil
	}
	return only
}

// periodOf returns the revision that began another's period. A cancellation goes on from the terms in force just before it.
func (c *contract) periodOf(i int) int {
	for c.History[i].Kind == record.Amend || c.History[i].Kind == record.Cancel {
		r := &c.History[i]
		i--
		for r.Kind == record.Cancel && i > 0 && c.History[i].From >= r.From {
			i--
		}
	}
	return i
}

func (s *streaming) watchOf(id string, c *contract) *stream.Watch {
	if c.Watch == nil {
		return nil
	}
	name := c.Owner + "\x00" + hex.EncodeToString(c.Watch.Subject[:]) + "\x00"
	m, w := s.memberOf(s.shelf.Get([]byte("am"+name+id)), c.Watch.Every), decode[watch](s, s.shelf.Get([]byte("aw"+name)))
	return &stream.Watch{
		Every: c.Watch.Every, Args: c.Watch.Args, Pace: m.Every, Claim: m.Question, Began: m.Began, Award: m.Award, Misses: m.Misses, Rested: m.Rested,
		Finding: w.Finding, Found: w.Found, Checked: w.Checked, Lapsed: w.Lapsed, Tokens: w.Tokens, Opened: w.Claims.Opened,
	}
}

// giveQuestions merges a policy's questions in memory with those on the shelf, which are in order of position there.
func (s *streaming) giveQuestions(policy string) {
	held := s.questions[policy]
	slices.SortStableFunc(held, func(a, b *stream.Question) int { return cmp.Compare(a.Position, b.Position) })
	s.scan("kp"+policy+"\x00", func(_, address []byte) {
		shelved, err := s.shelvedQuestion(s.shelf.Get(append([]byte("qq"), address...))).plain()
		s.err = cmp.Or(s.err, err)
		for ; s.err == nil && len(held) > 0 && held[0].Position <= shelved.Position; held = held[1:] {
			s.giveQuestion(held[0])
		}
		s.giveQuestion(shelved)
	})
	for _, q := range held {
		s.giveQuestion(q)
	}
}

func (s *streaming) shelvedQuestion(value []byte) storedQuestion {
	switch s.format {
	case Format5:
		return decode[openQuestion5](s, value)
	case Format6:
		return decode[openQuestion6](s, value)
	}
	return decode[openQuestion](s, value)
}

func (s *streaming) giveQuestion(q *stream.Question) {
	if s.err == nil && !q.Limits.Check {
		if s.format == Format1 { // It did not number them, and the last needs the surest count.
			q.Earlier = s.counts.of(q.Contract).asked - 1
		}
		s.found++
		s.give(q)
	}
}
