package heap

import (
	"os"
	"strconv"
	"time"
)

// calmMonitor lets the runtime's monitor oversleep. That thread looks for goroutines that have run long or are stuck in a system call. After each
// that it finds, it asks to be woken every 20 µs, and a node makes many such calls. No profile shows its time. See journal/less-garbage.md.
//
// The kernel allows this only with CAP_SYS_NICE. Without that, nothing changes, so deploy/tallyhall.service has root do the same.
func calmMonitor() {
	const slack = time.Millisecond // The monitor sleeps for ten times as long when it has found nothing for a while.
	if thread := monitorThread(); thread != "" {
		_ = os.WriteFile("/proc/"+thread+"/timerslack_ns", []byte(strconv.Itoa(int(slack))), 0)
	}
}

// monitorThread returns its id, or "". It is the first thread that the runtime starts, and the kernel lists them in that order.
func monitorThread() string {
	tasks, err := os.Open("/proc/self/task")
	if err != nil {
		return ""
	}
	defer tasks.Close()
	threads, _ := tasks.Readdirnames(2) // A short list tells.
	if len(threads) < 2 {
		return ""
	}
	return threads[1]
}
