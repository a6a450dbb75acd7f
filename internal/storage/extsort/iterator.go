package extsort

import (
	"bytes"
	"slices"

	"ledgerline/internal/base/invariant"
	"ledgerline/internal/base/packed"
	"ledgerline/internal/storage/spool"
)

// batchRecords is the most that an Iterator finds at a time.
const batchRecords = 128

// An Iterator walks sorted records, either with Next or with NextBatch.
type Iterator struct {
	sorter       *Sorter
	items        []item      // what is left of a bucket of the buffer, or
	tournament   *tournament // the runs being merged
	keys, values [batchRecords][]byte
	shortKeys    [(batchRecords + 1) * packed.Slack]byte
	at, count    int    // of the keys
	previous     []byte // the last key, if invariant.Enabled
}

// NextBatch returns the next few records, which are valid until the next call. The caller may reorder them.
// After it returns none, see Err.
func (it *Iterator) NextBatch() (keys, values [][]byte) {
	s, count := it.sorter, 0
	if it.tournament != nil {
		count = it.tournament.fill(it.keys[:], it.values[:])
	} else {
		count = it.fillFromBuffer()
	}
	if !s.worked(count) {
		return nil, nil
	}
	if invariant.Enabled {
		it.checkOrder(it.keys[:count])
	}
	return it.keys[:count], it.values[:count]
}

// fillFromBuffer does not wait for any record's bytes, so its cache misses overlap.
func (it *Iterator) fillFromBuffer() int {
	if len(it.items) == 0 {
		it.items = it.sorter.nextSorted()
	}
	items := it.items[:min(len(it.items), batchRecords)]
	it.items = it.items[len(items):]
	for i := 0; i < len(items) && i < batchRecords; i++ {
		if item := items[i]; item.rest < inBuffer {
			key := (*[2 * packed.Slack]byte)(it.shortKeys[i*packed.Slack:])
			it.keys[i], it.values[i] = key[:item.shortKey((*[packed.Slack]byte)(key[:]))], nil
		} else {
			it.keys[i], it.values[i], _ = spool.CutRecord(it.sorter.records[item.offset():])
		}
	}
	return len(items)
}

func (it *Iterator) checkOrder(keys [][]byte) {
	for _, key := range keys {
		if bytes.Compare(key, it.previous) < 0 {
			invariant.Violated("a sort has returned the key %x after %x", key, it.previous)
		}
		it.previous = append(it.previous[:0], key...)
	}
}

// Next moves to the next record. After it returns false, see Err.
func (it *Iterator) Next() bool {
	it.at++
	if it.at >= it.count {
		keys, _ := it.NextBatch()
		it.at, it.count = 0, len(keys)
	}
	return it.count > 0
}

// Key returns the record's key, which is valid until the next call of Next.
func (it *Iterator) Key() []byte { return slices.Clip(it.keys[it.at]) }

// Value returns the record's value, which is valid as long as its key.
func (it *Iterator) Value() []byte { return slices.Clip(it.values[it.at]) }

// Err returns the error that ended the walk early, if any.
func (it *Iterator) Err() error { return it.sorter.err }
