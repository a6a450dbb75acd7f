package table

import (
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/resource/quota"
	"ledgerline/internal/table/codec"
)

// smallTransactionBytes is what a transaction may hold even when the quota is
// spent, so that a bulk load cannot starve one-row writes. The limit on
// connections bounds the excess.
const smallTransactionBytes = 32 << 10

// chargeWrites charges bytes of uncommitted writes to a transaction that holds some
// already. A transaction may use as much of the quota's last quarter as it holds.
// Otherwise, when many loads compete, new ones would take the memory that nearly finished
// ones need, and none would finish.
func chargeWrites(q *quota.Quota, bytes, held int64) error {
	if held+bytes <= writeCopies*smallTransactionBytes {
		q.Charge(bytes)
		return nil
	}
	taken := q.TryAcquireWithin(bytes, q.Limit()/4*3+held+bytes)
	if taken {
		return nil
	}
	if held+bytes > q.Limit() {
		return pgerr.New(pgerr.ProgramLimitExceeded, "transaction is too large: this node has %d MB of memory for uncommitted writes", q.Limit()>>20).
			WithHint("%s Or give the node more --memory.", errTooLarge.Hint)
	}
	return pgerr.New(pgerr.OutOfMemory, "out of memory").
		WithDetail("Open transactions hold too much of the %d MB that this node has for uncommitted writes.", q.Limit()>>20)
}

const (
	// roundsPerScan is what a scan takes of memory, in rounds: the two that it may
	// hold, the rows that it looks up, and a page's copies on their way to it.
	roundsPerScan = 4
	// A long scan, which is one that needs a second round, acquires only the least
	// that it can work with. The long scans share the rest of their quota equally.
	minScanBytes = roundsPerScan * minRoundBytes
)

// admitLongScan acquires minScanBytes, which the caller must release.
func (db *DB) admitLongScan() error {
	taken := db.scanMemory.TryAcquire(minScanBytes)
	if taken {
		return nil
	}
	return pgerr.New(pgerr.OutOfMemory, "out of memory for a scan").
		WithDetail("This node has memory for %d long scans at once.", db.scanMemory.Limit()/minScanBytes).
		WithHint("Try again after a pause, or give the node more --memory.")
}

// roundBytes returns what a scan may ask for now.
func (db *DB) roundBytes() int {
	scans := max(db.scanMemory.Used()/minScanBytes, 1)
	return int(min(max(db.scanMemory.Limit()/(roundsPerScan*scans), minRoundBytes), maxRoundBytes))
}

// wideRowBytes bounds what one scan of many shards holds in pages that have run far over their share,
// as a page has at least one row.
func (db *DB) wideRowBytes() int { return int(max(2*db.scanMemory.Limit(), 4*codec.MaxRowBytes)) }

// An arena keeps many small byte strings in few allocations.
type arena struct{ chunk []byte }

// Chunks double between these sizes, so a one-row write stays cheap.
const (
	minChunkBytes = 256
	maxChunkBytes = 64 << 10
)

// copy returns a copy of data that will never change.
func (a *arena) copy(data []byte) []byte {
	if len(data) > cap(a.chunk)-len(a.chunk) {
		size := min(max(2*cap(a.chunk), minChunkBytes), maxChunkBytes)
		a.chunk = make([]byte, 0, max(size, len(data)))
	}
	start := len(a.chunk)
	a.chunk = append(a.chunk, data...)
	return a.chunk[start:len(a.chunk):len(a.chunk)]
}
