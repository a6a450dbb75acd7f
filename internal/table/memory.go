package table

import (
	"context"
	"slices"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/resource/admission"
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

// chargeLocks comes before a call for locks. A lock takes memory at its leader, and here as a grant. The charge for a write
// or a locked read covers about one, so the transaction pays only for the locks that its other charges do not cover.
func (t *Txn) chargeLocks(locks []txn.Lock) error {
	bytes := t.lockBytes
	for i := range locks {
		if !locks[i].Existing && locks[i].Mode != txn.Peek { // the lock on a row that exists goes with a locked read
			bytes += int64(2*len(locks[i].Bytes) + lockedReadOverhead)
		}
	}
	if err := t.buffer.chargeAtLeast(bytes); err != nil {
		return err
	}
	t.lockBytes = bytes
	return nil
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

// wideRowBytes returns the size of DB.wideMemory, in which a row always fits.
func wideRowBytes(scanBytes int64) int64 { return max(2*scanBytes, 4*codec.MaxRowBytes) }

// A wideRows is what one stage of a scan, or a statement's unique keys, hold of DB.wideMemory. That quota is for the bytes by which
// reads run over their rounds, as a page has at least one row, and rows that are read by key may have any size.
type wideRows struct {
	txn   *Txn
	bytes int64
}

// tryResize makes it cover some bytes, of which minRoundBytes are free, and reports whether there was room.
// Newcomers leave part of the quota to those that hold some already, so that these seldom have to wait.
func (w *wideRows) tryResize(bytes int) bool {
	needed := max(int64(bytes)-minRoundBytes, 0)
	if needed == w.bytes {
		return true
	}
	q := w.txn.db.wideMemory
	switch {
	case needed < w.bytes:
		q.Release(w.bytes - needed)
	case w.bytes == 0 && !q.TryAcquireWithin(needed, min(q.Limit()/2+needed, q.Limit()/4*3)), w.bytes > 0 && !q.TryAcquire(needed-w.bytes):
		return false
	}
	w.record(needed)
	return true
}

// resize is tryResize that waits for room, unless it is the transaction's own scans that leave none.
func (w *wideRows) resize(ctx context.Context, bytes int) error {
	if w.tryResize(bytes) {
		return nil
	}
	q, more, held := w.txn.db.wideMemory, int64(bytes)-minRoundBytes-w.bytes, int64(0)
	for _, other := range w.txn.wideRows {
		held += other.bytes
	}
	if held+more > q.Limit() {
		return pgerr.New(pgerr.OutOfMemory, "out of memory for wide rows").
			WithDetail("The transaction's open scans would hold more than the %d MB that this node has for them.", q.Limit()>>20).
			WithHint("Close some cursors, select fewer columns, or give the node more --memory.")
	}
	// A large newcomer must not get ahead of the holders, since it may be waiting for just them.
	if err := admission.Reserve(ctx, q, "scan", more, held > 0 || w.txn.MayHoldLocks() && more <= q.Limit()/4); err != nil {
		return err
	}
	w.record(w.bytes + more)
	return nil
}

// resizeForRow is resize for a single row that is read by key. A transaction may hold one of an ordinary size
// even when the quota is spent, so that others' idle cursors cannot keep it from that. Such rows
// have an eighth of the quota beyond what tryGrowAfterLock may take.
func (w *wideRows) resizeForRow(ctx context.Context, bytes int) error {
	q, needed := w.txn.db.wideMemory, int64(bytes)-minRoundBytes
	if len(w.txn.wideRows) > 0 || needed <= 0 || bytes > minScanBytes || q.Used() > q.Limit()/8*9+codec.MaxRowBytes {
		return w.resize(ctx, bytes)
	}
	q.Charge(needed)
	w.record(needed)
	return nil
}

// tryGrowBeforeWait is tryResize for bytes that may be held during a wait for a row's lock. The lock's
// holder may need the quota too, so they get only a part of it.
func (w *wideRows) tryGrowBeforeWait(bytes int) bool {
	q, more := w.txn.db.wideMemory, int64(bytes)-minRoundBytes-w.bytes
	if more <= 0 {
		return true
	}
	if !q.TryAcquireWithin(more, q.Limit()/2) {
		return false
	}
	w.record(w.bytes + more)
	return true
}

// tryGrowAfterLock is tryResize for a row whose lock the transaction has. Those that wait for the lock may
// hold the whole quota, so such rows go first, and together may pass it by the size of the widest.
func (w *wideRows) tryGrowAfterLock(bytes int) bool {
	q, more := w.txn.db.wideMemory, int64(bytes)-minRoundBytes-w.bytes
	q.Charge(more)
	if q.Used() > q.Limit()+codec.MaxRowBytes {
		q.Release(more)
		return false
	}
	w.record(w.bytes + more)
	return true
}

// release is called when the stage ends or, since a scan need not be closed, when its transaction knows that it will not go on.
func (w *wideRows) release() { w.tryResize(0) }

func (w *wideRows) record(bytes int64) {
	if t := w.txn; w.bytes == 0 {
		t.wideRows = append(t.wideRows, w)
	} else if bytes == 0 {
		t.wideRows = slices.DeleteFunc(t.wideRows, func(other *wideRows) bool { return other == w })
	}
	w.bytes = bytes
}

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
