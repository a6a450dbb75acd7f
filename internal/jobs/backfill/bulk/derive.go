package bulk

import (
	"context"
	"time"

	"github.com/minio/minlz"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/storage/disk"
	"ledgerline/internal/storage/spool"
	"ledgerline/internal/storage/store"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/value/expr"
)

const (
	// A session fills one block for each shard and target at a time, so blocks are as large as its
	// memory allows, within these bounds.
	MinBlockBytes = 4 << 10
	maxBlockBytes = 64 << 10

	// memoryTimeout is how long a row waits for others to free the memory that its expressions
	// need, before it fails.
	memoryTimeout = 10 * time.Second
	memoryPoll    = 50 * time.Millisecond
	// slowRow is how long one row may take before it is reported as slow.
	slowRow = 100 * time.Millisecond
)

// DeriveEntry derives a row's entry. If there is no memory for its expressions it waits for some,
// and calls env.Yield meanwhile.
func DeriveEntry(deriver *codec.Deriver, env *expr.Env, key, row []byte) (codec.Entry, bool, error) {
	for waited := time.Duration(0); ; waited += memoryPoll {
		env.Reset()
		entry, indexed, err := deriver.Derive(env, key, row)
		if err == nil || !pgerr.Is(err, pgerr.OutOfMemory) || waited >= memoryTimeout {
			return entry, indexed, err
		}
		env.Reset()
		if !async.Sleep(env.Context, memoryPoll) {
			return entry, false, context.Cause(env.Context)
		}
		if err := env.Yield(); err != nil {
			return entry, false, err
		}
	}
}

// A derivation is a session's state while it derives entries.
type derivation struct {
	env        expr.Env
	derivers   []*codec.Deriver // by target; nil for a primary index, whose rows are only counted
	filling    [][][]byte       // blocks of records, by target and destination
	blockBytes int
	compressed []byte    // holds the blocks of the next report
	rowYielded time.Time // when the current row first yielded; zero if it has not
}

func (s *servedSession) beginDerivation() {
	d := &derivation{blockBytes: min(max(s.limits.Memory/len(s.Layout.Live())/len(s.Targets), MinBlockBytes), maxBlockBytes)}
	d.env.Meter = expr.Meter{Context: s.ctx, Memory: s.exprMemory.Account(expr.SharedAllowance), Yield: s.yieldWithinRow}
	for _, target := range s.Targets {
		var deriver *codec.Deriver
		if index := codec.NewTable(target.Table).Index(target.Index); !index.Primary || index.ForTarget {
			deriver = index.NewDeriver()
		}
		d.derivers, d.filling = append(d.derivers, deriver), append(d.filling, make([][]byte, s.Layout.IDBound()))
	}
	s.derivation = d
}

func (s *servedSession) closeDerivation() {
	if s.derivation != nil {
		s.derivation.env.Memory.Close()
	}
}

func (s *servedSession) derive(table *store.Segment) error {
	if s.derivation == nil {
		s.beginDerivation()
	}
	return table.Read(disk.FS, func(key, row []byte, visible store.Period) error {
		for i := range s.Targets {
			if !visible.Contains(s.Targets[i].Snapshot) || s.result.Totals[i].Failed {
				continue
			}
			if err := s.deriveFor(i, key, row); err != nil {
				if i == 0 || s.ctx.Err() != nil {
					return err
				}
				s.result.Totals[i].Failed = true
			}
		}
		s.progress.Rows++
		return s.step()
	}, s.yield)
}

func (s *servedSession) deriveFor(target int, key, row []byte) error {
	d, totals := s.derivation, &s.result.Totals[target]
	totals.Rows++
	if d.derivers[target] == nil {
		return nil
	}
	d.rowYielded = time.Time{}
	d.env.Reset()
	var entry codec.Entry
	indexed, err := d.derivers[target].DeriveInto(&entry, &d.env, key, row)
	if err != nil && pgerr.Is(err, pgerr.OutOfMemory) {
		entry, indexed, err = DeriveEntry(d.derivers[target], &d.env, key, row)
	}
	if err != nil || !indexed {
		return err
	}
	destination := s.Layout.ShardOf(entry.Hash)
	totals.Digest.add(destination, entry.Key, entry.Value)
	block := &d.filling[target][destination]
	*block = spool.AppendRecord(*block, entry.Key, entry.Value)
	if len(*block) < d.blockBytes {
		return nil
	}
	if err := s.finishBlock(target, destination); err != nil || s.blockBytes < reportBytes {
		return err
	}
	return s.yield()
}

// uncompressed is the first byte of a block that is too large to compress. That of any other is 0.
const uncompressed = 1

// finishBlock compresses a block, and adds it to the next report.
func (s *servedSession) finishBlock(target int, destination base.ShardID) (err error) {
	d, block := s.derivation, &s.derivation.filling[target][destination]
	d.compressed = d.compressed[:s.blockBytes]
	if len(*block) > minlz.MaxBlockSize { // one entry can be that large
		d.compressed = append(append(d.compressed, uncompressed), *block...)
	} else if d.compressed, err = minlz.AppendEncoded(d.compressed, *block, minlz.LevelFastest); err != nil {
		return err
	}
	s.progress.Blocks = append(s.progress.Blocks, Block{Target: target, Destination: destination, Data: d.compressed[s.blockBytes:]})
	*block, s.blockBytes = (*block)[:0], len(d.compressed)
	return nil
}

// finishBlocks finishes the partly filled blocks, and frees their memory. With many shards, no
// block has filled before.
func (s *servedSession) finishBlocks(yield func() error) error {
	if s.derivation == nil {
		return nil
	}
	for target, blocks := range s.derivation.filling {
		for destination, block := range blocks {
			if len(block) == 0 {
				continue
			}
			if err := s.finishBlock(target, base.ShardID(destination)); err != nil {
				return err
			}
			if err := yield(); err != nil {
				return err
			}
		}
		clear(blocks)
	}
	return nil
}

// yieldWithinRow is called while a row's expressions are evaluated. If the row is slow the session
// frees its buffers, so that the node can give their memory to another job meanwhile.
func (s *servedSession) yieldWithinRow() error {
	d := s.derivation
	if s.ownProcess {
		s.progress.ExprYields++
	}
	if d.rowYielded.IsZero() {
		d.rowYielded = time.Now()
	}
	if time.Since(d.rowYielded) > slowRow {
		if err := s.finishBlocks(s.yield); err != nil {
			return err
		}
		s.progress.SlowRow, s.yields, d.rowYielded = true, reportYields, time.Now()
	}
	return s.yield()
}
