// Package pending bounds the connections whose clients have yet to prove who they are.
//
// A fixed limit would let anyone lock the real clients out, by opening that many connections and
// staying silent. So a full Set closes its oldest connection to make room. A real client logs in
// within a few round trips, and is therefore never the oldest for long.
package pending

import (
	"container/list"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"time"
)

const (
	// gracePeriod is how long a connection is safe from being closed for a newer one. A burst of
	// real clients therefore waits for its turn, and is not dropped.
	gracePeriod  = time.Second
	pollInterval = 5 * time.Millisecond

	// maxHandshakeBytes is several times what a TLS client sends with a chain of certificates.
	// Package tls alone would buffer 256 KB for each.
	maxHandshakeBytes = 32 << 10
)

// A Set holds up to Limit connections. Its zero value needs only that field set.
type Set struct {
	Limit int

	mu      sync.Mutex
	entries list.List // of entry, the oldest first
}

type entry struct {
	conn  io.Closer
	added time.Time
}

// Add adds a connection, and waits up to gracePeriod for room. The function that it returns takes the
// connection out of the set, and may be called more than once.
func (s *Set) Add(conn io.Closer) (remove func()) {
	for {
		if element := s.tryAdd(conn); element != nil {
			return func() {
				s.mu.Lock()
				defer s.mu.Unlock()
				s.entries.Remove(element)
			}
		}
		time.Sleep(pollInterval)
	}
}

func (s *Set) tryAdd(conn io.Closer) *list.Element {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.entries.Len() >= s.Limit {
		oldest := s.entries.Front()
		if time.Since(oldest.Value.(entry).added) < gracePeriod {
			return nil
		}
		s.entries.Remove(oldest).(entry).conn.Close()
	}
	return s.entries.PushBack(entry{conn, time.Now()})
}

// Handshake runs the server's side of a TLS handshake, and bounds the bytes that the client may
// send during it. The caller bounds the time, with a deadline on the socket.
func Handshake(socket net.Conn, config *tls.Config) (*tls.Conn, error) {
	limited := &limitedConn{Conn: socket, left: maxHandshakeBytes}
	encrypted := tls.Server(limited, config)
	err := encrypted.Handshake()
	limited.lifted = true
	return encrypted, err
}

type limitedConn struct {
	net.Conn
	left   int
	lifted bool
}

func (c *limitedConn) Read(p []byte) (int, error) {
	if c.lifted {
		return c.Conn.Read(p)
	}
	if c.left == 0 {
		return 0, errors.New("the TLS handshake is too long")
	}
	n, err := c.Conn.Read(p[:min(len(p), c.left)])
	c.left -= n
	return n, err
}
