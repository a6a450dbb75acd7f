package placement

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/promauto"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/kv/placement/balance"
	"ledgerline/internal/kv/replica"
	"ledgerline/internal/net/transport"
)

const (
	balancerRole = "balancer"

	// A round reads the node registry, and its edits wake every node. So rounds are further apart in a
	// larger cluster, which keeps etcd's load the same at any size. They are idleFactor times further
	// apart when there is nothing to do.
	roundInterval = 200 * time.Millisecond
	roundPerNode  = 2 * time.Millisecond
	idleFactor    = 4

	// sizeInterval is how often the shards' sizes are read.
	sizeInterval = 10 * time.Second
	// askTimeout bounds the wait for a node's answer.
	askTimeout = 500 * time.Millisecond

	// A new replica that does not catch up gets as long as a node that is down, and at least
	// minStallTimeout. Its node is then excluded from new replicas for exclusionFactor times as long.
	minStallTimeout = time.Minute
	exclusionFactor = 3
)

// limits allow a node more moves than snapshots at once, as a move spends a
// second or two on proving that the new replica keeps up.
var limits = balance.Limits{PerNode: 4, Total: 64}

var (
	progressMethod  = transport.NewMethod[progressRequest, progressReply](15, "placement.catch-up-progress")
	freeSpaceMethod = transport.NewMethod[wire.Empty, freeSpaceReply](16, "placement.free-space")

	movingShards = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "ledgerline_placement_moving_shards", Help: "Shards whose replicas are moving, if this node is the balancer.",
	})
	editsMade = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ledgerline_placement_edits_total", Help: "Assignments and node states that this node has changed, as the balancer.",
	})
)

// A Balancer edits the map while its node holds the role.
type Balancer struct {
	Map       *Map
	Transport *transport.Transport
	// DeadAfter is how long a node may be down before its replicas are rebuilt.
	DeadAfter time.Duration
	// CatchUpProgress is the method of this node's replica.Host.
	CatchUpProgress func(base.ShardID, []base.NodeID) replica.CatchUpProgress
	// Full reports whether this node's disk is too full for another replica.
	Full func() bool
	// Sizes returns the live shards and the bytes of each, or nothing if any does not answer. It may be nil.
	Sizes func(context.Context) ([]base.ShardID, []int64)
}

// Run campaigns for the balancer role, and answers the current balancer's queries, until ctx ends.
func (b *Balancer) Run(ctx context.Context) {
	progressMethod.Handle(b.Transport, func(_ context.Context, _ base.NodeID, r *progressRequest) (*progressReply, error) {
		return new(progressReply(b.CatchUpProgress(r.shard, r.nodes))), nil
	})
	freeSpaceMethod.Handle(b.Transport, func(context.Context, base.NodeID, *wire.Empty) (*freeSpaceReply, error) {
		return &freeSpaceReply{!b.Full()}, nil
	})
	b.Map.plane.Lead(ctx, balancerRole, func(ctx context.Context, term control.Term) {
		defer async.Spawn(b.Map.keepPacked)()
		defer movingShards.Set(0)
		defer new(healthLog).export()
		r := &balancerTerm{Balancer: b, term: term, downNodes: downNodes{deadAfter: b.DeadAfter}, excluded: map[base.NodeID]time.Time{}}
		for pause := roundInterval; async.Sleep(ctx, pause); {
			busy, err := r.round(ctx)
			if err != nil {
				slog.Debug("the balancer will try again", "error", err)
			}
			pause = roundInterval + time.Duration(len(r.nodes))*roundPerNode
			if !busy {
				pause *= idleFactor
			}
		}
	})
}

// A balancerTerm is a balancer's state while it holds the role. It decides from what is in etcd, apart
// from how long nodes have been down and which have failed to catch up.
type balancerTerm struct {
	*Balancer
	term      control.Term
	downNodes downNodes
	health    healthLog
	excluded  map[base.NodeID]time.Time // until when

	nodes []balance.Node // as of the last round
	idle  *view          // a view that is known to need no edit, given those nodes

	measured time.Time // when the shards in sized had these sizes
	sized    []base.ShardID
	sizes    []int64
}

// round looks at the cluster once. It reports whether there is work in progress.
func (r *balancerTerm) round(ctx context.Context) (busy bool, err error) {
	// The map is read first, so that the registry has every node that it names.
	v, err := r.Map.refresh(ctx)
	if err != nil {
		return false, err
	}
	registered, err := r.Map.plane.Nodes(ctx)
	if err != nil {
		return false, err
	}
	r.health.observe(registered, v)
	var edits []clientv3.Op
	for id, state := range r.downNodes.stateChanges(time.Now(), registered, v.states) {
		slog.Info("a node changes state", "node", id, "state", state)
		edits = append(edits, setState(id, state))
	}
	var nodes []balance.Node
	for _, node := range registered {
		nodes = append(nodes, balance.Node{ID: node.ID, Zone: node.Zone, State: v.states[node.ID], Live: node.Live})
	}
	r.findUnfit(ctx, nodes, v)
	if !slices.Equal(nodes, r.nodes) {
		r.nodes, r.idle = nodes, nil
	}
	r.measure(ctx)
	if len(edits) == 0 && v != r.idle {
		edits, busy = r.editAssignments(ctx, v)
		if !busy {
			r.idle = v
		}
	}
	if err := v.commit(ctx, r.Map.plane, edits, r.term.Guard()); err != nil {
		return true, err
	}
	editsMade.Add(float64(len(edits)))
	return busy || len(edits) > 0, nil
}

// findUnfit marks the nodes that are excluded or have no free disk space. It asks only the nodes that
// await a replica, which a full one would never get, and those that were unfit before.
func (r *balancerTerm) findUnfit(ctx context.Context, nodes []balance.Node, v *view) {
	wasUnfit := map[base.NodeID]bool{} // has an entry for each node to ask
	for _, assignment := range v.hosted {
		for _, id := range assignment.Arriving {
			wasUnfit[id] = false
		}
	}
	for _, node := range r.nodes {
		if node.Unfit {
			wasUnfit[node.ID] = true
		}
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	maps.DeleteFunc(r.excluded, func(_ base.NodeID, until time.Time) bool { return time.Now().After(until) })
	var asking sync.WaitGroup
	for i, node := range nodes {
		if _, excluded := r.excluded[node.ID]; excluded {
			nodes[i].Unfit = true
		} else if unfit, ask := wasUnfit[node.ID]; ask && node.Live {
			asking.Go(func() {
				space, err := freeSpaceMethod.Call(ctx, r.Transport, node.ID, &wire.Empty{})
				nodes[i].Unfit = err == nil && !space.hasSpace || err != nil && unfit
			})
		}
	}
	asking.Wait()
}

// editAssignments ends the moves that are over, and starts others.
func (r *balancerTerm) editAssignments(ctx context.Context, v *view) (edits []clientv3.Op, busy bool) {
	var shards []base.ShardID
	var assignments []balance.Assignment
	for id, assignment := range v.hosted {
		if !slices.Contains(v.unfounded, id) {
			shards, assignments = append(shards, id), append(assignments, assignment)
		}
	}
	changed := r.settle(ctx, shards, assignments)
	for i, assignment := range r.plan(v, shards, assignments) {
		slog.Info("a shard is to move", "shard", shards[i], "from", assignments[i].Nodes, "to", assignment.Nodes)
		assignments[i], changed[i] = assignment, true
	}
	moving := 0
	for i, assignment := range assignments {
		if changed[i] {
			edits = append(edits, setAssignment(int(shards[i]), assignment))
		}
		if assignment.Moving() {
			moving++
		}
	}
	movingShards.Set(float64(moving))
	return edits, moving > 0 || len(edits) > 0
}

// plan returns new assignments for some of the given shards, by their positions. While a split has the nodes store
// a range twice, the counts would mislead, so it only repairs.
func (r *balancerTerm) plan(v *view, shards []base.ShardID, assignments []balance.Assignment) map[int]balance.Assignment {
	if len(v.unfounded) > 0 || len(shards) != len(v.shards.Live()) {
		return balance.PlanRepairs(r.nodes, assignments, limits)
	}
	edits := balance.Plan(r.nodes, assignments, limits)
	if len(edits) > 0 || !slices.Equal(r.sized, shards) {
		return edits
	}
	return balance.PlanBytes(r.nodes, assignments, r.sizes)
}

// measure reads the sizes of the live shards, if that is due. A cluster with no more nodes than copies has nothing to balance.
func (r *balancerTerm) measure(ctx context.Context) {
	if r.Sizes == nil || len(r.nodes) <= balance.Copies || time.Since(r.measured) < r.Map.plane.ScaleInterval(sizeInterval) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	r.sized, r.sizes = r.Sizes(ctx)
	r.measured, r.idle = time.Now(), nil
}

// settle asks for the catch-up progress of the shards that are moving. It updates the assignments of
// those that have arrived, and reports which they are. A shard makes one move at a time, so a stalled
// move would block its repair. The target of such a move is excluded, which redirects it.
func (r *balancerTerm) settle(ctx context.Context, shards []base.ShardID, assignments []balance.Assignment) (changed []bool) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	changed = make([]bool, len(assignments))
	stallTimeout := max(r.DeadAfter, minStallTimeout)
	var asking sync.WaitGroup
	var mu sync.Mutex
	for shard, assignment := range slices.Clone(assignments) {
		if !assignment.Moving() {
			continue
		}
		for _, node := range assignment.Nodes {
			asking.Go(func() {
				reply, err := progressMethod.Call(ctx, r.Transport, node, &progressRequest{shards[shard], assignment.Nodes})
				mu.Lock()
				defer mu.Unlock()
				switch {
				case err != nil:
				case reply.Settled:
					assignments[shard], changed[shard] = assignment.Settled(), true
				case reply.Stalled > stallTimeout:
					r.exclude(assignment.Arriving, exclusionFactor*stallTimeout)
				}
			})
		}
	}
	asking.Wait()
	return changed
}

func (r *balancerTerm) exclude(nodes []base.NodeID, period time.Duration) {
	for _, node := range nodes {
		if _, already := r.excluded[node]; !already {
			slog.Warn("a node does not catch up with its new replicas, and gets none for a while", "node", node, "for", period)
			r.excluded[node] = time.Now().Add(period)
		}
	}
}

type progressRequest struct {
	shard base.ShardID
	nodes []base.NodeID
}

// Wire implements wire.Message.
func (r *progressRequest) Wire(c *wire.Codec) {
	wire.Uint(c, &r.shard)
	wireNodes(c, &r.nodes)
}

type progressReply replica.CatchUpProgress

// Wire implements wire.Message.
func (r *progressReply) Wire(c *wire.Codec) {
	c.Bool(&r.Settled)
	wire.Int(c, &r.Stalled)
}

type freeSpaceReply struct{ hasSpace bool }

// Wire implements wire.Message.
func (a *freeSpaceReply) Wire(c *wire.Codec) { c.Bool(&a.hasSpace) }
