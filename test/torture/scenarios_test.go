package torture

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"ledgerline/internal/torture/client"
	"ledgerline/internal/torture/history"
	"ledgerline/internal/torture/nemesis"
)

// A scenario is faults that are aimed at one safeguard, on three nodes. A switch
// that cannot be thrown only makes it miss, which the test reports.
type scenario = func(context.Context, *nemesis.Nemesis, *client.Clients)

// lagBehind keeps one node on an old schema version, at one step after another.
func lagBehind(ctx context.Context, n *nemesis.Nemesis, clients *client.Clients) {
	for range 20 {
		_ = n.Nodes[0].On("lease.never-adopt")
		clients.AwaitWrites(ctx, 10)
		n.Nodes[0].Off("lease.never-adopt")
		clients.AwaitWrites(ctx, 1)
	}
}

// skipVersions throws its safeguard's switch by itself, and late: without the
// wait for old leases, the tables cannot even be loaded.
func skipVersions(ctx context.Context, n *nemesis.Nemesis, clients *client.Clients) {
	for _, node := range n.Nodes {
		if !*keepSafeguards {
			_ = node.On("lease.no-grant-guard")
		}
	}
	lagBehind(ctx, n, clients)
}

// commitWithoutLease holds a node's commits until its lease has ended, while no
// index change raises a fence against them.
func commitWithoutLease(ctx context.Context, n *nemesis.Nemesis, clients *client.Clients) {
	n.Stall(ctx, "change.queued", clients.Patience, func() bool {
		for _, node := range n.Nodes[:2] {
			clients.AwaitWrites(ctx, 20)
			_ = node.Arm("table.commit", "hold")
			nemesis.Sleep(ctx, time.Second/2)
			if node.On(history.CutEtcd) == nil {
				n.Record(history.CutEtcd, "", []*nemesis.Node{node}, func() {
					nemesis.Sleep(ctx, n.Lease+time.Second/2)
					node.Disarm("table.commit")
					nemesis.Sleep(ctx, time.Second/2)
				})
			}
			node.Off(history.CutEtcd)
		}
		return true
	})
}

// commitLate holds a node's commits until its lease has ended, and indexes have
// been built that they know nothing of.
func commitLate(ctx context.Context, n *nemesis.Nemesis, _ *client.Clients) {
	for _, node := range n.Nodes {
		_ = node.Arm("table.commit", "hold")
		nemesis.Sleep(ctx, n.Lease+2*time.Second)
		node.Disarm("table.commit")
		nemesis.Sleep(ctx, time.Second)
	}
}

// ingestLate lets rows change between a build's scan and its ingestion, and then
// waits, so that the tombstones of those changes can be collected.
func ingestLate(wait time.Duration) scenario {
	return func(ctx context.Context, n *nemesis.Nemesis, clients *client.Clients) {
		for range 2 {
			n.Stall(ctx, "backfill.ingest", clients.Patience, func() bool {
				return clients.AwaitWrites(ctx, 50) && nemesis.Sleep(ctx, wait)
			})
			nemesis.Sleep(ctx, time.Second)
		}
	}
}

// widenClock makes one node unsure of the time, so that its timestamps run ahead.
func widenClock(ctx context.Context, n *nemesis.Nemesis, clients *client.Clients) {
	_ = n.Nodes[0].On("clock.wide")
	defer n.Nodes[0].Off("clock.wide")
	clients.AwaitWrites(ctx, 100)
}

// deposeLeader pauses a node until others lead its shards, but for less than its
// schema lease. It wakes to reads, and hears nothing from its peers.
func deposeLeader(ctx context.Context, n *nemesis.Nemesis, clients *client.Clients) {
	for _, node := range n.Nodes {
		clients.AwaitWrites(ctx, 20)
		cuts := n.Cuts([]*nemesis.Node{node}, "cut-to", "cut-from")
		_ = node.On(cuts...)
		node.Suspend()
		nemesis.Sleep(ctx, 4*time.Second)
		node.Resume()
		nemesis.Sleep(ctx, time.Second/2)
		node.Off(cuts...)
	}
}

// cutPower kills all nodes; their disks are volatile.
func cutPower(ctx context.Context, n *nemesis.Nemesis, clients *client.Clients) {
	clients.AwaitWrites(ctx, 50)
	n.KillAll()
	for _, node := range n.Nodes {
		node.Revive()
	}
}

// slowDisks makes commits overlap.
func slowDisks(ctx context.Context, n *nemesis.Nemesis, clients *client.Clients) {
	for _, node := range n.Nodes {
		_ = node.On("disk.slow")
		defer node.Off("disk.slow")
	}
	clients.AwaitWrites(ctx, 60)
}

// voteWithOldDisk lets two nodes acknowledge writes, and then offers the third a
// majority with one that has forgotten them.
func voteWithOldDisk(ctx context.Context, n *nemesis.Nemesis, clients *client.Clients) {
	keeper, forgetful, absent := n.Nodes[0], n.Nodes[1], n.Nodes[2]
	copied := filepath.Join(n.Scratch, "copy")
	defer os.RemoveAll(copied)
	clients.AwaitWrites(ctx, 10)
	absentCuts := n.Cuts([]*nemesis.Node{absent}, "cut-to", "cut-from")
	_ = absent.On(absentCuts...)
	if forgetful.CopyDisk(copied) != nil {
		return
	}
	clients.AwaitWrites(ctx, 30)

	// These cuts spare etcd, which goes on granting leases.
	keeperCuts := n.Cuts([]*nemesis.Node{keeper}, "cut-to", "cut-from")
	_ = keeper.On(keeperCuts...)
	defer keeper.Off(keeperCuts...)
	forgetful.Crash()
	_ = forgetful.RestoreDisk(copied)
	forgetful.Revive()
	absent.Off(absentCuts...)
	nemesis.Sleep(ctx, 6*time.Second)
}
