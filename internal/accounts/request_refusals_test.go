package accounts_test

import (
	"encoding/hex"
	"sort"
	"strings"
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

// A claim is refused, and its policy is then made. To a carrier in debt only new questions are free, and this one is not.
func TestAttackCarryingASpentSignatureForFree(t *testing.T) {
	s, checks := trusting(t)
	spent := s.briefly(s.request("insurer", record.Ask, "later", "{}"))
	s.want(accounts.NotFound, spent)
	s.create("later", "")
	s.flood(50_000, func(int) record.Request { return spent })
	if *checks > 25_000 {
		t.Errorf("%d copies were checked and parsed in one block, and nobody paid", *checks)
	}
}

// The same, with a signature that could be taken if its carrier did not say that it came before the refusal.
func TestAttackCarryingAnOvertakenCopyForFree(t *testing.T) {
	s, checks := trusting(t)
	ask := s.request("insurer", record.Ask, "later", "{}")
	s.want(accounts.NotFound, s.briefly(ask))
	s.create("later", "")
	overtaken := s.briefly(ask)
	overtaken.Came = 1
	if codes := s.flood(50_000, func(int) record.Request { return overtaken }); codes[taken] > 0 || *checks > 25_000 {
		t.Errorf("%d copies were checked and parsed in one block, and got %v", *checks, codes)
	}
}

// A liar says of an old signature, in each block, that it has just come. A new one takes two blocks to arrive.
func TestAttackRenewingARefusalSoThatNoNewSignatureIsTaken(t *testing.T) {
	s := newStage(t)
	ask := s.request("insurer", record.Ask, "later", "{}")
	old := s.briefly(ask)
	s.pass(time.Second)
	s.want(accounts.NotFound, s.briefly(ask))
	s.create("later", "")
	for try, want := range []accounts.RefusalCode{accounts.Full, taken} {
		fresh := s.briefly(ask)
		fresh.Came, old.Came = s.now.Height+1, s.now.Height+1
		s.pass(time.Second)
		s.carry(6, old)
		s.pass(time.Second)
		if got := s.carry(0, fresh)[0].Refusal; codeOf(got) != want {
			t.Fatalf("try %d got %v", try+1, got)
		}
	}
}

// A thief runs up an honest validator's debt in the application's name.
func TestAttackWastingSoThatAKeyCannotBeRevoked(t *testing.T) {
	s, _ := trusting(t)
	s.want(taken, s.addingKey("insurer", "desk", record.ScopeAsk, 0))
	junk := s.requestBy("insurer", "desk", record.AskAll, "kessa", `{"no":1}`)
	if codes := s.flood(50_000, func(int) record.Request { return junk }); codes[accounts.Unsigned] == 0 {
		t.Fatalf("control: %v", codes)
	}
	if refusal := s.carry(3, s.revoking("insurer", "desk"))[0].Refusal; refusal != nil {
		t.Errorf("the stolen token cannot be revoked: %v", refusal)
	}
}

// Two workers send one claim. The first must not be told "no" for good once the second has had it taken.
func TestARefusalIsNotToldOfWhatHasSinceBeenTaken(t *testing.T) {
	s := newStage(t)
	ask := s.request("insurer", record.Ask, "p", "{}")
	first := s.briefly(ask)
	s.want(accounts.NotFound, first)
	s.create("p", "")
	s.want(taken, s.briefly(ask))
	s.want(taken, first)
}

// Its words can repeat the request, four times as long. Some are the compiler's, which validators need not share.
func TestARefusalIsRememberedWithoutItsWords(t *testing.T) {
	s := newStage(t)
	s.create("p", "")
	junk, before := s.briefly(s.request("insurer", record.Amend, "p", `{"`+strings.Repeat("\x7f", 30_000)+`":1}`)), len(s.snapshot())
	s.want(accounts.Invalid, junk)
	if grew := len(s.snapshot()) - before; grew > 1000 {
		t.Errorf("one refusal put %d bytes on every validator's shelf", grew)
	}
	if told := s.books.Vet(&junk, s); told.Unsettled || !strings.Contains(told.Detail, "unknown field") {
		t.Errorf("its sender is then told %.100v", told)
	}
}

// Until its policy is made, a holder cannot be told from a stranger.
func TestAHoldersRefusalHoldsBeforeItsPolicyIsMade(t *testing.T) {
	s := newStage(t)
	early := record.Request{Kind: record.Ask, App: record.HolderName(publicOf("holder")), Key: "k", Subject: "p", Body: []byte("{}")}
	early.Until = s.now.Unix + record.SignatureLife.Milliseconds()
	early.Sign(network, keyOf("holder"))
	s.want(accounts.NotFound, early)
	s.create("p", `"holder":"`+hex.EncodeToString(publicOf("holder"))+`"`)
	if s.carry(6, early)[0].Refusal == nil {
		t.Error("the claim that got 404 has been taken")
	}
}

// Its sender makes the policies in smaller parts, and leaves out the last. What is left of the whole must not then be cheap enough.
func TestACreateThatWasTooCostlyStaysRefused(t *testing.T) {
	s, _ := trusting(t)
	const digits = "[0, 1, 2, 3, 4, 5, 6, 7, 8, 9]"
	costly := strings.Replace(closure, "closure", "costly", 1) + "require:\n  it is slow: '" + digits + ".all(i, " + digits + ".all(j, i + j + params.payout >= 0))'\n"
	s.want(taken, s.request("insurer", record.Publish, "", costly))
	creating := func(n int) record.Request {
		return s.briefly(s.request("insurer", record.Create, "costly", book(n, 1, "")))
	}
	many := 100
	for s.books.Vet(new(creating(many)), s) == nil {
		many += many / 2
	}
	whole := creating(many)
	if told := s.books.Vet(&whole, s); !strings.Contains(told.Detail, "at a time") || told.Unsettled {
		t.Fatalf("control: %+v", told)
	}
	s.want(taken, creating(many/2))
	if s.carry(6, whole)[0].Refusal == nil {
		t.Error("the policies that got 422 have been made")
	}
}

// What a create costs depends on the stored size of the contracts that it repeats, and a contract shrinks when its watch stops.
func TestACreateThatWasTooCostlyStaysRefusedWhenItsContractsShrink(t *testing.T) {
	s, _ := trusting(t)
	const digits = "[0, 1, 2, 3, 4, 5, 6, 7, 8, 9]"
	costly := strings.Replace(closure, "closure", "costly", 1) + "require:\n  it is slow: '" + digits + ".all(i, [0, 1, 2].all(j, i + j + params.payout >= 0))'\n"
	s.want(taken, s.request("insurer", record.Publish, "", costly))
	const made = `{"id":"p","params":{"place":"kessa"}},`
	creating := func(repeats int, id string) record.Request {
		return s.briefly(s.request("insurer", record.Create, "costly", "["+strings.Repeat(made, repeats)+`{"id":"`+id+`","params":{"place":"kessa"}}]`))
	}
	s.want(taken, creating(0, "p"))
	s.want(taken, s.request("insurer", record.Watch, "p", `{"every":"1h","args":{"incident":"`+strings.Repeat("x", 40)+`"}}`))
	whole := creating(sort.Search(6000, func(n int) bool { return s.books.Vet(new(creating(n, "q")), s) != nil }), "q")
	if told := s.want(accounts.Invalid, whole).Refusal; !strings.Contains(told.Detail, "at a time") {
		t.Fatalf("control: %v", told)
	}
	s.want(taken, s.request("insurer", record.Watch, "p", "null"))
	if s.carry(6, whole)[0].Refusal == nil {
		t.Error("the policy that got 422 has been made")
	}
}

func TestACreateWithNoRoomToWatchStaysRefused(t *testing.T) {
	s, _ := trusting(t)
	const often = `"watch":{"every":"5s"}`
	s.want(taken, s.request("insurer", record.Create, "closure", book(500, 500, ","+often)))
	another := s.briefly(s.creating("another", often))
	s.want(accounts.Invalid, another)
	s.want(taken, s.request("insurer", record.Watch, "p0", "null"))
	if s.carry(6, another)[0].Refusal == nil {
		t.Error("the policy that got 422 has been made")
	}
	s.want(taken, s.briefly(another))
}

func TestAQuestionThatGot402StaysRefused(t *testing.T) {
	s := newStage(t)
	s.create("p", "")
	s.setCap(`{"daily":5000}`)
	s.ask("p")
	s.report("insurer", 1000, 0, 1, 2, 3, 4)
	s.pass(time.Second)
	capped := s.briefly(s.request("insurer", record.Ask, "p", "{}"))
	if told := s.books.Vet(&capped, s); codeOf(told) != accounts.Capped || !told.Unsettled {
		t.Errorf("before the books remember it, a node is told %+v", told)
	}
	s.want(accounts.Capped, capped)
	if told := s.books.Vet(&capped, s); told.Unsettled || told.RetryAfter == 0 {
		t.Errorf("once they do, it is told %+v", told)
	}
	s.setCap(`{}`)
	if s.carry(6, capped)[0].Refusal == nil {
		t.Error("the question that got 402 has been taken")
	}
	s.want(taken, s.briefly(capped))
}

// A key that has expired can be added again, with more scopes.
func TestARefusalForAScopeOutlastsItsKey(t *testing.T) {
	s := newStage(t)
	s.create("p", "")
	s.want(taken, s.addingKey("insurer", "desk", record.ScopeAsk, time.Minute))
	cancellation := s.briefly(s.request("insurer", record.Cancel, "p", "{}"))
	cancellation.Sign(network, keyOf("desk"))
	s.want(accounts.Forbidden, cancellation)
	s.pass(2 * time.Minute)
	s.want(taken, s.addingKey("insurer", "desk", record.AllScopes, 0))
	if s.carry(6, cancellation)[0].Refusal == nil {
		t.Error("the cancellation that got 403 has been taken")
	}
}
