package backfill

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgerline/internal/catalog"
	"ledgerline/internal/clock"
	"ledgerline/internal/store"
	"ledgerline/internal/transport"
)

const (
	// An owner steers each node every steerInterval, or less often if that
	// would be more than one call in steerSpacing.
	steerInterval = 200 * time.Millisecond
	steerSpacing  = 2 * time.Millisecond
	// retryPause separates tries once every replica of a shard has failed.
	retryPause = 200 * time.Millisecond
	// discardPatience bounds the wait for nodes to clean up. One that misses
	// the request finds its job orphaned.
	discardPatience = 2 * time.Second
)

// candidates returns the nodes that may do a shard's tasks, best first. The
// preferred leaders are spread evenly already. The rest take turns, so that a
// lost node's share is spread as well.
func candidates(p Placement, shard store.ShardID) []transport.NodeID {
	nodes := slices.Clone(p.Replicas(shard))
	if bind(uint64(shard), 0)&1 == 1 {
		slices.Reverse(nodes[1:])
	}
	return nodes
}

func allShards(p Placement) []store.ShardID {
	shards := make([]store.ShardID, p.Shards())
	for i := range shards {
		shards[i] = store.ShardID(i)
	}
	return shards
}

// hosts returns how many replicas of the given shards each node holds.
func hosts(p Placement, shards []store.ShardID) map[transport.NodeID]int {
	replicas := make(map[transport.NodeID]int)
	for _, shard := range shards {
		for _, node := range p.Replicas(shard) {
			replicas[node]++
		}
	}
	return replicas
}

// An owner hands out one job's tasks, and keeps the job alive on the nodes.
// It holds nothing that a successor could not learn by asking again.
type owner struct {
	service  *Service
	id       jobID
	table    *catalog.Table
	shards   []store.ShardID
	steering func() Steering
	cancel   context.CancelFunc
	steerers sync.WaitGroup

	mu       sync.Mutex
	tallies  map[transport.NodeID]tally
	troubles map[store.ShardID]string // why a task is not getting on
	laggards laggards
}

// own starts to steer the nodes that hold the given shards. The caller must
// stop the owner.
func (s *Service) own(id jobID, table *catalog.Table, index *catalog.Index, shards []store.ShardID, steering func() Steering) *owner {
	// Nodes need no other index, and a sampled one is not in the table yet.
	trimmed := *table
	trimmed.Indexes = slices.Compact([]*catalog.Index{table.Primary(), index})
	o := &owner{
		service: s, id: id, table: &trimmed, shards: shards, steering: steering,
		tallies:  make(map[transport.NodeID]tally),
		troubles: make(map[store.ShardID]string),
	}
	var ctx context.Context
	ctx, o.cancel = context.WithCancel(s.ctx)
	nodes := hosts(s.config.Placement, shards)
	interval := max(steerInterval, time.Duration(len(nodes))*steerSpacing)
	for node := range nodes {
		o.steerers.Go(func() { o.steer(ctx, node, interval) })
	}
	return o
}

// ownQuery is own for a job that only reads, and that nobody steers.
func (s *Service) ownQuery(table *catalog.Table, index *catalog.Index, shards []store.ShardID, snapshot clock.Timestamp) *owner {
	id := jobID{Index: index.ID, Snapshot: snapshot, Query: rand.Uint64() | 1}
	return s.own(id, table, index, shards, func() Steering { return Steering{} })
}

// stop ends the steering, and leaves the nodes' work for a successor.
func (o *owner) stop() {
	o.cancel()
	o.steerers.Wait()
}

// finish ends the job on every node, without waiting for them.
func (o *owner) finish() {
	o.stop()
	go o.service.discard(o.service.ctx, &discardRequest{Index: o.id.Index, Query: o.id.Query}, o.shards)
}

// Discard ends any build of an index on every node that can be reached, and
// deletes its temporary data.
func (s *Service) Discard(ctx context.Context, index store.IndexID) {
	s.discard(ctx, &discardRequest{Index: index}, allShards(s.config.Placement))
}

func (s *Service) discard(ctx context.Context, request *discardRequest, shards []store.ShardID) {
	ctx, cancel := context.WithTimeout(ctx, discardPatience)
	defer cancel()
	var calls sync.WaitGroup
	for node := range hosts(s.config.Placement, shards) {
		calls.Go(func() { _, _ = discardMethod.Call(ctx, s.config.Transport, node, request) })
	}
	calls.Wait()
}

func (o *owner) order() order { return order{ID: o.id, Table: o.table, Steering: o.steering()} }

func (o *owner) steer(ctx context.Context, node transport.NodeID, interval time.Duration) {
	for ctx.Err() == nil {
		if done, err := steerMethod.Call(ctx, o.service.config.Transport, node, new(o.order())); err == nil {
			o.mu.Lock()
			o.tallies[node] = *done
			o.mu.Unlock()
		}
		sleep(ctx, interval)
	}
}

// An outcome is a task's result, and the node that produced it.
type outcome struct {
	*result
	node transport.NodeID
	err  error
}

// runPhase has one step done for each of the owner's shards, and returns the
// outcomes in the same order. It fails only with a final error, or with ctx.
func (o *owner) runPhase(ctx context.Context, step step, from scans) ([]outcome, error) {
	return o.runTasks(ctx, step, func(int) earlier { return earlier{Scans: from} })
}

// runTasks is runPhase for tasks that are each told something of their own.
func (o *owner) runTasks(ctx context.Context, step step, given func(position int) earlier) ([]outcome, error) {
	o.mu.Lock()
	o.laggards.begin(time.Now(), len(o.shards), o.tallies)
	o.mu.Unlock()
	outcomes := make([]outcome, len(o.shards))
	group, ctx := errgroup.WithContext(ctx)
	for i, shard := range o.shards {
		group.Go(func() error {
			outcomes[i] = o.runTask(ctx, taskRequest{Step: step, Shard: shard, earlier: given(i)})
			o.mu.Lock()
			defer o.mu.Unlock()
			o.laggards.finished(time.Now(), outcomes[i].node)
			delete(o.troubles, shard)
			return outcomes[i].err
		})
	}
	return outcomes, group.Wait()
}

// runTask gives a task to one replica after another until one finishes it. A
// replica that lags keeps the task, and races the next.
func (o *owner) runTask(ctx context.Context, request taskRequest) outcome {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome)
	running := make(map[transport.NodeID]bool)
	failures := make(map[transport.NodeID]int)
	ticker := time.NewTicker(retryPause)
	defer ticker.Stop()
	for {
		if node, ok := o.choose(request.Shard, running, failures); ok {
			running[node] = true
			go o.call(ctx, node, request, outcomes)
		}
		select {
		case <-ctx.Done():
			return outcome{err: context.Cause(ctx)}
		case <-ticker.C:
		case out := <-outcomes:
			if out.err == nil || isFinal(out.err) {
				return out
			}
			delete(running, out.node)
			o.noteTrouble(request.Shard, fmt.Sprintf("node %d failed: %v", out.node, out.err))
			if failures[out.node]++; failures[out.node] > 1 {
				sleep(ctx, retryPause)
			}
		}
	}
}

// choose returns the node that should start on a task now, if any should: the
// first among those that have failed it least, and do not lag.
func (o *owner) choose(shard store.ShardID, running map[transport.NodeID]bool, failures map[transport.NodeID]int) (best transport.NodeID, ok bool) {
	paused := o.steering().Paused
	o.mu.Lock()
	defer o.mu.Unlock()
	if paused {
		o.laggards.excuse(time.Now())
	}
	for node := range running {
		if !o.laggards.judge(time.Now(), node, o.tallies) {
			return 0, false
		}
		o.troubles[shard] = fmt.Sprintf("node %d is slow", node)
	}
	penalty := func(node transport.NodeID) int {
		if o.laggards.known[node] {
			return 2*failures[node] + 1
		}
		return 2 * failures[node]
	}
	for _, node := range candidates(o.service.config.Placement, shard) {
		if !running[node] && (!ok || penalty(node) < penalty(best)) {
			best, ok = node, true
		}
	}
	return best, ok
}

func (o *owner) call(ctx context.Context, node transport.NodeID, request taskRequest, outcomes chan<- outcome) {
	request.Order = o.order()
	r, err := taskMethod.Call(ctx, o.service.config.Transport, node, &request)
	select {
	case outcomes <- outcome{result: r, node: node, err: err}:
	case <-ctx.Done():
	}
}

func (o *owner) noteTrouble(shard store.ShardID, why string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.troubles[shard] = why
}

// status returns what all nodes have done, and one thing that holds them up.
func (o *owner) status() (sum tally, waitingFor string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, t := range o.tallies {
		sum.Scanned += t.Scanned
		sum.Handled += t.Handled
	}
	if len(o.troubles) > 0 {
		shard := slices.Min(slices.Collect(maps.Keys(o.troubles)))
		waitingFor = fmt.Sprintf("shard %d: %s", shard, o.troubles[shard])
	}
	return sum, waitingFor
}

// scanTable runs the phase that builds and checks begin with. It returns the
// table's totals, and where its entries now are.
func (o *owner) scanTable(ctx context.Context) (total result, where scans, err error) {
	outcomes, err := o.runPhase(ctx, scanStep, scans{})
	if err != nil {
		return result{}, scans{}, err
	}
	for i, out := range outcomes {
		total.Rows += out.Rows
		total.Digest.merge(out.Digest)
		if shard := o.shards[i]; out.node != candidates(o.service.config.Placement, shard)[0] {
			where.Moved = append(where.Moved, move{shard, out.node})
		}
	}
	where.Empty = total.Digest.Count == 0
	return total, where, nil
}

// sleep waits for d, or less if ctx ends.
func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}
