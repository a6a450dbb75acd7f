package backfill

import (
	"bytes"
	"encoding/binary"
	"errors"

	"ledgerline/internal/store"
)

const (
	// A sample reads probeRows rows at each of several places. The first rows
	// alone would mislead: the oldest orders are all delivered.
	leastProbes, mostProbes = 64, 512
	probeRows               = 8
	// maxCounted bounds the keys that are counted one by one.
	maxCounted = 20_000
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
	if r.Rows, err = w.estimateRows(reader); err != nil || r.Rows == 0 {
		return err
	}
	var ends [2][]byte
	for i := range ends {
		if cursor := reader.Scan(w.job.primary, nil, nil, store.Newest, i == 1); cursor.Step() {
			ends[i] = bytes.Clone(cursor.Key)
		}
	}
	deriver := w.job.index.NewDeriver()
	probes := probesOf(w.shard, w.Placement.Shards())
	for probe := range probes {
		start, end := between(ends[0], ends[1], probe, probes), between(ends[0], ends[1], probe+1, probes)
		cursor := reader.Scan(w.job.primary, start, end, store.Newest, false)
		for n := 0; n < probeRows && cursor.Step(); n++ {
			if !cursor.Live {
				continue
			}
			r.Sample.Rows++
			// A row that fails here may be gone by the time of the build.
			if entry, indexed, err := deriver.Derive(cursor.Key, cursor.Value); err == nil && indexed {
				r.Sample.Bytes += int64(len(entry.Key) + len(entry.Value))
				r.Sample.Hashes = append(r.Sample.Hashes, entry.Hash)
			}
		}
		if err := cursor.Err(); err != nil {
			return err
		}
	}
	return nil
}

// probesOf returns at how many places a shard is read: enough for the samples
// together to show a value that has one shard's share. No two samples have the same
// number. Or they would all meet the same few values of a column that rises with the key.
func probesOf(shard store.ShardID, shards int) int {
	return min(max(shards/2, leastProbes), mostProbes) + int(shard)*sampledShards/shards
}

// estimateRows counts a small shard's rows. For a large one it divides the
// uncompressed size of the table's files by the size of the rows that it saw.
func (w *worker) estimateRows(reader *store.Reader) (int64, error) {
	var rows, rowBytes int64
	cursor := reader.Scan(w.job.primary, nil, nil, store.Newest, false)
	for range maxCounted {
		if !cursor.Step() {
			return rows, cursor.Err()
		}
		if cursor.Live {
			rows, rowBytes = rows+1, rowBytes+int64(len(cursor.Key)+len(cursor.Value)+store.VersionOverhead)
		}
		if err := w.count(&w.job.scanned); err != nil {
			return 0, err
		}
	}
	tableBytes, err := w.Store.RawBytes(w.shard, w.job.primary)
	return max(rows, int64(float64(rows)*float64(tableBytes)/float64(max(1, rowBytes)))), err
}

// between returns the key that lies step/probes of the way from first to last,
// going by the eight bytes after their common prefix. The last step is open.
func between(first, last []byte, step, probes int) []byte {
	switch step {
	case 0:
		return first
	case probes:
		return nil
	}
	common := 0
	for common < min(len(first), len(last)) && first[common] == last[common] {
		common++
	}
	number := func(key []byte) uint64 {
		var padded [8]byte
		copy(padded[:], key[common:])
		return binary.BigEndian.Uint64(padded[:])
	}
	low, high := number(first), number(last)
	return binary.BigEndian.AppendUint64(bytes.Clone(first[:common]), low+(high-low)/uint64(probes)*uint64(step))
}
