package sql

import (
	"fmt"
	"strings"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

// BenchmarkCatalogs times the kinds of query that tools send, on 500 tables of 15 columns and 4 indexes.
// With -postgres it times PostgreSQL instead, and leaves the tables there.
func BenchmarkCatalogs(b *testing.B) {
	dsn := *postgres
	if dsn == "" {
		dsn = testcluster.Start(b, testcluster.Options{Nodes: 1}).DSNs()[0]
	}
	conn := testcluster.Connect(b, dsn)
	for first := 0; first < 500; first += 50 {
		var script strings.Builder
		for n := first; n < first+50; n++ {
			fmt.Fprintf(&script, "CREATE TABLE t%d (id serial PRIMARY KEY", n)
			for column := range 7 {
				fmt.Fprintf(&script, ", n%d int DEFAULT 0, s%[1]d varchar(20)", column)
			}
			fmt.Fprintf(&script, ", CHECK (n0 >= 0), UNIQUE (n1, s1)); CREATE INDEX ON t%d (n2); CREATE INDEX ON t%[1]d (lower(s2));", n)
		}
		conn.Do(script.String())
	}
	for _, query := range []struct{ name, sql string }{
		{"one table's columns", `SELECT attname, format_type(atttypid, atttypmod), pg_get_expr(adbin, adrelid)
			FROM pg_attribute LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum WHERE attrelid = 't7'::regclass AND attnum > 0`},
		{"one table's information_schema", "SELECT * FROM information_schema.columns WHERE table_name = 't7'"},
		{"a subquery for every column", `SELECT count((SELECT adbin FROM pg_attrdef WHERE adrelid = attrelid AND adnum = attnum))
			FROM pg_attribute JOIN pg_class c ON c.oid = attrelid WHERE relkind = 'r' AND pg_table_is_visible(c.oid)`},
		{"every index", `SELECT pg_get_indexdef(indexrelid), (SELECT array_agg(attname ORDER BY attnum) FROM pg_attribute WHERE attrelid = indexrelid) FROM pg_index`},
	} {
		b.Run(query.name, func(b *testing.B) {
			for b.Loop() {
				conn.Rows(query.sql)
			}
		})
	}
}
