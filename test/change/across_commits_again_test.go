package change

import (
	"errors"
	"strings"
	"testing"

	"ledgerline/internal/tools/knownbug"
	"ledgerline/internal/tools/testcluster"
)

func TestABlockSwapsAViewsColumnsBeforeAJob(t *testing.T) {
	t.Parallel()
	migrator := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1).Connect()
	migrator.Do(freshTables + twoRows + "CREATE VIEW shown AS TABLE t")
	migrator.Do("BEGIN; ALTER VIEW shown RENAME v TO old; CREATE OR REPLACE VIEW shown AS SELECT id, v AS old, -v AS v FROM t; " + jobOnOther + "COMMIT")
	if got := migrator.Text("SELECT old, v FROM shown WHERE id = 2"); got != "2|-2" {
		t.Errorf("the view has %s", got)
	}
}

// The original's name is one that the block itself has given it, before an earlier job.
func TestASwapOfANewlyNamedColumnLosesNoWrite(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1)
	const (
		copyColumn = jobOnOther + "ALTER TABLE t ADD w int; UPDATE t SET w = u; " + jobOnOther
		swap       = "ALTER TABLE t RENAME u TO old; " + jobOnOther + "ALTER TABLE t RENAME w TO u; COMMIT"
	)
	migrator, writer := n.Connect(), n.Connect()
	for _, name := range []string{"ALTER TABLE t RENAME v TO u; ", "ALTER TABLE t ADD u int; ", "SELECT * FROM t; ALTER TABLE t RENAME v TO u; "} {
		migrator.Do(freshTables + twoRows)
		migrator.Do("BEGIN; " + name + copyColumn + swap)

		migrator.Do(freshTables + twoRows)
		migrator.Do("BEGIN; " + name + copyColumn)
		writer.Do("UPDATE t SET u = 77 WHERE id = 2")
		if err := migrator.Try(swap); err == nil || !strings.Contains(err.Error(), "could not serialize") {
			t.Errorf("the swap after %s and another's write: %v", name, err)
		}
		_ = migrator.Try("ROLLBACK") // which reports what it cannot undo
	}
}

// The commit knows a row that comes back only by the bytes of its primary key.
func TestKnownBugADeletedRowComesBackUnderAnotherKey(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1)
	for _, c := range []struct{ name, columns, change string }{
		{"no key", "id int UNIQUE, v int", ""},
		{"a generated key", "id int UNIQUE, v int, k serial PRIMARY KEY", ""},
		{"a converted key", "id int PRIMARY KEY, v int", "ALTER TABLE t ALTER id TYPE numeric; "},
	} {
		t.Run(c.name, func(t *testing.T) {
			migrator, writer := testcluster.Connect(t, n.DSN), testcluster.Connect(t, n.DSN)
			migrator.Do("DROP TABLE IF EXISTS t, copy; CREATE TABLE t (" + c.columns + "); " + twoRows)
			migrator.Do("BEGIN; ALTER TABLE t ADD w int; " + copyOfTable)
			writer.Do("DELETE FROM t WHERE id = 2")
			_ = migrator.Try(c.change + "INSERT INTO t (id, v) SELECT * FROM copy ON CONFLICT (id) DO NOTHING; COMMIT") // it ought to fail
			var bug error
			if writer.Int("SELECT count(*) FROM t WHERE id = 2") > 0 {
				bug = errors.New("the deleted row is back")
			}
			knownbug.Expect(t, bug)
		})
	}
}
