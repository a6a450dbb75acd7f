package change

import (
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// A lone ADD PRIMARY KEY builds nothing on an empty table. Whatever others write meanwhile must still meet the key.
func TestAKeyForAnEmptyTable(t *testing.T) {
	f := start(t, testcluster.Options{Shards: 2, Faults: withoutElections})
	const (
		reset  = "DROP TABLE IF EXISTS t; CREATE TABLE t (id int, a int UNIQUE)"
		addKey = "ALTER TABLE t ADD PRIMARY KEY (id)"
	)
	builds := func() int { return f.owner.Point("change.built").Hits() }
	other := f.victim.Connect()

	for rows, want := range map[string]pgerr.Code{"(1, 1), (2, 2)": "", "(1, 1), (1, 2)": pgerr.UniqueViolation, "(1, 1), (NULL, 2)": pgerr.NotNullViolation} {
		// The rows commit before the statement's last look at the table, and then before its job's.
		for _, point := range []*testcluster.Point{f.bystander.Point("sql.committing-ddl"), f.owner.Point("change.commit.admitting")} {
			f.admin.Do(reset)
			point.Hold()
			altered := f.bystander.Connect().Go(addKey)
			point.AwaitHeld()
			other.Do("INSERT INTO t VALUES " + rows)
			point.Release()
			err := <-altered
			f.want("the outcome beside "+rows, testcluster.Code(err), want)
			f.wantRows("SELECT a FROM t ORDER BY a + 0", "1 2")
			if err == nil {
				other.Fails(pgerr.UniqueViolation, "INSERT INTO t VALUES (2, 3)")
			}
		}
	}

	// An open transaction cannot follow a new key, with a job or without.
	for rows, wantsBuilds := range map[string]bool{"": false, "; INSERT INTO t VALUES (9, 9)": true} {
		f.admin.Do(reset + rows)
		other.Do("BEGIN; INSERT INTO t VALUES (1, 1), (1, 2)")
		before := builds()
		f.admin.Do(addKey)
		f.want("builds, after "+reset+rows, builds() > before, wantsBuilds)
		other.Fails(pgerr.SerializationFailure, "COMMIT")
	}

	// A snapshot from when the table had rows must not find it empty.
	f.admin.Do(reset + "; INSERT INTO t VALUES (1, 1)")
	other.Do("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
	other.Int("SELECT ledgerline.snapshot()")
	f.admin.Do("DELETE FROM t")
	f.admin.Do(addKey)
	other.Fails(pgerr.SerializationFailure, "SELECT count(*) FROM t")
}
