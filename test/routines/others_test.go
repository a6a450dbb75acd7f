package routines

import (
	"fmt"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func TestOthersCatchesOnlyWhatPostgresWouldRaise(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Flags: []string{"--memory", "256MiB"}}).Node(1)
	conn := node.Connect()
	guarded := func(statement, condition, handler string) string {
		return fmt.Sprintf("BEGIN %s; EXCEPTION WHEN %s THEN %s; END", statement, condition, handler)
	}
	do := func(block string) string { return "DO $$" + block + "$$" }
	for statement, code := range map[string]pgerr.Code{
		"PERFORM '{{1},{2}}'::int[]":                                       pgerr.FeatureNotSupported,
		"EXECUTE 'SELECT ' || repeat('(', 5000) || 1 || repeat(')', 5000)": pgerr.StatementTooComplex,
		"DECLARE a int[] := ARRAY[1]; BEGIN a[100000000] := 1; END":        pgerr.OutOfMemory,
	} {
		named := fmt.Sprintf("SQLSTATE '%s'", code)
		conn.Fails(code, do(guarded(statement, "OTHERS", "NULL")))
		conn.Do(do(guarded(statement, named, "NULL")))
		conn.Fails(code, do(guarded(guarded(statement, named, "RAISE"), "OTHERS", "NULL")))
	}
	for _, statement := range []string{
		"PERFORM 'NaN'::numeric::int", "PERFORM lastval()", "RAISE out_of_memory", "RAISE SQLSTATE '57P03'", "RAISE SQLSTATE '40001'",
	} {
		conn.Do(do(guarded(statement, "OTHERS", "NULL")))
		conn.Do(do(guarded(guarded(statement, "OTHERS", "RAISE"), "OTHERS", "NULL")))
	}
}

func TestAHandlerEndsNoErrorOfOutdatedCode(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1)
	migrator, holder, caller := node.Connect(), node.Connect(), node.Connect()
	migrator.Do("CREATE TABLE gate (); CREATE FUNCTION pause() RETURNS int LANGUAGE sql AS 'SELECT count(*) FROM gate'")
	keeps := func(statement string) string {
		return "CREATE OR REPLACE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM pause(); BEGIN " + statement +
			"; EXCEPTION WHEN OTHERS THEN NULL; END; RETURN old; END$$;"
	}
	trigger := func(argument string) string {
		return "CREATE OR REPLACE TRIGGER g BEFORE DELETE ON t FOR EACH ROW EXECUTE FUNCTION keep('" + argument + "');"
	}
	const (
		plain     = "INSERT INTO archive VALUES (old.id, NULL)"
		gone      = "INSERT INTO archive VALUES (old.id, 'gone')"
		whole     = "INSERT INTO archive SELECT old.*"
		duplicate = gone + "; " + gone
		alone     = "DELETE FROM t"
		block     = "BEGIN; DELETE FROM t; COMMIT" // which is not run again
	)
	for i, c := range []struct{ body, call, migration, want string }{
		{plain, alone, "ALTER TABLE archive ALTER why SET NOT NULL;" + keeps(gone), "1|gone"},
		{gone, alone, "ALTER TYPE reason RENAME VALUE 'gone' TO 'lost';" + keeps("INSERT INTO archive VALUES (old.id, 'lost')"), "1|lost"},
		{"INSERT INTO archive VALUES (old.id, TG_ARGV[0]::reason)", alone, "ALTER TYPE reason RENAME VALUE 'gone' TO 'lost';" + trigger("lost"), "1|lost"},
		{duplicate, block, "ALTER TABLE t ADD note text; ALTER TABLE archive ADD note text", ""},
		{duplicate, block, keeps(plain), ""},
		{duplicate, block, "ALTER TABLE t ADD z int NOT NULL DEFAULT 1; ALTER TABLE archive ADD z int NOT NULL DEFAULT 1", ""},
		{whole, alone, "ALTER TABLE t ADD why reason DEFAULT 'gone'; ALTER TABLE archive ALTER why SET NOT NULL", "1|gone"},
		{whole, alone, "ALTER TABLE t ADD why reason DEFAULT 'gone'; ALTER TABLE archive ADD CHECK (why IS NOT NULL)", "1|gone"},
		{"BEGIN PERFORM current_setting('app.user'); EXCEPTION WHEN undefined_object THEN " + gone + "; END", block, "ALTER TABLE t ADD note text", "1|gone"},
	} {
		path := fmt.Sprintf("SET search_path = s%d, public", i)
		migrator.Do(fmt.Sprintf("CREATE SCHEMA s%d; %s", i, path))
		migrator.Do(`CREATE TYPE reason AS ENUM ('gone'); CREATE TABLE archive (id int PRIMARY KEY, why reason);
			CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1);` + keeps(c.body) + trigger("gone"))
		caller.Do(path)
		holder.Do("BEGIN; LOCK gate")
		waits := node.Point("tablelock.wait")
		before := waits.Hits()
		done := caller.Go(c.call)
		waits.AwaitHits(before + 1)
		migrator.Do(c.migration)
		holder.Do("ROLLBACK")
		if err := <-done; err != nil {
			t.Errorf("%s beside %s: %v", c.call, c.migration, err)
			caller.Do("ROLLBACK")
		}
		gives(t, caller, "SELECT id, why::text FROM archive", c.want)
	}
}

// Such a trigger writes no row of its own table, so its replacement does not fail the commit.
func TestAReplacedTriggerThatRoutesRowsLosesNone(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1)
	migrator, holder, caller := node.Connect(), node.Connect(), node.Connect()
	routes := func(name, why string) string {
		return fmt.Sprintf(`CREATE FUNCTION %[1]s() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM FROM gate;
				BEGIN INSERT INTO events VALUES (new.id, %[2]s); EXCEPTION WHEN OTHERS THEN NULL; END; RETURN NULL; END$$;
			CREATE OR REPLACE TRIGGER g BEFORE INSERT ON inbox FOR EACH ROW EXECUTE FUNCTION %[1]s();`, name, why)
	}
	migrator.Do("CREATE TABLE gate (); CREATE TABLE inbox (id int PRIMARY KEY); CREATE TABLE events (id int PRIMARY KEY, why text);" + routes("first", "NULL"))
	holder.Do("BEGIN; LOCK gate")
	waits := node.Point("tablelock.wait")
	before := waits.Hits()
	done := caller.Go("INSERT INTO inbox VALUES (1), (2)")
	waits.AwaitHits(before + 1)
	migrator.Do(routes("next", "'new'") + "ALTER TABLE events ALTER why SET NOT NULL")
	holder.Do("ROLLBACK")
	if err := <-done; err != nil {
		t.Fatal(err)
	}
	gives(t, caller, "SELECT id, why FROM events ORDER BY id", "1|new 2|new")
}

func TestACancellationOutranksAnErrorThatAHandlerWouldTake(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1).Connect()
	for range 20 { // most of the timeouts fall within the block
		conn.Fails(pgerr.QueryCanceled, `SET LOCAL statement_timeout = 20;
			DO 'BEGIN LOOP BEGIN PERFORM 1 / 0; EXCEPTION WHEN division_by_zero THEN NULL; END; END LOOP; END'`)
	}
}
