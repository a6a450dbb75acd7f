package clock

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/cluster/control"
)

// Any node may end an epoch: it seals a member of every majority, and writes the next epoch by compare-and-swap.
// All rounds wait in between. So it first makes sure that etcd and enough members answer, and a member
// that stays sealed finishes the change itself.
const (
	// maxMembers is as many as the embedded etcd has.
	maxMembers = 5
	// tendInterval is how often a member looks whether it is sealed, and how long it then leaves the change to its sealer.
	tendInterval = 250 * time.Millisecond
	// reviewInterval is how often the timekeeper looks whether the members are the right ones.
	reviewInterval = time.Second
	// sealTimeout bounds the wait for members that are neither suspected nor answer.
	sealTimeout = time.Second
)

var errTooFewMembers = errors.New("too few members of the time quorum answer")

// Joining reports whether the node should be a member of the time quorum, and is not yet. Until it is,
// another member must not be restarted.
func (c *Clock) Joining() bool {
	v := c.view.Load()
	if v.number == firstEpoch {
		return true
	}
	m, listed := v.find(c.transport.Self())
	return listed && m.process != c.register.process
}

// Members returns the nodes of the time quorum, as this one last heard of them.
func (c *Clock) Members() []base.NodeID { return c.view.Load().nodes() }

// tend keeps the node's view current, and begins an epoch if the node's register is missing from this one.
func (c *Clock) tend(ctx context.Context) {
	var sealed *view // the last that it has found sealed
	var sealedAt time.Time
	for loaded := time.Now(); ; {
		v := c.view.Load()
		_, listed := v.find(c.transport.Self())
		if sealed != v && c.isSealed(v.number) {
			sealed, sealedAt = v, time.Now()
		}
		var err error
		switch {
		case listed && (c.Joining() || sealed == v && time.Since(sealedAt) >= tendInterval):
			err = c.succeed(ctx, v, v.nodes())
		case c.stuck.Swap(false) || v.number == firstEpoch && time.Since(loaded) > c.plane.ScaleInterval(presumeInterval):
			_, _, err = c.loadEpoch(ctx)
			loaded = time.Now()
			async.Sleep(ctx, c.plane.ScaleInterval(retryInterval))
		}
		if err != nil {
			slog.Debug("could not tend the time quorum", "error", err)
			async.Sleep(ctx, retryInterval) // however often rounds fail meanwhile
			signal(c.tendNow)
		}
		select {
		case <-ctx.Done():
			return
		case <-c.tendNow:
		case <-time.After(control.Jitter(tendInterval)):
		}
	}
}

// reviewMembers is the timekeeper's task. It has the members follow the cluster.
func (c *Clock) reviewMembers(ctx context.Context) {
	for async.Sleep(ctx, c.plane.ScaleInterval(reviewInterval)) {
		v := c.view.Load()
		if v.number != firstEpoch && fault.On("clock.keep-members") {
			continue
		}
		registered, err := c.plane.Nodes(ctx)
		if wanted := c.chooseMembers(registered, v.nodes()); err == nil && (v.number == firstEpoch || !slices.Equal(wanted, v.nodes())) {
			fault.Reach("clock.following")
			err = c.succeed(ctx, v, wanted)
		}
		if err != nil {
			slog.Debug("could not change the members of the time quorum", "error", err)
		}
	}
}

// chooseMembers returns the voters of the embedded etcd, without a majority of which the cluster stops anyway.
// With the operator's etcd it returns one, three or five nodes, in as many zones as it can.
func (c *Clock) chooseMembers(registered []control.Node, present []base.NodeID) (chosen []base.NodeID) {
	voters := c.plane.Members()
	for _, n := range registered {
		if slices.Contains(voters, n.Address) {
			chosen = append(chosen, n.ID)
		}
	}
	if len(chosen) > 0 {
		return chosen
	}
	left := slices.DeleteFunc(slices.Clone(registered), func(n control.Node) bool { return c.fleet.Removed(n.ID) })
	inZone := map[string]int{}
	rank := func(n control.Node) []int {
		return []int{oneIf(!n.Live), oneIf(c.fleet.Leaving(n.ID)), inZone[n.Zone], oneIf(!slices.Contains(present, n.ID)), int(n.ID)}
	}
	// A majority must be live. But the quorum shrinks for that only after a removal, since liveness is a guess.
	live, least := 0, len(present)*oneIf(!slices.ContainsFunc(present, c.fleet.Removed))
	for _, n := range left {
		live += oneIf(n.Live)
	}
	for range min(len(left)-oneIf(len(left)%2 == 0), maxMembers, max(2*live-1, least)) {
		best := slices.MinFunc(left, func(a, b control.Node) int { return slices.Compare(rank(a), rank(b)) })
		left = slices.DeleteFunc(left, func(n control.Node) bool { return n.ID == best.ID })
		chosen = append(chosen, best.ID)
		inZone[best.Zone]++
	}
	slices.Sort(chosen)
	return chosen
}

func oneIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// succeed ends an epoch, unless it has ended, and begins one on the given nodes.
func (c *Clock) succeed(ctx context.Context, v *view, nodes []base.NodeID) error {
	processes := c.identify(ctx, slices.Concat(v.nodes(), nodes))
	old, revision, err := c.loadEpoch(ctx)
	if err != nil || old.number != v.number {
		return err
	}
	next, present, sealable := epoch{number: old.number + 1}, 0, 0
	for _, node := range nodes {
		known, _ := old.find(node)
		next.members = append(next.members, member{node, cmp.Or(processes[node], known.process)})
		present += oneIf(processes[node] != 0)
	}
	for _, m := range old.members {
		sealable += oneIf(processes[m.node] != 0 || c.fleet.Removed(m.node))
	}
	if present < majorityOf(len(nodes)) || sealable < sealsNeeded(old.number, len(old.members)) {
		return errTooFewMembers
	}
	announced, err := c.announce(ctx, old, next)
	if err != nil {
		return err
	}
	if next.start, err = c.seal(ctx, old); err != nil {
		return err
	}
	fault.Reach("clock.sealed")
	unchanged := clientv3.Compare(clientv3.ModRevision(epochKey), "=", revision)
	writes := []clientv3.Op{clientv3.OpPut(epochKey, string(wire.Marshal(&next)))}
	if c.isAhead(next.start) { // it is then a timestamp limit, and a cold start from that has the same record
		writes = append(writes, skipPast(next.start, next.start+1).record()...)
	}
	reply, err := c.plane.IdempotentTxn(ctx).If(append(announced, unchanged)...).Then(writes...).Commit()
	if err != nil {
		return err
	}
	if !reply.Succeeded {
		_, _, err = c.loadEpoch(ctx)
		return err
	}
	slog.Info("the time quorum has a new epoch", "epoch", next.number, "members", nodes)
	c.learn(next)
	return nil
}

// identify returns the processes of those nodes that answer.
func (c *Clock) identify(ctx context.Context, nodes []base.NodeID) map[base.NodeID]uint64 {
	ctx, cancel := context.WithTimeout(ctx, sealTimeout)
	defer cancel()
	slices.Sort(nodes)
	processes := map[base.NodeID]uint64{}
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, node := range slices.Compact(nodes) {
		calls.Go(func() {
			if reply, err := identifyMethod.Call(ctx, c.transport, node, &wire.Empty{}); err == nil {
				mu.Lock()
				defer mu.Unlock()
				processes[node] = reply.process
			}
		})
	}
	calls.Wait()
	return processes
}

// seal ends an epoch, and returns the start of the next. A silent member that the operator has removed counts as
// one that has restarted. No timeout may stand in for that: the member may only be frozen.
func (c *Clock) seal(ctx context.Context, e epoch) (base.Timestamp, error) {
	calls, cancel := context.WithTimeout(ctx, sealTimeout)
	defer cancel()
	type answer struct {
		node  base.NodeID
		bound *bound
	}
	answers := make(chan answer, len(e.members))
	for _, m := range e.members {
		go func() {
			reply, _ := sealMethod.Call(calls, c.transport, m.node, &sealRequest{e.number, m.process})
			answers <- answer{m.node, reply}
		}()
	}
	var bounds []base.Timestamp
	needed, removed := sealsNeeded(e.number, len(e.members)), 0
	for range e.members {
		if a := <-answers; a.bound != nil {
			bounds = append(bounds, a.bound.at)
		} else if c.fleet.Removed(a.node) {
			removed++
		}
		// The others' answers matter only if they can spare the cluster's time a step.
		if start, ok := nextStart(e.start, needed, bounds); ok && !c.isAhead(start) {
			return start, nil
		}
	}
	if removed > 0 {
		limit, err := c.loadLimit(ctx)
		if err != nil {
			return 0, err
		}
		bounds = append(bounds, slices.Repeat([]base.Timestamp{limit}, removed)...)
	}
	if start, ok := nextStart(e.start, needed, bounds); ok {
		return start, nil
	}
	return 0, errTooFewMembers
}

func (c *Clock) isAhead(t base.Timestamp) bool {
	now, err := c.Now()
	return err != nil || t > now.Latest
}
