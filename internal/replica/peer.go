package replica

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"ledgerline/internal/fault"
	"ledgerline/internal/store"
	"ledgerline/internal/transport"
)

const (
	// maxLookBack bounds the search of an outbox for an append that a new one continues.
	maxLookBack = 16
	// A write of the log that has taken promptWrite is not worth waiting for.
	promptWrite = 2 * time.Millisecond
)

// A haste says how soon a message must leave. It goes sooner if another does.
type haste int

const (
	atOnce haste = iota // at the next flush
	bySync              // when the log next ends a write
	byTick
)

// hasteOfCommit lets an entry share a frame with the acknowledgements that the write
// in progress will release. Its own write cannot begin before then either.
func (h *Host) hasteOfCommit() haste {
	if took, writing := h.log.Writing(); writing && took < promptWrite {
		return bySync
	}
	return atOnce
}

// A peer is another node that shares a group with this one.
type peer struct {
	host *Host
	id   transport.NodeID

	receiving   sync.Mutex
	run, number uint64 // of the latest batch received

	sending sync.Mutex
	outbox  batch
	holds   [byTick]atomic.Bool // by haste, whether outbox has such a message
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

// flush delivers the receipts that are due, and sends the outboxes that hold
// something urgent.
func (h *Host) flush() {
	h.receipts.deliver()
	for _, p := range *h.peers.Load() {
		if p.holds[atOnce].Load() {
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
	p.holds[atOnce].Store(false)
	p.holds[bySync].Store(false)
}

func (p *peer) queue(m message, haste haste) {
	p.sending.Lock()
	defer p.sending.Unlock()
	if earlier := p.continuedBy(&m); earlier != nil {
		earlier.entries = append(earlier.entries, m.entries...)
		earlier.commit, earlier.unhurried = m.commit, m.unhurried
	} else {
		m.entries = slices.Clip(m.entries) // they are Raft's, and must not be appended to in place
		p.outbox.messages = append(p.outbox.messages, m)
	}
	for _, e := range m.entries {
		p.outbox.bytes += len(e.GetData())
	}
	if haste < byTick {
		p.holds[haste].Store(true)
	}
	if p.outbox.bytes > maxMessageBytes {
		p.send()
	}
}

// continuedBy finds a waiting append whose entries end where m's begin.
func (p *peer) continuedBy(m *message) *message {
	if m.kind != raftpb.MsgApp || len(m.entries) == 0 {
		return nil
	}
	waiting := p.outbox.messages
	for i := len(waiting) - 1; i >= max(0, len(waiting)-maxLookBack); i-- {
		if w := &waiting[i]; w.shard == m.shard {
			if w.kind == m.kind && w.term == m.term && w.index+uint64(len(w.entries)) == m.index {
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
	p.holds[atOnce].Store(true)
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
