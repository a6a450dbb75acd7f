package txn

import (
	"testing"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/replica/replicatest"
	"ledgerline/internal/kv/shardapi"
)

// These tests have five nodes. Without nodes 1 and 2, shard 0 has no majority. Shard 1
// has one, but has lost its leader, node 2. Shard 2 is whole, and node 5 is the gateway.

func startFive(t *testing.T) *cluster { return startWith(t, replicatest.Options{Nodes: 5}) }

func (c *cluster) cutTwoOff() { c.Isolate(1); c.Isolate(2) }
func (c *cluster) bringBack() { c.Heal(1); c.Heal(2) }

// awaitValue is wantValue for a key that may be blocked at first.
func (c *cluster) awaitValue(k Key, want string) {
	c.t.Helper()
	var got string
	c.eventually("the key can be read", func() bool {
		value, err := c.readAt(4, c.now(), k)
		got = value
		return err == nil
	})
	if got != want {
		c.t.Fatalf("%q is %q, want %q", k.Bytes, got, want)
	}
}

func (c *cluster) awaitNothingHeld() {
	c.t.Helper()
	for id := range base.ShardID(shards) {
		c.eventually("no attempt or lock is left", func() bool {
			status, err := c.db(4).Status(c.ctx, id)
			return err == nil && status.Attempts+status.Locks == 0
		})
	}
}

// The gateway has shard 1's prepare result, or has lost it with the leader that gave it.
func TestAGatewayWithdrawsAPrepareFromTheNextLeader(t *testing.T) {
	for name, heard := range map[string]shardapi.Status{"it has the prepare result": shardapi.Prepared, "the prepare result was lost": shardapi.Unknown} {
		t.Run(name, func(t *testing.T) {
			c := startFive(t)
			h := c.attempt(5, 0, 1)
			h.mustPrepare(0, insert(key(0, "a"), "new"))
			h.mustPrepare(1, insert(key(1, "a"), "new"))
			c.cutTwoOff()
			requests := []shardapi.PrepareRequest{{Shard: 0, Attempt: h.Attempt}, {Shard: 1, Attempt: h.Attempt}}
			replies := []*shardapi.PrepareReply{{}, {PrepareResult: shardapi.PrepareResult{Status: heard}}}
			h.gateway.resolveDoubt(c.ctx, requests, replies)
			if outcome := outcomeOf(replies); outcome.Status != shardapi.Aborted {
				t.Fatalf("the outcome is %+v", outcome)
			}
			h.abandon()
			c.awaitValue(key(1, "a"), "")
			c.bringBack()
			c.awaitValue(key(0, "a"), "")
			c.awaitNothingHeld()
		})
	}
}

// The commit is acknowledged, but the gateway's announcement never reaches shard 1's log.
func TestAnOutcomeThatWasLostWithALeaderIsAskedOfTheGateway(t *testing.T) {
	c := startFive(t)
	// The leader's next renewal logs the outcome, and may come before the cut.
	for _, name := range []string{"a", "b", "c"} {
		c.settle()
		must(c.commit(5, insert(key(0, name), "new"), insert(key(1, name), "new")))
		c.cutTwoOff()
		c.awaitValue(key(1, name), "new")
		c.bringBack()
		c.awaitValue(key(0, name), "new")
	}
	c.awaitNothingHeld()
}

// Shard 2 never got its prepare, so its refusal decides, whatever shard 0 has done.
func TestRecoveryDoesNotWaitForAPrepareResultThatCannotMatter(t *testing.T) {
	c := startFive(t)
	h := c.attempt(5, 0, 1, 2)
	h.mustPrepare(0, insert(key(0, "a"), "new"))
	h.mustPrepare(1, insert(key(1, "a"), "new"))
	c.cutTwoOff()
	c.eventually("shard 1 has a new leader", func() bool { return c.Leader(1) > 2 })
	h.abandon()
	c.wantValue(4, key(1, "a"), "") // in one read, which gives up sooner than recovery's queries once did
	c.bringBack()
	c.awaitValue(key(0, "a"), "")
	c.awaitNothingHeld()
}

// In these cases only shard 0 can know whether a client was told of a commit. So the
// key on shard 2 must stay blocked, no other key may, and all must end by itself.
func TestKeysThatMustStayBlockedAreReleasedWhenTheNodesAreBack(t *testing.T) {
	lost, whole := key(0, "a"), key(2, "a")
	for name, tc := range map[string]struct {
		onLostShard func(*handMade)
		want        string
	}{
		"the prepare arrived": {func(h *handMade) { h.mustPrepare(0, put(lost, "new")) }, "new"},
		"nothing arrived":     {func(*handMade) {}, "old"},
	} {
		t.Run(name, func(t *testing.T) {
			c := startFive(t)
			must(c.commit(5, put(lost, "old"), put(whole, "old")))
			c.wantValue(5, lost, "old")
			h := c.attempt(2, 0, 2)
			h.mustPrepare(2, put(whole, "new"))
			tc.onLostShard(h)
			down := []base.NodeID{1, 2}
			c.Isolate(1) // so that no recovery gets through between the two crashes
			c.Isolate(3)
			for _, node := range down {
				c.Stop(node)
			}
			c.Heal(1)
			c.Heal(3)

			c.eventually("another key takes a write", func() bool {
				_, err := c.commit(5, put(key(2, "other"), "free"))
				return err == nil
			})
			c.awaitValue(key(2, "other"), "free")
			time.Sleep(2 * blockingTimeout) // for a round of recovery to fail
			if must(c.db(5).Status(c.ctx, 2)).Attempts != 1 {
				t.Fatal("shard 2 has decided without shard 0")
			}

			for _, node := range down {
				c.Start(node)
			}
			c.awaitNothingHeld()
			c.awaitValue(whole, tc.want)
			c.awaitValue(lost, tc.want)
		})
	}
}
