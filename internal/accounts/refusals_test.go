package accounts_test

import (
	"encoding/hex"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/record"
)

// carriedLate has validator 6 carry, a month on, a signed request that it once saw.
func (s *stage) carriedLate(r record.Request) *accounts.Refusal {
	s.pass(30 * day)
	return s.carry(6, r)[0].Refusal
}

// briefly signs a request again as the SDKs do, for a few minutes.
func (s *stage) briefly(r record.Request) record.Request {
	r.Until = s.now.Unix + record.SignatureLife.Milliseconds()
	r.Sign(network, keyOf("insurer"))
	return r
}

// Whoever kept a copy of a request that was refused carries it once things have changed.
func TestARefusedRequestIsTakenLater(t *testing.T) {
	t.Run("a revoked key comes back", func(t *testing.T) {
		s := newStage(t)
		s.create("p", "")
		s.want(taken, s.addingKey("insurer", "desk", record.AllScopes, 0))
		again := s.addingKey("insurer", "desk", record.AllScopes, 0) // the SDKs give each call a new idempotency key
		s.want(accounts.Conflict, again)
		s.want(taken, s.revoking("insurer", "desk")) // it has been stolen
		s.want(accounts.Unsigned, s.requestBy("insurer", "desk", record.Cancel, "p", "{}"))

		s.carriedLate(again)
		if s.carry(6, s.requestBy("insurer", "desk", record.RevokeKey, hex.EncodeToString(publicOf("insurer")), ""))[0].Refusal == nil {
			t.Errorf("the revoked key signs again, and has revoked the owner's. The application's only key is now %q", s.books.Keys("insurer")[0].Name)
		}
	})
	t.Run("a cancelled policy is renewed", func(t *testing.T) {
		s := newStage(t)
		s.create("p", "")
		renewal := s.briefly(s.request("insurer", record.Renew, "p", `{"until":`+in(365*day)+`}`))
		s.want(accounts.Conflict, renewal) // its cover has no end
		s.want(taken, s.request("insurer", record.Cancel, "p", "{}"))

		s.carriedLate(renewal)
		s.pass(30 * day)
		s.pays(0, "p", 40*day, 60)
	})
	t.Run("a renewed policy is cancelled", func(t *testing.T) {
		s := newStage(t)
		s.create("p", `"cover":{"until":`+in(day)+`}`)
		s.pass(2 * day)
		cancellation := s.briefly(s.request("insurer", record.Cancel, "p", "{}"))
		s.want(accounts.Conflict, cancellation) // it has ended already
		s.want(taken, s.request("insurer", record.Renew, "p", `{"until":`+in(365*day)+`}`))

		s.carriedLate(cancellation)
		s.pass(30 * day)
		s.pays(100, "p", 40*day, 60)
	})
}

func TestARefusalHoldsUntilItsSignatureHasExpired(t *testing.T) {
	s := newStage(t)
	ask := s.request("insurer", record.Ask, "p", "{}")
	withheld := s.briefly(ask) // by a liar, so its sender signs again
	s.pass(time.Minute)
	refused := s.briefly(ask)
	if !s.books.Vet(&refused, s).Unsettled {
		t.Error("a node may tell a refusal that the books do not yet remember")
	}
	s.want(accounts.NotFound, refused)
	s.create("p", "")
	if told := s.books.Vet(&refused, s); codeOf(told) != accounts.NotFound || told.Unsettled {
		t.Errorf("another node then says %+v", told)
	}
	for range 2 * record.SignatureLife / (10 * time.Second) {
		s.want(accounts.Unsigned, refused)
		s.want(accounts.Unsigned, withheld)
		s.pass(8 * time.Second)
	}
	s.want(taken, s.briefly(ask))
}
