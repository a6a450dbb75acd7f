package torture

import (
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"ledgerline/internal/tools/scrape"
	"ledgerline/internal/tools/torture/client"
	"ledgerline/internal/tools/torture/history"
	"ledgerline/internal/tools/torture/nemesis"
)

// A scenario is a set of faults aimed at one safeguard, on three nodes. It holds the window of
// a race open until a given amount of traffic has gone through it, so a slow machine makes it
// longer but no less effective. It checks nothing itself: if a switch cannot be set, the
// checker finds no violation, and the test reports that.
type scenario = func(context.Context, *nemesis.Nemesis, *client.Clients)

// lagBehind keeps one node on the version in which new indexes are delete-only,
// while the others add entries to them.
func lagBehind(ctx context.Context, n *nemesis.Nemesis, clients *client.Clients) {
	straggler := n.Nodes[0]
	clients.Build(ctx, func(begin, _ func()) {
		before := leasedVersion(ctx, straggler)
		release := n.Hold("change.up.delete-only")
		begin()
		nemesis.Await(ctx, func() bool { return leasedVersion(ctx, straggler) > before })
		clients.AwaitWrites(ctx, 10)
		_ = straggler.On("lease.never-adopt")
		defer straggler.Off("lease.never-adopt")
		release()
		awaitVersionGap(ctx, n.Nodes[1], straggler, 1)
		clients.AwaitWritesThrough(ctx, straggler.ID, 60)
	})
}

// skipVersions keeps one node on its version while indexes are built. It sets its safeguard's
// switch by itself, and late: without the wait for old leases, the tables cannot even be
// loaded.
func skipVersions(ctx context.Context, n *nemesis.Nemesis, clients *client.Clients) {
	straggler := n.Nodes[0]
	clients.Build(ctx, func(begin, _ func()) {
		for _, node := range n.Nodes {
			if !*keepSafeguards {
				_ = node.On("lease.no-grant-guard")
			}
		}
		_ = straggler.On("lease.never-adopt")
		defer straggler.Off("lease.never-adopt")
		begin()
		unlessRefused(ctx, func(ctx context.Context) { awaitVersionGap(ctx, n.Nodes[1], straggler, 2) })
		clients.AwaitReads(ctx, 100) // for the nodes to be listed meanwhile
	})
}

// commitWithoutLease holds a node's commits until its lease has ended, while no
// index change raises a fence against them.
func commitWithoutLease(ctx context.Context, n *nemesis.Nemesis, clients *client.Clients) {
	clients.Build(ctx, func(_, _ func()) {
		for range 2 {
			node := bystander(ctx, n)
			answered := holdCommits(ctx, clients, node)
			if node.On(history.CutEtcd) == nil {
				n.Record(history.CutEtcd, "", []*nemesis.Node{node}, func() {
					nemesis.Sleep(ctx, n.Lease+time.Second/4)
					clients.AwaitReads(ctx, 20) // Their snapshots date the end of the lease.
					node.Disarm("table.commit")
					unlessRefused(ctx, func(ctx context.Context) { nemesis.Await(ctx, answered) })
				})
			}
			node.Disarm("table.commit")
			node.Off(history.CutEtcd)
		}
	})
}

// commitLate holds a node's commits until indexes have been built that they know
// nothing of.
func commitLate(ctx context.Context, n *nemesis.Nemesis, clients *client.Clients) {
	for _, node := range n.Nodes[:2] {
		clients.Build(ctx, func(begin, await func()) {
			answered := holdCommits(ctx, clients, node)
			begin()
			await()
			node.Disarm("table.commit")
			nemesis.Await(ctx, answered)
		})
	}
}

// loadLate lets rows change between a build's scan and the writing of its files.
func loadLate(ctx context.Context, n *nemesis.Nemesis, clients *client.Clients) {
	holdBuild(ctx, n, clients, "backfill.load", func() { clients.AwaitWrites(ctx, 40) })
}

// ingestLate lets rows change before a build's files are ingested, and then waits
// until the tombstones of those changes could have been collected.
func ingestLate(ctx context.Context, n *nemesis.Nemesis, clients *client.Clients) {
	// The GC safe point advances four times in a retention period, so these span two.
	const collections = 8
	holdBuild(ctx, n, clients, "backfill.ingest", func() {
		clients.AwaitWrites(ctx, 20)
		collected := func() int {
			point, _ := n.Nodes[0].Point("shard.collected")
			return point.Hits
		}
		goal := collected() + collections*shards
		unlessRefused(ctx, func(ctx context.Context) { nemesis.Await(ctx, func() bool { return collected() >= goal }) })
	})
}

// widenClock makes one node unsure of the time, so that its timestamps run ahead.
func widenClock(ctx context.Context, n *nemesis.Nemesis, clients *client.Clients) {
	unsure := n.Nodes[0]
	_ = unsure.On("clock.very-wide")
	defer unsure.Off("clock.very-wide")
	clients.AwaitWritesThrough(ctx, unsure.ID, 15)
}

// deposeLeader cuts a node off until others lead its shards and have written to
// them. It comes back to reads, with its replicas as they were.
func deposeLeader(ctx context.Context, n *nemesis.Nemesis, clients *client.Clients) {
	clients.AwaitWrites(ctx, 20)
	var leader *nemesis.Node
	random := rand.New(rand.NewPCG(clients.Seed, 0))
	if !nemesis.Await(ctx, func() bool { leader = n.Holder(ctx, nemesis.ShardLeader, random); return leader != nil }) {
		return
	}
	readmit := isolate(n, leader)
	_ = leader.On("replica.frozen")
	defer leader.Off("replica.frozen")
	clients.AwaitWrites(ctx, 30)
	readmit()
	nemesis.Await(ctx, leader.Serving)
	for range 2 {
		clients.ReadThrough(leader.ID)
	}
}

// cutPower kills all nodes; their disks are volatile.
func cutPower(ctx context.Context, n *nemesis.Nemesis, clients *client.Clients) {
	clients.AwaitWrites(ctx, 50)
	n.KillAll()
	for _, node := range n.Nodes {
		node.EnsureRunning()
	}
	clients.AwaitReads(ctx, 50)
}

// raceOnSlowDisks makes writes of one unique value overlap.
func raceOnSlowDisks(ctx context.Context, n *nemesis.Nemesis, clients *client.Clients) {
	for _, node := range n.Nodes {
		_ = node.On("disk.slow")
		defer node.Off("disk.slow")
	}
	for range 15 { // about half of them overlap
		clients.RaceForUniqueValue(ctx)
	}
}

// voteWithOldDisk lets two nodes acknowledge writes, and then offers the third a
// majority with one that has forgotten them.
func voteWithOldDisk(ctx context.Context, n *nemesis.Nemesis, clients *client.Clients) {
	clients.AwaitWrites(ctx, 10)
	absent := bystander(ctx, n)
	others := slices.DeleteFunc(slices.Clone(n.Nodes), func(node *nemesis.Node) bool { return node == absent })
	upToDate, forgetful := others[0], others[1]
	copied := filepath.Join(n.Scratch, "copy")
	defer os.RemoveAll(copied)
	readmit := isolate(n, absent)
	if forgetful.CopyDisk(copied) != nil {
		readmit()
		return
	}
	clients.AwaitWrites(ctx, 30)

	defer isolate(n, upToDate)()
	forgetful.Crash()
	_ = forgetful.RestoreDisk(copied)
	forgetful.EnsureRunning()
	readmit()
	unlessRefused(ctx, func(ctx context.Context) {
		clients.AwaitWritesThrough(ctx, forgetful.ID, 1)
		clients.AwaitReads(ctx, 50)
	})
}

// unlessRefused waits for something that the safeguard forbids. With the
// safeguard on, it gives that a good while to happen all the same.
func unlessRefused(ctx context.Context, await func(context.Context)) {
	timeout := 30 * time.Second
	if *keepSafeguards {
		timeout = 10 * time.Second
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	await(ctx)
}

// holdBuild holds builds at a point, over tables that have rows in them.
func holdBuild(ctx context.Context, n *nemesis.Nemesis, clients *client.Clients, point string, meanwhile func()) {
	clients.Build(ctx, func(begin, _ func()) {
		clients.AwaitWrites(ctx, 30)
		defer n.Hold(point)()
		begin()
		n.AwaitHeld(ctx, point)
		meanwhile()
	})
}

// holdCommits holds a good many writes in one node, between the check of their
// lease and their commit. The ordinary writers would not do: they are few, and
// their rows are so busy that a late commit mostly fails on a conflict.
func holdCommits(ctx context.Context, clients *client.Clients, node *nemesis.Node) (answered func() bool) {
	const writes = 10
	clients.AwaitWritesThrough(ctx, node.ID, 10)
	_ = node.Arm("table.commit", "hold")
	answered = clients.WriteThrough(ctx, node.ID, writes)
	// Some may wait for a lock, or be refused, and so never arrive.
	for range writes {
		if point, _ := node.Point("table.commit"); point.Held < writes {
			clients.AwaitReads(ctx, 20)
		}
	}
	return answered
}

// isolate cuts a node off from its peers, and from etcd, so that it cannot remain their timekeeper.
func isolate(n *nemesis.Nemesis, node *nemesis.Node) (readmit func()) {
	cuts := n.Cuts([]*nemesis.Node{node}, "cut-to", "cut-from", history.CutEtcd)
	_ = node.On(cuts...)
	return func() { node.Off(cuts...) }
}

// bystander returns a node that is neither the timekeeper nor the owner of the jobs.
func bystander(ctx context.Context, n *nemesis.Nemesis) *nemesis.Node {
	busy := []*nemesis.Node{n.Holder(ctx, nemesis.Timekeeper, nil), n.Holder(ctx, nemesis.Owner, nil)}
	return n.Nodes[slices.IndexFunc(n.Nodes, func(node *nemesis.Node) bool { return !slices.Contains(busy, node) })]
}

// awaitVersionGap waits until one node is so many schema versions ahead of another.
func awaitVersionGap(ctx context.Context, ahead, behind *nemesis.Node, versions float64) {
	nemesis.Await(ctx, func() bool { return leasedVersion(ctx, ahead) >= leasedVersion(ctx, behind)+versions })
}

func leasedVersion(ctx context.Context, node *nemesis.Node) float64 {
	metrics, _ := scrape.Metrics(ctx, node.HTTP)
	return metrics["ledgerline_lease_version"]
}

// letWritesWait needs no fault. Any other commit or scan on a waiter's shard hides the race, so it takes many waits.
func letWritesWait(ctx context.Context, _ *nemesis.Nemesis, clients *client.Clients) {
	clients.Build(ctx, func(_, _ func()) { clients.AwaitWaits(ctx, 100) })
}
