// Package operator changes a local cluster's fleet in the ways that
// docs/OPERATIONS.md describes, with no regard for the faults that are in force.
// So those strike shards whose members are changing, and an etcd whose seats are.
//
// Like the nemesis it stays within the documents' assumptions. What it has begun it
// sees through, and whatever does not end once the faults are over is a violation.
package operator

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"ledgerline/internal/torture/client"
	"ledgerline/internal/torture/nemesis"
)

// The names under which it counts what it has reached.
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
	lookGap      = 200 * time.Millisecond
)

// An Operator looks after one cluster.
type Operator struct {
	nemesis *nemesis.Nemesis
	clients *client.Clients
	removed map[int]bool // by its chores
}

// New returns an operator who has done nothing yet.
func New(n *nemesis.Nemesis, clients *client.Clients) *Operator {
	return &Operator{nemesis: n, clients: clients, removed: map[int]bool{}}
}

// A shift is one goroutine's work. It begins nothing after working has ended, and
// gives up what it has begun when patient does.
type shift struct {
	*Operator
	client.Console
	working, patient context.Context
	random           *rand.Rand
}

// Begin drains one node after another, and if asked does all other chores too.
// The caller ends that when the faults are over, which waits for the last chore.
func (o *Operator) Begin(ctx context.Context, chores bool) (end func()) {
	working, stop := context.WithCancel(ctx)
	patient, giveUp := context.WithCancel(ctx)
	work := []func(*shift){(*shift).keepDraining, (*shift).keepCount}
	if chores {
		work = append(work, (*shift).doChores)
	}
	var shifts sync.WaitGroup
	for i, do := range work {
		s := &shift{o, o.clients.NewConsole(), working, patient, rand.New(rand.NewPCG(o.clients.Seed, 1<<33+uint64(i)))}
		shifts.Go(func() {
			defer s.Close()
			do(s)
		})
	}
	return func() {
		stop()
		defer giveUp()
		defer time.AfterFunc(o.clients.Patience, giveUp).Stop()
		// A chore may be waiting behind a job that never ends.
		defer time.AfterFunc(2*o.clients.Patience, o.clients.Abandon).Stop()
		shifts.Wait()
	}
}

// keepDraining minds no refusal: too many are down. Settle undoes what it could not.
func (s *shift) keepDraining() {
	for nemesis.Sleep(s.working, lookGap) {
		members, _ := s.Members()
		if members = slices.DeleteFunc(members, func(m client.Member) bool { return m.State == removed }); len(members) > 0 {
			id := members[s.random.IntN(len(members))].ID
			_ = s.Order("drain_node", id)
			nemesis.Sleep(s.working, s.upTo(longestDrain))
			_ = s.Order("undrain_node", id)
		}
	}
}

// keepCount counts the changes that ledgerline.nodes shows.
func (s *shift) keepCount() {
	before := map[int]client.Member{}
	for nemesis.Sleep(s.working, lookGap) {
		members, _ := s.Members()
		for _, now := range members {
			if was, known := before[now.ID]; known {
				if now.State != was.State && now.State != active {
					s.count("became-" + now.State)
				}
				if now.Etcd && !was.Etcd {
					s.count("etcd-seat-taken")
				}
			}
			before[now.ID] = now
		}
	}
}

func (s *shift) count(what string) { s.clients.Recorder.Count(what, 1) }

func (s *shift) upTo(d time.Duration) time.Duration { return time.Duration(s.random.Int64N(int64(d))) }

// await looks at a node's row until done is content, and reports whether that was
// before ctx ended. It returns the last row that it saw.
func (s *shift) await(ctx context.Context, node *nemesis.Node, done func(client.Member) bool) (last client.Member, _ bool) {
	for {
		members, _ := s.Members()
		if i := slices.IndexFunc(members, func(m client.Member) bool { return m.ID == node.ID }); i >= 0 {
			if last = members[i]; done(last) {
				return last, true
			}
		}
		if !nemesis.Sleep(ctx, lookGap) {
			return last, false
		}
	}
}

// require is await for what must happen.
func (s *shift) require(node *nemesis.Node, what string, done func(client.Member) bool) bool {
	last, happened := s.await(s.patient, node, done)
	if !happened {
		s.clients.Recorder.Incident("fleet", "node %d is never %s: %+v", node.ID, what, last)
	}
	return happened
}

func empty(m client.Member) bool { return m.Replicas == 0 && m.Moving == 0 && !m.Etcd }
