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
		{child + rowTrigger("g", "BEFORE DELETE ON t", "INSERT INTO o VALUES (OLD.id, OLD.id)"), "DELETE FROM t", false},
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
