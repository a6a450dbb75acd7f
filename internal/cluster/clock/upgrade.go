package clock

import (
	"context"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
)

// The first epoch is that of a cluster below format version 6. It is not in etcd: each node presumes the
// members. They may run the previous release, so a round asks them for their intervals. The timestamp that
// precedes each message does the raising. A member's restart goes unnoticed, so in this epoch a
// frozen majority can still mislead a node.
//
// It is sealed as any other is. A process that starts at version 6 has it sealed from the start.
const (
	firstEpoch = 0
	// presumeInterval is how often a node in the first epoch reads the registry again.
	presumeInterval = 10 * time.Second
)

// intervalOfMember is intervalMethod, where term 0 changes nothing.
var intervalOfMember = new(*intervalMethod).FailFast()

// Urgent implements transport.Urgent.
func (*intervalRequest) Urgent() bool { return true }

// Urgent implements transport.Urgent.
func (*reading) Urgent() bool { return true }

func (c *Clock) presumeFirstEpoch(ctx context.Context) (e epoch, err error) {
	registered, err := c.plane.Nodes(ctx)
	for i := range registered {
		registered[i].Live = true // so that all nodes presume the same
	}
	for _, node := range c.chooseMembers(registered, nil) {
		e.members = append(e.members, member{node: node})
	}
	return e, err
}

// raiseToInterval raises Latest to a node's, and reports whether it could.
func (c *Clock) raiseToInterval(ctx context.Context, node base.NodeID) bool {
	r, err := intervalOfMember.Call(ctx, c.transport, node, &intervalRequest{})
	now, noTime := c.Now()
	if err != nil || noTime != nil || r.term == 0 {
		return false
	}
	// A timestamp far in the future would hold up every commit after it. So a node with a wide
	// interval counts as a slow one.
	if lead := r.Latest.Sub(now.Latest); lead > minHedgeDelay && !async.Sleep(ctx, lead) {
		return false
	}
	c.leastLatest.raise(r.Latest)
	return true
}
