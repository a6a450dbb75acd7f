package hostile

import (
	"fmt"
	"strings"
)

// list joins n copies of a form, with each one's number in place of #.
func list(form, separator string, n int) string {
	items := make([]string, n)
	for i := range items {
		items[i] = strings.ReplaceAll(form, "#", fmt.Sprint(i))
	}
	return strings.Join(items, separator)
}

// nest puts a form around the seed n times, in place of @.
func nest(form, seed string, n int) string {
	before, after, _ := strings.Cut(form, "@")
	return strings.Repeat(before, n) + seed + strings.Repeat(after, n)
}

// endless takes minutes on a row of t, in a few megabytes.
const endless = "length(btrim(repeat(s, 1000000), repeat('ü', 1000000) || s))"

const (
	large     = "repeat('x', 10000000 + #)"
	tinyArray = "string_to_array(repeat('1e-16383,', 300000) || '0', ',')::numeric[]" // its text takes 5 GB
)

// statements run against t (id int PRIMARY KEY, s text) and wide, whose 1,000 columns are text.
var statements = map[string]string{
	"many large columns":      "SELECT " + list(large, ", ", 300),
	"many large arguments":    "SELECT num_nulls(" + list(large, ", ", 300) + ")",
	"slices of large values":  "SELECT " + list("left("+large+", 1)", ", ", 300),
	"one large value, often":  "SELECT " + list("x", ", ", 1000) + " FROM (SELECT repeat('x', 10000000) AS x) q",
	"array of large, by row":  "SELECT id FROM t WHERE cardinality(ARRAY[" + list("repeat(s, 5000000 + #)", ", ", 300) + "]) = 0",
	"large constants, pushed": "SELECT id FROM t WHERE s <> repeat('x', 15000000)",
	"large keys":              "SELECT id FROM t WHERE s IN (" + list(large, ", ", 300) + ")",
	"large aggregates":        "SELECT " + list("length(max(repeat(s, 3000000 + #)))", ", ", 500) + " FROM t",
	"large sort rows":         "SELECT length(x) FROM (SELECT repeat('x', 8000000) || n AS x FROM generate_series(1, 100) n ORDER BY 1) q",
	"large groups":            "SELECT count(*) FROM (SELECT max(repeat('x', 8000000) || n) FROM generate_series(1, 200) n GROUP BY n) q",
	"wide insert":             "INSERT INTO wide SELECT " + list("x", ", ", 1000) + " FROM (SELECT repeat('x', 5000000) AS x) q",
	"wide update":             "UPDATE wide SET " + list("c# = c999", ", ", 999),
	"char padding":            "SELECT count(*) FROM t WHERE cardinality(string_to_array(repeat(s, 2000), NULL)::char(10485760)[]) = 0",
	"char padding, constant":  "SELECT " + list("'a'::char(10485760)", ", ", 500),
	"array doubling":          "SELECT length(" + nest("ARRAY[@]::text", `'"'`, 34) + ")",
	"quote doubling":          "SELECT length(" + nest("quote_literal(@)", "''''", 34) + ")",
	"bytea doubling":          "SELECT length(" + nest("convert_to(@, 'UTF8')::text", "'a'", 34) + ")",
	"tiny numbers, sent":      "SELECT " + tinyArray,
	"tiny numbers, cast":      "SELECT length(" + tinyArray + "::text)",
	"tiny numbers, joined":    "SELECT length(array_to_string(" + tinyArray + ", ''))",
	"tiny numbers, in error":  "INSERT INTO arrays VALUES (NULL, " + tinyArray + ")",
	"tiny numbers, indexed":   "INSERT INTO arrays VALUES (1, " + tinyArray + ")",
	"huge literals":           "SELECT 0 IN (" + list("1e131071", ", ", 30000) + ")",
	"huge literals, lifted":   "SELECT 0 IN (" + list("'1e131071'::numeric", ",", 1500) + ")",
	"huge array literal":      "SELECT '{" + list("1e131071", ",", 100000) + "}'::numeric[]",
	"many array elements":     "SELECT id FROM t WHERE id = ANY (string_to_array(repeat('1,', 2000000) || '1', ',')::int[])",
	"regexp groups":           "SELECT length(regexp_replace(repeat('x', 1000000), repeat('()', 500) || 'x', '', 'g'))",
	"regexp time":             "SELECT repeat('x', 10000000) ~ (repeat('x?', 10000) || 'y')",
	"regexp restarts":         "SELECT length(regexp_replace(repeat('x', 1000000), 'x*y|x', '', 'g'))",
	"regexp program":          "SELECT 'x' ~ repeat('x{1000}', 3000)",
	"regexp classes":          `SELECT 'x' ~* repeat('[a-\x{1e900}]', 2000)`,
	"regexp wide classes":     `SELECT 'x' ~* repeat('[a-\U0001e900]', 2000)`,
	"trim time":               "SELECT " + endless + " FROM t",
	"trim time, pushed":       "SELECT sum(" + endless + ") FROM t",
	"trim time, update":       "UPDATE t SET s = " + endless + " WHERE id = 1",
	"like time":               "SELECT repeat('x', 10000000) LIKE '%' || repeat('x', 1000000) || 'y'",
	"to_char time":            "SELECT length(" + nest("to_char(now(), @)", "repeat('é', 1000000)", 500) + ")",
	"logarithms":              "SELECT " + list("ln(2.# + 1e-1000)", ", ", 1600),
	"long logarithm":          "SELECT log(1 + 1e-2500, ('9.' || repeat('7', 16000))::numeric), power(1 + 1e-16000, 1e16003)",
	"long divisions":          "SELECT 0 IN (" + list("(1e131000 + #) % (1e65000 + 7)", ", ", 300) + ")",
	"ands":                    "SELECT id FROM t WHERE " + list("id <> #", " AND ", 60000),
	"ors and ands":            "SELECT id FROM t WHERE (" + list("(id = # AND s > 'a')", " OR ", 15000) + ") AND " + list("id <> #", " AND ", 15000),
	"order by":                "SELECT id FROM t ORDER BY " + list("id + #", ", ", 50000),
	"aggregates":              "SELECT 0 IN (" + list("sum(id + #)", ", ", 40000) + ") FROM t",
	"wide table":              "CREATE TABLE w (" + list("c# int", ", ", 100000) + ")",
	"many checks":             "CREATE TABLE c (a int, " + list("CHECK (a <> #)", ", ", 40000) + ")",
	"stored shared constant":  "CREATE TABLE c (s text CHECK " + nest("(@ BETWEEN false AND true)", "(s = '"+strings.Repeat("x", 500000)+"')", 12) + ")",
	"large bound":             "SELECT id FROM arrays WHERE a > string_to_array(repeat('1,', 1000000) || '1', ',')::numeric[]",
	"large settings":          "SELECT count(set_config('a.b' || n, repeat('x', 5000000), false)) FROM generate_series(1, 500) n",
	"stars":                   "SELECT * FROM " + nest("(SELECT * FROM @) q", "wide", 300),
	"explain doubling":        "EXPLAIN SELECT * FROM " + nest("(SELECT a + a AS a FROM @) q", "(SELECT id AS a FROM t) q", 60),
	"cross joins":             "SELECT count(*) FROM " + list("generate_series(1, 1000) g#", ", ", 300),
	"many joins":              "SELECT count(*) FROM wide, t JOIN " + list("wide w# ON w#.c1 = t.s", " JOIN ", 400),
	"nested joins":            "SELECT * FROM " + nest("(SELECT t.id FROM t JOIN @ q USING (id) WHERE EXISTS (SELECT FROM t u WHERE u.s = t.s))", "t", 100) + " q",
	"nested subqueries":       "SELECT " + nest("(SELECT max(@) FROM generate_series(1, 9) g WHERE g > random())", "random()", 200),
	"condition doubling":      "SELECT * FROM " + nest("(SELECT a + a AS a FROM @) q", "(SELECT id AS a FROM t) q", 60) + " WHERE a = 0",
	"long union":              list("SELECT id + # FROM t", " UNION ", 900),
	"large join rows":         "SELECT count(*) FROM (SELECT n, repeat('x', 8000000) || n AS x FROM generate_series(1, 60) n) a FULL JOIN t ON x = s",
	"endless recursion":       "WITH RECURSIVE r (x) AS (SELECT repeat('x', 1000) UNION SELECT x || 'y' FROM r) SELECT count(*) FROM r",
	"large array subquery":    "SELECT cardinality(ARRAY(SELECT repeat('x', 1000000) FROM generate_series(1, 5000)))",
	"large window":            "SELECT length(string_agg(repeat('x', 1000000), '') OVER (ORDER BY n)) FROM generate_series(1, 5000) n",
	"json doubling":           "SELECT " + nest("to_jsonb((@)::text)", `'"'`, 34) + " IS NULL",
	"json nesting":            "SELECT repeat('[', 10000000)::jsonb",
	"json built deep":         "SELECT " + nest("jsonb_build_array(@)", "repeat('x', 5000000)", 300) + " IS NULL",
	"json numbers":            "SELECT ('[' || repeat('1e131071,', 100000) || '0]')::jsonb IS NULL",
	"json keys":               `SELECT ('{' || repeat('"":0,', 3000000) || '"":0}')::jsonb`,
	"json containment":        "SELECT ('[' || repeat('[0],', 200000) || '[1]]')::jsonb @> ('[' || repeat('[1],', 200000) || '[1]]')::jsonb",
	"json indentation":        "SELECT length(jsonb_pretty((repeat('[', 250) || repeat('0,', 1000000) || '0' || repeat(']', 250))::jsonb))",
	"json aggregate":          "SELECT jsonb_object_agg(n, repeat('x', 1000000)) IS NULL FROM generate_series(1, 5000) n",
	"json records":            "SELECT count(*) FROM json_to_recordset(('[' || repeat('{\"a\":1},', 100000) || '{}]')::json) r (a char(1000000))",
	"array fill":              "SELECT cardinality(array_fill(repeat('x', 1000000), ARRAY[100000000]))",
	"held cursor":             "DECLARE c CURSOR WITH HOLD FOR SELECT repeat('x', 1000000) FROM generate_series(1, 100000)",
	"execute":                 "PREPARE p AS SELECT " + list("$1::text", ", ", 500) + "; EXECUTE p(repeat('x', 10000000))",
}
