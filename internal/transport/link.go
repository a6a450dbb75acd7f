package transport

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"ledgerline/internal/fault"
	"ledgerline/internal/socket"
)

const (
	// cutPollInterval is how soon traffic resumes after a test heals a partition.
	cutPollInterval = 5 * time.Millisecond
	// maxDelay is the most that a test holds up one write. A frame may wait for
	// the write before its own too.
	maxDelay = 25 * time.Millisecond
)

// A link is a socket to a peer that counts its bytes and can be cut by a test.
// It closes when its context ends.
type link struct {
	*socket.Conn
	t      *Transport
	peer   NodeID
	ctx    context.Context
	cancel context.CancelFunc
	heard  atomic.Bool // set by each read, cleared by the connection's tick

	// These are for a link that carries frames.
	sequence sequence
	shortcut *shortcut // nil unless both nodes take datagrams
}

func (t *Transport) newLink(ctx context.Context, conn net.Conn, peer NodeID) *link {
	l := &link{Conn: socket.Wrap(conn), t: t, peer: peer}
	l.ctx, l.cancel = context.WithCancel(ctx)
	context.AfterFunc(l.ctx, func() { conn.Close() })
	return l
}

func (l *link) Read(p []byte) (int, error) {
	n, err := l.Conn.Read(p)
	if err := l.stallWhileCut(l.peer, l.t.cfg.Self); err != nil {
		return 0, err
	}
	l.heard.Store(true)
	bytesReceived.Add(float64(n))
	return n, err
}

func (l *link) Write(p []byte) (int, error) {
	if err := l.stallWhileCut(l.t.cfg.Self, l.peer); err != nil {
		return 0, err
	}
	if fault.On("net.delay") {
		time.Sleep(rand.N(maxDelay))
	}
	n, err := l.Conn.Write(p)
	writes.Inc()
	bytesSent.Add(float64(n))
	return n, err
}

// TryWrite leaves to Write whatever a test would hold up.
func (l *link) TryWrite(p []byte) int {
	if l.t.isCut(l.t.cfg.Self, l.peer) || fault.On("net.delay") {
		return 0
	}
	n := l.Conn.TryWrite(p)
	if n > 0 {
		writes.Inc()
		bytesSent.Add(float64(n))
	}
	return n
}

func (l *link) Close() error {
	defer l.cancel()
	return l.Conn.Close()
}

// stallWhileCut holds bytes back rather than dropping them, as TCP does across
// a real partition.
func (l *link) stallWhileCut(from, to NodeID) error {
	for l.t.isCut(from, to) {
		select {
		case <-l.ctx.Done():
			return net.ErrClosed
		case <-time.After(cutPollInterval):
		}
	}
	return nil
}

func (t *Transport) isCut(from, to NodeID) bool {
	switch {
	case from == to:
		return false
	case t.cfg.Cut != nil:
		return t.cfg.Cut(from, to)
	case from == t.cfg.Self:
		return fault.Enabled && fault.On(fmt.Sprint("cut-to/", to))
	default:
		return fault.Enabled && fault.On(fmt.Sprint("cut-from/", from))
	}
}
