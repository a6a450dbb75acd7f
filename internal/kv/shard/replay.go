package shard

import (
	"context"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/shardapi"
)

// A Replay holds writes to a pinned index that were derived from side logs. Each has the timestamp
// of the commit that would have made it, had the index been maintained. So it does not matter in
// which order replays arrive, nor how often, nor whether a later write to the index came first:
// the pin keeps the tombstones. Nobody reads the index yet, so a replay takes no latch, and may
// write below timestamps that the shard has served (invariant 1). A split fills its new
// shards with replays too: see child.go.
type Replay struct {
	Shard    base.ShardID
	ID       shardapi.ID // names its record in the change log
	Index    base.IndexID
	Snapshot base.Timestamp  // of the pin
	Writes   shardapi.Writes // in any order
	Times    []base.Timestamp
}

// Add appends a write that committed at the given time.
func (r *Replay) Add(w *shardapi.Write, at base.Timestamp) {
	r.Writes, r.Times = r.Writes.Append(w), append(r.Times, at)
}

// Wire implements wire.Message.
func (r *Replay) Wire(c *wire.Codec) {
	wire.Uint(c, &r.Shard)
	r.ID.Wire(c)
	wire.Uint(c, &r.Index)
	wire.Int(c, &r.Snapshot)
	r.Writes.Wire(c)
	wire.Slice(c, &r.Times, wire.Int[base.Timestamp])
	if c.Decoding() && r.Writes.Count() != len(r.Times) {
		c.Fail()
	}
}

// Replays are for shards that one node leads.
type Replays []Replay

// Wire implements wire.Message.
func (r *Replays) Wire(c *wire.Codec) { wire.Messages(c, (*[]Replay)(r)) }

// serveReplays answers Committed for each replay that is in its shard's log.
func (h *Host) serveReplays(ctx context.Context, replays *Replays, answer func(*shardapi.PrepareReplies, error)) {
	h.serveBatch(len(*replays), answer, func(i int, batch *prepareBatch) (*shardapi.PrepareReply, error) {
		r := &(*replays)[i]
		return atLeader(h, r.Shard, func(l *leader) (*shardapi.PrepareReply, error) { return l.proposeReplay(ctx, r, batch) })
	})
}

func (l *leader) proposeReplay(ctx context.Context, r *Replay, batch *prepareBatch) (*shardapi.PrepareReply, error) {
	if err := l.awaitBacklog(ctx, len(r.Writes)); err != nil {
		return nil, err
	}
	switch {
	case r.Index != FromParent && !l.state.isPinned(r.Index, r.Snapshot):
		return nil, ErrNotPinned
	case l.group.OutOfSpace():
		return nil, errDiskFull
	}
	reply := &shardapi.PrepareReply{PrepareResult: shardapi.PrepareResult{Status: shardapi.Committed}}
	return reply, batch.propose(l, &command{Replay: r}, reply, nil)
}

// applyReplay ignores a replay that comes after the pin has ended, when GC may have removed a
// tombstone that must hide one of its entries. The job no longer needs it by then.
func (a *applier) applyReplay(r *Replay) {
	if !a.next.takes(r.Index, r.Snapshot) {
		return
	}
	var logged changes
	var latest base.Timestamp
	times := r.Times
	for w := range r.Writes.All() {
		a.addVersion(&w, times[0])
		a.enqueue(&logged, &w, times[0])
		latest, times = max(latest, times[0]), times[1:]
	}
	a.logChanges(logged, latest, r.ID)
}
