package placement

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/control"
	"ledgerline/internal/placement/balance"
	"ledgerline/internal/replica"
	"ledgerline/internal/store"
	"ledgerline/internal/transport"
	"ledgerline/internal/wire"
)

const (
	balancerRole = "balancer"

	// A round reads the registry, and its edits wake every node. So rounds are
	// further apart in a larger cluster, which keeps etcd's work in a second the
	// same at any size. They are idleFactor times further with nothing to do.
	roundInterval = 200 * time.Millisecond
	roundPerNode  = 2 * time.Millisecond
	idleFactor    = 4

	// askTimeout bounds the wait for a node's answer.
	askTimeout = 500 * time.Millisecond

	// A newcomer that does not catch up is given as long as a node that is down, but
	// at least leastStall. It then gets no replica for shunFactor times as long.
	leastStall = time.Minute
	shunFactor = 3
)

// limits allow a node more moves than snapshots at once, as a move spends a
// second or two on proving that the new replica keeps up.
var limits = balance.Limits{PerNode: 4, Total: 64}

var (
	headwayMethod = transport.NewMethod[headwayRequest, headwayReply](15, "placement.headway")
	roomMethod    = transport.NewMethod[wire.Empty, answer](16, "placement.room")

	movingShards = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "ledgerline_placement_moving_shards", Help: "Shards whose replicas are moving, if this node is the balancer.",
	})
	editsMade = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ledgerline_placement_edits_total", Help: "Wishes and states that this node has changed, as the balancer.",
	})
)

// A Balancer edits the map while its node holds the role.
type Balancer struct {
	Map       *Map
	Transport *transport.Transport
	// DeadAfter is how long a node may be down before its replicas are rebuilt.
	DeadAfter time.Duration
	// Headway is that of this node's replica.Host.
	Headway func(store.ShardID, []transport.NodeID) replica.Headway
	// Full reports whether this node's disk is.
	Full func() bool
}

// Run stands for the role, and answers its holder, until ctx ends.
func (b *Balancer) Run(ctx context.Context) {
	headwayMethod.Handle(b.Transport, func(_ context.Context, _ transport.NodeID, r *headwayRequest) (*headwayReply, error) {
		return new(headwayReply(b.Headway(r.shard, r.nodes))), nil
	})
	roomMethod.Handle(b.Transport, func(context.Context, transport.NodeID, *wire.Empty) (*answer, error) {
		return &answer{!b.Full()}, nil
	})
	b.Map.plane.Lead(ctx, balancerRole, func(ctx context.Context, term control.Term) {
		defer movingShards.Set(0)
		r := &reign{Balancer: b, term: term, absences: absences{deadAfter: b.DeadAfter}, shunned: map[transport.NodeID]time.Time{}}
		for pause := roundInterval; control.Sleep(ctx, pause); {
			busy, err := r.round(ctx)
			if err != nil {
				slog.Debug("the balancer will try again", "error", err)
			}
			if pause = roundInterval + time.Duration(len(r.nodes))*roundPerNode; !busy {
				pause *= idleFactor
			}
		}
	})
}

// A reign is one term of a balancer. All that it decides from is in etcd, but for
// how long nodes have been down, and which have failed to catch up.
type reign struct {
	*Balancer
	term     control.Term
	absences absences
	shunned  map[transport.NodeID]time.Time // until when

	nodes []balance.Node // as of the last round
	idle  *view          // with those nodes, it is known to need nothing
}

// round looks at the cluster once. It reports whether there is work in hand.
func (r *reign) round(ctx context.Context) (busy bool, err error) {
	// The map is read first, so that the registry has every node that it names.
	v, err := r.Map.refresh(ctx)
	if err != nil {
		return false, err
	}
	registered, err := r.Map.plane.Nodes(ctx)
	if err != nil {
		return false, err
	}
	var edits []clientv3.Op
	for id, state := range r.absences.judge(time.Now(), registered, v.states) {
		slog.Info("a node changes state", "node", id, "state", state)
		edits = append(edits, setState(id, state))
	}
	var nodes []balance.Node
	for _, node := range registered {
		nodes = append(nodes, balance.Node{ID: node.ID, Zone: node.Zone, State: v.states[node.ID], Live: node.Live})
	}
	if r.findUnfit(ctx, nodes, v.wishes); !slices.Equal(nodes, r.nodes) {
		r.nodes, r.idle = nodes, nil
	}
	if len(edits) == 0 && v != r.idle {
		if edits, busy = r.editWishes(ctx, v); !busy {
			r.idle = v
		}
	}
	if err := v.commit(ctx, r.Map.plane, edits, r.term.Guard()); err != nil {
		return true, err
	}
	editsMade.Add(float64(len(edits)))
	return busy || len(edits) > 0, nil
}

// findUnfit marks the nodes that are shunned, or have no room. It asks only those that
// await a replica, which they would never get, and those that were unfit before.
func (r *reign) findUnfit(ctx context.Context, nodes []balance.Node, wishes []balance.Wish) {
	wasUnfit := map[transport.NodeID]bool{} // has an entry for each node to ask
	for _, wish := range wishes {
		for _, id := range wish.Arriving {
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
	maps.DeleteFunc(r.shunned, func(_ transport.NodeID, until time.Time) bool { return time.Now().After(until) })
	var asking sync.WaitGroup
	for i, node := range nodes {
		if _, shunned := r.shunned[node.ID]; shunned {
			nodes[i].Unfit = true
		} else if unfit, ask := wasUnfit[node.ID]; ask && node.Live {
			asking.Go(func() {
				room, err := roomMethod.Call(ctx, r.Transport, node.ID, &wire.Empty{})
				nodes[i].Unfit = err == nil && !room.yes || err != nil && unfit
			})
		}
	}
	asking.Wait()
}

// editWishes ends the moves that are over, and starts others.
func (r *reign) editWishes(ctx context.Context, v *view) (edits []clientv3.Op, busy bool) {
	wishes := slices.Clone(v.wishes)
	changed := r.settle(ctx, wishes)
	for shard, wish := range balance.Plan(r.nodes, wishes, limits) {
		slog.Info("a shard is to move", "shard", shard, "from", wishes[shard].Nodes, "to", wish.Nodes)
		wishes[shard], changed[shard] = wish, true
	}
	moving := 0
	for shard, wish := range wishes {
		if changed[shard] {
			edits = append(edits, setWish(shard, wish))
		}
		if wish.Moving() {
			moving++
		}
	}
	movingShards.Set(float64(moving))
	return edits, moving > 0 || len(edits) > 0
}

// settle asks after the shards that are moving, and no others. It changes the
// wishes of those that have arrived, and says which they are. A shard makes one move
// at a time, so one that has stalled would block its repair: its target is shunned.
func (r *reign) settle(ctx context.Context, wishes []balance.Wish) (changed []bool) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	changed = make([]bool, len(wishes))
	patience := max(r.DeadAfter, leastStall)
	var asking sync.WaitGroup
	var mu sync.Mutex
	for shard, wish := range slices.Clone(wishes) {
		if !wish.Moving() {
			continue
		}
		for _, node := range wish.Nodes {
			asking.Go(func() {
				reply, err := headwayMethod.Call(ctx, r.Transport, node, &headwayRequest{store.ShardID(shard), wish.Nodes})
				mu.Lock()
				defer mu.Unlock()
				switch {
				case err != nil:
				case reply.Settled:
					wishes[shard], changed[shard] = wish.Settled(), true
				case reply.Stalled > patience:
					r.shun(wish.Arriving, shunFactor*patience)
				}
			})
		}
	}
	asking.Wait()
	return changed
}

func (r *reign) shun(nodes []transport.NodeID, period time.Duration) {
	for _, node := range nodes {
		if _, already := r.shunned[node]; !already {
			slog.Warn("a node does not catch up with its new replicas, and gets none for a while", "node", node, "for", period)
			r.shunned[node] = time.Now().Add(period)
		}
	}
}

type headwayRequest struct {
	shard store.ShardID
	nodes []transport.NodeID
}

// Wire implements wire.Message.
func (r *headwayRequest) Wire(c *wire.Codec) {
	wire.Uint(c, &r.shard)
	wireNodes(c, &r.nodes)
}

type headwayReply replica.Headway

// Wire implements wire.Message.
func (r *headwayReply) Wire(c *wire.Codec) {
	c.Bool(&r.Settled)
	wire.Int(c, &r.Stalled)
}

type answer struct{ yes bool }

// Wire implements wire.Message.
func (a *answer) Wire(c *wire.Codec) { c.Bool(&a.yes) }
