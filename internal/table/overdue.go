package table

import (
	"cmp"
	"context"

	"ledgerline/internal/kv/txn"
)

// A commit whose outcome is overdue has its rows locked, and a read of those rows waits for the outcome. A statement that
// would not wait for their locks must not wait in the reads that choose its rows either, whether it locks them at once or later.

// skipsOverdue reports whether a scan leaves out the rows of such a commit, as SKIP LOCKED would. A commit that
// changes an entry has its row locked. SERIALIZABLE would not learn that it has missed the commit.
func (s *Statement) skipsOverdue(scan *Scan) bool {
	lock := cmp.Or(scan.Lock, scan.LaterLock)
	return lock.usesNewest() && lock.Wait == txn.SkipLocked && s.txn.isolation != txn.Serializable
}

// beforeLaterLock returns the context for a scan's reads. They give up as its LaterLock would.
func (s *Statement) beforeLaterLock(ctx context.Context, scan *Scan) context.Context {
	if scan.LaterLock == nil {
		return ctx
	}
	return s.txn.kv.BeforeLocking(ctx, scan.LaterLock.Wait)
}

// getForScan is getWithin for a scan's rows. If it skips an overdue commit's, it may return only the first rows.
func (s *Statement) getForScan(ctx context.Context, scan *Scan, dst []txn.Entry, keys []txn.Key, maxBytes int) ([]txn.Entry, error) {
	if !s.skipsOverdue(scan) {
		return s.getWithin(ctx, dst, keys, maxBytes)
	}
	rows, err := s.getWithin(txn.SkippingOverdue(ctx), dst, keys, maxBytes)
	if err != txn.ErrOverdue {
		return rows, err
	}
	if rows, err = s.reads().GetAroundOverdue(ctx, keys, maxBytes); err != nil {
		return nil, err
	}
	for i := range rows {
		rows[i].Time = cmp.Or(rows[i].Time, skipped)
	}
	return rows, s.txn.db.requireLease(ctx)
}

func absentOrSkipped(e txn.Entry) bool { return absent(e) || e.Time == skipped }
