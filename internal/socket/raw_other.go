//go:build !linux || race

package socket

import "syscall"

// Only Linux has system calls that a program may make by number. And it is
// from these two that the race detector learns that a write precedes its read.

func read(descriptor uintptr, p []byte) (int, error) { return syscall.Read(int(descriptor), p) }

func write(descriptor uintptr, p []byte) (int, error) { return syscall.Write(int(descriptor), p) }
