package replica

import (
	"log/slog"

	"ledgerline/internal/base"
)

// A replica is broken when its Machine cannot open or apply, or its data cannot be replaced. Its log has
// separate files and checksums, and may be the only one that its peers can accept. So a broken replica
// goes on with everything that needs no Machine:
//
//   - It votes and appends. It reports committed entries to Raft as applied, so that Raft learns of
//     membership changes and lets it stand for election.
//     It also fetches sideloaded data, and its peers can fetch that from its store.
//   - If it is elected, it brings a peer up to date, from its log or by a snapshot, and transfers the
//     leadership. A damaged block fails its checksum, and so is never sent.
//   - It retries periodically, as a restart of its node would: it reads its applied state from the store,
//     and starts Raft and a Machine from there. Raft starts as a follower, so two Machines never lead in
//     the same term.

// The backoff before a retry doubles between these bounds. A retry costs the replica its leadership, so
// the backoff must grow to more than a leadership transfer takes.
const (
	minRetryTicks = 2 * electionTicks
	maxRetryTicks = 32 * electionTicks
)

// A failure says whether a replica is broken, and when it will try again. Only the apply
// goroutine writes it, and holds the group's lock to do so.
type failure struct {
	broken  bool
	retryAt int64  // a tick; 0 if the replica is not waiting, and may open a Machine
	backoff int64  // the last wait, in ticks
	through uint64 // the replica counts as broken until it has applied this index
}

// record notes an error at the given tick and commit index, and schedules the next try.
func (f *failure) record(now int64, commit uint64) {
	if !f.broken {
		brokenReplicas.Inc()
	}
	backoff := min(max(2*f.backoff, minRetryTicks), maxRetryTicks)
	*f = failure{broken: true, retryAt: now + backoff, backoff: backoff, through: commit}
}

// clearIfRepaired ends the failure once the replica has applied the entry that it broke at, or is blank.
func (f *failure) clearIfRepaired(shard base.ShardID, applied *appliedState) {
	if f.broken && (applied.blank() || applied.index >= f.through) {
		slog.Info("a broken replica works again", "shard", shard)
		brokenReplicas.Dec()
		*f = failure{}
	}
}

// markBroken closes the Machine, and schedules the next try.
func (g *Group) markBroken(cause error) {
	slog.Error("a replica is broken: it goes on voting, but serves nothing until a later try succeeds", "shard", g.shard, "error", cause)
	g.mu.Lock()
	g.failure.record(g.host.ticks.Load(), g.state.Commit)
	g.mu.Unlock()
	g.closeMachine()

	defer g.host.flush()
	g.mu.Lock()
	defer g.mu.Unlock()
	g.abandonCallbacks() // they may be waiting for entries to apply
	signal(g.wake)
}

// skipCommitted tells Raft that the waiting entries are applied, although only their membership changes
// are. They stay in the log for the next try.
func (g *Group) skipCommitted() {
	defer g.host.flush()
	g.mu.Lock()
	defer g.mu.Unlock()
	entries, skipped := g.committed, *g.raftMembers()
	_, changes, err := splitEntries(entries, &skipped)
	if err != nil || len(entries) == 0 {
		return // the next try reports the error
	}
	g.committed, g.skipped = nil, skipped
	g.reportApplied(entries, changes)
}

// The methods below need g.mu.

// raftMembers returns the members as Raft has them.
func (g *Group) raftMembers() *appliedState {
	if g.skipped.blank() {
		return &g.applied
	}
	return &g.skipped
}

// tickRetry begins the next try of a running replica, if that is due. It lets a fetch end first, which
// may take longer than the backoff.
func (g *Group) tickRetry(now int64) {
	if g.phase != running || g.failure.retryAt == 0 || now < g.failure.retryAt || g.fetching {
		return
	}
	before := g.applied
	before.index -= g.unrecorded
	g.startRebuild(func() error {
		// A rebuild may have failed after it changed the store, but before that was durable.
		stored, err := loadApplied(g.host.config.Store, appliedKey(g.shard))
		if err != nil || stored.index == before.index {
			return err
		}
		return g.host.config.Store.Flush()
	}, func() {
		if g.applied.blank() && !before.blank() {
			g.becomeDormant() // it was erased after all
			return
		}
		g.alignLog()
		g.start()
	})
}
