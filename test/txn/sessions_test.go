package txn

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func connectAll(cluster *testcluster.Cluster) (conns []*testcluster.Conn) {
	for _, node := range cluster.Nodes {
		conns = append(conns, node.Connect())
	}
	return conns
}

// startWithoutElections is for a test that fails no node, and expects every row lock to last. Otherwise
// a leader that is starved for a moment would be deposed, and lose them.
func startWithoutElections(t *testing.T, shards int) *testcluster.Cluster {
	return testcluster.Start(t, testcluster.Options{Shards: shards, Faults: []string{"replica.long-election-timeout"}})
}

// shows waits for the rows of a query of a system view, which leaves out a node that is slow to answer.
func shows(t *testing.T, conn *testcluster.Conn, query string, want ...string) {
	t.Helper()
	testcluster.Eventually(t, query, func() error {
		if got := conn.Rows(query); !slices.Equal(got, want) {
			return fmt.Errorf("got %q, want %q", got, want)
		}
		return nil
	})
}

func TestAnAcknowledgedWriteIsSeenAtOnceOnEveryNode(t *testing.T) {
	t.Parallel()
	conns := connectAll(testcluster.Start(t, testcluster.Options{}))
	conns[0].Do("create table counters (id int primary key, plain bigint, indexed bigint unique)")
	conns[0].Do("insert into counters values (0, 0, null), (1, 0, null), (2, 0, null), (3, 0, null), (4, 0, null)")
	for n := range int64(300) {
		writer, reader, id := conns[n%3], conns[(n+1+n/3%2)%3], n%5
		writer.Do("update counters set plain = $1 where id = $2", n, id) // one shard
		if got := reader.Int("select plain from counters where id = $1", id); got != n {
			t.Fatalf("read %d after %d was acknowledged", got, n)
		}
		writer.Do("update counters set indexed = $1 where id = $2", n, id) // several
		if got := reader.Rows("select id from counters where indexed = $1", n); len(got) != 1 {
			t.Fatalf("the index gave %v for %d after it was acknowledged", got, n)
		}
		if committed, read := writer.Int("select ledgerline.last_commit()"), reader.Int("select ledgerline.snapshot()"); read < committed {
			t.Fatalf("a snapshot at %d was taken after a commit at %d", read, committed)
		}
	}
}

// Autocommit statements never see a conflict, whichever path they take.
func TestNoIncrementOfAHotRowIsLost(t *testing.T) {
	t.Parallel()
	cluster := startWithoutElections(t, 0)
	conn := cluster.Nodes[0].Connect()
	conn.Do("create table hot (id int primary key, name text unique, n int, indexed int)")
	conn.Do("create index on hot (indexed)")
	conn.Do("insert into hot values (1, 'one', 0, 0)")
	statements := []string{
		"update hot set n = n + 1 where id = 1",
		"update hot set n = n + 1, indexed = n + 1 where id = 1",
		"update hot set n = n + 1 where name = 'one'",
		"insert into hot values (1, 'one', 0, 0) on conflict (id) do update set n = hot.n + 1",
		"insert into hot values (2, 'one', 0, 0) on conflict (name) do update set n = hot.n + 1",
		"begin; select * from hot for update; update hot set n = n + 1; commit",
	}
	const rounds = 40
	var clients sync.WaitGroup
	for i, statement := range slices.Concat(statements, statements) {
		client := cluster.Nodes[i%3].Connect()
		clients.Go(func() {
			for range rounds {
				if err := client.Try(statement); err != nil {
					t.Errorf("%s: %v", statement, err)
					return
				}
			}
		})
	}
	clients.Wait()
	if got, want := conn.Int("select n from hot"), int64(2*len(statements)*rounds); got != want {
		t.Errorf("%d increments came to %d", want, got)
	}
}

func TestADeadlockCostsExactlyOneTransaction(t *testing.T) {
	t.Parallel()
	conns := connectAll(startWithoutElections(t, 0))
	conns[0].Do("create table ring (id int primary key, n int)")
	conns[0].Do("insert into ring values (0, 0), (1, 0), (2, 0)")
	for i, conn := range conns {
		conn.Do("begin")
		conn.Do("update ring set n = n + 1 where id = $1", i)
	}
	outcomes := make(chan pgerr.Code)
	for i, conn := range conns {
		go func() {
			err := conn.Try("update ring set n = n + 1 where id = $1", (i+1)%len(conns))
			outcomes <- testcluster.Code(errors.Join(err, conn.Try("commit")))
		}()
	}
	got := []pgerr.Code{<-outcomes, <-outcomes, <-outcomes}
	slices.Sort(got)
	if !slices.Equal(got, []pgerr.Code{"", "", pgerr.DeadlockDetected}) {
		t.Errorf("the three transactions ended in %q", got)
	}
	if total := conns[0].Int("select sum(n) from ring"); total != 4 {
		t.Errorf("two transactions of two increments each came to %d", total)
	}
}

// The trap: a transaction misses its own rows through an index, because their
// entries are derived only at commit. Here the index is younger than the rows.
func TestTrapOwnRowsAreSeenThroughAnIndex(t *testing.T) {
	t.Parallel()
	conns := connectAll(startWithoutElections(t, 0))
	writer, other := conns[0], conns[1]
	other.Do("create table items (id int primary key, code int, note text)")
	other.Do("insert into items values (1, 10, 'kept'), (2, 20, 'moved'), (3, 30, 'deleted')")
	writer.Do("begin")
	writer.Do("insert into items values (4, 15, 'added')")
	writer.Do("update items set code = 5 where id = 2")
	writer.Do("delete from items where id = 3")
	other.Do("create unique index items_code on items (code)")

	const query = "select code, note from items where code > 0 order by code"
	check := func(conn *testcluster.Conn, want string) {
		t.Helper()
		conn.Do("set enable_seqscan = off")
		if plan := strings.Join(conn.Rows("explain "+query), "\n"); !strings.Contains(plan, "using items_code") {
			t.Fatalf("the index is not used:\n%s", plan)
		}
		if got := fmt.Sprint(conn.Rows(query)); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
	check(writer, "[5|moved 10|kept 15|added]")
	check(other, "[10|kept 20|moved 30|deleted]")
	writer.Do("savepoint s")
	if err := writer.Fails(pgerr.UniqueViolation, "insert into items values (5, 15, 'twin')"); err.Detail != "Key (code)=(15) already exists." {
		t.Errorf("detail: %s", err.Detail)
	}
	writer.Do("rollback to s")
	writer.Do("commit")
	check(other, "[5|moved 10|kept 15|added]")
}

// The trap: a change of leader loses a lock, another transaction changes the
// row, and the first commits entries that it derived from the stale one.
func TestTrapALostLockCannotCorruptAnIndex(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Shards: 1})
	conn := cluster.Nodes[0].Connect()
	conn.Do("create table items (id int primary key, code int unique)")
	conn.Do("insert into items values (1, 10), (2, 20)")
	leader := cluster.Node(int(conn.Int("select leader from ledgerline.shards")))
	survivor := cluster.Nodes[leader.ID%3]
	writer, reader, rival := survivor.Connect(), survivor.Connect(), survivor.Connect()
	writer.Do("begin; update items set code = 11 where id = 1")
	reader.Do("begin; select * from items where id = 2 for update; insert into items values (3, 30)")
	leader.Kill()
	testcluster.Eventually(t, "a new leader", func() error { return rival.Try("update items set code = id * 100") })
	writer.Fails(pgerr.SerializationFailure, "commit")
	reader.Fails(pgerr.SerializationFailure, "commit")
	rival.Do("set enable_seqscan = off")
	if got := fmt.Sprint(rival.Rows("select code, id from items where code > 0 order by code")); got != "[100|1 200|2]" {
		t.Errorf("the index holds %s", got)
	}
}

// An autocommit statement that has lost a row's lock starts again. If its commit waited for that row
// with its other locks, it could deadlock with a transaction that takes the rows in the same order.
func TestAStatementThatLostALockDoesNotWaitWithItsOthers(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Shards: 1})
	conn := cluster.Nodes[0].Connect()
	conn.Do("create table items (id int primary key, n int)")
	conn.Do("insert into items values (1, 0), (2, 0)")
	leader := cluster.Node(int(conn.Int("select leader from ledgerline.shards")))
	survivor := cluster.Nodes[leader.ID%3]
	writer, rival := survivor.Connect(), survivor.Connect()
	committing := survivor.Point("table.commit")
	committing.HoldNext()
	done := writer.Go("update items set n = n + 1")
	committing.AwaitHeld()
	leader.Kill()
	// If the leadership had moved before the kill, the lock is not lost.
	testcluster.Eventually(t, "a new leader", func() error { return rival.Try("select * from items") })
	if rival.Try("begin; select * from items where id = 1 for update nowait") != nil {
		committing.Release()
		<-done
		return
	}
	started := survivor.Point("table.statement").Hits()
	committing.Release()
	testcluster.Eventually(t, "the statement starts again", func() error {
		if survivor.Point("table.statement").Hits() == started {
			return errors.New("it has not")
		}
		return nil
	})
	rival.Do("rollback")
	if err := <-done; err != nil || rival.Int("select sum(n) from items") != 2 {
		t.Errorf("the update got %v, and the rows are %v", err, rival.Rows("select n from items"))
	}
}

// Locks are lost with their leader. A transaction that wrote nothing must learn at
// its commit whether another has had one of them, even if that has left the row as it was.
func TestATransactionThatOnlyLocksIsToldOfAChangedRow(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Shards: 1})
	conn := cluster.Nodes[0].Connect()
	conn.Do("create table items (id int primary key, n int)")
	conn.Do("insert into items values (1, 0), (2, 0), (3, 0), (4, 0)")
	leader := cluster.Node(int(conn.Int("select leader from ledgerline.shards")))
	survivor := cluster.Nodes[leader.ID%3]
	updated, deleted, undone, untouched, rival := survivor.Connect(), survivor.Connect(), survivor.Connect(), survivor.Connect(), survivor.Connect()
	updated.Do("begin; select * from items where id = 1 for update")
	deleted.Do("begin isolation level repeatable read; select * from items where id = 2 for update")
	undone.Do("begin; select * from items where id = 3 for update; insert into items values (5, 0); delete from items where id = 5")
	untouched.Do("begin isolation level serializable; select * from items; select * from items where id = 4 for update")
	leader.Kill()
	testcluster.Eventually(t, "a new leader", func() error { return rival.Try("update items set n = 1 where id in (1, 3)") })
	rival.Do("delete from items where id = 2")
	rival.Do("select * from items where id = 4 for update")
	updated.Fails(pgerr.SerializationFailure, "commit")
	deleted.Fails(pgerr.SerializationFailure, "commit")
	undone.Fails(pgerr.SerializationFailure, "commit")
	untouched.Fails(pgerr.SerializationFailure, "commit")
}

// The statement locks one row and waits for another. Meanwhile it loses the first lock, and the
// holder of the second changes both rows.
func TestAStatementThatLostALockDoesNotShowHalfOfAChange(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Shards: 6})
	conn := cluster.Nodes[0].Connect()
	conn.Do("create table items (id int primary key, n int)")
	conn.Do("insert into items select id, 0 from generate_series(1, 30) id")
	var first, second, doomed, survivor int
	testcluster.Eventually(t, "two rows with different leaders", func() error {
		conn.Do("begin; select * from items for update")
		defer conn.Do("rollback")
		const rows = "(select btrim(key, '(id)=')::int id, leader from pg_locks join ledgerline.shards s on s.id = shard)"
		pair := conn.Rows("select a.id, b.id, a.leader, b.leader from " + rows + " a join " + rows + " b on a.id < b.id and a.leader <> b.leader limit 1")
		_, err := fmt.Sscanf(strings.Join(pair, ""), "%d|%d|%d|%d", &first, &second, &doomed, &survivor)
		return err
	})
	reader, rival := cluster.Node(survivor).Connect(), cluster.Node(survivor).Connect()
	rival.Do("begin")
	rival.Do("update items set n = 1 where id = $1", second)
	var seen []string
	done := make(chan error)
	go func() {
		var err error
		seen, err = reader.TryRows("select n from items where id in ($1, $2) order by id for update", first, second)
		done <- err
	}()
	testcluster.Eventually(t, "the reader waits", func() error {
		if conn.Int("select count(*) from pg_locks where not granted") == 0 {
			return errors.New("nobody waits")
		}
		return nil
	})
	cluster.Node(doomed).Kill()
	// If the leadership had moved before the kill, the lock is not lost, and the two deadlock.
	if rival.Try("update items set n = 1 where id = $1", first) == nil {
		_ = rival.Try("commit")
	}
	rival.Do("rollback")
	if err := <-done; err == nil && seen[0] != seen[1] {
		t.Errorf("the statement returned %v", seen)
	}
}

func TestSnapshotsTravelBetweenNodesUntilTheyAreCollected(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Flags: []string{"--retention", "1s", "--lease", "4s"}})
	conns := connectAll(cluster)
	exporter, importer, writer, idler := conns[0], conns[1], conns[2], cluster.Nodes[0].Connect()
	writer.Do("create table items (id int primary key, n int)")
	writer.Do("insert into items values (1, 1), (2, 1), (3, 1)")
	idler.Do("begin; select * from items; insert into items values (4, 0)") // between statements it holds no snapshot
	expired := exporter.Text("select pg_export_snapshot()")
	exporter.Do("begin isolation level repeatable read")
	held := exporter.Text("select pg_export_snapshot()")
	writer.Do("update items set n = n + 1")

	readAt := func(snapshot string) error {
		defer importer.Do("rollback")
		err := importer.Try(fmt.Sprintf("begin isolation level repeatable read; set transaction snapshot '%s'", snapshot))
		var total int64
		if err == nil {
			err = importer.QueryRow(t.Context(), "select sum(n) from items").Scan(&total)
		}
		if err == nil && total != 3 {
			t.Fatalf("the sum at %s is %d", snapshot, total)
		}
		return err
	}
	awaitCollection := func(snapshot string) {
		testcluster.Eventually(t, "the snapshot is too old", func() error {
			writer.Do("update items set n = n + 1")
			if err := readAt(snapshot); testcluster.Code(err) != pgerr.SnapshotTooOld {
				return fmt.Errorf("the read ended in %v", err)
			}
			return nil
		})
	}
	awaitCollection(expired)
	if err := readAt(held); err != nil {
		t.Errorf("a snapshot that is still open: %v", err)
	}
	exporter.Do("commit")
	awaitCollection(held)
	idler.Do("commit")
	// A node whose last probe of the clock was slow exports such a snapshot.
	ahead := importer.Text("select (ledgerline.snapshot() + 3000000000)::text")
	importer.Do(fmt.Sprintf("begin isolation level repeatable read; set transaction snapshot '%s'; rollback", ahead))
	if err := readAt("9000000000000000000"); testcluster.Code(err) != pgerr.InvalidParameterValue {
		t.Errorf("a snapshot in the future: %v", err)
	}
}

func TestATableThatGoesAwayFailsItsWritersClearly(t *testing.T) {
	t.Parallel()
	conns := connectAll(testcluster.Start(t, testcluster.Options{}))
	conns[0].Do("create table items (id int primary key)")
	conns[0].Do("begin; insert into items values (1)")
	conns[1].Do("truncate items")
	conns[0].Fails(pgerr.SerializationFailure, "commit")
	if n := conns[2].Int("select count(*) from items"); n != 0 {
		t.Errorf("%d rows after TRUNCATE", n)
	}
	conns[0].Do("begin; insert into items values (1)")
	conns[1].Do("drop table items")
	conns[0].Fails(pgerr.UndefinedTable, "commit")
}

// TRUNCATE and DROP wait for no reader. So a snapshot from before them must be
// refused, or it would see the rows vanish.
func TestAnOldSnapshotNeverFindsItsRowsGone(t *testing.T) {
	t.Parallel()
	conns := connectAll(testcluster.Start(t, testcluster.Options{}))
	const create, count = "create table items (id int primary key, n int unique)", "select count(*) from items"
	conns[0].Do(create)
	for _, emptying := range []string{"truncate items", "drop table items; " + create} {
		for _, read := range []string{count, count + " where id = 1", count + " where n = 1"} {
			conns[0].Do("insert into items values (1, 1)")
			conns[0].Do("begin isolation level repeatable read")
			snapshot := conns[0].Text("select pg_export_snapshot() from items")
			conns[1].Do("begin; " + count)

			conns[2].Do(emptying)
			conns[0].Fails(pgerr.SerializationFailure, read)
			conns[0].Do("rollback; begin isolation level repeatable read; set transaction snapshot '" + snapshot + "'")
			conns[0].Fails(pgerr.SnapshotTooOld, read)
			conns[0].Do("rollback; begin isolation level repeatable read")
			for _, conn := range conns[:2] { // a new snapshot, and READ COMMITTED
				if n := conn.Int(read); n != 0 {
					t.Errorf("%s: %d rows after %s", read, n, emptying)
				}
				conn.Do("commit")
			}
		}
	}
}

func TestAnOldSnapshotFindsNoOtherTableUnderARenamedOnesName(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1)
	admin, reader := node.Connect(), node.Connect()
	const copied = "create table copy (id int primary key); insert into copy table items"
	for _, steps := range [][]string{
		{copied, "drop table items; alter table copy rename to items"},
		{copied, "alter table items rename to old", "alter table copy rename to items"},
		{"alter table items rename to old; create table items (id int)", "insert into items table old"},
		{"alter table items rename to old; alter table earlier rename to items; alter table old rename to earlier"},
	} {
		admin.Do("drop table if exists items, old, earlier")
		admin.Do("create table earlier (id int); create table items (id int primary key); insert into items values (1)")
		reader.Do("begin isolation level repeatable read; table items")
		for _, step := range steps {
			admin.Do(step)
		}
		reader.Fails(pgerr.SerializationFailure, "select id from items")
		reader.Do("rollback; table items")
	}
}

// As in PostgreSQL. No snapshot can have seen other rows under a name that is new.
func TestAnOldSnapshotFindsANewTableEmptyAndOutlivesIndexChanges(t *testing.T) {
	t.Parallel()
	conns := connectAll(testcluster.Start(t, testcluster.Options{}))
	conns[1].Do("create table gone (id int); drop table gone")
	conns[1].Do("create table items (id int primary key, n int); create index stale on items (n)")
	conns[1].Do("insert into items values (1, 1)")
	conns[0].Do("set enable_seqscan = off")
	conns[0].Do("begin isolation level repeatable read; select * from items")
	for _, change := range []string{
		"create table fresh (id int primary key); insert into fresh values (1)",
		"alter index stale set (visible = false)",
		"drop index stale",
		"create unique index stale on items (n)",
	} {
		conns[1].Do(change)
		got := [2]int64{conns[0].Int("select count(*) from fresh"), conns[0].Int("select count(*) from items where n = 1")}
		if got != [2]int64{0, 1} {
			t.Errorf("after %s, the counts are %d", change, got)
		}
	}
	conns[0].Do("update items set n = 2; commit")
}

func TestOwnRowsAreTheSameThroughAnIndex(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1}).Nodes[0]
	conn, other := node.Connect(), node.Connect()
	conn.Do("set enable_seqscan = off")

	// The snapshot keeps a row that has been deleted, so one unique value has two rows.
	other.Do("create table listings (id int primary key, slug text unique, price int); insert into listings values (1, 'lamp', 10)")
	conn.Do("begin isolation level repeatable read; select count(*) from listings")
	other.Do("delete from listings")
	conn.Do("insert into listings values (2, 'lamp', 20)")
	for query, want := range map[string]string{
		"select max(price) from listings where slug = 'lamp'":                  "20",
		"select price from listings where slug = 'lamp' order by price desc":   "20 10",
		"select id from listings where slug = 'lamp' order by id desc limit 1": "2",
	} {
		if got := strings.Join(conn.Rows(query), " "); got != want {
			t.Errorf("%s: got %s, want %s", query, got, want)
		}
	}
	conn.Do("commit")

	// A version that a new index cannot hold fails whoever sees it, and nobody else.
	const query = "select id from notes where s > 'b'"
	other.Do("create table notes (id int primary key, s text)")
	conn.Do("begin; insert into notes values (1, repeat('x', 5000)); savepoint long; update notes set s = 'a'")
	other.Do("create index on notes (s)")
	if got := conn.Rows(query); len(got) > 0 {
		t.Errorf("got the rows %v", got)
	}
	conn.Do("rollback to long")
	conn.Fails(pgerr.ProgramLimitExceeded, query)
}

func TestAJobDoesNotReplaceTheSnapshotOfItsBlock(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1}).Nodes[0]
	conn, other := node.Connect(), node.Connect()
	other.Do("create table items (id int primary key, n int); insert into items values (1, 0); create table others as table items")
	for _, level := range []string{"repeatable read", "serializable"} {
		conn.Do("begin isolation level " + level)
		before := conn.Int("select n from others")
		other.Do("update others set n = n + 1")
		conn.Do("create index on items (n)")
		if after := conn.Int("select n from others"); after != before {
			t.Errorf("%s: it read %d, and then %d", level, before, after)
		}
		if err := conn.Try("commit"); err != nil && (level != "serializable" || testcluster.Code(err) != pgerr.SerializationFailure) { // which validates the read
			t.Errorf("%s: %v", level, err)
		}

		// A write to the indexed table comes before the block's lock on it, and so must not be missed.
		conn.Do("begin isolation level " + level + "; select n from items")
		other.Do("update items set n = n + 1")
		conn.Do("create index on items (n)")
		conn.Fails(pgerr.SerializationFailure, "select n from items where n >= 0")
		conn.Do("rollback")

		for work, want := range map[string]int64{"delete from items": 0, "savepoint s; select * from items for update; rollback to s": 1} {
			conn.Do("begin isolation level " + level + "; " + work + "; alter table items add c serial")
			if rows := conn.Int("select count(c) from items"); rows != want {
				t.Errorf("%s: after %s, %d rows have the new column", level, work, rows)
			}
			conn.Do("rollback")
		}
	}

	// A cursor WITH HOLD outlives a block that has a job.
	conn.Do("begin; declare c cursor with hold for select id from items; delete from items where id = 0; create index on items (n); commit")
	if id := conn.Int("fetch c"); id != 1 {
		t.Errorf("the cursor gave %d", id)
	}
}

func TestACursorKeepsItsSnapshotAndNeedsALease(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Flags: []string{"--retention", "1s", "--lease", "4s"}}).Nodes[0]
	conn, other := node.Connect(), node.Connect()
	other.Do("create table items (id int primary key, n int); insert into items values (1, 1), (2, 1)")
	older := other.Text("select pg_export_snapshot()")
	conn.Do("begin; declare c cursor for select ledgerline.snapshot() * n from items")
	own := conn.Int("fetch c")
	testcluster.Eventually(t, "the safe point to reach the cursor's snapshot", func() error {
		conn.Do("update items set n = n + 1") // under a newer snapshot
		defer other.Do("rollback")
		err := other.Try(fmt.Sprintf("begin isolation level repeatable read; set transaction snapshot '%s'", older))
		if testcluster.Code(err) != pgerr.SnapshotTooOld {
			return fmt.Errorf("an older one gives %v", err)
		}
		return nil
	})
	other.Do(fmt.Sprintf("begin isolation level repeatable read; set transaction snapshot '%d'; rollback", own))
	if got := conn.Int("fetch c"); got != own {
		t.Errorf("the cursor gave %d, and then %d", own, got)
	}

	conn.Do("declare held cursor with hold for select n from items; commit")
	node.SetFault("cut-etcd", true)
	testcluster.Eventually(t, "the lease to end", func() error {
		if err := other.Try("select 1"); testcluster.Code(err) != pgerr.CannotConnectNow {
			return fmt.Errorf("a statement gives %v", err)
		}
		return nil
	})
	conn.Fails(pgerr.CannotConnectNow, "fetch held")
	node.SetFault("cut-etcd", false)
}
