package change

import (
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/knownbug"
	"ledgerline/internal/tools/testcluster"
)

// A rivalry is a block that commits alone and beside a harmless write, and that must fail if a write comes between its parts.
type rivalry struct{ name, begin, write, end, harmless string }

func runRivalries(t *testing.T, cases []rivalry) {
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1)
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			migrator, writer := testcluster.Connect(t, n.DSN), testcluster.Connect(t, n.DSN)
			migrator.Do(freshTables + twoRows)
			migrator.Do("BEGIN; " + c.begin)
			writer.Do(c.harmless)
			migrator.Do(c.end + "; COMMIT")

			migrator.Do(freshTables + twoRows)
			migrator.Do("BEGIN; " + c.begin)
			writer.Do(c.write)
			wantMissedWrite(t, migrator, c.end)
		})
	}
}

const assignNew, insertNew = "UPDATE t SET n = 77 WHERE id = 2", "INSERT INTO t VALUES (3, 3, 77)"

func TestABlockDiscardsWhatItHasAddedOnlyIfNobodyHasWrittenIt(t *testing.T) {
	t.Parallel()
	runRivalries(t, []rivalry{
		{"a truncation", addIndexed, insertNew, "TRUNCATE t", ""},
		{"one before a job", addIndexed, insertNew, "TRUNCATE t; " + twoRows + jobOnOther + "UPDATE t SET n = v", ""},
		{"one after a job", addIndexed, insertNew, jobOnOther + "TRUNCATE t", ""},
		{"one after a later read", addIndexed, insertNew, "TABLE t; TRUNCATE t", ""},
		{"one after the block's own rows", addIndexed + "INSERT INTO t VALUES (5, 5, 5); " + jobOnOther, insertNew, "TRUNCATE t", ""},
		{"one after a fill and a rewrite", addIndexed + "ALTER TABLE t ADD w serial; ALTER TABLE t ALTER id TYPE numeric", insertNew, "TRUNCATE t", ""},
		{"a second one", addIndexed + "TRUNCATE t; " + twoRows + jobOnOther, insertNew, "TRUNCATE t", ""},
		{"one at one snapshot", "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; ALTER TABLE t ADD n int UNIQUE", insertNew, "TRUNCATE t", ""},
		{"a table", "ALTER TABLE t ADD n serial", insertNew, "DROP TABLE t", ""},
		{"a new table", copyOfTable + jobOnOther, "INSERT INTO copy VALUES (3, 3)", "DROP TABLE copy", "INSERT INTO t VALUES (3, 3)"},
		{"a conversion", addIndexed, assignNew, "ALTER TABLE t ALTER n TYPE bigint USING v", ""},
		{"a conversion after a later read", addIndexed, assignNew, "TABLE t; ALTER TABLE t ALTER n TYPE bigint USING v", ""},
		{"a second conversion", "ALTER TABLE t ADD n int; ALTER TABLE t ALTER n TYPE bigint USING v", assignNew, "ALTER TABLE t ALTER n TYPE int USING id", ""},
		{"a drop by a job", addIndexed, assignNew, "ALTER TABLE t DROP n, ADD UNIQUE (v)", ""},
		{"a column", addIndexed, assignNew, "ALTER TABLE t DROP n; ALTER TABLE t ADD n int", ""},
	})
}

func TestABlockWatchesTheColumnOfADetachedJob(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1)
	const fill, oldUpdate = "UPDATE t SET n = v + 10", "UPDATE t SET v = 7 WHERE id = 2"
	for _, add := range []string{"ADD n int UNIQUE", "ADD n serial", "ADD n int, ALTER id TYPE numeric"} {
		for end, harmless := range map[string]string{
			fill: oldUpdate, jobOnOther + fill: oldUpdate, "TRUNCATE t": "", "ALTER TABLE t ALTER n TYPE bigint USING v": "",
		} {
			t.Run(add+"; "+end, func(t *testing.T) {
				migrator, writer := testcluster.Connect(t, n.DSN), testcluster.Connect(t, n.DSN)
				begin := func(write string) {
					migrator.Do(freshTables + twoRows)
					migrator.Do("BEGIN; SET LOCAL ledgerline.detach = on")
					migrator.Do("SELECT ledgerline.wait_job($1)", migrator.Int("ALTER TABLE t "+add))
					migrator.Do("SET LOCAL ledgerline.detach = off")
					writer.Do(write)
				}
				begin(harmless)
				migrator.Do(end + "; COMMIT")

				begin(assignNew)
				wantMissedWrite(t, migrator, end)
			})
		}
	}
}

func TestADefaultCountsOnlyForLaterRows(t *testing.T) {
	t.Parallel()
	const set, fill, unnamed = "ALTER TABLE t ALTER n SET DEFAULT 77", "UPDATE t SET n = v", "INSERT INTO t (id, v) VALUES (3, 3)"
	runRivalries(t, []rivalry{
		{"one that a commit sets", addIndexed, insertNew, set + "; " + jobOnOther + fill, unnamed},
		{"one that a job sets", addIndexed, insertNew, set + ", ADD UNIQUE (v); " + fill, unnamed},
		{"one before a rewrite", addIndexed, insertNew, set + "; ALTER TABLE t ALTER n TYPE numeric; " + fill, unnamed},
		{"a row after it", addIndexed + set + "; " + jobOnOther, "INSERT INTO t VALUES (3, 3, 78)", jobOnOther + fill, unnamed},
	})
}

// A snapshot makes a block's updates conflict with later writes, but not its DDL.
func TestABlockWithASnapshotKeepsAWriteToWhatItHasAdded(t *testing.T) {
	t.Parallel()
	for _, level := range []string{"REPEATABLE READ", "SERIALIZABLE"} {
		t.Run(level, func(t *testing.T) {
			begin := "SET TRANSACTION ISOLATION LEVEL " + level + "; TABLE other; ALTER TABLE t ADD n int UNIQUE"
			runRivalries(t, []rivalry{
				{"a truncation", begin, insertNew, "TRUNCATE t", ""},
				{"a table", begin, insertNew, "DROP TABLE t", ""},
				{"a column", begin, assignNew, "ALTER TABLE t DROP n; ALTER TABLE t ADD n int", ""},
			})
			wantRightOutcome(t, begin, assignNew, "ALTER TABLE t ALTER n TYPE bigint USING v", "SELECT n FROM t WHERE id = 2", "77")
		})
	}
}

// In neither case would the row have had the value, if nobody had named it.
func TestKnownBugABackfillOverwritesAValueThatWasTheDefaultAtAnotherTime(t *testing.T) {
	t.Parallel()
	const fill, query = "UPDATE t SET n = v", "SELECT n FROM t WHERE id = 3"
	expectWrongOutcome(t, "ALTER TABLE t ADD n int DEFAULT 77; ALTER TABLE t ALTER n SET DEFAULT 0; "+jobOnOther, insertNew, fill, query, "77")
	expectWrongOutcome(t, addIndexed, insertNew, "ALTER TABLE t ALTER n TYPE numeric, ALTER n SET DEFAULT 77; "+fill, query, "77")
}

// The block takes its job's rewrite for another's.
func TestKnownBugABlockCannotTruncateWhatItsDetachedJobHasRewritten(t *testing.T) {
	t.Parallel()
	migrator := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1).Connect()
	migrator.Do(freshTables + twoRows)
	migrator.Do("BEGIN; " + addIndexed + "SET LOCAL ledgerline.detach = on")
	migrator.Do("SELECT ledgerline.wait_job($1)", migrator.Int("ALTER TABLE t ALTER v TYPE numeric"))
	knownbug.Expect(t, migrator.Try("TRUNCATE t; COMMIT"))
}

// The block takes its own rewrite for another's.
func TestKnownBugASerializableBlockCannotDropTheTableThatItRewrote(t *testing.T) {
	t.Parallel()
	migrator := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1).Connect()
	migrator.Do(freshTables + twoRows)
	migrator.Do("BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE t; ALTER TABLE t ALTER v TYPE numeric")
	knownbug.Expect(t, migrator.Try("DROP TABLE t; COMMIT"))
}

// The block still awaits its job's column. Its update comes after the other's write, and so would lose nothing.
func TestKnownBugABlockTakesAnothersColumnForThatOfItsFailedJob(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1)
	migrator, writer := n.Connect(), n.Connect()
	migrator.Do(freshTables + twoRows + "INSERT INTO t VALUES (3, 100000)")
	migrator.Do("BEGIN; SET LOCAL ledgerline.detach = on")
	job := migrator.Int("ALTER TABLE t ADD w int, ALTER v TYPE smallint")
	writer.Fails(pgerr.NumericValueOutOfRange, "SELECT ledgerline.wait_job($1)", job)
	writer.Do("ALTER TABLE t ADD n int")
	writer.Do(assignNew)
	err := migrator.Try("UPDATE t SET n = n + 1; COMMIT")
	if err != nil && !strings.Contains(err.Error(), "a column that this one has added") {
		t.Fatal(err)
	}
	knownbug.Expect(t, err)
}
