package hall

import (
	"fmt"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/upgrade/stream"
)

// A Loader fills a new hall from a stream. It is all that an upgrade knows of the hall.
// Between any two entries the hall is whole, and can be frozen.
type Loader struct{ *Hall }

// NewLoader returns one whose hall stands where the head says, and holds nothing yet.
func NewLoader(cfg Config, host Host, head stream.Head) (*Loader, error) {
	h, err := loaded(cfg, host, head.Kept)
	if err != nil {
		return nil, err
	}
	h.clock.Now, h.clock.Voted = certificate.CarryMoment(head.Now), head.Now.Unix
	h.books.LoadHead(head)
	h.kernel.LoadHead(head)
	return &Loader{h}, nil
}

func loaded(cfg Config, host Host, kept *stream.KeptBooks) (*Hall, error) {
	if kept == nil {
		return New(cfg, host)
	}
	books, err := accounts.TakeOver(cfg.accounts(), host.Host, kept)
	if err != nil {
		return nil, err
	}
	return around(books, cfg, host), nil
}

// Load takes the next entry.
func (l *Loader) Load(entry stream.Entry) error {
	switch e := entry.(type) {
	case *stream.Question:
		return l.loadQuestion(e)
	case *stream.Policy:
		return l.loadPolicy(e)
	case *stream.KeptRow:
		if !accounts.IsRow(e.Key) {
			return l.kernel.CarryRow(e)
		}
	case *stream.KeptQuestion:
		if err := l.kernel.CarryQuestion(e); err != nil {
			return fmt.Errorf("question %s: %w", e.ID, err)
		}
		return nil
	}
	return l.books.Load(entry)
}

func (l *Loader) loadPolicy(p *stream.Policy) error {
	if err := l.books.Load(p); err != nil {
		return err
	}
	c, editions := l.books.Peek(p.ID), make([]record.Edition, len(p.Moves)+1)
	for moves := range editions {
		editions[moves] = c.Edition(moves)
	}
	l.kernel.LoadMemory(p, editions)
	return nil
}

func (l *Loader) loadQuestion(open *stream.Question) error {
	q := certificate.Carry(open)
	size, err := l.books.SizeOf(askOf(q, nil, 0))
	if err != nil {
		return fmt.Errorf("question %s: %w", q.ID, err)
	}
	l.kernel.LoadQuestion(q, size, open)
	if q.Outcome() == nil {
		l.books.LookBackSoon(askOf(q, nil, 0))
	} else {
		l.tellStanding(q)
	}
	return nil
}
