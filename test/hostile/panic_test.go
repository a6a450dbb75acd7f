package hostile

import (
	"fmt"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// The cluster fails a test if a node has crashed, and the connections here last throughout.

func TestAPanicAtAnyStepOfAStatementFailsOnlyThat(t *testing.T) {
	t.Parallel()
	cluster, conn := start(t, 3)
	conn.Do("ALTER TABLE other ADD FOREIGN KEY (a) REFERENCES t ON DELETE CASCADE; CREATE TABLE counts (id int PRIMARY KEY, n int)")
	conn.Do("INSERT INTO counts VALUES (1, 0)")
	for _, c := range []struct{ point, sql string }{
		{"table.statement", "SELECT count(*) FROM t"},
		{"table.lock", "SELECT FROM t FOR UPDATE"},
		{"table.searched", "DELETE FROM t WHERE id = 1"},
		{"table.commit", "INSERT INTO t VALUES (100)"},
		{"pushdown.reduced", "SELECT max(id) FROM t WHERE s > 'a'"},
		{"pushdown.update", "UPDATE counts SET n = n + 1 WHERE id = 1"},
	} {
		points := cluster.Points(c.point)
		points.Panic()
		for _, node := range cluster.Nodes { // so that the shard is another node's at least once
			client := node.Connect()
			client.Fails(pgerr.InternalError, c.sql)
			client.Do("RESET ALL")
		}
		points.Release()
		conn.Do(c.sql) // which would wait for a lock that had been left
	}
	if got := conn.Text("SELECT count(*) || ' ' || (SELECT n FROM counts) FROM t"); got != "50 1" {
		t.Errorf("the tables have %s", got)
	}
	conn.Do("CREATE INDEX ON t (s)") // and this for a hold on the schema
}

func TestAPanicAtAnyStepOfAJobRollsItBack(t *testing.T) {
	t.Parallel()
	cluster, conn := start(t, 3)
	conn.Do("INSERT INTO other VALUES (1, 1)")
	const (
		index       = "CREATE UNIQUE INDEX built ON t (s, id)"
		definitions = `SELECT concat_ws(' ', (SELECT count(*) FROM ledgerline.indexes), (SELECT count(*) FROM pg_constraint),
			(SELECT count(*) FROM information_schema.columns WHERE table_name = 't'))`
	)
	before := conn.Text(definitions)
	for _, c := range []struct{ point, sql string }{
		{"change.queued", "CREATE TABLE made (id int)"},
		{"change.transition", index},
		{"change.pinned", index},
		{"backfill.scan", index},
		{"backfill.load", index},
		{"catchup.read", index},
		{"change.up.write-only", index},
		{"change.publishing", index},
		{"change.filling", "ALTER TABLE t ADD r float8 DEFAULT random()"},
		{"change.scanning-shard", "ALTER TABLE other ADD FOREIGN KEY (a) REFERENCES t"},
	} {
		points := cluster.Points(c.point)
		points.Panic()
		done := conn.Go(c.sql)
		if c.point == "change.queued" { // which the failed job passes too, and so cannot end yet
			awaitJob(t, cluster, "error LIKE '%fault.Panic%'")
			points.Release()
		}
		if err := <-done; testcluster.Code(err) != pgerr.InternalError || !strings.Contains(err.Error(), "fault.Panic") {
			t.Fatalf("with a panic at %s, %s gave %v", c.point, c.sql, err)
		}
		points.Release()
		if got := conn.Text(definitions); got != before {
			t.Fatalf("after a panic at %s the catalog has %s, and not %s", c.point, got, before)
		}
	}

	// A job that is past cancelling says what stops it, and ends once the bug is gone.
	points := cluster.Points("change.locking-gate")
	points.Panic()
	done := conn.Go(index)
	awaitJob(t, cluster, "waiting_for LIKE '%fault.Panic%'")
	cluster.Node(2).Connect().Do("CREATE TABLE meanwhile (id int)")
	points.Release()
	if err := <-done; err != nil {
		t.Fatal(err)
	}
	conn.Fails(pgerr.DuplicateTable, index)
}

// awaitJob waits until a job that has not ended meets a condition.
func awaitJob(t *testing.T, cluster *testcluster.Cluster, condition string) {
	t.Helper()
	watcher := cluster.Node(2).Connect()
	testcluster.Eventually(t, "the job", func() error {
		if watcher.Int("SELECT count(*) FROM ledgerline.jobs WHERE finished_at IS NULL AND "+condition) == 0 {
			return fmt.Errorf("no job has %s", condition)
		}
		return nil
	})
}

func TestAPanicAfterTheCommitPointReportsNoFailedBlock(t *testing.T) {
	t.Parallel()
	cluster, conn := start(t, 1)
	for id, c := range []struct{ point, block string }{
		{"change.committed", "CREATE TABLE made (id int)"},
		{"sql.notifying", "NOTIFY done"},
	} {
		point := cluster.Node(1).Point(c.point)
		point.Panic()
		conn.Do(fmt.Sprintf("BEGIN; INSERT INTO other VALUES (%d); %s", id, c.block))
		conn.Fails(pgerr.CompletionUnknown, "COMMIT")
		point.Release()
		if conn.Int("SELECT count(*) FROM other WHERE id = $1", id) != 1 { // which a failed block would refuse
			t.Errorf("the row is missing after a panic at %s", c.point)
		}
	}
}
