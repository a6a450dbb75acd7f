package loadbalance

import (
	"fmt"
	"testing"

	"ledgerline/internal/base"
	"ledgerline/internal/tools/knownbug"
)

// Three nodes take a third of the statements each. A statement's request to the one shard costs more than the statement,
// so whichever node leads is saturated, while the shard seems to fit on either peer.
func TestKnownBugASaturatingShardBouncesAndNeverSplits(t *testing.T) {
	const nodes, statements = 3, 700
	leading, following := Load{Percent: 100, Work: (1 + nodes) * statements}, Load{Percent: 20, Work: statements}
	var surpluses [nodes]Surplus
	var leader base.NodeID
	var bug error
	for moves := range 10 * splitAfter {
		var candidates []Transfer
		for peer := range base.NodeID(nodes) {
			if peer != leader {
				candidates = append(candidates, Transfer{Shard: 1, Rate: nodes * statements, To: peer, Load: following})
			}
		}
		_, splits := surpluses[leader].Observe(leading, candidates)
		transfer, found := Choose(leading, candidates)
		if splits || !found {
			bug = nil
			break
		}
		leader, bug = transfer.To, fmt.Errorf("the shard has moved %d times, and has not split", moves+1)
	}
	knownbug.Expect(t, bug)
}
