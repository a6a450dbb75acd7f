package table

import (
	"context"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/cluster/clock"
	"ledgerline/internal/kv/hashspace"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/resource/admission"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/value/expr"
)

// A Txn is a transaction. It serves one goroutine at a time, and must end in
// Commit or Rollback.
type Txn struct {
	db          *DB
	isolation   txn.Isolation
	autocommit  bool
	keptLocks   bool // see TakeLocks
	lockTimeout time.Duration
	session     uint32
	fencing     Fencing // may be nil

	kv        *txn.Txn       // nil before the first statement
	kvStorage txn.Txn        // what kv points to
	snapshot  base.Timestamp // the one that kv reads at
	imported  bool           // snapshot was chosen by SetSnapshot
	first     Statement      // most transactions have no other
	last      *Statement     // the one that began last

	longScans    []*mergeSource
	wideRows     []*wideRows      // those that hold memory
	overlayScans []*overlaySource // those with long lists of its rows
	uniqueRows   wideRows         // for the rows under the unique keys that a statement has locked
	lockBytes    int64            // see chargeLocks
	buffer       buffer
	scanned      []scanned
	firstReads   []firstRead    // see copied.go
	readsKeeper  *txn.Txn       // likewise
	privateReads []firstRead    // of tables that nobody else can see yet: see carried.go
	heir         *Txn           // which has inherited its reads
	added        *Added         // of its block, if that goes on after the commit
	mayCopy      bool           // its block has run a statement that writes, even if that found no row
	dependencies []dependency   // see dependency.go
	committedAt  base.Timestamp // set if a pushed-down update has committed the transaction

	readAtCommit map[catalog.TableID]*catalog.Table // see ReadAtCommit
	targets      map[catalog.TableID]writtenTable   // see tainted.go

	// upsertSchema is the schema under which an autocommit statement looked
	// for conflicts, if it did.
	upsertSchema *catalog.Schema
	arbiters     []base.IndexID // the indexes in which any of its statements did

	// These serve confirmNoRival and restoreLocks.
	comparedRows int
	restorations int
	mayRestore   bool

	references *referenceState // nil until a foreign key needs it
	deferral   *deferral       // nil until SET CONSTRAINTS

	firstWrittenUnder *catalog.Schema // that of the last statement that began before any write

	followed []base.IndexID // the primary indexes that its rows have left for rewritten ones: see rewritten.go

	ddl          *privateDDL          // nil unless it has run DDL
	newSequences []catalog.SequenceID // that its DDL has made, and that end with it
	zone         *time.Location       // of its last statement
	firstVersion wire.Version         // of the cluster, when it first wrote: see former.go
}

// Begin starts a transaction. An autocommit transaction is one statement that
// Commit follows at once, so its inserts need no locks and no checks before.
func (db *DB) Begin(isolation txn.Isolation, autocommit bool) *Txn {
	return &Txn{db: db, isolation: isolation, autocommit: autocommit, buffer: buffer{memory: db.writeMemory}}
}

// SetIsolation changes the isolation level, before the first statement.
func (t *Txn) SetIsolation(isolation txn.Isolation) error {
	if t.kv != nil && isolation != t.isolation {
		return pgerr.New(pgerr.ActiveTransaction, "SET TRANSACTION ISOLATION LEVEL must be called before any query")
	}
	t.isolation = isolation
	return nil
}

// SetLockTimeout bounds each wait for a lock from now on, at the commit too, unless it is 0.
func (t *Txn) SetLockTimeout(timeout time.Duration) {
	t.lockTimeout = timeout
	if t.kv != nil {
		t.kv.SetLockTimeout(timeout)
	}
}

// SetSession is txn.Txn.SetSession. It must come before the first statement.
func (t *Txn) SetSession(number uint32) { t.session = number }

// Fencing stands for locks that a session holds under a lease. Its transactions must not commit once
// another session may have those locks.
type Fencing interface {
	HoldsAny() bool
	// Deadline returns the latest timestamp that a commit may have, or 0 for any. needed is how long the
	// commit expects to take, or 0 if that is short.
	Deadline(ctx context.Context, needed time.Duration) (base.Timestamp, error)
}

// SetFencing gives the transaction its session's Fencing.
func (t *Txn) SetFencing(fencing Fencing) { t.fencing = fencing }

func (t *Txn) isFenced() bool { return t.fencing != nil && t.fencing.HoldsAny() }

// SetSnapshot makes every statement read at the given timestamp.
func (t *Txn) SetSnapshot(snapshot base.Timestamp) error {
	now, err := t.db.clock.Now()
	switch {
	case err != nil:
		return err
	case t.kv != nil:
		return pgerr.New(pgerr.ActiveTransaction, "SET TRANSACTION SNAPSHOT must be called before any query")
	case snapshot > now.Latest.Add(clock.MaxLead): // no node can have exported it
		return pgerr.New(pgerr.InvalidParameterValue, "snapshot %d is in the future", snapshot)
	case snapshot <= 0 || snapshot < t.db.txns.SafePoint():
		return pgerr.New(pgerr.SnapshotTooOld, "snapshot too old").WithDetail("Versions as of %d are no longer retained.", snapshot)
	}
	t.open()
	t.imported = true
	t.readAt(snapshot)
	return nil
}

// open begins the underlying transaction, which fixes the isolation level.
func (t *Txn) open() {
	t.kvStorage = *t.db.txns.Begin(t.isolation)
	t.kv, t.uniqueRows.txn = &t.kvStorage, t
	t.kv.SetSession(t.session)
	if !t.autocommit {
		t.kv.SetInteractive()
	}
	t.kv.SetLockTimeout(t.lockTimeout)
}

// TakeLocks gives a new transaction the locks of one whose only statement has failed, and is to be run again.
// The rows under them cannot change, so the new snapshot will not be out of date for them. It takes two
// such failures in a row: see txn.Txn.TakeLocks.
func (t *Txn) TakeLocks(failed *Txn) {
	if failed.MayHoldLocks() && failed.isolation != txn.ReadCommitted {
		t.open()
		t.kv.TakeLocks(failed.kv)
		t.keptLocks = t.kv.MayHoldLocks()
	}
}

// SetRetry is txn.Txn.SetRetry, for an autocommit transaction that has run no statement.
func (t *Txn) SetRetry(firstBegan time.Time) {
	if t.kv == nil {
		t.open()
	}
	t.kv.SetRetry(firstBegan)
}

// readAt returns the underlying transaction, set to read at the snapshot.
// Statements of one transaction can be read from in turn, through portals.
func (t *Txn) readAt(snapshot base.Timestamp) *txn.Txn {
	if snapshot != t.snapshot {
		t.snapshot = snapshot
		t.kv.SetSnapshot(snapshot)
	}
	return t.kv
}

// KeepsSnapshot reports whether the transaction has a snapshot at which all its statements must read.
func (t *Txn) KeepsSnapshot() bool {
	return t.snapshot != 0 && (t.isolation != txn.ReadCommitted || t.imported)
}

// HasImported reports whether SetSnapshot has chosen the snapshot.
func (t *Txn) HasImported() bool { return t.imported }

// ForgetSnapshot lets the next statement take another. Nothing must have been read at this one.
func (t *Txn) ForgetSnapshot() { t.readAt(0) }

// HasOnlyRead reports whether the transaction has nothing to commit, and no lock.
func (t *Txn) HasOnlyRead() bool {
	return !t.WroteSince(Savepoint{}) && !t.MayHoldLocks()
}

// MayHoldLocks reports whether the transaction has asked for a lock.
func (t *Txn) MayHoldLocks() bool { return t.kv != nil && t.kv.MayHoldLocks() }

// EndReads says that no statement so far will read again. Under READ COMMITTED the
// transaction then does not hold back garbage collection, however long it stays open, except by keepFirstReads.
func (t *Txn) EndReads() {
	t.abandonScans()
	if t.isolation == txn.ReadCommitted && !t.imported {
		t.readAt(0)
	}
}

func (t *Txn) abandonScans() {
	t.overlayScans = nil
	for len(t.longScans) > 0 {
		t.longScans[0].releaseMemory()
	}
	for len(t.wideRows) > 0 {
		t.wideRows[0].release()
	}
}

// A Savepoint is a position in a transaction's writes.
type Savepoint struct {
	writes, reads int
	ddl           *privateDDL
	deferral      *deferral
}

// Savepoint returns the current position.
func (t *Txn) Savepoint() Savepoint {
	return Savepoint{t.buffer.writes.len, len(t.buffer.lockedReads), t.ddl, t.deferral}
}

// BytesBeyond returns about how much memory a savepoint keeps that an earlier one does not.
func (s Savepoint) BytesBeyond(earlier Savepoint) (bytes int) {
	if s.ddl != nil {
		var before *catalog.Schema
		if earlier.ddl != nil {
			before = earlier.ddl.schema
		}
		bytes = s.ddl.schema.BytesBeyond(before)
	}
	if s.deferral != nil && s.deferral != earlier.deferral {
		const entryBytes = 16 // in a map
		bytes += entryBytes * len(s.deferral.byKey)
	}
	return bytes
}

// WroteSince reports whether the transaction has written, or run DDL, since a savepoint. The
// zero Savepoint is its beginning.
func (t *Txn) WroteSince(savepoint Savepoint) bool {
	return t.buffer.writes.len > savepoint.writes || t.ddl != savepoint.ddl
}

// RollbackTo undoes the writes and the DDL since the savepoint. Their locks are kept
// until the transaction ends.
func (t *Txn) RollbackTo(savepoint Savepoint) {
	t.buffer.truncate(savepoint)
	t.ddl, t.deferral = savepoint.ddl, savepoint.deferral
	t.forgetSearches(savepoint.writes)
	for i := range t.dependencies {
		if d := &t.dependencies[i]; d.position >= savepoint.writes {
			d.position = none // later statements must still see the commits that it has waited for
		}
	}
}

// Rollback ends the transaction. It does nothing to one that has ended.
func (t *Txn) Rollback() {
	if t.kv != nil {
		t.kv.Rollback()
	}
	if t.readsKeeper != nil {
		t.readsKeeper.Rollback()
		t.readsKeeper = nil
	}
	t.abandonScans()
	t.buffer.release()
	t.lockBytes = 0
	t.dependencies, t.ddl, t.references = nil, nil, nil
	if len(t.newSequences) > 0 {
		t.db.sequences.Forget(t.newSequences)
		t.newSequences = nil
	}
}

// A Statement reads at one timestamp, under one schema. It sees the writes of
// the transaction's earlier statements and never its own, so it cannot meet a
// row again that it has moved.
type Statement struct {
	txn         *Txn
	schema      *catalog.Schema
	snapshot    base.Timestamp
	start       int                 // the number of buffered writes that it sees
	timeSlice   admission.TimeSlice // shared by its scans, which may be many and small
	dependent   bool                // it began while the transaction had commit dependencies
	overtaken   bool                // a later statement has begun
	sources     []catalog.TableID   // see MayCopy
	returnsRows bool                // see ReturnsRows
	mayHint     bool                // see MayHint
	work        Work
	workLimit   float64

	reader     *txn.Txn         // if set, it reads in place of the transaction: see presentStatement
	onlyHashes *hashspace.Range // see ScanOnly

	moved       []movedRow            // waiting for Finish
	lockedKeys  map[keyName]txn.Entry // keys that it has locked, and what it found there
	lockedBytes int                   // of the values in lockedKeys, or more
	// followedFrom has, by their new keys, the rows that it has followed there, as they were at the snapshot.
	followedFrom map[keyName][]byte
	// lockedValues says that it has locked unique values since checkArbiters last ran.
	lockedValues bool

	// These serve ConfirmLocks.
	grants         []grant
	firstGrant     [1]grant // storage for grants, which saves most statements an allocation
	lockRequests   int
	passedSnapshot bool // something that it asked to lock had changed since the snapshot

	// These serve confirmOwnRows.
	hasScanned       bool
	readSeveral      bool // it has asked for more than one row by its key
	readOwnRow       bool // a write of an earlier statement has given, replaced or hidden a row
	readsOnlyTargets bool // see MayCopy
	ownRowsConfirmed bool
	restorations     int // the transaction's, when the statement began
}

// Statement starts a statement. If the statement fails, its writes remain
// until RollbackTo or Rollback.
func (t *Txn) Statement(ctx context.Context) (*Statement, error) {
	return t.statement(ctx, false)
}

// StatementWithoutTables is Statement for one that reads and writes no table. It can run on a node that
// reaches only etcd, unless later statements will read at its snapshot.
func (t *Txn) StatementWithoutTables(ctx context.Context) (*Statement, error) {
	return t.statement(ctx, t.autocommit || t.isolation == txn.ReadCommitted)
}

func (t *Txn) statement(ctx context.Context, catalogOnly bool) (*Statement, error) {
	if err := t.db.leases.Confirm(ctx, catalogOnly); err != nil {
		return nil, err
	}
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
	if t.last != nil {
		t.last.overtaken = true
	}
	t.last = s
	*s = Statement{txn: t, snapshot: t.snapshot, start: t.buffer.writes.len, dependent: len(t.dependencies) > 0, restorations: t.restorations}
	hold.Release()
	fault.Reach("table.statement")
	if s.schema, err = t.Schema(hold.Schema); err != nil {
		return nil, err
	}
	if s.start == 0 {
		t.firstWrittenUnder = s.schema
	}
	if err := t.followRewrites(ctx, s.schema); err != nil {
		return s, err
	}
	if err := t.fillOwnRows(ctx, s.schema); err != nil || catalogOnly {
		return s, err
	}
	return s, s.restoreLocks(ctx)
}

// KeepSnapshot holds garbage collection back for the statement until release is called. The transaction
// itself does so only for the statement that has read last.
func (s *Statement) KeepSnapshot() (release func()) {
	holder := s.txn.db.txns.Begin(txn.ReadCommitted)
	holder.SetSnapshot(s.snapshot)
	return holder.Rollback
}

// reads returns what the statement reads through.
func (s *Statement) reads() *txn.Txn {
	if s.reader != nil {
		return s.reader
	}
	return s.txn.readAt(s.snapshot)
}

// EvaluateIn has the transaction's filters and index expressions evaluated in
// env, until the next call. Without one, only cheap ones succeed.
func (s *Statement) EvaluateIn(env *expr.Env) { s.txn.buffer.env, s.txn.zone = env, env.Zone }

func (s *Statement) env() *expr.Env { return s.txn.buffer.env }

// Schema returns the schema to plan under.
func (s *Statement) Schema() *catalog.Schema { return s.schema }

// Readers returns those of the statement's schema, or of a later one.
func (s *Statement) Readers() *catalog.Readers { return s.txn.db.leases.Readers() }

// Snapshot returns the timestamp that the statement reads at.
func (s *Statement) Snapshot() base.Timestamp { return s.snapshot }

// ShardOf returns the shard of the row with an encoded primary key.
func (s *Statement) ShardOf(table *catalog.Table, primaryKey []byte) (base.ShardID, error) {
	key, err := s.txn.db.locate(s.txn.db.compile(table).Primary, primaryKey)
	return key.Shard, err
}

// CanUse reports whether the statement may read an index of its schema.
// A table that is being rewritten has a second primary index, which is hidden and may lack rows.
func (s *Statement) CanUse(index *catalog.Index) bool {
	return index.Primary && !index.Hidden || index.UsableAt(s.snapshot) && !s.Schema().Suspect(index)
}

// checkHistory refuses a fixed snapshot that is older than the table's rows.
// TRUNCATE and DROP wait for no reader, so it would find a table empty that was not.
func (s *Statement) checkHistory(table *catalog.Table) error {
	code := pgerr.SerializationFailure
	switch {
	case table.Primary().UsableAt(s.snapshot):
		return nil
	case s.reader != nil:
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
