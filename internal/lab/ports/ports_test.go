package ports

import (
	"net"
	"runtime"
	"testing"
)

func TestAValidatorThatIsDownKeepsItsPort(t *testing.T) {
	first, err := Reserve(2)
	if err != nil {
		t.Fatal(err)
	}
	runtime.GC() // which closes sockets that nobody holds
	for _, addr := range []string{Addr(first), Addr(first + 1)} {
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
