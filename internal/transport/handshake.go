package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"time"
)

const (
	// Magic opens every connection. No other protocol on a node's port starts
	// with its first byte.
	Magic = "\xffLL"
	// protocolVersion changes whenever the encoding of any message does.
	protocolVersion = 2

	// dialTimeout covers resolving, connecting and the handshake. A paused
	// process still accepts connections, so this is how its silence shows.
	dialTimeout = 1500 * time.Millisecond
	// keepAliveIdle keeps the path to a peer open. Tunnels and firewalls forget one
	// that has been idle for half a minute or so, and may take seconds to restore it.
	keepAliveIdle = 15 * time.Second
	// helloTimeout bounds how long a caller may take to introduce itself.
	helloTimeout = 10 * time.Second
)

// A hello is the first thing that the dialing node sends. One verdict byte
// answers it.
type hello struct {
	Magic    [len(Magic)]byte
	Version  uint8
	Cluster  uint64
	From, To NodeID
	Stream   uint8  // 0 for the connection that carries calls
	Token    token  // on the datagrams to the node that is dialed
	Port     uint16 // where the dialing node takes datagrams; 0 if nowhere
}

type verdict uint8

const (
	welcome verdict = iota
	otherVersion
	otherCluster
	otherNode
	noSuchStream
)

func (v verdict) Error() string {
	switch v {
	case otherVersion:
		return "the peer speaks another version of the protocol"
	case otherCluster:
		return "the peer belongs to another cluster"
	case otherNode:
		return "another node answers at the peer's address"
	case noSuchStream:
		return "the peer does not serve that stream yet"
	}
	return "the peer is not a Ledgerline node"
}

var errSilent = errors.New("the peer is silent")

// dial connects to a node. The link lasts until ctx ends.
func (t *Transport) dial(ctx context.Context, to NodeID, stream uint8) (*link, error) {
	ctx, abandon := context.WithCancel(ctx)
	timer := time.AfterFunc(dialTimeout, abandon)
	l, err := t.connect(ctx, to, stream)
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

func (t *Transport) connect(ctx context.Context, to NodeID, stream uint8) (*link, error) {
	address, err := t.cfg.Resolve(ctx, to)
	if err != nil {
		return nil, err
	}
	socket, err := (&net.Dialer{KeepAlive: keepAliveIdle}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	l := t.newLink(ctx, socket, to)
	h := hello{Magic: [len(Magic)]byte([]byte(Magic)), Version: protocolVersion, Cluster: t.cfg.Cluster, From: t.cfg.Self, To: to, Stream: stream}
	if d := t.datagrams.Load(); d != nil && stream == 0 {
		h.Token, h.Port = newToken(), d.socket.Port()
		l.shortcut = d.shortcutTo(addressOf(socket.RemoteAddr()), h.Token)
	}
	if err := binary.Write(l, binary.BigEndian, h); err != nil {
		return nil, err
	}
	var v verdict
	if err := binary.Read(l, binary.BigEndian, &v); err != nil {
		return nil, err
	}
	if v != welcome {
		slog.Debug("a peer refused the connection", "node", to, "address", address, "reason", v)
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
	l.peer = h.From
	if err := l.stallWhileCut(h.From, t.cfg.Self); err != nil {
		return err
	}
	v := t.judge(h)
	if err := binary.Write(l, binary.BigEndian, v); err != nil {
		return err
	}
	switch {
	case v != welcome:
		return fmt.Errorf("refused node %d: %w", h.From, v)
	case h.Stream != 0:
		t.handlers[h.Stream].Load().stream(l.ctx, h.From, l)
		return nil
	}
	if d := t.datagrams.Load(); d != nil && h.Port != 0 {
		l.shortcut = d.shortcutTo(netip.AddrPortFrom(addressOf(socket.RemoteAddr()).Addr(), h.Port), h.Token.reverse())
	}
	return t.serveInbound(l)
}

func (t *Transport) judge(h hello) verdict {
	switch handler := t.handlers[h.Stream].Load(); {
	case string(h.Magic[:]) != Magic || h.Version != protocolVersion:
		return otherVersion
	case h.Cluster != t.cfg.Cluster:
		return otherCluster
	case h.To != t.cfg.Self:
		return otherNode
	case h.Stream != 0 && (handler == nil || handler.stream == nil):
		return noSuchStream
	}
	return welcome
}
