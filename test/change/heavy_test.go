package change

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// Buyer 0 has a seventh of the sales, which is over two shares of sixteen.
func TestALargeBuyerIsDividedAmongShards(t *testing.T) {
	const shards, rows = 16, 14_000
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Shards: shards}).Node(1).Connect()
	conn.Do("CREATE TABLE sales (id bigint PRIMARY KEY, buyer bigint, code bigint)")
	conn.Do(`INSERT INTO sales SELECT g, CASE WHEN g % 7 = 0 THEN 0 WHEN g % 7 > 1 THEN g END, -g FROM generate_series(1, $1::bigint) g`, rows)
	asks := func(condition string) (asked int) {
		_, count, _ := strings.Cut(strings.Join(conn.Rows("EXPLAIN SELECT * FROM sales WHERE "+condition), "\n"), "Shards: ")
		fmt.Sscan(count, &asked)
		return asked
	}
	for _, unique := range []string{"", "UNIQUE"} {
		// A sample reads replicas as they are, and they may not have stored the rows yet.
		testcluster.Eventually(t, "an index that divides buyer 0", func() error {
			conn.Do("DROP INDEX IF EXISTS by_buyer")
			conn.Do("CREATE " + unique + " INDEX by_buyer ON sales (buyer, code)")
			if large, small := asks("buyer = 0"), asks("buyer = 2"); large < 4 || large == shards || small != 1 {
				return fmt.Errorf("the large buyer is on %d shards, and a small one on %d", large, small)
			}
			return nil
		})
		conn.Do("UPDATE sales SET buyer = 0 WHERE buyer BETWEEN 1 AND 100 AND id % 2 = 0")
		conn.Do("UPDATE sales SET buyer = id WHERE buyer = 0 AND id < 700 AND id % 3 = 0")
		conn.Do("DELETE FROM sales WHERE buyer = 0 AND code BETWEEN -900 AND -800")
		for _, condition := range []string{"%s = 0", "%s = 0 AND code = -7", "%s = 0 AND code > -500", "%s BETWEEN -1 AND 9", "%s IN (0, 101)", "%s IS NULL"} {
			query := "SELECT id FROM sales WHERE " + condition + " ORDER BY buyer, code"
			if got, want := conn.Rows(fmt.Sprintf(query, "buyer")), conn.Rows(fmt.Sprintf(query, "buyer + 0")); !slices.Equal(got, want) || len(want) == 0 {
				t.Errorf("%s: %d rows by the index, and %d in the table", query, len(got), len(want))
			}
		}
		if got := conn.Text("SELECT missing + extra FROM ledgerline.check_index('by_buyer')"); got != "0" {
			t.Errorf("%s entries are wrong", got)
		}
	}
	for id := int64(7000); id < 7140; id += 7 {
		conn.Fails(pgerr.UniqueViolation, "INSERT INTO sales VALUES ($1, 0, $1)", -id)
	}
	conn.Do("DROP INDEX by_buyer")
	conn.Do("INSERT INTO sales VALUES (0, 0, -7000)")
	conn.Fails(pgerr.UniqueViolation, "CREATE UNIQUE INDEX by_buyer ON sales (buyer, code)")
}
