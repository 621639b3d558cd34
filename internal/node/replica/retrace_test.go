package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/internal/api/dossier"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
	"github.com/tallyhall/tallyhall/internal/store"
)

// miscounting returns a story with one sealed result. Its hall has miscounted once, so its log does not lead to that result.
func miscounting(t *testing.T) *story {
	s := newStory(t).patient(time.Second)
	s.genesis.CheckpointEvery = time.Hour
	s.Replica = s.open(s.disk)
	s.found()
	s.hall.Books().Place("p")
	for s.block(s.carry(s.ask("k"))); s.EndedCount() == 0 || len(s.Unsealed()) > 0; {
		s.block(s.votes(nil)...)
	}
	return s
}

func TestAReplayThatDiffersReplacesNothing(t *testing.T) {
	for _, late := range []bool{true, false} {
		s := miscounting(t)
		want, err := s.History(0, 10, true)
		s.must(errors.Join(err, s.store.Flush()))

		r := s.open(s.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 0}))
		for i := 0; err == nil && i < len(s.log); i++ {
			block := r.Inspect(s.log[i])
			if late {
				block, _ = r.InspectLate(s.log[i])
			}
			_, err = r.Apply(block)
		}
		if !errors.Is(err, seal.ErrDiverged) {
			t.Fatalf("the replay ended with %v", err)
		}
		got, err := r.History(0, 10, true)
		if s.must(errors.Join(err, r.Scrub(t.Context(), context.Context.Err))); !slices.Equal(record.Encode(got), record.Encode(want)) {
			t.Errorf("the results are %v, and were %v", got, want)
		}
	}
}

// The network may have paid another sum than this program would, since the fault can be in the payment, and the rules can be older.
func TestARetracedPolicyHasPaidWhatWasSealed(t *testing.T) {
	s := newStory(t).patient(time.Second)
	s.Replica = s.open(s.disk)
	s.agreeingBlock(s.carry(
		s.request(record.Publish, "", "", fmt.Sprintf(restartsTemplate, "plain", "", "", "")),
		s.request(record.Create, "", "plain", `[{"id":"p","params":{"threshold":48,"payout":10,"cover":99,"place":"x"},"cover":{"from":"2027-01-01T00:00:00Z"}}]`),
	))
	s.agreeingBlock()
	r := s.open(vfs.NewMem())
	for _, raw := range s.log {
		_, err := r.Apply(r.Inspect(raw))
		s.must(err)
	}
	var ended []*certificate.Question
	for s.agreeingBlock(s.carry(s.ask("k"))); len(ended) == 0 && len(s.log) < 100; {
		ended = s.agreeingBlock().Effects.Ended
	}
	due := ended[0].Paid
	ended[0].Paid += 4
	retracing := r.hall.Retrace()
	s.must(retracing.End(ended[0]))
	retracing.Finish()
	if c := r.hall.Books().Contract("p"); due == 0 || c.History[0].Paid != due+4 || c.Balance() != -4 {
		t.Errorf("after a result that paid 4 more than %d, the policy has paid %d, and owes %d", due, c.History[0].Paid, c.Balance())
	}
}

// retraced returns the story as it would go on after a recovery from a divergence, on a copy of its disk.
func (s *story) retraced() *story {
	s.must(s.store.Flush())
	after := &story{TB: s.TB, network: s.network, genesis: s.genesis, keys: s.keys, secrets: s.secrets, log: slices.Clone(s.log), roots: map[uint64]record.Digest{}}
	after.disk = s.disk.CrashClone(vfs.CrashCloneCfg{})
	s.must(store.DropUnsealed(after.disk, "store"))
	db, err := store.Open(after.disk, "store")
	s.must(err)
	loader, err := OpenLoader(s.network, s.genesis, db)
	s.must(err)
	end := uint64(len(s.log))
	read := func(height uint64) (order.Block, error) { return s.log[height-1], nil }
	retraced, err := loader.Retrace(db, read, store.Level{Height: end}, false)
	if s.must(err); retraced.Untaken != nil {
		s.Fatalf("at height %d, the blocks %v have receipts whose requests were not taken again", end, retraced.Untaken)
	}
	s.must(loader.Finish(record.Statement{State: new(record.Digest)}))
	collector, err := seal.NewCollector(s.network, s.genesis.Seal)
	s.must(err)
	root := seal.NewTree(loader.Level.Leaves).Root()
	collector.Expect(end, root)
	for v, secret := range s.secrets {
		collector.Add(record.Validator(v), secret.Sign(s.network, end, root))
	}
	seals, _, err := collector.Combine(end)
	s.must(errors.Join(err, loader.Save(seals[0].Signature), db.Close()))
	after.Replica = after.open(after.disk)
	return after
}

// checkRetracing is for a story that has had these replies at sealed heights. Every acknowledged question must get just one result,
// whose record verifies, and every policy must know what it has paid.
func (s *story) checkRetracing(asked map[uint64][]record.QuestionID) {
	sealed, err := s.store.LastSealed()
	s.must(err)
	before, err := s.History(0, 10000, false)
	s.must(err)
	after := s.retraced()
	checkSums(s.TB.(*testing.T), after.hall)
	var open []record.QuestionID
	for height, ids := range asked {
		for _, id := range ids {
			ended, err := after.Ended(id, false)
			s.must(err)
			if isOpen := after.hall.Record(id) != nil; height <= sealed && isOpen == (ended != nil) {
				s.Fatalf("after block %d, the question from block %d is open: %t, and has ended: %t", len(s.log), height, isOpen, ended != nil)
			} else if isOpen && !after.hall.Books().Held(after.hall.Record(id).Contract) {
				open = append(open, id)
			}
		}
	}
	for blocks := 0; len(open) > 0 || len(after.Unsealed()) > 0 && blocks < 20; blocks++ {
		if blocks == 2000 {
			s.Fatalf("after block %d, %d questions never end, such as %+v", len(s.log), len(open), after.hall.Record(open[0]))
		}
		after.agreeingBlock()
		open = slices.DeleteFunc(open, func(id record.QuestionID) bool { return after.hall.Record(id) == nil })
	}
	s.must(after.Scrub(s.Context(), context.Context.Err))
	history, err := after.History(0, 10000, false)
	if s.must(err); !slices.Equal(record.Encode(history[:len(before)]), record.Encode(before)) && len(before) > 0 {
		s.Fatalf("after block %d, a result has changed", len(s.log))
	}
	after.checkPayments()
}

// agreeingBlock has every validator do its duties, and find one long closure.
func (s *story) agreeingBlock(entries ...[]byte) Applied {
	for v, secret := range s.secrets {
		records := record.Records{Health: []record.Health{{}}}
		for _, link := range s.Unsealed() {
			records.Shares = append(records.Shares, secret.Sign(s.network, link.Height, link.Root))
		}
		for _, d := range s.hall.Duties(record.Validator(v)) {
			vote := record.Vote{1}
			if d.Kind == kernel.Reveal {
				records.Reveals = append(records.Reveals, record.Reveal{Hearing: d.Hearing, Explanation: &record.Explanation{}})
				continue
			} else if template := d.Case.Template(); d.Offered == nil {
				said, err := template.ParseAnswer([]byte(`{"began":"2027-01-15T07:59:00Z","hours":53,"cause":"gale"}`))
				s.must(err)
				vote = template.PackVote(d.Case.VoteOf(said))
			}
			records.Commits = append(records.Commits, record.CommitTo(d.Voter(d.To), vote, record.Salt{}))
		}
		entries = append(entries, s.entry(v, records))
	}
	block := s.next(entries...)
	if block.Time = time.Unix(1_800_000_000, 0); len(s.log) > 0 {
		block.Time = s.log[len(s.log)-1].Time.Add(time.Second)
	}
	s.log = append(s.log, block)
	applied, err := s.Apply(s.Inspect(block))
	s.must(err)
	return applied
}

// checkPayments verifies every vote record, and holds what each policy has paid to those.
func (s *story) checkPayments() {
	paid, ranks := map[string]int64{}, map[string][]uint64{}
	s.must(s.store.After(0, func(result store.Result) bool {
		encoded, err := s.store.Record(result)
		s.must(err)
		q, _, err := dossier.Decode(encoded)
		s.must(err)
		if err := certificate.Verify(q, certificate.Context{Case: s.hall.Case(q), Roster: s.hall.RosterOf, Seal: s.seed}); err != nil {
			s.Fatalf("the record of %s, which ended in block %d: %v", q.ID, q.Ended.Height, err)
		}
		var sealed record.Statement
		if s.must(record.Decode(result.Statement, &sealed)); *sealed.Grounds != new(dossier.Digester).Digest(s.hall, q) {
			s.Fatalf("the terms of %s are not those that were sealed", q.ID)
		}
		if q.Position > 0 && slices.Contains(ranks[q.Contract], q.Position) {
			s.Fatalf("%s has two results at position %d", q.Contract, q.Position)
		}
		paid[q.Contract], ranks[q.Contract] = paid[q.Contract]+q.Paid, append(ranks[q.Contract], q.Position)
		return true
	}))
	for id, want := range paid {
		var got int64
		for _, revision := range s.hall.Books().Contract(id).History {
			got += revision.Paid
		}
		if got != want {
			s.Fatalf("%s knows of payments of %d, and its results have paid %d", id, got, want)
		}
	}
}

func (s *story) seed(height uint64) (record.Digest, bool) {
	signature, err := s.store.Seal(height)
	if s.must(err); signature == nil {
		return record.Digest{}, false
	}
	return seal.Signature(signature).Seed(), true
}

func TestAClaimOutlastsACrashAndADivergence(t *testing.T) {
	s := miscounting(t)
	db, err := store.Open(vfs.NewMem(), "store")
	s.must(err)
	defer db.Close()
	loader, err := OpenLoader(s.network, s.genesis, db)
	s.must(err)
	read := func(height uint64) (order.Block, error) { return s.log[height-1], nil }
	_, err = loader.Retrace(db, read, store.Level{Height: uint64(len(s.log))}, true)
	s.must(err)
	ended, err := s.History(0, 1, true)
	s.must(err)
	was, _, err := dossier.Decode(ended[0].Encoded)
	s.must(err)
	if q := loader.replica.hall.Record(was.ID); q == nil || q.Asked.Unix != was.Asked.Unix {
		t.Errorf("the claim of %d is now %+v", was.Asked.Unix, q)
	}
}

// The store counts on a replay for what a crash takes from it.
func TestAResultOutlastsACrashAndADivergence(t *testing.T) {
	known.Bug(t, "CRASHED1", "the result that was served is gone")
	s := miscounting(t)
	served, err := s.History(0, 1, false)
	s.must(err)
	r := s.open(s.disk.CrashClone(vfs.CrashCloneCfg{}))
	for i := 0; err == nil && i < len(s.log); i++ {
		_, err = r.Apply(r.Inspect(s.log[i]))
	}
	if kept, _ := r.History(0, 1, false); !slices.Equal(record.Encode(kept), record.Encode(served)) {
		t.Error("the result that was served is gone")
	}
}
