//go:build clients

package clients

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/tools/testcluster"
	"ledgerline/internal/tools/testcluster/traffic"
)

// awaitSame waits until two servers give the same rows.
func awaitSame(t *testing.T, source, copied *testcluster.Conn, queries ...string) {
	t.Helper()
	for _, query := range queries {
		testcluster.Eventually(t, query, func() error {
			want := slices.Sorted(slices.Values(source.Rows(query)))
			got, err := copied.TryRows(query)
			slices.Sort(got)
			if err == nil && !slices.Equal(got, want) {
				return fmt.Errorf("got %d rows, want %d: %.200s, %.200s", len(got), len(want), fmt.Sprint(got), fmt.Sprint(want))
			}
			return err
		})
	}
}

const kindsTable = `CREATE TYPE mood AS ENUM ('sad', 'glad');
	CREATE TABLE kinds (m mood[], at timestamptz, span interval, n numeric(8, 2), f float8, b bytea, j jsonb, s text)`

const kindsRow = `INSERT INTO kinds VALUES ('{glad,NULL}', now(), '-1 mon 2 days 3.5 s', 1.5, 0.1::float8 + 0.2, '\x00ff', '{"a": [1]}', E'é\t\\')`

func TestPostgreSQLSubscribes(t *testing.T) {
	t.Parallel()
	const rows = 2000
	cluster, s := startLedgerline(t, 3)
	ours, theirs := cluster.Node(2).Connect(), startPostgres(t).connect()
	traffic.Load(ours, rows)
	traffic.Load(theirs, 0)
	for _, conn := range []*testcluster.Conn{ours, theirs} {
		conn.Do(kindsTable)
		conn.Do("CREATE UNIQUE INDEX ON orders (code)")
	}
	ours.Do("CREATE PUBLICATION shop FOR TABLE orders, kinds")
	if dump := s.run(postgresBin+"pg_dump", "--schema-only"); !strings.Contains(dump, "ALTER PUBLICATION shop ADD TABLE ONLY public.kinds;") {
		t.Errorf("a dump lacks the publication:\n%s", dump)
	}
	load := traffic.Start(t, traffic.Options{Rows: rows, Nodes: cluster.Nodes[1:], Faults: true})
	theirs.Do("ALTER SYSTEM SET wal_retrieve_retry_interval = '200ms'")
	theirs.Do("SELECT pg_reload_conf()")
	theirs.Do(fmt.Sprintf("CREATE SUBSCRIPTION shop CONNECTION 'postgres://ledgerline@%s,%s/ledgerline' PUBLICATION shop", cluster.Node(1).Address(), cluster.Node(3).Address()))
	testcluster.Eventually(t, "the first copy", func() error {
		return theirs.Try("SELECT 1 / (count(*) = 2)::int FROM pg_subscription_rel WHERE srsubstate = 'r'")
	})
	ours.Do(kindsRow + "; " + kindsRow)
	load.AwaitWrites(100)
	cluster.Node(1).Restart()
	load.AwaitWrites(100)
	load.Stop(ours)
	ours.Do("UPDATE kinds SET n = 2")
	ours.Do("INSERT INTO orders (id, code) VALUES (-1, -1000001), (-2, -1000002)")
	ours.Do("UPDATE orders SET code = NULL WHERE id < 0; UPDATE orders SET code = -1000003 - id WHERE id < 0") // which swaps them
	awaitSame(t, ours, theirs, "TABLE orders", "TABLE kinds")
	ours.Do("TRUNCATE kinds; " + kindsRow)
	awaitSame(t, ours, theirs, "TABLE kinds")
	theirs.Do("DROP SUBSCRIPTION shop")

	receive := func(args ...string) string {
		return s.run(postgresBin+"pg_recvlogical", append(args, "--dbname=ledgerline", "--slot=tool", "--no-loop")...)
	}
	receive("--create-slot", "--plugin=pgoutput")
	ours.Do("INSERT INTO kinds (s) VALUES ('for the tool')")
	end := "--endpos=" + ours.Text("SELECT pg_current_wal_lsn()")
	for _, want := range []int{1, 0} { // the first run confirms what it has got
		if got := receive("--start", "--file=-", end, "-o", "proto_version=1", "-o", "publication_names=shop"); strings.Count(got, "for the tool") != want {
			t.Errorf("pg_recvlogical should have the row %d times: %q", want, got)
		}
	}
	receive("--drop-slot")
	if slots := ours.Rows("SELECT slot_name FROM pg_replication_slots"); len(slots) > 0 {
		t.Errorf("these slots are left: %v", slots)
	}
}
