package legacy

import (
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/upgrade/stream"
)

type contract5 struct {
	_                  struct{} `cbor:",toarray"`
	Template, Owner    string
	Askers, Appellants []string
	Holder             []byte
	Public             bool
	Waiting            time.Duration
	History            []struct {
		_               struct{} `cbor:",toarray"`
		Kind            record.Kind
		At, From, Until int64
		Params, State   []byte
		Limit           skipped
		Paid            int64
	}
	Watch                *schedule5
	Positions, Questions uint64
	HolderOwes           time.Duration
	HolderOpen           int
	OwnerAhead           bool
	Charged              skipped
	Origin               [8]byte
	EventsEnd            skipped
	Moves                []struct {
		_        struct{} `cbor:",toarray"`
		At, From int64
		Earlier  string
		Template string
		Params   [][]byte
		Outdated bool
	}
	Proposal *proposal5
	Outdated skipped
	Owed     int64
}

type schedule5 struct {
	_       struct{} `cbor:",toarray"`
	Every   time.Duration
	Args    []byte
	Subject [16]byte
	Class   [8]byte
}

type proposal5 struct {
	_       struct{} `cbor:",toarray"`
	Move    []byte
	Waiting []string
}

func (p *proposal5) plain() *stream.Proposal {
	if p == nil {
		return nil
	}
	return &stream.Proposal{Move: p.Move, Waiting: p.Waiting}
}

type event5 struct {
	_                          struct{} `cbor:",toarray"`
	Anchor, First, Last, Award int64
	Edges                      [2]int64
	Early, Late                skipped
	Doubted, Offered           bool
	Moves                      int
	Withheld                   []struct {
		_        struct{} `cbor:",toarray"`
		Revision int
		Sum      int64
	}
}

type member5 struct {
	_               struct{} `cbor:",toarray"`
	Every           time.Duration
	Question        record.QuestionID
	Began, Award    int64
	Misses, Unasked int
	Rested          int64
	Review, Plain   skipped
}

type watch5 struct {
	_ struct{} `cbor:",toarray"`

	Owner, Subject, Policies, Every, Quickest, HasFinding skipped

	Claims struct {
		_                    struct{} `cbor:",toarray"`
		Since, Cursor, Again skipped
		Opened               uint64
		Latest               skipped
	}
}

type subject5 struct {
	_       struct{} `cbor:",toarray"`
	Key     skipped
	Sharers []struct {
		_     struct{} `cbor:",toarray"`
		Owner string

		Every, Checks, Asked, CheckedOn, Checking, Failed, Overtaken, Trouble, Recheck skipped

		Tokens record.Tokens
	}
	Due, Rests, Served skipped
	Checked            int64
	Settled            skipped
	Finding            struct {
		_      struct{} `cbor:",toarray"`
		Answer []byte
		Votes  []stream.Sampled
		At     int64
		Lapsed bool
	}
	Doubt skipped
}

func (s *streaming) policy5(id string, value []byte) *stream.Policy {
	c := decode[contract5](s, value)
	if t, isRecent := s.tallies[id]; isRecent {
		c.Positions, c.Questions = t.Positions, t.Questions
	}
	p := &stream.Policy{
		ID: id, Origin: c.Origin, Template: c.Template, Waiting: c.Waiting, Public: c.Public, Arrears: c.Owed, Watch: s.watchOf5(id, c),
		Owner: c.Owner, OwnerAhead: c.OwnerAhead, Holder: c.Holder, HolderOwes: c.HolderOwes, HolderOpen: c.HolderOpen,
		Askers: c.Askers, Appellants: c.Appellants, Positions: c.Positions, Questions: c.Questions, Proposal: c.Proposal.plain(),
	}
	for _, r := range c.History {
		p.History = append(p.History, stream.Revision{Kind: r.Kind, At: r.At, From: r.From, Until: r.Until, Params: r.Params, State: r.State, Paid: r.Paid})
	}
	for _, m := range c.Moves {
		p.Moves = append(p.Moves, stream.Move{At: m.At, From: m.From, Earlier: m.Earlier, Template: m.Template, Params: m.Params, Outdated: m.Outdated})
	}
	if e := soleEvent[event5](s, id); e != nil {
		p.Sole = &stream.Sole{Award: e.Award}
		for _, w := range e.Withheld {
			p.Sole.Withheld += w.Sum
		}
	}
	return p
}

func (s *streaming) watchOf5(id string, c *contract5) *stream.Watch {
	if c.Watch == nil {
		return nil
	}
	rows := s.watchRows(id, c.Owner, c.Watch)
	m, u := decode[member5](s, rows.member), decode[subject5](s, rows.subject)
	w := &stream.Watch{
		Every: c.Watch.Every, Args: c.Watch.Args, Opened: rows.opened,
		Pace: m.Every, Claim: m.Question, Began: m.Began, Award: m.Award, Misses: m.Misses, Rested: m.Rested,
		Finding: u.Finding.Answer, Votes: u.Finding.Votes, Found: u.Finding.At, Lapsed: u.Finding.Lapsed, Checked: u.Checked,
	}
	for _, sharer := range u.Sharers {
		if sharer.Owner == c.Owner {
			w.Tokens = sharer.Tokens
		}
	}
	return w
}

// watchRows are what the shelf has on one watched policy.
type watchRows struct {
	member, subject []byte
	opened          uint64 // claims, on all of its owner's policies that share the subject
}

func (s *streaming) watchRows(id, owner string, schedule *schedule5) watchRows {
	subject := string(schedule.Subject[:]) + "\x00"
	name := owner + "\x00" + subject
	return watchRows{
		member:  s.shelf.Get([]byte("am" + name + string(schedule.Class[:]) + id)),
		subject: s.shelf.Get([]byte("au" + subject)),
		opened:  decode[watch5](s, s.shelf.Get([]byte("aw"+name))).Claims.Opened,
	}
}
