// Package port shares a node's one TCP port among the protocols it speaks, so
// that an operator gives each node a single address.
//
// In each protocol the client speaks first, and its first bytes tell which it
// is. They are peeked at, not read: a server gets the bare socket, and pays
// nothing for the sharing after that.
//
// On a node with certificates, every protocol but SQL runs inside TLS, and the
// port completes the handshake before it looks at those first bytes. This is the
// one place that checks whether a caller is a node. A caller that is not can reach
// only SQL, which starts TLS in its own way, and OutsideHTTP.
package port

import (
	"errors"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"ledgerline/internal/base/certs"
	"ledgerline/internal/base/machine"
	"ledgerline/internal/net/pending"
	"ledgerline/internal/net/socket"
	"ledgerline/internal/net/transport"
)

// A Protocol is one of those that share the port.
type Protocol int

const (
	SQL         Protocol = iota // PostgreSQL's wire protocol
	Peer                        // package transport
	GRPC                        // etcd's clients
	HTTP                        // other nodes, and anyone else if there are no certificates
	OutsideHTTP                 // HTTP over TLS, from a caller that is not a node
	protocols
)

const (
	// prefixBytes is enough to tell HTTP/2's "PRI" from POST and PUT.
	prefixBytes = 2
	// firstBytesTimeout bounds how long a client may take to show its protocol, with the TLS handshake.
	firstBytesTimeout = time.Minute
	// tlsHandshakeRecord is the first byte that a TLS client sends.
	tlsHandshakeRecord = 0x16
	// useTLS is the answer to plain HTTP on a node with certificates.
	useTLS = "HTTP/1.0 400 Bad Request\r\n\r\nThis node accepts only https.\n"
	// acceptRetryInterval is the pause when the process is out of descriptors.
	acceptRetryInterval = 100 * time.Millisecond
)

// classify assigns unknown protocols to SQL, because that server gives the clearest errors.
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

// A Port routes the connections to one address by protocol.
type Port struct {
	socket      net.Listener
	credentials *certs.Credentials
	unrouted    pending.Set

	// The kernel gives out the lowest free descriptor. So if no connection is kept whose
	// descriptor is this high, all those above it are left for files and outgoing connections.
	maxDescriptor int
	warning       rate.Sometimes

	mu        sync.Mutex
	listeners [protocols]*listener
}

// Listen opens the port. Without credentials there is no TLS, and every caller counts as a node.
// At most maxUnrouted connections at a time are waiting to be given to a server, and at most
// maxConnections are open.
func Listen(address string, credentials *certs.Credentials, maxUnrouted, maxConnections int) (*Port, error) {
	socket, err := machine.Current().Listen(address)
	if err != nil {
		return nil, err
	}
	p := &Port{
		socket: socket, credentials: credentials, unrouted: pending.Set{Limit: maxUnrouted},
		maxDescriptor: maxConnections, warning: rate.Sometimes{Interval: time.Minute},
	}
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
		case descriptorOf(conn) >= p.maxDescriptor:
			p.warning.Do(func() { slog.Warn("refusing connections: the node is short of file descriptors") })
			conn.Close()
		default:
			routed := p.unrouted.Add(conn)
			go func() {
				defer routed()
				p.route(socket.Wrap(conn))
			}()
		}
	}
}

// descriptorOf returns 0 for a simulated connection.
func descriptorOf(conn net.Conn) (number int) {
	if socket, ok := conn.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			raw.Control(func(fd uintptr) { number = int(fd) })
		}
	}
	return number
}

func (p *Port) route(socket net.Conn) {
	socket.SetDeadline(time.Now().Add(firstBytesTimeout))
	conn, protocol, err := p.identify(socket)
	if err != nil {
		slog.Debug("refused a connection", "from", socket.RemoteAddr(), "reason", err)
		socket.Close()
		return
	}
	socket.SetDeadline(time.Time{})
	p.mu.Lock()
	l := p.listeners[protocol]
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

// identify returns a socket's protocol, and the connection on which to speak it.
func (p *Port) identify(socket net.Conn) (net.Conn, Protocol, error) {
	first, err := peek(socket)
	if err != nil {
		return nil, 0, err
	}
	switch protocol := classify(first); {
	case first[0] == tlsHandshakeRecord && p.credentials != nil:
		return p.identifyInsideTLS(socket)
	case first[0] == tlsHandshakeRecord:
		return nil, 0, errors.New("it uses TLS, and this node has no certificates")
	case protocol == SQL, p.credentials == nil:
		return socket, protocol, nil
	case protocol == HTTP:
		socket.Read(make([]byte, 4096)) // closing with the request unread would reset the connection
		io.WriteString(socket, useTLS)
	}
	return nil, 0, errors.New("it does not use TLS")
}

func (p *Port) identifyInsideTLS(socket net.Conn) (net.Conn, Protocol, error) {
	encrypted, err := pending.Handshake(socket, p.credentials.Server())
	if err != nil {
		return nil, 0, err
	}
	peer := certs.PeerOf(encrypted.ConnectionState())
	conn := &tlsConn{Conn: encrypted, socket: socket, first: make([]byte, prefixBytes), user: peer.User}
	if _, err := io.ReadFull(encrypted, conn.first); err != nil {
		return nil, 0, err
	}
	switch protocol := classify(conn.first); {
	case protocol == SQL:
		return nil, 0, errors.New("its protocol is unknown")
	case peer.Node:
		return conn, protocol, nil
	case protocol == HTTP:
		return conn, OutsideHTTP, nil
	}
	return nil, 0, errors.New("it has no node's certificate")
}

// A tlsConn gives its reader the bytes that the port has read already, and then the rest.
type tlsConn struct {
	net.Conn
	socket net.Conn
	first  []byte
	user   string
}

func (c *tlsConn) Read(p []byte) (int, error) {
	if len(c.first) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.first)
	c.first = c.first[n:]
	return n, nil
}

// Close leaves out TLS's closing alert, whose write can block for seconds if the peer has stopped reading.
func (c *tlsConn) Close() error { return c.socket.Close() }

// NetConn returns the connection under TLS.
func (c *tlsConn) NetConn() net.Conn { return c.socket }

// UserOf returns the user whose certificate an OutsideHTTP connection has presented, or "".
func UserOf(conn net.Conn) string { return conn.(*tlsConn).user }

// peek waits for a connection's first bytes, and leaves them unread.
func peek(conn net.Conn) ([]byte, error) {
	if simulated, ok := conn.(machine.Peeker); ok {
		return simulated.Peek(prefixBytes)
	}
	raw, err := conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return nil, err
	}
	first := make([]byte, prefixBytes)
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
