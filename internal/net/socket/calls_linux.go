//go:build !race

package socket

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// Unlike read and write, these calls do not pass through the kernel's layer for files.

func receive(descriptor uintptr, p []byte) (int, error) {
	return call(unix.SYS_RECVFROM, descriptor, p, unix.MSG_DONTWAIT)
}

func send(descriptor uintptr, p []byte) (int, error) {
	return call(unix.SYS_SENDTO, descriptor, p, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
}

func call(number, descriptor uintptr, p []byte, flags uintptr) (int, error) {
	n, _, errno := unix.RawSyscall6(number, descriptor, uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
