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
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"ledgerline/internal/supervisor"
	"ledgerline/internal/torture/history"
)

const (
	// meanGap between the beginnings of faults gives over forty in 90 s.
	meanGap = 1400 * time.Millisecond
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
	Only     []string                    // if set, the kinds of fault to draw from
	Scratch  string                      // a directory for copies of disks
	Leaders  func(context.Context) []int // the id of each shard's leader
}

// A Nemesis is in charge of a running cluster's processes.
type Nemesis struct {
	Config
	Nodes  []*Node
	Hooked bool // the nodes were built with -tags faults

	urn []kind // each as often as its weight

	mutex   sync.Mutex
	victims map[*Node]bool
	fragile *Node // the one that may lose synced data
}

// New takes charge of a cluster that serves SQL.
func New(config Config) (*Nemesis, error) {
	n := &Nemesis{Config: config, victims: map[*Node]bool{}}
	for _, node := range config.Cluster.Nodes {
		n.Nodes = append(n.Nodes, &Node{Node: node, recorder: config.Recorder})
	}
	_, err := n.Nodes[0].Point("table.commit")
	n.Hooked = err == nil
	var possible []string
	for _, k := range kinds {
		if n.Hooked || !k.hooked {
			possible = append(possible, k.name)
			if len(n.Only) == 0 || slices.Contains(n.Only, k.name) {
				n.urn = append(n.urn, slices.Repeat([]kind{k}, k.weight)...)
			}
		}
	}
	for _, name := range n.Only {
		if !slices.Contains(possible, name) {
			return nil, fmt.Errorf("this binary has no fault %q, only %s", name, strings.Join(possible, ", "))
		}
	}
	return n, nil
}

// A draw is one fault as the seed decides it. Whom it hits depends on who holds
// the role at that moment.
type draw struct {
	kind
	aim      string
	duration time.Duration
	random   *rand.Rand // for the details
}

// Run injects faults until ctx ends, and returns once all of them are healed.
func (n *Nemesis) Run(ctx context.Context, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 1<<32))
	var active sync.WaitGroup
	defer active.Wait()
	round, endRound := context.WithCancel(ctx)
	for count := 1; Sleep(ctx, between(random, meanGap/4, meanGap*7/4)); count++ {
		d := n.draw(random)
		if d.inject == nil {
			n.killAll(ctx, d, func() { endRound(); active.Wait() })
			round, endRound = context.WithCancel(ctx)
		} else if victims := n.claim(ctx, d); victims != nil {
			round := round
			active.Go(func() {
				defer n.release(victims)
				d.inject(round, &attack{Nemesis: n, draw: d, Node: victims[0], group: victims})
			})
		}
		if count%burst == 0 {
			n.breathe(ctx)
		}
	}
	endRound()
}

func (n *Nemesis) draw(random *rand.Rand) draw {
	d := draw{kind: pick(random, n.urn), aim: pick(random, aims), random: rand.New(rand.NewPCG(random.Uint64(), 0))}
	// Some end before anyone takes over, and some outlast a lease.
	d.duration = pick(random, []time.Duration{
		between(random, 100*time.Millisecond, time.Second),
		between(random, time.Second, 2*time.Second),
		n.Lease + between(random, 0, 2*time.Second),
	})
	return d
}

// claim waits until the fault's victims are free of other faults, and takes them.
func (n *Nemesis) claim(ctx context.Context, d draw) []*Node {
	order := d.random.Perm(len(n.Nodes))
	if aimed := n.Holder(ctx, d.aim, d.random); aimed != nil {
		order = slices.Insert(order, 0, slices.Index(n.Nodes, aimed))
	}
	for ctx.Err() == nil {
		if victims := n.take(order, d.kind); victims != nil {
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
func (n *Nemesis) killAll(ctx context.Context, d draw, endOthers func()) {
	n.Record("kill-all", "", n.Nodes, func() {
		n.KillAll()
		endOthers()
		Sleep(ctx, min(d.duration, time.Second))
	})
	if d.kind = pick(d.random, kinds); n.fragile != nil && d.random.IntN(2) == 0 {
		for !d.losesData {
			d.kind = pick(d.random, kinds)
		}
		d.inject(ctx, &attack{Nemesis: n, draw: d, Node: n.fragile, group: []*Node{n.fragile}})
	}
	for _, node := range n.Nodes {
		node.Revive()
	}
	n.breathe(ctx)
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
