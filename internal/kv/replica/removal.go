package replica

import (
	"log/slog"
	"slices"

	"ledgerline/internal/base"
)

// The methods below need g.mu.

// removalConfirmedBy records a peer's applied state, and reports whether this replica may now be erased:
// a majority of the voters must have applied its removal. Having logged it is not enough. A Machine may
// need data from outside the log to apply an earlier entry, and this replica may have one of the two
// copies.
func (g *Group) removalConfirmedBy(from base.NodeID, applied appliedState) bool {
	if g.wanted() || applied.blank() || applied.has(g.host.self) || !g.refreshLogMembers() {
		return false
	}
	known := g.committedMembers().index // it may have been added again since an earlier removal
	if applied.index < known {
		return false
	}
	if g.removalSeenAt == nil {
		g.removalSeenAt = map[base.NodeID]uint64{}
	}
	g.removalSeenAt[from] = applied.index
	count := 0
	for _, voter := range applied.voters {
		if index, ok := g.removalSeenAt[voter]; ok && index >= known {
			count++
		}
	}
	return count > len(applied.voters)/2
}

// eraseIfUnrecorded erases a replica whose removal is confirmed, unless the voter record still names it.
// Peers that restart wait for every node in the record, and rely on its log.
func (g *Group) eraseIfUnrecorded(from base.NodeID, applied appliedState) {
	g.voterRecord.load(func(record VoterRecord) {
		active := g.phase == recovering || g.phase == running
		if !active || slices.Contains(record.Nodes, g.host.self) || !g.removalConfirmedBy(from, applied) {
			return
		}
		slog.Info("erasing a replica that has moved away", "shard", g.shard)
		g.startRebuild(func() error { return g.host.erase(g.shard) }, g.becomeDormant)
	})
}

// becomeDormant drops an erased replica's log and Raft state. If the replica is needed again, recovery
// makes up for its forgotten votes.
func (g *Group) becomeDormant() {
	g.log.Drop()
	g.state, _ = g.log.State()
	g.recovery, g.removalSeenAt, g.logMembers = nil, nil, appliedState{}
	g.enterPhase(dormant)
}
