package routines

import (
	"testing"

	"ledgerline/internal/tools/testcluster"
)

func TestWhatAStatementLooksUpOrCallsLate(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1}).Nodes[0].Connect()
	conn.Do(`CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t SELECT n, n FROM generate_series(1, 20) n; CREATE TABLE calls (id int);
		CREATE FUNCTION remind(n int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN INSERT INTO calls VALUES (n); RETURN true; END';
		CREATE SCHEMA tenant; CREATE TABLE tenant.t (v int, id int);
		CREATE FUNCTION first_id() RETURNS int LANGUAGE plpgsql AS 'DECLARE r t%ROWTYPE; BEGIN SET LOCAL search_path = tenant; SELECT 1, 2 INTO r; RETURN r.id; END'`)
	conn.Do("SELECT FROM t WHERE remind(id) AND v + 30 < 33")
	for _, c := range [][2]string{
		{"SELECT count(*) FROM calls", "2"},
		{"SELECT sum(coalesce(v, current_setting('app.unset')::int)) FROM t", "210"},
		{"SELECT sum(id) FROM t WHERE set_config('app.v', '2', true) IS NOT NULL AND v = current_setting('app.v')::int", "2"},
		{"SELECT first_id()", "1"},
	} {
		if got, err := conn.TryRows(c[0]); err != nil || got[0] != c[1] {
			t.Errorf("%s gave %v, %v; want %s", c[0], got, err, c[1])
		}
	}
}
