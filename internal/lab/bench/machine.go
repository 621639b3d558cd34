package bench

import "github.com/prometheus/procfs"

// A machineTime is how all of a machine's cores have spent their time so far. It is zero where there is no /proc.
type machineTime procfs.CPUStat

func readMachineTime() machineTime {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return machineTime{}
	}
	stat, _ := fs.Stat() // It is zero after an error.
	return machineTime(stat.CPUTotal)
}

func (t machineTime) busy() float64 { return t.User + t.Nice + t.System + t.IRQ + t.SoftIRQ + t.Steal }

// sharesSince returns the share of the cores' time that was not idle, and the share that the host stole, which is a part of that.
func (t machineTime) sharesSince(before machineTime) (busy, stolen float64) {
	busy = t.busy() - before.busy()
	all := busy + t.Idle - before.Idle + t.Iowait - before.Iowait
	if all <= 0 {
		return 0, 0
	}
	return busy / all, (t.Steal - before.Steal) / all
}
