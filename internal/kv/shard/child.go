package shard

import (
	"context"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/shard/locktable"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/net/transport"
	"ledgerline/internal/storage/store"
)

// A shard that a split has made begins empty, and is filling until it is activated. Meanwhile it serves
// nothing and collects no garbage, and takes its parent's versions in Parts, and as Replays with the Index FromParent. They
// have their original timestamps, so they may arrive in any order and any number of times. Once it is
// activated it ignores them, since a late one could outlive the tombstone that must hide it.

// FromParent is the Index of a Replay that holds versions of any index, from a parent's copy.
const FromParent base.IndexID = 0

// ActivateMethod belongs to format version 3. It is safe to repeat.
var ActivateMethod = transport.NewMethod[ActivateRequest, shardapi.Redirect](240, "shard.activate").FailFast()

// An Inheritance is a sealed parent's state, apart from its versions.
type Inheritance struct {
	marks
	indexes []indexTransition
	locks   []locktable.Held[shardapi.ID] // all of the parent's; nobody asks a child for those that are its sibling's
}

// Wire implements wire.Message.
func (i *Inheritance) Wire(c *wire.Codec) {
	i.marks.Wire(c)
	wire.Messages(c, &i.indexes)
	wire.Messages(c, &i.locks)
}

// An ActivateRequest tells a child that it has all its versions.
type ActivateRequest struct {
	Shard base.ShardID
	Inheritance
}

// Wire implements wire.Message.
func (r *ActivateRequest) Wire(c *wire.Codec) {
	wire.Uint(c, &r.Shard)
	r.Inheritance.Wire(c)
}

func activeKey(shard base.ShardID) []byte { return store.RecordKey(shard, activeKind, nil) }

func (l *leader) activate(ctx context.Context, inherited *Inheritance) error {
	if !l.state.filling {
		return nil
	}
	l.highest, l.fence = max(l.highest, inherited.ReadLeaseEnd, inherited.SafePoint), max(l.fence, inherited.Fence)
	l.oldestAccepted, l.searchesFrom, l.unlockedAt = max(l.oldestAccepted, inherited.OldestAccepted), l.highest, l.highest
	l.locks = locktable.New(inherited.locks) // a child that is filling grants none of its own
	l.endLease()
	if err := l.proposeAndWait(ctx, &command{Activation: inherited}); err != nil {
		return err
	}
	l.host.noteTakeover()
	return nil
}

func (a *applier) applyActivation(inherited *Inheritance) {
	if !a.next.filling {
		return
	}
	s := &a.next
	s.filling, a.transferredLocks, a.notable = false, inherited.locks, true
	a.setRecord(activeKey(a.id), new(wire.Empty))
	s.ReadLeaseEnd, s.Fence, s.SafePoint = max(s.ReadLeaseEnd, inherited.ReadLeaseEnd), inherited.Fence, inherited.SafePoint
	s.OldestAccepted = max(s.OldestAccepted, inherited.OldestAccepted)
	for _, step := range s.inheritIndexes(inherited.indexes) {
		a.setRecord(indexKey(a.id, step.Index), &step.To)
		a.pinState = a.next
	}
}

// LeadsChild reports whether this node leads a shard and, if so, whether that has been activated. A leader that is
// filling must commit an entry first, since another may have replaced it and been activated.
func (h *Host) LeadsChild(ctx context.Context, shard base.ShardID) (leads, active bool) {
	h.ifLeader(shard, func(l *leader) { leads, active = true, !l.state.filling })
	if !leads || active {
		return leads, active
	}
	p, err := h.OpenParent(ctx, shard)
	if err == nil {
		err = p.asLeader(func(l *leader) error { active = !l.state.filling; return nil })
	}
	return err == nil, active
}
