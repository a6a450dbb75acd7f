package table

import (
	"context"
	"time"

	"ledgerline/internal/admission"
	"ledgerline/internal/catalog"
	"ledgerline/internal/clock"
	"ledgerline/internal/fault"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/store"
	"ledgerline/internal/txn"
)

// A Txn is a transaction. It serves one goroutine at a time, and must end in
// Commit or Rollback.
type Txn struct {
	db         *DB
	isolation  txn.Isolation
	autocommit bool

	kv       *txn.Txn        // nil before the first statement
	kvRoom   txn.Txn         // what kv points to
	snapshot clock.Timestamp // the one that kv reads at
	imported bool            // snapshot was chosen by SetSnapshot
	first    Statement       // most transactions have no other

	longScans []*mergeSource
	buffer    buffer
	scanned   []scanned
	rewritten clock.Timestamp // set if Rewrite has committed the transaction

	// upsertSchema is the schema under which an autocommit statement looked
	// for conflicts, if it did.
	upsertSchema *catalog.Schema
}

// Begin starts a transaction. An autocommit transaction is one statement that
// Commit follows at once, so its inserts need no locks and no checks before.
func (db *DB) Begin(isolation txn.Isolation, autocommit bool) *Txn {
	return &Txn{db: db, isolation: isolation, autocommit: autocommit, buffer: buffer{budget: &db.budget}}
}

// SetIsolation changes the isolation level, before the first statement.
func (t *Txn) SetIsolation(isolation txn.Isolation) error {
	if t.kv != nil && isolation != t.isolation {
		return pgerr.New(pgerr.ActiveTransaction, "SET TRANSACTION ISOLATION LEVEL must be called before any query")
	}
	t.isolation = isolation
	return nil
}

// maxSnapshotLead is how far an imported snapshot may be ahead of this node's
// time. One from another node can be ahead by the width of that node's clock.
const maxSnapshotLead = clock.Timestamp(time.Second)

// SetSnapshot makes every statement read at the given timestamp.
func (t *Txn) SetSnapshot(snapshot clock.Timestamp) error {
	now, err := t.db.clock.Now()
	switch {
	case err != nil:
		return err
	case t.kv != nil:
		return pgerr.New(pgerr.ActiveTransaction, "SET TRANSACTION SNAPSHOT must be called before any query")
	case snapshot > now.Latest+maxSnapshotLead:
		return pgerr.New(pgerr.InvalidParameterValue, "snapshot %d is in the future", snapshot)
	case snapshot <= 0 || snapshot < t.db.txns.Horizon():
		return pgerr.New(pgerr.SnapshotTooOld, "snapshot too old").WithDetail("Versions as of %d are no longer retained.", snapshot)
	}
	t.open()
	t.imported = true
	t.readAt(snapshot)
	return nil
}

// open begins the underlying transaction, which fixes the isolation level.
func (t *Txn) open() {
	t.kvRoom = *t.db.txns.Begin(t.isolation)
	t.kv = &t.kvRoom
}

// readAt returns the underlying transaction, set to read at the snapshot.
// Statements of one transaction can be read from in turn, through portals.
func (t *Txn) readAt(snapshot clock.Timestamp) *txn.Txn {
	if snapshot != t.snapshot {
		t.snapshot = snapshot
		t.kv.SetSnapshot(snapshot)
	}
	return t.kv
}

// Rest says that no statement so far will read again. Under READ COMMITTED the
// transaction then keeps no old versions from being collected, however long it
// stays open.
func (t *Txn) Rest() {
	t.abandonScans()
	if t.isolation == txn.ReadCommitted && !t.imported {
		t.readAt(0)
	}
}

func (t *Txn) abandonScans() {
	for len(t.longScans) > 0 {
		t.longScans[0].leaveRoom()
	}
}

// A Savepoint is a position in a transaction's writes.
type Savepoint struct{ writes, reads int }

// Savepoint returns the current position.
func (t *Txn) Savepoint() Savepoint {
	return Savepoint{t.buffer.writes.len, len(t.buffer.lockedReads)}
}

// RollbackTo undoes the writes made since the savepoint. Their locks are kept
// until the transaction ends.
func (t *Txn) RollbackTo(savepoint Savepoint) { t.buffer.truncate(savepoint) }

// Rollback ends the transaction. It does nothing to one that has ended.
func (t *Txn) Rollback() {
	if t.kv != nil {
		t.kv.Rollback()
	}
	t.abandonScans()
	t.buffer.release()
}

// A Statement reads at one timestamp, under one schema. It sees the writes of
// the transaction's earlier statements and never its own, so it cannot meet a
// row again that it has moved.
type Statement struct {
	txn      *Txn
	schema   *catalog.Schema
	snapshot clock.Timestamp
	start    int             // the number of buffered writes that it sees
	stint    admission.Stint // shared by its scans, which may be many and small

	moved  []movedRow          // waiting for Finish
	probes map[probe]txn.Entry // keys that it has locked, and what it found there
}

// Statement starts a statement. If the statement fails, its writes remain
// until RollbackTo or Rollback.
func (t *Txn) Statement(ctx context.Context) (*Statement, error) {
	if t.imported { // so that the snapshot, too, falls inside the lease
		if err := t.db.clock.WaitPast(ctx, t.snapshot); err != nil {
			return nil, err
		}
	}
	hold, err := t.db.leases.Hold(ctx)
	if err != nil {
		return nil, err
	}
	s := &t.first
	if s.txn != nil {
		s = new(Statement)
	}
	if t.kv == nil {
		t.open()
	}
	if t.snapshot == 0 || t.isolation == txn.ReadCommitted && !t.imported {
		t.readAt(hold.Now)
	}
	*s = Statement{txn: t, schema: hold.Schema, snapshot: t.snapshot, start: t.buffer.writes.len}
	hold.Release()
	fault.Reach("table.statement")
	return s, nil
}

// Schema returns the schema to plan under.
func (s *Statement) Schema() *catalog.Schema { return s.schema }

// Snapshot returns the timestamp that the statement reads at.
func (s *Statement) Snapshot() clock.Timestamp { return s.snapshot }

// ShardOf returns the shard of the row with an encoded primary key.
func (s *Statement) ShardOf(table *catalog.Table, primaryKey []byte) (store.ShardID, error) {
	key, err := s.txn.db.locate(s.txn.db.compile(table).Primary, primaryKey)
	return key.Shard, err
}

// CanUse reports whether the statement may read an index of its schema.
func (s *Statement) CanUse(index *catalog.Index) bool {
	return index.Primary || index.UsableAt(s.snapshot)
}

// checkHistory refuses a fixed snapshot that is older than the table's rows.
// TRUNCATE and DROP wait for no reader, so it would find a table empty that was not.
func (s *Statement) checkHistory(table *catalog.Table) error {
	code := pgerr.SerializationFailure
	switch {
	case table.Primary().UsableAt(s.snapshot):
		return nil
	case s.txn.imported:
		code = pgerr.SnapshotTooOld // another try would not help
	case s.txn.isolation == txn.ReadCommitted:
		return nil // the snapshot is newer than the schema, and only seems older by the clocks' error
	}
	return pgerr.New(code, "relation %q may have been replaced or truncated since the transaction's snapshot", table.Name)
}

// AwaitSchema waits until the node has a later schema than the statement's.
// A statement that finds its table offline does so, and then starts again.
func (s *Statement) AwaitSchema(ctx context.Context) error {
	return s.txn.db.leases.AwaitVersion(ctx, s.schema.Version+1)
}
