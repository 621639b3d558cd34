package sim

import (
	"hash/maphash"
	"sync/atomic"
)

// A memo lets a hearing's seats share the result of a pure function, which each real one would work out for itself.
// It keeps the latest at each of its places. What it forgets, and when, changes nothing but the time that a run takes.
type memo[K comparable, V any] []atomic.Pointer[memory[K, V]]

type memory[K comparable, V any] struct {
	key   K
	value V
}

var memoSeed = maphash.MakeSeed()

func (m memo[K, V]) get(key K, work func(K) V) V {
	place := &m[maphash.Comparable(memoSeed, key)%uint64(len(m))]
	known := place.Load()
	if known == nil || known.key != key {
		known = &memory[K, V]{key, work(key)}
		place.Store(known)
	}
	return known.value
}
