package store

import (
	"cmp"
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"ledgerline/internal/base"
)

// Scrub reads every key and value of a shard, as sending a snapshot of it would.
func (s *Store) Scrub(ctx context.Context, shard base.ShardID) error {
	lo, hi := ShardSpan(shard)
	iter, err := s.NewIter(&pebble.IterOptions{LowerBound: lo, UpperBound: hi})
	if err != nil {
		return err
	}
	for ok := iter.First(); ok && err == nil; ok = iter.Next() {
		_, err = iter.ValueAndErr()
		err = cmp.Or(err, ctx.Err())
	}
	return errors.Join(err, iter.Close())
}
