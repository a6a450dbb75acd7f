package security

import (
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func TestARevokeFromTheOwnerIsRefused(t *testing.T) {
	t.Parallel()
	admin := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1).Connect()
	admin.Do("CREATE USER app; CREATE USER other; CREATE TABLE audit (id int); CREATE VIEW v AS TABLE audit; GRANT DELETE ON audit TO other")
	admin.Fails(pgerr.FeatureNotSupported, "ALTER TABLE audit OWNER TO app; REVOKE DELETE ON audit FROM app")
	admin.Do("REVOKE DELETE ON audit FROM app; ALTER TABLE audit OWNER TO app; ALTER VIEW v OWNER TO app")
	for _, what := range []string{"DELETE ON audit FROM other, app", "SELECT ON v FROM app", "ALL ON ALL TABLES IN SCHEMA public FROM app"} {
		admin.Fails(pgerr.FeatureNotSupported, "REVOKE "+what)
	}
	const deleters = "SELECT count(*) FROM unnest('{app,other}'::name[]) AS u WHERE has_table_privilege(u, 'audit', 'DELETE')"
	if n := admin.Int(deleters); n != 2 {
		t.Errorf("%d users may delete after the refusals", n)
	}
	admin.Do("ALTER TABLE audit OWNER TO ledgerline; REVOKE ALL ON audit FROM app, other, ledgerline, PUBLIC")
	if n := admin.Int(deleters); n != 0 {
		t.Errorf("%d users may delete under another owner", n)
	}
}

// An owner's grants are in no ACL, and cannot be revoked. As in PostgreSQL, they end with its ownership.
func TestAFormerOwnerKeepsNoPrivilege(t *testing.T) {
	t.Parallel()
	admin := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1).Connect()
	admin.Do("CREATE USER app; CREATE USER heir; CREATE TABLE t (id int); INSERT INTO t VALUES (1); CREATE VIEW v AS TABLE t")
	for _, name := range []string{"t", "v"} {
		alter, grant := "ALTER TABLE "+name+" OWNER TO ", "GRANT SELECT ON "+name+" TO app"
		reads := "SELECT has_table_privilege('app', '" + name + "', 'SELECT')::int"
		for _, steps := range [][]string{
			{grant, alter + "app", alter + "heir"},
			{alter + "app", grant, alter + "ledgerline"},
			{"BEGIN", alter + "app", grant, alter + "heir", "COMMIT"},
		} {
			for _, step := range steps {
				admin.Do(step)
			}
			if admin.Int(reads) != 0 {
				t.Errorf("app may read after %q", steps)
			}
		}
		admin.Do(alter + "app; " + alter + "heir; " + grant + "; " + alter + "ledgerline")
		if admin.Int(reads) != 1 {
			t.Errorf("app has lost a later grant on %s", name)
		}
	}
	admin.Do("DROP VIEW v; ALTER TABLE t OWNER TO app")
	admin.Fails(pgerr.FeatureNotSupported, "ALTER TABLE t OWNER TO heir, ALTER id TYPE text")
	admin.Do("ALTER TABLE t OWNER TO heir")
	admin.Do("ALTER TABLE t OWNER TO app, ALTER id TYPE text")
}
