package replica

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/shelving"
)

// A watchedShelf counts the rows that are found in each table.
type watchedShelf struct {
	shelving.Shelf
	found map[string]int
}

func (s watchedShelf) Get(key []byte) []byte {
	value := s.Shelf.Get(key)
	if value != nil {
		s.found[string(key[:2])]++
	}
	return value
}

// Each policy has three claims, so most that end have another behind them.
func TestABlockThatEndsLongWindowsReadsNoneOfThemFromTheShelf(t *testing.T) {
	const asked, policies = 12, 4
	s := newStory(t).patient(30 * time.Second)
	s.Replica = s.open(s.disk)
	s.found()
	shelf := watchedShelf{s.open(vfs.NewMem()).store.Shelf, map[string]int{}}
	trusting := accounts.Host{Signed: func(*record.Request, ed25519.PublicKey) bool { return true }, Shelf: shelf}
	watched, err := hall.New(s.genesis.Hall, hall.Host{Host: trusting, Archive: memoryArchive{}, Serves: func(record.Validator) bool { return false }})
	s.must(err)
	for i := 0; s.EndedCount() < asked; i++ {
		entries := s.votes(nil)
		if i < policies {
			entries = append(entries, s.carry(s.request(record.Create, fmt.Sprint("p", i), "port_closure", "["+policy(fmt.Sprint("p", i))+"]")))
		} else if i < policies+asked {
			entries = append(entries, s.carry(s.request(record.Ask, fmt.Sprint(i), fmt.Sprint("p", i%policies), "{}")))
		}
		s.block(entries...)
	}

	again := s.open(vfs.NewMem())
	for _, raw := range s.log {
		applied, err := again.Apply(again.Inspect(raw))
		s.must(err)
		watched.Books().ReadAhead(nil)
		watched.ReadShelf(applied.Block, kernel.InTurn)()
		clear(shelf.found)
		ended := watched.Apply(applied.Block).Ended
		if !bytes.Equal(record.Encode(ended), record.Encode(applied.Effects.Ended)) {
			t.Fatalf("at height %d, it ended other questions", raw.Height)
		}
		if read := shelf.found; len(ended) > 0 && read["qq"]+read["kp"]+read["kd"]+read["ac"] > 0 {
			t.Errorf("block %d ended %d, and read these rows: %v", raw.Height, len(ended), read)
		}
	}
}

// checkSums holds the shelf's sums, at every level, to the questions that a search finds, and those to the census.
func checkSums(t testing.TB, h *hall.Hall) {
	const levels = 4
	var summed, found, checks int
	var tokens, foundTokens uint64
	h.Search(kernel.Search{
		From: math.MaxUint64,
		Enters: func(_ *kernel.Class, s *kernel.Sum) bool {
			summed, tokens = summed+s.Count, tokens+s.Tokens.Sum()+s.Awarded.Low
			return true
		},
		Visit: func(_ uint64, questions []kernel.Shelved) bool {
			for _, shelved := range questions {
				q := h.Decode(shelved)
				found, foundTokens = found+1, foundTokens+q.Sum.Tokens.Sum()+q.Sum.Awarded.Low
				if isParked := !h.Question(q.ID).Parked.IsZero() || q.Held() != nil; isParked != q.Class.Parked {
					t.Fatalf("question %s is in the class %+v", q.ID, q.Class)
				}
			}
			return true
		},
	})
	for q := range h.AllShelved() {
		if q.Limits.Check {
			checks++
		}
	}
	if summed != levels*found || tokens != levels*foundTokens || found+checks != h.Census().Shelved {
		t.Fatalf("at height %d, the sums have %d in %d levels, a search finds %d and %d checks, and the census is %+v", h.Now().Height, summed, levels, found, checks, h.Census())
	}
}
