package shard

import (
	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/net/transport"
)

// These are the calls that jobs, monitoring and other shards make to a shard. Those of transactions are in package shardapi.
var (
	IndexOpMethod  = transport.NewMethod[IndexOpRequest, IndexOpReply](35, "shard.step").FailFast()
	ReplayMethod   = transport.NewMethod[Replays, shardapi.PrepareReplies](130, "shard.replay")
	ReportMethod   = transport.NewMethod[ReportRequest, Report](36, "shard.report").FailFast()
	LocksMethod    = transport.NewMethod[LocksRequest, LocksReply](170, "shard.locks")
	CompareMethod  = transport.NewMethod[CompareRequest, CompareReply](156, "shard.compare").FailFast()
	resolveMessage = transport.NewOneWay[resolution](37, "shard.resolve")
	releaseMessage = transport.NewOneWay[shardapi.Reference](38, "shard.release")
)

// A resolution tells some participants an attempt's outcome. With the status Prepared, it tells one
// participant that all the others have prepared for good, and the highest of their timestamps.
type resolution struct {
	Shards []base.ShardID
	shardapi.Outcome
}

// Wire implements wire.Message.
func (r *resolution) Wire(c *wire.Codec) {
	wire.Slice(c, &r.Shards, wire.Uint)
	r.Outcome.Wire(c)
}

// An IndexOpRequest carries an IndexOp, and those of the other fields that it needs.
type IndexOpRequest struct {
	Shard    base.ShardID
	Op       IndexOp
	Version  uint64
	Index    base.IndexID
	Snapshot base.Timestamp
}

// Wire implements wire.Message.
func (r *IndexOpRequest) Wire(c *wire.Codec) {
	wire.Uint(c, &r.Shard)
	wire.Uint(c, &r.Op)
	wire.Uint(c, &r.Version)
	wire.Uint(c, &r.Index)
	wire.Int(c, &r.Snapshot)
}

// An IndexOpReply answers an IndexOpRequest.
type IndexOpReply struct {
	shardapi.Redirect
	Refused bool           // the pin has ended or moved on, or the leader lacks the SST set
	Highest base.Timestamp // no commit so far is later
}

// Wire implements wire.Message.
func (r *IndexOpReply) Wire(c *wire.Codec) {
	r.Redirect.Wire(c)
	c.Bool(&r.Refused)
	wire.Int(c, &r.Highest)
}
