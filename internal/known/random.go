package known

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"testing"
)

const seedVariable = "TALLYHALL_SEED" // if set, tests draw from this seed in place of a new one

var randoms sync.Map // by test

// Random returns a test's source of chance, which its goroutines may share. The seed is new in each run, and is printed if the test fails.
func Random(t testing.TB) *rand.Rand {
	if random, ok := randoms.Load(t); ok {
		return random.(*rand.Rand)
	}
	seed := cmp.Or(os.Getenv(seedVariable), fmt.Sprint(rand.Uint32()))
	random, isOld := randoms.LoadOrStore(t, rand.New(&sharedSource{source: rand.NewChaCha8(sha256.Sum256([]byte(seed + t.Name())))}))
	if !isOld {
		t.Logf("%s=%s repeats this test's draws, though not its timing", seedVariable, seed)
	}
	return random.(*rand.Rand)
}

// Below is [rand.N] by a test's [Random].
func Below[N ~int | ~int64 | ~uint64](t testing.TB, n N) N { return N(Random(t).Uint64N(uint64(n))) }

type sharedSource struct {
	mu     sync.Mutex
	source rand.Source
}

func (s *sharedSource) Uint64() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.source.Uint64()
}
