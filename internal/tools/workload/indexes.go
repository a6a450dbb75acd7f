package workload

import (
	"cmp"
	"context"
	"fmt"

	"ledgerline/internal/tools/workload/orders"
	"ledgerline/internal/tools/workload/report"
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
	allBuyers   = []string{"buyer_id >= 0", "buyer_id < 0", "buyer_id IS NULL"}
)

// A Variant says which index a run builds.
type Variant string

// The variants.
const (
	Plain      Variant = "plain"               // the main job
	Unique     Variant = "unique"              // a unique index that serves the same queries
	Duplicates Variant = "duplicates"          // a unique index that must fail, on a single pair of rows
	Empty      Variant = "empty"               // an index on an empty table: the fixed cost
	Three      Variant = "three"               // the plain index and two more, all begun at once
	Control    Variant = report.ControlVariant // no build and no drop: how often noise alone counts as harm
)

const emptyTable = "orders_empty"

var (
	buyerIndex = index{name: "orders_buyer", columns: "buyer_id", covers: allBuyers}
	// companions are the other indexes of the variant Three.
	companions = []index{{name: "orders_total", columns: "total_cents"}, {name: "orders_created", columns: "created_at"}}
)

var variants = map[Variant]index{
	Plain:      buyerIndex,
	Three:      buyerIndex,
	Control:    buyerIndex, // it must be absent, as in the runs that this one is compared with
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
	for _, i := range companions {
		statements = append(statements, i.drop())
	}
	return execute(ctx, dsns, append(statements, resetEmptyTable...)...)
}
