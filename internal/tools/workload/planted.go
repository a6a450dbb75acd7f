package workload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"ledgerline/internal/tools/workload/orders"
	"ledgerline/internal/tools/workload/report"
)

// plantedIndex is unique over all the orders that the traffic makes.
var plantedIndex = index{name: "orders_planted", columns: variants[Unique].columns, unique: true}

// Planted orders have negative ids, buyers and sellers, which no request asks for.
const (
	plantedCandidates = 200_000
	deletePlanted     = "DELETE FROM orders WHERE seller_id = -1"
)

// duplicate inserts two orders with the same unique key, whose rows and index entries are on
// one shard. It checks that a unique build under traffic finds them and rolls back.
func (c *coordinator) duplicate(ctx context.Context) error {
	ids, err := column[int64](ctx, c.DSNs, fmt.Sprintf(
		"SELECT -n FROM generate_series(1, %d) n WHERE ledgerline.shard_of('orders', -n) = %d LIMIT 2", plantedCandidates, c.Shard))
	if err != nil {
		return err
	} else if len(ids) < 2 {
		return fmt.Errorf("there is no shard %d", c.Shard)
	}
	if c.has(variants[Unique]) {
		return errors.New("no duplicate can be planted while the unique variant's index is there")
	}
	row := func(id int64) string {
		return fmt.Sprintf("(%d, %d, -1, 'placed', 100, '2020-01-01 00:00:00+00', NULL, 'planted')", id, ids[0])
	}
	if err := execute(ctx, c.DSNs, deletePlanted, "INSERT INTO orders ("+orders.Columns+") VALUES "+row(ids[0])+", "+row(ids[1])); err != nil {
		return err
	}
	fmt.Fprintf(c.out, "Orders %d and %d, on shard %d, have the same buyer and time.\n", ids[0], ids[1], c.Shard)

	c.result.Statement = plantedIndex.create("CONCURRENTLY ")
	build := func(ctx context.Context) (err error) {
		c.result.BuildSeconds, c.result.BuildError, err = c.mustFail(ctx, plantedIndex)
		return err
	}
	err = c.runParts(ctx,
		part{report.WarmUp, true, c.Rate, c.WarmUp, nil},
		part{report.Failing, true, c.Rate, shortestPhase, build},
		part{report.Steady, true, c.Rate, c.After, nil})
	if err == nil {
		err = c.inspectFailure(ctx, ids)
	}
	if err == nil {
		err = execute(ctx, c.DSNs, deletePlanted)
	}
	return err
}

// inspectFailure checks what the failed build reports, and that it left nothing.
func (c *coordinator) inspectFailure(ctx context.Context, ids []int64) error {
	jobs, err := column[int64](ctx, c.DSNs, fmt.Sprintf("SELECT coalesce(max(id), 0) FROM ledgerline.jobs WHERE index_name = '%s'", plantedIndex.name))
	if err != nil {
		return err
	}
	type duplicate struct{ Value, Key string }
	found, err := collect(ctx, c.DSNs, fmt.Sprintf("SELECT value, primary_key FROM ledgerline.duplicates(%d)", jobs[0]), pgx.RowToStructByPos[duplicate])
	if err != nil {
		return err
	}
	reported := func(id int64) bool {
		return slices.ContainsFunc(found, func(d duplicate) bool { return strings.Trim(d.Key, "()") == fmt.Sprint(id) })
	}
	c.expect(len(found) == 2 && reported(ids[0]) && reported(ids[1]),
		fmt.Sprintf("ledgerline.duplicates lists the two orders of shard %d and no others: %v", c.Shard, found[:min(len(found), 4)]))

	names, err := column[string](ctx, c.DSNs, "SELECT name FROM ledgerline.indexes")
	if err != nil {
		return err
	}
	c.expect(!slices.Contains(names, plantedIndex.name), "the index is gone from ledgerline.indexes")
	temporary := c.result.Phase(report.Steady).Fleet.Spreads[report.TemporaryMB]
	c.result.Audited = append(c.result.Audited, fmt.Sprintf("%v later, no node held more than %g MB of temporary data", c.After, temporary.Max))
	return nil
}

// expect records an assertion as audited if it holds, and as an error if not.
func (c *coordinator) expect(holds bool, assertion string) {
	if holds {
		c.result.Audited = append(c.result.Audited, assertion)
	} else {
		c.result.Errors = append(c.result.Errors, "this does not hold: "+assertion)
	}
}
