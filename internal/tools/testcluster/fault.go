package testcluster

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"

	"ledgerline/internal/base/fault"
)

// SetFault turns a fault switch on or off in the node, until it restarts.
func (n *Node) SetFault(name string, on bool) {
	n.t.Helper()
	method := http.MethodDelete
	if on {
		method = http.MethodPut
	}
	n.request(method, "/fault/switches/"+url.PathEscape(name))
}

// A Point is a call of fault.Reach in one node. A restart resets it.
type Point struct {
	node *Node
	name string
}

// Point returns the node's point of that name.
func (n *Node) Point(name string) *Point { return &Point{node: n, name: name} }

// Hits returns how often the point has been reached.
func (p *Point) Hits() int { return p.state().Hits }

// Held returns how many goroutines wait at the point.
func (p *Point) Held() int { return p.state().Held }

// AwaitHits waits until the point has been reached count times.
func (p *Point) AwaitHits(count int) {
	p.node.t.Helper()
	p.node.await(fmt.Sprintf("reach %q %d times", p.name, count), func() bool { return p.Hits() >= count })
}

// AwaitHeld waits until a goroutine waits at the point.
func (p *Point) AwaitHeld() {
	p.node.t.Helper()
	p.node.await(fmt.Sprintf("be held at %q", p.name), func() bool { return p.Held() > 0 })
}

// Hold makes every goroutine that reaches the point wait for Release.
func (p *Point) Hold() { p.steer(fault.Hold) }

// HoldNext makes the next goroutine that reaches the point wait for Release.
func (p *Point) HoldNext() { p.steer(fault.HoldNext) }

// Release lets the goroutines at the point go on, and those that come later.
func (p *Point) Release() { p.steer(fault.Pass) }

// PauseNode makes the node stop itself when it next reaches the point.
func (p *Point) PauseNode() { p.steer(fault.Pause) }

// KillNode makes the node kill itself when it next reaches the point.
func (p *Point) KillNode() { p.steer(fault.Kill) }

// Panic makes every goroutine that reaches the point panic, until Release.
func (p *Point) Panic() { p.steer(fault.Panic) }

func (p *Point) path() string { return "/fault/points/" + url.PathEscape(p.name) }

func (p *Point) state() (state fault.State) {
	check(p.node.t, json.Unmarshal(p.node.request(http.MethodGet, p.path()), &state))
	return state
}

func (p *Point) steer(action fault.Action) {
	p.node.request(http.MethodPut, p.path()+"?do="+string(action))
}

// Points are the same point in several nodes, for work that any of them may get.
type Points []*Point

// Points returns every node's point of that name.
func (c *Cluster) Points(name string) (points Points) {
	for _, n := range c.Nodes {
		points = append(points, n.Point(name))
	}
	return points
}

// Hold holds them all.
func (ps Points) Hold() {
	for _, p := range ps {
		p.Hold()
	}
}

// Panic makes them all panic.
func (ps Points) Panic() {
	for _, p := range ps {
		p.Panic()
	}
}

// Release releases them all.
func (ps Points) Release() {
	for _, p := range ps {
		p.Release()
	}
}

// AwaitHeld waits until a goroutine waits at one of them.
func (ps Points) AwaitHeld() {
	t := ps[0].node.t
	t.Helper()
	Eventually(t, "a node to be held", func() error {
		if !slices.ContainsFunc(ps, func(p *Point) bool { return p.Held() > 0 }) {
			return fmt.Errorf("none has come to %q", ps[0].name)
		}
		return nil
	})
}
