//go:build clients

package clients

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

// dump returns the output of a plain pg_dump.
func (s server) dump(options ...string) string { return s.run(postgresBin+"pg_dump", options...) }

var (
	unstableLine = regexp.MustCompile(`(?m)^(\\(un)?restrict |-- Dumped |SELECT pg_catalog.setval).*\n`)
	copiedRows   = regexp.MustCompile(`(?ms)FROM stdin;\n.*?^\\\.$`)
)

// comparable returns a dump without the servers' versions and the sequences' positions, and with its rows in order.
func comparable(dump string) string {
	return copiedRows.ReplaceAllStringFunc(unstableLine.ReplaceAllString(dump, ""), func(rows string) string {
		return strings.Join(slices.Sorted(strings.SplitSeq(rows, "\n")), "\n")
	})
}

// TestDumpsMoveBothWays takes a database from PostgreSQL to Ledgerline and on to another PostgreSQL, by pg_dump and psql.
func TestDumpsMoveBothWays(t *testing.T) {
	t.Parallel()
	_, ours := startLedgerline(t, 1)
	first, last := startPostgres(t), startPostgres(t)
	first.psql(readFile(t, "testdata/library.sql"))
	const roles = "CREATE ROLE reader LOGIN;\n" // they are no part of a database's dump
	original := first.dump()
	ours.psql(roles + original)

	// The sequences go on above the restored rows, and the keys hold.
	const use = `INSERT INTO authors (name) VALUES ('new') RETURNING id > 2; INSERT INTO books (author) VALUES (1) RETURNING id > 2;
		DELETE FROM authors WHERE name = 'new'; DELETE FROM books WHERE title = 'untitled';`
	ours.psql(use)
	ours.connect().Fails("23503", "INSERT INTO books (author) VALUES (99)")

	last.psql(roles + ours.dump())
	wantSame(t, "the dump after both moves", comparable(last.dump()), comparable(original))
	wantSame(t, "the use of the last copy", last.psql(use), first.psql(use))
}

// moveTheShop restores the dump of each copy of the django-oscar shop into the other system.
// Django must then find the same columns, keys and indexes, and each sequence must go on from where it was.
func moveTheShop(t *testing.T, cluster *testcluster.Cluster, ours, postgres server) {
	const contents = `SELECT sequencename, last_value FROM pg_sequences ORDER BY 1; SELECT * FROM order_line ORDER BY id;
		REFRESH MATERIALIZED VIEW catalogue_product_category_hierarchy; -- as a restore does
		SELECT * FROM catalogue_product_category_hierarchy ORDER BY 1; SELECT app, name FROM django_migrations ORDER BY id;`
	described := postgres.python(shop, "describe")
	for _, move := range []struct{ from, to server }{
		{postgres, server{t: t, dsn: cluster.Beside(t, testcluster.Options{Nodes: 1}).DSNs()[0]}},
		{ours, startPostgres(t)},
	} {
		move.to.psql(move.from.dump())
		wantSame(t, "the restored schema", move.to.python(shop, "describe"), described)
		wantSame(t, "the restored rows", move.to.psql(contents), move.from.psql(contents))
		move.to.psql("INSERT INTO django_migrations (app, name, applied) VALUES ('shop', 'moved', now())")
		move.to.connect().Fails("23503", "UPDATE order_line SET order_id = -1")
	}
}

// pg_dump adds primary keys after the rows, so a view that relies on one must come later still.
func TestADumpOfViewsThatGroupByAKeyLoads(t *testing.T) {
	t.Parallel()
	cluster, ours := startLedgerline(t, 1)
	ours.psql(`CREATE TYPE e AS ENUM ('a');
		CREATE TABLE t (id int PRIMARY KEY, s varchar(9), n numeric(5, 2), v e[]); INSERT INTO t VALUES (1, 'x', 2, '{a}');
		CREATE VIEW named WITH (security_barrier) AS SELECT id, s, n, v, count(*) FROM t GROUP BY id;
		CREATE VIEW star (p) AS SELECT t.*, count(*) FROM t GROUP BY 1;
		CREATE MATERIALIZED VIEW kept AS SELECT id AS k, s FROM t GROUP BY k; CREATE UNIQUE INDEX ON kept (k);
		CREATE VIEW above AS SELECT k, n FROM kept, named;
		CREATE MATERIALIZED VIEW top AS TABLE above;
		ALTER TABLE t ADD later int;`)
	const contents = "TABLE named; TABLE star; TABLE kept; TABLE above; TABLE top; SELECT reloptions FROM pg_class WHERE relname = 'named';"
	for _, to := range []server{startPostgres(t), {t: t, dsn: cluster.Beside(t, testcluster.Options{Nodes: 1}).DSNs()[0]}} {
		to.psql(ours.dump())
		wantSame(t, "the restored views", to.psql(contents), ours.psql(contents))
	}
}
