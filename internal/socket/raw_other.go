//go:build !linux || race

package socket

import (
	"net/netip"
	"sync/atomic"
	"syscall"
)

// Only Linux has system calls that a program may make by number. And it is
// from these two that the race detector learns that a write precedes its read.

func read(descriptor uintptr, p []byte) (int, error) {
	defer sent.Load()
	return syscall.Read(int(descriptor), p)
}

func write(descriptor uintptr, p []byte) (int, error) { return syscall.Write(int(descriptor), p) }

// sent tells it the same of datagrams.
var sent atomic.Uint64

// A destination is an address as the kernel takes it.
type destination struct{ syscall.Sockaddr }

func newDestination(address netip.AddrPort) destination {
	if address.Addr().Is6() {
		return destination{&syscall.SockaddrInet6{Addr: address.Addr().As16(), Port: int(address.Port())}}
	}
	return destination{&syscall.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())}}
}

func (d destination) write(descriptor uintptr, p []byte) error {
	sent.Add(1)
	return syscall.Sendto(int(descriptor), p, 0, d.Sockaddr)
}
