// Package routing chooses, from a sample of a table, how the entries of a new index are spread over the shards.
// It only edits the definition that it is given: package change then builds the index.
package routing

import (
	"context"
	"slices"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/jobs/backfill"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table"
	"ledgerline/internal/table/codec"
)

// A Router samples tables for their new indexes.
type Router struct {
	Txns     *txn.DB
	Backfill *backfill.Service
}

// Route chooses the routing of a new index from a sample of its table, unless the index has one. It returns
// an estimate of the table's rows, and fails if the disks cannot hold the index.
func (r Router) Route(ctx context.Context, t *catalog.Table, ix *catalog.Index, notice func(*pgerr.Error)) (rows int64, err error) {
	if ix.Ranged() {
		if err := r.fitBuckets(ctx, t, ix); err != nil {
			return 0, err
		}
		estimate, err := r.Backfill.Estimate(ctx, t, ix)
		return estimate.Rows, err
	}
	chooser := catalog.BySample
	if ix.Routed() {
		chooser = catalog.ByUser
	}
	ix.RouteByDefault()
	estimate, err := r.Backfill.Estimate(ctx, t, ix)
	switch {
	case err != nil, chooser == catalog.ByUser, ix.Inverted():
	case ix.Unique && len(ix.Keys) == 1: // a common value is a duplicate, as the build will report
	case estimate.Skewed:
		spread(ix, notice)
	default:
		ix.Heavy = estimate.Heavy
	}
	ix.RoutedBy = chooser
	if err == nil && ix.RoutedBy == catalog.BySample && ix.BeginsWithTimestamp() && !ix.Local && r.Txns.Shards() > table.MaxWindowShards {
		notice(pgerr.New(pgerr.SuccessfulCompletion, "a scan of this index in order, as for the latest ten, will ask all %d shards", r.Txns.Shards()).
			WithHint("%s makes it ask %d, and puts the newest entries on %d shards at a time.", ix.RangeOption(t), table.MaxWindowShards, codec.BucketSlots))
	}
	return estimate.Rows, err
}

// spread reroutes an index whose first key has too few values to fill the shards evenly.
func spread(ix *catalog.Index, notice func(*pgerr.Error)) {
	remedy := "each entry is kept on the shard of its row"
	if !ix.Unique {
		// A Local index has no routing columns: each entry lives on the shard of its row.
		ix.Routing, ix.Local = nil, true
	} else {
		remedy = "it is routed by all its key columns"
		ix.Routing = nil
		for i := range ix.Keys {
			ix.Routing = append(ix.Routing, i)
		}
	}
	notice(pgerr.New(pgerr.SuccessfulCompletion, "one value of the index's first column is too common for one shard, so %s", remedy).
		WithDetail("A lookup by the first column alone will ask every shard.").
		WithHint("To choose for yourself, add WITH (route_by = '...')."))
}

// RouteIn is Route for a new secondary index of a target, which it changes. t is the table to sample.
func (r Router) RouteIn(ctx context.Context, t, target *catalog.Table, ix catalog.Index, notice func(*pgerr.Error)) (rows int64, err error) {
	if ix.RoutedBy == catalog.UnknownChooser && slices.Equal(ix.Routing, []int{0}) {
		ix.Routing = nil
	}
	rows, err = r.Route(ctx, t, &ix, notice)
	target.ChangeIndex(ix.ID, func(final *catalog.Index) {
		final.Routing, final.Local, final.Heavy, final.BucketWidth = ix.Routing, ix.Local, ix.Heavy, ix.BucketWidth
	})
	return rows, err
}
