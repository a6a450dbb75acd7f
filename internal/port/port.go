// Package port shares a node's one TCP port among the protocols it speaks, so
// that an operator gives each node a single address.
//
// In each protocol the client speaks first, and its first bytes tell which it
// is. They are peeked at, not read: a server gets the bare socket, and pays
// nothing for the sharing after that.
package port

import (
	"errors"
	"log/slog"
	"net"
	"strings"
	"sync"
	"syscall"
	"time"

	"ledgerline/internal/transport"
)

// A Protocol is one of those that share the port.
type Protocol int

const (
	SQL  Protocol = iota // PostgreSQL's wire protocol
	Peer                 // package transport
	GRPC                 // etcd's clients
	HTTP                 // operators, and etcd's members among themselves
	protocols
)

const (
	// telltaleBytes is enough to tell HTTP/2's "PRI" from POST and PUT.
	telltaleBytes = 2
	// firstBytesTimeout bounds how long a silent client holds a socket.
	firstBytesTimeout = time.Minute
	// acceptRetryInterval is the pause when the process is out of descriptors.
	acceptRetryInterval = 100 * time.Millisecond
)

// classify gives to SQL whatever it does not know, as that server has the best
// errors to offer.
func classify(first []byte) Protocol {
	switch s := string(first); {
	case strings.HasPrefix(transport.Magic, s):
		return Peer
	case s == "PR":
		return GRPC
	case s[0] >= 'A' && s[0] <= 'Z':
		return HTTP
	}
	return SQL
}

// A Port sorts the connections to one address.
type Port struct {
	socket net.Listener

	mu        sync.Mutex
	listeners [protocols]*listener
}

// Listen opens the port.
func Listen(address string) (*Port, error) {
	socket, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	p := &Port{socket: socket}
	go p.accept()
	return p, nil
}

// Address returns the address that the port is bound to.
func (p *Port) Address() *net.TCPAddr { return p.socket.Addr().(*net.TCPAddr) }

// Listener returns the protocol's connections from now on, and closes its
// previous listener. Connections of a protocol that has none are closed.
func (p *Port) Listener(protocol Protocol) net.Listener {
	p.mu.Lock()
	defer p.mu.Unlock()
	if previous := p.listeners[protocol]; previous != nil {
		previous.Close()
	}
	l := &listener{address: p.Address(), conns: make(chan net.Conn), closed: make(chan struct{})}
	p.listeners[protocol] = l
	return l
}

// Close closes the port and its listeners.
func (p *Port) Close() {
	p.socket.Close()
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, l := range p.listeners {
		if l != nil {
			l.Close()
		}
	}
}

func (p *Port) accept() {
	for {
		conn, err := p.socket.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			slog.Warn("cannot accept a connection", "error", err)
			time.Sleep(acceptRetryInterval)
		default:
			go p.route(conn.(*net.TCPConn))
		}
	}
}

func (p *Port) route(conn *net.TCPConn) {
	first, err := peek(conn)
	if err != nil {
		conn.Close()
		return
	}
	p.mu.Lock()
	l := p.listeners[classify(first)]
	p.mu.Unlock()
	if l == nil {
		conn.Close()
		return
	}
	select {
	case l.conns <- conn:
	case <-l.closed:
		conn.Close()
	}
}

// peek waits for a connection's first bytes, and leaves them unread.
func peek(conn *net.TCPConn) ([]byte, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	conn.SetReadDeadline(time.Now().Add(firstBytesTimeout))
	defer conn.SetReadDeadline(time.Time{})
	first := make([]byte, telltaleBytes)
	var n int
	err = raw.Read(func(fd uintptr) (done bool) {
		var err error
		n, _, err = syscall.Recvfrom(int(fd), first, syscall.MSG_PEEK)
		return err != syscall.EAGAIN && (n != 1 || first[0] != 'P')
	})
	if err == nil && n <= 0 {
		err = net.ErrClosed
	}
	return first[:max(n, 0)], err
}

type listener struct {
	address net.Addr
	conns   chan net.Conn
	closed  chan struct{}
	once    sync.Once
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.once.Do(func() { close(l.closed) })
	return nil
}

func (l *listener) Addr() net.Addr { return l.address }
