package table

import (
	"bytes"
	"context"
	"slices"

	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/table/writeset"
)

// A parentCheck finds out whether the parent of a foreign key has the values that it is given.
type parentCheck struct {
	txn *Txn
	fk  *foreignKey
	// share also takes the locks that make a remover of those keys wait for this transaction.
	share bool
	// former, unless it is nil, is the key in the index that fk's has replaced since the snapshot.
	former *foreignKey

	values []keyValue
	keys   []uniqueKey
	listed map[string]bool
}

// add checks a value, now or at a later call. A nil value needs no parent.
func (c *parentCheck) add(ctx context.Context, value keyValue) error {
	encoded := c.fk.encode(c.fk.index, value)
	if encoded == nil || c.listed[string(encoded)] {
		return nil
	}
	if !c.fk.index.Primary { // the transaction's own rows count in place of their committed entries, so none may be tentative
		if err := c.txn.awaitDependenciesIn(ctx, c.fk.parent); err != nil {
			return err
		}
	}
	if held, err := c.txn.holdsKey(c.fk, encoded); held || err != nil {
		return err
	}
	if len(encoded) > codec.MaxKeyBytes {
		return c.fk.errNoParent(value)
	}
	key, err := c.txn.db.parentKey(c.fk, encoded)
	if err != nil {
		return err
	}
	if found, known := c.txn.keyChecks.state().parents[key.name()]; known {
		if counts, err := c.txn.rowIsUnwritten(key, found); counts || err != nil {
			return err
		}
	}
	if c.listed == nil {
		c.listed = map[string]bool{}
	}
	c.values, c.keys, c.listed[string(encoded)] = append(c.values, value), append(c.keys, key), true
	if len(c.keys) < maxUniqueKeys {
		return nil
	}
	return c.flush(ctx)
}

// flush checks the values that are left.
func (c *parentCheck) flush(ctx context.Context) error {
	if len(c.keys) == 0 {
		return nil
	}
	t := c.txn
	found, err := c.find(ctx)
	isMissing := func(p foundParent) bool { return absent(p.Entry) }
	if err == nil && len(t.dependencies) > 0 && slices.ContainsFunc(found, isMissing) {
		if err := t.AwaitDependencies(ctx); err != nil { // one of them may be about to insert the key
			return err
		}
		found, err = c.find(ctx)
	}
	if misses := slices.ContainsFunc(found, isMissing); err == nil && (misses || !c.fk.index.Primary) {
		if checked, err := c.checkInSuccessor(ctx, misses); checked || err != nil {
			c.values, c.keys, c.listed = nil, nil, nil
			return err
		}
	}
	if err == nil {
		err = c.confirmNotReplaced(ctx, found)
	}
	if err != nil {
		return err
	}
	for i, entry := range found {
		if err := c.judge(c.values[i], c.keys[i], entry.LockedEntry); err != nil {
			return err
		}
		if c.share {
			if err := c.remember(c.keys[i], entry.Entry); err != nil {
				return err
			}
		}
	}
	c.values, c.keys, c.listed = nil, nil, nil
	return nil
}

// remember records a parent that has been found and locked.
func (c *parentCheck) remember(key uniqueKey, entry txn.Entry) error {
	t := c.txn
	t.keyChecks.state().parents[key.name()] = txn.Entry{Key: entry.Key}
	if !locksKeys() {
		return nil
	}
	_, row, _, err := key.index.Split(entry.Key)
	if err != nil {
		return err
	}
	return t.buffer.AddLockedRead(key.table, txn.Entry{Key: row}, txn.ForKeyShare)
}

// find is lookUp, with the locks that the check is to take.
func (c *parentCheck) find(ctx context.Context) ([]foundParent, error) {
	switch {
	case !c.share || !locksKeys():
	case c.fk.index.Primary:
		return c.lookUp(ctx, txn.ForKeyShare)
	default:
		return c.lockThroughIndex(ctx)
	}
	return c.lookUp(ctx, txn.Peek)
}

// lookUp returns the newest committed entry under each key, whatever the transaction's snapshot. The mode is txn.Peek, or that of a row.
func (c *parentCheck) lookUp(ctx context.Context, mode txn.LockMode) ([]foundParent, error) {
	locks := make([]txn.Lock, len(c.keys))
	for i, key := range c.keys {
		locks[i] = key.lock
		locks[i].Mode = mode
	}
	locked, err := c.txn.lock(ctx, locks, txn.Block, parentValues)
	found := make([]foundParent, len(locked))
	for i, entry := range locked {
		found[i].LockedEntry = entry
		if c.fk.index.Primary {
			found[i].Key = locks[i].Bytes
		}
		if mode != txn.Peek {
			found[i].row = entry.Entry
		}
	}
	return found, err
}

// lockThroughIndex looks the keys up in a secondary index, and locks their rows. If one of
// those has changed meanwhile it looks again, since the key may have gone, or passed to another row.
func (c *parentCheck) lockThroughIndex(ctx context.Context) ([]foundParent, error) {
	t, earlier := c.txn, make([]foundParent, len(c.keys))
	if err := t.SettleConfirmation(ctx); err != nil {
		return nil, err
	}
	for {
		began, err := t.db.clock.Now()
		if err != nil {
			return nil, err
		}
		found, err := c.lookUp(ctx, txn.Peek)
		if err != nil {
			return nil, err
		}
		var locks []txn.Lock
		var unlocked []*foundParent
		for i, entry := range found {
			if entry.Time == earlier[i].Time && bytes.Equal(entry.Key, earlier[i].Key) {
				found[i].row = earlier[i].row
			} else if !absent(entry.Entry) {
				row, err := t.db.locateRow(c.fk.parent, c.fk.index, entry.Key)
				if err != nil {
					return nil, err
				}
				locks, unlocked = append(locks, txn.Lock{Key: row, Mode: txn.ForKeyShare}), append(unlocked, &found[i])
			}
		}
		if len(locks) == 0 {
			return found, nil
		}
		rows, err := t.lock(ctx, locks, txn.Block, parentValues)
		for i, row := range rows {
			unlocked[i].row = row.Entry
		}
		if err != nil || !slices.ContainsFunc(rows, func(row txn.LockedEntry) bool { return row.Changed >= began.Earliest }) {
			return found, err
		}
		earlier = found
	}
}

// judge returns the error for a value, given the committed entry under it. None of the transaction's own rows has the value.
func (c *parentCheck) judge(value keyValue, key uniqueKey, committed txn.LockedEntry) error {
	if absent(committed.Entry) {
		if c.share && c.txn.isolation != txn.ReadCommitted && committed.Changed > c.txn.snapshot {
			return errConcurrentUpdate
		}
		if !c.fk.Pending { // the error tells the client that the key is free, and a savepoint lets the transaction go on
			c.txn.noteScan(c.txn.db.leases.Latest(), c.fk.parent.Table, key.index.Index)
			c.txn.kv.NoteRead(key.lock.Key)
		}
		return c.fk.errNoParent(value)
	}
	if counts, err := c.txn.rowIsUnwritten(key, committed.Entry); counts || err != nil {
		return err
	}
	return c.fk.errNoParent(value)
}

// checkNewReferences checks the references that the statement, with its actions, has added to the rows of a child table.
func (s *Statement) checkNewReferences(ctx context.Context, fk *foreignKey) error {
	check := parentCheck{txn: s.txn, fk: fk, share: true}
	if err := s.eachNewReference(fk, func(_ int, value keyValue) error { return check.add(ctx, value) }); err != nil {
		return err
	}
	return check.flush(ctx)
}

// eachNewReference visits the references that the statement has added to the rows of a child table, with the positions of the writes.
func (s *Statement) eachNewReference(fk *foreignKey, visit func(position int, value keyValue) error) error {
	b := &s.txn.buffer
	rows := b.Find(fk.child)
	for position := s.start; position < b.Len(); position++ {
		w := b.At(position)
		if w.Table != rows || w.Superseded() {
			continue
		}
		value, err := fk.addedReference(b, position, s.start)
		if value != nil {
			err = visit(position, value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkOutlivedReferences fails if the statement has made a row refer to a parent, and has then deleted that, as
// it can with WITH. As in PostgreSQL the row's check comes first, or else the action would undo what the statement reports.
func (s *Statement) checkOutlivedReferences(ctx context.Context) error {
	b, written := &s.txn.buffer, s.writtenTables(s.start)
	var references []catalog.Reference
	for _, t := range written {
		references = append(references, s.schema.ReferencesTo(t.ID)...)
	}
	references = slices.DeleteFunc(references, func(r catalog.Reference) bool {
		return !changesChildren(r.OnDelete) || !slices.Contains(written, r.Child) || s.txn.keyChecks.defers(r.ForeignKey)
	})
	return s.eachKey(ctx, references, func(fk *foreignKey) error {
		removals, err := fk.removalsIn(b, s.start, b.Len(), changesChildren)
		if err == nil {
			removals, err = s.txn.withoutHeldKeys(fk, slices.DeleteFunc(removals, func(r removal) bool { return r.next != nil }))
		}
		if len(removals) == 0 {
			return err
		}
		deletedAt := make(map[string]int, len(removals))
		for _, r := range removals {
			deletedAt[string(r.encoded)] = r.position
		}
		return s.eachNewReference(fk, func(position int, value keyValue) error {
			if position < deletedAt[string(fk.encode(fk.index, value))] {
				return fk.errNoParent(value)
			}
			return nil
		})
	})
}

// checkAllReferences is checkNewReferences for all that the transaction has written.
func (t *Txn) checkAllReferences(ctx context.Context, fk *foreignKey, share bool) error {
	check := parentCheck{txn: t, fk: fk, share: share}
	for position := range t.finalWrites(fk, fk.child) {
		value, err := t.finalReference(fk, position)
		if err == nil {
			err = check.add(ctx, value)
		}
		if err != nil {
			return err
		}
	}
	return check.flush(ctx)
}

// checkImmediateKeys ends a statement, after its actions. An autocommit statement leaves this to
// its commit, which needs no call of its own to find a parent.
func (s *Statement) checkImmediateKeys(ctx context.Context) error {
	for _, t := range s.writtenTables(s.start) {
		err := s.eachKey(ctx, s.schema.ReferencesTo(t.ID), func(fk *foreignKey) error { return s.refuseOrphans(ctx, fk) })
		if err != nil {
			return err
		}
		err = s.eachKey(ctx, t.References(), func(fk *foreignKey) error {
			if s.txn.keyChecks.defers(fk.ForeignKey) {
				return nil
			}
			return s.checkNewReferences(ctx, fk)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// writtenTables returns the tables that have a write at or after a position.
func (s *Statement) writtenTables(from int) (tables []*catalog.Table) {
	var last *writeset.Table
	for b := &s.txn.buffer; from < b.Len(); from++ {
		if w := b.At(from); w.Table != last {
			last = w.Table
			if t := s.schema.TableByID(last.ID); t != nil && !slices.Contains(tables, t) {
				tables = append(tables, t)
			}
		}
	}
	return tables
}
