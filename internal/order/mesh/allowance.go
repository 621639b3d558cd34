package mesh

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// helping is how many bytes a member is given in its turn.
const helping = 64 << 10

// An Allowance shares a rate of bytes equally among the members that ask, however many
// links each opens, however large its frames are, and however often it hangs up.
// All strangers count as one member. It is safe for concurrent use.
type Allowance struct {
	limiter *rate.Limiter

	mu     sync.Mutex
	credit map[int]chan int // by member; its bytes in hand, which one spender takes out at a time
}

// NewAllowance returns an allowance of so many bytes a second.
func NewAllowance(bytesPerSecond int) *Allowance {
	return &Allowance{limiter: rate.NewLimiter(rate.Limit(bytesPerSecond), 4*helping), credit: map[int]chan int{}}
}

// Spend waits until a member may be sent so many bytes, or ctx ends.
func (a *Allowance) Spend(ctx context.Context, member, bytes int) error {
	var credit int
	account := a.account(member)
	select {
	case credit = <-account:
	case <-ctx.Done():
		return ctx.Err()
	}
	for ; credit < bytes && ctx.Err() == nil; credit += helping {
		// A turn is waited for even if ctx ends. The limiter cannot take it back, so
		// a member that was free to ask again would build up a debt for the others to wait behind.
		time.Sleep(a.limiter.ReserveN(time.Now(), helping).Delay())
	}
	account <- max(0, credit-bytes)
	return ctx.Err()
}

func (a *Allowance) account(member int) chan int {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.credit[member] == nil {
		a.credit[member] = make(chan int, 1)
		a.credit[member] <- 0
	}
	return a.credit[member]
}
