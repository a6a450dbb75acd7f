package replica

import "ledgerline/internal/base"

// CommittedVoters is Voters, but includes the committed changes that have yet to be applied.
func (g *Group) CommittedVoters() []base.NodeID {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.refreshLogMembers()
	return g.committedMembers().voters
}
