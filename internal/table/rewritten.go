package table

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/table/writeset"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// An ALTER TABLE that rewrites a table waits for no open transaction. One that has written or locked
// rows in the old primary index follows them to the new one, at its next statement or at its commit.
// It fails with 40001 if the rows have new keys, or if another transaction has got to one of them first.

var errRewritten = errors.New("table: a table has been rewritten")

// rewrittenIn returns a table's definition if another transaction has rewritten it since this one wrote or locked rows of it.
func (t *Txn) rewrittenIn(schema *catalog.Schema, buffered *writeset.Table) *catalog.Table {
	table := schema.TableByID(buffered.ID)
	if table == nil || table.Rewritten == nil || table.Primary().ID == buffered.Primary.ID || t.replacedByItself(buffered.Primary.ID) {
		return nil
	}
	if buffered.Rows() == 0 && !slices.ContainsFunc(t.buffer.LockedReads(), func(r writeset.LockedRead) bool { return r.Table == buffered }) {
		return nil
	}
	return table
}

func errCannotFollow(table *catalog.Table) error {
	return pgerr.New(pgerr.SerializationFailure, "relation %q was rewritten while the transaction was writing to it", table.Name)
}

// checkFollowed fails if a later schema than the statement's has rewritten one of a key's tables, so that the transaction's
// own rows would not be found there. They cannot follow in the middle of a statement, which may still be using them.
func (t *Txn) checkFollowed(schema *catalog.Schema, fk *foreignKey) error {
	for _, buffered := range t.buffer.Tables() {
		if buffered.ID != fk.child.ID && buffered.ID != fk.parent.ID {
			continue
		}
		if table := t.rewrittenIn(schema, buffered); table != nil {
			return errCannotFollow(table)
		}
	}
	return nil
}

// checkActions fails if an action, which runs under the newest schema, has written from a position on to a table that has
// been rewritten since the statement began. The statement would not find those rows, to check them and to run their actions.
func (s *Statement) checkActions(from int) error {
	var last *writeset.Table
	for b := &s.txn.buffer; from < b.Len(); from++ {
		if w := b.At(from); w.Table != last && !s.txn.nesting.made(from) { // a routine has seen to its own rows, and may have truncated their table
			last = w.Table
			if table := s.schema.TableByID(last.ID); table != nil && table.Primary().ID != last.Primary.ID {
				return errCannotFollow(table)
			}
		}
	}
	return nil
}

// followRewrites may wait for locks, so the caller must have no hold on the schema lease.
func (t *Txn) followRewrites(ctx context.Context, schema *catalog.Schema) error {
	for _, buffered := range t.buffer.Tables() {
		table := t.rewrittenIn(schema, buffered)
		if table == nil {
			continue
		}
		format := t.db.compile(table)
		if table.Rewritten.From != buffered.Primary.ID || t.buffer.Find(format) != nil {
			return errCannotFollow(table)
		}
		var copies map[string]base.Timestamp
		err := cmp.Or(t.AwaitDependencies(ctx), t.checkFiredAll(schema, buffered))
		if err == nil && buffered.Rows() > 0 { // a rival's traces would be in the old indexes, where the commit does not look
			var lost bool
			lost, err = t.kv.HasLostFreeKeys(ctx)
			if lost {
				return errCannotFollow(table)
			}
		}
		if err == nil {
			copies, err = t.moveLocks(ctx, buffered, format)
		}
		if pgerr.Is(err, pgerr.SnapshotTooOld) { // the old index has been removed
			return errCannotFollow(table)
		}
		if err == nil && schema.IsReferenced(table.ID) {
			err = t.confirmNoNewChildren(ctx, buffered, format)
		}
		if err == nil {
			err = t.checkStillPrimary(ctx, table)
		}
		var converted []writeset.Write
		if err == nil {
			converted, err = t.convertRows(ctx, buffered, format, copies)
		}
		if err != nil {
			return err
		}
		t.used.followed = append(t.used.followed, buffered.Primary.ID)
		t.buffer.Follow(buffered, format, converted, copies)
	}
	return nil
}

// checkStillPrimary fails if a table may have been rewritten again before moveLocks had its locks. Whoever has
// locked one of the rows since then would have waited only in the index that this transaction had yet to reach.
func (t *Txn) checkStillPrimary(ctx context.Context, table *catalog.Table) error {
	hold, err := t.db.leases.Hold(ctx)
	if err != nil {
		return err
	}
	hold.Release()
	if now, _ := hold.Schema.IndexByID(table.Primary().ID); now == nil || now.Alteration != nil && hold.Schema.Offline(now) {
		return errCannotFollow(table)
	}
	return nil
}

// moveLocks locks in a table's new primary index the rows that the transaction relies on. It returns
// the timestamps of their versions there, by key.
func (t *Txn) moveLocks(ctx context.Context, buffered *writeset.Table, table *codec.Table) (copies map[string]base.Timestamp, _ error) {
	var locks []txn.Lock
	var relied []writeset.LockedRead
	var failure error
	add := func(read writeset.LockedRead) {
		for _, index := range []*codec.Index{buffered.Primary, table.Primary} {
			located, err := t.db.locate(index, read.Key)
			locks, failure = append(locks, lockOf(read, located)), errors.Join(failure, err)
		}
		relied = append(relied, read)
	}
	for i := range t.buffer.Len() {
		if w := t.buffer.At(i); w.Table == buffered && w.Base != nil {
			add(writeset.LockedRead{Table: buffered, Key: w.Key, Time: w.BaseTime, Mode: txn.Exclusive})
		}
	}
	for _, read := range t.buffer.LockedReads() {
		if read.Table == buffered {
			add(read)
		}
	}
	copies = map[string]base.Timestamp{}
	for len(locks) > 0 && failure == nil {
		rows, err := t.kv.LockWithin(ctx, take(&locks, maxBatch), txn.Block, txn.NoValues)
		if err != nil {
			return nil, err
		}
		if t.kv.HasLostLocks() { // a new leader would vouch for the new locks, which says nothing about the old
			return nil, errCannotFollow(table.Table)
		}
		for pair := range slices.Chunk(rows, 2) {
			// A copy has the timestamp of its row's version, or else of the backfill. A later one is another's write.
			was, old, copied := take(&relied, 1)[0], pair[0].Entry, pair[1].Entry
			if was.Mode == txn.ForKeyShare && !absent(old) { // others were free to update it
				was.Time = old.Time
			}
			if old.Time != was.Time || absent(copied) || copied.Time > max(was.Time, table.Rewritten.Snapshot) {
				return nil, errConcurrentUpdate
			}
			copies[string(was.Key)] = copied.Time
		}
	}
	return copies, failure
}

// awaitEarlierHolders comes before a commit, for the locked reads from a position on. A row that the transaction has only locked may still be another's, which
// locked it before a rewrite and would find no trace of this one when it follows. So this one takes the old lock too.
// If the other follows meanwhile, the two deadlock, and only one commits. The old index may have been removed long ago.
func (t *Txn) awaitEarlierHolders(ctx context.Context, from int) error {
	var locks []txn.Lock
	for _, read := range t.buffer.LockedReads()[from:] {
		rewrite := read.Table.Rewritten
		if rewrite == nil || rewrite.From == 0 || t.buffer.Last(read.Table, read.Key) != writeset.None {
			continue
		}
		key, err := t.db.locate(read.Table.Primary, read.Key)
		if err != nil {
			return err
		}
		key.Index = rewrite.From
		lock := lockOf(read, key)
		lock.Prefix, lock.Unread = true, true // unlike a row's lock, it is not a read to validate
		locks = append(locks, lock)
	}
	for some := range slices.Chunk(locks, maxBatch) {
		if _, err := t.kv.LockWithin(ctx, some, txn.Block, txn.NoValues); err != nil {
			return err
		}
	}
	return nil
}

// convertRows returns in a new format every version of a table's buffered rows, since a savepoint may bring an earlier one back.
// They replace the copies that moveLocks has found.
func (t *Txn) convertRows(ctx context.Context, buffered *writeset.Table, table *codec.Table, copies map[string]base.Timestamp) ([]writeset.Write, error) {
	env := t.newRowEnv(ctx)
	defer env.Memory.Close()
	source, alteration := codec.NewTable(table.BeforeRewrite()), catalog.Alteration{Conversions: table.Rewritten.Conversions}
	stored, row := make([]datum.Datum, len(table.Columns)), make([]datum.Datum, len(table.Columns))
	convert := func(old []byte, copied base.Timestamp, check bool) (converted []byte, err error) {
		if old == nil {
			return nil, nil
		}
		columns := codec.RemainderOf(old, 0, 0).Columns
		if table.MayHaveLostDefault(columns) {
			return nil, errCannotFollow(table.Table)
		}
		env.Reset()
		err = t.db.decodeFilled(env, source, old, stored)
		if err == nil {
			err = alteration.Convert(env, row, stored)
		}
		if err == nil && check {
			err = table.CheckRow(env, t.db.leases.Latest().Revision(), row, nil)
		}
		if err == nil {
			converted, err = table.AppendRow(nil, row)
		}
		if err != nil {
			return nil, err
		}
		// A statement that waits for a row's lock knows the row by its time of insertion, which is now that of its copy.
		if codec.InsertTime(old, 0) != 0 {
			converted = codec.Remainder{Inserted: copied}.AppendTo(converted, len(table.Columns))
		}
		return converted, t.buffer.Charge(len(converted))
	}
	// Nothing changes until all have been converted: after an error, a savepoint may yet rescue the transaction.
	var converted []writeset.Write
	for i := range t.buffer.Len() {
		if w := *t.buffer.At(i); w.Table == buffered {
			var rowErr, baseErr error
			if w.Base != nil {
				w.BaseTime = copies[string(w.Key)]
			}
			w.Row, rowErr = convert(w.Row, w.BaseTime, true)
			w.Base, baseErr = convert(w.Base, w.BaseTime, false)
			if rowErr != nil && w.Superseded() && !expr.Interrupted(rowErr) { // the transaction may well commit only rows that fit
				rowErr = errCannotFollow(table.Table)
			}
			if err := cmp.Or(rowErr, baseErr); err != nil {
				return nil, err
			}
			converted = append(converted, w)
		}
	}
	return converted, nil
}
