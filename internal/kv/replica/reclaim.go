package replica

import (
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"ledgerline/internal/base"
	"ledgerline/internal/storage/raftlog"
)

const (
	// A leader retains log entries for a lagging follower, since they are cheaper than a snapshot. The
	// log may grow to half the size of the store, within these multiples of Config.MaxLogBytes.
	minRetention = 3
	maxRetention = 16

	// A replica that is broken or blocked cannot truncate its entries. If they are too many for
	// TrimOrRewrite, they are rewritten once that frees rewriteGain times their size. A log that consists
	// mostly of such entries would otherwise copy itself forever.
	rewriteGain = 4

	// A follower counts as falling behind once it is Config.MaxLogBytes/outrunDivisor from the end of the log.
	outrunDivisor = 4

	// reclaimRetry is how soon a log that could not be truncated is tried
	// again, if little is written meanwhile.
	reclaimRetry = 5 * time.Second
)

// keepReclaiming truncates the log whenever it is over its bound.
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
	// What was in a checkpoint before the flush began is on disk when it ends.
	flushed := map[*Group]uint64{}
	var unapplied int64
	h.eachGroup(func(g *Group) {
		flushed[g] = g.applied.index - g.unrecorded
		g.log.RecordCommit(g.state)
		unapplied += g.log.BytesAfter(g.applied.index)
	})
	if err := h.config.Store.Flush(); err != nil {
		return err
	}
	bound := h.config.MaxLogBytes
	retention := min(max(int64(h.config.Store.Metrics().Total().TablesSize)/2, minRetention*bound), maxRetention*bound)
	h.eachGroup(func(g *Group) {
		if g.followerLag() > 0 { // loads are being slowed down for that follower, but those under way overshoot
			retention = maxRetention * bound
		}
	})
	hardCut, cut := h.log.TruncationPoint(retention), h.log.TruncationPoint(bound/2)
	needed, overdue := cut, h.log.Size() > retention+rewriteGain*unapplied
	h.eachGroup(func(g *Group) {
		from, hardErr := g.log.TrimOrRewrite(hardCut, flushed[g])
		if from < hardCut && overdue {
			hardErr = g.log.Rewrite()
		}
		err = errors.Join(err, hardErr)
		// Entries retained for a follower stay where they are until hardCut reaches them. If every group
		// copied them forward, they would fill the log again.
		if have := g.followersHave(); have < flushed[g] {
			needed = min(needed, g.log.Trim(cut, have))
			return
		}
		from, softErr := g.log.TrimOrRewrite(cut, flushed[g])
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

// FollowerLag tells how close the slowest responsive voter is to needing a snapshot, if this replica
// leads: from 0 for one that keeps up, to 1 for one that is the least retention behind. A majority commits
// without that voter, so a bulk load that ignored this would cost a snapshot of the whole shard.
//
// The lag is a distance in the node's log, which all its groups fill and which is truncated as a whole.
func (g *Group) FollowerLag() float64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.followerLag()
}

// followerLag needs g.mu.
func (g *Group) followerLag() float64 {
	if g.phase != running || g.role != raft.StateLeader {
		return 0
	}
	var lag int64
	first, _ := g.log.FirstIndex()
	g.node.WithProgress(func(id uint64, kind raft.ProgressType, p tracker.Progress) {
		if node := base.NodeID(id); kind == raft.ProgressTypePeer && node != g.host.self && p.Match > 0 && p.Match+1 >= first {
			if distance := g.log.DistanceAfter(p.Match); distance > lag && g.leadership.isAdvancing(node, p.Match) {
				lag = distance
			}
		}
	})
	harmless, retained := g.host.config.MaxLogBytes/outrunDivisor, minRetention*g.host.config.MaxLogBytes
	return min(max(float64(lag-harmless)/float64(retained-harmless), 0), 1)
}

// isAdvancing reports whether a lagging follower is worth waiting for: it has lately acknowledged
// more of the log. A follower that a load has swamped misses heartbeats and may be suspected, so neither
// will do as a sign of life. Its node's last acknowledgement counts too, so that a dead node delays a
// load once, and not once for each shard.
func (l *leadership) isAdvancing(node base.NodeID, match uint64) bool {
	c, now := l.followers[node], l.group.host.ticks.Load()
	if c.match != match {
		c.match, c.matchedAt = match, now
		l.followers[node] = c
	}
	return now-min(c.matchedAt, l.group.host.peers.get(node).ackedAt.Load()) <= bulkStallTicks
}
