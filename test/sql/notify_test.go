package sql

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func TestNotifications(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1})
	sender, first, second := c.Node(1).Connect(), c.Node(2).Connect(), c.Node(3).Connect()
	// Since all come in one order, a listener has had all others once it gets a last one.
	received := func(listener *testcluster.Conn) (payloads []string) {
		t.Helper()
		ctx, cancel := context.WithTimeout(t.Context(), testcluster.WaitTimeout)
		defer cancel()
		for {
			n, err := listener.WaitForNotification(ctx)
			if err != nil {
				t.Fatal(err)
			} else if n.Payload == "last" {
				return payloads
			}
			payloads = append(payloads, n.Payload)
		}
	}
	want := func(want string) {
		t.Helper()
		sender.Do("NOTIFY jobs, 'last'")
		if got := strings.Join(received(first), " "); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
	sender.Do("CREATE DATABASE other")
	first.Do("LISTEN jobs; LISTEN gone; UNLISTEN gone")
	first.Do("BEGIN; LISTEN undone; ROLLBACK")
	if got := first.Rows("SELECT * FROM pg_listening_channels()"); !slices.Equal(got, []string{"jobs"}) {
		t.Errorf("it listens on %v", got)
	}
	c.Node(1).ConnectAs("ledgerline", "other").Do("NOTIFY jobs, 'elsewhere'")
	sender.Do("NOTIFY gone, 'gone'; NOTIFY undone, 'undone'; CREATE TABLE t (n int UNIQUE DEFERRABLE INITIALLY DEFERRED); NOTIFY jobs, 'ddl'")
	sender.Do("BEGIN; NOTIFY jobs, 'rolled back'; ROLLBACK")
	sender.Fails(pgerr.UniqueViolation, "NOTIFY jobs, 'failed'; INSERT INTO t VALUES (1), (1)")
	sender.Fails(pgerr.InvalidParameterValue, "SELECT pg_notify('jobs', 'failed'), pg_notify('jobs', repeat('x', 8000))")
	sender.Fails(pgerr.InvalidParameterValue, "SELECT pg_notify(NULL, 'x')")
	sender.Do("BEGIN; NOTIFY jobs, 'a'; SAVEPOINT s; NOTIFY jobs, 'b'; NOTIFY jobs, 'x'; ROLLBACK TO s; NOTIFY jobs, 'a'; NOTIFY jobs, 'b'; COMMIT")
	sender.Do("INSERT INTO t VALUES (5) RETURNING pg_notify('jobs', n::text)")
	sender.Do("SELECT pg_notify($1, (n + 1)::text) FROM t", "jobs")
	want("ddl a b 5 6")

	first.Do("BEGIN")
	sender.Do("NOTIFY jobs, 'kept'")
	first.Do("COMMIT")
	want("kept")

	// All nodes send at once.
	const each = 30
	second.Do("LISTEN jobs")
	var done []<-chan error
	for _, n := range c.Nodes {
		var script strings.Builder
		for i := range each {
			fmt.Fprintf(&script, "BEGIN; NOTIFY jobs, '%d %02d'; COMMIT; ", n.ID, i)
		}
		done = append(done, n.Connect().Go(script.String()+"NOTIFY jobs, 'last'"))
	}
	var one, other []string
	for _, sent := range done {
		if err := <-sent; err != nil {
			t.Fatal(err)
		}
		one, other = append(one, received(first)...), append(other, received(second)...)
	}
	same := slices.Equal(one, other)
	slices.SortStableFunc(other, func(a, b string) int { return cmp.Compare(a[0], b[0]) })
	if !same || len(slices.Compact(other)) != each*len(done) || len(one) != each*len(done) || !slices.IsSorted(other) {
		t.Errorf("got %v; the same at both listeners: %t", one, same)
	}
}

func TestAListenerIsDisconnectedIfANodeDiesBeforeItNotifies(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1})
	sender, listener, bystander := c.Node(3).Connect(), c.Node(1).Connect(), c.Node(1).Connect()
	sender.Do("CREATE TABLE t (n int)")
	listener.Do("LISTEN jobs")
	bystander.Do("LISTEN other")
	point := c.Node(3).Point("sql.notifying")
	point.Hold()
	sent := sender.Go("INSERT INTO t VALUES (1); NOTIFY jobs")
	point.AwaitHeld()
	c.Node(3).Kill()
	<-sent

	ctx, cancel := context.WithTimeout(t.Context(), 2*testcluster.WaitTimeout)
	defer cancel()
	if n, err := listener.WaitForNotification(ctx); err == nil || !strings.Contains(err.Error(), "may have missed notifications (SQLSTATE 57P01)") {
		t.Fatalf("got %v, %v", n, err)
	}
	c.Node(3).Restart()
	if rows := bystander.Int("SELECT count(*) FROM t"); rows != 1 {
		t.Errorf("got %d rows", rows)
	}
	c.Node(3).Connect().Do("NOTIFY other")
	if _, err := bystander.WaitForNotification(ctx); err != nil {
		t.Error(err)
	}
}

// Listeners are disconnected at a deadline. So DDL that notifies needs a commit point, which that can bind,
// and a listener that comes between it and the install must wait.
func TestAListenerCannotSlipBetweenACommitAndItsDDL(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1)
	sender, listener, impatient := n.Connect(), n.Connect(), n.Connect()
	committed, installing := n.Point("change.committed"), n.Point("change.commit.installing")
	installing.Hold()
	sent := sender.Go("CREATE TABLE made (n int); NOTIFY reload")
	installing.AwaitHeld()
	committed.AwaitHits(1)

	listened := listener.Go("LISTEN reload")
	if impatient.Try("SET statement_timeout = '500ms'; LISTEN reload") == nil && impatient.Try("SELECT 1") == nil {
		t.Error("a session listens, and has the old definitions")
	}
	installing.Release()
	if err := cmp.Or(<-listened, listener.Try("SELECT 1 / count(*) FROM pg_tables WHERE tablename = 'made'"), <-sent); err != nil {
		t.Error(err)
	}
}

func TestAListenerIsDisconnectedOnceItMayNotConnect(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(1)
	admin := n.Connect()
	admin.Do("CREATE USER app")
	listener := testcluster.Connect(t, n.DSN+"&user=app")
	listener.Do("LISTEN jobs")
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.WaitTimeout)
	defer cancel()
	admin.Do("NOTIFY jobs")
	if _, err := listener.WaitForNotification(ctx); err != nil {
		t.Fatal(err)
	}
	admin.Do("REVOKE CONNECT ON DATABASE ledgerline FROM PUBLIC")
	admin.Do("NOTIFY jobs, 'secret'")
	if got, err := listener.WaitForNotification(ctx); testcluster.Code(err) != pgerr.InsufficientPrivilege {
		t.Errorf("got %v, %v", got, err)
	}
}
