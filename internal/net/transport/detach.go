package transport

import (
	"context"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// A Detached is the bare socket of a stream, which another process can read and write. Its calls block their
// thread, so that no poller of this process wakes for its bytes. It is shut down, for every process that has it,
// when the stream ends.
type Detached struct {
	*os.File
	link *link
}

// CanDetach reports whether a stream has a socket of its own, and whether TLS runs on that.
func CanDetach(stream net.Conn) (can, encrypted bool) {
	l, ok := stream.(*link)
	if !ok || l.socket == nil {
		return false, false
	}
	return true, l.Conn != net.Conn(l.socket)
}

// Detach takes the socket from a stream that CanDetach, which can then only be closed. TLS stays behind, with
// anything that it has read ahead. So on an encrypted stream both nodes must detach, at a point at which
// nothing is in flight, and then protect what they send.
func Detach(stream net.Conn) (*Detached, error) {
	l := stream.(*link)
	descriptor := -1
	raw, err := l.socket.SyscallConn()
	if err != nil {
		return nil, err
	}
	if err := raw.Control(func(fd uintptr) { descriptor, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) }); err != nil {
		return nil, err
	}
	if err != nil {
		return nil, err
	}
	_ = l.socket.Close()
	if err := syscall.SetNonblock(descriptor, false); err != nil {
		_ = syscall.Close(descriptor)
		return nil, err
	}
	d := &Detached{File: os.NewFile(uintptr(descriptor), "stream"), link: l}
	context.AfterFunc(l.ctx, func() {
		_ = syscall.Shutdown(descriptor, syscall.SHUT_RDWR)
		_ = d.File.Close()
	})
	return d, nil
}

// Close ends the stream.
func (d *Detached) Close() error {
	d.link.cancel()
	return nil
}

// Moved counts bytes that have passed through the socket. Like a stream's own calls, it waits while a test has cut the link.
func (d *Detached) Moved(sent, received int64) error {
	l := d.link
	bytesSent.Add(float64(sent))
	bytesReceived.Add(float64(received))
	if err := l.stallWhileCut(l.peer, l.t.cfg.Self); err != nil {
		return err
	}
	return l.stallWhileCut(l.t.cfg.Self, l.peer)
}
