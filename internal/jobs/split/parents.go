package split

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/placement"
	"ledgerline/internal/kv/shard"
	"ledgerline/internal/net/transport"
)

// The shards' disks may go back to copies from before a split, or from the middle of it, while etcd does not.
// The parent then has the last copies of its rows. So a node erases a parent only after the leader of each live
// shard in its range has said that it is active. A leader has committed an entry in its term, so a majority
// has all that it has.

const (
	// parentsInterval is how often a node that has a parent asks about the children.
	parentsInterval = 500 * time.Millisecond
	// callTimeout bounds one such call.
	callTimeout = time.Second
	// warnInterval is how often a node logs that it still keeps a parent.
	warnInterval = 10 * time.Second
)

// A node of an earlier release refuses this call, which is no worse than if it were down.
var conditionMethod = transport.NewMethod[shard.Reference, condition](241, "split.condition").FailFast()

// A condition is what is known of a child's data, on one node or on all.
type condition uint8

const (
	unknown condition = iota // it has a replica, or may have, but no leader has answered
	blank                    // it has no replica
	filling                  // its leader has not been activated
	active
)

// Wire implements wire.Message.
func (c *condition) Wire(codec *wire.Codec) { wire.Uint(codec, c) }

func (s *Service) handleRequests() {
	conditionMethod.Handle(s.Transport, func(_ context.Context, _ base.NodeID, r *shard.Reference) (*condition, error) {
		return new(s.conditionHere(r.Shard)), nil
	})
}

func (s *Service) conditionHere(child base.ShardID) condition {
	switch leads, activated := s.Shards.LeadsChild(child); {
	case activated:
		return active
	case leads:
		return filling
	case s.Replicas.HasData(child):
		return unknown
	}
	return blank
}

// holders returns the nodes that should have a shard, apart from those that are gone for good.
func (s *Service) holders(id base.ShardID) []base.NodeID {
	return slices.DeleteFunc(s.Placement.Holders(id), s.Placement.Removed)
}

// conditionOf returns what a child's leader says, or blank if all its nodes do.
func (s *Service) conditionOf(ctx context.Context, child base.ShardID) condition {
	all := blank
	for _, node := range s.holders(child) {
		limited, cancel := context.WithTimeout(ctx, callTimeout)
		answer, err := conditionMethod.Call(limited, s.Transport, node, &shard.Reference{Shard: child})
		cancel()
		if err != nil || *answer == unknown {
			all = unknown
		} else if *answer != blank {
			return *answer
		}
	}
	return all
}

// watchParents erases this node's replicas of the shards that have been split, once that is safe, until ctx ends.
func (s *Service) watchParents(ctx context.Context) {
	warnAt := map[base.ShardID]time.Time{}
	for async.Sleep(ctx, parentsInterval) {
		for _, record := range s.Placement.Splits() {
			parent := record.Parent
			if record.Phase != placement.Erased || !s.Replicas.HasData(parent) {
				continue
			}
			awaited := slices.DeleteFunc(s.Placement.Successors(parent), func(id base.ShardID) bool { return s.conditionOf(ctx, id) == active })
			switch at, waiting := warnAt[parent]; {
			case len(awaited) == 0:
				s.Replicas.Erase(parent)
				delete(warnAt, parent)
			case !waiting:
				warnAt[parent] = time.Now().Add(warnInterval)
			case time.Now().After(at):
				warnAt[parent] = time.Now().Add(warnInterval)
				slog.Warn("a shard that was split is kept until the new shards serve; start the nodes or bring back the disks that have them",
					"shard", parent, "awaited", awaited)
			}
		}
	}
}
