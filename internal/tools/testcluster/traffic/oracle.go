package traffic

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

// Queries that cover the whole table, and that an index on buyer, or on code, fits.
const (
	ByBuyer = "SELECT buyer, id FROM orders WHERE buyer >= 0"
	ByCode  = "SELECT code, id FROM orders WHERE code >= 0"
)

// CheckIndex fails the test unless the index equals its table now, both by
// Compare and by ledgerline.check_index.
func CheckIndex(t testing.TB, c *testcluster.Conn, index, query string) {
	t.Helper()
	Compare(t, c, index, query, 0)
	if got := c.Text("SELECT missing, extra FROM ledgerline.check_index($1)", index); got != "0|0" {
		t.Errorf("%s: missing|extra = %s", index, got)
	}
}

// Compare fails the test unless a query gives the same rows through the index
// as from the table, at a snapshot; 0 means now.
func Compare(t testing.TB, c *testcluster.Conn, index, query string, snapshot int64) {
	t.Helper()
	c.Do("BEGIN ISOLATION LEVEL REPEATABLE READ")
	if snapshot != 0 {
		c.Do(fmt.Sprintf("SET TRANSACTION SNAPSHOT '%d'", snapshot))
	}
	read := func(plan string, settings ...string) []string {
		t.Helper()
		for _, setting := range settings {
			c.Do("SET LOCAL " + setting)
		}
		if got := strings.Join(c.Rows("EXPLAIN "+query), "\n"); !strings.Contains(got, plan) {
			t.Fatalf("%s: the plan has no %q:\n%s", query, plan, got)
		}
		return slices.Sorted(slices.Values(c.Rows(query)))
	}
	indexed := read("Scan using "+index, "enable_seqscan = off")
	scanned := read("Seq Scan", "enable_seqscan = on", "enable_indexscan = off", "enable_indexonlyscan = off", "enable_bitmapscan = off")
	c.Do("COMMIT")
	if !slices.Equal(indexed, scanned) {
		t.Errorf("%s has %d rows and its table %d; only in the index: %v; only in the table: %v",
			index, len(indexed), len(scanned), without(indexed, scanned), without(scanned, indexed))
	}
}

// without returns the first few of rows that are not among the sorted others.
func without(rows, others []string) (only []string) {
	const few = 10
	for _, r := range rows {
		if _, found := slices.BinarySearch(others, r); !found && len(only) < few {
			only = append(only, r)
		}
	}
	return only
}
