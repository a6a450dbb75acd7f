//go:build !linux

package supervisor

import "syscall"

// DieWithParent returns nothing: only Linux can tie a process to its parent.
// Elsewhere a child shares its process group, and so at least its interrupts.
func DieWithParent() *syscall.SysProcAttr { return nil }
