// Package nemesis does harm to a local cluster: to its processes by signals, to
// its disks directly, and to the rest through the switches of docs/TESTING.md.
//
// It stays within the assumptions of docs/OPERATIONS.md, so whatever it does, a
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

	"ledgerline/internal/supervisor"
	"ledgerline/internal/torture/history"
)

const (
	// After a burst of faults the cluster gets a moment in which to be whole, or
	// else a run would mostly test that a dead cluster gives no answers.
	burst            = 6
	mostBreath       = 4 * time.Second
	victimsPerVolley = 3 // bounds those who suffer at once, for each fault of a volley
	pollGap          = 20 * time.Millisecond

	// From this many nodes on, the roles sit apart, and a cluster counts as a fleet.
	smallestFleet = 10
	// For so many nodes, one more fault begins at each moment.
	nodesPerFault = 50
)

// Config describes a Nemesis.
type Config struct {
	Cluster  *supervisor.Cluster
	Recorder *history.Recorder
	Lease    time.Duration
	Scratch  string // a directory for copies of disks
	Spares   int    // so many of the last nodes have not been started, and may join
	Traffic  Traffic
}

// A Nemesis is in charge of a running cluster's processes.
type Nemesis struct {
	Config
	Nodes  []*Node
	Hooked bool // the nodes were built with -tags faults

	// A kill of all claims no victims. This keeps it apart from what Seize allows.
	sweeping sync.Mutex

	mutex   sync.Mutex
	victims map[*Node]bool
	fragile *Node // the one that may lose synced data
}

// New takes charge of a cluster that serves SQL.
func New(config Config) *Nemesis {
	n := &Nemesis{Config: config, victims: map[*Node]bool{}}
	for i, node := range config.Cluster.Nodes {
		spare := i >= len(config.Cluster.Nodes)-config.Spares
		n.Nodes = append(n.Nodes, &Node{Node: node, recorder: config.Recorder, doomed: spare, absent: spare})
	}
	_, err := n.Nodes[0].Point("table.commit")
	n.Hooked = err == nil
	return n
}

func (n *Nemesis) isFleet() bool { return n.Spares > 0 || len(n.Nodes) >= smallestFleet }

// volley returns how many faults begin together.
func (n *Nemesis) volley() int { return 1 + len(n.Nodes)/nodesPerFault }

// Run follows a schedule until ctx ends, and returns once all faults are healed.
func (n *Nemesis) Run(ctx context.Context, schedule []Order) {
	var active sync.WaitGroup
	defer active.Wait()
	round, endRound := context.WithCancel(ctx)
	for i, order := range schedule {
		if !Sleep(ctx, order.After) {
			break
		}
		a := n.newAttack(order)
		if order.Kind == killAll {
			a.killAll(ctx, func() { endRound(); active.Wait() })
			round, endRound = context.WithCancel(ctx)
		} else {
			round, claimed := round, make(chan struct{})
			active.Go(func() {
				victims := a.claim(round)
				if close(claimed); victims != nil {
					defer n.release(victims)
					a.strike(round, victims)
				}
			})
			// The faults of a volley take aim together.
			if (i+1)%n.volley() == 0 {
				<-claimed
			}
		}
		if (i+1)%(burst*n.volley()) == 0 {
			n.breathe(ctx)
		}
	}
	<-ctx.Done()
	endRound()
}

// claim waits until the fault's victims are free of other faults, and takes them.
// It takes none if the fault would have to wait for a node to return.
func (a *attack) claim(ctx context.Context) []*Node {
	order := a.random.Perm(len(a.Nodes))
	aimed := a.Holder(ctx, a.Aim, a.random)
	if aimed != nil {
		order = slices.Insert(order, 0, slices.Index(a.Nodes, aimed))
	}
	for ctx.Err() == nil && !(a.losesData && a.fragileIsAbsent()) {
		if victims := a.take(order, a.kind); victims != nil {
			if victims[0] == aimed && a.isFleet() {
				a.Recorder.Count("hit-"+a.Aim, 1)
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
		spared := node.Absent() || k.losesData && n.fragile != nil && n.fragile != node
		if !spared && !n.victims[node] && !slices.Contains(victims, node) && len(victims) <= k.companions {
			victims = append(victims, node)
		}
	}
	if len(victims) == 0 || len(n.victims)+len(victims) > victimsPerVolley*n.volley() {
		return nil
	}
	for _, node := range victims {
		n.victims[node] = true
	}
	if k.losesData {
		n.fragile = victims[0]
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

func (n *Nemesis) fragileIsAbsent() bool {
	fragile := n.Fragile()
	return fragile != nil && fragile.Absent()
}

// Fragile returns the only node that may lose synced data, or nil if any may.
func (n *Nemesis) Fragile() *Node {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.fragile
}

// Replaced says that no shard and no seat of etcd counts on a node any more, and
// that none ever will. So another may lose data now.
func (n *Nemesis) Replaced(node *Node) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.fragile == node {
		n.fragile = nil
	}
}

// Seize waits until a node is free of faults, and keeps them away while act runs.
// It reports whether it got the node before ctx ended.
func (n *Nemesis) Seize(ctx context.Context, node *Node, losesData bool, act func()) bool {
	if !Await(ctx, func() bool { return n.take([]int{node.ID - 1}, kind{losesData: losesData}) != nil }) {
		return false
	}
	defer n.release([]*Node{node})
	n.sweeping.Lock()
	defer n.sweeping.Unlock()
	act()
	return true
}

// breathe waits a little for every node to serve.
func (n *Nemesis) breathe(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, mostBreath)
	defer cancel()
	Await(ctx, func() bool {
		return !slices.ContainsFunc(n.Nodes, func(node *Node) bool { return !node.Absent() && !node.Serving() })
	})
}

// killAll kills every node in the midst of whatever else is being done to it.
// Sometimes one of them comes back with a bad disk.
func (a *attack) killAll(ctx context.Context, endOthers func()) {
	defer a.breathe(ctx)
	a.sweeping.Lock()
	defer a.sweeping.Unlock()
	a.Record(killAll, "", a.Nodes, func() {
		a.KillAll()
		endOthers()
		Sleep(ctx, min(a.Duration, time.Second))
	})
	if badDisk, ordered := kindNamed(a.Detail); ordered {
		if fragile := a.Fragile(); fragile != nil && !fragile.Absent() {
			a.kind = badDisk
			a.strike(ctx, []*Node{fragile})
		}
	}
	for _, node := range a.Nodes {
		node.Revive()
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
