package shard

import (
	"context"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/net/transport"
)

// A slow commit has a schema lease of its own, which lasts longer than its node's. But a node whose lease has expired
// must write nothing. So when a leader has received and checked such an attempt, it asks the gateway how long the
// node's lease lasts by now, and enforces that too.

var nodeLeaseMethod = transport.NewMethod[wire.Empty, nodeLease](132, "shard.node-lease").FailFast()

type nodeLease struct{ End base.Timestamp }

// Wire implements wire.Message.
func (l *nodeLease) Wire(c *wire.Codec) { wire.Int(c, &l.End) }

// Urgent implements transport.Urgent: the attempt has its latches.
func (*nodeLease) Urgent() bool { return true }

// ServeNodeLease tells the leaders that ask when this node's schema lease ends.
func (h *Host) ServeNodeLease(end func() base.Timestamp) {
	if fault.On("shard.no-lease-handler") {
		return
	}
	nodeLeaseMethod.Handle(h.transport, func(context.Context, base.NodeID, *wire.Empty) (*nodeLease, error) {
		return &nodeLease{end()}, nil
	})
}

// AsksForNodeLease reports whether leaders ask an attempt's gateway for its node's lease. They do if the attempt's is too long to be that.
func (h *Host) AsksForNodeLease(attempt shardapi.ID, lease shardapi.SchemaLease) bool {
	return h.leasePeriod != 0 && lease.End > attempt.Time.Add(h.leasePeriod)
}

// limitToNodeLease sets an intent's nodeLeaseEnd, or refuses it if its gateway does not answer.
func (l *leader) limitToNodeLease(ctx context.Context, in *intent) error {
	if !l.host.AsksForNodeLease(in.ID, in.SchemaLease) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, l.host.leasePeriod)
	defer cancel()
	var reply *nodeLease
	err := l.runUnlocking(func() (err error) {
		reply, err = nodeLeaseMethod.Call(ctx, l.host.transport, in.ID.Gateway, &wire.Empty{})
		return err
	})
	if err != nil || reply.End == 0 {
		return &shardapi.Refusal{Reason: shardapi.StaleLease}
	}
	in.nodeLeaseEnd = reply.End
	return nil
}
