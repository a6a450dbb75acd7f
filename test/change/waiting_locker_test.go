package change

import (
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// The holder writes under a definition that the waiting statement does not know.
func TestAStatementThatWaitsForARowAcrossAMigration(t *testing.T) {
	f := startEmpty(t)
	holder, waiter := f.owner.Connect(), f.owner.Connect()
	f.admin.Do("CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO b SELECT OLD.*; RETURN OLD; END'")
	const (
		add, refund       = "ALTER TABLE b ADD refund int; ALTER TABLE a ADD refund int", "UPDATE a SET refund = 500"
		rewrite, transfer = "ALTER TABLE a ALTER pad TYPE numeric", "UPDATE a SET n = n - 10; UPDATE b SET n = n + 10"
		refunds           = "SELECT count(refund) FROM b"
	)
	for _, c := range []struct {
		setUp, waiter, migration, holder string
		code                             pgerr.Code
		query, want                      string
	}{
		{"", "WITH d AS (DELETE FROM a RETURNING *) INSERT INTO b TABLE d", add, refund, "", refunds, "1"},
		{"", "WITH d AS (DELETE FROM a USING b RETURNING a.*) INSERT INTO b TABLE d", add, refund, "", refunds, "1"},
		{"CREATE TRIGGER keep AFTER DELETE ON a FOR EACH ROW EXECUTE FUNCTION keep()", "DELETE FROM a", add, refund, "", refunds, "1"},
		{"", "BEGIN; INSERT INTO b SELECT * FROM a FOR UPDATE; DELETE FROM a; COMMIT", add, refund, pgerr.SerializationFailure, "SELECT refund FROM a", "500"},
		{"", "BEGIN; SELECT n FROM a FOR UPDATE; COMMIT", add, refund, "", refunds, "0"},
		{"", "BEGIN; DELETE FROM a; COMMIT", add, refund, "", "SELECT count(*) FROM a", "0"},
		{"", "SELECT 1 / (a.n + b.n - 110) FROM a, b FOR UPDATE", rewrite, transfer, "", "SELECT n FROM a", "90"},
		{"", "BEGIN; SELECT a.n + b.n FROM a, b FOR UPDATE", rewrite, transfer, pgerr.SerializationFailure, "SELECT n FROM a", "90"},
		{"", "BEGIN; INSERT INTO a VALUES (1)", rewrite, "DELETE FROM a", pgerr.SerializationFailure, "SELECT count(*) FROM a", "0"},
		{"", "BEGIN; SELECT id FROM a FOR UPDATE", rewrite, "DELETE FROM a", pgerr.SerializationFailure, "SELECT count(*) FROM a", "0"},
	} {
		f.admin.Do(`DROP TABLE IF EXISTS a, b; CREATE TABLE a (id int PRIMARY KEY, n int, pad int); CREATE TABLE b (LIKE a);
			INSERT INTO a VALUES (1, 100); INSERT INTO b VALUES (2, 0);` + c.setUp)
		holder.Do("BEGIN; SELECT FROM a FOR UPDATE")
		done := waiter.Go(c.waiter)
		f.eventually("a wait for the row", func() bool { return f.admin.Int("SELECT count(*) FROM pg_locks WHERE NOT granted") > 0 })
		f.admin.Do(c.migration)
		holder.Do(c.holder + "; COMMIT")
		if err := <-done; testcluster.Code(err) != c.code || f.admin.Text(c.query) != c.want {
			t.Errorf("%q gave %v, and then %q gives %s", c.waiter, err, c.query, f.admin.Text(c.query))
		}
		waiter.Do("ROLLBACK")
	}
}

func TestASerializableBlockCommitsAfterReadingATableThatItHasUndone(t *testing.T) {
	f := startEmpty(t)
	other := f.owner.Connect()
	f.admin.Do("CREATE TABLE t (id int PRIMARY KEY, v int); CREATE TABLE log (id int); INSERT INTO t VALUES (1, 1)")
	begin := func(undone string) {
		f.admin.Do("BEGIN ISOLATION LEVEL SERIALIZABLE; SAVEPOINT s; " + undone + "; ROLLBACK TO s; INSERT INTO log VALUES (1)")
	}
	begin("CREATE TABLE scratch (id int); TABLE scratch")
	f.admin.Do("COMMIT")
	for _, copy := range []string{"ALTER TABLE t ALTER v TYPE text; TABLE t", "ALTER TABLE t ADD r float DEFAULT random(); TABLE t"} {
		begin(copy)
		f.admin.Do("COMMIT")
		begin(copy)
		other.Do("UPDATE t SET v = v + 1")
		f.admin.Fails(pgerr.SerializationFailure, "COMMIT")
	}
}

func TestAWritesFunctionMayRefillAnotherTable(t *testing.T) {
	f := startEmpty(t)
	f.admin.Do(`CREATE TABLE t (id int PRIMARY KEY, parent int REFERENCES t); CREATE TABLE scratch (n int);
		CREATE FUNCTION work(k int) RETURNS int LANGUAGE plpgsql AS 'BEGIN TRUNCATE scratch; INSERT INTO scratch VALUES (k); RETURN k; END'`)
	f.admin.Do("INSERT INTO t VALUES (work(1)), (work(2))")
	f.admin.Do("UPDATE t SET parent = work(1)")
	f.wantRows("SELECT count(*) FROM t JOIN scratch ON n = parent", "2")
}
