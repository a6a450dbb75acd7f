package placement

import (
	"fmt"
	"testing"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/tools/knownbug"
)

func TestKnownBugZonesLetAThirdOfTheNodesBeDeclaredDead(t *testing.T) {
	// declaredDead has the last two of six nodes down.
	declaredDead := func(zones int) map[base.NodeID]State {
		var nodes []control.Node
		for i := range 6 {
			nodes = append(nodes, control.Node{ID: base.NodeID(i + 1), Zone: fmt.Sprint(i % zones), Live: i < 4})
		}
		down, now := downNodes{deadAfter: time.Minute}, time.Now()
		down.stateChanges(now, nodes, nil)
		return down.stateChanges(now.Add(time.Minute), nodes, nil)
	}
	if dead := declaredDead(1); len(dead) > 0 {
		t.Fatalf("in one zone, the dead are %v", dead)
	}
	var bug error
	if dead := declaredDead(3); len(dead) > 0 {
		bug = fmt.Errorf("no zone is lost, and the dead are %v", dead)
	}
	knownbug.Expect(t, bug)
}
