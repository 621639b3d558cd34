package replica

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/examples"
	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// blockAt applies a block whose proposer has chosen its date.
func (s *story) blockAt(date time.Time, entries ...[]byte) Applied {
	block := s.next(entries...)
	block.Time, block.Lag = date, date.Sub(block.Time)
	s.log = append(s.log, block)
	applied, err := s.Apply(s.Inspect(block))
	s.must(err)
	return applied
}

func kindsOf(a Applied) (kinds []record.Kind) {
	for _, reply := range a.Effects.Replies {
		kinds = append(kinds, reply.Kind)
	}
	return kinds
}

// seated returns the matter of the latest hearing that has seats, and who has them.
func (s *story) seated() (m *kernel.Matter, seats []record.Validator) {
	for _, h := range s.hall.Hearings() {
		for v := range record.Validator(validators) {
			for _, d := range s.hall.Duties(v) {
				if d.Hearing == h.ID() {
					m, seats = d.Matter, h.Order(validators)
				}
			}
		}
	}
	return m, seats
}

// The proposer of the block that holds a request chooses that block's date, and could choose one from before it was sent.
func TestARequestIsDatedByTheBlockAfterItsOwn(t *testing.T) {
	s := begin(t)
	first, second := record.QuestionFor("app", "k"), record.QuestionFor("app", "l")
	appeal := s.request(record.Appeal, "a", first.String(), "")
	own := s.block(s.carry(s.ask("k"), s.request(record.Cancel, "c", "p", "{}"), s.ask("l"), appeal))
	if kinds := kindsOf(own); !slices.Equal(kinds, []record.Kind{record.Ask, record.Appeal}) {
		t.Fatalf("only the appeal, and the question that is behind nothing, may not wait; the replies are to %v", kinds)
	}
	for q := range s.hall.InMemory {
		t.Fatalf("%s is listed before it has its date", q.ID)
	}
	if s.hall.Question(first) != nil || s.OpenTree().Has(first) {
		t.Fatal("a question is shown before it has its date")
	}

	next := s.block(s.shares()...)
	date := next.Block.Time.UnixMilli()
	for _, id := range []record.QuestionID{first, second} {
		if q := s.hall.Question(id); q == nil || q.Asked.Unix != date || !s.OpenTree().Has(id) {
			t.Errorf("after the next block, a question is %+v", q)
		}
	}
	if kinds, end := kindsOf(next), s.hall.Books().Peek("p").End(); !slices.Equal(kinds, []record.Kind{record.Cancel, record.Ask}) || end != date {
		t.Errorf("the next block is dated %d, the cover ends at %d, and the replies are to %v", date, end, kinds)
	}
}

// The port closes after the date of the block that carries the claim, and before the claim was sent.
func TestABackdatedBlockMakesNoClaimTooEarly(t *testing.T) {
	s := newStory(t).patient(time.Second)
	s.Replica = s.open(s.disk)
	s.found()
	began := s.block(s.votes(nil)...).Block.Time.Add(time.Hour)
	s.blockAt(began.Add(-time.Second), s.carry(s.ask("k")))
	s.blockAt(began.Add(time.Second), s.votes(nil)...)
	m, _ := s.seated()
	answer, err := m.Case.Template().ParseAnswer(fmt.Appendf(nil, `{"closed": true, "began": %q, "hours": 50}`, began.UTC().Format(time.RFC3339)))
	s.must(err)
	if award, err := m.Case.Award(answer); award != 1 || err != nil {
		t.Errorf("its seats find an award of %d, %v", award, err)
	}
}

// The next proposer has the seal, and tries dates past the end of the signature, the key, the cover and the day.
func TestTheNextProposerCannotRefuseAQuestionOrChangeItsDraw(t *testing.T) {
	var want string
	for _, later := range []time.Duration{2 * time.Millisecond, 2 * time.Second, time.Minute, 48 * time.Hour} {
		s := begin(t)
		ends := s.next().Time.Add(expiryMargin + 5*time.Second)
		brief := strings.Replace(policy("q"), `"params"`, `"cover": {"ends": "+40s"}, "params"`, 1)
		s.enter(s.carry(s.addKey(ends), s.request(record.Create, "", "port_closure", "["+brief+"]")))
		ask := s.request(record.Ask, "k", "q", "{}")
		ask.Until = ends.UnixMilli()
		ask.Sign(s.network, s.keys[1])
		own := s.block(append(s.shares(), s.carry(ask))...)
		if replies := own.Effects.Replies; len(replies) != 1 || replies[0].Refusal != nil {
			t.Fatalf("its own block replied %+v", replies)
		}

		date := own.Block.Time.Add(later)
		s.blockAt(date, s.shares()...)
		q := s.hall.Question(record.QuestionFor("app", "k"))
		m, seats := s.seated()
		if q == nil || q.Asked.Unix != date.UnixMilli() || m == nil || m.Draw.Height != own.Block.Height {
			t.Fatalf("dated %v later, the question is %+v, and its hearing is %+v", later, q, m)
		}
		got := fmt.Sprint(m.Draw, m.Subject.Key, seats)
		if want == "" {
			want = got
		} else if got != want {
			t.Errorf("dated %v later, it has the draw %s, and not %s", later, got, want)
		}
	}
}

// addKey gives the application the second validator's key, until a time.
func (s *story) addKey(until time.Time) record.Request {
	body, err := json.Marshal(record.Key{Public: s.keys[1].Public().(ed25519.PublicKey), Scopes: record.AllScopes, Expires: until.UnixMilli()})
	s.must(err)
	return s.request(record.AddKey, "key", "", string(body))
}

// A faulty proposer holds the question until it has expired, and then dates its block back. After a long stall, it can do so by more.
func TestABackdatedBlockRevivesNoSignatureOrKey(t *testing.T) {
	for _, c := range []struct {
		ofKey       bool
		stall, back time.Duration
	}{{false, time.Second, 5 * time.Second}, {true, time.Second, 5 * time.Second}, {false, 10 * time.Minute, time.Minute}, {true, 10 * time.Minute, time.Minute}} {
		s := begin(t)
		ends := s.next().Time.Add(time.Hour)
		s.enter(s.carry(s.addKey(ends)))
		ask, key := s.ask("k"), s.keys[1]
		if !c.ofKey {
			ask.Until, key = ends.UnixMilli(), s.keys[0]
		}
		ask.Sign(s.network, key)
		s.blockAt(ends.Add(-c.back - c.stall))
		if own := s.blockAt(ends.Add(-c.back), s.carry(ask)); len(own.Effects.Replies) > 0 || len(s.hall.Hearings()) > 0 {
			t.Fatalf("%+v: its own block replied %+v", c, own.Effects.Replies)
		}
		if replies := s.blockAt(ends.Add(time.Second)).Effects.Replies; len(replies) != 1 || replies[0].Refusal == nil || replies[0].Refusal.Code == accounts.Full {
			t.Errorf("%+v: the next block replied %+v", c, replies)
		}
	}
}

// A checkpoint is encoded while later blocks are applied.
func TestACheckpointKeepsAQuestionUndated(t *testing.T) {
	s := begin(t)
	s.block(s.carry(s.ask("k")))
	want, frozen := slices.Concat(slices.Collect(s.hall.Freeze())...), s.hall.Freeze()
	s.block(s.shares()...)
	if got := slices.Concat(slices.Collect(frozen)...); !slices.Equal(got, want) {
		t.Error("the next block changed it")
	}
}

func TestAQuestionWhoseHearingTurnsOnItsDateIsDrawnByTheBlockThatDatesIt(t *testing.T) {
	const day = 24 * time.Hour
	closure := string(examples.Source("port_closure"))
	variant := func(s *story, old, changed string) {
		source := strings.NewReplacer("name: port_closure", "name: variant", old, changed).Replace(closure)
		s.enter(s.carry(s.request(record.Publish, "", "", source), s.request(record.Create, "", "variant", "["+policy("q")+"]")))
	}
	for name, prepare := range map[string]func(*story){
		"its prompt reads the day": func(s *story) { variant(s, "Count only hours", "It is {{ today }}. Count only hours") },
		"its award reads the time": func(s *story) { variant(s, "answer.closed &&", "asked > answer.began && answer.closed &&") },
		"its terms are about to change": func(s *story) {
			variant(s, "risk:", "risk:")
			s.enter(s.carry(s.request(record.Amend, "a", "q", `{"params": {"payout": 2}, "starts": "+1h"}`)))
		},
		"an earlier hearing may be recent enough": func(s *story) {
			variant(s, "risk:", "max_age: 1m\nrisk:")
			s.block(s.carry(s.request(record.Ask, "earlier", "q", "{}")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t)
			prepare(s)
			before := len(s.hall.Hearings())
			own := s.block(s.carry(s.request(record.Ask, "k", "q", "{}")))
			if replies := own.Effects.Replies; len(replies) != 1 || replies[0].Refusal != nil || len(s.hall.Hearings()) != before {
				t.Fatalf("its own block replied %+v, and called %d hearings", replies, len(s.hall.Hearings())-before)
			}
			next := s.blockAt(own.Block.Time.Add(day), s.shares()...)
			s.blockAt(next.Block.Time.Add(time.Second), s.shares()...)
			q := s.hall.Question(record.QuestionFor("app", "k"))
			subject, err := s.hall.Case(q.Question).Subject()
			s.must(err)
			if m, _ := s.seated(); q.Asked != next.Effects.Now || m.Draw.Height != next.Block.Height || m.Subject.Key != subject.Key {
				t.Errorf("it was asked at %+v, and its hearing is %+v", q.Asked, m)
			}
		})
	}
}

func TestAQuestionsReceiptWaitsForItsDate(t *testing.T) {
	s := begin(t)
	s.block(s.shares()...)
	receipt := func(request record.Request, then func()) error {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		_, _, err := s.Receipt(ctx, request.Digest(), func() error {
			own := s.block(append(s.shares(), s.carry(request))...)
			s.must(s.CheckSeal(own.Block.Height, s.sealFor(*own.Sign)))
			s.Lasts(own.Block.Height)
			s.EarlySeals()
			if then == nil {
				time.AfterFunc(50*time.Millisecond, cancel)
			} else {
				then()
			}
			return nil
		})
		return err
	}
	if err := receipt(s.ask("k"), nil); !errors.Is(err, context.Canceled) {
		t.Fatalf("before its date: got %v", err)
	}
	if err := receipt(s.ask("l"), func() { s.block() }); err != nil {
		t.Errorf("one block after its own: got %v", err)
	}
}
