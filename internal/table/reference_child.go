package table

import (
	"context"
	"slices"

	"ledgerline/internal/base/fault"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/codec"
)

// A parentCheck finds out whether the parent of a foreign key has the values that it is given.
type parentCheck struct {
	txn *Txn
	fk  *foreignKey
	// share also takes the locks that make a remover of those keys wait for this transaction.
	share bool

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
	if found, known := c.txn.referenceState().parents[key.name()]; known {
		return c.judge(value, key, txn.LockedEntry{Entry: found})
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
	t, state := c.txn, c.txn.referenceState()
	found, err := c.lookUp(ctx)
	if err == nil && len(t.dependencies) > 0 && slices.ContainsFunc(found, func(e txn.LockedEntry) bool { return absent(e.Entry) }) {
		if err := t.AwaitDependencies(ctx); err != nil { // one of them may be about to insert the key
			return err
		}
		found, err = c.lookUp(ctx)
	}
	if err != nil {
		return err
	}
	if len(state.parents)+len(found) > maxUniqueKeys {
		clear(state.parents)
	}
	for i, entry := range found {
		if err := c.judge(c.values[i], c.keys[i], entry); err != nil {
			return err
		}
		if c.share {
			state.parents[c.keys[i].name()] = entry.Entry
		}
	}
	c.values, c.keys, c.listed = nil, nil, nil
	return nil
}

// lookUp returns the newest committed entry under each key, whatever the transaction's snapshot, without its value.
func (c *parentCheck) lookUp(ctx context.Context) ([]txn.LockedEntry, error) {
	var locks []txn.Lock
	for i := 0; c.share && locksKeys() && i < len(c.keys); i++ {
		mark, err := c.txn.db.markOf(c.fk.index, c.keys[i].lock.Bytes)
		if err != nil {
			return nil, err
		}
		locks = append(locks, txn.Lock{Key: mark, Mode: txn.KeyShare})
	}
	marks := len(locks)
	for _, key := range c.keys {
		key.lock.Mode = txn.Peek
		locks = append(locks, key.lock)
	}
	locked, err := c.txn.lock(ctx, locks, txn.Block, txn.NoValues)
	if err != nil {
		return nil, err
	}
	return locked[marks:], nil
}

// locksKeys is false if a test wants it to be as if every lock on a reference mark were lost.
func locksKeys() bool { return !fault.On("table.no-key-locks") }

// judge returns the error for a value, given the committed entry under it. None of the transaction's own rows has the value.
func (c *parentCheck) judge(value keyValue, key uniqueKey, committed txn.LockedEntry) error {
	if absent(committed.Entry) {
		if c.share && c.txn.isolation != txn.ReadCommitted && committed.Changed > c.txn.snapshot {
			return errConcurrentUpdate
		}
		if !c.fk.Pending { // the error tells the client that the key is free, and a savepoint lets the transaction go on
			c.txn.noteScan(c.fk.parent.Table, key.index.Index)
			c.txn.kv.NoteRead(key.lock.Key)
		}
		return c.fk.errNoParent(value)
	}
	stored := committed.Entry
	if key.index.Primary {
		stored.Key = key.lock.Bytes
	}
	if counts, err := c.txn.rowIsUnwritten(key, stored); counts || err != nil {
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
	rows := b.find(fk.child)
	for position := s.start; position < b.writes.len; position++ {
		w := b.writes.at(position)
		if w.table != rows || w.superseded {
			continue
		}
		value, err := b.addedReference(fk, position, s.start)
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
		return !changesChildren(r.OnDelete) || !slices.Contains(written, r.Child) || s.txn.defers(r.ForeignKey)
	})
	return s.eachKey(ctx, references, func(fk *foreignKey) error {
		removals, err := b.removalsIn(fk, s.start, b.writes.len, changesChildren)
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
		value, err := t.buffer.addedReference(fk, position, 0)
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
			if s.txn.defers(fk.ForeignKey) {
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
	var last *bufferedTable
	for b := &s.txn.buffer; from < b.writes.len; from++ {
		if w := b.writes.at(from); w.table != last {
			last = w.table
			if t := s.schema.TableByID(last.ID); t != nil && !slices.Contains(tables, t) {
				tables = append(tables, t)
			}
		}
	}
	return tables
}
