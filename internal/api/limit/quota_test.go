package limit

import (
	"fmt"
	"testing"
)

func TestAnApplicationGetsItsShareOfAQuotaThatStrangersFill(t *testing.T) {
	r, kept := NewQuota(100, 2048), 0
	var seats []*Seat
	for i := range 300 {
		if s := r.Enter(fmt.Sprint("stranger ", i), func() {}); s != nil {
			seats = append(seats, s)
		}
	}
	for ; kept < 100; kept++ {
		s := r.Enter("application", func() { t.Error("an application was evicted") })
		if s == nil {
			break
		}
		s.Keep()
		seats = append(seats, s, r.Enter(fmt.Sprint("newcomer ", kept), func() {}))
	}
	if kept != 80 || r.shares.free != 0 {
		t.Errorf("the application got %d seats of 100, and %d are free", kept, r.shares.free)
	}
	for _, s := range seats {
		s.Leave()
	}
	if r.shares.free != 100 || r.evictable != 0 || len(r.strangers) != 0 {
		t.Errorf("in the end %d are free, and %d listed at %d addresses", r.shares.free, r.evictable, len(r.strangers))
	}
}

func TestIdleConnectionsShutNobodyOut(t *testing.T) {
	r, evicted := NewQuota(100, 2048), 0
	var seats []*Seat
	for i := 0; r.shares.free > 0; i++ {
		if s := r.Enter(fmt.Sprint("application ", i/10), func() { evicted++ }); s != nil {
			s.Keep()
			seats = append(seats, s)
		}
	}
	seats[0].SetIdle(true)
	seats[0].SetIdle(false)
	if r.Enter("probe", func() {}) != nil {
		t.Error("a connection that is in use made way")
	}
	for i, client := range []string{"application 0", "probe"} {
		seats[i].SetIdle(true)
		s := r.Enter(client, func() {})
		if s == nil || evicted != i+1 || r.shares.free != 0 {
			t.Fatalf("%s got the seat %v, with %d evicted and %d free", client, s, evicted, r.shares.free)
		}
		s.Keep()
		seats[i].Leave()
	}
	if r.leaving != 0 || len(r.idle) != 0 {
		t.Errorf("in the end %d are leaving, and %d clients are idle", r.leaving, len(r.idle))
	}
}
