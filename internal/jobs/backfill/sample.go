package backfill

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/crlib/crbytes"

	"ledgerline/internal/jobs/backfill/bulk"
	"ledgerline/internal/storage/store"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/value/expr"
)

const (
	// A sample reads rowsPerSite adjacent rows at each of several sites, spread evenly over the
	// shard's key range. A table's first rows alone would mislead, because values often correlate
	// with the primary key: in a table of orders, all the oldest have the status 'delivered'.
	minSampleSites, maxSampleSites = 64, 512
	rowsPerSite                    = 8
	// These bound the keys that are counted one by one, and the bytes of their rows.
	maxCounted, maxCountedBytes = 20_000, 2 << 20
	// A shard whose files hold largeShardBytes is not counted. Only so many of its rows are measured.
	largeShardBytes, measuredRows = 32 << 20, 1024
	// sampleStride is how many of those are counted between two yields.
	sampleStride = 512
	// maxRowWork is about a millisecond. A row whose expressions take longer ends its shard's sample, because
	// the statement waits for the sample before there is a job that anybody could watch, pause or detach from.
	maxRowWork = 1 << 20
)

// A sample describes the entries derived from a few of a shard's rows.
type sample struct {
	Rows   int64
	Bytes  int64
	Hashes []uint64 // of each entry's routing value
}

// sample reads this node's replica as it is: an estimate needs no snapshot.
func (w *worker) sample(r *result) (err error) {
	reader, err := w.Store.NewReader(w.shard)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, reader.Close()) }()
	r.Rows, err = w.estimateRows(reader)
	if err != nil || r.Rows == 0 {
		return err
	}
	if r.Rows > maxCounted {
		w.local.service.workers.Prepare() // a build is likely to follow
	}
	var ends [2][]byte
	for i := range ends {
		if cursor := reader.Scan(w.local.primary, nil, nil, store.Newest, i == 1); cursor.Step() {
			ends[i] = bytes.Clone(cursor.Key)
		}
	}
	deriver := codec.NewTable(w.local.target.Table).Index(w.local.id.Index).NewDeriver()
	var env expr.Env
	env.Meter = expr.Meter{Context: w.ctx, Memory: w.ExprMemory.Account(expr.SharedAllowance), Yield: w.yieldInNode}
	defer env.Memory.Close()
	sites := sampleSites(slices.Index(w.local.layout.Live(), w.shard), len(w.local.layout.Live()))
	for site := range sites {
		start, end := between(ends[0], ends[1], site, sites), between(ends[0], ends[1], site+1, sites)
		cursor := reader.Scan(w.local.primary, start, end, store.Newest, false)
		for n := 0; n < rowsPerSite && cursor.Step(); n++ {
			if !cursor.Live {
				continue
			}
			env.LimitWork(maxRowWork)
			entries, err := bulk.DeriveEntries(deriver, &env, cursor.Key, cursor.Value)
			if w.ctx.Err() != nil {
				return context.Cause(w.ctx)
			}
			if errors.Is(err, expr.ErrTooSlow) {
				return nil
			}
			r.Sample.Rows++
			// A row that fails here may be gone by the time of the build.
			for i, entry := range entries {
				r.Sample.Bytes += int64(len(entry.Key) + len(entry.Value))
				if i == 0 {
					r.Sample.Hashes = append(r.Sample.Hashes, entry.Hash)
				} else { // it has the same hash
					r.Sample.Bytes += entryOverhead
				}
			}
		}
		if err := errors.Join(cursor.Err(), w.yieldInNode()); err != nil {
			return err
		}
	}
	return nil
}

// yieldInNode is yield for a sample. That reads so little that it runs on the worker's own goroutine.
func (w *worker) yieldInNode() error {
	w.pace.Yield(false)
	return w.yield()
}

// sampleSites returns at how many sites a shard is read. All samples together must be large enough
// to show a value that would fill one shard. Each sampled shard gets a different number, or else
// all would hit the same few values of a column that rises with the key.
func sampleSites(position, shards int) int {
	return min(max(shards/2, minSampleSites), maxSampleSites) + position*sampledShards/shards
}

// estimateRows counts a small shard's rows. For a large one it divides the
// uncompressed size of the table's files by the size of the rows that it saw.
func (w *worker) estimateRows(reader *store.Reader) (int64, error) {
	tableBytes, err := w.Store.RawBytes(w.shard, w.local.primary)
	if err != nil {
		return 0, err
	}
	var rows, rowBytes int64
	cursor := reader.Scan(w.local.primary, nil, nil, store.Newest, false)
	for n := 0; n < maxCounted && (tableBytes < largeShardBytes && rowBytes < maxCountedBytes || rows < measuredRows); n++ {
		if !cursor.Step() {
			return rows, cursor.Err()
		}
		if cursor.Live {
			rows, rowBytes = rows+1, rowBytes+int64(len(cursor.Key)+len(cursor.Value)+store.VersionOverhead)
		}
		if n%sampleStride != 0 {
			continue
		}
		if err := w.yieldInNode(); err != nil {
			return 0, err
		}
	}
	return max(rows, int64(float64(rows)*float64(tableBytes)/float64(max(1, rowBytes)))), nil
}

// between returns the key that lies site/sites of the way from first to last,
// going by the eight bytes after their common prefix. The last site has no upper bound.
func between(first, last []byte, site, sites int) []byte {
	switch site {
	case 0:
		return first
	case sites:
		return nil
	}
	common := crbytes.CommonPrefix(first, last)
	number := func(key []byte) uint64 {
		var padded [8]byte
		copy(padded[:], key[common:])
		return binary.BigEndian.Uint64(padded[:])
	}
	low, high := number(first), number(last)
	return binary.BigEndian.AppendUint64(bytes.Clone(first[:common]), low+(high-low)/uint64(sites)*uint64(site))
}
