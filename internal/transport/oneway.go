package transport

import "ledgerline/internal/wire"

// briskOneWays in a tick are enough for acknowledgements to ride on them.
const briskOneWays = 16

// send queues a one-way message, and reports whether it could.
func (o *outbound) send(method uint8, m wire.Message) bool {
	box := o.outbox
	if in := o.wayBack.Load(); in != nil && in.link.ctx.Err() == nil {
		box = in.outbox
		in.spoke.Store(true)
	} else if o.usable() == nil {
		o.unanswered.Store(true)
	} else {
		return false
	}
	_, err := box.offer(header{kind: kindOneWay, method: method}, m)
	box.flushSoon()
	return err == nil
}

// offerWayBack is called at each tick, with t.mu held.
//
// Two nodes that speak Raft send each other a steady flow of one-way messages. On
// two connections, each would draw a packet that only acknowledges it. So while
// the node with the lower ID keeps them coming, the other answers on that node's
// connection. A tick without any ends that, so nothing stays on a dead one.
func (in *inbound) offerWayBack() {
	received, o := in.oneWays.Swap(0), in.t.outbound[in.link.peer]
	switch {
	case o == nil || in.link.peer >= in.t.cfg.Self:
	case received >= briskOneWays:
		o.wayBack.Store(in)
	case received == 0:
		o.wayBack.CompareAndSwap(in, nil)
	}
}

// deliverOneWay drops a message that has no handler yet.
func (l *link) deliverOneWay(method uint8, message []byte) error {
	if h := l.t.handlers[method].Load(); h != nil && h.oneWay != nil {
		return h.oneWay(l.peer, message)
	}
	return nil
}
