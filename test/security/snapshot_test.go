package security

import (
	"fmt"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/supervisor"
	"ledgerline/internal/tools/testcluster"
)

func TestASnapshotShowsNothingFromBeforeAPrivilege(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Secure: true, Flags: []string{"--retention", "1h"}})
	admin := c.Node(1).Connect()
	const create = "CREATE USER guest PASSWORD 'secret'"
	for _, way := range []struct{ name, before, grant, relation string }{
		{"a grant", create, "GRANT SELECT ON t TO guest", "t"},
		{"a grant to all", create, "GRANT SELECT ON t TO PUBLIC", "t"},
		{"a new user", "GRANT SELECT ON t TO PUBLIC", create, "t"},
		{"a namesake", create + "; GRANT SELECT ON t TO PUBLIC", "DROP USER guest; " + create, "t"},
		{"a second grant", create + "; GRANT ALL ON t TO guest; COMMIT; REVOKE SELECT ON t FROM guest", "GRANT SELECT ON t TO guest", "t"},
		{"a new owner", create, "ALTER TABLE t OWNER TO guest", "t"},
		{"a grant on a view", create, "GRANT SELECT ON above TO guest", "above"},
		{"a wider view", create + "; CREATE OR REPLACE VIEW below AS SELECT * FROM t WHERE false; GRANT SELECT ON above TO guest", "CREATE OR REPLACE VIEW below AS TABLE t", "above"},
	} {
		admin.Do("CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE other (id int); CREATE VIEW below AS TABLE t; CREATE VIEW above AS TABLE below")
		admin.Do(way.before)
		admin.Do("INSERT INTO t VALUES (1), (2)")
		early := admin.Int("SELECT ledgerline.last_commit()")
		admin.Do("DELETE FROM t WHERE id = 1")
		admin.Do(way.grant)
		late := admin.Int("SELECT ledgerline.snapshot()")
		admin.Do("DELETE FROM t")
		admin.Do("GRANT SELECT ON other TO guest; GRANT SELECT ON " + way.relation + " TO PUBLIC; ALTER USER guest PASSWORD 'secret'") // none of which is news

		const begin = "BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '%d'"
		count := "SELECT count(*) FROM " + way.relation
		for _, n := range c.Nodes {
			guest := testcluster.Connect(t, supervisor.SecureDSN(n.Address(), c.Certs(), "guest", "secret"))
			guest.Do("PREPARE p AS " + count)
			for _, read := range []string{count, "EXECUTE p", "DECLARE c CURSOR FOR " + count + "; FETCH c", "COPY (" + count + ") TO STDOUT"} {
				guest.Do(fmt.Sprintf(begin, early))
				if err := guest.Try(read); testcluster.Code(err) != pgerr.SnapshotTooOld {
					t.Errorf("%s: %s from before it gives %v", way.name, read, err)
				}
				guest.Do("ROLLBACK")
			}
			guest.Do(fmt.Sprintf(begin, late))
			if rows := guest.Int(count); rows != 1 {
				t.Errorf("%s: %d rows after it", way.name, rows)
			}
			guest.Do("ROLLBACK")
		}
		admin.Do(fmt.Sprintf(begin, early))
		if rows := admin.Int("SELECT count(*) FROM t"); rows != 2 {
			t.Errorf("%s: a superuser sees %d rows", way.name, rows)
		}
		admin.Do("ROLLBACK; DROP TABLE t, other CASCADE; DROP USER guest")
	}
}

func TestAWriteAtAnOldSnapshotConfirmsNoDeletedKey(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Secure: true, Flags: []string{"--retention", "1h"}})
	admin := c.Node(1).Connect()
	admin.Do("CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child (id int REFERENCES parent)")
	admin.Do("INSERT INTO parent VALUES (1)")
	early := admin.Int("SELECT ledgerline.last_commit()")
	admin.Do("DELETE FROM parent")
	admin.Do("CREATE USER guest PASSWORD 'secret'; GRANT INSERT ON child TO guest")

	guest := testcluster.Connect(t, supervisor.SecureDSN(c.Node(1).Address(), c.Certs(), "guest", "secret"))
	guess := func(id int) pgerr.Code {
		guest.Do(fmt.Sprintf("BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '%d'", early))
		defer guest.Do("ROLLBACK")
		return testcluster.Code(guest.Try(fmt.Sprintf("INSERT INTO child VALUES (%d)", id)))
	}
	if right, wrong := guess(1), guess(2); right != wrong || right != pgerr.SnapshotTooOld {
		t.Errorf("the deleted key gets %s, and another gets %s", right, wrong)
	}
	early = admin.Int("SELECT ledgerline.snapshot()")
	if code := guess(1); code != pgerr.ForeignKeyViolation {
		t.Errorf("at a snapshot from after the grant, it gets %s", code)
	}
}
