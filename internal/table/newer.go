package table

import (
	"context"
	"math"
	"slices"

	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/storage/store"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/table/writeset"
	"ledgerline/internal/value/datum"
)

// A new constraint waits for no open transaction, so it can be newer than a block's rows. The commit enforces it.
// But a statement must not show rows that its own schema forbids, so it checks them before it reads them.

// checkNewerConstraints fails if the statement reads rows of its transaction that violate a constraint which came after
// them. One that only updates or deletes a row by its key may be putting that row right, and is not checked.
func (s *Statement) checkNewerConstraints(ctx context.Context, rows *writeset.Table, definition *catalog.Table) error {
	if rows == nil || !s.readOwnRow || s.reader != nil || !s.readSeveral && !s.showsRows {
		return nil
	}
	last := rows.LastCheck(s.start)
	if last.Table.Table == definition || last.Version >= s.schema.Version {
		return nil
	}
	table := s.txn.db.compile(definition)
	if table.Revision != last.Table.Revision && !s.schema.Drafts(table.ID) {
		if err := s.checkEarlierRows(ctx, rows, table); err != nil {
			return err
		}
	}
	if err := s.checkNewerIndexes(ctx, rows, 0, table, last.Table); err != nil {
		return err
	}
	rows.NoteCheck(writeset.Check{Writes: s.start, Table: table, Version: s.schema.Version})
	return nil
}

// checkNewerIndexes checks the rows from a position on against the unique indexes that an older definition lacks.
func (s *Statement) checkNewerIndexes(ctx context.Context, rows *writeset.Table, from int, table, older *codec.Table) error {
	published, _ := s.schema.Published().IndexByID(table.Primary.ID) // the transaction's own DDL has checked its rows
	for _, index := range table.Secondary {
		if published != nil && isReadableKey(published.Index(index.ID)) && !isReadableKey(older.Table.Index(index.ID)) && !s.txn.keyChecks.defersUnique(index) {
			if err := s.takeEarlierValues(ctx, rows, from, table, index); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkReturnedRows ends a statement that has written. Its other checks pass over the values that it has left as they were, but
// it may return those too. The transaction's other rows are not checked, so that it can put them right one by one.
func (s *Statement) checkReturnedRows(ctx context.Context) error {
	t := s.txn
	if !s.returnsRows || s.start == 0 || s.schema.Version == t.used.firstWrittenUnder.Version {
		return nil
	}
	// As in an older index, a value that another has given up since the snapshot is free.
	after := &Statement{txn: t, schema: s.schema, snapshot: store.Newest, start: t.buffer.Len()}
	var written []catalog.TableID
	for _, definition := range s.writtenTables(s.start) {
		written = append(written, definition.ID)
		table := t.db.compile(definition)
		rows := t.buffer.Find(table)
		if rows == nil { // only an action has written it, and under a later definition
			continue
		}
		if err := after.checkNewerIndexes(ctx, rows, s.start, table, rows.LastCheck(math.MaxInt).Table); err != nil {
			return err
		}
	}
	return s.eachKey(ctx, s.newerKeys(written), func(fk *foreignKey) error {
		check := parentCheck{txn: t, fk: fk, share: true}
		for _, w := range t.buffer.LastWrites(fk.child, s.start, after.start) {
			value, err := fk.newReference(nil, w.Row)
			if err == nil {
				err = check.add(ctx, value)
			}
			if err != nil {
				return err
			}
		}
		return check.flush(ctx)
	})
}

func isReadableKey(index *catalog.Index) bool {
	return index != nil && index.Unique && index.Published && index.State.Reads() && !index.ForTarget
}

// eachEarlierRow visits the transaction's rows of a table, as the statement sees them, that were written from a position on.
func (s *Statement) eachEarlierRow(ctx context.Context, rows *writeset.Table, from int, visit func(*writeset.Write) error) error {
	b := &s.txn.buffer
	for position := from; position < s.start; position++ {
		w := b.At(position)
		if w.Table != rows || w.Row == nil || w.Superseded() && b.Lookup(rows, w.Key, s.start) != position {
			continue
		}
		if err := s.timeSlice.Step(ctx); err != nil {
			return err
		}
		if err := visit(w); err != nil {
			return err
		}
	}
	return nil
}

// checkEarlierRows enforces NOT NULL and CHECK.
func (s *Statement) checkEarlierRows(ctx context.Context, rows *writeset.Table, table *codec.Table) error {
	env := s.txn.newRowEnv(ctx)
	defer env.Memory.Close()
	row, old := make([]datum.Datum, len(table.Columns)), make([]datum.Datum, len(table.Columns))
	table = s.txn.withoutMetChecks(rows, table)
	return s.eachEarlierRow(ctx, rows, 0, func(w *writeset.Write) error {
		env.Reset()
		if err := table.Decode(w.Row, row); err != nil {
			return err
		}
		return s.txn.db.checkWrite(env, table, w, row, old)
	})
}

// takeEarlierValues locks the rows' values in a unique index, as their statements would have done, and fails if one is taken.
func (s *Statement) takeEarlierValues(ctx context.Context, rows *writeset.Table, from int, table *codec.Table, index *codec.Index) error {
	b := &s.txn.buffer
	var locks []txn.Lock
	err := s.eachEarlierRow(ctx, rows, from, func(w *writeset.Write) error {
		value, err := w.NewUniqueValue(s.env(), index, s.txn.loading.indexedBase(&s.txn.buffer, w, index))
		if value == nil {
			return err
		}
		if holders, err := b.AppendEntries(s.env(), nil, rows, index, value, successor(value), s.start); err != nil {
			return err
		} else if len(holders) > 1 {
			return errDuplicate(s.schema, index, value)
		}
		c, err := s.txn.db.newUniqueKey(table, index, value)
		if err != nil {
			return err
		}
		c.lock.Mode = txn.IfFree
		locks = append(locks, c.lock)
		if len(locks) < maxUniqueKeys {
			return nil
		}
		return s.lockEarlierValues(ctx, rows, index, take(&locks, len(locks)))
	})
	if err != nil || len(locks) == 0 {
		return err
	}
	return s.lockEarlierValues(ctx, rows, index, locks)
}

func (s *Statement) lockEarlierValues(ctx context.Context, rows *writeset.Table, index *codec.Index, locks []txn.Lock) error {
	found, err := s.txn.lock(ctx, locks, txn.Block, txn.NoValues)
	if err != nil {
		return err
	}
	for i, holder := range found {
		if absent(holder.Entry) {
			// The snapshot may have a row with the value. One that is kept can have that beside any insert.
			if holder.Changed > s.snapshot && !s.txn.KeepsSnapshot() {
				return errConcurrentUpdate
			}
			continue
		}
		_, primaryKey, _, err := index.Split(holder.Key)
		if err != nil {
			return err
		}
		if s.ownWrite(rows, primaryKey) != nil {
			continue
		}
		if s.overtaken && holder.Changed > s.snapshot { // a later statement may have given the value up first
			return errConcurrentUpdate
		}
		return errDuplicate(s.schema, index, locks[i].Bytes)
	}
	return nil
}

// HasNewerKeys reports whether a foreign key may have come since the transaction's first write.
func (s *Statement) HasNewerKeys() bool {
	return s.start > 0 && s.schema.HasForeignKeys() && s.schema.Version != s.txn.used.firstWrittenUnder.Version
}

// CheckNewerKeys comes before a statement reads some tables. If one has a foreign key that is newer than the transaction's
// writes, it does what SET CONSTRAINTS does for a deferred one. The statement must then start again, to see
// the parents that were found.
func (s *Statement) CheckNewerKeys(ctx context.Context, tables []catalog.TableID) (startAgain bool, _ error) {
	t := s.txn
	newer := s.newerKeys(tables)
	if len(newer) == 0 {
		return false, nil
	}
	err := t.withOwnEnv(ctx, func(own *Statement) error { return own.checkBeforeCommit(ctx, newer) })
	if err != nil {
		return false, err
	}
	for _, r := range newer {
		t.keyChecks.state().checkedAt[r.ID] = t.buffer.Len()
	}
	return true, nil
}

// newerKeys returns the foreign keys of some tables that the transaction's writes have yet to be checked against.
func (s *Statement) newerKeys(tables []catalog.TableID) []catalog.Reference {
	t := s.txn
	return slices.DeleteFunc(t.writtenReferences(s.schema), func(r catalog.Reference) bool {
		_, checked := t.keyChecks.state().checkedAt[r.ID]
		return checked || r.Pending || r.State != catalog.Valid || t.keyChecks.defers(r.ForeignKey) || !slices.Contains(tables, r.Child.ID) ||
			hasKey(t.used.firstWrittenUnder, r) || !hasKey(s.schema.Published(), r)
	})
}
