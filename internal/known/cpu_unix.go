//go:build unix

package known

import (
	"syscall"
	"time"
)

// CPU returns the processor time that the process spends while it does some work. Unlike the time
// on a clock, that hardly grows on a busy machine. The test that calls it must not be parallel.
func CPU(work func()) time.Duration {
	spent := func() time.Duration {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It cannot fail.
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	before := spent()
	work()
	return spent() - before
}
