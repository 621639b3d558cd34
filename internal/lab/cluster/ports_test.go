package cluster

import (
	"net"
	"runtime"
	"testing"
)

func TestAValidatorThatIsDownKeepsItsPort(t *testing.T) {
	places, err := Loopback(1, 0)
	if err != nil {
		t.Fatal(err)
	}
	runtime.GC() // which closes sockets that nobody holds
	for _, addr := range []string{places[0].API, places[0].Peer} {
		if l, err := claim(addr); err == nil {
			l.Close()
			t.Errorf("another cluster could draw %s", addr)
		}
		l, err := net.Listen("tcp", addr)
		if err != nil {
			t.Fatalf("the validator cannot start: %v", err)
		}
		l.Close()
	}
}
