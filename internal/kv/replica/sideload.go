package replica

import (
	"context"
	"log/slog"

	"go.etcd.io/raft/v3/raftpb"
)

// A sideloaded command refers to data that is too large for the log, such as SST files to ingest, and
// that reaches each replica's store by another path. The data counts as part of the entry: no replica
// appends the entry before it has the data on disk.
//
// So Raft's guarantees for the entry hold for the data too. Once the entry commits, a majority has the
// data and so does every later leader, and a replica that lost its disk has not caught up until it has
// the data again. A snapshot may erase the data of an entry that it does not cover, but it then discards
// the receiver's log as well.

// entrySideloaded is the type of such an entry. Raft interprets only its two types for membership
// changes, and passes any other through.
const entrySideloaded raftpb.EntryType = 8

// ProposeSideloaded is Propose for a command whose data this replica has on disk.
// Followers get the data through Machine.Fetch, if they do not have it already.
func (g *Group) ProposeSideloaded(term uint64, command []byte) error {
	defer g.host.flush()
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.proposeUrgently(term, entrySideloaded, command)
}

// A fetcher is the Machine that was last opened, until the next rebuild. It outlasts a failure to apply,
// since a broken replica must go on appending.
type fetcher struct {
	Machine
	ctx context.Context // ends when the replica leaves Raft
}

// AwaitsData is how a Machine says that Apply waits for a sideloaded command's data, which the store has
// lost, and then that it no longer does. The replica does not lead meanwhile, if another can.
func (g *Group) AwaitsData(waits bool) { g.awaitsData.Store(waits) }

// The methods below need g.mu.

// appendable returns how many of an append's entries come before the first whose
// data this replica lacks, and starts to fetch that data.
func (g *Group) appendable(m *message) int {
	for i, e := range m.entries {
		if e.GetType() != entrySideloaded || g.log.Holds(e.GetIndex(), e.GetTerm()) {
			continue
		}
		if m.term < g.state.Term || !g.log.Holds(m.index, m.logTerm) {
			break // Raft appends none of them, and its answer tells the sender where to resume
		}
		if g.fetcher.Machine == nil || !g.fetcher.Holds(e.GetData()) {
			g.startFetch(e.GetData())
			return i
		}
	}
	return len(m.entries)
}

// startFetch makes one try in the background, unless one is under way. The leader
// sends the entry again after each heartbeat, and that starts the next try.
func (g *Group) startFetch(command []byte) {
	f := g.fetcher
	if f.Machine == nil || g.fetching || !g.host.addTask() {
		return
	}
	g.fetching = true
	g.fetches.Go(func() {
		defer g.host.tasks.Done()
		if err := f.Fetch(f.ctx, command); err != nil {
			slog.Debug("cannot fetch the data of a log entry", "shard", g.shard, "error", err)
		}
		g.mu.Lock()
		defer g.mu.Unlock()
		g.fetching = false
	})
}
