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
	"ledgerline/internal/table/writeset"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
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
	var otherwise *uniqueKey // taken by other functions than the statement's, so its row is not the one that is meant
	for i, c := range uniqueKeys {
		holder, own, err := s.holder(ctx, c)
		switch {
		case err != nil:
			return nil, false, err
		case absent(holder):
		case s.schema.Superseded(c.index.Index) || c.index.SinceRevision > s.schema.Revision():
			otherwise = &uniqueKeys[i]
		default:
			row = &Row{Values: make([]datum.Datum, len(table.Columns)), Ref: Ref{holder}}
			if err := c.table.Decode(holder.Value, row.Values); err != nil {
				return nil, false, err
			}
			return row, own, nil
		}
	}
	if otherwise != nil {
		return nil, false, s.refuse(ctx, otherwise.index, otherwise.lock.Bytes)
	}
	return nil, false, s.checkArbiters(ctx, arbiters)
}

// ErrIndexDropped says that an index was dropped while a statement relied on it, as ON CONFLICT does. The
// caller undoes the statement's writes, and runs it again as a new statement.
var ErrIndexDropped error = pgerr.New(pgerr.SerializationFailure, "could not serialize access: an index that the statement relies on was dropped")

// checkArbiters makes sure that the unique values which the statement has found free really were. It reads the
// newest entries, so its own schema does not tell whether every write has still been adding them.
func (s *Statement) checkArbiters(ctx context.Context, arbiters []*catalog.Index) error {
	if !s.lockedValues {
		return nil
	}
	s.lockedValues = false
	allAre := func(wanted func(catalog.State) bool, schema *catalog.Schema) bool {
		return !slices.ContainsFunc(arbiters, func(arbiter *catalog.Index) bool {
			_, was := s.schema.Published().IndexByID(arbiter.ID) // nil or ForTarget if the transaction has made it
			_, is := schema.IndexByID(arbiter.ID)
			return !arbiter.Primary && was != nil && !was.ForTarget && (is == nil || !wanted(is.State))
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
	return cmp.Or(leases.AwaitVersion(ctx, newest.Version), ErrIndexDropped)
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
	s.txn.scans.uniqueRows.release()
}

// reserve locks the rows' unique keys, and remembers the committed entry under each.
func (s *Statement) reserve(ctx context.Context, definition *catalog.Table, arbiters []*catalog.Index, rows [][]datum.Datum) ([]uniqueKey, error) {
	for _, index := range arbiters {
		if cannotJudge(s.schema, index) {
			return nil, s.awaitRebuild(ctx, index)
		}
	}
	if s.dependent {
		return nil, ErrDependent
	}
	s.txn.upserts.note(definition.ID, arbiters, s.schema, s.txn.autocommit)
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
		if position, err := c.ownHolder(&s.txn.buffer, s.env()); err != nil {
			return nil, err
		} else if position == writeset.None {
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
	value, exempt, err := index.AppendKey(s.env(), nil, values)
	if exempt || err != nil {
		return uniqueKey{}, false, err
	}
	c, err := s.txn.db.newUniqueKey(table, index, value)
	return c, err == nil, err
}

// holder returns the row that has a reserved unique key, which may be absent, and whether
// the statement wrote it.
func (s *Statement) holder(ctx context.Context, c uniqueKey) (row txn.Entry, own bool, err error) {
	b := &s.txn.buffer
	if position, err := c.ownHolder(b, s.env()); err != nil {
		return row, false, err
	} else if position != writeset.None {
		return b.At(position).Entry(), position >= s.start, nil
	}
	row = s.lockedKeys[c.name()]
	if !c.index.Primary {
		row, err = s.lockHolder(ctx, c, row, s.txn.isolation != txn.ReadCommitted)
	} else {
		row, err = s.withValue(ctx, c, row)
	}
	if absent(row) || err != nil || b.Last(b.Find(c.table), row.Key) != writeset.None {
		return txn.Entry{}, false, err
	}
	if row.Time > s.snapshot && !s.schema.Spilled(c.table.ID) { // a spilled row is the transaction's own
		if s.txn.isolation != txn.ReadCommitted {
			return row, false, errConcurrentUpdate
		}
		if err := checkFits(c.table, row.Value); err != nil {
			return row, false, err
		}
	}
	return row, false, s.addLockedRead(c.table, row, txn.Exclusive)
}

// ownHolder returns the position of the buffered row that has a unique key, or none.
func (c uniqueKey) ownHolder(b *writeset.Buffer, env *expr.Env) (int, error) {
	t, key := b.Find(c.table), c.lock.Bytes
	if t != nil && !c.index.Primary {
		holders, err := ownHolders(b, env, t, c.index, key)
		if len(holders) == 0 {
			return writeset.None, err
		}
		if _, key, _, err = c.index.Split(holders[0].Key); err != nil {
			return writeset.None, err
		}
	}
	if position := b.Last(t, key); position != writeset.None && b.At(position).Row != nil {
		return position, nil
	}
	return writeset.None, nil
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

// upserts is where a transaction has looked for conflicts. Its commit must not report a duplicate that ON CONFLICT would have handled.
type upserts struct {
	arbiters []arbiter       // in which any of its statements has
	schema   *catalog.Schema // under which an autocommit statement has, or nil
}

type arbiter struct {
	table catalog.TableID
	index *catalog.Index
}

func (u *upserts) note(table catalog.TableID, indexes []*catalog.Index, schema *catalog.Schema, autocommit bool) {
	if autocommit {
		u.schema = schema
	}
	for _, index := range indexes {
		if !slices.ContainsFunc(u.arbiters, func(a arbiter) bool { return a.index.ID == index.ID }) {
			u.arbiters = append(u.arbiters, arbiter{table, index})
		}
	}
}

func (u *upserts) any() bool { return len(u.arbiters) > 0 }

// wouldHaveLookedIn reports whether an index is one of the arbiters, or has taken the place of one.
func (u *upserts) wouldHaveLookedIn(schema *catalog.Schema, index *catalog.Index) bool {
	table, _ := schema.IndexByID(index.ID)
	return slices.ContainsFunc(u.arbiters, func(a arbiter) bool { return a.table == table.ID && table.StandsFor(index, a.index) })
}
