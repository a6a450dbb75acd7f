package shard

import (
	"context"
	"errors"
	"math"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/net/transport"
	"ledgerline/internal/storage/store"
)

// VacuumMethod is new in wire.V6. It is safe to repeat.
var VacuumMethod = transport.NewMethod[VacuumRequest, wire.Empty](157, "shard.vacuum")

// A VacuumRequest asks a node to delete all the garbage that its replicas of some shards have in some indexes, and to free its space.
type VacuumRequest struct {
	Shards  []base.ShardID
	Indexes []base.IndexID
}

// Wire implements wire.Message.
func (r *VacuumRequest) Wire(c *wire.Codec) {
	wire.Slice(c, &r.Shards, wire.Uint)
	wire.Slice(c, &r.Indexes, wire.Uint)
}

func (h *Host) serveVacuum(ctx context.Context, _ base.NodeID, req *VacuumRequest) (*wire.Empty, error) {
	for _, shard := range req.Shards {
		switch err := h.withReplica(shard, func(m *machine) error { return m.vacuum(ctx, req.Indexes) }); {
		case errors.Is(err, store.ErrDiskFull):
			return nil, errDiskFull
		case err != nil && err != ErrNoReplica: // one that has moved away takes no space
			return nil, err
		}
	}
	return new(wire.Empty), nil
}

func (m *machine) vacuum(ctx context.Context, indexes []base.IndexID) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(m.ctx, cancel)()
	s, _ := m.collectible()
	for i := 0; i < len(indexes) && err == nil; i++ {
		sweeper, sweep := m.host.store.NewSweeper(m.id), store.Sweep{Index: indexes[i], Credit: math.MaxInt, Thorough: true}
		if err = m.sweep(ctx, sweeper, &sweep, s.SafePoint, func() error { return nil }); err == nil {
			err = sweeper.Compact(ctx, nil)
		}
	}
	if m.ctx.Err() != nil {
		return ErrNoReplica
	}
	return err
}
