package control

import (
	"context"
	"slices"
	"time"
)

// Some roles answer every node or every shard, as etcd's leader does. Two of them
// on one small machine make it everybody's bottleneck. So a node that has such a
// burden stands back when another is to be had, long enough for any eager rival to
// take it. Failover is no slower as long as one such rival lives.
const (
	standBack = 2*pollInterval + pollInterval/2

	// With fewer nodes than this, the loss of one would leave none unburdened.
	minNodesApart = 4
	// From this size on, all of etcd's members stand back, since any may come to
	// lead it. Enough other nodes are then eager.
	minNodesApartFromEtcd = 2 * eagerCandidates
)

// LeadApart is Lead for a role that is a burden.
func (p *Plane) LeadApart(ctx context.Context, role string, lead func(context.Context, Term)) {
	p.lead(ctx, role, true, lead)
}

// shoulder takes on a burden, unless the node should go on standing back from one
// that has been free for so long. Call p.burdens.Add(-1) to put it down.
func (p *Plane) shoulder(free time.Duration) bool {
	burdened := p.burdens.Add(1) > 1 || p.member != nil && p.member.Leads() ||
		p.Size() >= minNodesApartFromEtcd && slices.Contains(p.Members(), p.self.Address)
	if burdened && free < standBack && max(p.Size(), len(p.Members())) >= minNodesApart {
		p.burdens.Add(-1)
		return false
	}
	return true
}
