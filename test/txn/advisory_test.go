package txn

import (
	"cmp"
	"errors"
	"fmt"
	"testing"
	"time"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func TestAnAdvisoryLockEndsOnlyWithItsSession(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	holder, waiter := c.Node(1).Connect(), c.Node(2).Connect()
	holder.Do("CREATE TABLE migrations (version int PRIMARY KEY, by text)")

	// A closed connection hands its lock on.
	leaver, operator := c.Node(3).Connect(), c.Node(3).Connect()
	leaver.Do("SELECT pg_advisory_lock(7)")
	done := holder.Go("SELECT pg_advisory_lock(7)")
	testcluster.Eventually(t, "the wait to show", func() error {
		got := operator.Text("SELECT max(pg_blocking_pids(pid)::text) FROM pg_stat_activity WHERE wait_event = 'advisory'")
		if want := fmt.Sprintf("{%d}", leaver.PgConn().PID()); got != want {
			return fmt.Errorf("got %s, want %s", got, want)
		}
		return nil
	})
	leaver.PgConn().Conn().Close()
	if err := <-done; err != nil {
		t.Fatal(err)
	}

	// The lock outlasts a member of etcd.
	c.Node(3).Restart()
	if waiter.Text("SELECT pg_try_advisory_lock(7)") != "f" {
		t.Fatal("a restart of another node has freed the lock")
	}

	// The holder's node is paused in a commit, until another session has the lock.
	c.Node(1).Point("table.commit").PauseNode()
	done = holder.Go("INSERT INTO migrations VALUES (1, 'old')")
	c.Node(1).AwaitPaused()
	waiter.Do("SELECT pg_advisory_lock(7)")
	c.Node(1).Resume()
	if err := <-done; err == nil || holder.Try("SELECT 1") == nil {
		t.Errorf("the old holder's commit gave %v, or its session is still there", err)
	}
	if rows := waiter.Rows("SELECT * FROM migrations"); len(rows) != 0 {
		t.Errorf("the old holder has written %q", rows)
	}
}

// These statements take effect in etcd, where no shard holds them to a deadline.
func TestAPausedHolderChangesNoDefinitionOrSequence(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1})
	paused, next := c.Node(1), c.Node(2).Connect()
	next.Do("CREATE TABLE t (id int PRIMARY KEY, v int); CREATE ROLE r; CREATE SEQUENCE unused; CREATE SEQUENCE served")
	next.Do("SELECT nextval('served')")
	var outcomes []<-chan error
	statements := map[string][]string{
		"change.recording": {"CREATE TABLE late (id int)", "CREATE INDEX late_index ON t (v)", "GRANT SELECT ON t TO r"},
		"sequence.setting": {"SELECT setval('unused', 50)", "SELECT setval('served', 1000000)"},
	}
	for point, some := range statements {
		paused.Point(point).Hold()
		for i, statement := range some {
			holder := paused.Connect()
			holder.Do("SELECT pg_advisory_lock_shared(7)")
			outcomes = append(outcomes, holder.Go(statement))
			paused.Point(point).AwaitHits(i + 1)
		}
	}
	// A node that is cut off ends its sessions in time, but cannot recall a write that it has sent.
	paused.SetFault("advisory.keep-sessions", true)
	paused.Pause()
	next.Do("SELECT pg_advisory_lock(7)")
	paused.Resume()
	paused.AwaitServing()
	for point := range statements {
		paused.Point(point).Release()
	}
	for _, outcome := range outcomes {
		if err := <-outcome; testcluster.Code(err) != pgerr.AdminShutdown {
			t.Errorf("a statement of the former holder gave %v", err)
		}
	}
	next.Do("SELECT ledgerline.wait_job(id) FROM ledgerline.jobs")
	const state = "SELECT to_regclass('late'), to_regclass('late_index'), has_table_privilege('r', 't', 'SELECT'), nextval('unused'), nextval('served') < 1000000"
	if got, want := next.Text(state), "NULL|NULL|f|1|t"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestADeadlockOfAdvisoryLocksAndRowLocksCostsOneStatement(t *testing.T) {
	t.Parallel()
	c := startWithoutElections(t, 0)
	c.Node(1).Connect().Do("CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t SELECT n, 0 FROM generate_series(0, 3) n")
	take := func(lock int) string { // the even locks are advisory
		return fmt.Sprintf([]string{"SELECT pg_advisory_xact_lock(%d)", "UPDATE t SET v = v + 1 WHERE id = %d"}[lock%2], lock)
	}
	for _, length := range []int{2, 4} {
		conns, done := make([]*testcluster.Conn, length), make([]<-chan error, length)
		for i := range conns {
			conns[i] = c.Node(i%3 + 1).Connect()
			conns[i].Do("BEGIN; " + take(i))
		}
		for i := 1; i < length; i++ {
			done[i] = conns[i].Go(take((i+1)%length) + "; ROLLBACK")
		}
		// It is a wait for a row that closes the cycle, after the others have looked for one.
		select {
		case err := <-done[length-1]:
			t.Fatalf("a wait that is in no cycle ended with %v", err)
		case <-time.After(2 * time.Second):
		}
		done[0] = conns[0].Go(take(1) + "; ROLLBACK")
		victims := 0
		for i := range done {
			if err := <-done[i]; testcluster.Code(err) == pgerr.DeadlockDetected {
				victims++
			} else if err != nil {
				t.Error(err)
			}
		}
		if victims != 1 {
			t.Errorf("a cycle of %d cost %d statements", length, victims)
		}
	}
}

// A migration tool holds its advisory lock while the job of its ALTER TABLE waits for a row.
func TestADeadlockThroughAJobCostsOneStatement(t *testing.T) {
	t.Parallel()
	c := startWithoutElections(t, 0)
	migrator, writer, admin := c.Node(1).Connect(), c.Node(2).Connect(), c.Node(3).Connect()
	admin.Do("CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0)")
	migrator.Do("SELECT pg_advisory_lock(1)")
	awaitWaiters := func(n int64) {
		testcluster.Eventually(t, "the waits for locks", func() error {
			if got := admin.Int("SELECT count(*) FROM pg_locks WHERE NOT granted"); got != n {
				return fmt.Errorf("there are %d", got)
			}
			return nil
		})
	}
	for _, wait := range []struct{ detached, statement string }{
		{"", "ALTER TABLE t ADD a float DEFAULT random()"},
		{"ALTER TABLE t ADD b float DEFAULT random(), ADD CONSTRAINT u UNIQUE (v)", "CREATE INDEX IF NOT EXISTS u ON t (v)"},
	} {
		writer.Do("BEGIN; UPDATE t SET v = v + 1")
		if wait.detached != "" {
			admin.Do("SET ledgerline.detach = on; " + wait.detached)
		}
		migrated := migrator.Go(wait.statement)
		awaitWaiters(1)
		writer.Fails(pgerr.DeadlockDetected, "SELECT pg_advisory_xact_lock(1)")
		writer.Do("ROLLBACK")
		if err := <-migrated; err != nil {
			t.Fatal(err)
		}
	}
	if locks := admin.Int("SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'"); locks != 1 {
		t.Errorf("%d advisory locks are left", locks)
	}

	// A job that nobody waits for closes no cycle.
	writer.Do("BEGIN; UPDATE t SET v = v + 1")
	migrator.Do("SET ledgerline.detach = on; ALTER TABLE t ADD c float DEFAULT random()")
	awaitWaiters(1)
	writer.Fails(pgerr.LockNotAvailable, "SET lock_timeout = '3s'; SELECT pg_advisory_xact_lock(1)")
}

func TestALongerDeadlockThroughWaitJobCostsOneStatement(t *testing.T) {
	t.Parallel()
	c := startWithoutElections(t, 0)
	first, second, admin := c.Node(1).Connect(), c.Node(2).Connect(), c.Node(3).Connect()
	admin.Do("CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE u (id int PRIMARY KEY); INSERT INTO t VALUES (1); INSERT INTO u VALUES (1)")
	admin.Do("SET ledgerline.detach = on")
	const lockT, lockU, advisory = "SELECT * FROM t FOR UPDATE", "SELECT * FROM u FOR UPDATE", "SELECT pg_advisory_xact_lock(1)"
	columns := 0
	// fill starts a job, and returns the statement that waits for it.
	fill := func(table string) string {
		columns++
		return fmt.Sprintf("SELECT ledgerline.wait_job(%d)", admin.Int(fmt.Sprintf("ALTER TABLE %s ADD c%d float DEFAULT random()", table, columns)))
	}
	const begin = "BEGIN; SET LOCAL statement_timeout = '60s'; "

	// The first waits for a job, which waits for the second, which waits for the first.
	for _, through := range []string{"a row", "an advisory lock", "another job"} {
		closing := lockU
		if through == "an advisory lock" {
			closing = advisory
		}
		first.Do(begin + closing)
		second.Do(begin + lockT)
		wait := fill("t")
		if through == "another job" {
			closing = fill("u")
		}
		outcomes := make(chan error, 2)
		for conn, statement := range map[*testcluster.Conn]string{first: wait, second: closing} {
			go func() { outcomes <- errors.Join(conn.Try(statement), conn.Try("ROLLBACK")) }()
		}
		one, other := <-outcomes, <-outcomes
		if testcluster.Code(cmp.Or(one, other)) != pgerr.DeadlockDetected || one != nil && other != nil {
			t.Fatalf("through %s, the statements end with %v and %v", through, one, other)
		}
		admin.Do(wait)
		admin.Do(closing)
	}

	// Rows that the job does not need close no cycle.
	first.Do(begin + lockU)
	second.Do(begin + lockT)
	waited := first.Go(fill("t"))
	time.Sleep(3 * time.Second)
	second.Do("ROLLBACK")
	if err := <-waited; err != nil {
		t.Fatal(err)
	}
	if locks := admin.Int("SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'"); locks != 0 {
		t.Errorf("%d advisory locks are left", locks)
	}
}

func TestAClientsLockIsNotTakenForAWaitForAJob(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1)
	migrator, writer, admin := n.Connect(), n.Connect(), n.Connect()
	admin.Do("CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0)")
	migrator.Do("SELECT pg_advisory_lock(1)")
	writer.Do("SET statement_timeout = '30s'")
	filling := n.Point("change.filling")
	filling.Hold()
	migrated := migrator.Go("ALTER TABLE t ADD r float DEFAULT random()")
	filling.AwaitHeld()
	key := fmt.Sprintf("(2610, %d)", int32(admin.Int("SELECT objid::bigint FROM pg_locks WHERE classid = 2610")))
	filling.Release()
	if err := <-migrated; err != nil {
		t.Fatal(err)
	}

	// It does not hide another's wait.
	admin.Do("SELECT pg_advisory_lock" + key)
	writer.Do("BEGIN; UPDATE t SET v = v + 1")
	migrated = migrator.Go("ALTER TABLE t ADD a float DEFAULT random()")
	writer.Fails(pgerr.DeadlockDetected, "SELECT pg_advisory_xact_lock(1)")
	writer.Do("ROLLBACK")
	if err := <-migrated; err != nil {
		t.Fatal(err)
	}
	admin.Do("SELECT pg_advisory_unlock_all()")

	// Nor does it count as one.
	writer.Do("BEGIN; UPDATE t SET v = v + 1")
	migrator.Do("SELECT pg_advisory_lock_shared" + key)
	migrator.Do("SET ledgerline.detach = on; ALTER TABLE t ADD b float DEFAULT random()")
	writer.Fails(pgerr.LockNotAvailable, "SET lock_timeout = '3s'; SELECT pg_advisory_xact_lock(1)")
}

func TestEachDatabaseHasItsOwnAdvisoryLocksThroughoutAnUpgrade(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Release: testcluster.FormatSix})
	c.Node(1).Connect().Do("CREATE DATABASE shop")
	expect := func(conn *testcluster.Conn, sql, want string) {
		t.Helper()
		if got := conn.Text(sql); got != want {
			t.Fatalf("%s gives %s, and not %s", sql, got, want)
		}
	}
	upgrade := func(node int) {
		c.Node(node).Upgrade()
		c.Node(node).Restart()
	}
	upgrade(1)
	holder, old := c.Node(1).ConnectAs("ledgerline", "shop"), c.Node(2).ConnectAs("ledgerline", "shop")
	holder.Do("SELECT pg_advisory_lock(1)")
	old.Do("SELECT pg_advisory_lock(2)")
	expect(old, "SELECT pg_try_advisory_lock(1)", "f")
	expect(holder, "SELECT pg_try_advisory_lock(2)", "f")
	old.Do("SELECT pg_advisory_unlock(2)")
	upgrade(2)
	upgrade(3)
	c.AwaitNewest()

	rival, stranger := c.Node(2).ConnectAs("ledgerline", "shop"), c.Node(3).Connect()
	expect(rival, "SELECT pg_try_advisory_lock(1)", "f")
	expect(holder, "SELECT pg_try_advisory_lock(1)", "t")
	expect(holder, "SELECT pg_advisory_unlock(1) AND pg_advisory_unlock(1)", "t")
	expect(rival, "SELECT pg_try_advisory_lock(1)", "t")
	expect(holder, "SELECT pg_try_advisory_lock(1)", "f")
	expect(stranger, "SELECT pg_try_advisory_lock(1)", "t")
	expect(stranger, `SELECT string_agg(datname, ' ' ORDER BY datname)
		FROM pg_locks JOIN pg_database d ON d.oid = database WHERE locktype = 'advisory' AND granted`, "ledgerline shop")
}
