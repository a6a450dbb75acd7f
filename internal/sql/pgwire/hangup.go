package pgwire

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// hungUp reports whether the client has closed the connection, without taking any bytes from it or
// waiting for some. It cannot tell, and reports false, if the connection is not a bare socket.
//
// A client that has sent more requests and then closed its half of the connection has not gone: it
// waits for the answers. But under TLS the unread bytes may be only the closing alert.
func hungUp(socket net.Conn, encrypted bool) (gone bool) {
	system, ok := socket.(syscall.Conn)
	if !ok {
		return false
	}
	raw, err := system.SyscallConn()
	if err != nil {
		return false
	}
	_ = raw.Control(func(descriptor uintptr) {
		n, _, err := syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK|syscall.MSG_DONTWAIT)
		gone = n == 0 && err == nil || err == syscall.ECONNRESET || err == syscall.ETIMEDOUT
		if encrypted && n > 0 {
			ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: peerClosed}}, 0)
			gone = ready > 0
		}
	})
	return gone
}
