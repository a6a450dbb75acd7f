package sql

import (
	"strings"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

func TestCornersOfRoutinesAndWritesAnswerAsInPostgres(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(1).Connect()
	conn.Do(`CREATE TABLE words (word text COLLATE "C", lowered text); CREATE TABLE plain_words (word text, lowered text);
		CREATE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN new.lowered = lower(new.word); RETURN new; END';
		CREATE TRIGGER g BEFORE INSERT ON words FOR EACH ROW WHEN (lower(new.word) <> 'éa') EXECUTE FUNCTION fill();
		CREATE TRIGGER g BEFORE INSERT ON plain_words FOR EACH ROW EXECUTE FUNCTION fill();
		CREATE TABLE names (code text COLLATE "C", name text);
		CREATE FUNCTION name_of(r names) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN r.name; END';
		CREATE FUNCTION shout() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN new.name = upper(name_of(new)) || upper((new).name) || upper(new.code); RETURN new; END';
		CREATE TRIGGER g BEFORE INSERT ON names FOR EACH ROW EXECUTE FUNCTION shout();
		CREATE FUNCTION labelled(p int) RETURNS text LANGUAGE plpgsql AS $$<<o>> DECLARE x int; n int; r record; BEGIN
			FOR y IN 1..2 LOOP END LOOP;
			<<m>> DECLARE x int; y int; BEGIN
				DECLARE x int; y int; n int; r record; p int; BEGIN
					FOREACH o.x IN ARRAY ARRAY[9] LOOP END LOOP;
					FOREACH m.x IN ARRAY ARRAY[8] LOOP END LOOP;
					FOREACH x IN ARRAY ARRAY[7] LOOP END LOOP;
					FOREACH m.y IN ARRAY ARRAY[6] LOOP END LOOP;
					FOREACH labelled.p IN ARRAY ARRAY[5] LOOP END LOOP;
					SELECT 4 AS a INTO o.r;
					GET DIAGNOSTICS o.n = ROW_COUNT;
					SELECT 3 AS a INTO r;
					RETURN concat(o.x, m.x, x, m.y, labelled.p, o.r.a, r.a, o.n, y, n, p);
				END;
			END;
		END$$;
		CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child (id int REFERENCES parent ON UPDATE SET NULL, depth int);
		CREATE FUNCTION measure() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN new.depth = pg_trigger_depth(); RETURN new; END';
		CREATE TRIGGER g BEFORE UPDATE ON child FOR EACH ROW WHEN (pg_trigger_depth() = 1) EXECUTE FUNCTION measure();
		INSERT INTO parent VALUES (1); INSERT INTO child VALUES (1); UPDATE parent SET id = 2;
		CREATE SCHEMA a; CREATE SCHEMA b; SET search_path = public, a, b;
		CREATE FUNCTION b.f(int) RETURNS text RETURN 'b'; CREATE FUNCTION a.f(int, int = 0) RETURNS text RETURN 'a';
		CREATE TABLE q (id int PRIMARY KEY, u int UNIQUE, at timestamp); CREATE INDEX ON q (at);
		INSERT INTO q VALUES (1, 1, '2020-01-01'), (2, 2, 'infinity'), (3, 3, NULL)`)
	for _, c := range []struct{ query, postgres string }{
		{"INSERT INTO words VALUES ('ÉA') RETURNING lowered", "Éa"},
		{"INSERT INTO plain_words VALUES ('ÉA') RETURNING lowered", "éa"},
		{"INSERT INTO names VALUES ('é', 'é') RETURNING name", "ÉÉé"},
		{"SELECT labelled(0)", "98765431"},
		{"SELECT depth FROM child", "2"},
		{"SELECT f(1)", "a"},
		{"SELECT id FROM q WHERE at < date '300000-01-01'", "1"},
		{"SELECT id FROM q WHERE date '300000-01-01' < at", "2"},
		{"SELECT concat(id, at <= date '300000-01-01', at = date '300000-01-01', at <> date '300000-01-01', at >= date '300000-01-01') FROM q ORDER BY id", "1tftf 2fftt 3"},
		{"WITH m AS (UPDATE q SET id = id + 10 RETURNING *) INSERT INTO q SELECT id + 50, u FROM m ON CONFLICT DO NOTHING RETURNING id", ""},
		{"WITH m AS (UPDATE q SET id = id + 10 RETURNING *) INSERT INTO q SELECT id + 50, nullif(u, 2) FROM m ON CONFLICT (u) DO NOTHING RETURNING id", "72"},
		{"SELECT id FROM q ORDER BY u", "21 22 23 72"},
	} {
		if rows, err := conn.TryRows(c.query); err != nil || strings.Join(rows, " ") != c.postgres {
			t.Errorf("%s gives %v and %v, and not %s", c.query, rows, err, c.postgres)
		}
	}

	large, err := conn.PgConn().Prepare(t.Context(), "large", "SELECT id FROM q WHERE id IN (0"+strings.Repeat(", 1", 3000)+")", nil)
	if err != nil {
		t.Fatal(err)
	}
	if got, want := int64(large.Fields[0].TableOID), conn.Int("SELECT 'q'::regclass::oid::bigint"); got != want {
		t.Errorf("a large statement is described with the table %d, and not %d", got, want)
	}
}
