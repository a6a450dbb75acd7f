package store

import (
	"cmp"
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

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

// ScrubTable checks every block of an SST file that is not in the store yet. An ingest reads only its ends.
func (s *Store) ScrubTable(ctx context.Context, path string) error {
	file, err := s.fs.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(ctx, readable, fileOptions().MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}
