package operator

import (
	"context"
	"math/rand/v2"
	"slices"

	"ledgerline/internal/tools/torture/history"
	"ledgerline/internal/tools/torture/nemesis"
)

const (
	// maxRestarts keeps the rolling restart of a large cluster short.
	maxRestarts = 8
	// writesBetween is how many writes follow a restart, so that any damage shows before the
	// next restart or the faults.
	writesBetween = 10
)

// RestartInTurn restarts nodes as docs/OPERATIONS.md says to, while nothing else is
// wrong. It takes those that have a role first.
func (o *Operator) RestartInTurn(ctx context.Context) {
	n, random := o.nemesis, rand.New(rand.NewPCG(o.clients.Seed, 1<<34))
	roles := []string{nemesis.EtcdLeader, nemesis.Timekeeper, nemesis.Owner, nemesis.HotLeader}
	waiting := slices.DeleteFunc(slices.Clone(n.Nodes), (*nemesis.Node).Absent)
	for left := min(len(waiting), maxRestarts); left > 0; left-- {
		i := slices.Index(waiting, n.Holder(ctx, roles[len(waiting)%len(roles)], random))
		if i < 0 {
			i = random.IntN(len(waiting))
		}
		node, back := waiting[i], false
		waiting = slices.Delete(waiting, i, i+1)
		n.Record(history.Restart, "", []*nemesis.Node{node}, func() {
			ctx, cancel := context.WithTimeout(ctx, o.clients.WaitTimeout)
			defer cancel()
			o.clients.HoldRows(ctx, node.ID, func() {
				node.ShutDown()
				n.Record(history.CleanStop, "", []*nemesis.Node{node}, node.EnsureRunning)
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
