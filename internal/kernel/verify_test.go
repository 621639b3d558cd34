package kernel_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A seal shows that a record is the one that the network kept. Verify must show, without that, that it follows the rules.
func TestVerifyRejectsARecordThatDoesNotFollow(t *testing.T) {
	type question = certificate.Question
	leader := func(q *question) *certificate.Seat { return &q.Rounds[0].Hearing.Seats[q.Rounds[0].Count.Leader] }
	changes := map[string]func(*question){
		"the seed":           func(q *question) { q.Rounds[0].Hearing.Draw.Seed[0]++ },
		"the seal":           func(q *question) { q.Rounds[0].Hearing.Draw.Height++ },
		"the epoch":          func(q *question) { q.Rounds[0].Hearing.Draw.Epoch += 100 },
		"who is drawn last":  func(q *question) { q.Rounds[0].Hearing.Draw.Last = []byte{0xff, 0xff, 0xff, 0xff, 0xff} },
		"the subject":        func(q *question) { q.Rounds[0].Hearing.Subject[0]++ },
		"a seat":             func(q *question) { leader(q).Validator++ },
		"a salt":             func(q *question) { leader(q).Salt[0]++ },
		"a commitment":       func(q *question) { leader(q).Commitment[0]++ },
		"a vote":             func(q *question) { q.Rounds[0].Hearing.Vote(q.Rounds[0].Count.Leader)[1]++ },
		"a vote's number":    func(q *question) { leader(q).Vote += 50 },
		"an early reveal":    func(q *question) { leader(q).Revealed = leader(q).Closed },
		"a bar":              func(q *question) { q.Rounds[0].Count.Bar-- },
		"a rung":             func(q *question) { q.Rounds[0].Count.Seats++ },
		"the leader":         func(q *question) { q.Rounds[0].Count.Leader += 500 },
		"who agreed":         func(q *question) { q.Rounds[0].Count.Agreed = nil },
		"whether it is sure": func(q *question) { q.Rounds[0].Count.Sure = !q.Rounds[0].Count.Sure },
		"the answer":         func(q *question) { q.Rounds[0].Answer = []byte(`{"hours":99}`) },
		"the ranges":         func(q *question) { q.Rounds[0].Ranges = []byte(`{}`) },
		"the award":          func(q *question) { q.Rounds[0].Ruling.Award++ },
		"what was paid":      func(q *question) { q.Paid = 101 },
		"no hearing":         func(q *question) { q.Rounds[0].Hearing = nil },
		"no rounds":          func(q *question) { q.Rounds = nil },
		"a round twice":      func(q *question) { q.Rounds = append(q.Rounds, q.Rounds[0]) },
		"which round stands": func(q *question) { q.Standing++ },
		"an unheard appeal":  func(q *question) { q.Appeals = append(q.Appeals, certificate.Appeal{Filed: q.Ended}) },
		"an early end":       func(q *question) { q.Ended.Clock = q.Accepted.Clock + 1 },
		"a window":           func(q *question) { q.Windows[0].Height++ },
		"the acceptance":     func(q *question) { q.Accepted.Height-- },
		"the status":         func(q *question) { q.Status = certificate.Undetermined },
	}
	tried := 0
	for seed := uint64(0); tried < 30; seed++ {
		w, _ := play(seed, nil)
		for _, sound := range w.ended {
			if sound.Status != certificate.Final || sound.Rounds[0].Count.Verdict != certificate.Passed || sound.Rounds[0].Ranges == nil {
				continue
			}
			tried++
			for name, change := range changes {
				q := new(question)
				must(0, record.Decode(record.Encode(sound), q))
				change(q)
				if certificate.Verify(q, w.context(q)) == nil {
					t.Errorf("seed %d: %s can be changed", seed, name)
				}
			}
		}
	}
}

func TestOneModelFamilyCannotDecideAlone(t *testing.T) {
	alone := 0
	for tries := 0; alone == 0; tries++ {
		w := newWorld(members(40, true), 5, nil, certificate.Limits{Window: window, Patience: patience})
		everySeat := func(act func(record.Validator)) func() {
			return func() {
				for _, v := range w.k.Hearing(1).Order(5) {
					act(v)
				}
				w.k.Close(w.k.Hearing(1), nil, 0, 0)
				w.k.Decide(w.k.Hearing(1))
			}
		}
		blocks := append(slices.Repeat([]func(){func() {}}, tries), // each height has another seal
			func() { w.ask("low", "gale") },
			func() { w.seal(); w.k.Seat(w.k.Hearing(1), 5, 0) },
			everySeat(func(v record.Validator) { w.commit(1, v, voteFor(policies["low"].template, 31)) }),
			everySeat(func(v record.Validator) { w.reveal(1, v) }))
		for _, act := range blocks {
			if _, err := w.block(time.Second, act); err != nil {
				t.Fatal(err)
			}
		}
		if w.k.Question(w.asked[0]).Status == certificate.Pending {
			alone++
		}
	}
}

// The article that an excuse names is in doubt, and holds the count open. A kernel that had counted already once missed that.
func TestARestoredKernelCountsAnExcusesArticlesAlike(t *testing.T) {
	w := newWorld(members(100, false), 5, nil, certificate.Limits{Window: window, Patience: patience})
	must(w.block(time.Second, func() { w.ask("feeds", "gale") }))
	must(w.block(time.Second, w.seal))
	h := w.k.Hearing(1)
	must(w.block(time.Second, func() {
		w.k.Seat(h, 9, 0)
		for _, v := range h.Order(8) {
			w.commit(1, v, voteFor(policies["feeds"].template, 31))
		}
		w.k.Close(h, nil, 0, 0)
	}))
	must(w.block(time.Second, func() {
		for _, v := range h.Order(8) {
			w.reveal(1, v)
		}
	}))
	before := h.Waiting()[0].Tally().State
	must(w.block(time.Second, func() {
		w.k.Excuse(h.Seat(8).Validator, record.Excuse{Hearing: 1, Trouble: record.NoPages, Articles: []string{"http://a.example/news/closed"}}, 4)
	}))
	running, restored := h.Waiting()[0].Tally().State, w.fork(w.snapshot()).k.Hearing(1).Waiting()[0].Tally().State
	if !before.Passes() || restored.Passes() || running != restored {
		t.Errorf("the count was %v; it is now %v, and %v after a restart", before, running, restored)
	}
}
