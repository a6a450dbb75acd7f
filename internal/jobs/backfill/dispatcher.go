package backfill

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/contain"
	"ledgerline/internal/jobs/backfill/bulk"
	"ledgerline/internal/kv/hashspace"
	"ledgerline/internal/net/relay"
	"ledgerline/internal/schema/catalog"
)

const (
	// A dispatcher polls each group of nodes every pollInterval, or less often if
	// that would have its relay make more than one call in pollSpacing.
	pollInterval = 200 * time.Millisecond
	pollSpacing  = 25 * time.Millisecond
	// discardTimeout bounds the wait for nodes to clean up. A node that misses the request cleans
	// up after orphanTimeout.
	discardTimeout = 2 * time.Second
)

func allShards(p Placement) []base.ShardID { return p.Layout().Live() }

// layoutPoll is how often a read-only job looks whether a shard has been split.
const layoutPoll = 100 * time.Millisecond

// acrossSplits runs a read-only job, and starts it again whenever a shard is split meanwhile. A build
// needs no such care, because no shard is split while it runs.
func acrossSplits[T any](ctx context.Context, p Placement, run func(context.Context) (T, error)) (T, error) {
	for {
		splits := p.Layout().Splits()
		try, stop := context.WithCancel(ctx)
		go func() {
			defer stop()
			for p.Layout().Splits() == splits && async.Sleep(try, layoutPoll) {
			}
		}()
		result, err := run(try)
		stop()
		if ctx.Err() != nil || p.Layout().Splits() == splits {
			return result, err
		}
	}
}

// hosts returns the nodes that hold a replica of any of the given shards.
func hosts(p Placement, shards []base.ShardID) (nodes []base.NodeID) {
	for _, shard := range shards {
		nodes = append(nodes, p.Replicas(shard)...)
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// A dispatcher assigns one job's tasks, and keeps the job alive on the nodes. It runs on the node
// that called the Service, and holds nothing that a successor could not learn by asking again.
//
// It sends the nodes only one kind of message, a poll, which describes the job and lists the tasks
// that they should be running. A node answers when those are done, or after an interval.
type dispatcher struct {
	service  *Service
	id       jobID
	table    *catalog.Table
	shards   []base.ShardID
	layout   *hashspace.Layout
	hashing  bulk.Hashing
	controls func() Controls
	unique   *Uniqueness   // see jobSpec
	onResult func(*result) // if set, is called with mu held as each shard finishes a phase
	ctx      context.Context
	cancel   context.CancelFunc
	polling  sync.WaitGroup
	leading  atomic.Pointer[sharedScan] // set while it scans for other builds too

	mu           sync.Mutex
	pollers      map[base.NodeID]*groupPoller
	nodeCounters map[base.NodeID]counters
	heard        time.Time            // when the last of those came
	unreachable  map[base.NodeID]bool // their last poll failed
	phase        *phase               // nil between phases
	lastTry      uint64
	stragglers   stragglerDetector
	timings      []string // of the phases that have ended
}

// A groupPoller is the state of the goroutine that polls one relay group, over and over.
type groupPoller struct {
	group relay.Group
	// interrupt cancels the poll in flight, so that the next is sent at once. The tasks go on.
	interrupt  context.CancelFunc
	superseded []uint64 // see pollRequest; it only grows, by a few for each shard and phase
}

// newDispatcher returns the dispatcher of a job on the given shards, which the caller must stop.
func (s *Service) newDispatcher(id jobID, table *catalog.Table, index *catalog.Index, shards []base.ShardID, controls func() Controls) *dispatcher {
	// Nodes need no other index, and a sampled one is not in the table yet.
	trimmed := *table
	trimmed.Indexes = slices.Compact([]*catalog.Index{table.Primary(), index})
	d := &dispatcher{
		service: s, id: id, table: &trimmed, shards: shards, layout: s.config.Placement.Layout(), controls: controls,
		hashing:      bulk.Hashing{ByWords: true},
		pollers:      make(map[base.NodeID]*groupPoller),
		nodeCounters: make(map[base.NodeID]counters),
		heard:        time.Now(),
		unreachable:  make(map[base.NodeID]bool),
		lastTry:      uint64(rand.Uint32()), // so that its numbers differ from those of an earlier dispatcher
	}
	d.ctx, d.cancel = context.WithCancel(s.ctx)
	return d
}

// newReadOnlyDispatcher is newDispatcher for a job that only reads, and that has no controls.
func (s *Service) newReadOnlyDispatcher(table *catalog.Table, index *catalog.Index, shards []base.ShardID, snapshot base.Timestamp) *dispatcher {
	id := jobID{Index: index.ID, Snapshot: snapshot, ReadOnlyID: rand.Uint64() | 1}
	return s.newDispatcher(id, table, index, shards, func() Controls { return Controls{} })
}

// stop ends the polls, and leaves the nodes' work for a successor.
func (d *dispatcher) stop() {
	d.cancel()
	d.polling.Wait()
}

// finish ends the job on every node, without waiting for them.
func (d *dispatcher) finish() {
	d.stop()
	go d.service.discard(d.service.ctx, &discardRequest{Index: d.id.Index, ReadOnlyID: d.id.ReadOnlyID}, slices.Collect(maps.Keys(d.pollers)))
}

// Discard ends any build of an index on every node that can be reached, and
// deletes its temporary data.
func (s *Service) Discard(ctx context.Context, index base.IndexID) {
	s.discard(ctx, &discardRequest{Index: index}, hosts(s.config.Placement, allShards(s.config.Placement)))
}

func (s *Service) discard(ctx context.Context, request *discardRequest, nodes []base.NodeID) {
	ctx, cancel := context.WithTimeout(ctx, discardTimeout)
	defer cancel()
	discardMethod.CallAll(ctx, s.config.Transport, nodes, request)
}

// connect starts polling those of the nodes that are not polled yet. It needs d.mu.
func (d *dispatcher) connect(nodes ...base.NodeID) {
	for _, group := range relay.Groups(slices.DeleteFunc(nodes, func(node base.NodeID) bool { return d.pollers[node] != nil })) {
		l := &groupPoller{group: group, interrupt: func() {}}
		for _, node := range group {
			d.pollers[node] = l
		}
		d.polling.Go(func() { d.pollWhile(l, func() bool { return true }) })
	}
}

// pollWhile sends one poll after another, until the dispatcher stops or they are no longer wanted.
func (d *dispatcher) pollWhile(l *groupPoller, wanted func() bool) {
	for d.ctx.Err() == nil && wanted() {
		if err := contain.Do(func() { d.poll(l) }); err != nil {
			d.failPhase(err)
			async.Sleep(d.ctx, contain.RetryDelay)
		}
	}
}

func (d *dispatcher) spec() jobSpec {
	spec := jobSpec{ID: d.id, Table: d.table, Controls: d.controls(), Unique: d.unique, Hashing: d.hashing}
	if d.layout.Splits() > 0 {
		spec.Layout = d.layout
	}
	return spec
}

// poll sends one poll to a group, and handles the replies. Nodes that have no task answer at once,
// so it then sleeps for the interval.
func (d *dispatcher) poll(l *groupPoller) {
	ctx, interrupt := context.WithCancel(d.ctx)
	defer interrupt()
	request := pollRequest{
		Spec: d.spec(), Companions: d.companionSpecs(), V3: true,
		MaxWait: max(pollInterval, time.Duration(len(l.group))*pollSpacing),
	}
	d.fillPoll(l, &request, interrupt)
	for _, answer := range pollMethod.Call(ctx, d.service.config.Transport, l.group, &request) {
		if answer.Err == nil || ctx.Err() == nil {
			d.handleReply(l, answer, request.Tasks)
		}
	}
	if len(request.Tasks) == 0 {
		async.Sleep(ctx, request.MaxWait)
	}
}

func (d *dispatcher) fillPoll(l *groupPoller, request *pollRequest, interrupt context.CancelFunc) {
	d.mu.Lock()
	defer d.mu.Unlock()
	l.interrupt, request.Unreachable = interrupt, slices.Collect(maps.Keys(d.unreachable))
	request.Superseded = d.pollers[l.group[0]].superseded // the group's, also for a node that is followed
	if d.phase != nil {
		d.phase.fill(request, l.group)
	}
}

// failPhase fails the phase that is under way, if there is one.
func (d *dispatcher) failPhase(err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.phase != nil {
		d.phase.failure = err
		d.phase.wake()
	}
}

// handleReply records one node's answer to a poll that listed the given tasks.
func (d *dispatcher) handleReply(l *groupPoller, answer relay.Answer[pollReply], asked []assignment) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(l.group) > 1 && d.phase != nil && d.phase.followed[answer.Node] != nil {
		return // the node's own poller has later news
	}
	if answer.Err != nil {
		d.unreachable[answer.Node] = true
		for _, a := range asked {
			if a.Node == answer.Node {
				d.recordTry(a.Shard, a.Try, nodeResult{node: a.Node}, answer.Err)
			}
		}
		return
	}
	delete(d.unreachable, answer.Node)
	d.nodeCounters[answer.Node], d.heard = answer.Reply.Counters, time.Now()
	for _, e := range answer.Reply.Ended {
		d.recordTry(e.Shard, e.Try, nodeResult{result: e.Result, node: answer.Node}, e.err())
	}
	if d.phase != nil {
		d.phase.noteQueue(answer.Node, asked, answer.Reply)
		if len(answer.Reply.Queued) > 0 {
			d.phase.wake()
		}
	}
}

// status returns the sum of the nodes' counters, its time, and one reason for delay if there is any.
func (d *dispatcher) status() (sum counters, heard time.Time, waitingFor string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, t := range d.nodeCounters {
		sum.add(t)
	}
	if d.phase != nil {
		waitingFor = d.phase.problem()
	}
	return sum, d.heard, waitingFor
}
