package table

import (
	"context"
	"slices"

	"ledgerline/internal/clock"
	"ledgerline/internal/datum"
	"ledgerline/internal/expr"
	"ledgerline/internal/fault"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/txn"
)

// Locking says how to lock the rows that a statement has chosen.
//
// A row may have changed between the snapshot and the lock. READ COMMITTED
// then goes on with the new version if it passes Recheck, which must be the
// whole condition that chose the row. The other levels fail with 40001.
type Locking struct {
	Wait    txn.Wait
	Recheck *expr.Expr
}

// A lockSource locks the rows of a scan.
type lockSource struct {
	locker
	rows source
}

func (l *lockSource) next(ctx context.Context, limit int) ([]txn.Entry, error) {
	for {
		rows, err := l.rows.next(ctx, limit)
		if len(rows) == 0 {
			return nil, err
		}
		if err := l.lockRows(ctx, rows); err != nil {
			return nil, err
		}
		if rows = slices.DeleteFunc(rows, absent); len(rows) > 0 {
			return rows, nil
		}
	}
}

// A locker locks rows of one table.
type locker struct {
	*Statement
	table   *codec.Table
	how     Locking
	ordered bool
}

func (s *Statement) newLocker(table *codec.Table, how Locking, ordered bool) locker {
	return locker{s, table, how, ordered}
}

// skipped is the timestamp of a row that SKIP LOCKED has passed over.
const skipped clock.Timestamp = -2

// lockRows locks rows read at the snapshot. It replaces each by the version
// that the statement is to use, which may be absent.
func (l locker) lockRows(ctx context.Context, rows []txn.Entry) error {
	keys := make([]txn.Key, 0, len(rows))
	for _, row := range rows {
		if row.Time == uncommitted {
			continue // it was locked when it was written
		}
		key, err := l.txn.db.locate(l.table.Primary, row.Key)
		if err != nil {
			return err
		}
		keys = append(keys, key)
	}
	newest, err := l.acquire(ctx, keys)
	for i := 0; i < len(rows) && err == nil; i++ {
		if rows[i].Time != uncommitted {
			rows[i], err = l.reconcile(rows[i], take(&newest, 1)[0])
		}
	}
	return err
}

// reconcile returns the version to use of a row that is now locked.
func (l locker) reconcile(read, newest txn.Entry) (txn.Entry, error) {
	switch {
	case newest.Time == skipped:
		return txn.Entry{}, nil
	case newest.Time == read.Time:
	case l.txn.isolation != txn.ReadCommitted:
		return txn.Entry{}, errConcurrentUpdate
	case absent(newest):
		return txn.Entry{}, nil
	default:
		if ok, err := matches(l.table.Primary, l.how.Recheck, newest, make([]datum.Datum, len(l.table.Columns))); !ok {
			return txn.Entry{}, err
		}
	}
	return newest, l.txn.buffer.addLockedRead(l.table, newest)
}

// lockKeys locks rows by primary key without reading them first. It returns
// the version of each that the statement is to filter and use.
func (l locker) lockKeys(ctx context.Context, keys []txn.Key, filter *expr.Expr) ([]txn.Entry, error) {
	return l.overlayRows(l.txn.buffer.find(l.table), keys, func(keys []txn.Key) ([]txn.Entry, error) {
		rows, err := l.acquire(ctx, keys)
		if err == nil && l.txn.isolation != txn.ReadCommitted {
			err = l.holdToSnapshot(ctx, keys, rows, filter)
		}
		for i := 0; i < len(rows) && err == nil; i++ {
			if rows[i].Time == skipped {
				rows[i] = txn.Entry{}
			} else if !absent(rows[i]) {
				err = l.txn.buffer.addLockedRead(l.table, rows[i])
			}
		}
		return rows, err
	})
}

// holdToSnapshot deals with locked rows that may not be as the snapshot has
// them. One that the statement would have chosen there is a conflict; any
// other is made absent. The read also lets SERIALIZABLE know of the absence.
func (l locker) holdToSnapshot(ctx context.Context, keys []txn.Key, rows []txn.Entry, filter *expr.Expr) error {
	var doubtful []txn.Key
	for i, row := range rows {
		if absent(row) || row.Time > l.snapshot {
			doubtful, rows[i] = append(doubtful, keys[i]), txn.Entry{}
		}
	}
	if len(doubtful) == 0 {
		return nil
	}
	seen, err := l.getStored(ctx, nil, doubtful)
	if err != nil {
		return err
	}
	values := make([]datum.Datum, len(l.table.Columns))
	for _, row := range slices.DeleteFunc(seen, absent) {
		if chosen, err := matches(l.table.Primary, filter, row, values); err != nil {
			return err
		} else if chosen {
			return errConcurrentUpdate
		}
	}
	return nil
}

// acquire locks those of the rows that exist, and returns their newest versions.
func (l locker) acquire(ctx context.Context, keys []txn.Key) ([]txn.Entry, error) {
	locks := make([]txn.Lock, len(keys))
	for i, key := range keys {
		locks[i] = txn.Lock{Key: key, Existing: true}
	}
	rows := make([]txn.Entry, 0, len(keys))
	for len(locks) > 0 {
		locked, err := l.lock(ctx, take(&locks, l.together(locks)), l.how.Wait)
		if err != nil {
			return nil, err
		}
		for _, row := range locked {
			if row.Key = keys[len(rows)].Bytes; row.Skipped {
				row.Time = skipped
			}
			rows = append(rows, row.Entry)
		}
	}
	return rows, nil
}

// together returns how many of the next locks to ask for at once. A request
// takes its locks shard by shard, which keeps two statements from deadlocking.
// But an application that locks with ORDER BY relies on that very order.
func (l locker) together(locks []txn.Lock) int {
	if l.how.Wait != txn.Block || !l.ordered {
		return len(locks)
	}
	n := 1
	for n < len(locks) && locks[n].Shard >= locks[n-1].Shard {
		n++
	}
	return n
}

// lock takes locks, which is also a read of what they cover.
func (s *Statement) lock(ctx context.Context, locks []txn.Lock, wait txn.Wait) ([]txn.Locked, error) {
	fault.Reach("table.lock")
	locked, err := s.txn.kv.Lock(ctx, locks, wait)
	if err != nil {
		return nil, err
	}
	return locked, s.txn.db.requireLease(ctx)
}
