package api

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// submit gets an authenticated request on the log, and returns its receipt.
// By then this node has applied all that was ordered before the call.
func (s *server) submit(ctx context.Context, r *record.Request) (*client.Receipt, error) {
	var receipt *client.Receipt
	err := s.screen(ctx, r)
	if err == nil {
		receipt, err = s.carry(ctx, r)
	}
	return receipt, s.withRefusalProof(ctx, r, err)
}

// screen turns away what this node should not carry to the log.
func (s *server) screen(ctx context.Context, r *record.Request) error {
	if err := s.whole(); err != nil {
		return err
	}
	if err := s.vet(ctx, r); err != nil || r.Kind != record.Ask {
		return err
	}
	return s.admit(r.App, record.QuestionFor(r.App, r.Key))
}

// carry tells a bearer of a noted refusal only once that covers every signature which any node made before the request came.
//
// This node may have been behind, and have met an old note. So once it has caught up, it has the note renewed, by the signature that
// is refused already. A new one would be a claim of its own, which could be taken after another node had told the bearer "no".
func (s *server) carry(ctx context.Context, r *record.Request) (*client.Receipt, error) {
	receipt, err := s.carryOnce(ctx, r)
	if first := notedRefusal(err); first != nil && r.ByNode {
		return s.renew(ctx, r, first)
	}
	return receipt, err
}

func (s *server) renew(ctx context.Context, r *record.Request, first *accounts.Refusal) (*client.Receipt, error) {
	latest := accounts.BearersExpiry(s.logDate(), first.Covers)
	if !s.affords(r, first) {
		return nil, unsure(errRepeats)
	}
	receipt, err := s.carryOnce(ctx, r)
	switch renewed := notedRefusal(err); {
	case renewed == nil:
		return receipt, err
	case renewed.Covers < latest:
		return nil, unsure(errHeldUp)
	default:
		return nil, refused(renewed.InWordsOf(first))
	}
}

// notedRefusal returns the cause of an error, if that is a refusal which the books have noted.
func notedRefusal(err error) *accounts.Refusal {
	if p, ok := errors.AsType[*problem](err); ok && p.cause != nil && p.cause.Covers != 0 {
		return p.cause
	}
	return nil
}

func (s *server) carryOnce(ctx context.Context, r *record.Request) (*client.Receipt, error) {
	// A node that is behind may meet an old copy of the request, and take its
	// fate for news. The nonce rules that out. An appeal travels apart from it, and may land
	// later, so a refusal is told only if the hall would refuse every copy from now on.
	ctx, cancel := context.WithTimeout(ctx, submitLimit)
	defer cancel()
	synced := make(chan error, 1)
	go func() { synced <- s.backend.Sync(ctx) }()
	proof, refusal, err := s.backend.Submit(ctx, r)
	if err == nil {
		err = <-synced
	}
	if err == nil && refusal != nil {
		err = s.backend.Sync(ctx) // The hall may take this node's copy a block after that nonce.
	}
	if err != nil {
		return nil, unsure(err)
	}
	if refusal == nil {
		return client.ReceiptFor(r, proof), nil
	}
	showsUnsealed(ctx)
	refusal = s.foretell(r).InWordsOf(refusal)
	switch {
	case refusal == nil:
		return nil, unsure(errors.New("the hall refused a copy of the request, but would take one now"))
	case refusal.Unsettled: // Everyone has seen its signature by now, even if this node made it.
		return nil, unsure(errors.New("the hall refused a copy of the request, but could take another"))
	case r.ByNode && r.Until <= s.logDate():
		return nil, unsure(errHeldUp)
	case refusal.Code == accounts.TooLate:
		if receipt, err := s.takenEarlier(r); receipt != nil || err != nil {
			return receipt, err
		}
	}
	return nil, refused(refusal)
}

// vet keeps off the log what the hall would refuse, unless the hall must remember that.
func (s *server) vet(ctx context.Context, r *record.Request) error {
	if r.Kind == record.Publish || r.Kind == record.Create {
		if !s.waste.charge(replays(r), 0, time.Now()) { // or they would take their application's turns
			return unsure(errRepeats)
		}
		done, err := s.costly(ctx)
		if err != nil {
			return err
		}
		defer done()
	}
	refusal, err := s.foretellAfresh(ctx, r)
	switch {
	case err != nil:
		return err
	case refusal == nil || refusal.Unsettled:
		return s.vetRepeat(r, refusal)
	case s.leavesToLog(r, refusal) && s.affords(r, refusal):
		return nil
	case refusal.Code == accounts.Invalid || refusal.Code == accounts.Full || refusal.Code == accounts.Overtaken:
		return refused(refusal)
	}
	if err := s.sync(ctx); err != nil {
		return err
	}
	refusal, err = s.foretellAfresh(ctx, r)
	if err != nil {
		return err
	} else if refusal == nil || refusal.Unsettled {
		return s.vetRepeat(r, refusal)
	}
	if refusal.Code == accounts.TooLate {
		if receipt, err := s.takenEarlier(r); receipt != nil || err != nil {
			return unsure(errRepeats)
		}
	}
	return refused(refusal)
}

// leavesToLog reports whether an appeal is carried though this node's hall would refuse it. If the node is behind, the window is
// running, and finding out would take as long as letting the log decide. No lag explains a refusal that is final,
// and a client asks a third of the network to bear that out: if each of them carried a copy, late appeals would fill the blocks.
func (s *server) leavesToLog(r *record.Request, refusal *accounts.Refusal) bool {
	mayBeLag := refusal.Code == accounts.NotFound || refusal.Code == accounts.TooLate
	if r.Kind != record.Appeal || !mayBeLag {
		return false
	}
	return s.takingOf(r) != nil || !refusal.IsFinal() // One that was taken is owed a receipt.
}

func (s *server) vetRepeat(r *record.Request, refusal *accounts.Refusal) error {
	if !s.affords(r, refusal) {
		return unsure(errRepeats)
	}
	return nil
}

// foretell returns what the next block would say to r. Blocks wait while the hall
// is lent, so all that the sender could make costly is done after that.
func (s *server) foretell(r *record.Request) *accounts.Refusal {
	var finish func(locked func(look func())) *accounts.Refusal
	s.backend.Read(func(h *hall.Hall) { finish = h.VetApart(r) })
	return finish(func(look func()) { s.backend.Read(func(*hall.Hall) { look() }) })
}

var errHeldUp = errors.New("it was behind, and another copy of the request may have been refused since this one came")

// foretellAfresh signs a bearer's request again if a note from before the request came covers it.
// Any other may be of a later try, whose sender has been told "no" for good. Once the signature has expired, such a note may be gone.
func (s *server) foretellAfresh(ctx context.Context, r *record.Request) (*accounts.Refusal, error) {
	v, refusal := visitOf(ctx), s.foretell(r)
	if !r.ByNode {
		return refusal, nil
	}
	if refusal != nil && refusal.Covers != 0 && s.now() == v.reached {
		s.signFor(v.caller.secret, r, v.reached, refusal.Covers)
		refusal = s.foretell(r)
	}
	if refusal != nil && (refusal.Covers != 0 || r.Until <= s.logDate()) {
		return nil, unsure(errHeldUp)
	}
	return refusal, nil
}

func (s *server) now() (now certificate.Moment) {
	s.backend.Read(func(h *hall.Hall) { now = h.Now() })
	return now
}

// admit turns new questions away while the validator is overloaded. One that is
// already on the log costs nothing more, and its sender must get to hear of it.
func (s *server) admit(app string, id record.QuestionID) error {
	health := s.backend.Health()
	if !health.Overloaded || health.Hogs != nil && !slices.Contains(health.Hogs, app) {
		return nil
	}
	seen, err := s.look(id, false)
	if err == nil && seen.stage == unknown {
		return busy(health.Backlog)
	}
	return err
}

// acknowledge makes a write whose only reply is its receipt.
func (s *server) acknowledge(ctx context.Context, from Credentials, r *record.Request) (*client.Acknowledgement, error) {
	if err := s.authenticate(ctx, from, r); err != nil {
		return nil, err
	}
	receipt, err := s.submit(ctx, r)
	return &client.Acknowledgement{Receipt: receipt}, err
}
