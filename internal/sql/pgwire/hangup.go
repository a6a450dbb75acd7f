package pgwire

import (
	"syscall"

	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/sys/unix"
)

// probeMessage tells a client nothing new, and may come between any two messages.
var probeMessage, _ = (&pgproto3.ParameterStatus{Name: "integer_datetimes", Value: "on"}).Encode(nil)

// hungUp reports whether the client has closed the connection, without taking any bytes from it or
// waiting for some. It cannot tell, and reports false, if the connection is not a bare socket.
//
// A client that has sent more requests and then closed its half of the connection has not gone: it
// waits for the answers. Only a write tells it from one that has, whose machine answers with a reset,
// which the next call sees. But under TLS the unread bytes may be only the closing alert.
func (c *conn) hungUp() (gone bool) {
	system, ok := c.socket.(syscall.Conn)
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
		if n <= 0 || !c.control.writing.TryLock() { // a write that is under way notices by itself
			return
		}
		defer c.control.writing.Unlock()
		polled := []unix.PollFd{{Fd: int32(descriptor), Events: peerClosed | unix.POLLOUT}}
		_, _ = unix.Poll(polled, 0)
		switch events := polled[0].Revents; {
		case events&(unix.POLLHUP|unix.POLLERR) != 0, events&peerClosed != 0 && c.control.encrypted.Load():
			gone = true
		case events&peerClosed != 0 && events&unix.POLLOUT != 0:
			n, _ = syscall.Write(int(descriptor), probeMessage)
			gone = n > 0 && n < len(probeMessage) // nothing can follow a part of a message
		}
	})
	return gone
}
