package operator

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"ledgerline/internal/tools/torture/history"
	"ledgerline/internal/tools/torture/nemesis"
)

// calm lets the nodes that have just returned take their leaderships back.
const calm = 3 * time.Second

// TimeFailover makes one node fail while nothing else is wrong, and records for how long the others
// cannot write. The node stays away for longer than a failover may take, and than a schema lease
// lasts, so its return cannot be what ends the wait. It needs simulated machines.
func (o *Operator) TimeFailover(ctx context.Context) {
	n := o.nemesis
	random := rand.New(rand.NewPCG(o.clients.Seed, uint64(n.Recorder.Now())))
	present := slices.DeleteFunc(slices.Clone(n.Nodes), (*nemesis.Node).Absent)
	ctx, cancel := context.WithTimeout(ctx, o.clients.WaitTimeout)
	defer cancel()
	for _, node := range present {
		nemesis.Await(ctx, node.Ready)
	}
	nemesis.Sleep(ctx, calm)

	roles := []string{nemesis.ShardLeader, nemesis.Timekeeper, nemesis.Owner, nemesis.EtcdLeader}
	role, how := roles[random.IntN(len(roles))], nemesis.Failures[random.IntN(len(nemesis.Failures))]
	victim := n.Holder(ctx, role, random)
	if victim == nil {
		n.Recorder.Incident("failover", "a healthy cluster has no %s", role)
		return
	}
	var others []int
	for _, node := range present {
		if node != victim {
			others = append(others, node.ID)
		}
	}
	fault := &history.Fault{Kind: history.Failover, Detail: how + " " + role, Nodes: []int{victim.ID}}
	heal := func() {}
	outage, err := o.clients.LongestOutage(ctx, others, func() {
		heal, fault.Call = n.Fail(victim, how), n.Recorder.Now()
		nemesis.Sleep(ctx, max(n.Recorder.History().Bounds.Failover, n.Lease)+time.Second)
	})
	fault.Outage, fault.Return = outage, n.Recorder.Now()
	heal()
	if err != nil {
		n.Recorder.Incident("failover", "it could not be timed: %v", err)
		return
	}
	n.Recorder.Add(fault)
}
