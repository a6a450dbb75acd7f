//go:build clients

package clients

import (
	"fmt"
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
func moveTheShop(t *testing.T, ours, postgres server) {
	const contents = `SELECT sequencename, last_value FROM pg_sequences ORDER BY 1; SELECT * FROM order_line ORDER BY id;
		REFRESH MATERIALIZED VIEW catalogue_product_category_hierarchy; -- as a restore does
		SELECT * FROM catalogue_product_category_hierarchy ORDER BY 1; SELECT app, name FROM django_migrations ORDER BY id;`
	described := postgres.python(shop, "describe")
	for _, move := range []struct{ from, to server }{
		{postgres, server{t: t, dsn: testcluster.Start(t, testcluster.Options{Nodes: 1}).DSNs()[0]}},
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
	_, ours := startLedgerline(t, 1)
	ours.psql(`CREATE TYPE e AS ENUM ('a');
		CREATE TABLE t (id int PRIMARY KEY, s varchar(9), n numeric(5, 2), v e[]); INSERT INTO t VALUES (1, 'x', 2, '{a}');
		CREATE VIEW named WITH (security_barrier) AS SELECT id, s, n, v, count(*) FROM t GROUP BY id;
		CREATE VIEW star (p) AS SELECT t.*, count(*) FROM t GROUP BY 1;
		CREATE MATERIALIZED VIEW kept AS SELECT id AS k, s FROM t GROUP BY k; CREATE UNIQUE INDEX ON kept (k);
		CREATE VIEW above AS SELECT k, n FROM kept, named;
		CREATE MATERIALIZED VIEW top AS TABLE above;
		ALTER TABLE t ADD later int;`)
	const contents = "TABLE named; TABLE star; TABLE kept; TABLE above; TABLE top; SELECT reloptions FROM pg_class WHERE relname = 'named';"
	for _, to := range []server{startPostgres(t), {t: t, dsn: testcluster.Start(t, testcluster.Options{Nodes: 1}).DSNs()[0]}} {
		to.psql(ours.dump())
		wantSame(t, "the restored views", to.psql(contents), ours.psql(contents))
	}
}

func TestADumpOfInvertedIndexesMovesBothWays(t *testing.T) {
	t.Parallel()
	_, ours := startLedgerline(t, 1)
	first, last := startPostgres(t), startPostgres(t)
	first.psql(`CREATE EXTENSION pg_trgm; CREATE EXTENSION btree_gin;
		CREATE TABLE t (id int PRIMARY KEY, title text, tags text[], doc jsonb, words tsvector DEFAULT '', wanted tsquery, config regconfig DEFAULT 'simple');
		INSERT INTO t VALUES (1, 'fat rats', '{a}', '{"a": 1}', 'it''s:1A,2 \\', 'a:* <2> !b');
		CREATE INDEX ON t USING gin (id, tags, doc jsonb_path_ops); CREATE INDEX ON t USING gin (upper(title) gin_trgm_ops);
		CREATE INDEX ON t USING gin ((setweight(to_tsvector('english', title), 'A') || words), to_tsvector(config, doc));
		CREATE VIEW v AS SELECT similarity(title, 'rat'), title <-> 'cat' AS far FROM t WHERE title % 'fat rat' AND to_tsvector('english', title) @@ 'rat';`)
	ours.psql(first.dump())
	last.psql(ours.dump())
	const contents = "TABLE t; TABLE v; SELECT indexdef FROM pg_indexes WHERE tablename = 't' ORDER BY 1;"
	wantSame(t, "the first copy", ours.psql(contents), first.psql(contents))
	wantSame(t, "the last copy", last.psql(contents), first.psql(contents))
}

func TestADumpKeepsASecurityBarrier(t *testing.T) {
	t.Parallel()
	_, ours := startLedgerline(t, 1)
	ours.psql(`CREATE TABLE t (id int PRIMARY KEY, s text, shown bool); INSERT INTO t VALUES (1, 'hidden', false), (2, '7', true);
		CREATE VIEW barrier WITH (security_barrier) AS SELECT id, s FROM t WHERE EXISTS (SELECT FROM generate_series(1, 1) WHERE shown);
		CREATE VIEW plain AS TABLE t;`)
	for _, to := range []server{startPostgres(t), {t: t, dsn: testcluster.Start(t, testcluster.Options{Nodes: 1}).DSNs()[0]}} {
		to.psql(ours.dump())
		conn := to.connect()
		wantSame(t, "the views with the option", conn.Text("SELECT coalesce(string_agg(relname, ' '), '') FROM pg_class WHERE relnamespace = 'public'::regnamespace AND reloptions = '{security_barrier=true}'"), "barrier")
		conn.Do("SELECT * FROM barrier WHERE s::int = 7")
	}
}

// Without a dependency, pg_dump goes by the names, and puts indexes last.
func TestADumpOfViewsThatNameRelationsInLiteralsLoads(t *testing.T) {
	t.Parallel()
	_, ours := startLedgerline(t, 1)
	ours.psql(`CREATE SEQUENCE s; CREATE TABLE t (id int GENERATED BY DEFAULT AS IDENTITY PRIMARY KEY, n serial); CREATE INDEX ix ON t (n);
		CREATE VIEW a AS SELECT nextval('s') > 0 AS drawn; CREATE VIEW b AS SELECT 't'::regclass::text AS name;
		CREATE VIEW c AS SELECT 'ix'::regclass::text AS plain, 't_pkey'::regclass::text AS key;
		CREATE VIEW d AS SELECT nextval('t_id_seq') > 0 AS identity, nextval('t_n_seq') > 0 AS serial;`)
	const contents = "TABLE a; TABLE b; TABLE c; TABLE d;"
	for _, to := range []server{startPostgres(t), {t: t, dsn: testcluster.Start(t, testcluster.Options{Nodes: 1}).DSNs()[0]}} {
		to.psql(ours.dump())
		wantSame(t, "the restored views", to.psql(contents), ours.psql(contents))
	}
}

func TestADumpOfViewsWithRegtypesAndArraysOfNamesLoads(t *testing.T) {
	t.Parallel()
	_, ours := startLedgerline(t, 1)
	ours.psql(`CREATE TYPE e AS ENUM ('a'); CREATE TABLE t (id int PRIMARY KEY);
		CREATE VIEW a AS SELECT '{t,t_pkey}'::regclass[]::text AS relations, '{e[],int4}'::regtype[]::text AS types;
		CREATE MATERIALIZED VIEW b AS SELECT 'e'::regtype = 'int4'::regtype AS same, cardinality('{t}'::regclass[]);`)
	const contents = "TABLE a; TABLE b;"
	for _, to := range []server{startPostgres(t), {t: t, dsn: testcluster.Start(t, testcluster.Options{Nodes: 1}).DSNs()[0]}} {
		to.psql(ours.dump())
		wantSame(t, "the restored views", to.psql(contents), ours.psql(contents))
	}
}

// pg_dump declares the columns of a view that depends on a key before its query, and PostgreSQL then wants its own types and collations.
func TestADumpOfGroupedViewsThatNeedNoKeyLoads(t *testing.T) {
	t.Parallel()
	_, ours := startLedgerline(t, 1)
	ours.psql(`CREATE TABLE t (id int PRIMARY KEY, s text, tags varchar(4)[]); INSERT INTO t VALUES (1, 'x', '{a}');
		CREATE VIEW a AS SELECT id, s COLLATE "C", count(tags) AS n FROM t GROUP BY id, s ORDER BY n;
		CREATE VIEW b AS SELECT t.id, unnest(tags) FROM t GROUP BY 1, tags HAVING max(s) > '';
		CREATE VIEW having_key AS SELECT id FROM t GROUP BY id HAVING s > '';
		CREATE VIEW order_key AS SELECT id, count(*) AS s FROM t GROUP BY id ORDER BY s || 'y';
		CREATE VIEW window_key AS SELECT id, max(s) OVER () FROM t GROUP BY id;
		CREATE VIEW subquery_key AS SELECT id, (SELECT max(s || g) FROM generate_series(1, 2) g) FROM t GROUP BY id;`)
	const contents = "TABLE a; TABLE b; TABLE having_key; TABLE order_key; TABLE window_key; TABLE subquery_key;"
	to := startPostgres(t)
	to.psql(ours.dump())
	wantSame(t, "the restored views", ours.psql(contents), to.psql(contents))
}

func TestADumpOfViewsThatOnlySeemToNeedAKeyLoads(t *testing.T) {
	t.Parallel()
	_, ours := startLedgerline(t, 1)
	script, contents := `CREATE TABLE t (id int PRIMARY KEY, s text); INSERT INTO t VALUES (1, 'x'); CREATE VIEW base AS TABLE t;`, ""
	for i, query := range []string{
		`SELECT *, s COLLATE "C" AS c FROM t GROUP BY 1, 2`,
		`SELECT id AS k, s COLLATE "C" AS c FROM t GROUP BY k, c`,
		`SELECT t.id, s COLLATE "C" FROM t GROUP BY id, t.s`,
		`SELECT id, lower(s) COLLATE "C" FROM t GROUP BY id, lower(s)`,
		`SELECT id, max(s) COLLATE "C", json_agg(t)::text FROM t WHERE EXISTS (SELECT FROM base WHERE base.s = t.s) GROUP BY id`,
		// These do need the key, though it may not seem so.
		`SELECT id FROM t GROUP BY id HAVING EXISTS (SELECT s)`,
		`SELECT id FROM t GROUP BY id WINDOW unused AS (ORDER BY s)`,
		`SELECT to_json(t)::text FROM t GROUP BY id, s`,
		`SELECT t.s, 't'::regclass::text FROM t JOIN base USING (id), pg_namespace n WHERE nspname = 'public' GROUP BY id`,
		`WITH unused AS (SELECT s FROM t GROUP BY id) SELECT 1 AS one`,
	} {
		script += fmt.Sprintf("CREATE VIEW v%d AS %s;", i, query)
		contents += fmt.Sprintf("TABLE v%d;", i)
	}
	ours.psql(script)
	to := startPostgres(t)
	to.psql(ours.dump())
	wantSame(t, "the restored views", ours.psql(contents), to.psql(contents))
}

func TestADumpOfAViewThatNeedsAKeyAndHasACollationLoads(t *testing.T) {
	t.Parallel()
	_, ours := startLedgerline(t, 1)
	ours.psql(`CREATE TABLE t (id int PRIMARY KEY, s text); INSERT INTO t VALUES (1, 'x'); CREATE VIEW v AS SELECT id, s COLLATE "C" FROM t GROUP BY id;`)
	to := startPostgres(t)
	to.psql(ours.dump())
	wantSame(t, "the restored view", ours.psql("TABLE v"), to.psql("TABLE v"))
}
