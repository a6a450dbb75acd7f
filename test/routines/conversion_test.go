package routines

import (
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func TestNoValueIsCarriedPastItsConversion(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(1)
	admin, conn := node.Connect(), node.Connect()
	const toCents = "ALTER TABLE t ALTER v TYPE bigint USING v * 100"
	admin.Do(`CREATE TABLE t (id int PRIMARY KEY, v bigint, at timestamp);
		CREATE FUNCTION copy_price() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN IF new.v IS NULL THEN PERFORM pg_advisory_xact_lock(9); new.v = (SELECT v FROM t WHERE id = 1); END IF; RETURN new; END';
		CREATE TRIGGER copy_price BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION copy_price();
		CREATE FUNCTION write_back() RETURNS void LANGUAGE plpgsql AS 'DECLARE x bigint; BEGIN SELECT v INTO x FROM t FOR UPDATE; PERFORM pg_advisory_xact_lock(9); UPDATE t SET v = x; END'`)

	// A statement by itself runs again.
	for _, statement := range []string{"INSERT INTO t VALUES (2)", "SELECT write_back()"} {
		admin.Do("DELETE FROM t; INSERT INTO t VALUES (1, 5); SELECT pg_advisory_lock(9)")
		done := conn.Go(statement)
		testcluster.Eventually(t, "the wait", func() error { return admin.Try("SELECT 1 / count(*) FROM pg_locks WHERE NOT granted") })
		admin.Do(toCents)
		admin.Do("SELECT pg_advisory_unlock(9)")
		if err := <-done; err != nil {
			t.Errorf("%s: %v", statement, err)
		}
		gives(t, admin, "SELECT DISTINCT v FROM t", "500")
	}

	for _, c := range []struct {
		read, change string
		want         pgerr.Code
	}{
		{"SELECT v FROM t FOR UPDATE", toCents, pgerr.SerializationFailure},
		{"SELECT v FROM t", toCents, pgerr.SerializationFailure},
		{"SELECT v FROM t", "BEGIN; " + toCents + "; COMMIT", pgerr.SerializationFailure},
		{"INSERT INTO t VALUES (3, 5) RETURNING v", toCents, pgerr.SerializationFailure},
		{"UPDATE t SET v = v + 1 WHERE id = 1 RETURNING v", toCents, pgerr.SerializationFailure},
		{"SELECT at FROM t", "SET TimeZone = 'UTC'; ALTER TABLE t ALTER at TYPE timestamptz", pgerr.SerializationFailure},
		{"SELECT v FROM t FOR UPDATE", "ALTER TABLE t ALTER v TYPE numeric", ""},
		{"SELECT v FROM t FOR UPDATE", "ALTER TABLE t ADD extra int, DROP at", ""},
		{"SELECT v FROM t", "TRUNCATE t", ""},
	} {
		conn.Do("BEGIN; " + c.read)
		admin.Do(c.change)
		conn.Do("SELECT count(*) FROM t")
		if err := conn.Try("UPDATE t SET v = 6 WHERE id = 1"); testcluster.Code(err) != c.want {
			t.Errorf("a write after %s and %s: got %v, want %q", c.read, c.change, err, c.want)
		}
		conn.Do("ROLLBACK")
	}
}
