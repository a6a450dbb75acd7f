package sql

import (
	"context"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/tablelock"
)

// lockDiscarded follows DDL in a block. It takes the due locks on just those tables where the commit would destroy a write
// that PostgreSQL puts after the block. The block does not become mixed, so its other DDL still keeps nobody waiting.
// During an upgrade there are no locks: see table.Txn.GuardCopies.
func (s *Session) lockDiscarded(ctx context.Context) error {
	locks := &s.block.locks
	if locks.phase == mixed || s.block.txn == nil || !s.block.txn.HasDDL() || s.engine.Plane.Version() < wire.V6 {
		return nil
	}
	for _, l := range locks.OfDDL() {
		if !l.Mode.BlocksWrites() || !s.block.endangersWrites(l.Table) || locks.Holds(l) {
			continue
		}
		if err := s.lockEarly(ctx, l); err != nil {
			return err
		}
	}
	return nil
}

// controlBlock runs a statement such as BEGIN. If that keeps open what its query has done so far, the locks that
// were left out because the query would end it are taken now. A failure rolls it back, as that of the DDL would have.
func (s *Session) controlBlock(ctx context.Context, statement *pg.TransactionStmt) (command string, err error) {
	was := s.block.kind
	command, err = s.block.control(ctx, statement)
	if err != nil || was != implicit || s.block.kind != explicit {
		return command, err
	}
	if err = s.lockDiscarded(ctx); err != nil {
		s.block.kind = implicit
	}
	return command, err
}

// lockAhead takes the lock of a block's TRUNCATE before that becomes due. To wait with the due lock
// would deadlock with the next DDL of whoever is waited for.
func (s *Session) lockAhead(ctx context.Context, l tablelock.Lock) error {
	if s.block.locks.phase == mixed || s.engine.Plane.Version() < wire.V6 {
		return nil
	}
	schema, err := s.planner.schema(ctx)
	if err != nil || !schema.OthersCanWrite(l.Table) {
		return err
	}
	l.Kind = tablelock.Explicit
	return s.lockEarly(ctx, l)
}

// lockEarly keeps a table's writers out, without making the block mixed.
func (s *Session) lockEarly(ctx context.Context, l tablelock.Lock) error {
	locks := &s.block.locks
	wasFenced := slices.Contains(locks.Fenced(), l.Table)
	err := locks.Lock(ctx, l, s.settings.LockTimeout)
	if err == nil && !wasFenced {
		locks.early = append(locks.early, l.Table)
	}
	return err
}

// endangersWrites reports whether the block has emptied a table, or has read one and then given up values or names that the
// client may have copied. A serializable block's commit notices by itself if a copy has missed a write.
// A query that drops a table and makes it again ends before its client knows of either, so any write can come before it.
func (b *txnBlock) endangersWrites(id catalog.TableID) bool {
	schema := b.txn.PrivateSchema()
	if schema.Truncates(id) || b.kind == explicit && schema.Replaces(id) {
		return true
	}
	return isolationLevel(b.isolation) != txn.Serializable && b.txn.HasRead(id) && (schema.Discards(id) || schema.Renames(id))
}

// checkCopies follows DDL in a block that had locked so many tables before it, and had the earlier private schema, or nil.
// If the block has written, it may have copied what the statement discards. A write before the lock would have missed that copy.
func (b *txnBlock) checkCopies(ctx context.Context, held int, earlier *catalog.Schema) error {
	if b.privateSchema() == nil {
		return nil
	}
	if err := b.txn.CheckSentWhole(); err != nil || !b.locks.HasRunAWrite() {
		return err
	}
	return b.txn.CheckCopiesOf(ctx, b.locks.Fenced(), held, earlier)
}

// privateSchema returns that of the block's DDL, or nil if it has none.
func (b *txnBlock) privateSchema() *catalog.Schema {
	if b.txn == nil || !b.txn.HasDDL() {
		return nil
	}
	return b.txn.PrivateSchema()
}

// noteLocks tells the transaction what a statement runs under, once that has its locks.
func (s *Session) noteLocks(needs *statementLocks, takesSnapshot bool) {
	var locked []catalog.TableID
	if takesSnapshot && s.calls.view == nil { // otherwise it reads at a snapshot that may be older than the locks
		locked = s.block.locks.Fenced()
	}
	s.block.txn.NoteLocks(locked, needs.usesRows && slices.ContainsFunc(needs.locks, func(l tablelock.Lock) bool { return l.Mode == tablelock.RowExclusive }))
}
