package table

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"ledgerline/internal/base/async"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/resource/admission"
	"ledgerline/internal/table/codec"
)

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

// An openScans lists the reads of a transaction that hold memory. A scan need not be closed, so the transaction ends what is left.
type openScans struct {
	long       []*mergeSource
	wide       []*wideRows
	overlays   []*overlaySource // those with long lists of its rows
	uniqueRows wideRows         // for the rows under the unique keys that a statement has locked
}

// abandon gives back all that the reads hold.
func (m *openScans) abandon() {
	m.overlays = nil
	for len(m.long) > 0 {
		m.long[0].releaseMemory()
	}
	for len(m.wide) > 0 {
		m.wide[0].release()
	}
}

func (m *openScans) wideBytes() (held int64) {
	for _, w := range m.wide {
		held += w.bytes
	}
	return held
}

func (m *openScans) overlayBytes() (held int64) {
	for _, o := range m.overlays {
		held += o.bytes
	}
	return held
}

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
// Nor does it wait for those that wait for its locks, and so will free nothing.
func (w *wideRows) resize(ctx context.Context, bytes int) error {
	for !w.tryResize(bytes) {
		if err := w.awaitRoom(ctx, bytes); err != errAwaited {
			return err
		} else if w.tryGrowAfterLock(bytes) {
			break
		}
	}
	return nil
}

// waiterCheckInterval is how often a transaction that waits for memory looks whether others wait for its locks.
const waiterCheckInterval = 100 * time.Millisecond

var errAwaited = errors.New("table: others wait for the transaction's locks")

func (w *wideRows) awaitRoom(ctx context.Context, bytes int) error {
	q, more, held := w.txn.db.wideMemory, int64(bytes)-minRoundBytes-w.bytes, w.txn.scans.wideBytes()
	if held+more > q.Limit() {
		return pgerr.New(pgerr.OutOfMemory, "out of memory for wide rows").
			WithDetail("The transaction's open scans would hold more than the %d MB that this node has for them.", q.Limit()>>20).
			WithHint("Close some cursors, select fewer columns, or give the node more --memory.")
	}
	reserving, interrupt := context.WithCancelCause(ctx)
	defer interrupt(nil)
	if w.txn.MayHoldLocks() {
		defer async.Spawn(func(waiting context.Context) {
			for async.Sleep(waiting, waiterCheckInterval) {
				if q.Used()+more <= q.Limit()+codec.MaxRowBytes && w.txn.kv.IsAwaited() {
					interrupt(errAwaited)
				}
			}
		})()
	}
	// A large newcomer must not get ahead of the holders, since it may be waiting for just them.
	if err := admission.Reserve(reserving, q, "scan", more, held > 0 || w.txn.MayHoldLocks() && more <= q.Limit()/4); err != nil {
		return cmp.Or(context.Cause(reserving), err)
	}
	w.record(w.bytes + more)
	return nil
}

// resizeForRow is resize for a single row that is read by key. A transaction may hold one of an ordinary size
// even when the quota is spent, so that others' idle cursors cannot keep it from that. Such rows
// have an eighth of the quota beyond what tryGrowAfterLock may take.
func (w *wideRows) resizeForRow(ctx context.Context, bytes int) error {
	q, needed := w.txn.db.wideMemory, int64(bytes)-minRoundBytes
	if len(w.txn.scans.wide) > 0 || needed <= 0 || bytes > minScanBytes || q.Used() > q.Limit()/8*9+codec.MaxRowBytes {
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

// tryGrowAfterLock is tryResize for a transaction whose locks others may wait for. Those may
// hold the whole quota, so its rows go first, and all such together may pass it by the size of the widest.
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
		t.scans.wide = append(t.scans.wide, w)
	} else if bytes == 0 {
		t.scans.wide = slices.DeleteFunc(t.scans.wide, func(other *wideRows) bool { return other == w })
	}
	w.bytes = bytes
}
