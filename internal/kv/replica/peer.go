package replica

import (
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/net/transport"
)

const (
	// maxLookBack bounds the search of an outbox for an append that a new one can be merged into.
	maxLookBack = 16
)

// An urgency says by when a message must be sent. It goes sooner if its outbox is sent for another.
type urgency int

const (
	atOnce urgency = iota // at the next flush
	byTick
)

// A peer is another node that shares a group with this one.
type peer struct {
	set *peerSet
	id  base.NodeID

	receiving          sync.Mutex
	startEpoch, number uint64       // of the latest batch received
	heardAt            atomic.Int64 // the tick at which that came
	ackedAt            atomic.Int64 // the last tick at which it acknowledged entries, of any group
	quiescentUntil     atomic.Int64 // no group that it shares is quiescent after this tick

	sending sync.Mutex
	outbox  batch
	urgent  atomic.Bool // outbox has a message that is to be sent atOnce
}

// A peerSet batches this node's messages to other nodes, with one outbox for each.
// It is safe for concurrent use, and never blocks on the network.
type peerSet struct {
	transport  *transport.Transport
	startEpoch uint64 // this node's disk epoch at its start; set before anything is queued

	adding sync.Mutex
	list   atomic.Pointer[[]*peer] // copied on write; a list will do, since placement keeps peers few
}

func newPeerSet(t *transport.Transport) *peerSet {
	s := &peerSet{transport: t}
	s.list.Store(new([]*peer))
	return s
}

// get returns a peer, adding it if it is new.
func (s *peerSet) get(id base.NodeID) *peer {
	if p := s.find(id); p != nil {
		return p
	}
	s.adding.Lock()
	defer s.adding.Unlock()
	if s.find(id) == nil {
		s.list.Store(new(append(slices.Clone(*s.list.Load()), &peer{set: s, id: id})))
	}
	return s.find(id)
}

func (s *peerSet) find(id base.NodeID) *peer {
	for _, p := range *s.list.Load() {
		if p.id == id {
			return p
		}
	}
	return nil
}

// flush sends the outboxes that hold an urgent message.
func (s *peerSet) flush() {
	for _, p := range *s.list.Load() {
		if p.urgent.Load() {
			p.flush(false)
		}
	}
}

// tick sends all outboxes. The peer of a quiescent group is sent even an empty one, and for a while longer than
// it expects that.
func (s *peerSet) tick(now int64) {
	for _, p := range *s.list.Load() {
		until := p.quiescentUntil.Load()
		p.flush(until != 0 && now <= until+silentTicks)
	}
}

func (p *peer) flush(evenEmpty bool) {
	p.sending.Lock()
	defer p.sending.Unlock()
	if b := &p.outbox; evenEmpty || len(b.messages)+len(b.requests)+len(b.responses) > 0 {
		p.send()
	}
}

// send empties the outbox. The caller holds p.sending, which keeps the order.
func (p *peer) send() {
	b := &p.outbox
	b.startEpoch, b.number = p.set.startEpoch, b.number+1
	if !fault.On("replica.frozen") {
		batches.Send(p.set.transport, p.id, b)
	}
	clear(b.messages)
	*b = batch{number: b.number, messages: b.messages[:0]}
	p.urgent.Store(false)
}

func (p *peer) queue(m message, urgency urgency) {
	p.sending.Lock()
	defer p.sending.Unlock()
	if earlier := p.continuedBy(&m); earlier != nil {
		earlier.entries = append(earlier.entries, m.entries...)
		earlier.commit = m.commit
	} else {
		m.entries = slices.Clip(m.entries) // the slice is Raft's, and must not be appended to in place
		p.outbox.messages = append(p.outbox.messages, m)
	}
	for _, e := range m.entries {
		p.outbox.bytes += len(e.GetData())
	}
	if urgency == atOnce {
		p.urgent.Store(true)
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

// post adds a recovery request or response to the outbox, for the next flush.
func (p *peer) post(add func(*batch)) {
	p.sending.Lock()
	defer p.sending.Unlock()
	add(&p.outbox)
	p.urgent.Store(true)
}

// receive passes a batch to handle, unless a later batch from the peer has arrived already.
// That happens when an old connection is read after its successor. Raft would not mind,
// but recovery does: the batch may describe a disk that the peer no longer has.
func (p *peer) receive(b *batch, handle func(base.NodeID, *batch)) {
	p.receiving.Lock()
	defer p.receiving.Unlock()
	if b.startEpoch < p.startEpoch || b.startEpoch == p.startEpoch && b.number <= p.number {
		return
	}
	p.startEpoch, p.number = b.startEpoch, b.number
	handle(p.id, b)
}
