package txn

import (
	"errors"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/knownbug"
	"ledgerline/internal/tools/testcluster"
)

// A statement waits for a rival, whose commit follows a change that replaces the index in which the statement looks.
// It must end as it does without the change.
func TestACheckLooksAgainIfItsIndexWasReplaced(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1)
	admin, rival, waiter := node.Connect(), node.Connect(), node.Connect()
	admin.Do(`CREATE FUNCTION make_parent() RETURNS trigger LANGUAGE plpgsql AS
		'BEGIN INSERT INTO t VALUES (NEW.code, NEW.code) ON CONFLICT DO NOTHING; RETURN NEW; END'`)
	admin.Do(`CREATE FUNCTION guard() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN IF NEW.n < 0 THEN RAISE 'no funds'; END IF; RETURN NEW; END$$`)
	const guard = "CREATE TRIGGER g BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION guard()"
	const replace, rewrite = "CREATE UNIQUE INDEX next ON t (code)|DROP INDEX by_code", "ALTER TABLE t ALTER n TYPE numeric"
	const child = "CREATE TABLE child (code int REFERENCES t (code)); CREATE TRIGGER p BEFORE INSERT ON child FOR EACH ROW EXECUTE FUNCTION make_parent()"
	const upsert = "INSERT INTO t VALUES (1, 1, 5) ON CONFLICT (id) DO UPDATE SET n = 5 WHERE t.n IS NULL"
	for _, c := range []struct {
		setup, rival, waiter string
		changes              []string // each has steps, which are separated by "|"
		code                 pgerr.Code
		query, want          string
	}{
		{"", "INSERT INTO t VALUES (7, 7)", "INSERT INTO t VALUES (8, 7); DELETE FROM t WHERE id = 8",
			[]string{"REINDEX TABLE t", replace, "REINDEX TABLE t|REINDEX TABLE t"}, pgerr.UniqueViolation, "SELECT count(*) FROM t", "2"},
		{"", "INSERT INTO t VALUES (7, 7)", "UPDATE t SET code = 7 WHERE id = 1; DELETE FROM t WHERE id = 1",
			[]string{"REINDEX TABLE t"}, pgerr.UniqueViolation, "SELECT count(*) FROM t", "2"},
		{"", "INSERT INTO t VALUES (7, 7); DELETE FROM t WHERE id = 7", "INSERT INTO t VALUES (8, 7); SELECT",
			[]string{"REINDEX TABLE t", "DROP INDEX by_code"}, "", "SELECT count(*) FROM t", "2"},
		{child, "INSERT INTO t VALUES (7, 7)", "INSERT INTO child VALUES (7)", []string{"REINDEX TABLE t", rewrite}, "", "TABLE child", "7"},
		{child, "INSERT INTO t VALUES (7, 7)", "SELECT; INSERT INTO child VALUES (7)", []string{"REINDEX TABLE t"}, "", "TABLE child", "7"},
		{"CREATE TABLE child (code int REFERENCES t (code))", "DELETE FROM t", "INSERT INTO child VALUES (1); DELETE FROM child",
			[]string{"REINDEX TABLE t"}, pgerr.ForeignKeyViolation, "SELECT count(*) FROM t", "0"},
		{"", "UPDATE t SET n = NULL", upsert, []string{rewrite}, "", "SELECT n::int FROM t", "5"},
		{guard, "UPDATE t SET n = 10", "UPDATE t SET n = n - 5", []string{rewrite}, "", "SELECT n::int FROM t", "5"},
		{"", "UPDATE t SET code = 5", "INSERT INTO t VALUES (7, 1)", []string{"REINDEX TABLE t", replace}, "", "SELECT count(*) FROM t", "2"},
		{"CREATE TABLE child (id int PRIMARY KEY REFERENCES t, n int); INSERT INTO child VALUES (1)", "DELETE FROM child", "DELETE FROM t",
			[]string{"ALTER TABLE child ALTER n TYPE numeric"}, "", "SELECT count(*) FROM t", "0"},
	} {
		for _, change := range append(c.changes, "SELECT") {
			admin.Do("DROP TABLE IF EXISTS child, t")
			admin.Do("CREATE TABLE t (id int PRIMARY KEY, code int, n int); CREATE UNIQUE INDEX by_code ON t (code); INSERT INTO t VALUES (1, 1, 0); " + c.setup)
			rival.Do("BEGIN; " + c.rival)
			outcome := waiter.Go(c.waiter)
			awaitLockWaiter(t, admin)
			for step := range strings.SplitSeq(change, "|") {
				admin.Do(step)
			}
			rival.Do("COMMIT")
			if err := <-outcome; testcluster.Code(err) != c.code {
				t.Errorf("%s, beside %s, gave %v, and not the code %q", c.waiter, change, err, c.code)
			}
			if got := admin.Text(c.query); got != c.want {
				t.Errorf("after %s, beside %s: %s gives %s, and not %s", c.waiter, change, c.query, got, c.want)
			}
		}
	}
}

// waitAcross has a block's statement wait for a rival, which commits after some changes. It returns the outcomes of
// that statement and of the block's COMMIT.
func waitAcross(t *testing.T, rivals, statement string, changes ...string) (ofStatement, ofCommit error) {
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1)
	admin, rival, waiter := node.Connect(), node.Connect(), node.Connect()
	admin.Do("CREATE TABLE t (id int PRIMARY KEY, code int, n int); CREATE UNIQUE INDEX by_code ON t (code); INSERT INTO t VALUES (1, 1, 0)")
	rival.Do("BEGIN; " + rivals)
	waiter.Do("BEGIN")
	outcome := waiter.Go(statement)
	awaitLockWaiter(t, admin)
	for _, change := range changes {
		admin.Do(change)
	}
	rival.Do("COMMIT")
	ofStatement = <-outcome
	return ofStatement, waiter.Try("COMMIT")
}

func TestKnownBugADuplicatePassesItsStatementAcrossAReindexAndARewrite(t *testing.T) {
	t.Parallel()
	ofStatement, ofCommit := waitAcross(t, "INSERT INTO t VALUES (7, 7)", "INSERT INTO t VALUES (8, 7)", "REINDEX INDEX by_code", "ALTER TABLE t ALTER n TYPE text")
	var bug error
	if ofStatement == nil && ofCommit == nil {
		t.Fatal("the duplicate has committed")
	} else if ofStatement == nil {
		bug = errors.New("only the COMMIT has refused the duplicate")
	}
	knownbug.Expect(t, bug)
}

func TestKnownBugAFreedValueFailsItsCommitAcrossANewIndex(t *testing.T) {
	t.Parallel()
	ofStatement, ofCommit := waitAcross(t, "DELETE FROM t", "INSERT INTO t VALUES (8, 1)", "CREATE UNIQUE INDEX next ON t (code)", "DROP INDEX by_code")
	if ofStatement != nil || ofCommit != nil && testcluster.Code(ofCommit) != pgerr.SerializationFailure {
		t.Fatal(ofStatement, ofCommit)
	}
	knownbug.Expect(t, ofCommit)
}
