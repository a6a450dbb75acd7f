// Package socket makes small reads and writes on a TCP connection cheap, and lets a goroutine that
// must not wait write to one, even through TLS.
//
// Go's sockets never block in the kernel, but its runtime treats each call on one as if it might. A process
// that has been idle, if only for microseconds, then wakes the runtime's monitor thread. And if the kernel runs
// the receiver of a write first, the monitor gives the writer's processor to another thread. A Conn makes its small
// calls without telling the runtime, and waits through Go's poller as any other connection does.
package socket

import (
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
)

// SmallBytes is the most that is copied in a call that the runtime is not told of. A collection has to wait for such a call.
const SmallBytes = 64 << 10

// A Conn is a TCP connection.
type Conn struct {
	*net.TCPConn
	raw           syscall.RawConn
	reads, writes transfer

	impatient atomic.Bool // TryWrite is under way
	unsent    []byte      // what TryWrite has left, which goes before all else; guarded by writes.mu
}

// A transfer holds the arguments and results of one direction's system call, so that making one allocates nothing.
type transfer struct {
	mu      sync.Mutex
	attempt func(descriptor uintptr) (done bool)
	data    []byte
	n       int
	err     error
}

// Wrap returns a Conn in place of a bare TCP connection, and any other connection as it is.
func Wrap(conn net.Conn) net.Conn {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return conn
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return conn
	}
	c := &Conn{TCPConn: tcp, raw: raw}
	r, w := &c.reads, &c.writes
	r.attempt = func(descriptor uintptr) bool {
		for r.err = syscall.EINTR; r.err == syscall.EINTR; {
			r.n, r.err = receive(descriptor, r.data)
		}
		return r.err != syscall.EAGAIN
	}
	w.attempt = func(descriptor uintptr) bool {
		w.n, w.err = send(descriptor, w.data)
		if w.err == syscall.EAGAIN || w.err == syscall.EINTR {
			w.n, w.err = 0, nil
		}
		return true
	}
	return c
}

// Under returns the Conn beneath any layers that have a NetConn method, as TLS does. It is nil if there is none.
func Under(conn net.Conn) *Conn {
	for {
		layer, ok := conn.(interface{ NetConn() net.Conn })
		if !ok {
			c, _ := conn.(*Conn)
			return c
		}
		conn = layer.NetConn()
	}
}

// run makes a transfer's call. The caller holds its mutex.
func (c *Conn) run(t *transfer, op string, poll func(func(uintptr) bool) error, data []byte) (int, error) {
	t.data = data
	err := poll(t.attempt)
	t.data = nil
	switch {
	case err != nil:
		return 0, err
	case t.err != nil:
		return 0, &net.OpError{Op: op, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError(op, t.err)}
	}
	return t.n, nil
}

// Read implements net.Conn.
func (c *Conn) Read(p []byte) (int, error) {
	if len(p) == 0 || len(p) > SmallBytes {
		return c.TCPConn.Read(p)
	}
	c.reads.mu.Lock()
	defer c.reads.mu.Unlock()
	n, err := c.run(&c.reads, "read", c.raw.Read, p)
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	return n, err
}

// Write implements net.Conn.
func (c *Conn) Write(p []byte) (n int, err error) {
	c.writes.mu.Lock()
	defer c.writes.mu.Unlock()
	if len(c.unsent) == 0 && len(p) > 0 && len(p) <= SmallBytes {
		n, err = c.run(&c.writes, "write", c.raw.Write, p)
		if n == len(p) || err != nil {
			return n, err
		}
	}
	if c.impatient.Load() {
		c.unsent = append(c.unsent, p[n:]...)
		return len(p), nil
	}
	if err := c.flush(); err != nil {
		return n, err
	}
	rest, err := c.TCPConn.Write(p[n:])
	return n + rest, err
}

// TryWrite writes to the top layer of the connection without waiting for the peer. The connection keeps
// what the kernel does not take at once. TryWrite then reports false, and someone has to call Flush.
func (c *Conn) TryWrite(top io.Writer, p []byte) (sent bool, err error) {
	c.impatient.Store(true)
	_, err = top.Write(p)
	c.writes.mu.Lock()
	defer c.writes.mu.Unlock()
	c.impatient.Store(false)
	return len(c.unsent) == 0, err
}

// Flush waits until the kernel has taken all that TryWrite has left.
func (c *Conn) Flush() error {
	c.writes.mu.Lock()
	defer c.writes.mu.Unlock()
	return c.flush()
}

func (c *Conn) flush() (err error) {
	if len(c.unsent) > 0 {
		_, err = c.TCPConn.Write(c.unsent)
		c.unsent = nil
	}
	return err
}
