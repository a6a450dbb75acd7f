// Package nemesis does harm to a local cluster: to its processes by signals, to
// its disks directly, and to the rest through the switches of docs/TESTING.md.
//
// It stays within the assumptions of docs/OPERATIONS.md, so whatever it does, a
// wrong answer is the database's fault:
//
//   - A node suffers one fault at a time, but several nodes may at once.
//   - Only one node of a run ever loses data that it had synced.
//   - Every fault ends, and every node comes back.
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
	burst       = 6
	mostBreath  = 4 * time.Second
	mostVictims = 3
	pollGap     = 20 * time.Millisecond
)

// Config describes a Nemesis.
type Config struct {
	Cluster  *supervisor.Cluster
	Recorder *history.Recorder
	Lease    time.Duration
	Scratch  string                      // a directory for copies of disks
	Leaders  func(context.Context) []int // the id of each shard's leader
}

// A Nemesis is in charge of a running cluster's processes.
type Nemesis struct {
	Config
	Nodes  []*Node
	Hooked bool // the nodes were built with -tags faults

	mutex   sync.Mutex
	victims map[*Node]bool
	fragile *Node // the one that may lose synced data
}

// New takes charge of a cluster that serves SQL.
func New(config Config) *Nemesis {
	n := &Nemesis{Config: config, victims: map[*Node]bool{}}
	for _, node := range config.Cluster.Nodes {
		n.Nodes = append(n.Nodes, &Node{Node: node, recorder: config.Recorder})
	}
	_, err := n.Nodes[0].Point("table.commit")
	n.Hooked = err == nil
	return n
}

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
		} else if victims := a.claim(ctx); victims != nil {
			round := round
			active.Go(func() {
				defer n.release(victims)
				a.strike(round, victims)
			})
		}
		if (i+1)%burst == 0 {
			n.breathe(ctx)
		}
	}
	<-ctx.Done()
	endRound()
}

// claim waits until the fault's victims are free of other faults, and takes them.
func (a *attack) claim(ctx context.Context) []*Node {
	order := a.random.Perm(len(a.Nodes))
	if aimed := a.Holder(ctx, a.Aim, a.random); aimed != nil {
		order = slices.Insert(order, 0, slices.Index(a.Nodes, aimed))
	}
	for ctx.Err() == nil {
		if victims := a.take(order, a.kind); victims != nil {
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
		spared := k.losesData && n.fragile != nil && n.fragile != node
		if !spared && !n.victims[node] && !slices.Contains(victims, node) && len(victims) <= k.companions {
			victims = append(victims, node)
		}
	}
	if len(victims) == 0 || len(n.victims)+len(victims) > mostVictims {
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

// breathe waits a little for every node to serve.
func (n *Nemesis) breathe(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, mostBreath)
	defer cancel()
	Await(ctx, func() bool {
		return !slices.ContainsFunc(n.Nodes, func(node *Node) bool { return !node.Serving() })
	})
}

// killAll kills every node in the midst of whatever else is being done to it.
// Sometimes one of them comes back with a bad disk.
func (a *attack) killAll(ctx context.Context, endOthers func()) {
	a.Record(killAll, "", a.Nodes, func() {
		a.KillAll()
		endOthers()
		Sleep(ctx, min(a.Duration, time.Second))
	})
	if badDisk, ordered := kindNamed(a.Detail); ordered && a.fragile != nil {
		a.kind = badDisk
		a.strike(ctx, []*Node{a.fragile})
	}
	for _, node := range a.Nodes {
		node.Revive()
	}
	a.breathe(ctx)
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
