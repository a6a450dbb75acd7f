package replica

import (
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"

	"ledgerline/internal/fault"
	"ledgerline/internal/rawtime"
	"ledgerline/internal/store"
	"ledgerline/internal/transport"
	"ledgerline/internal/wire"
)

// A follower whose node often wants to read its shard says so in its replies to
// heartbeats. The leader's Machine then makes it promises, on frames that leave
// anyway. What a promise means is up to the Machines. This package ties it to
// the end of the leader's log, and shows it only together with that log.

const (
	// minReadsPerTick is the demand from which promises save more than they cost.
	minReadsPerTick = 20
	// promiseGap is the least time between two rounds of promises to one peer.
	promiseGap = 200 * time.Microsecond
	// maxPromisedBytes bounds the unapplied entries that a reader has to look through.
	maxPromisedBytes = 256 << 10
)

// A promise is a leader's word about its log up to an entry of its own term.
type promise struct {
	shard store.ShardID
	entryID
	until int64
}

// Wire implements wire.Message.
func (p *promise) Wire(c *wire.Codec) {
	wire.Uint(c, &p.shard)
	p.entryID.Wire(c)
	wire.Int(c, &p.until)
}

// promises is a follower's side of them.
type promises struct {
	latest promise      // guarded by the group's lock
	until  atomic.Int64 // of latest
	reads  atomic.Int64 // since the last heartbeat
}

// wanted reports whether there have been enough reads since it was last called.
func (p *promises) wanted() bool {
	reads := p.reads.Swap(0)
	return reads >= minReadsPerTick || reads > 0 && fault.On("shard.eager-promises")
}

// A Prospect is a promise as a follower sees it. The zero value is none.
type Prospect struct {
	Until   int64
	Term    uint64 // of the leader that made it
	Applied uint64 // the index up to which the Machine has applied the log
	Through uint64 // the index up to which the leader had proposed
}

// Promise sends a follower a promise that covers all that is proposed so far.
// It is for Machine.Promise to call.
func (g *Group) Promise(term uint64, to transport.NodeID, until int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.role == raft.StateLeader && g.state.Term == term {
		p := g.host.peer(to)
		p.sending.Lock()
		defer p.sending.Unlock()
		p.outbox.promises = append(p.outbox.promises, promise{g.shard, g.logEnd(), until})
	}
}

// Promised counts a wish to read, and returns how far the latest promise reaches.
func (g *Group) Promised() (until int64) {
	g.promises.reads.Add(1)
	return g.promises.until.Load()
}

// Foresee returns the latest promise, and visits the commands that it covers
// and that are neither applied nor covered by known. Those of another term's
// promise do not count as known. If it fails, it has visited nothing.
func (g *Group) Foresee(known Prospect, visit func(index uint64, command []byte)) (_ Prospect, ok bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	p := g.promises.latest
	// Logs that share an entry are the same up to it.
	if !g.recovered() || p.index == 0 || !g.log.Holds(p.index, p.term) || g.log.BytesAfter(g.applied.index) > maxPromisedBytes {
		return known, false
	}
	after := g.applied.index
	if known.Term == p.term {
		after = max(after, known.Through)
	}
	if after < p.index {
		entries, err := g.log.Entries(after+1, p.index+1, maxMessageBytes)
		if err != nil || uint64(len(entries)) != p.index-after {
			return known, false
		}
		for _, e := range entries {
			if isCommand(e) {
				visit(e.GetIndex(), e.GetData())
			}
		}
	}
	return Prospect{Until: p.until, Term: p.term, Applied: g.applied.index, Through: p.index}, true
}

// Reassure sends a peer new promises in a frame of their own, if it wants them
// and has had none for a while. It must be called with no lock held.
func (g *Group) Reassure(to transport.NodeID, after time.Duration) {
	if p := g.host.findPeer(to); p != nil && p.renewPromises(after) {
		p.flush()
	}
}

// accept keeps a promise. Even a deposed leader's is true. It needs g.mu.
func (g *Group) accept(p promise) {
	g.promises.latest = p
	g.promises.until.Store(p.until)
}

// noteReaders adds the Machine to the list of each peer that wants its promises.
// It needs g.mu.
func (g *Group) noteReaders(wanted map[transport.NodeID][]Machine, now int64) {
	if !g.leading() {
		return
	}
	for node, c := range g.steering.contacts {
		if c.reading && g.steering.present(node, now) {
			wanted[node] = append(wanted[node], g.machine)
		}
	}
}

// renewPromises puts in the outbox the promises that the peer wants, unless the
// last are younger than gap. It reports whether it has.
func (p *peer) renewPromises(gap time.Duration) bool {
	machines := p.reading.Load()
	if machines == nil || len(*machines) == 0 {
		return false
	}
	now, last := int64(rawtime.Now()), p.promisedAt.Load()
	if now-last < int64(gap) || !p.promisedAt.CompareAndSwap(last, now) {
		return false
	}
	for _, machine := range *machines {
		machine.Promise(p.id)
	}
	return true
}
