package outbox

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

// A rig drives an outbox on a simulated clock, and plays its log.
type rig struct {
	*testing.T
	*Outbox
	height uint64

	appending sync.Mutex
	appended  [][]byte
	demanded  int
	refuse    bool
}

func run(t *testing.T, story func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		d := &rig{T: t}
		d.Outbox = New(Config{Key: ed25519.NewKeyFromSeed(make([]byte, 32)), Append: d.append, Demand: d.demand})
		go d.Outbox.Run(t.Context())
		d.block()
		story(d)
	})
}

func (d *rig) append(entry []byte) error {
	d.appending.Lock()
	defer d.appending.Unlock()
	if d.refuse {
		d.refuse = false
		return errors.New("full")
	}
	d.appended = append(d.appended, entry)
	return nil
}

func (d *rig) demand(entry []byte) error {
	d.appending.Lock()
	d.demanded++
	d.appending.Unlock()
	return d.append(entry)
}

// sent waits, and expects this many batches to have been appended.
func (d *rig) sent(within time.Duration, want int) []Arrival {
	d.Helper()
	time.Sleep(within)
	arrivals := d.taken()
	if len(arrivals) != want {
		d.Fatalf("%d batches were sent, want %d", len(arrivals), want)
	}
	return arrivals
}

// taken returns the batches that have been appended since it was last called.
func (d *rig) taken() (arrivals []Arrival) {
	synctest.Wait()
	d.appending.Lock()
	defer d.appending.Unlock()
	for _, entry := range d.appended {
		batch, err := record.Peek(entry)
		if err != nil {
			d.Fatal(err)
		}
		arrivals = append(arrivals, Arrival{entry, batch})
	}
	d.appended = nil
	return arrivals
}

func (d *rig) block(arrivals ...Arrival) {
	d.height++
	d.Applied(d.height, arrivals, false)
}

func (d *rig) greet() { d.block(d.sent(time.Second, 1)...) }

func passed(fence <-chan struct{}) bool {
	select {
	case <-fence:
		return true
	default:
		return false
	}
}

func commit(ballot record.HearingID) record.Records {
	return record.Records{Commits: []record.Commit{record.CommitTo(record.Voter{Hearing: ballot}, record.Vote{1}, record.Salt{})}}
}

func TestAppealsAreDemandedInShortBatchesOfTheirOwn(t *testing.T) {
	run(t, func(d *rig) {
		d.Say(commit(1))
		d.Carry(d.Context(), record.Request{Kind: record.Ask, Signature: make([]byte, ed25519.SignatureSize)})
		for _, size := range []int{maxAppealBytes, 10, 10} {
			d.Carry(d.Context(), record.Request{Kind: record.Appeal, Signature: make([]byte, ed25519.SignatureSize), Body: make([]byte, size)})
		}
		d.greet()
		var requests []int
		for _, a := range d.sent(time.Second, 3) {
			requests = append(requests, len(a.Batch.Requests))
		}
		if d.demanded != 2 || !slices.Equal(requests, []int{1, 2, 1}) {
			t.Errorf("%d batches were demanded, and they have %v requests", d.demanded, requests)
		}
	})
}

func appeal(key byte) record.Request {
	return record.Request{Kind: record.Appeal, Signature: slices.Repeat([]byte{key}, ed25519.SignatureSize)}
}

func TestFewDoubtedAppealsAreDemanded(t *testing.T) {
	run(t, func(d *rig) {
		for i := range 100 {
			d.CarryDoubted(d.Context(), appeal(byte(i%10)))
		}
		d.Carry(d.Context(), appeal(10))
		d.greet()
		sent := d.sent(doubtGap, 2)
		if first, rest := sent[0].Batch.Requests, sent[1].Batch.Requests; d.demanded != 1 || len(first) != 2 || len(rest) != 99 || first[1].Signature[0] != 10 {
			t.Errorf("%d batches were demanded, of %d and %d appeals", d.demanded, len(first), len(rest))
		}
		d.CarryDoubted(d.Context(), appeal(1))
		if d.sent(time.Minute, 1); d.demanded != 2 || d.ordinary.requests > 0 {
			t.Errorf("later, %d were demanded, and %d are remembered", d.demanded, d.ordinary.requests)
		}
	})
}

func TestAPartysRepeatedAppealsOfOneQuestionAreDoubted(t *testing.T) {
	run(t, func(d *rig) {
		carry := func(key byte, app, question string) {
			r := appeal(key)
			r.App, r.Subject = app, question
			d.Carry(d.Context(), r)
		}
		first, second := record.QuestionID{0xab}.String(), record.QuestionID{0xcd}.String()
		for i := range byte(100) {
			carry(i, "payer", []string{first, strings.ToUpper(first)}[i%2])
		}
		carry(100, "holder", first)
		carry(101, "payer", second)
		d.greet()
		var demanded []byte
		for _, r := range d.sent(doubtGap, 2)[0].Batch.Requests {
			demanded = append(demanded, r.Signature[0])
		}
		if d.demanded != 1 || !slices.Equal(demanded, []byte{0, 1, 100, 101}) {
			t.Errorf("%d batches were demanded, and the first has the appeals %v", d.demanded, demanded)
		}
	})
}

func TestNothingIsSaidUntilTheGreetingComesBack(t *testing.T) {
	run(t, func(d *rig) {
		d.Say(commit(1))
		fence := d.Fence()
		greeting := d.sent(time.Minute, 1)
		if b := greeting[0].Batch; !b.Hello || b.Len() != 1 {
			d.Fatalf("the greeting is %+v", b)
		}
		former := &record.Batch{Hello: true, Records: record.Records{Nonces: []record.Nonce{{1}}}}
		d.block(Arrival{former.Sign(d.Network, d.Key), former})
		d.sent(time.Minute, 0)

		d.block(greeting...)
		if b := d.sent(time.Second, 1)[0].Batch; b.Hello || b.Height != d.height || len(b.Commits) != 1 || passed(fence) {
			d.Fatalf("then came %+v", b)
		}
	})
}

func TestWakingWithNothingToSendDelaysNoRecord(t *testing.T) {
	run(t, func(d *rig) {
		d.greet()
		d.sent(0, 0)
		d.Say(commit(1))
		d.sent(0, 1)
	})
}

func TestAFenceNeedsANonceMadeAfterIt(t *testing.T) {
	run(t, func(d *rig) {
		d.greet()
		early := d.Fence()
		first := d.sent(0, 1)
		late, later := d.Fence(), d.Fence()
		if d.block(first...); !passed(early) || passed(late) {
			d.Fatal("a nonce must serve the reads before it, and no others")
		}
		if d.block(d.sent(time.Second, 1)...); !passed(late) || !passed(later) {
			d.Fatal("one nonce must serve all waiting reads")
		}
	})
}

func TestOnlySharesAndRevealsJumpTheTimer(t *testing.T) {
	run(t, func(d *rig) {
		d.greet()
		d.Say(commit(1))
		d.sent(0, 1)
		d.Say(commit(2))
		d.sent(blockPatience/2, 0)
		d.Say(record.Records{Shares: []record.Share{{Height: 1}}})
		d.Say(record.Records{Reveals: []record.Reveal{{Hearing: 1}}})
		if b := d.sent(linger, 1)[0].Batch; b.Len() != 3 {
			d.Fatalf("sent %+v", b)
		}
	})
}

func TestARevealAheadOfTheHallWaitsForTheResponseUnlessTheHallStalls(t *testing.T) {
	run(t, func(d *rig) {
		d.greet()
		share := record.Records{Shares: []record.Share{{Height: 1}}}
		d.Say(share)
		d.block(d.sent(linger, 1)...) // It is prompt.
		d.Say(share)
		d.sent(linger, 1)

		d.Say(record.Records{Reveals: []record.Reveal{{Hearing: 1}}})
		d.sent(blockPatience/4, 0)
		d.TooLate()
		d.FirstCall(d.Outbox.height + 2)
		d.LastCall()
		d.sent(0, 1)
	})
}

func TestRevealsAheadOfTheHallLeaveAtOnceIfTheyCanCatchTheNextBlock(t *testing.T) {
	run(t, func(d *rig) {
		d.greet()
		d.Say(share(d.height))
		d.block(d.sent(linger, 1)...) // It is prompt.
		d.Say(share(d.height))
		d.sent(linger, 1)
		reveal := func(hearing record.HearingID) { d.Say(record.Records{Reveals: []record.Reveal{{Hearing: hearing}}}) }

		d.TooLate()
		d.LastCall()
		reveal(1)
		reveal(2)
		d.sent(linger, 1)
		reveal(3)
		d.sent(2*linger, 0)

		d.TooLate()
		for hearing := range record.HearingID(50) {
			d.Say(commit(hearing))
		}
		d.LastCall()
		d.sent(2*linger, 0)
		reveal(4)
		if batch := d.sent(linger, 1)[0].Batch; len(batch.Commits) != 50 || len(batch.Reveals) != 2 {
			t.Errorf("the batch has %d commitments and %d reveals", len(batch.Commits), len(batch.Reveals))
		}

		d.TooLate()
		d.LastCall()
		d.Flush()
		reveal(5)
		d.sent(2*linger, 0)
	})
}

func TestOneBatchAnswersEachBlock(t *testing.T) {
	run(t, func(d *rig) {
		d.greet()
		d.Say(commit(1))
		first := d.sent(0, 1)
		d.Say(commit(2))
		d.sent(blockPatience/2, 0)

		release := d.Hold()
		d.block(first...)
		d.Say(record.Records{Reveals: []record.Reveal{{Hearing: 1}}})
		d.sent(maxHold/2, 0)
		d.Say(record.Records{Shares: []record.Share{{Height: 1}}})
		release()
		if b := d.sent(0, 1)[0].Batch; b.Len() != 3 {
			d.Fatalf("sent %+v", b)
		}

		d.Hold() // Neither a hold nor a block is waited for without end.
		d.Say(record.Records{Shares: []record.Share{{Height: 2}}})
		d.sent(maxHold, 1)
		d.Say(commit(3))
		d.sent(blockPatience, 1)
	})
}

func TestWhatCanNoLongerCountIsSentAgain(t *testing.T) {
	run(t, func(d *rig) {
		d.greet()
		d.Say(commit(1))
		lost := d.sent(time.Second, 1)[0].Batch
		d.Say(commit(2))
		d.block(d.sent(time.Second, 1)...)
		for Counts(lost, d.height+1) {
			d.sent(time.Second, 0)
			d.block()
		}
		if b := d.sent(time.Second, 1)[0].Batch; b.Len() != 1 || b.Commits[0].Hearing != 1 || !Counts(b, d.height+1) {
			d.Fatalf("sent %+v", b)
		}
	})
}

func TestARefusedBatchWaitsForTheNextBlock(t *testing.T) {
	run(t, func(d *rig) {
		d.greet()
		d.refuse = true
		d.Say(commit(1))
		d.sent(time.Second, 0)
		d.block()
		d.sent(time.Second, 1)
	})
}

func TestRequestsAreBoundedAndSplit(t *testing.T) {
	run(t, func(d *rig) {
		greeting := d.sent(time.Second, 1)
		carried := 0
		for d.Carry(d.Context(), record.Request{Signature: make([]byte, ed25519.SignatureSize), Key: string(rune('a' + carried)), Body: make([]byte, record.MaxPolicies)}) == nil {
			carried++
		}
		d.block(greeting...)
		for range carried / 2 { // Two fill the window, and do not fit in one entry.
			d.height += lateBlocks
			d.block(d.sent(2*lateTime, 2)...)
		}
		d.sent(time.Second, 0)
	})
}

func TestNoOldShareLeavesInABatchOfANewEpoch(t *testing.T) {
	run(t, func(d *rig) {
		d.greet()
		vote := record.Records{Shares: []record.Share{{Height: 1}}, Commits: commit(1).Commits}
		d.Say(vote)
		d.sent(time.Second, 1) // It is lost, and will be sent again.
		d.Applied(d.height, nil, true)
		d.Say(vote) // This one is still waiting.

		d.Begin(d.height + 1)
		d.height += Lifetime
		d.block()
		if b := d.sent(time.Second, 1)[0].Batch; len(b.Shares) > 0 || len(b.Commits) != 2 {
			d.Fatalf("then came %+v", b)
		}
	})
}

func TestWhatWasSignedBeforeARecoveryIsSentAgain(t *testing.T) {
	run(t, func(d *rig) {
		void := d.sent(time.Second, 1)[0]
		d.SignFor(d.Network.In("a recovery"))
		d.block()
		again := d.sent(time.Second, 1)[0]
		if _, err := record.Open(again.Entry, d.Network, []ed25519.PublicKey{d.Key.Public().(ed25519.PublicKey)}); err != nil || again.Batch.Nonces[0] != void.Batch.Nonces[0] {
			d.Fatalf("then came %+v: %v", again.Batch, err)
		}
	})
}

func share(height uint64) record.Records {
	return record.Records{Shares: []record.Share{{Height: height, Signature: make([]byte, 48)}}}
}

func TestAResponseThatIsTooLateLeavesWithAllElseWhenItIsCalled(t *testing.T) {
	run(t, func(d *rig) {
		d.greet()
		d.TooLate()
		d.Say(share(d.height))
		d.sent(blockPatience/4, 0)
		d.Say(commit(1))
		d.FirstCall(d.height + 1)
		if batch := d.sent(0, 1)[0].Batch; len(batch.Shares) != 1 || len(batch.Commits) != 1 {
			t.Errorf("the batch has %+v", batch.Records)
		}
		d.Say(commit(2))
		d.LastCall()
		d.sent(linger, 0)

		d.TooLate()
		d.Say(share(d.height))
		d.sent(blockPatience, 1) // though no call came
	})
}

func TestWhatIsReadyDoesNotWaitForABlockThatIsSlowToApply(t *testing.T) {
	run(t, func(d *rig) {
		d.greet()
		d.Say(commit(1))
		d.sent(0, 1)
		d.TooLate()
		d.Say(commit(2))
		d.FirstCall(d.height + 2)
		d.sent(linger, 0)
		d.LastCall()
		d.sent(0, 1)
	})
}

func TestANodeWhoseResponsesAreAwaitedSendsOneBatchABlock(t *testing.T) {
	run(t, func(d *rig) {
		d.greet()
		d.Say(share(d.height))
		d.block(d.sent(linger, 1)...)
		d.Say(share(d.height))
		response := d.sent(linger, 1)
		d.TooLate()
		d.Say(commit(1))
		d.LastCall()
		d.sent(linger, 0)
		d.block(response...)
		d.sent(0, 1)
	})
}

func TestAFlushSendsEvenOneRecordThatMissedTheResponse(t *testing.T) {
	run(t, func(d *rig) {
		d.greet()
		d.Say(share(d.height))
		d.sent(linger, 1)
		d.Say(commit(1))
		d.LastCall()
		d.sent(linger, 0)
		d.Flush()
		d.sent(0, 1)
		d.Flush()
		d.sent(linger, 0)
	})
}

func TestMuchThatIsReadyLeavesAheadOfTheResponse(t *testing.T) {
	run(t, func(d *rig) {
		d.greet()
		d.Say(share(d.height))
		d.block(d.sent(linger, 1)...)
		d.Say(share(d.height))
		response := d.sent(linger, 1)
		d.TooLate()
		sayMuch := func() {
			var much record.Records
			for hearing := range record.HearingID(50) {
				much.Add(commit(hearing))
			}
			d.Say(much)
		}
		sayMuch()
		d.FirstCall(d.height + 1)
		d.sent(linger, 0)
		d.LastCall()
		if batch := d.sent(0, 1)[0].Batch; len(batch.Commits) != 50 {
			t.Errorf("the batch has %d commitments", len(batch.Commits))
		}
		sayMuch()
		d.sent(linger, 0) // One batch may lead, and no more.
		d.block(response...)
		d.Say(share(d.height))
		d.sent(linger, 1)

		d.TooLate()
		d.LastCall()
		sayMuch() // while the block is applied
		d.sent(0, 1)
	})
}

func TestABurstOfRequestsLeavesNoFasterThanTheLogTakesIt(t *testing.T) {
	run(t, func(d *rig) {
		const burst = 900
		for i := range burst {
			d.Carry(d.Context(), record.Request{Kind: record.Ask, Until: int64(i), Signature: make([]byte, ed25519.SignatureSize), Body: make([]byte, 1000)})
		}
		d.greet()
		first := d.sent(time.Second, 1)[0]
		if len(first.Entry) > 100<<10 {
			t.Fatalf("%d bytes left before any had come back", len(first.Entry))
		}
		d.Say(commit(1))
		vote := d.sent(2*time.Second, 1)[0]
		if len(vote.Batch.Commits) != 1 || len(vote.Batch.Requests) > 0 {
			t.Fatal("a vote did not pass the waiting requests")
		}
		d.block(first, vote)
		for carried, blocks := len(first.Batch.Requests), 0; carried < burst; blocks++ {
			next := d.sent(100*time.Millisecond, 1)[0]
			if next.Batch.Requests[0].Until != int64(carried) || blocks > 4 {
				t.Fatalf("after %d blocks and %d requests came request %d", blocks, carried, next.Batch.Requests[0].Until)
			}
			carried += len(next.Batch.Requests)
			d.block(next)
		}
	})
}
