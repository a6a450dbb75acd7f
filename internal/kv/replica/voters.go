package replica

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"ledgerline/internal/base"
)

// Each shard has a voter record in the control plane, and one rule holds for it:
//
//	The record names every node that may vote. A leader adds a node before it
//	proposes the promotion, and drops one only after the removal has taken effect.
//
// So a replica that comes back with an old or empty disk learns from the record
// whom to ask, however the shard has moved meanwhile. See quorum.go.
//
// Only the shard's leader writes the record, in three steps:
//
//  1. It reads the record's version.
//  2. It commits an empty entry, the barrier, while no change of members is under
//     way. That proves that it still led after the read, and that no change from an
//     earlier term can be committed any more. It also gives a majority of the present
//     voters an entry that keeps a former voter from winning an election.
//  3. It replaces the record, unless the version has changed.
//
// A leader changes the members only after a write of its own, even if the record
// already names the right nodes. That write makes any delayed one from a deposed
// leader fail.

const (
	// maxRecordCalls bounds a node's concurrent calls to the VoterStore.
	maxRecordCalls = 16
	// recordTimeout bounds one such call.
	recordTimeout = 5 * time.Second
	// recordRetryTicks is how long a replica waits after a call has failed.
	recordRetryTicks = 5
)

// A VoterRecord names every node that may vote in a shard.
type VoterRecord struct {
	Nodes   []base.NodeID // none if it was never written: the founders vote
	Version int64         // changes with every write
	// Built is no part of the record, but is read with it: see built.go.
	Built Receipt
}

// A VoterStore keeps the voter records somewhere other than on the replicas' disks.
// Both methods are linearizable, and try only once.
type VoterStore interface {
	Load(ctx context.Context, shard base.ShardID) (VoterRecord, error)
	// Replace writes a record if the stored one has the given version, and returns
	// the new version. After an error the write may still take effect.
	Replace(ctx context.Context, shard base.ShardID, version int64, nodes []base.NodeID) (int64, error)
}

// A recordUpdate is a leader's progress in updating the voter record in its term.
type recordUpdate struct {
	VoterRecord        // Nodes is nil until it has been read, and during a write
	written     bool   // by this leader
	barrier     uint64 // the index of the entry of step 2, or 0
}

// recordVoters takes the next step toward a record that names just the given nodes,
// which are sorted. It reports whether the record does so, and, if the leader is
// about to change the members, whether it wrote that record itself.
func (l *leadership) recordVoters(nodes []base.NodeID, changing bool) bool {
	g := l.group
	u := l.record
	switch {
	case u.Nodes == nil:
		g.voterRecord.load(func(record VoterRecord) { u.VoterRecord = record })
	case slices.Equal(u.Nodes, nodes) && (u.written || !changing):
		u.barrier = 0
		return true
	case u.barrier == 0:
		if g.propose(g.state.Term, raftpb.EntryNormal, nil) == nil {
			u.barrier = g.logEnd().index
			g.applyUrgently()
		}
	case g.applied.index >= u.barrier:
		version := u.Version
		*u = recordUpdate{}
		g.voterRecord.replace(version, nodes, func(version int64) {
			*u = recordUpdate{VoterRecord: VoterRecord{Nodes: nodes, Version: version}, written: true}
		})
	}
	return false
}

// A recordClient makes one group's calls to the VoterStore, one at a time and in the
// background. Its methods need the group's lock, and it holds that lock while it runs
// a completion function, which it does only after a success. A method does nothing while
// another call is under way or has just failed, so callers try again at a later tick.
type recordClient struct {
	host  *Host
	shard base.ShardID
	mu    *sync.Mutex // the group's

	calling  bool
	nextCall int64 // the first tick at which another call may begin
}

// load reads the record, and passes it to done with its nodes sorted.
func (c *recordClient) load(done func(VoterRecord)) {
	var record VoterRecord
	c.call(func(ctx context.Context) (err error) {
		record, err = c.host.config.Voters.Load(ctx, c.shard)
		return err
	}, func() {
		if len(record.Nodes) == 0 {
			record.Nodes = c.host.config.Placement.Founders(c.shard)
		}
		record.Nodes = union(record.Nodes)
		done(record)
	})
}

// replace writes the record if it still has the given version, and passes the new version to done.
func (c *recordClient) replace(version int64, nodes []base.NodeID, done func(version int64)) {
	c.call(func(ctx context.Context) (err error) {
		version, err = c.host.config.Voters.Replace(ctx, c.shard, version, nodes)
		return err
	}, func() { done(version) })
}

func (c *recordClient) call(call func(context.Context) error, done func()) {
	h := c.host
	if c.calling || h.ticks.Load() < c.nextCall {
		return
	}
	c.calling = true
	h.spawn(func() {
		h.recordCalls <- struct{}{} // the calls ahead end when the host closes
		ctx, cancel := context.WithTimeout(h.ctx, recordTimeout)
		err := call(ctx)
		cancel()
		<-h.recordCalls

		defer h.flush()
		c.mu.Lock()
		defer c.mu.Unlock()
		c.calling = false
		if err != nil {
			slog.Debug("a call for the voter record failed", "shard", c.shard, "error", err)
			c.nextCall = h.ticks.Load() + recordRetryTicks
			return
		}
		done()
	})
}
