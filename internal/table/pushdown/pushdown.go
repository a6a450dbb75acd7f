// Package pushdown is the work that a gateway sends to a shard, so that it runs beside the data: filters
// (scan.go), aggregates (aggregate.go), one-row updates (update.go), and the validation of reads from a dropped
// index (index_read.go). It encodes that work for the gateway, and runs it for the shard. Package table decides what to send.
//
//	encoded := pushdown.Filter(table, index, filter)  // at the gateway, for a shardapi.Scan
//	shard.Config{Pushdowns: pushdown.Evaluator{...}}  // at the shard's node
//
// A pushdown is self-contained: it needs no catalog and no schema lease. The gateway can run
// the same code on rows that only it has, with a Grouper or Update.Run.
package pushdown

import (
	"ledgerline/internal/kv/shard"
	"ledgerline/internal/resource/quota"
)

// An Evaluator runs pushdowns on a shard's node.
type Evaluator struct {
	Work *quota.Quota // for their expressions
}

var _ shard.Pushdowns = Evaluator{}
