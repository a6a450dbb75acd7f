package replica

import (
	"encoding/binary"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"

	"ledgerline/internal/store"
	"ledgerline/internal/transport"
	"ledgerline/internal/wire"
)

// partingKey is that of the members that a replica last left. It outlives the
// shard's span. See hearing.go.
func partingKey(shard store.ShardID) []byte {
	return store.RecordKey(store.NoShard, 'P', binary.BigEndian.AppendUint32(nil, uint32(shard)))
}

// The methods below need g.mu.

// dismissedBy takes in what a peer has applied, and reports whether this replica
// may now be erased: a majority of the voters must have applied its removal. To
// have logged it is not enough. A Machine may need data from outside the log to
// apply an earlier entry, and this replica may have one of the two copies.
func (g *Group) dismissedBy(from transport.NodeID, applied appliedState) bool {
	if g.wanted() || applied.blank() || applied.has(g.host.self) || !g.recalls() {
		return false
	}
	known := g.committedMembers().index // it may have been taken back since an earlier removal
	if applied.index < known {
		return false
	}
	if g.dismissals == nil {
		g.dismissals = map[transport.NodeID]uint64{}
	}
	g.dismissals[from] = applied.index
	count := 0
	for _, voter := range applied.voters {
		if index, ok := g.dismissals[voter]; ok && index >= known {
			count++
		}
	}
	return count > len(applied.voters)/2
}

// erase gives up a replica, once it has a durable note of the members that go on.
func (g *Group) erase(successors appliedState) {
	slog.Info("erasing a replica that has moved away", "shard", g.shard)
	g.parted = successors
	g.startRebuild(func() error {
		s := g.host.config.Store
		if err := s.Set(partingKey(g.shard), wire.Marshal(&successors), pebble.NoSync); err != nil {
			return err
		}
		if err := s.Flush(); err != nil {
			return err
		}
		return s.Replace(g.host.ctx, span(g.shard), nil)
	}, g.forget)
}

// forget makes a blank replica dormant. Should it be needed again, recovery
// makes up for its votes.
func (g *Group) forget() {
	g.log.Drop()
	g.state, _ = g.log.State()
	g.recovery, g.dismissals, g.recalled, g.logged = nil, nil, appliedState{}, appliedState{}
	g.enterPhase(dormant)
}
