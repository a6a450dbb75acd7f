//go:build clients

package clients

import "testing"

func TestPostgresLoadsADumpThatUsesTrigramsWithoutAnIndex(t *testing.T) {
	t.Parallel()
	_, ours := startLedgerline(t, 1)
	ours.psql(`CREATE EXTENSION pg_trgm; CREATE TABLE t (s text CHECK (similarity(s, 'admin') < 0.5) CHECK (s <->> 'root' > 0), n int);
		INSERT INTO t VALUES ('fat rats', 5), ('cat', 6);
		CREATE INDEX ON t ((s <-> 'rat'));
		CREATE VIEW v AS SELECT word_similarity('rat', s), n % 2 AS odd, 1 - (s <-> 'rat') * 2 AS near, 'fat' || ' rat' <% s AS has FROM t ORDER BY s <-> 'cat';
		CREATE VIEW w AS SELECT s % 'cat' AS alike, count(*) FROM t WHERE NOT s % 'dog' GROUP BY s % 'cat' ORDER BY s % 'cat';
		CREATE FUNCTION f(s text, near bool DEFAULT 'a' % 'a') RETURNS text LANGUAGE sql RETURN concat(similarity(s, 'rat'), s % 'rat', near);
		CREATE TRIGGER skip BEFORE UPDATE ON t FOR EACH ROW WHEN (old.s % new.s AND similarity(old.s, 'cat') = 1) EXECUTE FUNCTION suppress_redundant_updates_trigger();`)
	theirs := startPostgres(t)
	theirs.psql(ours.dump())
	const contents = "TABLE v; TABLE w; SELECT f('rats'); WITH changed AS (UPDATE t SET n = n RETURNING s) TABLE changed;"
	wantSame(t, "the copy", theirs.psql(contents), ours.psql(contents))
}
