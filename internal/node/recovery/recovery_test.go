package recovery

import (
	"crypto/ed25519"
	"errors"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/order"
)

// Whole recoveries are tested with running nodes.

func TestThoseLeftOutAreNotWaitedFor(t *testing.T) {
	var named string
	r := Run{Without: []int{0, 1}, Waiting: func(what string) { named = what }}
	if err := r.Wait(t.Context(), "endorsements", []int{0, 2, 3}); err != nil || named != "the endorsements of validators [2 3]" {
		t.Errorf("it waits for %v: %v", named, err)
	}
	if err := r.Wait(t.Context(), "endorsements", []int{0, 1}); !errors.Is(err, errTooManyLeftOut) {
		t.Errorf("with nobody to wait for: %v", err)
	}
}

func TestAPlanThatIsDatedAheadIsWaitedFor(t *testing.T) {
	public, private, _ := ed25519.GenerateKey(nil)
	now := time.Now()
	due := now.Add(time.Minute)
	r := Run{Waiting: func(string) { now = due }, Log: order.Config{
		Dir: t.TempDir(), SignStateFile: filepath.Join(t.TempDir(), "signed"), Network: "test", Genesis: now,
		Members: []order.Member{{Key: public, Addr: "127.0.0.1:1"}}, Key: private, Clock: func() time.Time { return now },
	}}
	draft, err := order.Plan(r.Log, nil)
	if err != nil {
		t.Fatal(err)
	}
	draft.Time = due
	if _, err := r.endorse(t.Context(), draft.Recovery, nil); err != nil || now.Before(due) {
		t.Errorf("with %v to go: %v", due.Sub(now), err)
	}
}

func TestAPlannedStopKeepsItsBlockIfTheHolderDropsOut(t *testing.T) {
	r := &Run{Folder: t.TempDir(), Without: []int{3}, Planned: true}
	held := order.Holding{Member: 3, Height: 20}
	if !r.givesUp(held) {
		t.Error("one who was left out from the start has a say in the plan")
	}
	if err := r.Post(planFile, order.Recovery{Height: 20}); err != nil {
		t.Fatal(err)
	}
	if r.givesUp(held) || !r.givesUp(order.Holding{Member: 3, Height: 21}) {
		t.Error("leaving a validator out changes the block that was agreed")
	}
	if r.Planned = false; !r.givesUp(held) {
		t.Error("a recovery counts the holding of one who was left out")
	}
}

func TestAllMayPostOneFileAtOnce(t *testing.T) {
	folder := t.TempDir()
	var members sync.WaitGroup
	for member := range 32 {
		members.Go(func() {
			r := &Run{Folder: folder, Log: order.Config{Self: member}}
			if err := r.PostFirst("shared.json", member); err != nil {
				t.Error(err)
			}
		})
	}
	members.Wait()
	if _, err := Read[int](filepath.Join(folder, "shared.json")); err != nil {
		t.Error(err)
	}
}
