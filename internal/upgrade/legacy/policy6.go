package legacy

import (
	"bytes"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/upgrade/stream"
)

type contract6 struct {
	_                  struct{} `cbor:",toarray"`
	Template, Owner    string
	Askers, Appellants []string
	Holder             []byte
	Public             bool
	Waiting            time.Duration
	History            []revision6
	Watch              *schedule5

	Positions, Questions uint64
	HolderOwes           time.Duration
	HolderOpen           int
	OwnerAhead           bool
	Charged              skipped
	Origin               [8]byte
	EventsEnd            skipped
	Moves                []move6
	Proposal             *proposal5
	Unagreed             []stream.Unagreed
	Outdated             bool
	Owed                 int64
}

type revision6 struct {
	_               struct{} `cbor:",toarray"`
	Kind            record.Kind
	At, From, Until int64
	Params, State   []byte
	Limit           skipped
	Paid, Credit    int64
	Standby         skipped
}

type move6 struct {
	_                 struct{} `cbor:",toarray"`
	At, From          int64
	Earlier, Template string
	Params, Later     [][]byte
	Outdated, Carried bool
	Notice            int64
}

type event6 struct {
	_                   struct{} `cbor:",toarray"`
	Anchor, First, Last int64
	Edges               skipped
	Early, Late         skipped
	Doubted, IsPartial  bool
	Filled              [2]int64
	Offered             bool
	Moves               int
	Portions            []portion6
	Offers              skipped
	Carried, Loose      bool
	Extent              int64
	Untraced            []int
}

type portion6 struct {
	_        struct{} `cbor:",toarray"`
	Revision int
	Had      struct {
		_                   struct{} `cbor:",toarray"`
		Awarded, Owed, Paid int64
	}
	Charged, Met skipped
}

type effort6 struct {
	_      struct{} `cbor:",toarray"`
	Sought int64
	Misses int
	Rested int64
}

type member6 struct {
	_             struct{} `cbor:",toarray"`
	Every         time.Duration
	Question      record.QuestionID
	Began, Award  int64
	IsBehind      bool
	Due, Behind   effort6
	Unasked       int
	Review, Plain skipped
}

type subject6 struct {
	_       struct{} `cbor:",toarray"`
	Key     skipped
	Sharers []struct {
		_                     struct{} `cbor:",toarray"`
		Owner                 string
		Every, Checks, Joined skipped
		Checked               int64

		Awaits, News, Asked, CheckedOn, Checking, Failed, Overtaken, Trouble, Recheck skipped

		Tokens record.Tokens
	}
	Due, Rests, Served, Settled skipped

	Finding struct {
		_      struct{} `cbor:",toarray"`
		Answer []byte
		Votes  []stream.Sampled
		At     int64
		Told   skipped
		Lapsed bool
	}
	News, Doubt skipped
}

func (s *streaming) policy6(id string, value []byte) *stream.Policy {
	c := decode[contract6](s, value)
	if t, isRecent := s.tallies[id]; isRecent {
		c.Positions, c.Questions = t.Positions, t.Questions
	}
	p := &stream.Policy{
		ID: id, Origin: c.Origin, Template: c.Template, Waiting: c.Waiting, Public: c.Public, Watch: s.watchOf6(id, c), Memory: s.memoryOf(id),
		Owner: c.Owner, OwnerAhead: c.OwnerAhead, Holder: c.Holder, HolderOwes: c.HolderOwes, HolderOpen: c.HolderOpen,
		Askers: c.Askers, Appellants: c.Appellants, Positions: c.Positions, Questions: c.Questions,
		Proposal: c.Proposal.plain(), Unagreed: c.Unagreed, Arrears: c.Owed, Unsettled: c.Outdated, IsRefined: s.shelf.Get([]byte("al"+id+"\x00")) == nil,
	}
	for _, r := range c.History {
		p.History = append(p.History, stream.Revision{
			Kind: r.Kind, At: r.At, From: r.From, Until: r.Until, Params: r.Params, State: r.State, Paid: r.Paid,
		})
	}
	for _, m := range c.Moves {
		p.Moves = append(p.Moves, stream.Move{
			At: m.At, From: m.From, Earlier: m.Earlier, Template: m.Template, Params: m.Params, Later: m.Later, Outdated: m.Outdated, Agreed: !m.Carried, Notice: m.Notice,
		})
	}
	if e := soleEvent[event6](s, id); e != nil {
		p.Sole = new(stream.Sole)
		for _, portion := range e.Portions {
			p.Sole.Award, p.Sole.Withheld = p.Sole.Award+portion.Had.Awarded, p.Sole.Withheld+max(portion.Had.Owed-portion.Had.Paid, 0)
		}
	}
	return p
}

func (s *streaming) watchOf6(id string, c *contract6) *stream.Watch {
	if c.Watch == nil {
		return nil
	}
	rows := s.watchRows(id, c.Owner, c.Watch)
	m, u := decode[member6](s, rows.member), decode[subject6](s, rows.subject)
	w := &stream.Watch{
		Every: c.Watch.Every, Args: c.Watch.Args, Opened: rows.opened, Pace: m.Every, Claim: m.Question, Began: m.Began, Award: m.Award,
		Sought: m.Due.Sought, Misses: m.Due.Misses, Rested: m.Due.Rested, IsBehind: m.IsBehind,
		Finding: u.Finding.Answer, Votes: u.Finding.Votes, Found: u.Finding.At, Lapsed: u.Finding.Lapsed,
	}
	for _, sharer := range u.Sharers {
		if sharer.Owner == c.Owner {
			w.Checked, w.Tokens = sharer.Checked, sharer.Tokens
		}
	}
	return w
}

func (s *streaming) memoryOf(id string) stream.Memory {
	m := stream.Memory{
		Pages:      s.shelf.Get([]byte("kn" + id)),
		Articles:   *decode[[]stream.Recalled](s, s.shelf.Get([]byte("km"+id))),
		Overturned: *decode[record.HearingID](s, s.shelf.Get([]byte("ko"+id))),
	}
	s.scan("kv"+id+"\x00", func(prompt, value []byte) {
		m.Verdicts = append(m.Verdicts, stream.Verdicts{Prompt: bytes.Clone(prompt), All: *decode[[]stream.Verdict](s, value)})
	})
	return m
}
