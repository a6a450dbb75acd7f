package system

import (
	"context"
	"slices"

	"ledgerline/internal/kv/shard"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// maxHotKeys bounds the rows of ledgerline.hot_keys.
const maxHotKeys = 100

// hotKeysView lists the rows and unique values whose locks have lately been waited for, hottest first.
func (c Cluster) hotKeysView() *plan.Source {
	return &plan.Source{
		Name:    "ledgerline.hot_keys",
		Columns: columns("table_name text, index_name text, key text, shard int, waiters int, mean_waiters float, waits bigint, mean_wait_ms float"),
		Rows: func(env *expr.Env, _ row) (rows []row, err error) {
			ctx, cancel := context.WithTimeout(env.Context, shardReportTimeout)
			defer cancel()
			reports, err := c.Txns.Locks(ctx, false)
			if err != nil {
				return nil, err
			}
			var keys []shard.HotKey
			for _, report := range reports {
				keys = append(keys, report.Hot...)
			}
			slices.SortFunc(keys, shard.HottestFirst)
			for _, k := range keys[:min(len(keys), maxHotKeys)] {
				table, index := schemaOf(env).IndexOfLock(k.Index)
				if index == nil {
					continue
				}
				d := codec.NewTable(table).Index(index.ID).Describe(k.Bytes)
				rows = append(rows, row{
					label(env, table.FullName()), label(env, table.Sibling(index.Name)), text("(" + d.Columns + ")=(" + d.Values + ")"), integer(k.Shard),
					integer(k.Waiters), datum.NewFloat(k.MeanWaiters()), integer(k.Waits),
					datum.NewFloat(1000 * k.Waited.Seconds() / float64(k.Waits)),
				})
			}
			return rows, context.Cause(env.Context)
		},
	}
}
