package transport

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"net"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
)

const (
	// Magic opens every connection. No other protocol on a node's port starts
	// with its first byte.
	Magic = "\xffLL"

	// dialTimeout covers resolving, connecting and the handshake. A paused
	// process still accepts connections, so this is how its silence shows.
	dialTimeout = 1500 * time.Millisecond
	// helloTimeout bounds how long a caller may take to introduce itself.
	helloTimeout = 10 * time.Second
)

// A hello is the first thing that the dialing node sends. The peer answers with a handshakeResult.
// The layout of both is the same in every version.
type hello struct {
	Magic    [len(Magic)]byte
	Versions wire.Range
	Cluster  uint64
	From, To base.NodeID
	Stream   uint8 // 0 for the connection that carries calls
}

type handshakeResult uint8

const (
	accepted handshakeResult = iota
	otherVersion
	otherCluster
	otherNode
	noSuchStream
)

func (v handshakeResult) Error() string {
	switch v {
	case otherVersion:
		return "the peer supports none of the versions that this binary does"
	case otherCluster:
		return "the peer belongs to another cluster"
	case otherNode:
		return "another node answers at the peer's address"
	case noSuchStream:
		return "the peer does not serve that stream yet"
	}
	return "the peer is not a Ledgerline node"
}

// dial connects to a node, through a third unless via is 0. The link lasts until ctx ends.
func (t *Transport) dial(ctx context.Context, via, to base.NodeID, stream uint8) (*link, error) {
	ctx, abandon := context.WithCancel(ctx)
	timer := time.AfterFunc(dialTimeout, abandon)
	l, err := t.connect(ctx, via, to, stream)
	if !timer.Stop() {
		return nil, errSilent
	}
	if err != nil {
		abandon()
		return nil, err
	}
	context.AfterFunc(l.ctx, abandon)
	return l, nil
}

// open returns a link to a node's port, on which nothing has been said yet.
func (t *Transport) open(ctx context.Context, to base.NodeID) (*link, error) {
	address, err := t.cfg.Resolve(ctx, to)
	if err != nil {
		return nil, err
	}
	socket, err := t.cfg.Dial.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	l := t.newLink(ctx, socket, to)
	l.direct = true
	return l, nil
}

func (t *Transport) connect(ctx context.Context, via, to base.NodeID, stream uint8) (l *link, err error) {
	if via == 0 {
		l, err = t.open(ctx, to)
	} else {
		l, err = t.openThrough(ctx, via, to)
	}
	if err != nil {
		return nil, err
	}
	h := hello{Magic: [len(Magic)]byte([]byte(Magic)), Versions: wire.Supported(), Cluster: t.cfg.Cluster, From: t.cfg.Self, To: to, Stream: stream}
	if err := binary.Write(l, binary.BigEndian, h); err != nil {
		return nil, err
	}
	var v handshakeResult
	if err := binary.Read(l, binary.BigEndian, &v); err != nil {
		return nil, err
	}
	if v != accepted {
		slog.Debug("a peer refused the connection", "node", to, "address", l.RemoteAddr(), "reason", v)
		return nil, v
	}
	return l, nil
}

// accept serves a connection that a peer opened, until it ends.
func (t *Transport) accept(socket net.Conn) error {
	l := t.newLink(t.ctx, socket, t.cfg.Self) // no partition applies until the peer is known
	defer l.Close()
	var h hello
	l.SetReadDeadline(time.Now().Add(helloTimeout))
	if err := binary.Read(l, binary.BigEndian, &h); err != nil {
		return err
	}
	l.SetReadDeadline(time.Time{})
	l.peer, l.peerVersion = h.From, h.Versions.Newest
	if err := l.stallWhileCut(h.From, t.cfg.Self); err != nil {
		return err
	}
	v := t.checkHello(h)
	if err := binary.Write(l, binary.BigEndian, v); err != nil {
		return err
	}
	switch {
	case v != accepted:
		return fmt.Errorf("refused node %d: %w", h.From, v)
	case h.Stream != 0:
		t.handlers[h.Stream].Load().stream(l.ctx, h.From, l)
		return nil
	}
	return t.serveInbound(l)
}

func (t *Transport) checkHello(h hello) handshakeResult {
	switch handler := t.handlers[h.Stream].Load(); {
	case string(h.Magic[:]) != Magic || !h.Versions.Overlaps(wire.Supported()):
		return otherVersion
	case h.Cluster != t.cfg.Cluster:
		return otherCluster
	case h.To != t.cfg.Self:
		return otherNode
	case h.Stream != 0 && (handler == nil || handler.stream == nil):
		return noSuchStream
	}
	return accepted
}
