package txn

import (
	"context"
	"slices"

	"ledgerline/internal/clock"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/shard"
	"ledgerline/internal/store"
	"ledgerline/internal/transport"
	"ledgerline/internal/wire"
)

const (
	// maxLocksPerCall bounds how long one call keeps a leader busy.
	maxLocksPerCall = 1024
	// maxWaitChain bounds the walk that looks for a deadlock.
	maxWaitChain = 1024
)

// Lock takes exclusive locks, which last until the transaction ends, and
// returns the newest committed entry under each, whatever the snapshot.
//
// It goes from shard to shard in order, so that it waits for one holder at a
// time, and two statements that lock the same rows do not deadlock.
func (t *Txn) Lock(ctx context.Context, locks []Lock, wait Wait) ([]Locked, error) {
	if err := t.beginLocking(); err != nil {
		return nil, err
	}
	results := make([]Locked, len(locks))
	var seen clock.Timestamp
	for _, group := range groupByShard(len(locks), func(i int) store.ShardID { return locks[i].Shard }) {
		for numbers := range slices.Chunk(group, maxLocksPerCall) {
			req := shard.LockRequest{Shard: locks[group[0]].Shard, Txn: t.id, Wait: wait, Locks: make([]Lock, len(numbers))}
			for j, i := range numbers {
				req.Locks[j] = locks[i]
			}
			locked, err := t.lockOnShard(ctx, req)
			if err != nil {
				return nil, err
			}
			for j, i := range numbers {
				results[i], seen = locked[j], max(seen, locked[j].Changed)
				t.noteRead(req.Shard, shard.Under(locks[i].Index, locks[i].Bytes))
			}
		}
	}
	return results, t.db.reveal(ctx, seen)
}

func (t *Txn) beginLocking() error {
	if t.forecast = nil; t.locksOn == nil {
		t.locksOn = map[store.ShardID]bool{}
	}
	return t.identify()
}

// groupByShard returns the numbers 0 to n-1 in groups of one shard, in the
// order of the shards.
func groupByShard(n int, shardOf func(i int) store.ShardID) (groups [][]int) {
	order := make([]int, n)
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return int(shardOf(a)) - int(shardOf(b)) })
	for start, end := 0, 1; start < n; end++ {
		if end == n || shardOf(order[end]) != shardOf(order[start]) {
			groups, start = append(groups, order[start:end]), end
		}
	}
	return groups
}

func (t *Txn) lockOnShard(ctx context.Context, req shard.LockRequest) (locked []Locked, err error) {
	t.locksOn[req.Shard] = true
	for len(req.Locks) > 0 {
		now, err := t.db.clock.Now()
		if err != nil {
			return nil, err
		}
		if req.At = now.Latest; req.Since == 0 {
			req.Since = req.At
		}
		reply, err := ask(ctx, t.db, req.Shard, shard.LockMethod, &req)
		t.db.setWaiting(t.id, shard.ID{})
		if err != nil {
			return nil, err
		}
		locked, req.Locks = append(locked, reply.Locked...), req.Locks[len(reply.Locked):]
		if reply.Holder != (shard.ID{}) {
			if err := t.contend(ctx, &req, reply.Holder); err != nil {
				t.db.setWaiting(t.id, shard.ID{})
				return nil, err
			}
		}
	}
	return locked, nil
}

// contend decides whether to go on asking for a lock that holder has. It
// follows the chain of who waits for whom, from gateway to gateway. Everyone
// in a cycle finds it, and the youngest gives up.
func (t *Txn) contend(ctx context.Context, req *shard.LockRequest, holder shard.ID) error {
	t.db.setWaiting(t.id, holder)
	next, live := t.db.probe(ctx, holder)
	if !live {
		t.db.host.Release(t.db.leaderOf(req.Shard), req.Shard, holder)
		return nil
	}
	if req.Wait == NoWait {
		return pgerr.New(pgerr.LockNotAvailable, "could not obtain lock on row")
	}
	chain := []shard.ID{holder}
	for next != (shard.ID{}) && next != t.id && !slices.Contains(chain, next) && len(chain) < maxWaitChain {
		chain = append(chain, next)
		next, _ = t.db.probe(ctx, next)
	}
	if next == t.id && t.id.Compare(slices.MaxFunc(chain, shard.ID.Compare)) > 0 {
		return pgerr.New(pgerr.DeadlockDetected, "deadlock detected").
			WithDetail("%d transactions wait for each other's row locks.", len(chain)+1)
	}
	return nil
}

var probeMethod = transport.NewMethod[shard.ID, probeReply](50, "txn.probe")

type probeReply struct {
	Live     bool
	WaitsFor shard.ID
}

func (r *probeReply) Wire(c *wire.Codec) {
	c.Bool(&r.Live)
	r.WaitsFor.Wire(c)
}

// probe asks a transaction's or an attempt's gateway about it. One that cannot
// be reached counts as gone: breaking a lock, or recovering an attempt, is
// safe even if that is wrong.
func (db *DB) probe(ctx context.Context, id shard.ID) (waitsFor shard.ID, live bool) {
	reply, err := probeMethod.Call(ctx, db.transport, id.Gateway, &id)
	if err != nil {
		return shard.ID{}, ctx.Err() != nil
	}
	return reply.WaitsFor, reply.Live
}

func (db *DB) serveProbe(_ context.Context, _ transport.NodeID, id *shard.ID) (*probeReply, error) {
	db.mu.Lock()
	defer db.mu.Unlock()
	waitsFor, live := db.live[*id]
	return &probeReply{Live: live, WaitsFor: waitsFor}, nil
}

func (db *DB) setWaiting(id, holder shard.ID) {
	db.mu.Lock()
	defer db.mu.Unlock()
	db.live[id] = holder
}
