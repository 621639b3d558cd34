package web

import (
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// A cache forgets what was least recently used, once its entries cost too much
// together. It is safe for concurrent use.
type cache[V any] struct {
	mu        sync.Mutex
	entries   *simplelru.LRU[string, costed[V]]
	left      int
	usualCost int
}

type costed[V any] struct {
	value V
	cost  int
}

func newCache[V any](budget, usualCost int) *cache[V] {
	c := &cache[V]{left: budget, usualCost: usualCost}
	c.entries, _ = simplelru.NewLRU(math.MaxInt, func(_ string, e costed[V]) { c.left += e.cost })
	return c
}

func (c *cache[V]) get(key string) (V, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	e, ok := c.entries.Get(key)
	return e.value, ok
}

func (c *cache[V]) isEmpty() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.entries.Len() == 0
}

func (c *cache[V]) getOrAdd(key string, create func() V) V {
	c.mu.Lock()
	defer c.mu.Unlock()
	e, ok := c.entries.Get(key)
	if !ok {
		e = costed[V]{create(), c.usualCost}
		c.add(key, e)
	}
	return e.value
}

func (c *cache[V]) put(key string, value V, cost int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.entries.Remove(key)
	c.add(key, costed[V]{value, cost})
}

func (c *cache[V]) remove(key string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.entries.Remove(key)
}

func (c *cache[V]) add(key string, e costed[V]) {
	c.entries.Add(key, e)
	c.left -= e.cost
	for c.left < 0 {
		c.entries.RemoveOldest()
	}
}
