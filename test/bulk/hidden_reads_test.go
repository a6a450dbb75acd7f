package bulk

import (
	"fmt"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// A jobCase is a schema beyond the tables t and o, and a statement.
type jobCase struct {
	ddl, statement string
	isHarmless     bool
}

// checkJobs expects each harmless case to give its statement's result, and each other to fail as unsupported.
func checkJobs(t *testing.T, cases []jobCase) {
	conn := startBatching(t, 1).Node(1).Connect()
	const state = "SELECT (SELECT array_agg(concat(id, '/', n) ORDER BY id) FROM t), (SELECT array_agg(concat(id, '/', n) ORDER BY id) FROM o)"
	for i, c := range cases {
		conn.Do(fmt.Sprintf(`CREATE SCHEMA s%d; SET search_path = s%[1]d;
			CREATE TABLE t (id int PRIMARY KEY, n int, parent int); CREATE TABLE o (id int PRIMARY KEY, n int); %s`, i, c.ddl))
		conn.Do("INSERT INTO t SELECT g, g, nullif(g / 2, 0)" + series(1, 24))
		before := conn.Text(state)
		conn.Do("BEGIN; " + c.statement)
		want := conn.Text(state)
		conn.Do("ROLLBACK")
		err := conn.Try(run, c.statement)
		got, refusal := conn.Text(state), pgerr.FeatureNotSupported
		if got != before {
			refusal = pgerr.PartlyDone
		}
		if c.isHarmless && (err != nil || got != want) || !c.isHarmless && testcluster.Code(err) != refusal {
			t.Errorf("%+v: %v\nthe job left  %s\nthe statement %s", c, err, got, want)
		}
	}
}

func TestABulkJobCountsTheCheckOfAKeyAsARead(t *testing.T) {
	t.Parallel()
	const (
		child, tree = "ALTER TABLE o ADD FOREIGN KEY (n) REFERENCES t ON DELETE CASCADE; ", "ALTER TABLE t ADD FOREIGN KEY (parent) REFERENCES t ON DELETE CASCADE; "
		deleted     = "AFTER DELETE ON t"
	)
	handled := func(statement string) string {
		return "BEGIN " + statement + "; EXCEPTION WHEN integrity_constraint_violation THEN NULL; END"
	}
	checkJobs(t, []jobCase{
		{rowTrigger("g", deleted, "INSERT INTO t VALUES (25 - OLD.id, 0) ON CONFLICT DO NOTHING"), "DELETE FROM t", false},
		{rowTrigger("g", deleted, handled("INSERT INTO t VALUES (25 - OLD.id, 0)")), "DELETE FROM t", false},
		{child + rowTrigger("g", deleted, handled("INSERT INTO o VALUES (OLD.id, 24)")), "DELETE FROM t", false},
		{child + rowTrigger("g", "BEFORE DELETE ON t", "INSERT INTO o VALUES (OLD.id, 24)"), "DELETE FROM t WHERE id < 24", false},
		{"INSERT INTO o SELECT g" + series(1, 24) + "; ALTER TABLE t ADD FOREIGN KEY (n) REFERENCES o; " +
			rowTrigger("g", deleted, handled("DELETE FROM o WHERE id = 25 - OLD.id")), "DELETE FROM t", false},
		{"CREATE UNIQUE INDEX ON t (n); ALTER TABLE o ADD FOREIGN KEY (n) REFERENCES t (n); " +
			rowTrigger("g", "AFTER UPDATE ON t", handled("INSERT INTO o VALUES (OLD.id, OLD.n - 25)")), "UPDATE t SET n = -n", false},
		{tree + rowTrigger("g", "BEFORE DELETE ON t", "IF pg_trigger_depth() = 1 THEN INSERT INTO o VALUES (OLD.id); END IF"), "DELETE FROM t WHERE id < 12", false},

		{tree + rowTrigger("g", deleted, "INSERT INTO o VALUES (OLD.id, pg_trigger_depth())"), "DELETE FROM t WHERE id < 12", true},
		{rowTrigger("g", deleted, "INSERT INTO o VALUES (OLD.id / 2) ON CONFLICT DO NOTHING"), "DELETE FROM t", true},
		{rowTrigger("f", "BEFORE DELETE ON t", "INSERT INTO o VALUES (-OLD.id)") + "; " + rowTrigger("g", deleted, "INSERT INTO o VALUES (OLD.id)"), "DELETE FROM t", true},
		{child + rowTrigger("f", "BEFORE UPDATE ON t", "NEW.n := NEW.n + 1") + "; " +
			rowTrigger("g", "AFTER UPDATE ON t", handled("INSERT INTO o VALUES (NEW.n, OLD.id)")), "UPDATE t SET n = n + 100", true},
	})
}

func TestABulkJobKeepsNothingInASetting(t *testing.T) {
	t.Parallel()
	const value, updated = "coalesce(nullif(current_setting('a.n', true), ''), '0')::int", "BEFORE UPDATE ON t"
	add := func(n int) string { return fmt.Sprintf("set_config('a.n', (%s + %d)::text, true)::int", value, n) }
	const forget = "; PERFORM set_config('a.n', '', true)"
	checkJobs(t, []jobCase{
		{"", "UPDATE t SET n = " + add(1), false},
		{rowTrigger("g", updated, "NEW.n := "+add(1)), "UPDATE t SET n = 0", false},
		{rowTrigger("f", updated, "NEW.n := "+add(1)) + "; " + rowTrigger("g", "AFTER UPDATE ON t", "NULL"+forget), "UPDATE t SET n = 0", false},
		{rowTrigger("g", updated, "NEW.n := "+add(1)+forget), "UPDATE t SET n = 0", true},
		{rowTrigger("g", updated, "NEW.n := "+value) + "; ALTER FUNCTION g SET a.n = 7", "UPDATE t SET n = 0", true},
	})
}

func TestABulkJobChoosesNoRowsAmongTies(t *testing.T) {
	t.Parallel()
	conn := startBatching(t, 1).Node(1).Connect()
	conn.Do("CREATE TABLE t (id int PRIMARY KEY, n int); CREATE TABLE o (id int PRIMARY KEY, n int, k int UNIQUE)")
	for _, condition := range []string{
		"id IN (SELECT id FROM o ORDER BY n LIMIT 3)",
		"id IN (SELECT id FROM o ORDER BY k OFFSET 3)", // whose NULLs are ties
		"id = (SELECT id FROM o LIMIT 1)",
		"id IN (SELECT id FROM (SELECT id FROM o LIMIT 3) few WHERE id > 0 ORDER BY id)",
		"id IN (SELECT id FROM o WHERE n IN (SELECT n FROM o LIMIT 3))",
		"EXISTS (SELECT FROM (SELECT id FROM o LIMIT 3) few WHERE few.id = t.id)",
		"id IN (WITH few AS (SELECT id FROM o LIMIT 3) TABLE few)",
		"id IN (SELECT DISTINCT ON (n) id FROM o ORDER BY n)",
		"id IN (SELECT row_number() OVER (ORDER BY n) + id FROM o)",
	} {
		if err := conn.Try(run, "DELETE FROM t WHERE "+condition); testcluster.Code(err) != pgerr.FeatureNotSupported {
			t.Errorf("%s: %v", condition, err)
		}
	}
	for _, condition := range []string{
		"id IN (SELECT k FROM o ORDER BY n, id LIMIT 3)",
		"id IN (SELECT k + 1 FROM o ORDER BY n, k LIMIT 3)",
		"id IN (SELECT k FROM o ORDER BY n FETCH FIRST 3 ROWS WITH TIES)",
		"id IN (SELECT n FROM o GROUP BY n ORDER BY count(*), n LIMIT 3)",
		"id IN (SELECT DISTINCT ON (n) k FROM o ORDER BY n, id)",
		"id IN (SELECT rank() OVER (ORDER BY n) + row_number() OVER (ORDER BY id) FROM o)",
		"id IN (SELECT DISTINCT n FROM o UNION SELECT k FROM o OFFSET 0)",
		"id = (SELECT n FROM o WHERE id = 1 LIMIT 1) OR id = (SELECT max(n) FROM o LIMIT 1)",
		"id = (SELECT id FROM o WHERE n = t.n LIMIT 1) AND EXISTS (SELECT FROM o LIMIT 1)",
	} {
		if err := conn.Try(run, "DELETE FROM t WHERE "+condition); err != nil {
			t.Errorf("%s: %v", condition, err)
		}
	}
}
