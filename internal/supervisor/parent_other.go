//go:build !linux

package supervisor

import "syscall"

// Only Linux can tie a process to its parent. Elsewhere the nodes share the
// parent's process group, and so at least its interrupts.
func dieWithParent() *syscall.SysProcAttr { return nil }
