package table

import (
	"context"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/table/writeset"
	"ledgerline/internal/value/expr"
)

// A uniqueKey is a primary key or a unique value that a statement wants to take, with its
// lock.
type uniqueKey struct {
	table *codec.Table
	index *codec.Index
	lock  txn.Lock
	write *writeset.Write // which takes the value, if appendUniqueKeys has listed it
}

func (db *DB) newUniqueKey(table *codec.Table, index *codec.Index, value []byte) (uniqueKey, error) {
	key, err := db.locate(index, value)
	return uniqueKey{table: table, index: index, lock: txn.Lock{Key: key, Prefix: !index.Primary, LockedAs: index.LockedAs}}, err
}

// A keyName identifies a key or a unique value in a map.
type keyName struct {
	index base.IndexID
	key   string
}

func (c uniqueKey) name() keyName { return keyName{c.lock.Index, string(c.lock.Bytes)} }

// maxUniqueKeys bounds the unique keys that are locked by one request, and those whose
// results a statement remembers.
const maxUniqueKeys = 8192

// maxLockedBytes bounds the rows that a statement keeps of those under its unique keys. The others are read again: see withValue.
const maxLockedBytes = 8 << 20

// checkUnique locks the keys and unique values that the statement has written from a position on, and fails
// if one is taken. The commit checks again. Checking here makes the error come from the
// statement, and makes competing transactions wait.
func (s *Statement) checkUnique(ctx context.Context, from int) error {
	b := &s.txn.buffer
	var (
		uniqueKeys []uniqueKey
		buffered   *writeset.Table
		table      *codec.Table
		err        error
	)
	for i := from; i < b.Len(); i++ {
		w := b.At(i)
		// A trigger's deletion of a row that has not been checked yet would hide a committed row with its key.
		if w.Row == nil && w.Base == nil && !w.Superseded() && s.ownWrite(w.Table, w.Key) == nil {
			c, err := s.txn.db.newUniqueKey(w.Table.Table, w.Table.Primary, w.Key)
			if err != nil {
				return err
			}
			uniqueKeys = append(uniqueKeys, c)
		}
		if w.Row == nil || w.Superseded() {
			continue
		}
		if w.Table != buffered {
			definition := s.schema.TableByID(w.Table.ID)
			if definition == nil { // a routine has made the table, and its own statements have checked their rows
				continue
			}
			buffered, table = w.Table, s.txn.db.compile(definition)
			s.watchKeys(definition.ID)
			buffered.NoteFirstCheck(s.start, table) // an action may have written under a later definition
		}
		if uniqueKeys, err = s.appendUniqueKeys(ctx, uniqueKeys, table, w); err != nil {
			return err
		}
		if len(uniqueKeys) >= maxUniqueKeys {
			if err := s.requireFree(ctx, uniqueKeys); err != nil {
				return err
			}
			uniqueKeys = uniqueKeys[:0]
		}
	}
	return s.requireFree(ctx, uniqueKeys)
}

// appendUniqueKeys appends the unique keys that a write takes and its row did not have
// before the statement. It fails if another of the transaction's rows has one, or if a
// published index cannot hold the row.
func (s *Statement) appendUniqueKeys(ctx context.Context, uniqueKeys []uniqueKey, table *codec.Table, w *writeset.Write) ([]uniqueKey, error) {
	b, before := &s.txn.buffer, w.Base
	if earlier := s.ownWrite(w.Table, w.Key); earlier != nil {
		before = earlier.Row
	} else if before == nil {
		c, err := s.txn.db.newUniqueKey(table, table.Primary, w.Key)
		if err != nil {
			return nil, err
		}
		uniqueKeys = append(uniqueKeys, c)
	}
	for _, index := range table.Secondary {
		if !index.Published || !index.State.Inserts() || index.ForTarget {
			continue
		}
		value, err := w.NewUniqueValue(s.env(), index, before)
		if err != nil {
			return nil, err
		}
		if value == nil || s.txn.keyChecks.defersUnique(index) {
			continue
		}
		// The commit's refusal is not enough: removing the duplicate again would cascade to the other row's children.
		if index.State.Reads() && s.schema.Suspect(index.Index) {
			return nil, catalog.ErrSuspect(index.Index)
		}
		// The transaction's own rows count in place of their committed entries, so none may be tentative.
		if err := s.txn.awaitDependenciesIn(ctx, table); err != nil {
			return nil, err
		}
		if holders, err := ownHolders(b, s.env(), w.Table, index, value); err != nil {
			return nil, err
		} else if len(holders) > 1 {
			return nil, s.refuse(ctx, index, value)
		}
		c, err := s.txn.db.newUniqueKey(table, index, value)
		if err != nil {
			return nil, err
		}
		c.write = w
		uniqueKeys = append(uniqueKeys, c)
	}
	return uniqueKeys, nil
}

// ownHolders returns the entries of the transaction's rows that have a value now.
func ownHolders(b *writeset.Buffer, env *expr.Env, t *writeset.Table, index *codec.Index, value []byte) ([]txn.Entry, error) {
	return b.AppendEntries(env, nil, t, index, value, successor(value), b.Len())
}

// requireFree locks unique keys, and fails if a committed row has one of them.
func (s *Statement) requireFree(ctx context.Context, uniqueKeys []uniqueKey) error {
	t := s.txn
	found, err := s.lockUniqueKeys(ctx, uniqueKeys, t.isolation == txn.Serializable)
	if err != nil {
		return err
	}
	for i, c := range uniqueKeys {
		holder := found[i]
		if !c.index.Primary {
			if holder, err = s.lockHolder(ctx, c, holder, t.isolation == txn.Serializable); err != nil {
				return err
			}
		} else if holder, err = s.withValue(ctx, c, holder); err != nil {
			return err
		}
		switch {
		case absent(holder):
		case len(t.dependencies) > 0: // one of them may be about to free the value
			if err := t.AwaitDependencies(ctx); err != nil {
				return err
			}
			return s.requireFree(ctx, uniqueKeys)
		case s.contradictsReads(c, found[i], holder):
			return errConcurrentUpdate
		default:
			return s.refuse(ctx, c.index, c.lock.Bytes)
		}
	}
	return s.requireFreeInSuccessors(ctx, uniqueKeys)
}

// contradictsReads reports whether a SERIALIZABLE transaction may have read that a key is free, which a row has taken since.
func (s *Statement) contradictsReads(c uniqueKey, entry, row txn.Entry) bool {
	taken := min(entry.Time, row.Time) // a backfill's entries are newer than their rows
	if c.index.Primary {
		taken = codec.InsertTime(row.Value, row.Time)
	}
	return taken > s.snapshot && !s.schema.Spilled(c.table.ID) && slices.ContainsFunc(s.txn.used.scanned, func(read scanned) bool { return read.table.ID == c.table.ID })
}

// lockHolder is given the entry that lockUniqueKeys has found under a unique value. It locks the committed row that has the
// value, and returns it. If there is none, or the transaction has written it, the result is absent and the value is the transaction's to take.
func (s *Statement) lockHolder(ctx context.Context, c uniqueKey, entry txn.Entry, freeAtSnapshot bool) (txn.Entry, error) {
	for !absent(entry) {
		if counts, err := s.txn.rowIsUnwritten(c, entry); !counts || err != nil {
			return txn.Entry{}, err
		}
		if row, err := s.lockRowOf(ctx, c, entry); !absent(row) || err != nil {
			return row, err
		}
		delete(s.lockedKeys, c.name())
		found, err := s.lockUniqueKeys(ctx, []uniqueKey{c}, freeAtSnapshot)
		if err != nil {
			return txn.Entry{}, err
		}
		if found[0].Time == entry.Time {
			break // it has outlived its row, so the index has been dropped
		}
		entry = found[0]
	}
	return txn.Entry{}, nil
}

// rowIsUnwritten reports whether the transaction has not written a committed entry's row.
// If it has, the buffered row counts instead of the entry.
func (t *Txn) rowIsUnwritten(c uniqueKey, e txn.Entry) (bool, error) {
	_, primaryKey, _, err := c.index.Split(e.Key)
	b := &t.buffer
	return b.Last(b.Find(c.table), primaryKey) == writeset.None, err
}

// lockUniqueKeys returns the committed entry under each unique key, which may be absent. It locks those that the
// statement does not remember locking, except for unique values that a row has: see lockHolder. Whoever held such
// a value while it waited for the row could deadlock with the row's holder.
//
// With freeAtSnapshot, it is a conflict if one of the keys has been freed since the snapshot.
func (s *Statement) lockUniqueKeys(ctx context.Context, uniqueKeys []uniqueKey, freeAtSnapshot bool) (_ []txn.Entry, err error) {
	locks := make([]txn.Lock, 0, len(uniqueKeys))
	for _, c := range uniqueKeys {
		if _, known := s.lockedKeys[c.name()]; known {
			continue
		}
		if c.lock.Prefix {
			c.lock.Mode = txn.IfFree
		}
		// In an index that is newer than the snapshot, every entry would look like a change.
		if c.lock.Prefix && c.index.ReadableAt <= s.snapshot {
			s.txn.kv.NoteRead(c.lock.Key)
		}
		locks, s.lockedValues = append(locks, c.lock), s.lockedValues || c.lock.Prefix
	}
	var locked []txn.LockedEntry
	if len(locks) > 0 {
		held := s.lockedBytes
		limit := txn.ValueLimit{Bytes: maxLockedBytes - held, Omit: true, Charge: func(bytes int) bool {
			held += bytes
			return s.txn.scans.uniqueRows.tryGrowBeforeWait(held)
		}}
		if locked, err = s.lock(ctx, locks, txn.Block, limit); err != nil {
			return nil, err
		}
	}
	if freeAtSnapshot && slices.ContainsFunc(locked, func(e txn.LockedEntry) bool { return absent(e.Entry) && e.Changed > s.snapshot }) {
		return nil, errConcurrentUpdate
	}
	if err := s.requireUnseen(ctx, locks, locked); err != nil {
		return nil, err
	}
	found := make([]txn.Entry, len(uniqueKeys))
	for i, c := range uniqueKeys {
		var known bool
		found[i], known = s.lockedKeys[c.name()]
		if !known {
			found[i] = take(&locked, 1)[0].Entry
		}
	}
	return found, nil
}

// withValue returns the row that lockUniqueKeys has found under a primary key, with its value.
func (s *Statement) withValue(ctx context.Context, c uniqueKey, found txn.Entry) (txn.Entry, error) {
	if !txn.IsOmitted(found) {
		return found, nil
	}
	locked, err := s.txn.lock(ctx, []txn.Lock{c.lock}, txn.Block, s.txn.db.allValues())
	if err != nil {
		return txn.Entry{}, err
	}
	if locked[0].Time != found.Time { // the lock has been lost
		return txn.Entry{}, errConcurrentUpdate
	}
	found.Value = locked[0].Value
	return found, nil
}

// requireUnseen fails if a primary key is free, but has a row at the snapshot that the transaction keeps.
// The transaction's own row would hide that one from its later statements.
func (s *Statement) requireUnseen(ctx context.Context, locks []txn.Lock, locked []txn.LockedEntry) error {
	var freed []txn.Key
	for i, e := range locked {
		if !locks[i].Prefix && absent(e.Entry) && e.Changed > s.snapshot && s.txn.KeepsSnapshot() {
			freed = append(freed, locks[i].Key)
		}
	}
	return s.requireAbsent(ctx, freed)
}
