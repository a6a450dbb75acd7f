package feed

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func TestReplicationIsForItsRoleAndItsDatabase(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(1)
	admin := n.Connect()
	admin.Do("CREATE USER capture; CREATE TABLE t (id int PRIMARY KEY)")
	c := subscribe(t, admin, "shop", "FOR TABLE t")
	dsn := strings.Replace(n.DSN, "ledgerline@", "capture@", 1)
	conn := must(pgconn.Connect(t.Context(), dsn+"&replication=database"))
	defer conn.Close(t.Context())
	want := func(code pgerr.Code, commands ...string) {
		t.Helper()
		for _, command := range commands {
			if err := conn.Exec(t.Context(), command).Close(); testcluster.Code(err) != code || code == "" && err != nil {
				t.Errorf("%s: got %v, want %q", command, err, code)
			}
		}
	}
	commands := []string{
		"IDENTIFY_SYSTEM", "CREATE_REPLICATION_SLOT a LOGICAL pgoutput (SNAPSHOT 'nothing', FAILOVER)", "ALTER_REPLICATION_SLOT a (FAILOVER false)",
		"SELECT pg_drop_replication_slot('a')", "SELECT * FROM pg_create_logical_replication_slot('a', 'pgoutput')", "DROP_REPLICATION_SLOT a",
	}
	want(pgerr.InsufficientPrivilege, commands...)
	admin.Do("ALTER USER capture REPLICATION")
	want("", commands...)
	want(pgerr.InsufficientPrivilege, "START_REPLICATION SLOT shop LOGICAL 0/0 (proto_version '1', all_databases)", "TABLE t")
	if err := c.tryConnect(dsn); err != nil {
		t.Fatal(err)
	}
	admin.Do("INSERT INTO t VALUES (1)")
	c.expect(admin, "insert t 1")
	admin.Do("ALTER USER capture NOREPLICATION")
	want(pgerr.InsufficientPrivilege, commands...)
}

func TestAStreamEndsWithItsUsersPrivilege(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(1)
	admin := n.Connect()
	admin.Do("CREATE TABLE t (id int); REVOKE CONNECT ON DATABASE ledgerline FROM PUBLIC")
	for user, revocation := range map[string]string{
		"demoted": "ALTER USER demoted NOREPLICATION", "barred": "REVOKE CONNECT ON DATABASE ledgerline FROM barred",
	} {
		admin.Do("CREATE USER " + user + " REPLICATION; GRANT CONNECT ON DATABASE ledgerline TO " + user)
		c := subscribe(t, admin, user, "FOR TABLE t")
		if err := c.tryConnect(strings.Replace(n.DSN, "ledgerline@", user+"@", 1)); err != nil {
			t.Fatal(err)
		}
		admin.Do("INSERT INTO t VALUES (1)")
		c.expect(admin, "insert t 1")
		admin.Do(revocation)
		admin.Do("INSERT INTO t VALUES (2)")
		c.expectFailure(pgerr.InsufficientPrivilege)
	}
}
