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
	"ledgerline/internal/kv/shardapi"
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
var conditionMethod = transport.NewMethod[shardapi.Reference, condition](241, "split.condition").FailFast()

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
	conditionMethod.Handle(s.Transport, func(ctx context.Context, _ base.NodeID, r *shardapi.Reference) (*condition, error) {
		return new(s.conditionHere(ctx, r.Shard)), nil
	})
	reviveMethod.Handle(s.Transport, func(_ context.Context, _ base.NodeID, r *shardapi.Reference) (*wire.Empty, error) {
		s.Replicas.Revive(r.Shard)
		return new(wire.Empty), nil
	})
	refoundMethod.Handle(s.Transport, func(_ context.Context, _ base.NodeID, r *shardapi.Reference) (*wire.Empty, error) {
		s.Replicas.Refound(r.Shard)
		return new(wire.Empty), nil
	})
}

func (s *Service) conditionHere(ctx context.Context, child base.ShardID) condition {
	switch leads, activated := s.Shards.LeadsChild(ctx, child); {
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

// call asks one node about a shard, and waits only briefly.
func call[Reply any](ctx context.Context, s *Service, method caller[Reply], node base.NodeID, id base.ShardID) (*Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return method.Call(ctx, s.Transport, node, &shardapi.Reference{Shard: id})
}

type caller[Reply any] interface {
	Call(context.Context, *transport.Transport, base.NodeID, *shardapi.Reference) (*Reply, error)
}

// conditionOn returns what a child's leader says, if it is among some nodes, or blank if they all do.
func (s *Service) conditionOn(ctx context.Context, nodes []base.NodeID, child base.ShardID) condition {
	all := blank
	for _, node := range nodes {
		if answer, err := call(ctx, s, conditionMethod, node, child); err != nil || *answer == unknown {
			all = unknown
		} else if *answer != blank {
			return *answer
		}
	}
	return all
}

// keepsParent reports whether this node still has a replica of a shard that has been split.
func (s *Service) keepsParent(record placement.Split) bool {
	return (record.Phase == placement.Switched || record.Phase == placement.Erased) && (s.Replicas.HasData(record.Parent) || s.Replicas.Revived(record.Parent))
}

// watchParents erases this node's replicas of the shards that have been split, once that is safe, until ctx ends.
// It calls start, as in Run, for those that must fill their successors again.
func (s *Service) watchParents(ctx context.Context, start func(base.ShardID, func() error)) {
	warnAt := map[base.ShardID]time.Time{}
	for async.Sleep(ctx, parentsInterval) {
		var spare []base.ShardID
		refilling := false
		for _, record := range s.Placement.Splits() {
			parent := record.Parent
			if !s.keepsParent(record) {
				continue
			}
			awaited := slices.DeleteFunc(s.Placement.Successors(parent), func(id base.ShardID) bool {
				return s.conditionOn(ctx, s.holders(id), id) == active
			})
			if len(awaited) == 0 {
				spare = append(spare, parent)
				delete(warnAt, parent)
				continue
			}
			if at, waiting := warnAt[parent]; time.Now().After(at) {
				warnAt[parent] = time.Now().Add(warnInterval)
				if waiting {
					slog.Warn("a shard that was split is kept until the new shards serve; if no disk has those any more, "+
						"start or remove every node: --trust-disk then fills them again from this one", "shard", parent, "awaited", awaited)
				}
			}
			s.reviveIfNeeded(ctx, record)
			if s.Replicas.Revived(parent) {
				refilling = true
				start(parent, func() error { return s.refill(ctx, record) })
			}
		}
		if !refilling { // or else one parent may have to ask another about an attempt
			for _, parent := range spare {
				s.Replicas.Erase(parent)
			}
		}
	}
}
