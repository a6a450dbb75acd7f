package shard

import (
	"bytes"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/net/transport"
)

// handOnMessage is new in wire.V7.
var handOnMessage = transport.NewOneWay[finalRow](111, "shard.hand-on")

// A finalRow is the update of a row that a transaction is about to commit.
type finalRow struct {
	Txn   shardapi.ID
	Key   shardapi.Key
	Value []byte
}

// Wire implements wire.Message.
func (r *finalRow) Wire(c *wire.Codec) {
	r.Txn.Wire(c)
	r.Key.Wire(c)
	c.Bytes(&r.Value)
}

// Urgent implements transport.Urgent: the row's next writer waits for it.
func (*finalRow) Urgent() bool { return true }

// HandOn tells a row's leader, on the given node, that a transaction will take no more locks, and will commit the row with
// a value. The next writer may then have that as a tentative row: see dependency.go. The message may be lost.
func (h *Host) HandOn(node base.NodeID, txn shardapi.ID, key shardapi.Key, value []byte) {
	if msg := (&finalRow{txn, key, value}); node == h.transport.Self() {
		h.serveHandOn(node, msg)
	} else {
		handOnMessage.Send(h.transport, node, msg)
	}
}

func (h *Host) serveHandOn(_ base.NodeID, msg *finalRow) {
	h.ifLeader(msg.Key.Shard, func(l *leader) {
		if l.locks.MayReleaseWritten(msg.Key.Index, msg.Key.Bytes, msg.Txn) {
			l.locks.ReleaseWritten(msg.Txn, bytes.Clone(msg.Value))
		}
	})
}
