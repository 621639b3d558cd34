package bench

import (
	"cmp"
	"time"

	"github.com/prometheus/procfs"
)

// A machineTime is what a whole machine has done so far. Each part is zero where /proc lacks it.
type machineTime struct {
	procfs.CPUStat // of all cores

	at    time.Time
	short time.Duration // in which some task was ready to run, and had no core
	links procfs.NetDev
}

func readMachineTime() machineTime {
	t := machineTime{at: time.Now()}
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return t
	}
	stat, _ := fs.Stat() // It is zero after an error.
	t.CPUStat = stat.CPUTotal
	t.links, _ = fs.NetDev()
	if pressure, err := fs.PSIStatsForResource("cpu"); err == nil && pressure.Some != nil {
		t.short = time.Duration(pressure.Some.Total) * time.Microsecond
	}
	return t
}

func (t machineTime) kernel() float64 { return t.System + t.IRQ + t.SoftIRQ }

func (t machineTime) busy() float64 { return t.User + t.Nice + t.kernel() + t.Steal }

// since returns shares of the cores' time, and rates. Time that the host stole counts as busy, but not among machine_cores.
// What was sent is that of the busiest link to other machines, so that a tunnel does not count twice.
func (t machineTime) since(before machineTime) map[string]float64 {
	elapsed := max(t.at.Sub(before.at), meterEvery).Seconds()
	busy, stolen, disk := t.busy()-before.busy(), t.Steal-before.Steal, t.Iowait-before.Iowait
	all := cmp.Or(busy+disk+t.Idle-before.Idle, 1)
	var bytes, packets uint64
	for name, link := range t.links {
		if sent := link.TxBytes - before.links[name].TxBytes; name != "lo" && sent > bytes {
			bytes, packets = sent, link.TxPackets-before.links[name].TxPackets
		}
	}
	return map[string]float64{
		"machine_busy": busy / all, "machine_stolen": stolen / all, "machine_disk": disk / all,
		"machine_user": (t.User + t.Nice - before.User - before.Nice) / all, "machine_kernel": (t.kernel() - before.kernel()) / all,
		"machine_cores": (busy - stolen) / elapsed, "machine_short": (t.short - before.short).Seconds() / elapsed,
		"machine_sent_bytes_per_s": float64(bytes) / elapsed, "machine_sent_packets_per_s": float64(packets) / elapsed,
	}
}
