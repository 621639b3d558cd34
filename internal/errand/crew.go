package errand

import "sync"

// A Crew runs errands on goroutines that it keeps. A new goroutine's stack would have to double several times, each time deep
// in some call, with every frame to be found and moved. The one that finished last goes next, since the caches still hold its stack.
//
// It has as many goroutines as it has had errands at once, so its caller must bound those. The zero value is ready, and safe for concurrent use.
type Crew struct {
	mu       sync.Mutex
	idle     []chan func()
	isClosed bool
	all      sync.WaitGroup
}

// Go begins an errand at once.
func (c *Crew) Go(errand func()) {
	if next := c.takeIdle(); next != nil {
		next <- errand
		return
	}
	next := make(chan func(), 1)
	next <- errand
	c.all.Go(func() {
		GrowStack()
		for errand := range next {
			errand()
			c.rest(next)
		}
	})
}

func (c *Crew) takeIdle() (next chan func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if last := len(c.idle) - 1; last >= 0 {
		next, c.idle = c.idle[last], c.idle[:last]
	}
	return next
}

func (c *Crew) rest(next chan func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.isClosed {
		close(next)
	} else {
		c.idle = append(c.idle, next)
	}
}

// Close waits for the errands that are under way, and ends the goroutines. No errand may be begun afterward.
func (c *Crew) Close() {
	c.mu.Lock()
	for _, next := range c.idle {
		close(next)
	}
	c.idle, c.isClosed = nil, true
	c.mu.Unlock()
	c.all.Wait()
}
