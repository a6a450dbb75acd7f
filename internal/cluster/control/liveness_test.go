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
