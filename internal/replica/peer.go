package replica

import (
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"ledgerline/internal/fault"
	"ledgerline/internal/store"
	"ledgerline/internal/transport"
)

// maxLookBack bounds the search of an outbox for a message that a new one
// makes needless.
const maxLookBack = 16

// A peer is another node that shares a group with this one.
type peer struct {
	host *Host
	id   transport.NodeID

	receiving   sync.Mutex
	run, number uint64 // of the latest batch received

	sending sync.Mutex
	outbox  batch
	urgent  atomic.Bool // outbox should not wait for the next tick
}

func (h *Host) peer(id transport.NodeID) *peer {
	if p := h.findPeer(id); p != nil {
		return p
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.findPeer(id) == nil {
		h.peers.Store(new(append(slices.Clone(*h.peers.Load()), &peer{host: h, id: id})))
	}
	return h.findPeer(id)
}

// findPeer searches a list, since placement keeps a node's peers few.
func (h *Host) findPeer(id transport.NodeID) *peer {
	for _, p := range *h.peers.Load() {
		if p.id == id {
			return p
		}
	}
	return nil
}

// flush sends the outboxes that hold something urgent.
func (h *Host) flush() {
	for _, p := range *h.peers.Load() {
		if p.urgent.Load() {
			p.flush()
		}
	}
}

func (p *peer) flush() {
	p.sending.Lock()
	defer p.sending.Unlock()
	p.send()
}

// send empties the outbox. The caller holds p.sending, which keeps the order.
func (p *peer) send() {
	b := &p.outbox
	if len(b.messages)+len(b.inquiries)+len(b.reports) == 0 {
		return
	}
	b.run, b.number = p.host.run, b.number+1
	if !fault.On("replica.frozen") {
		batches.Send(p.host.config.Transport, p.id, b)
	}
	clear(b.messages)
	*b = batch{number: b.number, messages: b.messages[:0]}
	p.urgent.Store(false)
}

func (p *peer) queue(m message, urgent bool) {
	p.sending.Lock()
	defer p.sending.Unlock()
	if stale := p.outdatedBy(&m); stale != nil {
		*stale = m
	} else {
		p.outbox.messages = append(p.outbox.messages, m)
	}
	for _, e := range m.entries {
		p.outbox.bytes += len(e.GetData())
	}
	if urgent {
		p.urgent.Store(true)
	}
	if p.outbox.bytes > maxMessageBytes {
		p.send()
	}
}

// outdatedBy finds a waiting append that carries only a commit index, which m
// carries too.
func (p *peer) outdatedBy(m *message) *message {
	if m.kind != raftpb.MsgApp {
		return nil
	}
	waiting := p.outbox.messages
	for i := len(waiting) - 1; i >= max(0, len(waiting)-maxLookBack); i-- {
		if w := &waiting[i]; w.shard == m.shard {
			if w.kind == m.kind && w.term == m.term && w.index == m.index && len(w.entries) == 0 {
				return w
			}
			break
		}
	}
	return nil
}

// post adds something urgent, other than a Raft message, to the outbox.
func (p *peer) post(add func(*batch)) {
	p.sending.Lock()
	defer p.sending.Unlock()
	add(&p.outbox)
	p.urgent.Store(true)
}

// receive takes a batch, on the goroutine that reads its connection.
func (h *Host) receive(from transport.NodeID, b *batch) {
	if fault.On("replica.frozen") {
		return
	}
	defer h.flush()
	p := h.peer(from)
	p.receiving.Lock()
	defer p.receiving.Unlock()
	// An old connection may be read after its successor. Raft would not mind,
	// but recovery does: the batch may speak of a disk that is no longer there.
	if b.run < p.run || b.run == p.run && b.number <= p.number {
		return
	}
	p.run, p.number = b.run, b.number
	// Reports come last: messages in the same batch may be older than they are.
	for i := range b.messages {
		h.withGroup(b.messages[i].shard, func(g *Group) { g.deliver(from, &b.messages[i]) })
	}
	for _, q := range b.inquiries {
		h.withGroup(q.shard, func(g *Group) { g.answer(from, q) })
	}
	for _, r := range b.reports {
		h.withGroup(r.shard, func(g *Group) { g.learn(from, r) })
	}
}

// withGroup visits a shard's group with its lock held.
func (h *Host) withGroup(shard store.ShardID, visit func(*Group)) {
	if g := h.group(shard); g != nil {
		g.mu.Lock()
		defer g.mu.Unlock()
		visit(g)
	}
}
