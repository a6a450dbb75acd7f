package table

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/table/writeset"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// Locking says how to lock the rows that a statement has chosen.
//
// As in PostgreSQL, a statement chooses its rows at its snapshot, and waits for
// no other row. A chosen row may have changed by the time that it is locked.
// READ COMMITTED then goes on with the new version if that still meets the whole
// condition, Recheck and Residual, even under another key (move.go). The other levels fail with 40001.
// FOR KEY SHARE goes on with the snapshot's version at every level, if the row has kept its keys.
type Locking struct {
	Mode     txn.LockMode
	Wait     txn.Wait
	Recheck  *expr.Expr
	Residual Predicate
	// SkipsWritten passes over the rows that another part of the statement has written, as PostgreSQL does.
	SkipsWritten bool
	// OnlyLocks says that the caller will not write the rows. It may then skip a row that a routine has written, too.
	OnlyLocks bool
	// ReadsAll says that the caller reads every column that it can name, so that it may be copying the row.
	ReadsAll bool
}

// usesNewest reports whether rows are locked, in a mode that has no use for any but their newest versions.
func (l *Locking) usesNewest() bool { return l != nil && l.Mode != txn.ForKeyShare }

// A Predicate is a condition on a row that only the caller can evaluate, because
// it is volatile or needs the session. Nil passes every row.
type Predicate func(row []datum.Datum) (bool, error)

func (p Predicate) holds(row []datum.Datum) (bool, error) {
	if p == nil {
		return true, nil
	}
	return p(row)
}

// A lockSource locks the rows of a scan.
type lockSource struct {
	locker
	rows    source
	waiting []txn.Entry // which have been read, and not yet locked with their newest values
	sizer   batchSizer  // for what a batch has left waiting
	wide    wideRows
}

func (l *lockSource) next(ctx context.Context, limit int) ([]txn.Entry, error) {
	for {
		l.wide.release()
		size := l.sizer.size(limit)
		if len(l.waiting) == 0 {
			read, err := l.rows.next(l.txn.kv.BeforeLocking(ctx, l.how.Wait), limit)
			if len(read) == 0 {
				return nil, err
			}
			l.waiting, size = read, limit
		}
		rows, err := l.lockRows(ctx, l.waiting[:min(size, len(l.waiting))], &l.wide)
		if err != nil {
			return nil, err
		}
		take(&l.waiting, len(rows))
		l.sizer.rows = 2 * len(rows)
		rows = slices.DeleteFunc(rows, absent)
		if len(rows) > 0 {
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

// skipped is the timestamp of a row that SKIP LOCKED has passed over.
const skipped base.Timestamp = -2

// lockRows locks rows read at the snapshot. It replaces each by the version
// that the statement is to use, which may be absent. It returns as many as it has memory for in wide, and at least one.
func (l locker) lockRows(ctx context.Context, rows []txn.Entry, wide *wideRows) ([]txn.Entry, error) {
	keys := make([]txn.Key, 0, len(rows))
	for _, row := range rows {
		if row.Time == writeset.Uncommitted {
			continue // it was locked when it was written
		}
		key, err := l.txn.db.locate(l.table.Primary, row.Key)
		if err != nil {
			return nil, err
		}
		keys = append(keys, key)
	}
	newest, err := l.lockSome(ctx, keys, rows, wide)
	for i := 0; i < len(rows) && err == nil; i++ {
		switch {
		case rows[i].Time == writeset.Uncommitted:
		case len(newest) == 0:
			rows = rows[:i]
		default:
			row := take(&newest, 1)[0]
			if row.Time != rows[i].Time && l.how.Mode == txn.ForKeyShare {
				if kept, err := keepsKeys(l.table, rows[i], row); err != nil {
					return nil, err
				} else if kept {
					row = rows[i]
				}
			}
			rows[i], err = l.reconcile(row, row.Time != rows[i].Time)
		}
	}
	if err != nil {
		return nil, err
	}
	return rows, l.lockOwnRows(ctx, rows)
}

// reconcile returns the version to use of a row that is now locked, and may have changed since the snapshot.
func (l locker) reconcile(newest txn.Entry, changed bool) (txn.Entry, error) {
	switch {
	case newest.Time == skipped, changed && l.txn.isolation != txn.ReadCommitted && fault.On("table.skip-changed-rows"):
		return txn.Entry{}, nil
	case changed && l.txn.isolation != txn.ReadCommitted:
		return txn.Entry{}, errConcurrentUpdate
	case absent(newest):
		return txn.Entry{}, nil
	case l.isOverwritten(newest):
		if _, err := l.HasWritten(l.table.Table, Ref{newest}); l.Triggers() != nil && !l.how.OnlyLocks {
			return txn.Entry{}, err
		}
		return txn.Entry{}, nil
	case changed:
		if err := checkFits(l.table, newest.Value); err != nil {
			return txn.Entry{}, err
		}
		if ok, err := l.stillChosen(newest); !ok || err != nil {
			return txn.Entry{}, err
		}
		if err := l.checkKnowsAll(newest); err != nil {
			return txn.Entry{}, err
		}
	}
	return newest, l.addLockedRead(l.table, newest, l.how.Mode)
}

// checkKnowsAll fails a statement that may be moving a row elsewhere, if the row has got a value in a column that is newer than the statement.
func (l locker) checkKnowsAll(newest txn.Entry) error {
	if l.how.Mode == txn.ForUpdate && (l.how.ReadsAll || l.Fires(l.table.Table)) && codec.RemainderOf(newest.Value, 0, 0).Columns > len(l.table.Columns) {
		return pgerr.New(pgerr.SerializationFailure, "a column was added to relation %q while the statement was running", l.table.Name)
	}
	return nil
}

// isOverwritten reports whether the transaction has written a row in a later statement, as it can
// while a cursor is open. This statement cannot see the newest version then. As in PostgreSQL, it skips the row.
func (l locker) isOverwritten(row txn.Entry) bool {
	b := &l.txn.buffer
	return (l.overtaken || l.how.SkipsWritten) && b.Last(b.Find(l.table), row.Key) >= l.start
}

// stillChosen reports whether READ COMMITTED goes on with a version that was committed after the snapshot.
func (l locker) stillChosen(newest txn.Entry) (bool, error) {
	values := make([]datum.Datum, len(l.table.Columns))
	ok, err := matches(l.env(), l.table.Primary, l.how.Recheck, newest, values)
	if !ok {
		return false, err
	}
	return l.how.Residual.holds(values)
}

// lockKeys locks rows by primary key without reading them first, which saves a
// round trip. It is only for keys whose rows the statement chooses whatever they
// hold. It returns the version of each that the statement is to use, for as many as it has memory for in wide, and at least one.
func (l locker) lockKeys(ctx context.Context, keys []txn.Key, wide *wideRows) ([]txn.Entry, error) {
	rows, err := l.overlayRows(l.txn.buffer.Find(l.table), keys, func(keys []txn.Key) ([]txn.Entry, error) {
		rows, err := l.lockSome(ctx, keys, nil, wide)
		l.work.Fetches += int64(len(rows)) // the locks take the place of fetches
		if err == nil && l.txn.isolation != txn.ReadCommitted {
			err = l.holdToSnapshot(ctx, keys, rows)
		}
		for i := 0; i < len(rows) && err == nil; i++ {
			rows[i], err = l.reconcile(rows[i], rows[i].Time > l.snapshot)
		}
		return rows, err
	})
	if err != nil {
		return nil, err
	}
	return rows, l.lockOwnRows(ctx, rows)
}

// holdToSnapshot deals with locked rows that may not be as the snapshot has
// them. One that exists at the snapshot is a conflict; any other is made
// absent. The read also lets SERIALIZABLE know of the absence.
func (l locker) holdToSnapshot(ctx context.Context, keys []txn.Key, rows []txn.Entry) error {
	var doubtful []txn.Key
	for i, row := range rows {
		if absent(row) || row.Time > l.snapshot {
			doubtful, rows[i] = append(doubtful, keys[i]), txn.Entry{}
		}
	}
	return l.requireAbsent(ctx, doubtful)
}

// requireAbsent reports a conflict if the snapshot has a row under one of some primary keys.
func (s *Statement) requireAbsent(ctx context.Context, keys []txn.Key) error {
	if len(keys) == 0 {
		return nil
	}
	seen, err := s.getWithin(ctx, nil, keys, minRoundBytes)
	if err == txn.ErrTooWide || len(slices.DeleteFunc(seen, absent)) > 0 {
		return errConcurrentUpdate
	}
	return err
}

// acquire locks those of the rows that exist, and returns their newest versions.
func (l locker) acquire(ctx context.Context, keys []txn.Key, limit txn.ValueLimit) ([]txn.Entry, error) {
	mode := modeToAsk(l.how.Mode)
	locks := make([]txn.Lock, len(keys))
	for i, key := range keys {
		locks[i] = txn.Lock{Key: key, Existing: true, Mode: mode}
	}
	rows := make([]txn.Entry, 0, len(keys))
	for len(locks) > 0 {
		locked, err := l.lock(ctx, take(&locks, l.together(locks)), l.how.Wait, limit)
		if err != nil {
			return nil, err
		}
		for _, row := range locked {
			row.Key = keys[len(rows)].Bytes
			if row.Skipped {
				row.Time = skipped
				l.batch.noteSkipped(row.Key)
			}
			rows, limit.Bytes = append(rows, row.Entry), limit.Bytes-len(row.Value)
		}
	}
	return rows, nil
}

// together returns how many of the next locks to ask for at once. A request takes its
// locks shard by shard, which keeps two statements from deadlocking. But an application
// that locks with ORDER BY relies on its own order, so a request then ends where the two
// orders differ.
func (l locker) together(locks []txn.Lock) int {
	if l.how.Wait != txn.Block || !l.ordered {
		return len(locks)
	}
	n, layout := 1, l.txn.db.txns.Layout()
	for n < len(locks) && layout.Compare(locks[n].Shard, locks[n-1].Shard) >= 0 {
		n++
	}
	return n
}

// allValues is the limit for a caller that needs the value under each lock. It is about what a transaction could write.
func (db *DB) allValues() txn.ValueLimit { return txn.ValueLimit{Bytes: int(db.wideMemory.Limit())} }

// lock takes locks, which is also a read of what they cover.
func (t *Txn) lock(ctx context.Context, locks []txn.Lock, wait txn.Wait, limit txn.ValueLimit) ([]txn.LockedEntry, error) {
	fault.Reach("table.lock")
	if err := t.buffer.ChargeLocks(locks); err != nil {
		return nil, err
	}
	t.spills.noteLocks(locks)
	locked, err := t.kv.LockWithin(ctx, locks, wait, limit)
	if err != nil {
		return nil, err
	}
	return locked, t.db.requireLease(ctx)
}

// lock is Txn.lock for rows and unique values, which ConfirmLocks may have to take again.
func (s *Statement) lock(ctx context.Context, locks []txn.Lock, wait txn.Wait, limit txn.ValueLimit) ([]txn.LockedEntry, error) {
	locked, err := s.txn.lock(ctx, locks, wait, limit)
	if err == nil {
		s.grants.note(locks, locked, s.snapshot)
		err = s.awaitWithheld(ctx, locks)
	}
	return locked, err
}

// A grant is a lock that a statement has taken, with the time of the last change that it found under it.
type grant struct {
	txn.Lock
	changed base.Timestamp
}

// A grantLog is what ConfirmLocks and ConfirmFailure need to know of a statement's locks.
type grantLog struct {
	list           []grant
	first          [1]grant // storage for list, which saves most statements an allocation
	requests       int
	passedSnapshot bool // something that it asked to lock had changed since the snapshot
}

// note adds the answers to a call for locks.
// A grant is not charged to the transaction's memory, because its lock is, or the locked read that goes with it.
func (l *grantLog) note(locks []txn.Lock, locked []txn.LockedEntry, snapshot base.Timestamp) {
	if l.list == nil {
		l.list = l.first[:0]
	}
	for i, entry := range locked {
		l.passedSnapshot = l.passedSnapshot || entry.Changed > snapshot
		// The holder of a row's lock may change the row's entry in a unique index without locking that.
		if entry.Skipped || locks[i].Mode == txn.ForKeyShare || locks[i].Existing && absent(entry.Entry) || locks[i].Prefix && !absent(entry.Entry) {
			continue
		}
		g := grant{locks[i], entry.Changed}
		if len(l.list) > 0 {
			g.Bytes = bytes.Clone(g.Bytes) // so that the grants do not keep a scan's pages alive
		}
		l.list = append(l.list, g)
	}
	l.requests += len(locks)
}

// ConfirmLocks ends a statement. Under READ COMMITTED, its locks are what keeps it from using some rows
// as they were before another transaction and others as they are after. A leader that fails loses its
// locks. So a statement that has met a change from after its snapshot locks everything again, and gets
// 40001 if any of it has changed. Its commit would fail too, but the client would have seen the rows by then.
// The other isolation levels never show a row that is newer than their snapshot.
func (s *Statement) ConfirmLocks(ctx context.Context) error {
	commitsFirst := s.txn.autocommit && s.txn.buffer.Len() > 0
	if commitsFirst || s.txn.isolation != txn.ReadCommitted {
		s.grants.passedSnapshot = false
	} else if s.returnsRows || s.txn.autocommit { // a lone statement that has written nothing has no commit to notice
		if err := s.checkNotRewritten(ctx, s.grants.list); err != nil {
			return err
		}
	}
	return s.confirmGrants(ctx)
}

func (s *Statement) confirmGrants(ctx context.Context) error {
	grants, passed := s.grants.list, s.grants.passedSnapshot
	s.grants.list, s.grants.passedSnapshot = nil, false
	if !passed || s.grants.requests < 2 {
		return nil
	}
	if err := s.checkNotRewritten(ctx, grants); err != nil {
		return err
	}
	for chunk := range slices.Chunk(grants, maxConfirmedLocks) {
		locks := make([]txn.Lock, len(chunk))
		for i := range chunk {
			locks[i] = chunk[i].Lock
		}
		locked, err := s.txn.kv.LockWithin(ctx, locks, txn.Block, txn.NoValues)
		if err != nil {
			return err
		}
		for i := range chunk {
			if stillFree := locks[i].Prefix && absent(locked[i].Entry); locked[i].Changed > chunk[i].changed && !stillFree {
				return errConcurrentUpdate
			}
		}
	}
	return nil
}

// checkNotRewritten fails if one of the grants may be from a primary index that no longer gets writes. What looked like a row's newest version there may not be.
func (s *Statement) checkNotRewritten(ctx context.Context, grants []grant) error {
	schema, asked := s.txn.db.leases.Latest(), false
	for i := 0; i < len(grants) && schema.Version != s.schema.Version; i++ {
		table, index := s.schema.Published().IndexByID(grants[i].Index)
		if table == nil || index != table.Primary() {
			continue
		}
		if schema.Offline(table) && !asked { // other nodes may have the next version
			newest, err := s.txn.db.leases.Newest(ctx)
			if err != nil {
				return cmp.Or(context.Cause(ctx), errCannotFollow(table))
			}
			schema, asked = newest, true
		}
		if still, _ := schema.IndexByID(index.ID); still == nil {
			return errCannotFollow(table)
		}
	}
	return nil
}

// maxConfirmedLocks bounds the rows that ConfirmLocks holds in memory at once.
const maxConfirmedLocks = 1024
