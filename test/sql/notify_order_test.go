package sql

import (
	"context"
	"strings"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

// The first of two commits is held before it notifies, and the second, on either node, goes ahead.
func TestNotificationsArriveInTheOrderOfTheirCommits(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 2})
	listener, bystander, first := c.Node(1).Connect(), c.Node(1).Connect(), c.Node(2).Connect()
	first.Do("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)")
	listener.Do("LISTEN a; LISTEN b")
	bystander.Do("LISTEN b")
	hear := func(conn *testcluster.Conn, count int) string {
		t.Helper()
		ctx, cancel := context.WithTimeout(t.Context(), testcluster.WaitTimeout)
		defer cancel()
		var payloads []string
		for range count {
			n, err := conn.WaitForNotification(ctx)
			if err != nil {
				t.Fatal(err)
			}
			payloads = append(payloads, n.Payload)
		}
		return strings.Join(payloads, " ")
	}
	writes := []string{
		"BEGIN; UPDATE t SET n = n + 1; NOTIFY CHANNEL, 'PAYLOAD'; COMMIT",
		"UPDATE t SET n = n + 1 RETURNING pg_notify('CHANNEL', 'PAYLOAD')",
		"BEGIN; SELECT FROM t FOR UPDATE; NOTIFY CHANNEL, 'PAYLOAD'; COMMIT",
	}
	notifying := c.Node(2).Point("sql.notifying")
	for _, second := range []*testcluster.Conn{c.Node(2).Connect(), c.Node(3).Connect()} {
		for _, earlier := range writes {
			for _, later := range append(writes, "NOTIFY CHANNEL, 'PAYLOAD'") {
				for _, channel := range []string{"a", "b"} {
					notifying.HoldNext()
					sent := first.Go(strings.NewReplacer("CHANNEL", "a", "PAYLOAD", "first").Replace(earlier))
					notifying.AwaitHeld()
					second.Do(strings.NewReplacer("CHANNEL", channel, "PAYLOAD", "second").Replace(later))
					if channel == "b" {
						hear(bystander, 1) // which the first commit does not concern
					}
					notifying.Release()
					if err := <-sent; err != nil {
						t.Fatal(err)
					}
					if got := hear(listener, 2); got != "first second" {
						t.Errorf("after %q and %q on %s, the listener has heard %q", earlier, later, channel, got)
					}
				}
			}
		}
	}

	// A commit that waits for a lock holds nothing back, since the lock's holder may be waiting for a notification.
	holder, waiting := c.Node(3).Connect(), c.Points("shard.lock-wait")
	holder.Do("BEGIN; INSERT INTO t VALUES (2, 0)")
	waiting.Hold()
	sent := first.Go("INSERT INTO t VALUES (2, 0) RETURNING pg_notify('a', 'second')")
	waiting.AwaitHeld()
	waiting.Release()
	bystander.Do("NOTIFY a, 'first'")
	got := hear(listener, 1)
	holder.Do("ROLLBACK")
	if err := <-sent; err != nil {
		t.Fatal(err)
	}
	got += " " + hear(listener, 1)
	if got != "first second" {
		t.Errorf("beside a commit that waits, the listener has heard %q", got)
	}
}
