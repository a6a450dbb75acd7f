package table

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/value/datum"
)

// Conflict serves INSERT ... ON CONFLICT. It locks the values' keys in the
// arbiters, which are unique indexes, and returns the row that has one of them,
// locked and in its newest version. If there is none, the values may be
// inserted. own reports that this very statement wrote the row.
func (s *Statement) Conflict(ctx context.Context, table *catalog.Table, arbiters []*catalog.Index, values []datum.Datum) (row *Row, own bool, err error) {
	uniqueKeys, err := s.reserve(ctx, table, arbiters, [][]datum.Datum{values})
	if err != nil {
		return nil, false, err
	}
	for _, c := range uniqueKeys {
		holder, own, err := s.holder(ctx, c)
		if err != nil {
			return nil, false, err
		}
		if !absent(holder) {
			s.noteFirstRead(table)
			row = &Row{Values: make([]datum.Datum, len(table.Columns)), Ref: Ref{holder}}
			if err := c.table.Decode(holder.Value, row.Values); err != nil {
				return nil, false, err
			}
			return row, own, s.checkSameValue(c.index.Index, row.Values, values)
		}
	}
	return nil, false, s.checkArbiters(ctx, arbiters)
}

// ErrArbiterDropped says that an index was dropped while ON CONFLICT was looking for rows in it. The
// caller undoes the statement's writes, and runs it again as a new statement.
var ErrArbiterDropped error = pgerr.New(pgerr.SerializationFailure, "could not serialize access: an index that ON CONFLICT relies on was dropped")

// checkArbiters makes sure that the unique values which the statement has found free really were. It reads the
// newest entries, so its own schema does not tell whether every write has still been adding them.
func (s *Statement) checkArbiters(ctx context.Context, arbiters []*catalog.Index) error {
	if !s.lockedValues {
		return nil
	}
	s.lockedValues = false
	allAre := func(wanted func(catalog.State) bool, schema *catalog.Schema) bool {
		return !slices.ContainsFunc(arbiters, func(arbiter *catalog.Index) bool {
			_, was := s.schema.Published().IndexByID(arbiter.ID) // nil if the transaction has made it
			_, is := schema.IndexByID(arbiter.ID)
			return !arbiter.Primary && was != nil && (is == nil || !wanted(is.State))
		})
	}
	leases := s.txn.db.leases
	hold, err := leases.Hold(ctx)
	if err != nil {
		return err
	}
	hold.Release()
	if allAre(catalog.State.Reads, hold.Schema) {
		return nil // then a node that is one version ahead adds entries too
	}
	newest, err := leases.Newest(ctx)
	if err != nil || allAre(catalog.State.Inserts, newest) {
		return err
	}
	return cmp.Or(leases.AwaitVersion(ctx, newest.Version), ErrArbiterDropped)
}

// Reserve takes, in one batch, the locks that Conflict will need for the rows.
func (s *Statement) Reserve(ctx context.Context, table *catalog.Table, arbiters []*catalog.Index, rows [][]datum.Datum) error {
	if len(s.lockedKeys)+len(rows)*len(arbiters) > maxUniqueKeys || s.lockedBytes > maxLockedBytes/2 {
		s.forgetLockedKeys()
	}
	uniqueKeys, err := s.reserve(ctx, table, arbiters, rows)
	if err != nil {
		return err
	}
	// One request takes its locks in an order of its own, so two statements that meet the same rows do not deadlock.
	var holders []txn.Lock
	for _, c := range uniqueKeys {
		if entry := s.lockedKeys[c.name()]; !c.index.Primary && !absent(entry) {
			key, err := s.txn.db.locateRow(c.table, c.index, entry.Key)
			if err != nil {
				return err
			}
			holders = append(holders, txn.Lock{Key: key, Existing: true})
		}
	}
	slices.SortFunc(holders, func(a, b txn.Lock) int { return bytes.Compare(a.Bytes, b.Bytes) })
	if len(holders) > 0 {
		_, err = s.lock(ctx, holders, txn.Block, txn.NoValues)
	}
	return err
}

// forgetLockedKeys gives back the memory of what the statement has found under its unique keys.
func (s *Statement) forgetLockedKeys() {
	clear(s.lockedKeys)
	s.lockedBytes = 0
	s.txn.uniqueRows.release()
}

// reserve locks the rows' unique keys, and remembers the committed entry under each.
func (s *Statement) reserve(ctx context.Context, definition *catalog.Table, arbiters []*catalog.Index, rows [][]datum.Datum) ([]uniqueKey, error) {
	if s.dependent {
		return nil, ErrDependent
	}
	if s.txn.autocommit {
		s.txn.upsertSchema = s.schema
	}
	for _, arbiter := range arbiters {
		if !slices.Contains(s.txn.arbiters, arbiter.ID) {
			s.txn.arbiters = append(s.txn.arbiters, arbiter.ID)
		}
	}
	table := s.txn.db.compile(definition)
	uniqueKeys := make([]uniqueKey, 0, len(rows)*len(arbiters))
	for _, values := range rows {
		for _, arbiter := range arbiters {
			c, ok, err := s.uniqueKeyOf(table, table.Index(arbiter.ID), values)
			if err != nil {
				return nil, err
			}
			if ok {
				uniqueKeys = append(uniqueKeys, c)
			}
		}
	}
	if s.lockedKeys == nil || len(s.lockedKeys) > maxUniqueKeys {
		s.lockedKeys, s.lockedBytes = map[keyName]txn.Entry{}, 0
	}
	wanted, err := s.withoutKnownKeys(uniqueKeys)
	if err != nil {
		return nil, err
	}
	// The answer must agree with the snapshot. If a leader had lost some of the statement's locks, it could
	// otherwise report half of another transaction's deletions: some rows as updated, and some as inserted.
	found, err := s.lockUniqueKeys(ctx, wanted, s.txn.isolation != txn.ReadCommitted)
	if err != nil {
		return nil, err
	}
	for i, c := range wanted {
		s.lockedBytes += len(found[i].Value)
		s.lockedKeys[c.name()] = found[i]
	}
	return uniqueKeys, nil
}

// withoutKnownKeys returns, once each, the keys that the statement has not reserved and that none of the transaction's
// rows has. So an upsert that drops any number of duplicates of its own rows takes no memory for them.
func (s *Statement) withoutKnownKeys(uniqueKeys []uniqueKey) (wanted []uniqueKey, _ error) {
	listed := map[keyName]bool{}
	for _, c := range uniqueKeys {
		if _, known := s.lockedKeys[c.name()]; known || listed[c.name()] {
			continue
		}
		if position, err := s.txn.buffer.ownHolder(c); err != nil {
			return nil, err
		} else if position == none {
			wanted, listed[c.name()] = append(wanted, c), true
		}
	}
	return wanted, nil
}

// uniqueKeyOf returns a row's key in a unique index, unless the row cannot conflict
// there.
func (s *Statement) uniqueKeyOf(table *codec.Table, index *codec.Index, values []datum.Datum) (uniqueKey, bool, error) {
	if inside, err := index.Predicate.Holds(s.env(), values); !inside {
		return uniqueKey{}, false, err
	}
	value, hasNull, err := index.AppendKey(s.env(), nil, values)
	if hasNull || err != nil {
		return uniqueKey{}, false, err
	}
	c, err := s.txn.db.newUniqueKey(table, index, value)
	return c, err == nil, err
}

// holder returns the row that has a reserved unique key, which may be absent, and whether
// the statement wrote it.
func (s *Statement) holder(ctx context.Context, c uniqueKey) (row txn.Entry, own bool, err error) {
	b := &s.txn.buffer
	if position, err := b.ownHolder(c); err != nil {
		return row, false, err
	} else if position != none {
		return b.writes.at(position).entry(), position >= s.start, nil
	}
	row = s.lockedKeys[c.name()]
	if !c.index.Primary {
		row, err = s.lockHolder(ctx, c, row, s.txn.isolation != txn.ReadCommitted)
	} else {
		row, err = s.withValue(ctx, c, row)
	}
	if absent(row) || err != nil || b.last(b.find(c.table), row.Key) != none {
		return txn.Entry{}, false, err
	}
	if row.Time > s.snapshot {
		if s.txn.isolation != txn.ReadCommitted {
			return row, false, errConcurrentUpdate
		}
		if err := checkFits(c.table, row.Value); err != nil {
			return row, false, err
		}
	}
	return row, false, b.addLockedRead(c.table, row)
}

// ownHolder returns the position of the buffered row that has a unique key, or none.
func (b *buffer) ownHolder(c uniqueKey) (int, error) {
	t, key := b.find(c.table), c.lock.Bytes
	if t != nil && !c.index.Primary {
		holders, err := b.holders(t, c.index, key)
		if len(holders) == 0 {
			return none, err
		}
		if _, key, _, err = c.index.Split(holders[0].Key); err != nil {
			return none, err
		}
	}
	if position := b.last(t, key); position != none && b.writes.at(position).row != nil {
		return position, nil
	}
	return none, nil
}

// lockRowOf locks the row of a secondary entry. The result is absent if the row
// has given up the value by the time the lock is granted.
func (s *Statement) lockRowOf(ctx context.Context, c uniqueKey, entry txn.Entry) (txn.Entry, error) {
	key, err := s.txn.db.locateRow(c.table, c.index, entry.Key)
	if err != nil {
		return txn.Entry{}, err
	}
	rows, err := locker{s, c.table, Locking{Wait: txn.Block}, true}.acquire(ctx, []txn.Key{key}, s.txn.db.allValues())
	if err != nil || absent(rows[0]) {
		return txn.Entry{}, err
	}
	e, ok, err := c.index.NewDeriver().Derive(s.env(), rows[0].Key, rows[0].Value)
	if !ok || !bytes.HasPrefix(e.Key, c.lock.Bytes) {
		return txn.Entry{}, err
	}
	return rows[0], nil
}
