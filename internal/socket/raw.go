//go:build linux && !race

package socket

import (
	"encoding/binary"
	"net/netip"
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

// A destination is an address as the kernel takes it.
type destination []byte

func newDestination(address netip.AddrPort) destination {
	size, family, at := syscall.SizeofSockaddrInet4, uint16(syscall.AF_INET), unsafe.Offsetof(syscall.RawSockaddrInet4{}.Addr)
	if address.Addr().Is6() {
		size, family, at = syscall.SizeofSockaddrInet6, syscall.AF_INET6, unsafe.Offsetof(syscall.RawSockaddrInet6{}.Addr)
	}
	d := make(destination, size)
	binary.NativeEndian.PutUint16(d, family)
	binary.BigEndian.PutUint16(d[2:], address.Port())
	copy(d[at:], address.Addr().AsSlice())
	return d
}

func (d destination) write(descriptor uintptr, p []byte) error {
	_, _, errno := syscall.RawSyscall6(syscall.SYS_SENDTO, descriptor, uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)),
		syscall.MSG_DONTWAIT, uintptr(unsafe.Pointer(&d[0])), uintptr(len(d)))
	if errno != 0 {
		return errno
	}
	return nil
}
