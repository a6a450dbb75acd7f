// Package catchup adds to a new index the entries of the writes that committed after its backfill's
// snapshot, while writes did not maintain it. It is the side file of Mohan and Narang (SIGMOD 1992),
// kept on each row's own shard, so that a build adds nothing to a write's path.
//
// A pass covers a range of time. The job's owner asks every node to run it (this file). Each node
// reads the side logs of the shards that it leads, derives what each change would have done to the
// index, and sends that in bulk to the entries' shards, through their Raft logs (replayer.go).
// Most of the reading for the first pass is done beforehand, during the backfill (ahead.go).
//
// # Invariants
//
//   - A replayed write is exactly the one that its commit would have made in the write-only state,
//     timestamp included. So passes may overlap or be repeated, by any number of owners at once,
//     and may cover commits that did maintain the index.
//   - Nothing at or below the snapshot is replayed. The backfill covers that.
//   - The index stays pinned at the snapshot until the last pass has ended. The pin keeps the side
//     logs, the rows' versions, and the tombstones that must hide older entries.
package catchup

import (
	"context"
	"slices"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/contain"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/shard"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/net/relay"
	"ledgerline/internal/net/transport"
	"ledgerline/internal/resource/pace"
	"ledgerline/internal/resource/quota"
	"ledgerline/internal/schema/catalog"
)

// The shards that a round of calls has left undone, because their leaders had changed or failed,
// are asked for again at these intervals.
const minRetryDelay, maxRetryDelay = 5 * time.Millisecond, 200 * time.Millisecond

var passMethod = relay.NewMethod[passRequest, passReply](131, "catchup.pass")

// Config holds a Service's dependencies.
type Config struct {
	Transport  *transport.Transport
	Shards     *shard.Host
	Txns       *txn.DB
	Memory     int64               // bytes, for the writes that are read ahead
	ExprMemory *quota.Quota        // bounds the memory for evaluating index expressions
	NewPacer   func() *pace.Worker // for one reader of side logs
}

// A Service runs one node's part of every pass, and directs the passes that are started on it.
type Service struct {
	Config
	held heldLogs
}

// New returns a Service that answers on the transport.
func New(config Config) *Service {
	s := &Service{Config: config, held: heldLogs{limit: int(config.Memory), logs: map[logID]logPrefix{}}}
	passMethod.Handle(config.Transport, s.handlePass)
	return s
}

// A Pass asks for the entries of a table's commits in (After, Through]. Every shard must have opened
// its side log before Snapshot, and have the index pinned there.
type Pass struct {
	Table                    *catalog.Table
	Index                    base.IndexID
	Snapshot, After, Through base.Timestamp
	FullPace                 bool // see backfill.Controls
}

// trimmed leaves out the table's other indexes, which the nodes do not need.
func (p Pass) trimmed() Pass {
	table := *p.Table
	table.Indexes = []*catalog.Index{p.Table.Primary(), p.Table.Index(p.Index)}
	p.Table = &table
	return p
}

// A passRequest asks a node to run a pass for those of some shards that it leads.
type passRequest struct {
	Pass
	Shards []base.ShardID
	Ahead  bool // see ReadAhead
}

func (r *passRequest) Wire(c *wire.Codec) {
	wire.Optional(c, &r.Table)
	wire.Uint(c, &r.Index)
	wire.Int(c, &r.Snapshot)
	wire.Int(c, &r.After)
	wire.Int(c, &r.Through)
	wire.Slice(c, &r.Shards, wire.Uint[base.ShardID])
	if c.Since(wire.V3, r.FullPace) {
		c.Bool(&r.FullPace)
	}
	if c.Since(wire.V6, r.Ahead) {
		c.Bool(&r.Ahead)
	}
}

type passReply struct {
	Done    []base.ShardID // all that their side logs yield is in the Raft logs of the index's shards
	Failure *pgerr.Error   // why the index cannot be built
}

func (r *passReply) Wire(c *wire.Codec) {
	wire.Slice(c, &r.Done, wire.Uint[base.ShardID])
	wire.Optional(c, &r.Failure)
}

// Run returns nil once a pass is done on every shard. It retries through the loss of nodes, so an
// error that it returns before ctx ends is permanent. It tells waiting which shards are left.
func (s *Service) Run(ctx context.Context, pass Pass, waiting func([]base.ShardID)) error {
	left := s.Txns.Layout().Live()
	nodes := s.hostsOf(left)
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		waiting(left)
		slices.Sort(nodes)
		done := map[base.ShardID]bool{}
		for _, answer := range passMethod.CallAll(ctx, s.Transport, slices.Compact(nodes), &passRequest{Pass: pass.trimmed(), Shards: left}) {
			if cause := contain.Panic(answer.Err); cause != nil {
				return cause
			} else if answer.Err != nil {
				continue
			} else if answer.Reply.Failure != nil {
				return answer.Reply.Failure
			}
			for _, id := range answer.Reply.Done {
				done[id] = true
			}
		}
		left = slices.DeleteFunc(slices.Clone(left), func(id base.ShardID) bool { return done[id] })
		if len(left) == 0 {
			return nil
		} else if !async.Sleep(ctx, delay) {
			return context.Cause(ctx)
		}
		nodes = s.leadersOf(ctx, left)
	}
}

func (s *Service) hostsOf(shards []base.ShardID) (nodes []base.NodeID) {
	for _, id := range shards {
		nodes = append(nodes, s.Txns.Replicas(id)...)
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// leadersOf asks who leads some shards, and leaves out those that have no leader for long.
func (s *Service) leadersOf(ctx context.Context, shards []base.ShardID) (nodes []base.NodeID) {
	for _, id := range shards {
		if report, err := s.Txns.Status(ctx, id); err == nil {
			nodes = append(nodes, report.Node)
		}
	}
	return nodes
}
