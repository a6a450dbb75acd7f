package txn

import (
	"testing"
	"time"

	"ledgerline/internal/clock"
	"ledgerline/internal/replica/replicatest"
	"ledgerline/internal/shard"
	"ledgerline/internal/transport"
)

// reader follows shard 0.
const reader transport.NodeID = 2

// awaitPromise keeps up a demand until the reader has a promise that reaches at.
func (c *cluster) awaitPromise(at clock.Timestamp) {
	c.eventually("a promise", func() (promised bool) {
		for range 100 {
			promised = c.db(reader).host.MayRead(0, at)
		}
		return promised
	})
}

// askFollower reads a key from the reader's own replica, and from no other.
func (c *cluster) askFollower(at clock.Timestamp, k Key) (value string, served bool) {
	req := &shard.ReadRequest[Key]{At: at, Questions: []Key{k}}
	answer := must(shard.GetMethod.Call(c.ctx, c.Node(reader).Transport, reader, req)).Answers[0]
	return string(answer.Found.Value), !answer.Needed
}

// wantNearby waits for the follower to answer, and checks what it says.
func (c *cluster) wantNearby(at clock.Timestamp, k Key, want string) {
	c.t.Helper()
	c.eventually("the follower answers", func() bool {
		c.awaitPromise(at)
		got, served := c.askFollower(at, k)
		if served && got != want {
			c.t.Fatalf("%q is %q at the follower, want %q", k.Bytes, got, want)
		}
		return served
	})
}

func (c *cluster) wantNotNearby(at clock.Timestamp, k Key) {
	c.t.Helper()
	if got, served := c.askFollower(at, k); served {
		c.t.Fatalf("the follower says that %q is %q", k.Bytes, got)
	}
	req := &shard.ReadRequest[Scan]{At: at, Questions: []Scan{{Shard: k.Shard, Index: k.Index, MaxEntries: 10}}}
	if answer := must(shard.ScanMethod.Call(c.ctx, c.Node(reader).Transport, reader, req)).Answers[0]; !answer.Needed {
		c.t.Fatalf("the follower scans past %q", k.Bytes)
	}
}

func TestTrapAFollowerDoesNotAnswerForAWriteThatItHasNotStored(t *testing.T) {
	c := start(t)
	busy, quiet := key(0, "busy"), key(0, "quiet")
	at := must(c.commit(1, put(busy, "old"), put(quiet, "same")))
	c.wantNearby(at, busy, "old")

	release := c.holdFollowers()
	defer release()
	at = must(c.commit(1, put(busy, "new")))
	c.wantNearby(at, quiet, "same")
	c.wantNotNearby(at, busy)
	c.wantValue(reader, busy, "new")
	release()
	c.wantNearby(at, busy, "new")
}

func TestTrapAFollowerDoesNotAnswerBehindAPrepare(t *testing.T) {
	c := start(t)
	busy, marker := key(0, "busy"), key(0, "marker")
	c.attempt(1, 0, 1).mustPrepare(0, put(busy, "new"))
	at := must(c.commit(1, put(marker, "applied")))
	c.wantNearby(at, marker, "applied")
	c.wantNotNearby(at, busy)
}

func TestTrapAFollowerDoesNotAnswerPastItsPromise(t *testing.T) {
	c := start(t)
	k := key(0, "k")
	c.wantNearby(must(c.commit(1, put(k, "old"))), k, "old")
	c.Isolate(reader)
	c.eventually("it is cut off", func() bool { return c.Group(reader, 0).Leader() == 0 })
	c.wantNotNearby(must(c.commit(1, put(k, "new"))), k)
}

func TestTrapNothingCommitsBelowAPromise(t *testing.T) {
	for name, change := range map[string]func(*cluster) (leads func(transport.NodeID) bool){
		"same leader": func(*cluster) func(transport.NodeID) bool { return func(n transport.NodeID) bool { return n == 1 } },
		"transfer": func(c *cluster) func(transport.NodeID) bool {
			c.Placement.Move(0, 3, 2, 1)
			return func(n transport.NodeID) bool { return n == 3 }
		},
		"partition": func(c *cluster) func(transport.NodeID) bool {
			c.Isolate(1)
			return func(n transport.NodeID) bool { return n > 1 }
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startPromising(t, replicatest.Options{}, 900*time.Millisecond)
			c.awaitPromise(c.now())
			leads := change(c)
			c.eventually("the lead is where it should be", func() bool {
				c.awaitPromise(0)
				return leads(c.Group(reader, 0).Leader())
			})
			promised := clock.Timestamp(c.Group(reader, 0).Promised())
			if at := must(c.commit(3, put(key(0, "k"), ""))); at <= promised {
				t.Fatalf("a commit at %d, after a promise until %d", at, promised)
			}
		})
	}
}
