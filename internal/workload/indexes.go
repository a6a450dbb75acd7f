package workload

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/dustin/go-humanize"
	"github.com/jackc/pgx/v5"

	"ledgerline/internal/workload/orders"
)

type index struct {
	name    string
	table   string // orders, unless it is set
	columns string
	unique  bool
	covers  []string // conditions that the index can serve, and that together select every row
}

var (
	sellerIndex = index{name: "orders_seller", columns: "seller_id, created_at DESC", covers: []string{"seller_id >= 0"}}
	promoIndex  = index{name: "orders_promo", columns: "promo"}
	allBuyers   = []string{"buyer_id >= 0", "buyer_id IS NULL"}
)

// A Variant says which index a run builds.
type Variant string

// The variants.
const (
	Plain      Variant = "plain"      // the main job
	Unique     Variant = "unique"     // a unique index that serves the same queries
	Duplicates Variant = "duplicates" // a unique index that must fail, on a single pair of rows
	Empty      Variant = "empty"      // an index on an empty table: the fixed cost
)

const emptyTable = "orders_empty"

var variants = map[Variant]index{
	Plain:      {name: "orders_buyer", columns: "buyer_id", covers: allBuyers},
	Unique:     {name: "orders_buyer_unique", columns: "buyer_id, created_at", unique: true, covers: allBuyers},
	Duplicates: {name: "orders_created_unique", columns: "created_at", unique: true},
	Empty:      {name: "orders_empty_buyer", table: emptyTable, columns: "buyer_id"},
}

func (i index) create(options string) string {
	kind := "INDEX"
	if i.unique {
		kind = "UNIQUE INDEX"
	}
	return fmt.Sprintf("CREATE %s %s%s ON %s (%s)", kind, options, i.name, cmp.Or(i.table, "orders"), i.columns)
}

func (i index) drop() string { return "DROP INDEX CONCURRENTLY IF EXISTS " + i.name }

// resetIndexes undoes what an earlier run did to the schema.
func resetIndexes(ctx context.Context, dsns []string) error {
	return execute(ctx, dsns,
		variants[Plain].drop(), variants[Unique].drop(), variants[Duplicates].drop(), promoIndex.create("IF NOT EXISTS "),
		"DROP TABLE IF EXISTS "+emptyTable, "CREATE TABLE "+emptyTable+" "+orders.Schema)
}

// A digest stands for a set of rows, in any order.
type digest struct {
	rows int64
	sum  uint64
}

// audit compares the index with the table by reading both, as any client
// could. Nothing may write meanwhile. It returns what it found to be so.
func (i index) audit(ctx context.Context, dsns []string) (string, error) {
	conn, err := connect(ctx, dsns, 0)
	if err != nil {
		return "", err
	}
	defer conn.Close(ctx)
	query := "SELECT order_id, " + strings.ReplaceAll(i.columns, " DESC", "") + " FROM orders"

	var ofTable, ofIndex digest
	const useTable = "SET enable_indexscan = off; SET enable_indexonlyscan = off; SET enable_bitmapscan = off"
	if err := ofTable.add(ctx, conn, useTable, query, "Seq Scan on orders"); err != nil {
		return "", err
	}
	for _, condition := range i.covers {
		if err := ofIndex.add(ctx, conn, "RESET ALL; SET enable_seqscan = off", query+" WHERE "+condition, i.name); err != nil {
			return "", err
		}
	}
	if ofIndex != ofTable {
		return "", fmt.Errorf("%w: index %s, with %d rows, differs from the table, with %d", orders.ErrWrong, i.name, ofIndex.rows, ofTable.rows)
	}
	return fmt.Sprintf("index %s equals the table, in all %s rows", i.name, humanize.Comma(ofTable.rows)), nil
}

// add adds a query's rows, having made sure that its plan is the one wanted.
func (d *digest) add(ctx context.Context, conn *pgx.Conn, settings, query, wantedInPlan string) error {
	if _, err := conn.Exec(ctx, settings); err != nil {
		return err
	}
	rows, _ := conn.Query(ctx, "EXPLAIN "+query)
	lines, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return err
	}
	if plan := strings.Join(lines, "\n"); !strings.Contains(plan, wantedInPlan) {
		return fmt.Errorf("the plan of %q lacks %q:\n%s", query, wantedInPlan, plan)
	}
	var encoded []byte
	return eachRow(conn.PgConn().ExecParams(ctx, query, nil, nil, nil, allBinary), func(row [][]byte) error {
		encoded = appendRow(encoded[:0], row)
		d.rows++
		d.sum += xxhash.Sum64(encoded)
		return nil
	})
}
