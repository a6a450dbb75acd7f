package replica_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/replica"
	"ledgerline/internal/kv/replica/replicatest"
	"ledgerline/internal/storage/store"
)

const smallLog = 128 << 10

// The log must be truncated only behind what the store has flushed.
func TestASingleNodeSurvivesCrashes(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 1, Shards: 2, MaxLogBytes: smallLog})
	for range 5 {
		h.write(1, 1, 8)
		h.write(0, 400, 1000)
		h.Await("the log to shrink", func() bool { return h.logBytes(1) < 2*smallLog })
		h.Stop(1)
		h.Start(1)
	}
	h.settle()
}

func TestLeadershipFailsOverAndReturns(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 3, Shards: 3})
	h.settle()
	h.Stop(1)
	h.write(0, 10, 8)
	h.Start(1)
	h.settle()
}

func TestAWriteWaitsForAMajorityOfDisks(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 3, Shards: 1, NoFalseSuspicion: true})
	h.settle()
	h.Node(1).Syncs.Lock()
	defer h.Node(1).Syncs.Unlock()
	h.Node(2).Syncs.Lock()
	release := sync.OnceFunc(h.Node(2).Syncs.Unlock)
	defer release()
	done, err := h.propose(0, 8)
	if err != nil {
		t.Fatal(err)
	}
	// This outlasts an election timeout: heartbeats must not wait for disks.
	select {
	case applied := <-done:
		t.Fatalf("with one disk of three, the write ended; applied = %t", applied)
	case <-time.After(2500 * time.Millisecond):
	}
	// The leader's own disk need not be among them.
	release()
	if !<-done {
		t.Fatal("the leader was deposed")
	}
}

// A deposed leader must not pass a proposal on: it would land below reads that
// its successor has served.
func TestTrapDeposedLeaderDoesNotForward(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 3, Shards: 1})
	h.settle()
	old := h.ledger(1, 0)
	old.stall.Lock() // so that it does not hear that it follows
	unstall := sync.OnceFunc(old.stall.Unlock)
	defer unstall()
	if _, err := old.propose(8); err != nil {
		t.Fatal(err)
	}
	h.Move(0, 2, 1, 3)
	h.awaitLeader(0, 2)
	if _, err := old.propose(8); !errors.Is(err, replica.ErrNotLeader) {
		t.Fatalf("got %v, want ErrNotLeader", err)
	}
	unstall()
	h.Move(0, 1, 2, 3)
	h.settle()
	if err := h.Group(1, 0).Propose(2, []byte("of an old term")); !errors.Is(err, replica.ErrNotLeader) {
		t.Fatalf("got %v, want ErrNotLeader", err)
	}
}

// This test keeps a core busy, and so runs alone.
func TestABacklogIsReportedUntilItIsApplied(t *testing.T) {
	h := startHarness(t, replicatest.Options{Nodes: 1, Shards: 1})
	h.settle()
	l := h.ledger(1, 0)
	l.stall.Lock()
	var err error
	for sent := 0; err == nil && sent < 20; sent++ {
		_, err = l.propose(8 << 20)
	}
	backlogged := h.Group(1, 0).Backlogged()
	l.stall.Unlock()
	if err != nil || !backlogged {
		t.Fatalf("after 160 MB: error %v, backlogged %v", err, backlogged)
	}
	h.converge(0)
	h.Await("the backlog's end", func() bool { return !h.Group(1, 0).Backlogged() })
}

func TestAnUnfitNodeTransfersLeadership(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 3, Shards: 1})
	h.settle()
	h.Node(2).Unfit.Store(true)
	h.Node(1).Unfit.Store(true)
	h.awaitLeader(0, 3)
	h.converge(0)
	h.Node(1).Unfit.Store(false)
	h.settle()
}

func TestResigningTransfersLeadership(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 3, Shards: 1})
	h.settle()
	h.Await("another leader", func() bool {
		h.Node(1).Host.Resign(time.Now().Add(4 * time.Second))
		return h.Group(2, 0).Leader() > 1
	})
	h.converge(0)
}

func TestNodesThatAllStopDoNotWaitForEachOther(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 3, Shards: 3})
	h.settle()
	deadline := time.Now().Add(time.Minute)
	var nodes sync.WaitGroup
	for id := base.NodeID(1); id <= 3; id++ {
		h.Node(id).Unfit.Store(true)
		nodes.Go(func() { h.Node(id).Host.Resign(deadline) })
	}
	nodes.Wait()
	if time.Until(deadline) < 30*time.Second {
		t.Error("they waited")
	}
}

func (h *harness) logBytes(node base.NodeID) (total int64) {
	n := h.Node(node)
	dir := n.FS.PathJoin(n.Dir, "raft", "log")
	names, err := n.FS.List(dir)
	if err != nil {
		h.t.Fatal(err)
	}
	for _, name := range names {
		if info, err := n.FS.Stat(n.FS.PathJoin(dir, name)); err == nil { // else it was just deleted
			total += info.Size()
		}
	}
	return total
}

// logWritten returns about how much a node has ever written to its log. A
// segment is named for its position.
func (h *harness) logWritten(node base.NodeID) (position int) {
	n := h.Node(node)
	names, err := n.FS.List(n.FS.PathJoin(n.Dir, "raft", "log"))
	if err == nil {
		_, err = fmt.Sscanf(slices.Max(names), "%x", &position)
	}
	if err != nil {
		h.t.Fatal(err)
	}
	return position
}

// Each of many shards keeps a little of the log for a follower that is away.
// Copying all that forward would fill the log again, and so on for ever.
func TestAnIdleLogIsNotRewrittenForAnAbsentFollower(t *testing.T) {
	const commandBytes = smallLog / 20
	h := newHarness(t, replicatest.Options{Nodes: 3, Shards: 60, MaxLogBytes: smallLog})
	for shard := range base.ShardID(h.ShardIDs()) {
		h.Leader(shard)
	}
	for _, node := range []base.NodeID{1, 2} { // or it would wait for node 3 for ever
		h.Await("recovery", h.Node(node).Host.Recovered)
	}
	h.Shutdown(3)
	for shard := range base.ShardID(h.ShardIDs()) {
		h.write(shard, 1, commandBytes)
	}
	before := h.logWritten(1) + h.logWritten(2)
	time.Sleep(6 * time.Second) // a log that is over its bound is tried again within five
	// Each node may copy an entry once, if it had not applied it by the first try.
	if grown := h.logWritten(1) + h.logWritten(2) - before; grown > 2*h.ShardIDs()*commandBytes {
		t.Errorf("with no writes, the logs grew by %d bytes", grown)
	}
}

func TestABlockedReplicaDoesNotHoldTheLog(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 3, Shards: 2, MaxLogBytes: smallLog})
	h.settle()
	blocked := h.ledger(3, 0)
	blocked.stall.Lock()
	unblock := sync.OnceFunc(blocked.stall.Unlock)
	defer unblock()
	h.write(0, 20, 4000)
	h.write(1, 600, 4000)
	h.Await("the log to shrink", func() bool { return h.logBytes(3) < 10*smallLog })
	unblock()
	h.Stop(3)
	h.Start(3)
	h.settle()
}

// leaveBehind writes to shard 0 until the log no longer has what node 3 lacks.
// That node ends up isolated, with some of the shard in its memtable.
func (h *harness) leaveBehind() {
	h.write(0, 3, 8)
	h.converge(0)
	h.Shutdown(3)
	h.write(0, 600, 4000)
	h.Await("the log to shrink", func() bool { return h.logBytes(1) < 4*smallLog })
	h.Isolate(3)
	h.Start(3)
	h.Await("a replay", func() bool { return h.ledger(3, 0) != nil && h.ledger(3, 0).count.Load() > 0 })
}

func TestTheLogIsTruncatedAndAStragglerGetsASnapshot(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 3, Shards: 2, MaxLogBytes: smallLog})
	h.settle()
	h.leaveBehind()
	before := h.ledger(3, 0)
	stop := h.writeMeanwhile(100, time.Millisecond)
	h.Heal(3)
	h.converge(0)
	stop()
	if h.ledger(3, 0) == before {
		t.Fatal("no snapshot was installed")
	}
}

// With no write-ahead log, Pebble would lose an ingest that overlaps the
// memtable in a crash, after the Raft log had been reset to rely on it.
func TestTrapSnapshotOverMemtableSurvivesACrash(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 3, Shards: 1, MaxLogBytes: smallLog})
	h.settle()
	h.leaveBehind()
	// A new machine is the first to learn that the ingest has returned.
	disks := make(chan replicatest.Disk, 1)
	h.opened.Store(new(sync.OnceFunc(func() { disks <- h.CopyDisk(3) })))
	h.Heal(3)
	disk := <-disks
	h.Shutdown(1)
	h.Shutdown(2)
	h.Stop(3)
	h.Restore(3, disk)
	h.Remove(1) // so that it starts with nobody to help it
	h.Remove(2)
	h.Start(3)
	h.Await("the snapshot's data", func() bool { return h.ledger(3, 0) != nil && h.ledger(3, 0).count.Load() > 600 })
}

func (h *harness) awaitMembership(shard base.ShardID, nodes int) {
	h.t.Helper()
	wanted := slices.Sorted(slices.Values(h.Replicas(shard)))
	for node := range base.NodeID(nodes) {
		h.Await(fmt.Sprintf("node %d to take its part in shard %d on %v", node+1, shard, wanted), func() bool {
			g := h.Group(node+1, shard)
			if !slices.Contains(wanted, node+1) {
				return g == nil
			}
			return g != nil && slices.Equal(slices.Sorted(slices.Values(g.Voters())), wanted) && len(g.Members()) == len(wanted)
		})
	}
}

func TestMembershipFollowsThePlacement(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 5, Shards: 1})
	defer h.writeMeanwhile(100, 5*time.Millisecond)()
	for _, nodes := range [][]base.NodeID{{4}, {5, 1, 4}} {
		h.Move(0, nodes...)
		h.awaitMembership(0, 5)
		h.settle()
	}
	if empty, err := h.Node(2).Store.IsEmpty(store.ShardSpan(0)); err != nil || !empty {
		t.Fatalf("node 2 kept its data; %v", err)
	}
}

func TestALeaderReportsCatchUpProgress(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 4, Shards: 1})
	h.settle()
	progress := func() replica.CatchUpProgress { return h.Node(h.Leader(0)).Host.CatchUpProgress(0, h.Replicas(0)) }
	h.Node(4).Unfit.Store(true) // it has the data, and is never promoted
	h.Move(0, 1, 2, 4)
	h.Await("a stall", func() bool { return progress().Stalled > time.Second })
	h.Node(4).Unfit.Store(false)
	h.Await("the move's end", func() bool { return progress() == replica.CatchUpProgress{Settled: true} })
}

// A replica that is stuck at an entry may be fetching what it needs for it from
// the one that is leaving.
func TestTrapAReplicaKeepsItsDataUntilAMajorityHasAppliedItsRemoval(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 4, Shards: 1})
	h.Move(0, 1, 2, 3, 4)
	h.awaitMembership(0, 4)
	h.settle()
	stuck := []*ledger{h.ledger(2, 0), h.ledger(4, 0)}
	for _, l := range stuck {
		l.stall.Lock()
	}
	h.write(0, 1, 8)
	h.Move(0, 1, 2, 4)
	h.Await("the removal", func() bool { return len(h.Group(1, 0).Members()) == 3 })
	time.Sleep(2500 * time.Millisecond) // it asks its peers every second
	if h.Group(3, 0) == nil {
		t.Error("it was erased when only the leader had applied its removal")
	}
	for _, l := range stuck {
		l.stall.Unlock()
	}
	h.awaitMembership(0, 4)
}

// Nodes crash, lose power, come back with old disks or none, are cut off, and
// trade shards, all under load. The ledgers check every command as they go.
func TestRandomFaults(t *testing.T) {
	for _, nodes := range []int{3, 5} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			h := newHarness(t, replicatest.Options{Nodes: nodes, Shards: 4, MaxLogBytes: smallLog})
			seed := rand.Uint64()
			t.Log("seed", seed)
			random := rand.New(rand.NewPCG(seed, 0))
			stop := sync.OnceFunc(h.writeMeanwhile(300, 4*time.Millisecond))
			defer stop()
			for end := time.Now().Add(*faultTime); time.Now().Before(end); {
				h.injectFault(random, nodes)
			}
			stop()
			for shard := range base.ShardID(h.ShardIDs()) {
				h.converge(shard)
			}
		})
	}
}

var faultTime = flag.Duration("fault-time", 5*time.Second, "how long TestRandomFaults injects faults")

func (h *harness) injectFault(random *rand.Rand, nodes int) {
	pause := func(most int) { time.Sleep(time.Duration(random.IntN(most)) * time.Millisecond) }
	order := make([]base.NodeID, nodes)
	for i, n := range random.Perm(nodes) {
		order[i] = base.NodeID(n + 1)
	}
	victim, kind := order[0], random.IntN(6)
	h.t.Log("fault", kind, "on", order)
	switch kind {
	case 0:
		crashed := order[:1+random.IntN(nodes)]
		for _, node := range crashed {
			h.Stop(node)
		}
		for _, node := range crashed {
			pause(200)
			h.Start(node)
		}
	case 1:
		h.Isolate(victim)
		pause(2500)
		h.Heal(victim)
	case 2:
		h.Move(base.ShardID(random.IntN(h.ShardIDs())), order[:3]...)
	case 3:
		h.Shutdown(victim)
		pause(1500)
		h.Start(victim)
	default:
		// No system survives the loss of two disks in three.
		for _, node := range order {
			h.Await("recovery", h.Node(node).Host.Recovered)
		}
		old := h.CopyDisk(victim)
		pause(500)
		h.Stop(victim)
		h.Restore(victim, old)
		if kind == 4 {
			h.Wipe(victim)
		}
		h.Start(victim)
	}
	pause(700)
}

// BenchmarkCommit times a write of 128 bytes to three replicas on real disks.
func BenchmarkCommit(b *testing.B) {
	for _, writers := range []int{1, 64} {
		b.Run(fmt.Sprint("writers=", writers), func(b *testing.B) {
			h := startHarness(b, replicatest.Options{Nodes: 3, Shards: 6})
			h.settle()
			b.ReportAllocs()
			b.ResetTimer()
			began := cpuTime(b)
			var all sync.WaitGroup
			for w := range writers {
				all.Go(func() { h.write(base.ShardID(w%h.ShardIDs()), b.N/writers, 128) })
			}
			all.Wait()
			b.StopTimer()
			b.ReportMetric(float64(cpuTime(b)-began)/float64(b.N), "cpu-ns/op")
		})
	}
}

func cpuTime(b *testing.B) int64 {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return usage.Utime.Nano() + usage.Stime.Nano()
}
