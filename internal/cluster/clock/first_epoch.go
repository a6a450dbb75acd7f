package clock

import (
	"context"
	"time"
)

// The first epoch is that of a cluster which has not stored one yet: a new cluster, or one that has just risen from
// below format version 6. Each node presumes its members. Every process has it sealed from the start, so no round ends
// in it, and its members begin the next epoch at once.
const (
	firstEpoch = 0
	// presumeInterval is how often a node in the first epoch reads the registry again.
	presumeInterval = 10 * time.Second
)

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
