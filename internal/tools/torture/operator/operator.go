// Package operator adds, drains, removes and restarts the nodes of a local cluster, in the
// ways that docs/OPERATIONS.md describes, regardless of the faults that are in force. So
// faults hit shards and etcd in the middle of their membership changes.
//
// Like the nemesis, it stays within the documents' assumptions. It finishes each operation
// that it begins, and one that does not end after the faults are over is a violation.
package operator

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"ledgerline/internal/tools/torture/client"
	"ledgerline/internal/tools/torture/nemesis"
)

// The coverage events that the operator counts.
const (
	Joined    = "joined"
	Restarted = "restarted-in-turn"
)

// The states of ledgerline.nodes.
const (
	active   = "active"
	draining = "draining"
	drained  = "drained"
	dead     = "dead"
	removed  = "removed"
)

const (
	// longestDrain bounds how long a node is left draining. Some drains end in that
	// time, and others are undone half way.
	longestDrain = 12 * time.Second
	pollGap      = 200 * time.Millisecond
)

// An Operator looks after one cluster.
type Operator struct {
	nemesis *nemesis.Nemesis
	clients *client.Clients
	removed map[int]bool // by its own operations
	seen    sighting
}

// New returns an operator who has done nothing yet.
func New(n *nemesis.Nemesis, clients *client.Clients) *Operator {
	return &Operator{nemesis: n, clients: clients, removed: map[int]bool{}, seen: sighting{active: map[int]time.Time{}, unfit: map[int]time.Time{}}}
}

// A worker is one of the operator's goroutines. It begins no operation once working has ended,
// and abandons the current one once finishing has.
type worker struct {
	*Operator
	client.Console
	working, finishing context.Context
	random             *rand.Rand
}

// Operations says what an operator does besides draining nodes.
type Operations int

// The choices of Operations.
const (
	OnlyDrains   Operations = iota
	Replacements            // first, each spare node joins, and another is drained and removed
	All
)

// Begin drains one node after another, and does the given operations too. The caller calls end
// when the faults are over, and end waits for the last operation.
func (o *Operator) Begin(ctx context.Context, operations Operations) (end func()) {
	working, stop := context.WithCancel(ctx)
	finishing, giveUp := context.WithCancel(ctx)
	work := []func(*worker){(*worker).keepDraining, (*worker).countChanges}
	switch operations {
	case Replacements: // A small cluster refuses to drain a node while others are left drained.
		work[0] = func(s *worker) { s.keepReplacing(); s.keepDraining() }
	case All:
		work = append(work, (*worker).runOperations)
	}
	var workers sync.WaitGroup
	for i, do := range work {
		s := &worker{o, o.clients.NewConsole(), working, finishing, rand.New(rand.NewPCG(o.clients.Seed, 1<<33+uint64(i)))}
		workers.Go(func() {
			defer s.Close()
			do(s)
		})
	}
	return func() {
		stop()
		defer giveUp()
		defer time.AfterFunc(o.clients.WaitTimeout, giveUp).Stop()
		// An operation may be waiting behind a job that never ends.
		defer time.AfterFunc(2*o.clients.WaitTimeout, o.clients.Abandon).Stop()
		workers.Wait()
	}
}

// keepDraining drains and undrains random nodes. It ignores refusals, which mean that too many
// nodes are down. Settle undoes any drain that is left.
func (s *worker) keepDraining() {
	for nemesis.Sleep(s.working, pollGap) {
		members, _ := s.Members()
		members = slices.DeleteFunc(members, func(m client.Member) bool { return m.State == removed })
		if len(members) > 0 {
			id := members[s.random.IntN(len(members))].ID
			s.seen.noteDrain(id, time.Now())
			_ = s.Call("drain_node", id)
			nemesis.Sleep(s.working, s.upTo(longestDrain))
			_ = s.Call("undrain_node", id)
		}
	}
}

// countChanges counts the changes that ledgerline.nodes shows.
func (s *worker) countChanges() {
	before := map[int]client.Member{}
	for nemesis.Sleep(s.working, pollGap) {
		members, err := s.Members()
		if err == nil {
			s.seen.note(members, time.Now())
		}
		for _, now := range members {
			if was, known := before[now.ID]; known {
				if now.State != was.State && now.State != active {
					s.count("became-" + now.State)
				}
				if now.Etcd && !was.Etcd {
					s.count("etcd-member-added")
				}
			}
			before[now.ID] = now
		}
	}
}

func (s *worker) count(what string) { s.clients.Recorder.Count(what, 1) }

func (s *worker) upTo(d time.Duration) time.Duration { return time.Duration(s.random.Int64N(int64(d))) }

// await polls a node's row of ledgerline.nodes until done returns true, and reports whether
// that was before ctx ended. It returns the last row that it saw.
func (s *worker) await(ctx context.Context, node *nemesis.Node, done func(client.Member) bool) (last client.Member, _ bool) {
	for {
		members, err := s.Members()
		if err == nil {
			s.seen.note(members, time.Now())
		} else if s.removed[node.ID] && s.seen.explainsAWaitFor(node.ID) && s.coldStartAwaits(node) {
			s.standIn(node)
		}
		if i := slices.IndexFunc(members, func(m client.Member) bool { return m.ID == node.ID }); i >= 0 {
			last = members[i]
			if done(last) {
				return last, true
			}
		}
		if !nemesis.Sleep(ctx, pollGap) {
			return last, false
		}
	}
}

// require is await, but records an incident if done never returns true.
func (s *worker) require(node *nemesis.Node, what string, done func(client.Member) bool) bool {
	last, happened := s.await(s.finishing, node, done)
	if !happened {
		s.clients.Recorder.Incident("fleet", "node %d is never %s: %+v", node.ID, what, last)
	}
	return happened
}

func empty(m client.Member) bool { return m.Replicas == 0 && m.Moving == 0 && !m.Etcd }
