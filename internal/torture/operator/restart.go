package operator

import (
	"context"
	"math/rand/v2"
	"slices"

	"ledgerline/internal/torture/history"
	"ledgerline/internal/torture/nemesis"
)

const (
	// mostRestarts keeps a large cluster's turn short.
	mostRestarts = 8
	// writesBetween let what a restart has broken show before the next, or the faults.
	writesBetween = 10
)

// RestartInTurn restarts nodes as docs/OPERATIONS.md says to, while nothing else is
// wrong. It takes those that have a role first.
func (o *Operator) RestartInTurn(ctx context.Context) {
	n, random := o.nemesis, rand.New(rand.NewPCG(o.clients.Seed, 1<<34))
	roles := []string{nemesis.EtcdLeader, nemesis.Timekeeper, nemesis.Owner, nemesis.HotLeader}
	waiting := slices.DeleteFunc(slices.Clone(n.Nodes), (*nemesis.Node).Absent)
	for left := min(len(waiting), mostRestarts); left > 0; left-- {
		i := slices.Index(waiting, n.Holder(ctx, roles[len(waiting)%len(roles)], random))
		if i < 0 {
			i = random.IntN(len(waiting))
		}
		node, back := waiting[i], false
		waiting = slices.Delete(waiting, i, i+1)
		n.Record(history.Restart, "", []*nemesis.Node{node}, func() {
			ctx, cancel := context.WithTimeout(ctx, o.clients.Patience)
			defer cancel()
			o.clients.HoldRows(ctx, node.ID, func() {
				node.ShutDown()
				n.Record(history.CleanStop, "", []*nemesis.Node{node}, node.Revive)
				back = nemesis.Await(ctx, node.Ready)
			})
			if left == 1 || random.IntN(2) == 0 {
				o.clients.AwaitWrites(ctx, writesBetween)
			}
		})
		if !back {
			n.Recorder.Incident("restart", "node %d is never ready again", node.ID)
			return
		}
		n.Recorder.Count(Restarted, 1)
	}
}
