package backfill

import (
	"bytes"
	"context"
	"errors"

	"ledgerline/internal/catalog"
	"ledgerline/internal/clock"
	"ledgerline/internal/store"
	"ledgerline/internal/txn"
)

// MaxClashes bounds what Duplicates returns.
const MaxClashes = 1000

// A Clash is the keys of two entries of a unique index that have one value.
// Three such entries make two clashes.
type Clash struct{ First, Second []byte }

// Duplicates returns the clashes on the given shards as of a snapshot. Equal
// values are routed alike and sort together, so each shard need only compare
// neighbours.
func (s *Service) Duplicates(ctx context.Context, table *catalog.Table, index *catalog.Index, shards []store.ShardID, snapshot clock.Timestamp) ([]Clash, error) {
	keeper := s.config.Txns.Begin(txn.RepeatableRead)
	defer keeper.Rollback()
	keeper.SetSnapshot(snapshot) // keeps its versions from being collected
	o := s.ownQuery(table, index, shards, snapshot)
	defer o.finish()
	outcomes, err := o.runPhase(ctx, duplicatesStep, nil)
	if err != nil {
		return nil, err
	}
	var clashes []Clash
	for _, out := range outcomes {
		clashes = append(clashes, out.Clashes[:min(len(out.Clashes), MaxClashes-len(clashes))]...)
	}
	return clashes, nil
}

var errEnough = errors.New("enough clashes")

func (w *worker) findClashes() (clashes []Clash, err error) {
	index, err := w.openSource(w.job.id.Index, nil)
	if err != nil {
		return nil, err
	}
	if err := w.occupy(w.job.service.scanSlots); err != nil {
		return nil, err
	}
	defer w.vacate()
	var previous []byte
	err = index.read(func(key, _ []byte) error {
		value, _, hasNull, err := w.job.index.Split(key)
		if err != nil {
			return err
		}
		// Values are prefix-free, so this compares the whole of both.
		if !hasNull && bytes.HasPrefix(previous, value) {
			if clashes = append(clashes, Clash{bytes.Clone(previous), bytes.Clone(key)}); len(clashes) == MaxClashes {
				return errEnough
			}
		}
		previous = append(previous[:0], key...)
		return w.count(&w.job.handled)
	})
	if errors.Is(err, errEnough) {
		err = nil
	}
	return clashes, err
}
