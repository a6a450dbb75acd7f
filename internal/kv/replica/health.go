package replica

import (
	"log/slog"
	"slices"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/resource/latency"
	"ledgerline/internal/storage/raftlog"
	"ledgerline/internal/storage/store"
)

const (
	// stallTicks is how long a healthy disk may take for one write of the log, or for
	// raftlog.BytesPerSync of a large one.
	stallTicks = 10
	// A log that grows by bulkBytes in a tick keeps its disk busy with flushes and compactions. All
	// replicas have that work, so moving leaders would gain nothing. For the next bulkTicks, a write may
	// take bulkStallTicks.
	bulkBytes, bulkTicks, bulkStallTicks = 1 << 20, 100, 5 * stallTicks
	// storeStallTicks is how long the store may take no write. A healthy one can make them wait for a flush.
	storeStallTicks = 3 * stallTicks
	// probationTicks is how long a disk that stalled must then keep up, before
	// the node leads again. A very slow disk stalls again within that time.
	probationTicks = 50
	// After goneTicks of silence, a leader no longer counts on a member's free disk space.
	goneTicks = 2 * electionTicks
)

// A stallDetector tells, from tick to tick, whether the log's disk keeps up.
type stallDetector struct {
	awaited   raftlog.Position // the position that the disk should sync next
	since     int64            // the tick at which awaited was set
	healthyAt int64            // the tick at which probation ends

	end       raftlog.Position // of the log, at the last tick
	grewAt    int64            // the last tick at which that had moved
	bulkUntil int64
}

func (s *stallDetector) keepsUp(synced, end raftlog.Position, now int64) bool {
	if end-s.end >= bulkBytes {
		s.bulkUntil = now + bulkTicks
	}
	if end != s.end {
		s.grewAt = now
	}
	s.end = end
	timeout := int64(stallTicks)
	if now < s.bulkUntil {
		timeout = bulkStallTicks
	}
	if synced >= s.awaited {
		s.awaited, s.since = min(end, synced+raftlog.BytesPerSync), now
	} else if now-s.since >= timeout {
		if now >= s.healthyAt {
			slog.Warn("the disk is slow or hung: this node transfers its leaderships")
		}
		s.healthyAt = now + probationTicks
	}
	return now >= s.healthyAt
}

// A storeWatch tells, from tick to tick, whether the store takes writes. If it does not, no replica of the node
// applies its log, although the log itself may be quick and the node answers its peers.
type storeWatch struct {
	ended     uint64 // commits, at the last tick
	movedAt   int64  // the last tick at which one had ended, or none was under way
	healthyAt int64  // the tick at which probation ends
}

func (w *storeWatch) keepsUp(commits store.Commits, now int64) bool {
	if commits.Ended != w.ended || commits.Ended == commits.Begun {
		w.ended, w.movedAt = commits.Ended, now
	} else if now-w.movedAt >= storeStallTicks {
		if now >= w.healthyAt {
			slog.Warn("the store takes no writes: this node transfers its leaderships")
		}
		w.healthyAt = now + probationTicks
	}
	return now >= w.healthyAt
}

// DiskHangs reports whether one write of the log has been going on for longer than any should.
func (h *Host) DiskHangs() bool {
	writing, _ := h.log.Writing()
	return h.stalled.Load() && writing > bulkStallTicks*tickInterval
}

// Syncs returns how long the log's recent writes took, and how long that in progress has taken.
func (h *Host) Syncs() (*latency.History, time.Duration) {
	writing, _ := h.log.Writing()
	return &h.log.Syncs, writing
}

// DiskHangs is that of the replica's Host.
func (g *Group) DiskHangs() bool { return g.host.DiskHangs() }

// FollowsAnother reports whether Raft knows of a leader on another node.
func (g *Group) FollowsAnother() bool {
	leader := g.Leader()
	return leader != 0 && leader != g.host.self
}

// comparePeers has the transport find out whether a peer is slow, and gives it this node's disk delay. An
// idle node spares itself that. So does one under a bulk load, which delays the nodes unevenly wherever
// the leaders are.
func (h *Host) comparePeers(disk *stallDetector, now int64) {
	if now < disk.bulkUntil || now-disk.grewAt > silentTicks {
		h.config.Transport.Compare(nil, 0)
		return
	}
	var peers []base.NodeID
	for _, p := range *h.peers.list.Load() {
		if now-p.heardAt.Load() <= silentTicks {
			peers = append(peers, p.id)
		}
	}
	writing, _ := h.log.Writing()
	h.config.Transport.Compare(peers, writing)
}

// OutOfSpace reports whether the replica leads, and no majority of the voters has free disk space. As
// long as one has, the group goes on, and a full replica falls behind as a dead one would.
func (g *Group) OutOfSpace() bool {
	if !g.outOfSpace.Load() {
		return false
	}
	g.mu.Lock() // space may have been freed since the last tick
	defer g.mu.Unlock()
	return g.leadership.lacksSpace(g.host.ticks.Load())
}

// lacksSpace reports whether full disks leave the group without a majority that can write.
func (l *leadership) lacksSpace(now int64) bool {
	g := l.group
	var full, withSpace int
	for _, node := range g.applied.voters {
		switch self, follower := node == g.host.self, l.followers[node]; {
		case !self && now-max(follower.heard, l.began) > goneTicks:
		case self && g.host.config.Full(), follower.full:
			full++
		default:
			withSpace++
		}
	}
	return full > 0 && withSpace <= len(g.applied.voters)/2
}

// couldElect reports whether the voters' disks allow another leader to be elected. Votes must be written
// too, and a failed transfer would leave the shard with no leader to tell clients what is wrong.
func (l *leadership) couldElect(now int64) bool {
	g := l.group
	if !g.host.stalled.Load() {
		return !l.lacksSpace(now)
	}
	able := slices.DeleteFunc(slices.Clone(g.applied.voters), func(node base.NodeID) bool { return !l.keepsUp(node, now) })
	return len(able) > len(g.applied.voters)/2
}

// Condition reports whether this node is a voter with a recovered log in every shard that is assigned to
// it, and which of those replicas are broken.
func (h *Host) Condition() (voting bool, broken []base.ShardID) {
	voting = true
	for shard := range h.shards {
		if !slices.Contains(h.config.Placement.Replicas(shard), h.self) {
			continue
		}
		g := h.Group(shard)
		if g == nil {
			voting = false
			continue
		}
		g.mu.Lock()
		voting = voting && g.logRecovered() && slices.Contains(g.raftMembers().voters, h.self)
		if g.failure.broken {
			broken = append(broken, shard)
		}
		g.mu.Unlock()
	}
	return voting, broken
}

// ableToLead reports whether this replica would serve at once if it led. It needs g.mu.
func (g *Group) ableToLead() bool {
	h := g.host
	return h.ticks.Load()-h.lastFit.Load() <= 1 && !h.Starting() && g.machine != nil && !g.awaitsData.Load() &&
		g.recovered() && g.unappliedBytes() <= h.maxApplyBytes() && (h.config.Declines == nil || !h.config.Declines(g.shard))
}
