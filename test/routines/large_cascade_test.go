package routines

import (
	"testing"

	"ledgerline/internal/tools/testcluster"
)

func TestAParentsTriggerDoesNotLimitItsCascade(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Flags: []string{"--memory", "256MB"}}).Node(1).Connect()
	conn.Do(`CREATE TABLE p (id int PRIMARY KEY); CREATE TABLE c (id int PRIMARY KEY, p int REFERENCES p ON DELETE CASCADE, body text);
		CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
		CREATE TRIGGER audit AFTER DELETE ON p FOR EACH ROW EXECUTE FUNCTION pass()`)
	conn.Do("INSERT INTO p VALUES (1)")
	conn.Do("INSERT INTO c SELECT n, 1, repeat(md5(n::text), 30) FROM generate_series(1, 20000) n")
	conn.Do("DELETE FROM p")
	if left := conn.Int("SELECT count(*) FROM c"); left != 0 {
		t.Errorf("%d children are left", left)
	}
}
