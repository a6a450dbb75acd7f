package replica

import (
	"context"
	"log/slog"
	"maps"
	"sync"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/net/transport"
)

// Recovery saves a write from the loss of one disk. If both disks that had it go back to copies from a
// moment earlier, no replica knows that it ever was. But the gateway that committed it does. So a leader
// gives the gateway a Receipt with its answer, and every node keeps the latest for each shard. A node that
// starts collects them from all the others, and its replicas support no candidate whose log is behind.
//
// That never keeps a sound shard from electing a leader, whose log must have every committed entry anyway.
// Receipts are kept only in memory, and silent nodes are not waited for: they add to recovery, and do
// not replace it.

// receiptsTimeout is how long a starting node waits for the others' receipts.
const receiptsTimeout = time.Second

var receiptsMethod = transport.NewMethod[wire.Empty, receipts](13, "replica.receipts")

// A Receipt names an entry that a shard has committed. Its zero value names none.
type Receipt struct {
	shard base.ShardID
	entry entryID
}

// Wire implements wire.Message.
func (r *Receipt) Wire(c *wire.Codec) {
	wire.Uint(c, &r.shard)
	r.entry.Wire(c)
}

type receipts []Receipt

// Wire implements wire.Message.
func (r *receipts) Wire(c *wire.Codec) { wire.Messages(c, (*[]Receipt)(r)) }

// Receipt names the last entry that this replica knows to be committed. A CommitCallback may call it.
func (g *Group) Receipt() Receipt {
	g.mu.Lock()
	defer g.mu.Unlock()
	term, err := g.log.Term(g.state.Commit)
	if err != nil {
		return Receipt{}
	}
	return Receipt{g.shard, entryID{g.state.Commit, term}}
}

// A Witness keeps the latest Receipt that a node has seen of each shard. A nil Witness keeps none.
type Witness struct {
	transport *transport.Transport
	nodes     func(context.Context) []base.NodeID

	mu     sync.Mutex
	latest map[base.ShardID]entryID
}

// NewWitness returns a Witness that answers on the transport. The function lists the nodes to ask.
func NewWitness(t *transport.Transport, nodes func(context.Context) []base.NodeID) *Witness {
	w := &Witness{transport: t, nodes: nodes, latest: map[base.ShardID]entryID{}}
	receiptsMethod.Handle(t, func(context.Context, base.NodeID, *wire.Empty) (*receipts, error) {
		w.mu.Lock()
		defer w.mu.Unlock()
		all := make(receipts, 0, len(w.latest))
		for shard, entry := range w.latest {
			all = append(all, Receipt{shard, entry})
		}
		return &all, nil
	})
	return w
}

// Keep records a receipt, unless it has a later one.
func (w *Witness) Keep(r Receipt) {
	if w == nil {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.latest[r.shard].before(r.entry) {
		w.latest[r.shard] = r.entry
	}
}

// collect adds the receipts of the other nodes that answer promptly, and returns all that it has then.
func (w *Witness) collect(ctx context.Context) map[base.ShardID]entryID {
	if w == nil {
		return nil
	}
	// The tests that take a safeguard away must see writes lost, and not a shard that stops.
	if fault.On("replica.trust-disk") || fault.On("replica.no-voter-record") || fault.On("raftlog.no-fsync") {
		return nil
	}
	nodes := without(w.nodes(ctx), w.transport.Self())
	ctx, cancel := context.WithTimeout(ctx, receiptsTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, node := range nodes {
		calls.Go(func() {
			if all, err := receiptsMethod.Call(ctx, w.transport, node, new(wire.Empty)); err == nil {
				for _, r := range *all {
					w.Keep(r)
				}
			}
		})
	}
	calls.Wait()
	w.mu.Lock()
	defer w.mu.Unlock()
	return maps.Clone(w.latest)
}

// The methods below need g.mu.

// expect tells a replica, before it starts, of an entry that its shard has committed. If the operator
// accepts its loss, the replica moves to that entry's term. The next leader's log is then past the entry,
// and so satisfies the nodes that still have the receipt.
func (g *Group) expect(committed entryID) {
	if !g.host.config.TrustDisk {
		g.witnessed = committed
		return
	}
	g.waived = committed
	if g.state.Term < committed.term {
		g.state.Term, g.state.Vote = committed.term, uint64(g.host.self)
		g.log.Append(g.state, nil)
	}
}

// refusesLog reports whether the replica supports no candidate whose log ends at the given entry.
func (g *Group) refusesLog(end entryID) bool {
	return g.recovery.isBelowMinLog(end) || end.before(g.witnessed)
}

func (g *Group) tickWitnessed(now int64) {
	if now%warnTicks == 0 && g.phase == running && g.Leader() == 0 && g.logEnd().before(g.witnessed) {
		slog.Error("a shard has acknowledged writes that this replica lacks, and stays down until a replica that has them is back; "+
			"if none has, restart each node that says this: "+trustHint,
			"shard", g.shard, "acknowledged", g.witnessed.index, "has", g.logEnd().index)
	}
}
