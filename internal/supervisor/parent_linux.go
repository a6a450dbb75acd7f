package supervisor

import "syscall"

// DieWithParent returns the attributes of a process that must not outlive this one.
func DieWithParent() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}
