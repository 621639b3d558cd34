package accounts_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyhall/tallyhall/internal/record"
)

// Books that are restored before every block take every contract from the shelf again.
func TestBooksThatRememberContractsAgreeWithThoseThatForget(t *testing.T) {
	story := func(forgetful bool) []byte {
		s := newStage(t)
		s.forgetful = forgetful
		s.create("p", `"cover":{"until":`+in(100*day)+`}`)
		for n := range 20 { // until the contract is too large to be remembered
			s.pass(4 * day)
			open := s.ask("p")
			s.books.Contract("p").History[0].State = []byte("a reader's own copy")
			s.want(taken, s.request("insurer", record.Amend, "p", fmt.Sprintf(`{"params":{"payout":%d}}`, n+1)))
			s.books.Place("p")
			s.settle(open, s.now.Clock-day, 60)
		}
		s.create("q", `"cover":{"until":`+in(100*day)+`}`)
		s.ask("q")
		s.pass(100 * day)
		s.books.Place("q")
		s.want(taken, s.request("insurer", record.Renew, "q", `{"until":`+in(300*day)+`}`))
		s.pays(100, "q", 90*day, 60)
		return s.snapshot()
	}
	if !bytes.Equal(story(true), story(false)) {
		t.Error("the two give different snapshots")
	}
}

func TestCountingChangesNoSnapshotThatHasBeenMade(t *testing.T) {
	s := newStage(t)
	s.create("p", `"askers":["claimant"]`)
	s.ask("p")
	for n := uint64(1); n < 70_000; n++ {
		s.books.Enter("p")
		if got := s.books.Place("p"); got != n {
			t.Fatalf("position %d is handed out as %d", n, got)
		}
		if stored := maps.Collect(s.books.Contracts("p"))["p"](); !bytes.Equal(record.Encode(stored), record.Encode(s.books.Peek("p"))) {
			t.Fatalf("after %d positions it is stored as %+v", n, stored)
		}
	}
	before, frozen := s.snapshot(), s.books.Freeze()
	s.books.Place("p")
	if !bytes.Equal(before, bytes.Join(slices.Collect(frozen), nil)) {
		t.Error("a snapshot has a later count")
	}
}

// Each policy is changed between two questions of one batch, after both have been drafted.
func TestBooksThatReadAheadAgreeWithThoseThatDoNot(t *testing.T) {
	story := func(readsAhead bool) []byte {
		s, told := newStage(t), []byte(nil)
		s.forgetful = false
		for i, change := range []record.Request{
			s.request("insurer", record.Amend, "p0", `{"params":{"payout":7}}`),
			s.request("insurer", record.Move, "p1", `{"params":{"place":"tarn"}}`),
			s.request("insurer", record.Cancel, "p2", `{}`),
		} {
			id := fmt.Sprint("p", i)
			s.create(id, `"cover":{"until":`+in(100*day)+`}`)
			ask := func(args string) record.Request { return s.request("insurer", record.Ask, id, args) }
			batch := record.Verified{Batch: &record.Batch{Records: record.Records{Requests: []record.Request{ask("{}"), change, ask("{}"), ask(`{"x":1}`)}}}}
			if readsAhead {
				s.books.ReadAhead([]record.Verified{batch})
			}
			s.pass(day)
			for n, reply := range s.books.Take(batch, s) {
				if (reply.Refusal != nil) != (n == 3) {
					t.Fatalf("request %d on %s: %v", n, id, reply.Refusal)
				}
			}
			for _, asked := range s.drain() {
				told = fmt.Append(told, must(asked.Case.Subject()), must(asked.Case.Rule(closed(asked, s.now.Clock, 60))), asked.Size)
			}
		}
		return append(told, s.snapshot()...)
	}
	if !bytes.Equal(story(true), story(false)) {
		t.Error("the two differ")
	}
}

func TestAnIdleContractLeavesMemoryAndKeepsItsCounters(t *testing.T) {
	story := func(forgetful bool) []byte {
		s, random, asked := newStage(t), rand.New(rand.NewPCG(1, 2)), map[string]uint64{}
		s.forgetful = forgetful
		s.want(taken, s.request("insurer", record.Create, "closure", book(12, 3, "")))
		if s.books.InMemory() != 0 {
			t.Error("a contract that nobody has asked about is in memory")
		}
		for range 300 {
			id := fmt.Sprint("p", random.IntN(1+random.IntN(12)))
			if !forgetful {
				asks := []record.Request{{Kind: record.Ask, Subject: id}, {Kind: record.Ask, Subject: "p11"}}
				s.books.ReadAhead([]record.Verified{{Batch: &record.Batch{Records: record.Records{Requests: asks}}}})
			}
			s.ask(id)
			earlier, _ := s.books.Enter(id)
			s.books.ForgetIdle(random.IntN(8))
			asked[id]++
			if position := s.books.Place(id); earlier+1 != asked[id] || position != asked[id] || s.books.InMemory() > 8 {
				t.Fatalf("question %d on %s follows %d and has position %d, with %d in memory", asked[id], id, earlier, position, s.books.InMemory())
			}
		}
		return s.snapshot()
	}
	if !bytes.Equal(story(true), story(false)) {
		t.Error("books that are restored differ from those that read ahead")
	}
}
