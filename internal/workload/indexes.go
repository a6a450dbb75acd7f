package workload

import (
	"cmp"
	"context"
	"fmt"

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
	promoIndex  = index{name: "orders_promo", columns: "promo", covers: []string{"promo >= ''", "promo IS NULL"}}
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

var resetEmptyTable = []string{"DROP TABLE IF EXISTS " + emptyTable, "CREATE TABLE " + emptyTable + " " + orders.Schema}

// resetIndexes undoes what an earlier run did to the schema.
func resetIndexes(ctx context.Context, dsns []string) error {
	statements := []string{variants[Plain].drop(), variants[Unique].drop(), variants[Duplicates].drop(), promoIndex.create("IF NOT EXISTS ")}
	return execute(ctx, dsns, append(statements, resetEmptyTable...)...)
}
