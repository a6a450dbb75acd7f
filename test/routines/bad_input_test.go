package routines

import (
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func TestOthersTellsBadInputFromWhatPostgresCanRead(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1).Connect()
	conn.Do(`CREATE FUNCTION try(value text) RETURNS text LANGUAGE plpgsql AS
		$$BEGIN EXECUTE 'SELECT ' || value INTO value; RETURN value; EXCEPTION WHEN OTHERS THEN RETURN sqlstate; END$$`)
	conn.Do(`CREATE FUNCTION to_date(text) RETURNS int LANGUAGE sql RETURN 1; CREATE FUNCTION regexp_count(int) RETURNS int LANGUAGE sql RETURN 1`)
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
	} {
		gives(t, conn, try(value), postgres)
	}
	for _, valid := range []string{`'{{"}"},{a\}}}'::text[]`, "'a' ~ '(?<!b)a'", "'a' ~ '***:a'", "convert_from('a', 'ISO_8859-5')"} {
		conn.Fails(pgerr.FeatureNotSupported, try(valid))
	}
	for valid, code := range map[string]pgerr.Code{
		"to_timestamp('2024', 'YYYY')": pgerr.UndefinedFunction,
		"row_to_json(ROW(1), true)":    pgerr.UndefinedFunction,
		"inet '10.0.0.1' + 1":          pgerr.UndefinedFunction,
		"unnest('a'::tsvector)":        pgerr.UndefinedFunction,
		"to_tsvector('german', 'a')":   pgerr.UndefinedObject,
		"to_date('2024', 'YYYY')":      pgerr.UndefinedFunction,
		"regexp_count('a', 'a', 1)":    pgerr.UndefinedFunction,
		`'a.' ~ '(a{1,63}\.){1,127}'`:  pgerr.InvalidRegularExpression,
		"'a' ~ repeat('a', 33000)":     pgerr.InvalidRegularExpression,
		"1 FROM pg_catalog.pg_config":  pgerr.UndefinedTable,
		"1 FROM pg_hba_file_rules":     pgerr.UndefinedTable,
		"1 FROM pg_stat_database":      pgerr.UndefinedTable,
	} {
		conn.Fails(code, try(valid))
	}
}
