package supervisor

import "syscall"

// DieWithParent returns the attributes of a process that must not outlive this one.
//
// It gets a process group of its own. A group that is orphaned while a member is
// stopped gets SIGHUP, so a paused node would put all the others at risk.
func DieWithParent() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}
