package change

import (
	"strings"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

// A query's last statement could commit at its row's shard, as if nothing had come before it.
func TestTheLastStatementOfAQueryKeepsAWriteToItsNewColumn(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1)
	migrator, writer := n.Connect(), n.Connect()
	for _, last := range []string{"UPDATE t SET n = 5 WHERE id = 2", "DELETE FROM t WHERE id = 2"} {
		migrator.Do(freshTables + twoRows)
		built := n.Point("change.built")
		built.HoldNext()
		done := migrator.Go("ALTER TABLE t ADD n int; " + jobOnOther + last)
		built.AwaitHeld()
		writer.Do("UPDATE t SET n = 77 WHERE id = 2")
		built.Release()
		if err := <-done; err == nil || !strings.Contains(err.Error(), "could not serialize") {
			t.Errorf("%s, after another's write: %v", last, err)
		}
		if writer.Int("SELECT count(*) FROM t WHERE n = 77") != 1 {
			t.Errorf("%s has lost the write", last)
		}
	}
}

// The commits of its batches would look like another's.
func TestAQueryReplacesWhatItHasCopiedIntoItsNewColumn(t *testing.T) {
	t.Parallel()
	migrator := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1).Connect()
	migrator.Do(freshTables + twoRows)
	migrator.Do("SET ledgerline.copy_batch_rows = 1")
	const query = addIndexed + "COPY t FROM STDIN; UPDATE t SET n = n + 10"
	if _, err := migrator.PgConn().CopyFrom(t.Context(), strings.NewReader("3\t3\t3\n4\t4\t4\n"), query); err != nil {
		t.Fatal(err)
	}
	if got := migrator.Int("SELECT sum(n) FROM t"); got != 27 {
		t.Errorf("the sum is %d", got)
	}
}
