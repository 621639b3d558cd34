package bench

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/cluster"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
)

func TestAPartitionHoldsTrafficUntilItHeals(t *testing.T) {
	echo, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer echo.Close()
	go func() {
		if conn, err := echo.Accept(); err == nil {
			defer conn.Close()
			io.Copy(conn, conn)
		}
	}()
	places := []cluster.Place{{}, {}, {Peer: echo.Addr().String()}}
	w, err := layWires([]scenario.Action{{Do: scenario.Partition, Victims: []int{0, 1}, ID: 4}}, places, []int{0})
	defer w.close()
	if err != nil || len(w.routes(0)) != 1 {
		t.Fatalf("only the other side needs a relay, but got %v, %v", w.routes(0), err)
	}
	conn, err := net.Dial("tcp", w.routes(0)[2])
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	hears := func(within time.Duration) bool {
		conn.SetReadDeadline(time.Now().Add(within))
		_, err := conn.Read(make([]byte, 1))
		return err == nil
	}

	conn.Write([]byte{1})
	if !hears(time.Minute) {
		t.Fatal("nothing passes before the partition")
	}
	w.set(4, true)
	conn.Write([]byte{2})
	if hears(200 * time.Millisecond) {
		t.Fatal("traffic passes the partition")
	}
	w.heal()
	if !hears(time.Minute) {
		t.Fatal("nothing passes after it heals")
	}
}
