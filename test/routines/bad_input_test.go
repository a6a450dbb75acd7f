package routines

import (
	"fmt"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func TestOthersTellsBadInputFromWhatPostgresCanRead(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1).Connect()
	conn.Do(`CREATE FUNCTION try(value text) RETURNS text LANGUAGE plpgsql AS
		$$BEGIN EXECUTE 'SELECT ' || value INTO value; RETURN value; EXCEPTION WHEN OTHERS THEN RETURN sqlstate; END$$`)
	conn.Do(`CREATE TABLE own (); CREATE FUNCTION to_date(text) RETURNS int LANGUAGE sql RETURN 1; CREATE FUNCTION regexp_count(int) RETURNS int LANGUAGE sql RETURN 1`)
	conn.Do(`CREATE EXTENSION pgcrypto; CREATE TYPE mood AS ENUM ('fine'); CREATE TABLE item (id int, bits varbit);
		CREATE FUNCTION total(item) RETURNS int LANGUAGE sql RETURN 1`)
	try := func(value string) string { return "SELECT try($$" + value + "$$)" }
	for value, postgres := range map[string]string{
		"chr(0)":                      "54000",
		"chr(99999999)":               "54000",
		"repeat('a', 3000)::tsvector": "54000",
		"repeat('a', 3000)::tsquery":  "54000",
		"'{{1}'::int[]":               "22P02",
		"'{{1}}}'::int[]":             "22P02",
		"'a' ~ '(?<x>a)'":             "2201B",
		"convert_from('a', 'foo')":    "22023",
		"nowhere(1)":                  "42883",
		"1 = 'a'::text":               "42883",
		"1 FROM nowhere":              "42P01",
		"1 FROM pg_temp.scratch":      "42P01",
		"1 FROM pg_payments":          "42P01",
		"1 FROM pg_user_payments":     "42P01",
		"try(1, 2)":                   "42883",
		"'a' ~ 'a{3,2}'":              "2201B",
		"'a' ~ 'a{1001}'":             "2201B",
		"date '04:05 1999.032'":       "22007",
		"date 'BC 1999.032'":          "22007",
		"date '04:05 1999 032'":       "1999-02-01",
		"date '1999.032 04:05 BC'":    "1999-02-01 BC",
		"date 'Mon 1999.032'":         "22007",
		"date 'y1999m01d08'":          "1999-01-08",
		"date 'J2451187'":             "1999-01-08",
		"date 'J9999999999'":          "22008",
		"date 'J'":                    "22007",
		"date '1999.032'":             "1999-02-01",
		"date 'Weds Sept 8 1999'":     "1999-09-08",

		"'-0x1A'::float8": "-26",
		"set_config('lock_timeout', '0x1.8p1', true)": "3ms",
		"'0x'::float8": "22P02",
		"set_config('lock_timeout', '0x10', true)":                          "16ms",
		"set_config('lock_timeout', '010 s', true)":                         "8s",
		"set_config('lock_timeout', '08', true)":                            "22023",
		"timestamptz '2024-01-01 00:00Z' AT TIME ZONE 'posix/Europe/Paris'": "2024-01-01 01:00:00",

		"lower(1)":                      "42883",
		"hash_password('a')":            "42883",
		"to_tsvector('klingon', 'a')":   "42704",
		"'nowhere'::regtype":            "42704",
		"nothing FROM pg_stat_activity": "42703",
		"NULL::_nowhere":                "42704",
		"public.gcd(1, 2)":              "42883",
		"public.uuid_generate_v1()":     "42883",
		"item.lower FROM item":          "42703",
		"item.to_date FROM item":        "42703",

		"count(*) FROM item FOR UPDATE":                "0A000",
		"1 UNION SELECT 2 FOR UPDATE":                  "0A000",
		"1 AS a UNION SELECT 2 ORDER BY a + 1":         "0A000",
		"count(DISTINCT id) OVER () FROM item":         "0A000",
		"rank() FILTER (WHERE true) OVER () FROM item": "0A000",
	} {
		gives(t, conn, try(value), postgres)
	}
	for _, valid := range []string{`'{{"}"},{a\}}}'::text[]`, "'a' ~ '(?<!b)a'", "'a' ~ '***:a'", "convert_from('a', 'ISO_8859-5')"} {
		conn.Fails(pgerr.FeatureNotSupported, try(valid))
	}
	for _, statement := range []string{
		"GRANT SELECT ON own TO pg_monitor", "GRANT EXECUTE ON FUNCTION gcd(int, int) TO PUBLIC", "DELETE FROM pg_description",
		"SET default_text_search_config = german", "PERFORM has_column_privilege('pg_stat_activity', 'backend_xid', 'select')",
		"CREATE TRIGGER g BEFORE UPDATE ON own FOR EACH ROW EXECUTE FUNCTION unique_key_recheck()",
		"CREATE INDEX ON item (id oid_ops)", "CREATE INDEX ON item (bits bit_ops)", "CREATE TABLE moods (m _mood)",
		"DECLARE x item.ctid%TYPE; BEGIN END", "CREATE FUNCTION f(item.ctid%TYPE) RETURNS int LANGUAGE sql RETURN 1", "SET timezone = 'right/UTC'",
		"SET lc_time = 'C.utf8'", "GRANT USAGE ON SCHEMA information_schema TO PUBLIC", "COMMENT ON COLUMN own.ctid IS 'a'",
	} {
		conn.Fails(pgerr.FeatureNotSupported, "DO $$BEGIN "+statement+"; EXCEPTION WHEN OTHERS THEN NULL; END$$")
	}
	conn.Do("CREATE VIEW items AS SELECT * FROM item; CREATE TYPE pair AS (a int); CREATE SEQUENCE s; CREATE INDEX by_id ON item (id)")
	conn.Fails(pgerr.FeatureNotSupported, "DO $$BEGIN DECLARE x s.last_value%TYPE; BEGIN END; EXCEPTION WHEN OTHERS THEN NULL; END$$")
	conn.Do("DO $$BEGIN DROP TABLE items; EXCEPTION WHEN OTHERS THEN NULL; END$$")
	for _, statement := range []string{
		"COMMENT ON TYPE item IS 'a'", "COMMENT ON TYPE int4 IS 'a'", "COMMENT ON TYPE _item IS 'a'", "ALTER TABLE items ALTER id SET DEFAULT 1",
		"CREATE TABLE copy (LIKE items)", "ANALYZE items", "ALTER TYPE pair RENAME TO couple", "ALTER TABLE by_id RENAME id TO key", "COMMENT ON COLUMN pair.a IS 'a'",
	} {
		conn.Fails(pgerr.WrongObjectType, "DO $$BEGIN "+statement+"; EXCEPTION WHEN OTHERS THEN NULL; END$$")
	}
	conn.Do("DROP FUNCTION IF EXISTS gcd(int, int)")
	conn.Do("SET lc_monetary = 'C'; COMMENT ON EXTENSION plpgsql IS NULL")
	conn.Fails(pgerr.DatatypeMismatch, "CREATE INDEX ON item (id int8_ops)")
	const readsField = "DO 'DECLARE r record; BEGIN SELECT * INTO r FROM pg_stat_activity; PERFORM r.%s; EXCEPTION WHEN OTHERS THEN NULL; END'"
	conn.Fails(pgerr.FeatureNotSupported, fmt.Sprintf(readsField, "backend_xid"))
	conn.Do(fmt.Sprintf(readsField, "nothing"))
	for valid, code := range map[string]pgerr.Code{
		"to_timestamp('2024', 'IYYY')": pgerr.FeatureNotSupported,
		"row_to_json(ROW(1), true)":    pgerr.FeatureNotSupported,
		"inet '10.0.0.1' + 1":          pgerr.FeatureNotSupported,
		"unnest('a'::tsvector)":        pgerr.FeatureNotSupported,
		"to_tsvector('german', 'a')":   pgerr.FeatureNotSupported,
		"to_number('2024', '9999')":    pgerr.FeatureNotSupported,
		"regexp_count('a', 'a', 1)":    pgerr.FeatureNotSupported,
		`'a.' ~ '(a{1,63}\.){1,127}'`:  pgerr.InvalidRegularExpression,
		"'a' ~ repeat('a', 33000)":     pgerr.InvalidRegularExpression,
		"1 FROM pg_catalog.pg_config":  pgerr.FeatureNotSupported,
		"'own'::regtype":               pgerr.FeatureNotSupported,
		"to_regtype('own')":            pgerr.FeatureNotSupported,
		"1 FROM pg_hba_file_rules":     pgerr.FeatureNotSupported,
		"1 FROM pg_stat_database":      pgerr.FeatureNotSupported,
		"NULL::_item":                  pgerr.FeatureNotSupported,
		"'_item'::regtype":             pgerr.FeatureNotSupported,
		"public.gen_random_uuid()":     pgerr.FeatureNotSupported,
		"public.armor('a')":            pgerr.FeatureNotSupported,
		"item.total FROM item":         pgerr.UndefinedColumn,
		"(ROW(1)).to_jsonb":            pgerr.UndefinedColumn,
		"item.to_jsonb FROM item":      pgerr.UndefinedColumn,
	} {
		conn.Fails(code, try(valid))
	}
}
