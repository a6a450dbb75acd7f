package operator

import (
	"context"
	"slices"
	"strings"

	"ledgerline/internal/tools/torture/history"
	"ledgerline/internal/tools/torture/nemesis"
)

// Grown is the coverage event of Grow.
const Grown = "grown"

// Grow starts those of some nodes that are absent, one by one, as docs/OPERATIONS.md says to, and has
// the nemesis copy the disks at each stage. It reports whether every shard then has its three copies.
func (o *Operator) Grow(ctx context.Context, nodes []*nemesis.Node) bool {
	n := o.nemesis
	joining, cancel := context.WithTimeout(ctx, o.clients.WaitTimeout)
	defer cancel()
	for i, node := range nodes {
		if !node.Absent() {
			continue
		}
		n.KeepStage()
		if i == 1 { // A node that is alone takes no other until its command line names one.
			first := nodes[0]
			n.Record(history.CleanStop, "", nodes[:1], func() {
				first.ShutDown()
				first.Argv[slices.Index(first.Argv, "--join")+1] = strings.TrimPrefix(node.HTTP, "http://")
				first.EnsureRunning()
			})
		}
		node.Enter()
		if !nemesis.Await(joining, node.Ready) {
			n.Recorder.Incident("fleet", "node %d never joins", node.ID)
			return false
		}
		n.KeepStage()
		o.clients.AwaitWrites(joining, writesBetween)
	}
	if !o.Settle(ctx) {
		return false
	}
	n.Recorder.Count(Grown, 1)
	return true
}
