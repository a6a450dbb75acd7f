package replica

import (
	"log/slog"
	"slices"

	"ledgerline/internal/raftlog"
	"ledgerline/internal/store"
	"ledgerline/internal/transport"
)

const (
	// stallTicks is how long a sound disk may take for one write of the log, or
	// for one stride of a large one.
	stallTicks = 10
	// A log that grows by bulkBytes in a tick keeps its disk busy for some time,
	// with flushes and compactions too. Every replica's disk has that to do, so
	// moving leaders would gain nothing, and a write may take bulkStallTicks.
	bulkBytes, bulkTicks, bulkStallTicks = 1 << 20, 100, 5 * stallTicks
	// probationTicks is how long a disk that stalled must then keep up, before
	// the node leads again. A very slow disk stalls again within that time.
	probationTicks = 50
	// goneTicks of silence mean that a member's room cannot be counted on.
	goneTicks = 2 * electionTicks
)

// A stallWatch tells, from tick to tick, whether the log's disk keeps up.
type stallWatch struct {
	awaited raftlog.Position // set at the tick since: the end of the log, or of its next stride
	since   int64
	soundAt int64 // the tick at which probation ends

	end       raftlog.Position // of the log, at the last tick
	bulkUntil int64
}

func (s *stallWatch) keepsUp(synced, end raftlog.Position, now int64) bool {
	if end-s.end >= bulkBytes {
		s.bulkUntil = now + bulkTicks
	}
	s.end = end
	patience := int64(stallTicks)
	if now < s.bulkUntil {
		patience = bulkStallTicks
	}
	if synced >= s.awaited {
		s.awaited, s.since = min(end, synced+raftlog.StrideBytes), now
	} else if now-s.since >= patience {
		if now >= s.soundAt {
			slog.Warn("the disk is slow or hung: this node hands over the shards that it leads")
		}
		s.soundAt = now + probationTicks
	}
	return now >= s.soundAt
}

// OutOfSpace reports whether the replica leads, and full disks leave it no
// majority with room for more data. With such a majority it goes on, and a
// full replica falls behind as a dead one would.
func (g *Group) OutOfSpace() bool {
	if !g.outOfSpace.Load() {
		return false
	}
	g.mu.Lock() // space may have been freed since the last tick
	defer g.mu.Unlock()
	return g.lacksRoom(g.host.ticks.Load())
}

// lacksRoom needs g.mu.
func (g *Group) lacksRoom(now int64) bool {
	var full, roomy int
	for _, node := range g.applied.voters {
		switch self, contact := node == g.host.self, g.steering.contacts[node]; {
		case !self && now-max(contact.heard, g.steering.began) > goneTicks:
		case self && g.host.config.Full(), contact.full:
			full++
		default:
			roomy++
		}
	}
	return full > 0 && roomy <= len(g.applied.voters)/2
}

// couldElect reports whether the disks allow for a successor. Votes must be
// written too, and a failed handover would leave the shard with no leader even
// to tell clients what is wrong. It needs g.mu.
func (g *Group) couldElect(now int64) bool {
	if !g.host.stalled.Load() {
		return !g.lacksRoom(now)
	}
	able := slices.DeleteFunc(slices.Clone(g.applied.voters), func(node transport.NodeID) bool { return !g.keepsUp(node, now) })
	return len(able) > len(g.applied.voters)/2
}

// Whole reports whether this node has a working, recovered replica of every
// shard that it is meant to have.
func (h *Host) Whole() bool {
	for shard := range store.ShardID(len(h.groups)) {
		whole := !slices.Contains(h.config.Placement.Replicas(shard), h.self)
		if g := h.Group(shard); !whole && g != nil {
			g.mu.Lock()
			whole = g.recovered() && slices.Contains(g.applied.voters, h.self)
			g.mu.Unlock()
		}
		if !whole {
			return false
		}
	}
	return true
}
