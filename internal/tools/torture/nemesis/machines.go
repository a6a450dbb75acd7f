package nemesis

import (
	"context"
	"fmt"
	"slices"
	"time"
)

// Machines are the simulated machines of the nodes, by their IDs. Unlike the fault switches, their
// faults strike beneath the node's code, so they reach etcd's own traffic, and outlast a restart.
type Machines interface {
	// Cut keeps what one node sends from reaching another, until it is healed.
	Cut(from, to int) (heal func())
	// Delay makes each packet from one node to another take longer.
	Delay(from, to int, longest time.Duration) (heal func())
	// ResetConnections breaks a node's connections to the other nodes.
	ResetConnections(id int)
	// Stall now and then keeps one of a node's goroutines from running, while the others go on.
	Stall(id int, longest time.Duration) (end func())
	// StopClocks stops the clocks by which a machine's node measures time. Nothing on it can tell afterwards.
	StopClocks(id int) (restart func())
}

// Kinds returns the names of all kinds of fault, but those that are drawn only on request.
func Kinds() (names []string) {
	for _, k := range kinds {
		if !k.onRequest {
			names = append(names, k.name)
		}
	}
	return names
}

// partition cuts its victims off from all other nodes or from some, in one direction or in both.
func partition(ctx context.Context, a *injection) {
	shape := pick(a.random, []string{"whole", "whole", "whole", "outbound", "inbound", "partial"})
	defer a.alterLinks(a.group, func(victim, other int) (heals []func()) {
		if shape == "partial" && a.random.IntN(2) == 0 {
			return nil
		}
		if shape != "inbound" {
			heals = append(heals, a.Machines.Cut(victim, other))
		}
		if shape != "outbound" {
			heals = append(heals, a.Machines.Cut(other, victim))
		}
		return heals
	})()
	a.sustain(ctx, shape)
}

func slowNetwork(ctx context.Context, a *injection) {
	longest := pick(a.random, []time.Duration{5 * time.Millisecond, 50 * time.Millisecond, 500 * time.Millisecond})
	defer a.alterLinks(a.group, func(victim, other int) []func() {
		return []func(){a.Machines.Delay(victim, other, longest), a.Machines.Delay(other, victim, longest)}
	})()
	a.sustain(ctx, fmt.Sprint(longest))
}

// alterLinks calls alter for each pair of a node in the group and one outside it.
func (n *Nemesis) alterLinks(group []*Node, alter func(victim, other int) (heals []func())) (heal func()) {
	var heals []func()
	for _, victim := range group {
		for _, other := range n.Nodes {
			if !slices.Contains(group, other) {
				heals = append(heals, alter(victim.ID, other.ID)...)
			}
		}
	}
	return func() {
		for _, heal := range heals {
			heal()
		}
	}
}

func resetConnections(ctx context.Context, a *injection) {
	ctx, cancel := context.WithTimeout(ctx, a.Duration)
	defer cancel()
	a.Record(a.name, a.Target, a.group, func() {
		for a.Machines.ResetConnections(a.ID); Sleep(ctx, between(a.random, 0, time.Second)); {
			a.Machines.ResetConnections(a.ID)
		}
	})
}

func stall(ctx context.Context, a *injection) {
	longest := pick(a.random, []time.Duration{10 * time.Millisecond, 300 * time.Millisecond, 3 * time.Second})
	defer a.Machines.Stall(a.ID, longest)()
	a.sustain(ctx, fmt.Sprint(longest))
}

// freeze stops any number of machines, with their clocks. They mostly wake cut off from the rest, so that their
// clients reach them before any news does. Meanwhile one of them may restart, which ends an epoch of the time quorum.
func freeze(ctx context.Context, a *injection) {
	a.Record(a.name, a.Target, a.group, func() {
		var thaws []func()
		for _, node := range a.group {
			node.Suspend()
			thaws = append(thaws, a.Machines.StopClocks(node.ID), node.Resume)
			Sleep(ctx, pick(a.random, []time.Duration{0, 0, 0, time.Millisecond, 20 * time.Millisecond}))
		}
		cutOff := pick(a.random, []time.Duration{0, 300 * time.Millisecond, time.Second, 2 * time.Second})
		if cutOff > 0 {
			defer a.isolate(a.group)()
		}
		Sleep(ctx, a.Duration)
		for _, thaw := range thaws {
			thaw()
		}
		if a.random.IntN(4) == 0 {
			Sleep(ctx, cutOff/4)
			a.Crash()
			a.EnsureRunning()
		}
		Sleep(ctx, cutOff)
	})
}

// isolate cuts a group off from all other nodes.
func (n *Nemesis) isolate(group []*Node) (heal func()) {
	return n.alterLinks(group, func(victim, other int) []func() {
		return []func(){n.Machines.Cut(victim, other), n.Machines.Cut(other, victim)}
	})
}

// Failures are the ways in which Fail can make a node fail.
var Failures = []string{"kill", "pause", "partition"}

// Fail makes a node fail until it is healed. Unlike a fault of the schedule, it records nothing.
func (n *Nemesis) Fail(node *Node, how string) (heal func()) {
	switch how {
	case "kill":
		node.Crash()
		return node.EnsureRunning
	case "pause":
		node.Suspend()
		return node.Resume
	}
	return n.isolate([]*Node{node})
}
