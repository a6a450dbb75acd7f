package backfill

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"ledgerline/internal/catalog"
	"ledgerline/internal/clock"
	"ledgerline/internal/relay"
	"ledgerline/internal/store"
	"ledgerline/internal/transport"
)

const (
	// An owner polls each group of nodes every pollInterval, or less often if
	// that would have its relay make more than one call in pollSpacing.
	pollInterval = 200 * time.Millisecond
	pollSpacing  = 25 * time.Millisecond
	// discardPatience bounds the wait for nodes to clean up. One that misses
	// the request finds its job orphaned.
	discardPatience = 2 * time.Second
)

func allShards(p Placement) []store.ShardID {
	shards := make([]store.ShardID, p.Shards())
	for i := range shards {
		shards[i] = store.ShardID(i)
	}
	return shards
}

// hosts returns the nodes that hold a replica of any of the given shards.
func hosts(p Placement, shards []store.ShardID) (nodes []transport.NodeID) {
	for _, shard := range shards {
		nodes = append(nodes, p.Replicas(shard)...)
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// An owner hands out one job's tasks, and keeps the job alive on the nodes.
// It holds nothing that a successor could not learn by asking again.
//
// All that it says to a node is a poll: the job, and the tasks that the node
// should be doing. The answer comes when they are done, or after an interval.
type owner struct {
	service  *Service
	id       jobID
	table    *catalog.Table
	shards   []store.ShardID
	steering func() Steering
	ctx      context.Context
	cancel   context.CancelFunc
	pollers  sync.WaitGroup

	mu       sync.Mutex
	lines    map[transport.NodeID]*line
	tallies  map[transport.NodeID]tally
	silent   map[transport.NodeID]bool // their last poll failed
	phase    *phase                    // nil between phases
	lastTry  uint64
	laggards laggards
	timings  []timing // of the phases that have ended
}

// A line is the owner's series of polls of one group.
type line struct {
	group relay.Group
	// interrupt has the next poll sent now. Tasks outlive the poll that it ends.
	interrupt context.CancelFunc
	beaten    []uint64 // see poll; it only grows, by at most two for each shard and phase
}

// own returns the owner of a job on the given shards, which the caller must stop.
func (s *Service) own(id jobID, table *catalog.Table, index *catalog.Index, shards []store.ShardID, steering func() Steering) *owner {
	// Nodes need no other index, and a sampled one is not in the table yet.
	trimmed := *table
	trimmed.Indexes = slices.Compact([]*catalog.Index{table.Primary(), index})
	o := &owner{
		service: s, id: id, table: &trimmed, shards: shards, steering: steering,
		lines:   make(map[transport.NodeID]*line),
		tallies: make(map[transport.NodeID]tally),
		silent:  make(map[transport.NodeID]bool),
		lastTry: uint64(rand.Uint32()), // not its predecessor's
	}
	o.ctx, o.cancel = context.WithCancel(s.ctx)
	return o
}

// ownQuery is own for a job that only reads, and that nobody steers.
func (s *Service) ownQuery(table *catalog.Table, index *catalog.Index, shards []store.ShardID, snapshot clock.Timestamp) *owner {
	id := jobID{Index: index.ID, Snapshot: snapshot, Query: rand.Uint64() | 1}
	return s.own(id, table, index, shards, func() Steering { return Steering{} })
}

// stop ends the polls, and leaves the nodes' work for a successor.
func (o *owner) stop() {
	o.cancel()
	o.pollers.Wait()
}

// finish ends the job on every node, without waiting for them.
func (o *owner) finish() {
	o.stop()
	go o.service.discard(o.service.ctx, &discardRequest{Index: o.id.Index, Query: o.id.Query}, slices.Collect(maps.Keys(o.lines)))
}

// Discard ends any build of an index on every node that can be reached, and
// deletes its temporary data.
func (s *Service) Discard(ctx context.Context, index store.IndexID) {
	s.discard(ctx, &discardRequest{Index: index}, hosts(s.config.Placement, allShards(s.config.Placement)))
}

func (s *Service) discard(ctx context.Context, request *discardRequest, nodes []transport.NodeID) {
	ctx, cancel := context.WithTimeout(ctx, discardPatience)
	defer cancel()
	discardMethod.CallAll(ctx, s.config.Transport, nodes, request)
}

// connect opens lines to those of the nodes that have none. It needs o.mu.
func (o *owner) connect(nodes ...transport.NodeID) {
	for _, group := range relay.Groups(slices.DeleteFunc(nodes, func(node transport.NodeID) bool { return o.lines[node] != nil })) {
		l := &line{group: group, interrupt: func() {}}
		for _, node := range group {
			o.lines[node] = l
		}
		o.pollers.Go(func() {
			for o.ctx.Err() == nil {
				o.poll(l)
			}
		})
	}
}

// poll asks a group for its news. If it has no task to ask about, it takes an interval over it.
func (o *owner) poll(l *line) {
	ctx, interrupt := context.WithCancel(o.ctx)
	defer interrupt()
	request := poll{
		Order:    order{ID: o.id, Table: o.table, Steering: o.steering()},
		Patience: max(pollInterval, time.Duration(len(l.group))*pollSpacing),
	}
	o.mu.Lock()
	l.interrupt, request.Silent = interrupt, slices.Collect(maps.Keys(o.silent))
	request.Beaten = l.beaten
	if o.phase != nil {
		o.phase.fill(&request, l.group)
	}
	o.mu.Unlock()
	for _, answer := range pollMethod.Call(ctx, o.service.config.Transport, l.group, &request) {
		if answer.Err == nil || ctx.Err() == nil {
			o.hear(answer, request.Tasks)
		}
	}
	if len(request.Tasks) == 0 {
		sleep(ctx, request.Patience)
	}
}

// hear takes in one node's answer to a poll that listed the given tasks.
func (o *owner) hear(answer relay.Answer[news], asked []assignment) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if answer.Err != nil {
		o.silent[answer.Node] = true
		for _, a := range asked {
			if a.Node == answer.Node {
				o.conclude(a.Shard, a.Try, outcome{node: a.Node}, answer.Err)
			}
		}
		return
	}
	delete(o.silent, answer.Node)
	o.tallies[answer.Node] = answer.Reply.Tally
	for _, e := range answer.Reply.Ended {
		o.conclude(e.Shard, e.Try, outcome{result: e.Result, node: answer.Node}, e.err())
	}
}

// status returns what all nodes have done, and one thing that holds them up.
func (o *owner) status() (sum tally, waitingFor string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, t := range o.tallies {
		sum.add(t)
	}
	if o.phase != nil {
		waitingFor = o.phase.trouble()
	}
	return sum, waitingFor
}

// sleep waits for d, or less if ctx ends.
func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}
