package transport

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	random "math/rand/v2"
	"net"
	"net/netip"
	"sync"

	"ledgerline/internal/fault"
	"ledgerline/internal/socket"
)

// A token leads each datagram, and names its connection and direction. It is
// random, so that nobody who has not seen the handshake can add to a connection.
type token uint64

const (
	tokenBytes = 8
	// A test can have one datagram in lossyOdds lost, one doubled and one held back.
	lossyOdds = 20
)

func newToken() token {
	var raw [tokenBytes]byte
	rand.Read(raw[:])
	return token(binary.BigEndian.Uint64(raw[:]))
}

// reverse returns the token of the other direction.
func (t token) reverse() token { return t ^ 1 }

// datagrams is the one socket that takes those of all a node's connections.
type datagrams struct {
	t      *Transport
	socket *socket.Datagrams
	links  sync.Map // by the token that they expect
	reader reader

	// The rest goes with the reader's role.
	buffer [maxDatagramBytes]byte
	calls  []*request // of the last datagram
	served int
	held   []byte // by a test
	last   end    // that it was for
}

func addressOf(a net.Addr) netip.AddrPort {
	address, _ := netip.ParseAddrPort(a.String())
	return address
}

func (t *Transport) serveDatagrams(address netip.AddrPort) error {
	s, err := socket.ListenDatagrams(address)
	if err != nil {
		return err
	}
	d := &datagrams{t: t, socket: s}
	d.reader.workers = &t.workers
	t.datagrams.Store(d)
	context.AfterFunc(t.ctx, func() { s.Close() })
	t.running.Go(func() {
		defer s.Close()              // so that the port is free once the transport has closed
		_ = d.reader.untilFailure(d) // which is when the socket closes
	})
	return nil
}

// shortcutTo returns nil if the socket cannot reach the address.
func (d *datagrams) shortcutTo(address netip.AddrPort, sending token) *shortcut {
	if route := d.socket.RouteTo(address); route != nil {
		return &shortcut{token: sending, route: route}
	}
	return nil
}

// expect has a link's datagrams delivered, until stop.
func (d *datagrams) expect(l *link) (stop func()) {
	expected := l.shortcut.token.reverse()
	d.links.Store(expected, l)
	return func() { d.links.CompareAndDelete(expected, l) }
}

func (d *datagrams) nextCall() (*request, error) {
	for d.served == len(d.calls) {
		if d.last != nil {
			d.last.flush()
		}
		clear(d.calls)
		d.calls, d.served, d.last = d.calls[:0], 0, nil
		datagram, waited, err := d.socket.Receive(d.buffer[:])
		if err != nil {
			return nil, err
		}
		if waited {
			d.reader.caughtUp()
		}
		for range d.copies(&datagram) {
			d.receive(datagram)
		}
	}
	d.served++
	return d.calls[d.served-1], nil
}

// copies returns how many times a datagram is to arrive: once, unless a test
// says otherwise. That may also put one that it held back in its place.
func (d *datagrams) copies(datagram *[]byte) int {
	switch {
	case d.t.cfg.Copies != nil:
		return d.t.cfg.Copies()
	case fault.On("net.lossy"):
		switch random.N(lossyOdds) {
		case 0:
			return 0
		case 1:
			return 2
		case 2:
			*datagram, d.held = d.held, bytes.Clone(*datagram)
		}
	}
	return 1
}

// receive delivers a datagram's frames, and adds its calls to d.calls.
func (d *datagrams) receive(datagram []byte) {
	if len(datagram) < tokenBytes {
		return
	}
	found, _ := d.links.Load(token(binary.BigEndian.Uint64(datagram)))
	l, _ := found.(*link)
	if l == nil || l.ctx.Err() != nil || d.t.isCut(l.peer, d.t.cfg.Self) {
		return
	}
	bytesReceived.Add(float64(len(datagram)))
	l.shortcut.hears.Store(true)
	d.last = l.sequence.end
	err := d.unpack(l, bytes.Clone(datagram[tokenBytes:]))
	if err != nil && err != errOutOfOrder {
		d.last.fail(err)
		return
	}
	d.last.noteDatagram(err == nil)
}

func (d *datagrams) unpack(l *link, batch []byte) error {
	for c := (cursor{}); len(batch) > 0; {
		h, message, rest, ok := cutFrame(batch)
		if !ok {
			return errTruncated
		}
		call, err := l.receive(&c, h, message)
		if err != nil {
			return err
		}
		if batch = rest; call != nil {
			d.calls = append(d.calls, call)
		}
	}
	return nil
}
