package turn

import (
	"time"

	"github.com/prometheus/procfs"
)

const (
	minIdleShare = 0.3                    // of the cores, which are left for the bursts of tests that have begun
	sampleTime   = 200 * time.Millisecond // also lets the turn before this one show its load
)

// coresAreFree watches the cores that this process may use. The time that a virtual machine's
// host takes from them is not idle. Without /proc it says yes, which leaves it to the slots.
func coresAreFree() bool {
	idleBefore, allBefore, err := coreTimes()
	if err != nil {
		return true
	}
	time.Sleep(sampleTime)
	idle, all, err := coreTimes()
	return err != nil || idle-idleBefore >= minIdleShare*(all-allBefore)
}

func coreTimes() (idle, all float64, err error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0, err
	}
	self, err := proc.Self()
	if err != nil {
		return 0, 0, err
	}
	status, err := self.NewStatus()
	if err != nil {
		return 0, 0, err
	}
	stat, err := proc.Stat()
	for _, id := range status.CpusAllowedList {
		c := stat.CPU[int64(id)]
		idle += c.Idle + c.Iowait
		all += c.Idle + c.Iowait + c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ + c.Steal
	}
	return idle, all, err
}
