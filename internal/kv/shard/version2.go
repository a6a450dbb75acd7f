package shard

import (
	"context"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/net/transport"
)

// A gateway of version 2 may have been given a predicted row by a leader of that version, and
// then send its last-agent commit to a newer one. The refusal makes it lock the row instead.
var LastAgentMethod = transport.NewMethod[LastAgentRequest, PrepareReply](48, "shard.last-agent-commit")

// A LastAgentRequest is version 2's commit of an update that was derived from a predicted row.
type LastAgentRequest struct {
	PrepareRequest
	Prediction []byte
	NotBefore  base.Timestamp
}

// Wire implements wire.Message.
func (r *LastAgentRequest) Wire(c *wire.Codec) {
	r.PrepareRequest.Wire(c)
	c.Bytes(&r.Prediction)
	wire.Int(c, &r.NotBefore)
}

func refuseLastAgent(context.Context, base.NodeID, *LastAgentRequest) (*PrepareReply, error) {
	return new(refusedReply(Changed)), nil
}
