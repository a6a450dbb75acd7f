//go:build !linux || race

package socket

import "syscall"

// The race detector learns from these calls that a write comes before the read of its bytes.

func receive(descriptor uintptr, p []byte) (int, error) { return syscall.Read(int(descriptor), p) }
func send(descriptor uintptr, p []byte) (int, error)    { return syscall.Write(int(descriptor), p) }
