package replica

import (
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"ledgerline/internal/raftlog"
	"ledgerline/internal/transport"
)

const (
	// A leader lets the log grow for a follower that is behind, since entries
	// are cheaper than a snapshot: to half the size of the store, but within
	// these multiples of Config.MaxLogBytes.
	minPatience = 3
	maxPatience = 16

	// A replica that is broken or blocked cannot give up its entries. Too many
	// for Vacate, they are rewritten once that frees this many times their size,
	// so that a log which is mostly such entries does not copy itself for ever.
	rewriteGain = 4

	// A follower is outrun once it lacks this part of Config.MaxLogBytes.
	outrunDivisor = 4

	// reclaimRetry is how soon a log that could not be cut back is tried
	// again, if little is written meanwhile.
	reclaimRetry = 5 * time.Second
)

// keepReclaiming cuts the log back whenever it is over its bound.
func (h *Host) keepReclaiming() {
	var lastEnd raftlog.Position
	var lastTime time.Time
	for {
		select {
		case <-h.ctx.Done():
			return
		case <-h.logFull:
		}
		if int64(h.log.End()-lastEnd) < h.config.MaxLogBytes/2 && time.Since(lastTime) < reclaimRetry {
			continue
		}
		lastEnd, lastTime = h.log.End(), time.Now()
		if err := h.reclaim(); err != nil {
			h.fail(fmt.Errorf("truncate the Raft log: %w", err))
			return
		}
	}
}

func (h *Host) reclaim() (err error) {
	// What was applied before the flush began is on disk when it ends.
	flushed := map[*Group]uint64{}
	var unapplied int64
	h.eachGroup(func(g *Group) {
		flushed[g] = g.applied.index
		unapplied += g.log.BytesAfter(g.applied.index)
	})
	if err := h.config.Store.Flush(); err != nil {
		return err
	}
	bound := h.config.MaxLogBytes
	patience := min(max(int64(h.config.Store.Metrics().Total().TablesSize)/2, minPatience*bound), maxPatience*bound)
	hardCut, cut := h.log.Cut(patience), h.log.Cut(bound/2)
	needed, overdue := cut, h.log.Size() > patience+rewriteGain*unapplied
	h.eachGroup(func(g *Group) {
		from, hardErr := g.log.Vacate(hardCut, flushed[g])
		if from < hardCut && overdue {
			hardErr = g.log.Rewrite()
		}
		err = errors.Join(err, hardErr)
		// What is kept for a follower stays where it is, until the hard cut
		// reaches it. Copied forward by every group, it would fill the log again.
		if have := g.followersHave(); have < flushed[g] {
			needed = min(needed, g.log.Trim(cut, have))
			return
		}
		from, softErr := g.log.Vacate(cut, flushed[g])
		needed, err = min(needed, from), errors.Join(err, softErr)
	})
	if err != nil {
		return err
	}
	return h.log.DeleteBefore(needed)
}

// followersHave returns the last entry that no follower needs from this log.
// It needs g.mu.
func (g *Group) followersHave() uint64 {
	have := g.applied.index
	if g.role != raft.StateLeader {
		return have
	}
	first, _ := g.log.FirstIndex()
	g.node.WithProgress(func(_ uint64, _ raft.ProgressType, p tracker.Progress) {
		has := p.Next - 1
		if p.State == tracker.StateReplicate {
			has = p.Match
		}
		if has+1 >= first { // otherwise it needs a snapshot anyway
			have = min(have, has)
		}
	})
	return have
}

// OutrunsFollower reports whether this replica leads, and a voter that answers is
// falling behind. A majority commits without it, so a load that paid no heed would
// push it out of the log, and cost a snapshot of the whole shard.
func (g *Group) OutrunsFollower() (outruns bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.phase != running || g.role != raft.StateLeader {
		return false
	}
	now := g.host.ticks.Load()
	first, _ := g.log.FirstIndex()
	g.node.WithProgress(func(id uint64, kind raft.ProgressType, p tracker.Progress) {
		if kind == raft.ProgressTypePeer && p.Match > 0 && p.Match+1 >= first && g.steering.present(transport.NodeID(id), now) {
			outruns = outruns || g.log.BytesAfter(p.Match) > g.host.config.MaxLogBytes/outrunDivisor
		}
	})
	return outruns
}
