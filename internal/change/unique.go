package change

import (
	"context"

	"ledgerline/internal/clock"
	"ledgerline/internal/store"
)

// A unique index makes three promises:
//
//   - No write is refused by an index that does not become readable.
//   - No build fails unless two committed rows did clash.
//   - No readable index holds a duplicate.
//
// From write-only on, a shard checks each write against the entries that it
// has. If there is a clash, the writer asks etcd for a waiver: leave to commit
// clashing writes on that shard until a time in the near future. etcd refuses
// only if the index has been published, and only then does the user get 23505.
//
// So a duplicate can come about in just two ways: before the pin ended, when
// the other row's entry may not have been in place, or under a waiver. The job
// looks for both kinds, and publishes on condition that no waiver has been given since.

// A trial is what prove needs of the cluster.
type trial interface {
	// waivers returns when each shard's last waiver ends, as of a revision of etcd.
	waivers(ctx context.Context) (ends map[store.ShardID]clock.Timestamp, revision int64, err error)
	// outwait returns when the time has passed on every node.
	outwait(ctx context.Context, end clock.Timestamp) error
	// drain waits for the writes that the shards have accepted so far, and
	// returns a snapshot that shows them all.
	drain(ctx context.Context, shards []store.ShardID) (clock.Timestamp, error)
	// scan looks for equal neighbours. If there are any, it fails the job.
	scan(ctx context.Context, shards []store.ShardID, snapshot clock.Timestamp) (clean bool, err error)
	// publish makes the index readable, unless a waiver is newer than the revision.
	publish(ctx context.Context, revision int64) (published bool, err error)
}

// prove publishes a backfilled unique index, or fails its job.
func prove(ctx context.Context, t trial, shards []store.ShardID) error {
	outwaited := map[store.ShardID]clock.Timestamp{} // by shard that has been scanned
	for {
		ends, revision, err := t.waivers(ctx)
		if err != nil {
			return err
		}
		var suspects []store.ShardID
		var lastEnd clock.Timestamp
		for _, shard := range shards {
			if end, scanned := outwaited[shard]; !scanned || ends[shard] > end {
				suspects, lastEnd = append(suspects, shard), max(lastEnd, ends[shard])
				outwaited[shard] = ends[shard]
			}
		}
		if len(suspects) > 0 {
			if clean, err := examine(ctx, t, suspects, lastEnd); !clean || err != nil {
				return err
			}
		}
		if published, err := t.publish(ctx, revision); published || err != nil {
			return err
		}
	}
}

// examine reports whether the shards are free of duplicates for good, unless
// there is a waiver that ends after lastEnd.
//
// Above the waivers is not enough. A write that was checked before the ingest
// may commit at any later time, so the shards must be drained of those too.
func examine(ctx context.Context, t trial, shards []store.ShardID, lastEnd clock.Timestamp) (clean bool, err error) {
	if err := t.outwait(ctx, lastEnd); err != nil {
		return false, err
	}
	snapshot, err := t.drain(ctx, shards)
	if err != nil {
		return false, err
	}
	return t.scan(ctx, shards, snapshot)
}
