package outbox

import (
	"context"
	"crypto/ed25519"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

func claim(app string, number int) record.Request {
	return record.Request{Kind: record.Ask, App: app, Until: int64(number), Signature: make([]byte, ed25519.SignatureSize), Body: make([]byte, 1000)}
}

// fill carries an application's claims until one is refused.
func (d *rig) fill(app string) {
	for i := 0; d.Carry(d.Context(), claim(app, i)) == nil; {
		i++
	}
}

func TestABurstShutsOutNoAppeal(t *testing.T) {
	run(t, func(d *rig) {
		d.fill("big")
		for range maxWaiting {
			d.Say(record.Records{Commits: make([]record.Commit, 1)})
		}
		own := appeal(1)
		own.App = "big"
		if err := errors.Join(d.Carry(d.Context(), own), d.CarryDoubted(d.Context(), appeal(2))); err != nil {
			d.Fatal(err)
		}
	})
}

// has reports whether one of some batches holds a request.
func has(arrivals []Arrival, r record.Request) bool {
	return slices.ContainsFunc(arrivals, func(a Arrival) bool {
		return slices.ContainsFunc(a.Batch.Requests, func(held record.Request) bool { return held.Digest() == r.Digest() })
	})
}

func TestAFloodOfDoubtedAppealsNeitherShutsOutOthersNorFillsBlocks(t *testing.T) {
	run(t, func(d *rig) {
		for range 2 * maxRequests {
			d.CarryDoubted(d.Context(), appeal(1))
		}
		sure, doubted := appeal(2), appeal(3)
		sure.Key, doubted.App = "sure", "another"
		if err := errors.Join(d.Carry(d.Context(), sure), d.CarryDoubted(d.Context(), doubted)); err != nil {
			d.Fatal(err)
		}
		d.greet()
		if sent := d.sent(0, 2); !has(sent[:1], sure) || !has(sent[1:], doubted) || len(sent[1].Entry) > 2*firstWindow {
			d.Fatalf("then came batches of %d and %d appeals", sent[0].Batch.Len(), sent[1].Batch.Len())
		}
	})
}

func TestABurstHoldsUpOnlyTheLikeOfItself(t *testing.T) {
	for name, change := range map[string]func(*record.Request){
		"another application's claim": func(r *record.Request) { r.App = "small" },
		"a holder's claim":            func(r *record.Request) { r.App = record.HolderName(make([]byte, ed25519.PublicKeySize)) },
		"a claim under another key":   func(r *record.Request) { r.Signer = record.KeyID{1} },
		"its own revocation":          func(r *record.Request) { r.Kind, r.Body = record.RevokeKey, nil },
		"its own cap":                 func(r *record.Request) { r.Kind = record.SetCap },
		"a large request":             func(r *record.Request) { r.Kind, r.Body = record.Create, make([]byte, record.MaxPolicies) },
		"an operator's order":         func(r *record.Request) { r.Kind, r.App = record.Order, "" },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(d *rig) {
				d.fill("big")
				r := claim("big", 0)
				r.Key = "other"
				change(&r)
				if err := d.Carry(d.Context(), r); err != nil {
					d.Fatal(err)
				}
				d.fill("big")
				if d.greet(); !has(d.sent(0, 1), r) {
					d.Fatal("it waits behind the burst")
				}
			})
		})
	}
}

func TestApplicationsShareTheWindowByBytes(t *testing.T) {
	run(t, func(d *rig) {
		for i := range 1000 {
			long := claim("long", i)
			long.Body, long.Signer = make([]byte, record.MaxArgs), record.KeyID{byte(i % 8)}
			d.Carry(d.Context(), long)
			d.Carry(d.Context(), claim("short", i))
		}
		d.greet()
		bytes := map[string]int{}
		for _, r := range d.sent(0, 1)[0].Batch.Requests {
			bytes[r.App] += r.Size()
		}
		if min(bytes["long"], bytes["short"]) < firstWindow/3 {
			d.Fatalf("they sent %v", bytes)
		}
	})
}

func TestWhatMustLandOutlivesItsCall(t *testing.T) {
	run(t, func(d *rig) {
		d.fill("big")
		d.greet()
		full := d.sent(time.Minute, 1)
		gone, hangUp := context.WithCancel(d.Context())
		revocation, order, doubted, lost := claim("big", 0), claim("", 0), appeal(1), claim("small", 0)
		revocation.Kind, order.Kind, d.lastDoubt = record.RevokeKey, record.Order, time.Now()
		if err := errors.Join(d.Carry(gone, revocation), d.Carry(gone, order), d.CarryDoubted(gone, doubted), d.Carry(gone, lost)); err != nil {
			d.Fatal(err)
		}
		hangUp()
		d.block()
		d.sent(time.Minute, 0)
		d.block(full...)
		d.sent(0, 1) // It is lost on its way.
		d.height += Lifetime
		d.block()
		if sent := d.sent(0, 1); !has(sent, revocation) || !has(sent, order) || !has(sent, doubted) || has(sent, lost) {
			d.Fatal("only the claim was to be dropped")
		}
	})
}

// Each batch is in the very next block, which takes as long as a slow uplink needs for it.
func TestBatchesStaySmallWhereTheyMakeBlocksSlow(t *testing.T) {
	run(t, func(d *rig) {
		d.fill("big")
		d.block(d.sent(100*time.Millisecond, 1)...)
		for _, bytesPerSecond := range []time.Duration{300_000, 30_000} {
			var took time.Duration
			for range 10 {
				next := d.sent(0, 1)[0]
				took = time.Duration(len(next.Entry)) * time.Second / bytesPerSecond
				time.Sleep(took)
				d.block(next)
			}
			if took > 2*time.Second || took < time.Second/2 {
				d.Fatalf("at %d bytes a second, blocks settle at %v", int(bytesPerSecond), took)
			}
		}
	})
}

func TestRequestsThatNobodyWouldHearOfAreNotKeptWaiting(t *testing.T) {
	run(t, func(d *rig) {
		gone, hangUp := context.WithCancel(d.Context())
		hurried, cancel := context.WithTimeout(d.Context(), 3*time.Second)
		defer cancel()
		for i := range 1000 {
			d.Carry([]context.Context{gone, hurried}[i%2], claim("big", i))
		}
		hangUp()
		d.Carry(d.Context(), claim("big", 1000))
		d.Carry(gone, appeal(1))
		d.greet()
		d.block(d.sent(0, 2)...) // the appeal, and what the window had room for
		if next := d.sent(0, 1)[0].Batch.Requests; len(next) != 1 || next[0].Until != 1000 {
			d.Fatalf("then came %d requests, from number %d", len(next), next[0].Until)
		}
	})
}

// Each of these is too long for the window, and makes its block slow. Other blocks are quick.
func TestLongRequestsThatMakeBlocksSlowAreSpacedOut(t *testing.T) {
	run(t, func(d *rig) {
		const quick, slow = 100 * time.Millisecond, 4 * time.Second
		for i := range 50 {
			load := claim("big", i)
			load.Kind, load.Body = record.Create, make([]byte, record.MaxPolicies*3/4)
			d.Carry(d.Context(), load)
		}
		d.block(d.sent(quick, 1)...)
		loaded, began := 0, time.Now()
		for i := 0; time.Since(began) < 25*slow; i++ {
			small := claim("big", i)
			d.Carry(d.Context(), small)
			next := d.sent(0, 1)
			long := len(next[0].Batch.Requests) - 1
			if !has(next, small) && i > 0 {
				d.Fatal("a claim waits behind them")
			}
			loaded += long
			time.Sleep(quick + slow*time.Duration(long))
			d.Applied(d.height, next, true) // The next batch waits for the next claim.
			d.block()
		}
		if loaded < 4 || loaded > 10 {
			d.Fatalf("in the time of 25, %d were carried", loaded)
		}
	})
}
