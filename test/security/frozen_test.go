package security

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// A machine wakes with a schema lease that still holds by its own clocks. Its clients' requests reach it before
// any message from another node does.
func TestANodeThatWasFrozenGoesByNoOldCatalog(t *testing.T) {
	t.Parallel()
	f := fixture{Cluster: testcluster.Start(t, testcluster.Options{Secure: true, Shards: 1, Flags: []string{"--lease", "3s"}})}
	admin, frozen := f.Node(1).Connect(), f.Node(2)
	succeed := func(conn *testcluster.Conn, sql string) {
		testcluster.Eventually(t, sql, func() error { return conn.Try(sql) })
	}
	admin.Do("CREATE USER boss SUPERUSER PASSWORD 'old'")
	connect := func() *testcluster.Conn { return testcluster.Connect(t, f.dsn("boss", "old")) }
	alone, inBlock, withCursor, reader := connect(), connect(), connect(), frozen.Connect()
	inBlock.Do("BEGIN; CREATE USER accomplice SUPERUSER")
	withCursor.Do("BEGIN; DECLARE secrets CURSOR FOR SELECT 1")
	freeze := func(on bool) {
		for _, peer := range []int{1, 3} {
			frozen.SetFault(fmt.Sprint("cut-from/", peer), on)
			frozen.SetFault(fmt.Sprint("cut-to/", peer), on)
		}
		frozen.SetFault("clock.stopped", on)
		frozen.SetFault("cut-etcd", on)
	}
	freeze(true)
	succeed(admin, "ALTER USER boss NOSUPERUSER PASSWORD 'new'")
	succeed(admin, "CREATE OR REPLACE VIEW later AS SELECT 1")

	refused := map[string]<-chan error{
		"a statement": alone.Go("CREATE USER another SUPERUSER"),
		"a commit":    inBlock.Go("COMMIT"),
		"a fetch":     withCursor.Go("FETCH secrets"),
	}
	read := reader.Go("SELECT * FROM later")
	ctx, cancel := context.WithTimeout(t.Context(), time.Second) // a slower machine only makes the test miss
	defer cancel()
	if conn, err := pgx.Connect(ctx, f.dsn("boss", "old")); err == nil {
		t.Error("the old password still works")
		conn.Close(ctx)
	}
	freeze(false)
	for what, result := range refused {
		if <-result == nil {
			t.Errorf("%s has had a superuser's rights", what)
		}
	}
	if err := <-read; err != nil && testcluster.Code(err) != pgerr.CannotConnectNow {
		t.Errorf("a read that began after CREATE VIEW: %v", err)
	}
}
