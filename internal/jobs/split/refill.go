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

// If no disk has what a split gave to its children, and the operator accepts that, the parent fills them again.
// The map does not change:
//
//  1. A node that has the parent and --trust-disk announces the loss, and has the parent's nodes revive it.
//     They elect a leader as after any restart, which applies the best log that is left.
//  2. That leader has the shards of which no node has a replica founded again. They begin as filling.
//  3. It seals the parent, copies it to the live shards in its range that are filling, and activates those.
//
// A shard that is active is left alone, and ignores a copy anyway.

// outcomeTimeout is how long a revived parent waits to learn how its attempts ended. The other participants
// may have forgotten them, or have been erased.
const outcomeTimeout = 30 * time.Second

var (
	reviveMethod  = transport.NewMethod[shardapi.Reference, wire.Empty](242, "split.revive").FailFast()
	refoundMethod = transport.NewMethod[shardapi.Reference, wire.Empty](243, "split.refound").FailFast()
)

// lost returns the live shards that only a split's parent can fill: those that no node has, and those that
// are filling. Where a child has been split in turn, and may have its rows, they are left to that child.
func (s *Service) lost(ctx context.Context, children []base.ShardID) (absent, unfilled []base.ShardID) {
	for _, child := range children {
		c := s.conditionOn(ctx, s.holders(child), child)
		if c == blank { // an old disk may have it from before a move
			c = s.conditionOn(ctx, s.Placement.Nodes(ctx), child)
		}
		if c == blank && s.Placement.Refresh(ctx) != nil { // it may have been split and erased since this node read the map
			continue
		}
		switch split := s.Placement.Layout().SplitOf(child); {
		case c != blank && c != filling || ctx.Err() != nil:
		case split != nil:
			a, u := s.lost(ctx, split.Children())
			absent, unfilled = append(absent, a...), append(unfilled, u...)
		case c == blank:
			absent = append(absent, child)
		default:
			unfilled = append(unfilled, child)
		}
	}
	return absent, unfilled
}

// reviveIfNeeded takes step 1.
func (s *Service) reviveIfNeeded(ctx context.Context, record placement.Split) {
	if !s.Replicas.TrustsDisk() || !s.Replicas.HasData(record.Parent) {
		return
	}
	if absent, unfilled := s.lost(ctx, record.Children()); len(absent)+len(unfilled) == 0 || !s.Replicas.AcceptLoss() {
		return
	}
	s.Replicas.Revive(record.Parent)
	for _, node := range s.holders(record.Parent) {
		_, _ = call(ctx, s, reviveMethod, node, record.Parent) // the next turn tries again
	}
}

// refill takes the next of the other steps, if this node leads the parent and that has its own rows.
func (s *Service) refill(ctx context.Context, record placement.Split) error {
	if s.conditionHere(ctx, record.Parent) != active {
		return nil
	}
	absent, unfilled := s.lost(ctx, record.Children())
	for _, id := range absent {
		for _, node := range s.holders(id) {
			_, _ = call(ctx, s, refoundMethod, node, id) // the next turn tries again
		}
	}
	if len(absent) > 0 || len(unfilled) == 0 {
		return nil
	}
	slices.Sort(unfilled)
	d := s.newDriver(record.Split, unfilled)
	d.refills = true
	for _, step := range []func(context.Context) error{d.rewind, d.copySnapshot, d.activateChildren} {
		if err := step(ctx); err != nil {
			slog.Warn("a shard that was split has yet to fill the new shards again", "shard", d.Parent, "error", err)
			return err
		}
	}
	slog.Warn("a shard that was split has filled the new shards again; what was written after its disks' time is lost", "shard", d.Parent, "into", unfilled)
	return nil
}

func (d *driver) rewind(ctx context.Context) (err error) {
	for {
		if d.parent, err = d.Shards.OpenParent(ctx, d.Parent); err != nil {
			return err
		}
		if d.parent.Rewind(ctx, d.FirstChild, d.SealedAt, time.Since(d.began) > outcomeTimeout) == nil {
			return nil
		}
		if !async.Sleep(ctx, pollInterval) {
			return context.Cause(ctx)
		}
	}
}
