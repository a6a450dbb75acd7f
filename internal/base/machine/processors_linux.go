package machine

import (
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// OfferCore implements Processors.
func (Host) OfferCore() { _, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }

// CoreSeconds implements Processors.
func (Host) CoreSeconds() (taken, idle float64) {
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
