package control_test

import (
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/cluster/control"
	"ledgerline/internal/cluster/control/controltest"
)

// The trap: a write that timed out is applied late, and takes a node's live key off the lease that
// the node renews. The heartbeats go on succeeding, and the node counts as dead for ever.
func TestTrapANodeRestoresItsLiveKey(t *testing.T) {
	t.Parallel()
	p := controltest.Start(t).Join(control.Config{})
	awaitLive := func() {
		for deadline := time.Now().Add(time.Minute); !must(p.Nodes(t.Context()))[0].Live; time.Sleep(50 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatal("the node does not become live")
			}
		}
	}
	awaitLive()
	if must(p.Delete(t.Context(), "live/", clientv3.WithPrefix())).Deleted != 1 {
		t.Fatal("there was no live key")
	}
	awaitLive()
}

func TestANodeThatHasJoinedIsLive(t *testing.T) {
	t.Parallel()
	etcd := controltest.Start(t)
	first := etcd.Join(control.Config{})
	for range 10 {
		p := etcd.Join(control.Config{Join: []string{"node1.test:5433"}})
		if node := must(first.Nodes(t.Context()))[p.Self()-1]; !node.Live {
			t.Errorf("node %d is not live", node.ID)
		}
	}
}
