//go:build simulation

package main

import (
	"context"
	"io"
	"maps"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
)

// The network is TCP as a program sees it. A connection delivers its bytes in order, late, or never,
// and may be reset. It never loses some and then delivers others.

const (
	// retransmission is the most that a packet waits to be sent again once a cut has healed.
	retransmission = 200 * time.Millisecond
	// keepAliveTimeout is when an idle connection notices that its peer has lost power.
	keepAliveTimeout = 30 * time.Second
	// backlog is how many connections wait to be accepted.
	backlog = 4096
	// firstClientPort is where the ports of outgoing connections begin.
	firstClientPort, clientPorts = 20_000, 40_000
)

var never = time.Unix(1<<40, 0)

// A link carries what one host sends to another.
type link struct {
	cuts    int           // the faults that have cut it
	delay   time.Duration // added by faults
	stalled []*conn       // receivers that have packets waiting for it to heal
}

func (h *host) linkTo(other *host) *link {
	if h.links[other.id] == nil {
		h.links[other.id] = new(link)
	}
	return h.links[other.id]
}

// delayTo returns how long one packet takes.
func (h *host) delayTo(other *host) time.Duration {
	if other == h {
		return upTo(h.world.delay / 10)
	}
	return upTo(h.world.delay + h.linkTo(other).delay)
}

// Cut implements nemesis.Machines.
func (w *world) Cut(from, to int) (heal func()) {
	l := w.host(from).linkTo(w.host(to))
	l.cuts++
	return func() {
		l.cuts--
		if l.cuts > 0 {
			return
		}
		for _, c := range l.stalled {
			due := time.Now().Add(upTo(retransmission))
			for i := range c.inbox {
				if c.inbox[i].due == never {
					c.inbox[i].due = due
				}
			}
			c.stalled = false
			c.reader.wake()
		}
		l.stalled = nil
	}
}

// Delay implements nemesis.Machines.
func (w *world) Delay(from, to int, longest time.Duration) (heal func()) {
	l := w.host(from).linkTo(w.host(to))
	l.delay += longest
	return func() { l.delay -= longest }
}

// ResetConnections implements nemesis.Machines.
func (w *world) ResetConnections(id int) {
	for _, c := range w.host(id).process.openConns() {
		if other := c.peer.process.host.id; other != 0 && other != id {
			c.resetAt(time.Now())
			c.peer.resetAt(time.Now().Add(upTo(retransmission)))
		}
	}
}

func (p *process) openConns() (conns []*conn) {
	for _, number := range slices.Sorted(maps.Keys(p.conns)) {
		conns = append(conns, p.conns[number])
	}
	return conns
}

func (p *process) closeSockets(powerCut bool) {
	if l := p.host.listener; l != nil && l.process == p {
		p.host.listener = nil
	}
	for _, c := range p.openConns() {
		if powerCut {
			c.closed, c.inbox = true, nil
			c.peer.orphan = true
			c.peer.resetAt(time.Now().Add(keepAliveTimeout))
			p.host.orphans = append(p.host.orphans, c.peer)
		} else {
			c.Close()
		}
	}
}

// resetOrphans answers the packets that were sent to this host while it had no power.
func (h *host) resetOrphans() {
	for _, c := range h.orphans {
		c.orphan = false
		if c.peer.unread > 0 {
			c.resetAt(time.Now().Add(upTo(retransmission)))
		}
	}
	h.orphans = nil
}

// Dial implements machine.Network.
func (p *process) Dial(ctx context.Context, address string) (net.Conn, error) {
	from, to := p.host, p.host.world.hostAt(address)
	fail := func(err error) (net.Conn, error) { return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err} }
	for wait := from.delayTo(to) + to.delayTo(from); ; wait = time.Second {
		if !p.SleepPrecisely(ctx, wait) {
			return fail(ctx.Err())
		}
		if to.off || from.linkTo(to).cuts+to.linkTo(from).cuts > 0 {
			continue
		}
		l := to.listener
		if l == nil {
			return fail(os.NewSyscallError("connect", syscall.ECONNREFUSED))
		}
		if len(l.conns) == backlog {
			continue
		}
		client, server := p.newConn(), l.process.newConn()
		client.peer, server.peer = server, client
		client.address, server.address = &net.TCPAddr{IP: l.address.IP, Port: firstClientPort + client.number%clientPorts}, l.address
		l.conns <- server
		return client, nil
	}
}

type listener struct {
	process *process
	address *net.TCPAddr
	conns   chan *conn
}

// Listen implements machine.Network.
func (p *process) Listen(address string) (net.Listener, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, err
	}
	p.host.listener = &listener{p, resolved, make(chan *conn, backlog)}
	return p.host.listener, nil
}

func (l *listener) Accept() (net.Conn, error) {
	if c, open := <-l.conns; open {
		return c, nil
	}
	return nil, net.ErrClosed
}

func (l *listener) Close() error {
	if h := l.process.host; h.listener == l {
		h.listener = nil
		close(l.conns)
		for c := range l.conns {
			c.Close()
		}
	}
	return nil
}

func (l *listener) Addr() net.Addr { return l.address }

type packet struct {
	due  time.Time
	data []byte // nil says that the sender has closed the connection
}

// A conn is one end of a connection.
type conn struct {
	process *process
	number  int
	address net.Addr
	peer    *conn

	inbox   []packet
	unread  int       // bytes that the peer has sent, and this end has not read
	stalled bool      // it is listed in its link
	reset   time.Time // from then on the connection is broken
	closed  bool
	orphan  bool // the peer's host has no power

	reader, writer waiter
}

// A waiter is the one goroutine at a time that reads a connection, or that writes it.
type waiter struct {
	turn     sync.Mutex
	deadline time.Time
	woken    chan struct{}
	timer    *time.Timer
}

func (p *process) newConn() *conn {
	p.host.world.conns++
	c := &conn{process: p, number: p.host.world.conns, reset: never}
	for _, w := range []*waiter{&c.reader, &c.writer} {
		w.deadline, w.woken = never, make(chan struct{}, 1)
	}
	p.conns[c.number] = c
	return c
}

func (w *waiter) wake() {
	select {
	case w.woken <- struct{}{}:
	default:
	}
}

// wait returns when it is woken, or at the earliest of the times.
func (w *waiter) wait(times ...time.Time) {
	until := slices.MinFunc(times, time.Time.Compare)
	if until == never {
		<-w.woken
		return
	}
	if w.timer == nil {
		w.timer = time.NewTimer(0)
	}
	w.timer.Reset(time.Until(until))
	select {
	case <-w.woken:
	case <-w.timer.C:
	}
}

func (c *conn) resetAt(t time.Time) {
	if t.Before(c.reset) {
		c.reset = t
		c.reader.wake()
		c.writer.wake()
	}
}

// failure returns why an operation cannot go on, if it cannot.
func (c *conn) failure(operation string, w *waiter, now time.Time) error {
	var err error
	switch {
	case c.closed:
		err = net.ErrClosed
	case !now.Before(w.deadline):
		err = os.ErrDeadlineExceeded
	case !now.Before(c.reset):
		err = os.NewSyscallError(operation, syscall.ECONNRESET)
	default:
		return nil
	}
	return &net.OpError{Op: operation, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
}

// Peek implements machine.Peeker.
func (c *conn) Peek(n int) ([]byte, error) {
	for {
		now, due := time.Now(), never
		if len(c.inbox) > 0 {
			due = c.inbox[0].due
		}
		if err := c.failure("read", &c.reader, now); err != nil {
			return nil, err
		}
		if now.Before(due) {
			c.reader.wait(due, c.reader.deadline, c.reset)
		} else if data := c.inbox[0].data; data != nil {
			return data[:min(n, len(data))], nil
		} else {
			return nil, io.EOF
		}
	}
}

func (c *conn) Read(buffer []byte) (n int, _ error) {
	c.reader.turn.Lock()
	defer c.reader.turn.Unlock()
	if _, err := c.Peek(0); err != nil {
		return 0, err
	}
	for now := time.Now(); n < len(buffer) && len(c.inbox) > 0 && c.inbox[0].data != nil && !now.Before(c.inbox[0].due); {
		first := &c.inbox[0]
		copied := copy(buffer[n:], first.data)
		n, first.data = n+copied, first.data[copied:]
		if len(first.data) == 0 {
			c.inbox[0], c.inbox = packet{}, c.inbox[1:]
		}
	}
	c.unread -= n
	c.peer.writer.wake()
	return n, nil
}

func (c *conn) Write(data []byte) (n int, _ error) {
	c.writer.turn.Lock()
	defer c.writer.turn.Unlock()
	for n < len(data) {
		if err := c.failure("write", &c.writer, time.Now()); err != nil {
			return n, err
		}
		space := min(c.process.host.world.socketBytes-c.peer.unread, len(data)-n)
		if space == 0 {
			c.writer.wait(c.writer.deadline, c.reset)
			continue
		}
		c.send(slices.Clone(data[n : n+space]))
		n += space
	}
	return n, nil
}

func (c *conn) send(data []byte) {
	peer, from, to := c.peer, c.process.host, c.peer.process.host
	from.world.record(from.id, to.id, data)
	due := time.Now().Add(from.delayTo(to))
	peer.unread += len(data)
	if peer.closed {
		if !c.orphan {
			c.resetAt(due.Add(from.world.delay + from.linkTo(to).delay + to.linkTo(from).delay))
		}
		return
	}
	if l := from.linkTo(to); l.cuts > 0 {
		due = never
		if !peer.stalled {
			peer.stalled, l.stalled = true, append(l.stalled, peer)
		}
	}
	peer.inbox = append(peer.inbox, packet{due, data})
	if len(peer.inbox) == 1 {
		peer.reader.wake()
	}
}

func (c *conn) Close() error {
	if c.closed {
		return nil
	}
	c.send(nil)
	c.closed, c.inbox, c.unread = true, nil, 0
	delete(c.process.conns, c.number)
	c.reader.wake()
	c.writer.wake()
	c.peer.writer.wake()
	return nil
}

func (c *conn) LocalAddr() net.Addr                { return c.address }
func (c *conn) RemoteAddr() net.Addr               { return c.peer.address }
func (c *conn) SetReadDeadline(t time.Time) error  { return c.reader.setDeadline(t) }
func (c *conn) SetWriteDeadline(t time.Time) error { return c.writer.setDeadline(t) }

func (c *conn) SetDeadline(t time.Time) error {
	c.reader.setDeadline(t)
	return c.writer.setDeadline(t)
}

func (w *waiter) setDeadline(t time.Time) error {
	if t.IsZero() {
		t = never
	}
	w.deadline = t
	w.wake()
	return nil
}
