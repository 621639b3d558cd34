package virtual

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// onBothNetworks holds the network in memory to what the real one does.
func onBothNetworks(t *testing.T, test func(t *testing.T, near, far net.Conn)) {
	connected := func(t *testing.T) {
		listener, err := Net(t).Listen("127.0.0.1:0")
		check(t, err)
		defer listener.Close()
		if _, err := Net(t).Listen(listener.Addr().String()); !errors.Is(err, syscall.EADDRINUSE) {
			t.Errorf("a second listener gets %v", err)
		}
		near, err := Net(t).Dial(t.Context(), listener.Addr().String())
		check(t, err)
		defer near.Close()
		far, err := listener.Accept()
		check(t, err)
		defer far.Close()
		test(t, near, far)
	}
	t.Run("loopback", connected)
	Run(t, "memory", connected)
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestAllThatWasWrittenIsReadBeforeTheEnd(t *testing.T) {
	onBothNetworks(t, func(t *testing.T, near, far net.Conn) {
		sent := bytes.Repeat([]byte("tally"), window)
		go func() {
			near.Write(sent)
			near.Close()
		}()
		if got, err := io.ReadAll(far); err != nil || !bytes.Equal(got, sent) {
			t.Errorf("%d bytes of %d came, and %v", len(got), len(sent), err)
		}
	})
}

func TestADeadlineEndsAReadAndAWriteThatNobodyReads(t *testing.T) {
	onBothNetworks(t, func(t *testing.T, near, _ net.Conn) {
		check(t, near.SetReadDeadline(time.Now().Add(10*time.Millisecond)))
		if _, err := near.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("a read gets %v", err)
		}
		check(t, near.SetWriteDeadline(time.Now().Add(10*time.Millisecond)))
		if _, err := near.Write(make([]byte, 16*window)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("a write gets %v", err)
		}
	})
}

func TestEachTestHasItsOwnClockAndNetwork(t *testing.T) {
	var began time.Time
	Run(t, "an idle one", func(*testing.T) { began = time.Now() })
	for _, name := range []string{"first", "second"} {
		Run(t, name, func(t *testing.T) {
			const addr = "127.0.0.1:80"
			if _, err := Net(t).Dial(t.Context(), addr); !errors.Is(err, syscall.ECONNREFUSED) {
				t.Errorf("a call gets %v", err)
			}
			_, err := Net(t).Listen(addr)
			check(t, err)
			time.Sleep(24 * time.Hour)
			if now := time.Now(); !now.Equal(began.Add(24*time.Hour)) || now.Year() < 2027 {
				t.Errorf("a day later it is %s", now)
			}
		})
	}
}

// Under the race detector this crashes Go itself, unless the test has only one thread.
func TestManyGoroutinesMayFireTimersAtOnce(t *testing.T) {
	Test(t, func(t *testing.T) {
		var fired atomic.Int32
		var all sync.WaitGroup
		for range 16 {
			all.Go(func() {
				for range 20_000 {
					<-time.After(0)
					fired.Add(1)
				}
			})
		}
		if all.Wait(); fired.Load() != 16*20_000 {
			t.Errorf("%d timers fired", fired.Load())
		}
	})
}
