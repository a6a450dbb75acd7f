// Package socket reads and writes a connection without disturbing Go's scheduler.
//
// The runtime takes every system call for one that may block. So it wakes its
// monitor thread, which gives the caller's processor to yet another thread if
// the call lasts 20 µs, as a write to a nearby peer does. But a socket of Go's
// never blocks, and small reads and writes can skip all that.
//
// A connection that is not a bare socket, as with TLS, works as it always did.
package socket

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
)

// smallBytes is the most that is copied behind the scheduler's back. The
// garbage collector cannot stop a thread meanwhile.
const smallBytes = 64 << 10

// A Conn is a net.Conn that can also try a write.
type Conn struct {
	net.Conn
	raw     syscall.RawConn // nil if there is none
	in, out transfer
}

// A transfer is the state of a read or a write. Kept here, it costs no allocation.
type transfer struct {
	sync.Mutex
	step func(descriptor uintptr) (over bool)
	data []byte
	n    int
	err  error
}

// Wrap returns a Conn that takes the place of conn.
func Wrap(conn net.Conn) *Conn {
	c := &Conn{Conn: conn}
	if system, ok := conn.(syscall.Conn); ok {
		c.raw, _ = system.SyscallConn() // it fails only for a nil connection
	}
	c.in.step = func(descriptor uintptr) bool {
		c.in.n, c.in.err = read(descriptor, c.in.data)
		return c.in.err != syscall.EAGAIN
	}
	c.out.step = func(descriptor uintptr) bool {
		c.out.n, c.out.err = write(descriptor, c.out.data)
		return true
	}
	return c
}

func (c *Conn) Read(p []byte) (int, error) {
	if c.raw == nil || len(p) == 0 || len(p) > smallBytes {
		return c.Conn.Read(p)
	}
	c.in.Lock()
	defer c.in.Unlock()
	c.in.data = p
	err := c.raw.Read(c.in.step)
	c.in.data = nil
	switch {
	case err != nil:
		return 0, err
	case c.in.err != nil:
		return 0, &net.OpError{Op: "read", Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError("read", c.in.err)}
	case c.in.n == 0:
		return 0, io.EOF
	}
	return c.in.n, nil
}

func (c *Conn) Write(p []byte) (int, error) {
	c.out.Lock()
	defer c.out.Unlock()
	n := c.try(p)
	if n == len(p) {
		return n, nil
	}
	more, err := c.Conn.Write(p[n:])
	return n + more, err
}

// TryWrite writes as much of p as it can without waiting. If that is not all,
// only a Write of the rest will tell whether the connection has failed.
func (c *Conn) TryWrite(p []byte) int {
	if !c.out.TryLock() {
		return 0
	}
	defer c.out.Unlock()
	return c.try(p)
}

func (c *Conn) try(p []byte) int {
	if c.raw == nil || len(p) == 0 || len(p) > smallBytes {
		return 0
	}
	c.out.data = p
	err := c.raw.Write(c.out.step)
	if c.out.data = nil; err != nil || c.out.err != nil {
		return 0
	}
	return c.out.n
}

// HungUp reports whether the peer has closed the connection, without taking
// any bytes from it or waiting for some.
func (c *Conn) HungUp() (gone bool) {
	if c.raw == nil {
		return false
	}
	_ = c.raw.Control(func(descriptor uintptr) {
		n, _, err := syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK|syscall.MSG_DONTWAIT)
		gone = n == 0 && err == nil || err == syscall.ECONNRESET || err == syscall.ETIMEDOUT
	})
	return gone
}
