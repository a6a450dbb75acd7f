package replica

import (
	"log/slog"
	"slices"

	"ledgerline/internal/raftlog"
	"ledgerline/internal/store"
	"ledgerline/internal/transport"
)

const (
	// stallTicks is how long one write of the log may take on a sound disk.
	stallTicks = 10
	// probationTicks is how long a disk that stalled must then keep up, before
	// the node leads again. A very slow disk stalls again within that time.
	probationTicks = 50
	// goneTicks of silence mean that a member's room cannot be counted on.
	goneTicks = 2 * electionTicks
)

// A stallWatch tells, from tick to tick, whether the log's disk keeps up.
type stallWatch struct {
	awaited raftlog.Position // the end of the log at the tick since
	since   int64
	soundAt int64 // the tick at which probation ends
}

func (s *stallWatch) keepsUp(log *raftlog.Log, now int64) bool {
	if log.Durable() >= s.awaited {
		s.awaited, s.since = log.End(), now
	} else if now-s.since >= stallTicks {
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
func (g *Group) OutOfSpace() bool { return g.outOfSpace.Load() }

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
