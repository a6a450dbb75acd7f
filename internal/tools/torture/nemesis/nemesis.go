// Package nemesis injects faults into a local cluster: into its processes by signals, into its
// disks directly, and into the network, clocks and code through the fault switches and points
// of package fault.
//
// It stays within the fault model of docs/GUARANTEES.md, so whatever it does, a
// wrong answer is the database's fault:
//
//   - A node suffers one fault at a time, but several nodes may at once.
//   - Only one node loses data that it had synced, until it has been removed and
//     its replicas are rebuilt.
//   - Every fault ends, and every node comes back unless it is removed.
package nemesis

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"ledgerline/internal/tools/supervisor"
	"ledgerline/internal/tools/torture/history"
)

const (
	// After a burst of faults the cluster gets a moment to recover. Otherwise a run would
	// mostly test that a dead cluster gives no answers.
	faultsPerBurst  = 6
	maxRecoveryWait = 4 * time.Second
	longestStartGap = 1500 * time.Millisecond // between two nodes that start in turn
	victimsPerFault = 3                       // times faultsAtOnce, bounds the nodes that have a fault at the same time
	pollGap         = 20 * time.Millisecond

	// From this many nodes on, most nodes have no role, and a cluster counts as a fleet.
	smallestFleet = 10
	// For every nodesPerFault nodes, one more fault begins at each step of the schedule.
	nodesPerFault = 50
)

// Config describes a Nemesis.
type Config struct {
	Cluster    *supervisor.Cluster
	Recorder   *history.Recorder
	Lease      time.Duration
	Scratch    string // a directory for copies of disks
	Spares     int    // so many of the last nodes have not been started, and may join
	Latecomers int    // so many before those have not been started either, and the cluster grows by them before the faults
	Traffic    Traffic
	MeanGap    time.Duration // between the beginnings of the faults that it draws; zero for the default
	LongOneIn  int           // if set, one in so many of those faults is a long one
	Bursts     bool          // it draws one fault of each given kind at a time, all overlapping, and then a pause
	Backups    bool          // it copies every disk before the first fault, and an old disk may be that copy
	Splits     bool          // shards are split meanwhile, so it aims half of the faults that strike at a point at those of a split
	Machines   Machines      // nil unless the cluster is simulated
}

// A Nemesis is in charge of a running cluster's processes.
type Nemesis struct {
	Config
	Nodes    []*Node
	HasHooks bool // the nodes were built with -tags faults

	// kill-all does not acquire its victims, so this lock keeps it from running during a
	// Reserve. It is taken before mutex.
	killAllMutex sync.Mutex

	mutex        sync.Mutex
	victims      map[*Node]bool
	dataLossNode *Node // the one that may lose synced data
}

// New takes charge of a cluster that serves SQL.
func New(config Config) *Nemesis {
	n := &Nemesis{Config: config, victims: map[*Node]bool{}}
	for i, node := range config.Cluster.Nodes {
		spare := i >= len(config.Cluster.Nodes)-config.Spares-config.Latecomers
		n.Nodes = append(n.Nodes, &Node{Node: node, recorder: config.Recorder, exitExpected: spare, absent: spare})
	}
	if config.Latecomers > 0 { // Only a founder has disks from before the cluster could lose a node.
		n.dataLossNode = n.Nodes[0]
	}
	_, err := n.Nodes[0].Point("table.commit")
	n.HasHooks = err == nil
	return n
}

func (n *Nemesis) isFleet() bool { return n.Spares > 0 || len(n.Nodes) >= smallestFleet }

// faultsAtOnce returns how many faults begin together.
func (n *Nemesis) faultsAtOnce() int { return 1 + len(n.Nodes)/nodesPerFault }

// Run follows a schedule until ctx ends, and returns once all faults are healed.
func (n *Nemesis) Run(ctx context.Context, schedule []ScheduledFault) {
	var active sync.WaitGroup
	defer active.Wait()
	if n.Backups {
		n.backUp()
	}
	round, endRound := context.WithCancel(ctx)
	for i, scheduled := range schedule {
		if !Sleep(ctx, scheduled.After) {
			break
		}
		a := n.newInjection(scheduled)
		if scheduled.Kind == killAll {
			a.killAll(ctx, func() { endRound(); active.Wait() })
			round, endRound = context.WithCancel(ctx)
		} else {
			round, acquired := round, make(chan struct{})
			active.Go(func() {
				victims := a.acquireVictims(round)
				close(acquired)
				if victims != nil {
					defer n.release(victims)
					a.apply(round, victims)
				}
			})
			// Faults that begin together look for their targets concurrently. Only the last is
			// waited for.
			if (i+1)%n.faultsAtOnce() == 0 {
				<-acquired
			}
		}
		if (i+1)%(faultsPerBurst*n.faultsAtOnce()) == 0 {
			n.awaitServing(ctx)
		}
	}
	<-ctx.Done()
	endRound()
}

// acquireVictims waits until the fault's victims are free of other faults, and takes them.
// It takes none if the fault would have to wait for a node to return.
func (a *injection) acquireVictims(ctx context.Context) []*Node {
	order := a.random.Perm(len(a.Nodes))
	if a.anyGroup { // half of the time a minority, without which the rest goes on
		a.extraVictims = a.random.IntN(pick(a.random, []int{len(a.Nodes), max(1, (len(a.Nodes)-1)/2)}))
	}
	targeted := a.Holder(ctx, a.Target, a.random)
	if targeted != nil {
		order = slices.Insert(order, 0, slices.Index(a.Nodes, targeted))
	}
	for ctx.Err() == nil && !(a.losesData && a.dataLossNodeIsAbsent()) {
		if victims := a.take(order, a.kind); victims != nil {
			if victims[0] == targeted && a.isFleet() {
				a.Recorder.Count("hit-"+a.Target, 1)
			}
			return victims
		}
		Sleep(ctx, pollGap)
	}
	return nil
}

func (n *Nemesis) take(order []int, k kind) (victims []*Node) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, i := range order {
		node := n.Nodes[i]
		spared := node.Absent() || k.losesData && n.dataLossNode != nil && n.dataLossNode != node
		if !spared && !n.victims[node] && !slices.Contains(victims, node) && len(victims) <= k.extraVictims {
			victims = append(victims, node)
		}
	}
	if len(victims) == 0 || !k.anyGroup && len(n.victims)+len(victims) > victimsPerFault*n.faultsAtOnce() {
		return nil
	}
	for _, node := range victims {
		n.victims[node] = true
	}
	if k.losesData {
		n.dataLossNode = victims[0]
	}
	return victims
}

func (n *Nemesis) release(victims []*Node) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, node := range victims {
		delete(n.victims, node)
	}
}

func (n *Nemesis) dataLossNodeIsAbsent() bool {
	dataLossNode := n.DataLossNode()
	return dataLossNode != nil && dataLossNode.Absent()
}

// DataLossNode returns the only node that may lose synced data, or nil if any may.
func (n *Nemesis) DataLossNode() *Node {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.dataLossNode
}

// Replaced records that a node has no replica and is no etcd member any more, and never will
// be again. So another node may now lose data.
func (n *Nemesis) Replaced(node *Node) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.dataLossNode == node {
		n.dataLossNode = nil
	}
}

// Reserve waits until a node is free of faults, and keeps them away while act runs.
// It reports whether it got the node before ctx ended.
func (n *Nemesis) Reserve(ctx context.Context, node *Node, losesData bool, act func()) bool {
	if !Await(ctx, func() bool { return n.take([]int{node.ID - 1}, kind{losesData: losesData}) != nil }) {
		return false
	}
	defer n.release([]*Node{node})
	n.killAllMutex.Lock()
	defer n.killAllMutex.Unlock()
	act()
	return true
}

// awaitServing waits a little for every node to serve.
func (n *Nemesis) awaitServing(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, maxRecoveryWait)
	defer cancel()
	Await(ctx, func() bool {
		return !slices.ContainsFunc(n.Nodes, func(node *Node) bool { return !node.Absent() && !node.Serving() })
	})
}

// killAll kills every node while the other faults are still in force. Sometimes one of them
// comes back with a bad disk.
func (a *injection) killAll(ctx context.Context, endOthers func()) {
	defer a.awaitServing(ctx)
	a.killAllMutex.Lock()
	defer a.killAllMutex.Unlock()
	a.Record(killAll, "", a.Nodes, func() {
		a.KillAll()
		endOthers()
		Sleep(ctx, min(a.Duration, time.Second))
	})
	if badDisk, ordered := kindNamed(a.Detail); ordered {
		if dataLossNode := a.DataLossNode(); dataLossNode != nil && !dataLossNode.Absent() {
			a.kind = badDisk
			a.apply(ctx, []*Node{dataLossNode})
		}
	}
	if a.Latecomers > 0 {
		for _, i := range a.random.Perm(len(a.Nodes)) {
			Sleep(ctx, between(a.random, 0, longestStartGap))
			a.Nodes[i].EnsureRunning()
		}
	}
	for _, node := range a.Nodes {
		node.EnsureRunning()
	}
}

// KillAll kills all nodes at as nearly one moment as it can.
func (n *Nemesis) KillAll() {
	var killed sync.WaitGroup
	for _, node := range n.Nodes {
		killed.Go(node.Crash)
	}
	killed.Wait()
}

// Record notes a fault that is in force while during runs.
func (n *Nemesis) Record(kind, detail string, nodes []*Node, during func()) {
	fault := &history.Fault{Kind: kind, Detail: detail, Span: history.Span{Call: n.Recorder.Now()}}
	for _, node := range nodes {
		fault.Nodes = append(fault.Nodes, node.ID)
	}
	during()
	fault.Return = n.Recorder.Now()
	n.Recorder.Add(fault)
}

// Sleep reports whether ctx is still alive afterwards.
func Sleep(ctx context.Context, d time.Duration) bool {
	ctx, cancel := context.WithTimeoutCause(ctx, d, errSlept)
	defer cancel()
	<-ctx.Done()
	return context.Cause(ctx) == errSlept
}

var errSlept = errors.New("slept")

// Await reports whether the condition came true before ctx ended.
func Await(ctx context.Context, condition func() bool) bool {
	for !condition() {
		if !Sleep(ctx, pollGap) {
			return false
		}
	}
	return true
}

func pick[T any](random *rand.Rand, choices []T) T { return choices[random.IntN(len(choices))] }

func between(random *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(random.Int64N(int64(most-least)))
}
