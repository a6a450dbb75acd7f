//go:build linux && !race

package socket

import (
	"syscall"
	"unsafe"
)

// These go straight to the socket layer, past the checks that read and write
// make for files. Neither can sleep, and so neither can be interrupted.

func read(descriptor uintptr, p []byte) (int, error) {
	return call(syscall.SYS_RECVFROM, descriptor, p, 0)
}

func write(descriptor uintptr, p []byte) (int, error) {
	return call(syscall.SYS_SENDTO, descriptor, p, syscall.MSG_NOSIGNAL)
}

func call(number, descriptor uintptr, p []byte, flags uintptr) (int, error) {
	n, _, errno := syscall.RawSyscall6(number, descriptor, uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)), flags|syscall.MSG_DONTWAIT, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
