package utilization

import (
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// processorSeconds sums up the processors that the process may run on. It returns
// zeros if the system does not say.
func processorSeconds() (taken, idle float64) {
	var allowed unix.CPUSet
	proc, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return 0, 0
	}
	stat, _ := proc.Stat()
	for number, p := range stat.CPU {
		if allowed.IsSet(int(number)) {
			taken += p.User + p.Nice + p.System + p.IRQ + p.SoftIRQ + p.Steal
			idle += p.Idle + p.Iowait
		}
	}
	return taken, idle
}
