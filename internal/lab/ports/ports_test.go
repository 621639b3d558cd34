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

func TestPortsAreClearOfThoseThatTheKernelHandsOut(t *testing.T) {
	for setting, want := range map[string]span{
		"":               {11_000, 32_000},
		"32768\t60999\n": {11_000, 32_000},
		"16384\t32767\n": {32_768, 65_536},
		"15000\t65000\n": {11_000, 15_000},
		"1024\t65535\n":  {11_000, 32_000},
	} {
		if got := clearOf(setting); got != want {
			t.Errorf("if the kernel hands out %q, ports are drawn from %v, and not from %v", setting, got, want)
		}
	}
}
