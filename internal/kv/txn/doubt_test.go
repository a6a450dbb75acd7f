package txn

import (
	"fmt"
	"testing"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/replica/replicatest"
	"ledgerline/internal/kv/shardapi"
)

// Without nodes 1 and 2 of five, shard 0 has no majority and shard 2 is whole.
// A commit on both must let go of shard 2's key, and still succeed later.
func TestACommitThatWaitsForOneShardDoesNotBlockAnother(t *testing.T) {
	for name, fault := range map[string]struct {
		begin, end func(*cluster, base.NodeID)
	}{
		"the prepare may have arrived": {(*cluster).Isolate, (*cluster).Heal},
		"the prepare cannot be sent":   {(*cluster).Shutdown, (*cluster).Start},
	} {
		t.Run(name, func(t *testing.T) {
			c := startWith(t, replicatest.Options{Nodes: 5})
			round := 0
			// An election on shard 2 rightly leaves a round blocked. Without the
			// gateway's giving up, every round is.
			c.eventually("a read gets past the commit", func() bool {
				round++
				lost, whole := key(0, fmt.Sprint(round)), key(2, fmt.Sprint(round))
				c.settle()
				must(c.commit(5, put(lost, "old"), put(whole, "old")))
				c.wantValue(5, whole, "old")

				fault.begin(c, 1)
				fault.begin(c, 2)
				committed := make(chan error, 1)
				go func() {
					_, err := c.commit(5, put(lost, "new"), put(whole, "new"))
					committed <- err
				}()
				c.eventually("shard 2 has the prepare", func() bool {
					return len(committed) > 0 || must(c.db(5).Status(c.ctx, 2)).Attempts > 0
				})
				meanwhile, readErr := c.readAt(4, c.now(), whole)
				fault.end(c, 1)
				fault.end(c, 2)
				if err := <-committed; err != nil || readErr != nil {
					t.Logf("round %d: the commit: %v; the read: %v", round, err, readErr)
					return false
				}
				if meanwhile != "old" {
					t.Fatalf("read %q before the commit could succeed", meanwhile)
				}
				c.wantValue(4, lost, "new")
				c.wantValue(4, whole, "new")
				return true
			})
		})
	}
}

func TestAPrepareIsWithdrawnOnlyIfNobodyElseQueriedIt(t *testing.T) {
	c := start(t)
	// try prepares everywhere, and returns what shard 0 says to a withdrawal.
	// Recovery must then come to the same end on both shards.
	tries := 0
	try := func(meanwhile func(shardapi.ID)) shardapi.Status {
		tries++
		a, b := key(0, fmt.Sprint(tries)), key(1, fmt.Sprint(tries))
		h := c.attempt(3, 0, 1)
		h.mustPrepare(0, insert(a, "written"))
		h.mustPrepare(1, insert(b, "written"))
		meanwhile(h.ID)
		result := must(ask(c.ctx, h.gateway, 0, shardapi.WithdrawMethod, &shardapi.Reference{ID: h.ID})).Status
		h.abandon()
		want := "written"
		if result == shardapi.Aborted {
			want = ""
		}
		c.wantValue(3, a, want)
		c.wantValue(3, b, want)
		return result
	}
	c.eventually("a prepare is withdrawn", func() bool { return try(func(shardapi.ID) {}) == shardapi.Aborted })
	if try(func(id shardapi.ID) { c.db(2).finalizeOrAbort(c.ctx, 0, id) }) == shardapi.Aborted {
		t.Error("a prepare was withdrawn after a query")
	}
	// The next leader learns of the query from its log, or after a restart from its store.
	newLeader := func(id shardapi.ID) {
		c.db(2).finalizeOrAbort(c.ctx, 0, id)
		leader := c.Leader(0)
		c.Shutdown(leader)
		c.Start(leader)
	}
	if try(newLeader) == shardapi.Aborted {
		t.Error("a leader withdrew a prepare that its predecessor had told of")
	}
}

func TestAPrepareStaysFinalWhenEveryReplicaRestarts(t *testing.T) {
	c := startWith(t, replicatest.Options{Nodes: 4})
	h := c.attempt(4, 0, 1)
	h.mustPrepare(0, insert(key(0, "a"), "written"))
	c.db(4).finalizeOrAbort(c.ctx, 0, h.ID)
	must(c.commit(4, put(key(0, "later"), "")))
	for _, node := range c.Replicas(0) {
		c.eventually("it has applied the inquiry", func() bool { return c.stored(node, rows) == 1 })
		check(c.Node(node).Store.Flush())
	}
	for _, node := range c.Replicas(0) {
		c.Shutdown(node)
		c.Start(node)
	}
	if result := h.gateway.query(c.ctx, shardapi.WithdrawMethod, 0, h.ID); result.Status != shardapi.Prepared {
		t.Errorf("the prepare result is now %+v", result)
	}
}
